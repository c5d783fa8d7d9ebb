"""`upgrade` does not list a controller, collector or RADIUS listener that runs the old build.

Only the hosts and the gateway are restarted with the new build, which has the same protocol
version. --control restarts every process. It needs the test suite's programs.
"""
import json
import signal
import time

from .site_harness import (
    IS_CONTROL,
    NAT,
    find_test_program,
    format_chain,
    poll_until,
    report_result,
    run_in_namespaces,
)


def run_case(site):
    site.program = find_test_program("chainkeeper_marker_1")
    site.check_command("upgrade", "--prepare", "--program-dir", site.directory / "programs")
    site.start_cluster(format_chain([NAT]), controller_hosts=["ops"])
    site.program = find_test_program("chainkeeper_marker_2")
    site.check_command("upgrade", "--prepare", "--program-dir", site.directory / "programs")
    old_names = [] if IS_CONTROL else ["controller-ops", "collector-gw", "radius"]
    for name in site.list_processes("host-", "gateway", "controller-", "collector-", "radius"):
        if name not in old_names:
            site.send_signal(signal.SIGTERM, name)
            site.restart_process(name, program=site.program)
            time.sleep(1)
            site.wait_for_health()

    def list_other_builds():
        return json.loads(site.run_command("upgrade", "--json").stdout)["other_builds"]

    poll_until(lambda: "+" not in str(list_other_builds()), 20)  # The stand-ins have ended.
    site.show_command("upgrade")
    listed_count = len(list_other_builds())
    exit_status = site.show_command("upgrade", "--finalize").returncode
    expected_status = 2 if old_names else 0
    return report_result(
        f"{len(old_names)} listed processes and exit status {expected_status} of --finalize",
        f"{listed_count} and exit status {exit_status}",
        (listed_count, exit_status) == (len(old_names), expected_status),
    )


run_in_namespaces(run_case)
