"""`up` under a parent process that passes on unusual state."""

import os
import signal
from contextlib import suppress
from pathlib import Path

from ..blackbox.chain import Chain
from ..blackbox.fixture import ProductTest, read_pids, wait_until


class InheritedStateTest(ProductTest):
    def start_cluster(self, *wrapper: str) -> None:
        self.write_input(Chain(("nat",), partition_count=1, instance_count=1), [])
        process = self.start_process("up", *wrapper, self.program, "up",
                                     "--config", self.config_path)
        self.assertEqual(process.wait(), 0, (self.directory / "up.log").read_text())
        # `down` cannot find a supervisor that has lost its lock.
        etcd_stat = Path(f"/proc/{read_pids(self.cluster_directory)['etcd']}/stat").read_text()
        self.addCleanup(self.stop_supervisor, os.pidfd_open(int(etcd_stat.split()[3])))

    def stop_supervisor(self, process_descriptor: int) -> None:
        self.run_command("down", "--discard-state")
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(process_descriptor, signal.SIGKILL)
        os.close(process_descriptor)

    def test_closed_standard_input_does_not_release_the_lock(self) -> None:
        self.start_cluster("sh", "-c", 'exec "$@" <&-', "sh")
        self.assertIn('"stopped":true', self.run_command("down", "--json"))

    def test_settings_of_another_etcd_are_ignored(self) -> None:
        other_directory = self.directory / "other-etcd"
        self.start_cluster("env", f"ETCD_DATA_DIR={other_directory}",
                           f"ETCD_WAL_DIR={other_directory}")
        self.assertFalse(other_directory.exists())

    def test_collector_is_restarted_although_sigchld_was_ignored(self) -> None:
        self.start_cluster("env", "--ignore-signal=CHLD")
        pid = read_pids(self.cluster_directory)["collector"]
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: read_pids(self.cluster_directory).get("collector", pid) != pid,
                   "the collector was restarted")
