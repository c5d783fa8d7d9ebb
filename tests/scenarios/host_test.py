"""`chainkeeper host` on three loopback addresses."""

import os
from pathlib import Path
from signal import SIGKILL, SIGTERM

from ..blackbox.fixture import wait_until
from ..blackbox.record import Json
from .deployment import DeploymentTest

CONFIG = """cluster.partitions = 6
network.subscriber_prefixes = ["100.64.0.0/10"]
function = [{type = "rate_limiter"}]
"""


def list_children(pid: int) -> list[int]:
    return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children")
            for child in path.read_text().split()]


def has_local_instances(status: Json) -> bool:
    return status["health"] == "healthy" and all(
        partition["instances"]["rate_limiter"]["active"]
        == partition["leader"].replace("store", "instance") for partition in status["partitions"])


class HostTest(DeploymentTest):
    def test_hosts_run_their_leaders_instances_and_restart_their_nodes(self) -> None:
        self.start_etcd(self.reserve_etcd_urls())
        self.start_node("controller:0")
        for index, name in enumerate("abc"):
            self.pids[name] = self.start_command(
                name, "host", "--name", name, "--listen", f"127.0.1.{index + 1}:0", "--stores=1",
                "--instances=1", "--", "--edge-timeout=10s").pid
        self.wait_for_status(lambda status: len(status["nodes"]) == 6, "all nodes registered")
        config_path = self.directory / "chain.toml"
        config_path.write_text(CONFIG)
        self.run_command("init", "--config", config_path, "--all-instances")
        status = self.wait_for_status(has_local_instances, "each leader used its host's instance")
        old_addresses = {node["address"] for node in status["nodes"] if node["name"][0] == "a"}

        for pid in list_children(self.pids["a"]):
            os.kill(pid, SIGKILL)
        self.wait_for_log("a", "a:store:0 got signal 9; restarting it")
        self.wait_for_status(
            lambda status: old_addresses.isdisjoint(node["address"] for node in status["nodes"])
            and has_local_instances(status)
            and any(partition["leader"] == "a:store:0" for partition in status["partitions"]),
            "the restarted nodes had their work back")

        children = list_children(self.pids["a"])
        self.assertEqual(len(children), 2)
        self.send_signal(SIGTERM, "a")
        wait_until(lambda: not any(Path(f"/proc/{pid}").exists() for pid in children),
                   "the nodes ended with their host command")

    def test_init_gives_each_node_two_partitions_unless_the_file_has_a_count(self) -> None:
        self.start_etcd(self.reserve_etcd_urls())
        self.start_node("controller:0")
        for index, name in enumerate("abc"):
            self.start_command(name, "host", "--name", name, "--listen", f"127.0.1.{index + 1}:0",
                               "--stores=3", "--instances=1")
        self.wait_for_status(lambda status: len(status["nodes"]) == 12, "all nodes registered")
        config_path = self.directory / "chain.toml"
        config = CONFIG.replace("cluster.partitions = 6", "")
        config_path.write_text(config)
        self.assertIn("with 18 partitions",
                      self.run_command("init", "--config", config_path, "--all-instances"))
        self.assertIn("already uses", self.run_command("reload", "--config", config_path))
        config_path.write_text(config + "[cluster]\nreplicas = 3\n")
        self.assertIn("now uses", self.run_command("reload", "--config", config_path))
        self.assertEqual(len(self.get_status()["partitions"]), 18)
        config_path.write_text(config + "[cluster]\npartitions = 16\n")
        self.run_command("reload", "--config", config_path, expected_status=2)

    def test_host_starts_nodes_that_print_json(self) -> None:
        self.start_etcd(self.reserve_etcd_urls())
        self.start_node("controller:0")
        self.pids["a"] = self.start_command("a", "host", "--name=a", "--listen=127.0.1.1:0",
                                            "--stores=1", "--instances=1", "--", "--json").pid
        self.wait_for_status(lambda status: len(status["nodes"]) == 2, "both nodes registered")

    def test_host_fails_if_a_node_cannot_start(self) -> None:
        self.reserve_etcd_urls()
        self.run_command("host", "--listen=127.0.0.1:65535", expected_status=2)
        self.run_command("host", "--listen=127.0.0.1:0", "--stores=1", "--instances=0", "--",
                         "--stall-timeout=0s", expected_status=1)
