"""A cluster directory that moves while its cluster runs."""

import unittest

from ..blackbox.chain import Chain
from ..blackbox.fixture import ClusterTest


class MovedDirectoryKnownIssueTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        target_path, moved_path = self.directory / "target", self.directory / "moved"
        target_path.mkdir()
        self.cluster_directory.symlink_to(target_path)
        self.start_cluster(Chain(("scan_detector",), 2, instance_count=1, has_live_clock=True), [])
        self.run_command("block", "192.0.2.1")
        self.cluster_directory.unlink()
        self.cluster_directory.symlink_to(target_path.rename(moved_path))
        self.addCleanup(target_path.symlink_to, moved_path)  # For the fixture's `down`.
        self.down_status = self.start_command("down", "down", "--timeout=5s").wait()
        if self.down_status != 0:
            # `expectedFailure` would accept any other error in the test's body.
            self.assertIn(f"back to {target_path.resolve()}",
                          (self.directory / "down.log").read_text())

    @unittest.expectedFailure
    def test_down_saves_after_the_target_of_a_link_was_renamed(self) -> None:
        self.assertEqual(self.down_status, 0)
        self.run_command("up", "--config", self.config_path)
        self.assertIn("192.0.2.1", self.run_command("state", "--table=blocks"))
