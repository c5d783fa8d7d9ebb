"""A cluster directory that moves while its cluster runs."""

from ..blackbox.chain import Chain
from ..blackbox.fixture import ClusterTest


class MovedDirectoryTest(ClusterTest):
    def test_down_saves_after_the_target_of_a_link_was_renamed(self) -> None:
        target_path, moved_path = self.directory / "target", self.directory / "moved"
        target_path.mkdir()
        self.cluster_directory.symlink_to(target_path)
        self.start_cluster(Chain(("scan_detector",), 2, instance_count=1, has_live_clock=True), [])
        self.run_command("block", "192.0.2.1")
        self.cluster_directory.unlink()
        self.cluster_directory.symlink_to(target_path.rename(moved_path))
        self.run_command("down")
        self.run_command("up", "--config", self.config_path)
        self.assertIn("192.0.2.1", self.run_command("state", "--table=blocks"))
