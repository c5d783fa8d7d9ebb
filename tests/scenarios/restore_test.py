"""`init --state-dir` with a configuration that differs from the saved one."""

import json

from ..blackbox.chain import Chain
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
        version = self.read_config_version()
        self.wait_for_status(
            lambda status: all(partition.get("config_version") == version
                               for partition in status["partitions"]), "every partition reloaded")
