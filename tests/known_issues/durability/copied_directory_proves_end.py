"""Store nodes start on block-level copies of their disks, while the original nodes are only paused.

docs/durability.md: a copy of a directory proves nothing, and a pause never starts a second
generation. With --control the files are copied with `cp` instead.
"""

import shutil
import signal
import time

from .harness import IS_CONTROL, PROGRAM, START, Cluster, Disk, make_config, run_case, run_tool

STORES = [f"store-{index}" for index in range(3)]


def check_generation(directory):
    cluster = Cluster(directory, has_fixed_ports=False)
    for index in range(3):
        Disk(cluster.get_disk_path(index))
    cluster.create_cluster(make_config())
    cluster.send_accounting(START, "100.64.0.1", "alice")
    time.sleep(1)

    cluster.send_signal(signal.SIGSTOP, *STORES)
    for index in range(3):
        path, copy_path = cluster.get_disk_path(index), directory / f"copy-{index}"
        if IS_CONTROL:
            shutil.copytree(path, copy_path)
        else:  # As a snapshot of a volume does.
            run_tool("sync", "-f", path)
            shutil.copy(path.with_suffix(".img"), copy_path.with_suffix(".img"))
            copy_path.mkdir()
            run_tool("mount", "-o", "loop", copy_path.with_suffix(".img"), copy_path)
        cluster.start_process(
            f"copy-{index}",
            PROGRAM,
            "store",
            f"--name=copy-{index}",
            f"--listen=127.0.1.{index + 1}:0",
            f"--failure-domain=rack-{index}",
            f"--data-dir={copy_path / 'data'}",
        )

    cluster.poll_status(
        lambda status: all(group["generation"] for group in status["partitions"]), 15
    )
    generation = max(group["generation"] for group in cluster.get_status()["partitions"])
    cluster.print_status()
    return (
        "generation 0 while the first nodes live",
        f"generation {generation} while the first nodes live",
    )


run_case(check_generation)
