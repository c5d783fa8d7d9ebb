"""A key rotation reports completion although a RADIUS listener that hangs lacks the new key.

The listener has its own host and key file, and is paused for 80 s. --control pauses it for 5 s.
"""
import shutil
import signal
import time

from .site_harness import (
    IS_CONTROL,
    NAT,
    RadiusClient,
    SetupError,
    format_chain,
    report_result,
    run_in_namespaces,
)


def run_case(site):
    site.start_cluster(format_chain([NAT]), controller_hosts=["ops"])
    shutil.copy(site.directory / "key", site.directory / "key-of-listener")
    site.start_process(
        "listener",
        "aaa",
        site.program,
        "radius",
        f"--key-file={site.directory / 'key-of-listener'}",
        f"--listen={site.add_host('aaa')}:1813",
        f"--secret-file={site.directory / 'radius-secret'}",
    )
    client = RadiusClient(site)
    client.listener = (site.addresses["aaa"], 1813)
    client.start_sessions(1)
    site.send_signal(signal.SIGSTOP, "listener")
    time.sleep(5 if IS_CONTROL else 80)
    if site.run_command("keygen", site.directory / "new-key").returncode != 0:
        raise SetupError("keygen failed")
    for step in (["add", site.directory / "new-key"], ["activate"], ["retire"]):
        if (exit_status := site.show_command("key", *step).returncode) != 0:
            return report_result(
                "a refused step", f"exit status {exit_status} of `key {step[0]}`", exit_status == 2
            )
    site.send_signal(signal.SIGCONT, "listener")
    is_answered = client.send_request(client.START, "100.64.0.9", "001010000000009")
    return report_result(
        "a refused step",
        "a finished rotation, and a listener that "
        + ("answers" if is_answered else "answers no request"),
        False,
    )


run_in_namespaces(run_case)
