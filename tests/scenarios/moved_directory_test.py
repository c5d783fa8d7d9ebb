"""A cluster directory that moves while its cluster runs."""

import shutil
import signal

from ..blackbox.chain import Chain
from ..blackbox.fixture import ClusterTest, wait_until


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

    def test_down_saves_after_a_copy_replaced_the_credentials(self) -> None:
        self.start_cluster(Chain(("scan_detector",), 2, instance_count=1, has_live_clock=True), [])
        self.run_command("block", "192.0.2.1")
        path, copy_path = self.cluster_directory / "credentials", self.directory / "copy"
        shutil.copytree(path, copy_path)
        shutil.rmtree(path)
        copy_path.rename(path)
        self.run_command("down")
        self.run_command("up", "--config", self.config_path)
        self.assertIn("192.0.2.1", self.run_command("state", "--table=blocks"))

    def test_down_fails_if_the_directory_is_renamed_during_the_save(self) -> None:
        target_path, moved_path = self.directory / "target", self.directory / "moved"
        target_path.mkdir()
        self.cluster_directory.symlink_to(target_path)
        self.start_cluster(Chain(("scan_detector",), 2, instance_count=1, has_live_clock=True), [])
        self.pause_processes("collector")
        self.run_command("block", "192.0.2.1")  # The save waits for its event.
        down = self.start_command("down", "down")
        wait_until((target_path / "state/consumed").exists, "the save had begun")
        self.cluster_directory.unlink()
        self.cluster_directory.symlink_to(target_path.rename(moved_path))
        self.send_signal(signal.SIGCONT, "collector")
        self.assertNotEqual(down.wait(), 0)
        self.run_command("down")
        self.run_command("up", "--config", self.config_path)
        self.assertIn("192.0.2.1", self.run_command("state", "--table=blocks"))
