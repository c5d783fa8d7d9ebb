"""`key cancel` on the gateway's host and `key activate` on the others both succeed if they overlap.

The gateway is then cut off, without --force. --control runs one after the other.
"""
import shutil
import signal
import time

from .site_harness import (
    IS_CONTROL,
    NAT,
    SetupError,
    Traffic,
    format_chain,
    log,
    report_result,
    run_in_namespaces,
)

ROUND_COUNT = 8


def run_case(site):
    site.start_cluster(format_chain([NAT]), controller_hosts=["ops"])
    gateway_flag = f"--key-file={site.directory / 'key-of-gateway'}"
    shutil.copy(site.directory / "key", site.directory / "key-of-gateway")
    site.send_signal(signal.SIGTERM, "gateway")
    site.start_process("gateway", *site.commands["gateway"], gateway_flag)
    time.sleep(2)
    traffic = Traffic(site)
    if traffic.measure_replies(1)[0] == 0:
        raise SetupError("no request was answered before the steps")

    def run_step_everywhere(*arguments):
        for flags in ([], [gateway_flag]):
            site.run_command("key", *arguments, *flags).check_returncode()

    expected = f"answers to all requests in {ROUND_COUNT} rounds"
    for index in range(ROUND_COUNT):
        site.run_command("keygen", site.directory / f"key-{index}").check_returncode()
        run_step_everywhere("add", site.directory / f"key-{index}")
        cancellation = site.start_command("key", "cancel", gateway_flag, "--timeout=10s")
        if IS_CONTROL:
            cancellation.wait()
        activation = site.start_command("key", "activate", "--timeout=10s")
        log(
            "key cancel exited with",
            cancellation.wait(),
            "and key activate with",
            activation.wait(),
        )
        answered_count, sent_count = traffic.measure_replies(1)
        if answered_count != sent_count:
            return report_result(
                expected, f"{answered_count} of {sent_count} answers in round {index + 1}", False
            )
        for step in ("activate", "retire") if activation.returncode == 0 else ("cancel",):
            run_step_everywhere(step)
    return report_result(expected, "all", True)


run_in_namespaces(run_case)
