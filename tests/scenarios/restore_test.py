"""`init --state-dir` with a configuration that differs from the saved one."""

import json
import shutil
import signal

from ..blackbox.chain import Chain
from ..blackbox.fixture import Argument
from ..blackbox.record import Json
from .deployment import DeploymentTest


class RestoreTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.start_cluster(
            Chain(("nat",), partition_count=2, instance_count=1, has_live_clock=True), [])
        self.run_command("down")
        saved_version = self.read_config_version()
        # The controller delays a reload that adds public addresses until the edges know them.
        self.config_path.write_text(
            self.config_path.read_text().replace('/20"]', '/20", "198.19.0.0/29"]'))
        self.assertNotEqual(self.read_config_version(), saved_version)
        self.start_etcd(self.reserve_etcd_urls())

    def read_config_version(self) -> str:
        output = self.run_command("check", "--config", self.config_path, "--json")
        return str(json.loads(output)["version"])

    def restore_cluster(self, instance_count: int) -> None:
        self.start_nodes(instance_count)
        self.run_command("init", "--config", self.config_path,
                         "--state-dir", self.cluster_directory / "state")

    def test_init_returns_after_every_partition_has_reloaded(self) -> None:
        self.restore_cluster(instance_count=1)

        def have_reported(status: Json) -> bool:
            versions = [partition["config_version"] for partition in status["partitions"]
                        if partition["leader"]]
            self.assertEqual(versions, [self.read_config_version()] * len(versions))
            return len(versions) == 2

        self.wait_for_status(have_reported, "both partitions had a leader")

    def test_init_succeeds_before_any_instance_has_started(self) -> None:
        self.restore_cluster(instance_count=0)
        self.start_node("instance:0")
        self.wait_for_reload()

    def get_init_arguments(self) -> list[Argument]:
        return ["init", "--config", self.config_path, "--state-dir",
                self.cluster_directory / "state"]

    def start_nodes_with_paused_stores(self, *names: str) -> None:
        """The controller keeps the paused nodes, so `init` places replicas on them."""
        self.start_node("controller:0", "--node-timeout=100s")
        for index in range(3):
            self.start_node(f"store:{index}", "--failure-domain", index)
        self.start_node("instance:0")
        self.wait_for_status(lambda status: len(status["nodes"]) == 4, "all nodes registered")
        self.pause_processes(*names)

    def wait_for_reload(self) -> None:
        version = self.read_config_version()
        self.wait_for_status(
            lambda status: all(partition.get("config_version") == version
                               for partition in status["partitions"]), "every partition reloaded")

    def test_reload_outlives_an_init_that_times_out(self) -> None:
        self.start_nodes_with_paused_stores("store:2")
        self.run_command(*self.get_init_arguments(), "--timeout=8s", expected_status=1)
        self.send_signal(signal.SIGCONT, "store:2")
        self.wait_for_reload()

    def test_second_init_completes_an_interrupted_one(self) -> None:
        stores = [f"store:{index}" for index in range(3)]
        self.start_nodes_with_paused_stores(*stores)
        process = self.start_command("init", *self.get_init_arguments())
        self.wait_for_status(lambda status: "restore is incomplete" in str(status.get("problems")),
                             "the restore began")
        process.kill()
        process.wait()
        consumed_path = self.cluster_directory / "state/consumed"
        self.assertEqual(consumed_path.read_text(), "")
        self.send_signal(signal.SIGCONT, *stores)
        self.run_command("resume", "--state-dir", consumed_path.parent, expected_status=2)
        for _ in range(2):
            self.run_command(*self.get_init_arguments())
        self.assertNotEqual(consumed_path.read_text(), "")
        self.wait_for_reload()
        self.assertEqual(self.run_command("state", "--table=restore_quarantine", "--json"), "")

    def start_nodes_with_directories(self) -> None:
        self.start_node("controller:0")
        for index in range(3):
            self.start_node(f"store:{index}", "--data-dir", self.directory / f"data-{index}")
        self.start_node("instance:0")
        self.wait_for_status(lambda status: len(status["nodes"]) == 4, "all nodes registered")

    def test_copy_is_outdated_once_the_disks_show_a_later_cluster(self) -> None:
        copy_path = shutil.copytree(self.cluster_directory / "state", self.directory / "copy")
        self.start_nodes_with_directories()
        self.run_command(*self.get_init_arguments())
        self.start_command("collector", "collector", "--events-dir", self.directory / "events")
        self.run_command("save", "--state-dir", self.directory / "later")
        self.send_signal(signal.SIGKILL, "etcd-0", "controller:0", "instance:0", "store:0",
                         "store:1", "store:2")
        (self.directory / "etcd-0").rename(self.directory / "previous-etcd")
        self.start_etcd(self.reserve_etcd_urls())
        self.start_nodes_with_directories()
        self.run_command("init", "--config", self.config_path, "--state-dir", copy_path,
                         expected_status=2)
        self.assertNotEqual((copy_path / "consumed").read_text(), "")

    def test_outdated_set_starts_with_the_new_configuration(self) -> None:
        state_path = self.cluster_directory / "state"
        set_id = next(state_path.glob("*.cksnapshot")).name.split(".")[0]
        (state_path / "consumed").write_text(set_id + "\n")
        self.start_nodes(instance_count=0)
        self.run_command(*self.get_init_arguments(), "--accept-outdated-state")
        self.wait_for_reload()
