"""Two store nodes start while their disks are full. Space is freed, and later the power fails.

The nodes use free ports, as with the systemd units and `up`. docs/durability.md, R2: a group
restarts once its disks are back and its voters have provably ended, which holding a node's
directory on the same host proves. With --control the space is freed before the nodes start.
"""

from .harness import IS_CONTROL, START, Cluster, SetupError, make_config, run_case

SUBSCRIBERS = [f"100.64.0.{host}" for host in range(1, 31)]
RESTART_TIMEOUT_SECONDS = 60


def check_restart(directory):
    cluster = Cluster(directory, has_fixed_ports=False)
    for index in range(3):
        cluster.mount_small_disk(index)
    cluster.create_cluster(make_config())

    for index in 1, 2:  # One at a time, so that every group keeps its majority.
        cluster.fill_disk(index)
        cluster.kill_processes(f"store-{index}")
        cluster.fill_disk(index)
        if IS_CONTROL:
            cluster.free_disk(index)
        cluster.start_store(index)
        cluster.wait_for_status(
            lambda status: not status["redundant"]
            or IS_CONTROL
            or any(
                node["name"] == f"store-{index}" and node["disk"].get("alarm")
                for node in status["nodes"]
            ),
            "the node had restarted",
        )
        if not IS_CONTROL:
            cluster.wait_for_status(
                lambda status: "No space left" in str(status["problems"]),
                "the full disk was reported",
            )
            cluster.free_disk(index)
        cluster.send_accounting(START, f"100.64.1.{index}", f"user-{index}")
        status = cluster.wait_for_status(
            lambda status: status["health"] == "healthy" and status["converged"], "it was healthy"
        )
    if cluster.count_served_subscribers(SUBSCRIBERS, 20) != len(SUBSCRIBERS):
        raise SetupError("the cluster forwards no packets before the power cut")
    print(
        f"before the power cut, status is {status['health']}, with survives = {status['survives']}"
    )

    cluster.kill_all_processes()
    cluster.start_servers()

    served_count = cluster.count_served_subscribers(SUBSCRIBERS, RESTART_TIMEOUT_SECONDS)
    cluster.print_status()
    return f"{len(SUBSCRIBERS)} served subscribers", f"{served_count} served subscribers"


run_case(check_restart)
