"""`save`, `resume`, `down` and `up` with moved files, interrupts and missing processes."""

import fcntl
import json
import os
import re
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

from ..blackbox.chain import Chain
from ..blackbox.fixture import Argument, list_open_files, wait_until
from ..blackbox.packets import UDP, Packet
from .deployment import DeploymentTest, list_groups


class PlannedStopTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.start_cluster(
            Chain(("nat", "scan_detector"), 2, instance_count=1, has_live_clock=True), [])
        self.run_command("block", "192.0.2.1")
        self.state_path = self.cluster_directory / "state"
        self.backup_path = self.directory / "backup"

    def restore_blocks(self) -> str:
        self.run_command("up", "--config", self.config_path)
        return self.run_command("state", "--table=blocks")

    def test_up_keeps_the_partition_count_that_the_chain_file_omits(self) -> None:
        self.run_command("down")
        text, count = re.subn(r"(?m)^(cluster\.)?partitions = 2\n", "",
                              self.config_path.read_text())
        self.assertEqual(count, 1)
        self.config_path.write_text(text)
        self.assertIn("192.0.2.1", self.restore_blocks())
        self.assertEqual(len(json.loads(self.run_command("status", "--json"))["partitions"]), 2)

    def test_changes_that_the_restore_would_undo_are_refused_during_the_pause(self) -> None:
        self.start_gateway("--name=edge")
        self.wait_for_status(lambda status: "edge" in str(status["nodes"]), "the gateway reported")
        self.forward_packet(Packet(UDP, ("100.64.0.1", 5000), ("192.0.2.9", 4000)))
        self.gateway.kill()
        self.wait_for_status(lambda status: "edge is silent" in str(status), "it was silent")
        self.run_command("save", "--state-dir", self.backup_path)
        for expected_status in (2, 0):
            self.run_command("gateway", "forget", "edge", expected_status=expected_status)
            self.run_command("scale", "nat", 2, expected_status=expected_status)
            self.run_command("resume")

    def test_down_replaces_a_copy_of_an_earlier_set(self) -> None:
        self.run_command("save", "--state-dir", self.backup_path)
        shutil.copytree(self.backup_path, self.state_path)
        self.run_command("resume")
        self.run_command("block", "192.0.2.2")
        self.run_command("down")
        self.assertIn("192.0.2.2", self.restore_blocks())

    def test_resume_marks_a_copy_that_save_has_confirmed(self) -> None:
        self.run_command("save", "--state-dir", self.backup_path)
        shutil.copytree(self.backup_path, self.state_path)
        set_id = json.loads(self.run_command("save", "--json"))["set"]
        self.run_command("resume")
        self.assertIn(set_id, (self.state_path / "consumed").read_text())

    def test_resume_accepts_a_directory_that_moved_to_another_file_system(self) -> None:
        self.run_command("save", "--state-dir", self.backup_path)
        moved_path = shutil.copytree(self.backup_path, self.directory / "moved")
        shutil.rmtree(self.backup_path)
        other_path = self.directory / "other"
        other_path.mkdir()
        self.run_command("resume", "--state-dir", other_path, expected_status=2)
        self.run_command("resume", "--state-dir", moved_path)
        self.run_command("block", "192.0.2.2")

    def test_resume_refuses_the_directory_of_another_host_at_the_same_path(self) -> None:
        if subprocess.run(["unshare", "--uts", "true"], check=False).returncode != 0:
            self.skipTest("needs a UTS namespace")
        self.run_command("save", "--state-dir", self.backup_path)
        self.run_command("resume")
        own_path = self.backup_path.rename(self.directory / "own")
        subprocess.run(["unshare", "--uts", "sh", "-c", 'hostname other-host && exec "$@"', "-",
                        self.program, "save", "--state-dir", self.backup_path],
                       env=self.environment, check=True)
        self.backup_path.rename(self.directory / "remote")
        own_path.rename(self.backup_path)
        self.run_command("resume", "--state-dir", self.backup_path, expected_status=2)

        shutil.rmtree(self.backup_path)
        self.backup_path.mkdir()
        self.run_command("resume", "--state-dir", self.backup_path)

    def test_resume_returns_after_the_partitions_have_resumed(self) -> None:
        self.run_command("save")
        stores = [f"store:{index}" for index in range(3)]
        self.pause_processes(*stores)
        try:
            for _ in range(2):
                self.run_command("resume", "--timeout=1s", expected_status=1)
        finally:
            self.send_signal(signal.SIGCONT, *stores)
        self.run_command("resume")
        self.pause_processes("controller")
        self.run_command("block", "192.0.2.2")

    def test_explicit_timeout_covers_the_wait_for_a_controller(self) -> None:
        self.pause_processes("controller")
        process = self.start_command("resume", "resume", "--timeout=100s")
        wait_until(lambda: "still trying" in (self.directory / "resume.log").read_text()
                   or process.poll() is not None, "the command had waited 8 s")
        self.send_signal(signal.SIGCONT, "controller")
        self.assertEqual(process.wait(), 0)

    def test_save_in_another_directory_is_private(self) -> None:
        self.addCleanup(os.umask, os.umask(0))
        self.run_command("save", "--state-dir", self.backup_path)
        for path in (self.backup_path, *self.backup_path.iterdir()):
            self.assertEqual(path.stat().st_mode & 0o077, 0, path)

    def run_after_interrupted_up(self, *arguments: str | Path) -> None:
        self.run_command("down")
        # A full pipe holds the supervisor between the mark and its report of readiness.
        read_end, write_end = os.pipe2(os.O_NONBLOCK)
        with suppress(BlockingIOError):
            while True:
                os.write(write_end, b"\n")
        os.set_blocking(write_end, True)
        with open(read_end, "rb") as reader, open(write_end, "wb") as writer:
            first = subprocess.Popen([self.program, "up", "--config", self.config_path],
                                     env=self.environment, stdout=writer)
            wait_until((self.cluster_directory / "endpoints").exists, "the set was marked")
            first.kill()
            first.wait()
            second = self.start_command("second", *arguments)
            log_path = self.directory / "second.log"
            wait_until(log_path.read_text, "the second command found `up`")
            reader.read()
        self.assertEqual(second.wait(), 0, log_path.read_text())

    def test_up_is_repeated_after_an_interrupt_that_followed_the_mark(self) -> None:
        self.run_after_interrupted_up("up", "--config", self.config_path)
        self.assertIn("192.0.2.1", self.run_command("state", "--table=blocks"))

    def test_down_waits_for_an_interrupted_up(self) -> None:
        self.run_after_interrupted_up("down")
        self.run_command("up", "--config", self.config_path)
        self.assertIn("192.0.2.1", self.run_command("state", "--table=blocks"))

    def test_down_waits_for_a_save_that_starts_after_its_check(self) -> None:
        self.state_path.mkdir(exist_ok=True)
        # A shared lock passes the check of `down`, and keeps it from taking the exclusive one.
        descriptor = os.open(self.state_path, os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        self.pause_processes("etcd")
        down = self.start_command("down", "down")
        # Its first socket is for etcd, between the check and the lock.
        wait_until(lambda: any(name.startswith("socket:") for name in list_open_files(down.pid)),
                   "`down` was waiting for etcd")
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        self.send_signal(signal.SIGCONT, "etcd")
        wait_until(lambda: down.poll() is not None
                   or "waiting for another" in (self.directory / "down.log").read_text(),
                   "`down` had tried the lock")
        os.close(descriptor)
        self.assertEqual(down.wait(), 0)

    def test_down_names_the_step_past_a_damaged_manifest(self) -> None:
        self.run_command("save")
        self.run_command("resume")
        (self.state_path / "manifest").write_text("damaged")
        self.assertEqual(self.start_command("down", "down").wait(), 1)
        self.assertIn("move that file away", (self.directory / "down.log").read_text())
        (self.state_path / "manifest").unlink()
        self.run_command("down")
        self.assertIn("192.0.2.1", self.restore_blocks())

    def test_down_names_another_key(self) -> None:
        key_path = self.directory / "other.key"
        self.run_command("keygen", key_path)
        with patch.dict(self.environment, CHAINKEEPER_KEY_FILE=str(key_path)):
            self.assertEqual(self.start_command("down", "down").wait(), 2)
        self.assertIn("different key", (self.directory / "down.log").read_text())

    def test_down_saves_after_the_working_directory_of_up_was_renamed(self) -> None:
        self.run_command("down")
        working_directory = self.cluster_directory.parent / "release"
        working_directory.mkdir()
        self.run_command("up", "--config", self.config_path, "--cluster-dir",
                         working_directory / ".." / self.cluster_directory.name)
        working_directory.rename(self.directory / "old-release")
        self.run_command("down")
        self.assertIn("192.0.2.1", self.restore_blocks())

    def test_down_saves_after_a_link_of_up_was_removed(self) -> None:
        self.run_command("down")
        link_path = self.directory / "link"
        link_path.symlink_to(self.cluster_directory)
        self.run_command("up", "--config", self.config_path, "--cluster-dir", link_path)
        link_path.unlink()
        self.run_command("down")
        self.assertIn("192.0.2.1", self.restore_blocks())

    def test_down_waits_for_another_save(self) -> None:
        self.state_path.mkdir(exist_ok=True)
        descriptor = os.open(self.state_path, os.O_RDONLY)
        self.addCleanup(os.close, descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        self.assertEqual(self.start_command("early", "down", "--timeout=100ms").wait(), 1)
        self.assertNotIn("without saving", (self.directory / "early.log").read_text())
        process = self.start_command("down", "down")
        wait_until((self.directory / "down.log").read_text, "`down` found the lock")
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        self.assertEqual(process.wait(), 0)
        self.assertIn("192.0.2.1", self.restore_blocks())

    def restart_cluster(self, *options: Argument) -> int:
        """Returns the process ID of the supervisor."""
        self.run_command("down")
        output = self.run_command("up", "--json", "--config", self.config_path, *options)
        return json.loads(output)["pid"]

    def wait_for_stop(self) -> None:
        wait_until(lambda: not (self.cluster_directory / "endpoints").exists(),
                   "the cluster stopped")
        self.run_command("down")

    def test_signal_waits_for_another_save(self) -> None:
        supervisor = self.restart_cluster()
        descriptor = os.open(self.state_path, os.O_RDONLY)
        self.addCleanup(os.close, descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.kill(supervisor, signal.SIGTERM)
        log_path = self.cluster_directory / "logs/down.log"
        wait_until(lambda: log_path.exists() and log_path.read_text(), "`down` found the lock")
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        self.wait_for_stop()
        self.assertIn("192.0.2.1", self.restore_blocks())

    def test_signal_repeats_a_failed_down(self) -> None:
        supervisor = self.restart_cluster()
        obstacle_path = self.state_path / "manifest.partial"
        obstacle_path.mkdir()
        os.kill(supervisor, signal.SIGTERM)
        log_path = self.cluster_directory / "logs/down.log"
        wait_until(lambda: log_path.exists() and log_path.read_text().count("still up") == 3,
                   "`down` failed three times")
        obstacle_path.rmdir()
        self.run_command("down")
        self.assertIn("192.0.2.1", self.restore_blocks())

    def test_signal_saves_after_the_key_was_overwritten_and_removed(self) -> None:
        key_path, link_path = self.directory / "other.key", self.directory / "link"
        self.run_command("keygen", key_path)
        link_path.symlink_to(key_path)
        supervisor = self.restart_cluster("--key-file", link_path)
        key_path.write_text("0" * 64)
        link_path.unlink()
        key_path.unlink()
        os.kill(supervisor, signal.SIGTERM)
        self.wait_for_stop()
        self.assertIn("192.0.2.1", self.restore_blocks())

    def test_down_waits_for_the_stop_that_a_signal_has_started(self) -> None:
        self.run_command("down", "--discard-state")
        shutil.rmtree(self.state_path, ignore_errors=True)
        supervisor = json.loads(self.run_command("up", "--json", "--config", self.config_path))
        os.kill(supervisor["pid"], signal.SIGTERM)
        while not self.state_path.exists():  # A sleep would outlast the save.
            os.kill(supervisor["pid"], 0)
        self.run_command("down")
        self.assertTrue((self.state_path / "manifest").exists())

    def test_signal_saves_after_the_cluster_directory_was_renamed(self) -> None:
        supervisor = self.restart_cluster()
        moved_path = self.cluster_directory.rename(self.directory / "moved")
        os.kill(supervisor, signal.SIGTERM)
        try:
            wait_until(lambda: not (moved_path / "endpoints").exists(), "the cluster has stopped")
        finally:
            moved_path.rename(self.cluster_directory)
        self.wait_for_stop()
        self.assertIn("192.0.2.1", self.restore_blocks())

    def test_down_names_another_protocol_version(self) -> None:
        path = self.cluster_directory / "endpoints"
        path.write_text("".join(path.read_text().splitlines(keepends=True)[:2]))  # As in version 2.
        self.assertEqual(self.start_command("down", "down").wait(), 2)
        self.assertRegex((self.directory / "down.log").read_text(), "protocol.*kill -TERM")

    def test_save_of_a_restored_cluster_waits_for_a_collector(self) -> None:
        self.run_command("down")
        self.start_etcd(self.reserve_etcd_urls())
        self.start_nodes(instance_count=2)
        self.run_command("init", "--config", self.config_path, "--state-dir", self.state_path)
        arguments = ["save", "--state-dir", str(self.backup_path)]
        self.assertEqual(self.start_command("save", *arguments, "--timeout=3s").wait(), 1)
        self.assertIn("collector", (self.directory / "save.log").read_text())
        self.start_command("collector", "collector", "--events-dir",
                           self.cluster_directory / "events")
        self.run_command(*arguments)

    def test_repeated_init_fails_after_the_restored_state_was_lost(self) -> None:
        self.run_command("down")
        self.start_etcd(self.reserve_etcd_urls())
        self.start_nodes(instance_count=2)
        arguments = ["init", "--config", str(self.config_path), "--state-dir", str(self.state_path)]
        self.run_command(*arguments)
        self.run_command(*arguments)
        for index in range(3):
            self.send_signal(signal.SIGKILL, f"store:{index}")
            self.start_node(f"store:{index + 3}", "--failure-domain", str(index))
        self.wait_for_status(
            lambda status: all(group["health"] == "lost" for group in list_groups(status)),
            "every group was lost")
        self.assertEqual(self.start_command("lost", *arguments).wait(), 2)
        self.assertIn("once its store nodes have returned",
                      (self.directory / "lost.log").read_text())
        self.run_command("recover", "--accept-data-loss")
        self.assertEqual(self.start_command("init", *arguments).wait(), 2)
        self.assertRegex((self.directory / "init.log").read_text(),
                         "has lost its majority since.*Keep the data directories.*unless.*recover")
