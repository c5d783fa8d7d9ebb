"""A restarted group moves to spare store nodes, and confirms a change of owner. After a second
power cut etcd is empty, and only its two former nodes return, which restart the earlier history.

The collector is down with them in between. With --control all store nodes return.
"""

import re
import shutil
import time
from pathlib import Path

from .harness import IS_CONTROL, START, STOP, Cluster, SetupError, poll_until, run_case

ADDRESS = "100.64.0.7"
# The shards of further functions would restart on the nodes that the case kills.
CONFIG = """cluster.partitions = 1
network.subscriber_prefixes = ["100.64.0.0/16"]
[[function]]
type = "nat"
instances = 2
public_prefixes = ["198.18.0.0/24"]
"""


def wait_for_restart_node(log_path: Path) -> int:
    """Returns the index of the node that restarts partition 0, before the old images are gone."""
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        if match := re.search(r"partition 0 .* restarts on 127\.0\.1\.(\d)", log_path.read_text()):
            return int(match[1]) - 1
        time.sleep(0.001)
    raise SetupError(f"partition 0 did not restart within 10 s: {log_path.read_text()}")


def list_owners(cluster: Cluster) -> list[str]:
    """Returns no owner while the partition is unavailable."""
    output = cluster.try_command("state", "--json", "--table=sessions", "--timeout=1s").stdout
    return [name for name in ("alice", "bob") if name in output]


def check_owner(directory: Path) -> tuple[list[str], list[str]]:
    cluster = Cluster(directory)
    cluster.create_cluster(CONFIG)
    cluster.send_accounting(START, ADDRESS, "alice")
    time.sleep(2)  # With equal images, the partition and the shard restart on one node.
    cluster.kill_all_processes()

    cluster.start_servers()
    old_indexes = sorted({0, 1, 2} - {wait_for_restart_node(directory / "controller.log")})
    cluster.kill_processes("collector", *(f"store-{index}" for index in old_indexes))
    cluster.start_store(3)
    cluster.start_store(4)
    cluster.send_accounting(STOP, ADDRESS, "alice", session_seconds=3)
    time.sleep(1)
    cluster.send_accounting(START, ADDRESS, "bob")
    if list_owners(cluster) != ["bob"]:
        raise SetupError(f"expected the owner bob, got {list_owners(cluster)}")
    cluster.kill_all_processes()

    shutil.rmtree(directory / "etcd")
    cluster.start_servers(range(5) if IS_CONTROL else old_indexes)
    owners = poll_until(lambda: list_owners(cluster), 20)
    cluster.print_status()
    if not owners and not IS_CONTROL:
        return [], []  # Waiting for the other nodes is correct.
    return ["bob"], owners


run_case(check_owner)
