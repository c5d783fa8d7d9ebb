"""After a power cut of six store nodes, two that hold partition 0 stay down.

The other replica set is back with all three disks. docs/durability.md, R2: after the loss of any
processes or hosts, a group restarts by itself once a majority of its disks is back. With --control
two nodes of the other set stay down instead.
"""

from .harness import IS_CONTROL, Cluster, SetupError, run_case

RESTART_TIMEOUT_SECONDS = 90
CONFIG = """cluster.partitions = 6
network.subscriber_prefixes = ["100.64.0.0/16"]
[[function]]
type = "nat"
instances = 2
public_prefixes = ["198.18.0.0/24"]
"""


def check_restart(directory):
    cluster = Cluster(directory, store_count=6)
    cluster.create_cluster(CONFIG)
    status = cluster.wait_for_status(lambda status: status["converged"], "the placement was final")
    first_set = set(status["partitions"][0]["voters"])
    lost_set = {f"store-{index}" for index in range(6)} - first_set if IS_CONTROL else first_set
    complete_partitions = [
        partition["partition"]
        for partition in status["partitions"]
        if not lost_set & set(partition["voters"])
    ]
    if not complete_partitions:
        raise SetupError("all partitions are on one replica set")
    missing_stores = sorted(lost_set)[:2]
    print(f"{missing_stores} stay down; all disks of the partitions {complete_partitions} return")

    cluster.kill_all_processes()
    cluster.start_servers([index for index in range(6) if f"store-{index}" not in missing_stores])

    def count_restarted(status):
        return sum(
            partition["partition"] in complete_partitions
            and partition["generation"] > 0
            and bool(partition.get("leader"))
            for partition in status.get("partitions", [])
        )

    cluster.poll_status(
        lambda status: count_restarted(status) == len(complete_partitions), RESTART_TIMEOUT_SECONDS
    )
    restarted_count = count_restarted(cluster.get_status())
    cluster.print_status()
    print("recover prints:", cluster.try_command("recover").stdout.strip())
    return (
        f"{len(complete_partitions)} restarted partitions",
        f"{restarted_count} restarted partitions",
    )


run_case(check_restart)
