"""The power fails again while the groups restart, and then two of the three store hosts return.

docs/durability.md, R2: after the loss of any processes or hosts, a group restarts by itself once a
majority of its disks is back. With --control the second cut follows the end of the restart.
"""

import time

from .harness import IS_CONTROL, Cluster, SetupError, make_config, run_case

SUBSCRIBERS = [f"100.64.0.{host}" for host in range(1, 31)]
RESTART_TIMEOUT_SECONDS = 60


def check_restart(directory):
    cluster = Cluster(directory)
    cluster.create_cluster(make_config(partition_count=3))
    if cluster.count_served_subscribers(SUBSCRIBERS, 20) != len(SUBSCRIBERS):
        raise SetupError("the new cluster forwards no packets")
    cluster.kill_all_processes()
    images = list((cluster.get_disk_path(2) / "data").glob("*partition*"))
    inodes = [path.stat().st_ino for path in images]

    cluster.start_servers()
    deadline = time.monotonic() + 40
    while inodes == [path.stat().st_ino for path in images]:  # Until store-2 writes a new image.
        if time.monotonic() > deadline:
            raise SetupError("no group restarted")
        time.sleep(0.0005)
    if IS_CONTROL:
        cluster.wait_for_health()
    cluster.kill_all_processes()
    cluster.start_servers([0, 1])

    served_count = cluster.count_served_subscribers(SUBSCRIBERS, RESTART_TIMEOUT_SECONDS)
    cluster.print_status()
    return f"{len(SUBSCRIBERS)} served subscribers", f"{served_count} served subscribers"


run_case(check_restart)
