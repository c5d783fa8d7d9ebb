"""`recover --accept-data-loss` finds only the disk of a node that its group replaced earlier.

docs/operations.md: a replica that the group had replaced can be of any age, and is used only with
--accept-outdated-state. With --control that node returns with an empty directory too.
"""

import shutil
import time

from .harness import IS_CONTROL, START, STOP, Cluster, make_config, run_case

ADDRESS = "100.64.0.7"


def check_owner(directory):
    cluster = Cluster(directory, store_count=4)
    cluster.create_cluster(make_config(partition_count=1))
    cluster.send_accounting(START, ADDRESS, "alice", "plan-0")
    time.sleep(2)
    replaced_name = cluster.wait_for_health()["partitions"][0]["voters"][-1]
    cluster.kill_processes(replaced_name)
    cluster.wait_for_status(
        lambda status: status["redundant"]
        and status["converged"]
        and replaced_name not in status["partitions"][0]["voters"],
        "the spare had replaced it",
    )
    cluster.send_accounting(STOP, ADDRESS, "alice", "plan-0", session_seconds=3)
    time.sleep(1)
    cluster.send_accounting(START, ADDRESS, "bob", "plan-2")

    cluster.kill_processes(*[name for name in cluster.processes if name.startswith("store-")])
    for index in range(4):
        if IS_CONTROL or f"store-{index}" != replaced_name:
            shutil.rmtree(cluster.get_disk_path(index))
        cluster.start_store(index)
    cluster.wait_for_status(
        lambda status: status["partitions"][0]["health"] == "lost", "it was lost"
    )
    time.sleep(3)
    print("recover prints:", cluster.run_command("recover", "--accept-data-loss").strip())
    cluster.wait_for_health()

    rows = [
        row["value"]
        for row in cluster.list_rows("state", "--address", ADDRESS)
        if row["table"] in ("sessions", "assigned_plans")
    ]
    return "an empty partition", rows or "an empty partition"


run_case(check_owner)
