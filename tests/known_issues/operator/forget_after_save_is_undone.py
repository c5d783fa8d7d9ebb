"""`gateway forget` succeeds between a save and its restore, and the restore undoes it.

--control forgets the gateway before the save.
"""
import signal
import time

from .site_harness import IS_CONTROL, NAT, format_chain, report_result, run_in_namespaces


def run_case(site):
    site.start_cluster(format_chain([NAT]), controller_hosts=["ops"])
    site.send_signal(signal.SIGTERM, "gateway")
    save = ["save", "--state-dir", site.directory / "set"]
    if not IS_CONTROL:
        site.check_command(*save)
    if site.show_command("gateway", "forget", "gateway").returncode != 0:
        return report_result("a refusal, or a lasting effect", "a refusal", not IS_CONTROL)
    site.check_command(*save)
    site.restart_nodes_with_empty_etcd()
    site.check_command(
        "init", "--config", site.directory / "chain.toml", "--state-dir", site.directory / "set"
    )
    site.restart_process("collector-gw")
    time.sleep(5)
    status = site.get_status()
    is_registered = "gateway is silent" in str(status["problems"])
    return report_result(
        "no registered gateway after the restore",
        f"{'the forgotten one' if is_registered else 'none'}, and the health "
        f"{status['health']}",
        not is_registered,
    )


run_in_namespaces(run_case)
