"""Hosts whose versions of a function's library differ from each other, or change."""

import os
import signal
from pathlib import Path

from ..blackbox.fixture import PROGRAM, read_pids
from .deployment import DeploymentTest

CONFIG = """cluster.partitions = 1
network.subscriber_prefixes = ["100.64.0.0/10"]
function = [%s]
"""
MARKER, LIMITER = '{type = "marker"}', '{type = "rate_limiter"}'


class LibraryVersionTest(DeploymentTest):
    program = Path(PROGRAM).with_name("chainkeeper_marker_1")

    def setUp(self) -> None:
        super().setUp()
        self.config_path = self.directory / "chain.toml"
        self.config_path.write_text(CONFIG % MARKER)
        self.select_host("nodes", "1.0")

    def select_host(self, name: str, library_version: str) -> None:
        """Later processes run on that host, which now has `library_version`."""
        path = self.directory / f"{name}.version"
        path.write_text(library_version)
        self.environment["MARKER_LIBRARY_PATH"] = str(path)

    def test_restart_is_refused_after_a_library_update(self) -> None:
        self.addCleanup(self.run_command, "down", "--discard-state")
        self.run_command("up", "--config", self.config_path)
        pids = read_pids(self.cluster_directory)
        self.select_host("nodes", "1.1")
        self.select_host("operator", "1.0")  # Only the supervisor's libraries count.
        self.assertEqual(self.start_command("restart", "restart", "--timeout=20s").wait(), 2)
        self.assertIn("1.0 in the cluster, and 1.1 on this host",
                      (self.directory / "restart.log").read_text())
        self.assertEqual(read_pids(self.cluster_directory), pids)

        self.run_command("down")
        self.select_host("nodes", "1.1")
        self.run_command("up", "--config", self.config_path)
        self.select_host("operator", "1.0")
        self.run_command("restart")

    def test_adopts_new_libraries_once_no_instance_has_the_earlier_ones(self) -> None:
        self.start_etcd(self.reserve_etcd_urls())
        self.start_nodes(instance_count=2)
        self.run_command("init", "--config", self.config_path, "--timeout=30s")
        self.wait_for_status(lambda status: status["health"] == "healthy", "it was healthy")

        self.select_host("nodes", "1.1")
        for name in "instance:0", "instance:1":
            os.kill(self.pids[name], signal.SIGKILL)
        for name in "instance:2", "instance:3":
            self.start_node(name)
        self.wait_for_log("instance:2", "1.0 in the cluster, and 1.1 on this host")
        self.wait_for_log("controller:0", "adopting those of the next one")
        self.wait_for_status(lambda status: status["health"] == "healthy", "it was healthy again")

        self.run_command("instance", "--check-libraries")
        self.select_host("operator", "1.0")
        self.run_command("instance", "--check-libraries", expected_status=2)

    def test_init_uses_the_libraries_of_the_instances(self) -> None:
        self.start_etcd(self.reserve_etcd_urls())
        self.start_nodes(instance_count=2)
        self.select_host("operator", "2.0")
        self.run_command("init", "--config", self.config_path, "--timeout=30s")
        self.wait_for_status(lambda status: status["health"] == "healthy", "it was healthy")

        self.run_command("instance", "--check-libraries", expected_status=2)
        self.start_node("instance:2", "--function=marker")
        self.run_command("scale", "marker", 3, "--timeout=1s", expected_status=None)
        self.wait_for_log("instance:2", "1.0 in the cluster, and 2.0 on this host")

    def test_reload_uses_the_libraries_of_the_instances(self) -> None:
        self.config_path.write_text(CONFIG % LIMITER)
        self.addCleanup(self.run_command, "down", "--discard-state")
        self.run_command("up", "--config", self.config_path)
        self.select_host("operator", "2.0")
        self.config_path.write_text(CONFIG % f"{LIMITER}, {MARKER}")
        self.run_command("reload", "--config", self.config_path, "--timeout=30s")
