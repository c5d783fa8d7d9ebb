"""Port look-ups against a client's record, through restarts, pauses and changes of the collector.

CHAINKEEPER_RESTART_COUNT sets the number of rolling restarts.
"""

import os
import time
from signal import SIGCONT, SIGKILL

from ..blackbox.fixture import read_pids
from .deployment import is_redundant_without
from .port_record import PortRecordTest

RESTART_COUNT = int(os.environ.get("CHAINKEEPER_RESTART_COUNT", 1))


class MaintenanceTest(PortRecordTest):
    def test_no_lookup_is_wrong_and_each_covered_time_is_answered(self) -> None:
        self.run_command("up", "--config", self.config_path)
        self.addCleanup(self.run_command, "down", "--discard-state")
        self.start_client()
        for index in range(RESTART_COUNT):
            self.run_command("restart")
            self.pids = read_pids(self.cluster_directory)
            self.pause_processes(f"store:{index % 3}")
            time.sleep(0.3)
            self.send_signal(SIGCONT, f"store:{index % 3}")
            self.wait_for_translations()
            if index % 20 == 0:
                self.move_collector()
                self.replace_stores_during_pause()
                self.stop_and_restore()
        self.check_lookups([self.cluster_directory / "events", self.directory / "moved"])

    def move_collector(self) -> None:
        self.pause_processes("collector")
        collector = self.start_command("moved", "collector", "--events-dir",
                                       self.directory / "moved")
        self.wait_for_translations()
        self.wait_for_log("moved", "collecting 2 of 2")
        self.wait_for_translations()
        collector.kill()
        self.send_signal(SIGCONT, "collector")

    def replace_stores_during_pause(self) -> None:
        self.run_command("save", "--state-dir", self.directory / "backup")
        time.sleep(1)
        for index in range(3):
            name = f"store:{index}"
            self.send_signal(SIGKILL, name)
            self.start_store(f"new:{index}")
            self.wait_for_status(lambda status: is_redundant_without(status, name),
                                 f"the replicas of {name} were replaced")
        self.run_command("resume")
        self.wait_for_translations()

    def stop_and_restore(self) -> None:
        self.run_command("down")
        self.send_signal(SIGKILL, "new:0", "new:1", "new:2")
        self.run_command("up", "--config", self.config_path)
        self.wait_for_translations()


class StandbyCollectorTest(PortRecordTest):
    def test_standbys_take_over_without_the_control_plane(self) -> None:
        self.start_etcd(self.reserve_etcd_urls())
        self.initialize_cluster(self.config_path, 2)
        names = ["first", "second", "third"]
        for name, active_count in zip(names, (2, 0)):
            self.start_collector(name)
            self.wait_for_log(name, f"collecting {active_count} of 2")
        self.start_client()
        self.wait_for_translations()
        self.assertEqual(self.list_block_events("second"), [])

        # To the cluster, a paused collector is one that is cut off.
        self.pause_processes("etcd-0", "controller:0", "first")
        self.start_collector("third")
        self.wait_for_log("second", "collecting 2 of 2")
        self.wait_for_log("third", "cannot find the cluster")
        self.wait_for_translations()
        self.send_signal(SIGCONT, "etcd-0", "controller:0")
        self.wait_for_log("third", "collecting 0 of 2")
        self.send_signal(SIGKILL, "second")
        self.wait_for_log("third", "collecting 2 of 2")
        self.wait_for_translations()
        self.send_signal(SIGCONT, "first")
        self.send_signal(SIGKILL, "third", "store:0")
        self.wait_for_translations()

        self.check_lookups([self.directory / name for name in names])
        events = self.list_block_events(*names)
        self.assertEqual(len(events), len(set(events)))
        self.assertGreaterEqual(len(events), 2 * len(self.translations))

    def start_collector(self, name: str) -> None:
        self.pids[name] = self.start_command(name, "collector", "--events-dir",
                                             self.directory / name).pid

    def list_block_events(self, *names: str) -> list[str]:
        return self.run_command(
            "events", "--type=nat_block",
            *(f"--events-dir={self.directory / name}" for name in names)).splitlines()
