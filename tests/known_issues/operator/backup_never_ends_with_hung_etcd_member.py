"""`backup` never ends while the first of three etcd members hangs, if a partition takes over 1 s.

A link of 20 Mbit/s to the backup's host stands for a large partition. The cluster is healthy, and
etcd has its quorum. --control pauses the last member of the list instead of the first.
"""
import signal
import time

from .site_harness import (
    IS_CONTROL,
    NAT,
    RATE_LIMITER,
    SCAN_DETECTOR,
    SetupError,
    Traffic,
    format_chain,
    format_subscriber,
    log,
    report_result,
    run_in_namespaces,
    run_shell,
    wait_until,
)

BACKUP_TIMEOUT_SECONDS = 90


def run_backup(site):
    """Returns the exit status and the duration in seconds."""
    start_time = time.monotonic()
    site.start_process(
        "backup",
        "archive",
        site.program,
        "backup",
        "--state-dir",
        site.directory / "backup",
        f"--timeout={BACKUP_TIMEOUT_SECONDS}s",
    )
    exit_status = site.processes["backup"].wait()
    duration = time.monotonic() - start_time
    log(
        f"backup exited with {exit_status} after {duration:.1f} s:",
        site.read_log("backup").splitlines()[-1].replace(f"{site.directory}/", ""),
    )
    return exit_status, duration


def run_case(site):
    site.start_cluster(
        format_chain([NAT, SCAN_DETECTOR, RATE_LIMITER], partition_count=1),
        controller_hosts=["c"],
        etcd_hosts="abc",
    )
    traffic = Traffic(site, requests_per_second=1000)
    traffic.get_subscriber = lambda index: (format_subscriber(index), 5000)
    wait_until(lambda: len(traffic.requests) >= 4000, "4,000 subscribers had sent")
    traffic.is_sending = False
    site.add_host("archive")
    run_shell("tc qdisc add dev p-archive root tbf rate 20mbit burst 32kb latency 200ms")
    exit_status, usual_duration = run_backup(site)
    if exit_status != 0:
        raise SetupError("the backup failed without a fault")

    site.send_signal(signal.SIGSTOP, "etcd-c" if IS_CONTROL else "etcd-a")
    time.sleep(8)
    log("health:", site.wait_for_health(50)["health"])
    exit_status, duration = run_backup(site)
    return report_result(
        f"exit status 0 of a backup that takes {usual_duration:.0f} s without the fault",
        f"{exit_status} after {duration:.0f} s",
        exit_status == 0,
    )


run_in_namespaces(run_case)
