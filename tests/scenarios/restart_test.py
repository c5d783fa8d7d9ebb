"""`restart` when it overlaps with another, is killed, or has lost its program."""

import shutil
import signal
import subprocess
import time
from dataclasses import replace

from ..blackbox.chain import Chain
from ..blackbox.fixture import PROGRAM, ClusterTest, read_pids, wait_until


class RestartTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.start_cluster(Chain(("scan_detector",), 2, instance_count=2, has_live_clock=True), [])
        self.run_command("block", "192.0.2.1")

    def stop_restart_during_drain(self) -> subprocess.Popen[bytes]:
        """Lets the command run in steps that are shorter than a drain."""
        process = self.start_command("restart", "restart")

        def is_draining() -> bool:
            nonlocal process
            if process.poll() is not None:
                process = self.start_command("restart", "restart")
            process.send_signal(signal.SIGCONT)
            time.sleep(0.005)
            process.send_signal(signal.SIGSTOP)
            nodes = self.wait_for_status(bool, "`status` answered")["nodes"]
            return process.poll() is None and any("drain" in node["state"] for node in nodes)

        wait_until(is_draining, "a node was draining")
        return process

    def test_second_restart_is_refused_and_then_completes_a_killed_one(self) -> None:
        first = self.stop_restart_during_drain()
        self.run_command("restart", "--timeout=5s", expected_status=2)
        first.kill()
        first.wait()
        self.run_command("restart", "--timeout=60s")
        self.run_command("unblock", "192.0.2.1")

    def test_scale_waits_for_a_restart(self) -> None:
        restart = self.stop_restart_during_drain()
        self.run_command("scale", "scan_detector", 3, "--timeout=1s", expected_status=2)
        restart.send_signal(signal.SIGCONT)
        self.run_command("scale", "scan_detector", 3, "--timeout=100s")
        self.assertEqual(restart.wait(), 0)

    def test_chain_change_waits_for_a_restart_unless_the_old_file_cancels_it(self) -> None:
        restart = self.stop_restart_during_drain()
        old_path = shutil.copyfile(self.config_path, self.config_path.with_name("old.toml"))
        self.write_input(replace(self.chain, functions=("scan_detector", "rate_limiter")), [])
        reload = self.start_command("reload", "reload", "--config", self.config_path)
        wait_until(lambda: any(self.cluster_directory.glob(".waiting-reload-*")),
                   "the reload was waiting")
        self.run_command("reload", "--config", old_path)
        self.assertEqual(reload.wait(), 1)
        self.assertIn("a later reload has replaced", (self.directory / "reload.log").read_text())

        self.run_command("reload", "--config", self.config_path, "--timeout=5s", expected_status=2)
        restart.send_signal(signal.SIGCONT)
        self.run_command("reload", "--config", self.config_path, "--timeout=100s")
        self.assertEqual(restart.wait(), 0)

    def test_commands_with_the_etcd_flag_wait_for_a_restart_and_cancel_a_reload(self) -> None:
        restart = self.stop_restart_during_drain()
        etcd = "--etcd=" + (self.cluster_directory / "endpoints").read_text().split()[1]
        old_path = shutil.copyfile(self.config_path, self.config_path.with_name("old.toml"))
        self.write_input(replace(self.chain, functions=("scan_detector", "rate_limiter")), [])
        reload = self.start_command("reload", "reload", "--config", self.config_path,
                                    "--timeout=60s")
        wait_until(lambda: any(self.cluster_directory.glob(".waiting-reload-*")),
                   "the reload was waiting")
        self.run_command("reload", "--config", old_path, etcd)
        self.assertEqual(reload.wait(), 1)

        self.run_command("reload", "--config", self.config_path, etcd, "--timeout=5s",
                         expected_status=2)
        self.run_command("scale", "scan_detector", 2, etcd, "--timeout=5s", expected_status=2)
        restart.send_signal(signal.SIGCONT)
        self.assertEqual(restart.wait(), 0)

    def test_restart_after_a_timed_out_reload_that_removed_a_segment(self) -> None:
        chain = Chain(("scan_detector",), 2, instance_count=2, has_live_clock=True)
        self.write_input(replace(chain, functions=("scan_detector", "rate_limiter")), [])
        self.run_command("reload", "--config", self.config_path)
        self.write_input(chain, [])
        self.pause_processes("scan_detector:0", "scan_detector:1")
        self.run_command("reload", "--config", self.config_path, "--timeout=300ms",
                         expected_status=None)
        self.send_signal(signal.SIGCONT, "scan_detector:0", "scan_detector:1")
        self.run_command("restart", "--timeout=60s")
        self.run_command("unblock", "192.0.2.1")

    def leave_reload_pending(self) -> None:
        """With --etcd, `reload` starts no instance for the added segment."""
        self.write_input(replace(self.chain, functions=("scan_detector", "rate_limiter")), [])
        etcd = (self.cluster_directory / "endpoints").read_text().split()[1]
        process = self.start_command("reload", "reload", "--config", self.config_path,
                                     "--etcd", etcd)
        self.wait_for_status(lambda status: "pending_config_version" in status, "it was pending")
        process.kill()

    def test_upgrade_uses_the_chain_of_a_reload_that_it_waited_for(self) -> None:
        self.leave_reload_pending()
        process = self.start_command("restart", "restart", "--upgrade", "--timeout=60s")
        self.assertEqual(process.wait(), 0)
        self.assertIn("Replacing the instances of rate_limiter",
                      (self.directory / "restart.log").read_text())

    def test_down_completes_a_reload_that_has_not_started_its_instances(self) -> None:
        self.leave_reload_pending()
        self.run_command("down", "--timeout=60s")
        self.run_command("up", "--config", self.config_path)
        self.run_command("unblock", "192.0.2.1")

    def test_restart_needs_no_path_of_the_upgraded_program(self) -> None:
        self.program = shutil.copy(PROGRAM, self.directory / "download")
        self.run_command("restart", "--upgrade")
        self.program = shutil.move(self.program, self.directory / "installed")
        self.run_command("restart")
        self.assertEqual(read_pids(self.cluster_directory).keys(), self.pids.keys())
        self.run_command("unblock", "192.0.2.1")
