"""What operators' commands say while nodes are silent and etcd is partly unreachable."""

import shutil
import time
from signal import SIGCONT, SIGKILL

from ..blackbox.chain import Chain
from ..blackbox.record import Json
from .deployment import DeploymentTest


def get_state(status: Json, name: str) -> str:
    return next((str(node["state"]) for node in status["nodes"] if node["name"] == name), "")


class ControlPlaneTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.urls = self.reserve_etcd_urls()
        self.start_etcd(self.urls)
        self.config_path = Chain(("nat",), partition_count=2,
                                 instance_count=1).write_config(self.directory)

    def start_spare_store(self, name: str, domain: str, *flags: str) -> None:
        self.start_node(name, "--failure-domain", domain, *flags)
        self.wait_for_status(lambda status: get_state(status, name), f"{name} registered")

    def test_cancelled_drain_fails(self) -> None:
        self.initialize_cluster(self.config_path, 1)
        # Without a majority, no drain can end.
        self.pause_processes("store:1", "store:2")
        for index in range(3, 6):
            self.start_spare_store(f"store:{index}", str(index))
        drain = self.start_command("drain", "drain", "store:0")
        self.wait_for_status(lambda status: get_state(status, "store:0") == "draining",
                             "the drain started")
        # No majority of the store nodes can keep the cancellation, so it is not confirmed.
        self.run_command("drain", "--cancel", "store:0", "--timeout=5s", expected_status=1)
        self.assertEqual(drain.wait(30), 1)
        self.wait_for_log("drain", "was cancelled")

    def test_drain_of_a_domain_includes_its_silent_node(self) -> None:
        self.initialize_cluster(self.config_path, 1)
        self.start_spare_store("store:3", "3")
        self.start_spare_store("store:4", "2")
        self.pause_processes("store:2")
        self.wait_for_status(lambda status: get_state(status, "store:2") == "dead",
                             "store:2 fell silent")
        self.run_command("drain", "2")
        self.send_signal(SIGCONT, "store:2")
        self.wait_for_status(lambda status: get_state(status, "store:2") == "drained",
                             "store:2 returned as a drained node")
        self.run_command("drain", "--cancel", "2")
        self.wait_for_status(lambda status: get_state(status, "store:2") != "drained",
                             "the drain was undone")

    def test_one_of_two_opposite_key_steps_is_refused(self) -> None:
        self.initialize_cluster(self.config_path, 1)
        other_flag = f"--key-file={self.directory / 'other.key'}"
        shutil.copy(self.directory / "cluster.key", self.directory / "other.key")
        self.start_spare_store("store:3", "3", other_flag)
        self.run_command("keygen", self.directory / "new.key")
        self.run_command("key", "add", self.directory / "new.key")
        self.run_command("key", "add", self.directory / "new.key", other_flag)
        paths = [self.directory / name for name in ("cluster.key", "other.key")]
        contents = [path.read_bytes() for path in paths]
        # Without the lock, both surveys would start when the controller continues.
        self.pause_processes("controller:0")
        steps = [self.start_command("activate", "key", "activate", "--timeout=100s"),
                 self.start_command("cancel", "key", "cancel", "--timeout=100s", other_flag)]
        time.sleep(1)
        self.send_signal(SIGCONT, "controller:0")
        exit_statuses = [step.wait() for step in steps]
        self.assertCountEqual(exit_statuses, [0, 2])
        self.assertEqual([path.read_bytes() != content for path, content in zip(paths, contents)],
                         [exit_status == 0 for exit_status in exit_statuses])

    def test_etcd_name_that_does_not_resolve_is_skipped(self) -> None:
        # A label of over 63 characters fails without a query to any name server.
        endpoint = f"{'x' * 64}.invalid:2379"
        self.environment["CHAINKEEPER_ETCD"] = f"{endpoint},{self.urls[0]}"
        self.initialize_cluster(self.config_path, 1)
        self.run_command("status", "--etcd", endpoint, expected_status=2)
        self.run_command("status", "--etcd", f"etcd,{self.urls[0]}", expected_status=2)

    def test_status_comes_from_a_controller_that_has_lost_etcd(self) -> None:
        proxy_address = f"127.0.0.1:{self.reserve_port()}"
        self.wait_for_log("etcd-0", "ready to serve client requests")
        self.pids["proxy"] = self.start_process(
            "proxy", "etcd", "gateway", "start", f"--listen-addr={proxy_address}",
            f"--endpoints={self.urls[0].removeprefix('http://')}").pid
        self.initialize_cluster(self.config_path, 1)
        self.send_signal(SIGKILL, "controller:0")
        self.start_node("controller:1", "--etcd", proxy_address)
        self.wait_for_log("controller:1", "has been elected")
        self.send_signal(SIGKILL, "proxy")
        self.wait_for_status(
            lambda status: status["health"] == "degraded" and any(
                "cut off from etcd" in problem for problem in status["problems"]),
            "the controller answered without its lease")
