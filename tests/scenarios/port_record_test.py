"""Port look-ups against a client's record, through restarts, pauses and changes of the collector.

CHAINKEEPER_RESTART_COUNT sets the number of rolling restarts.
"""

import os
import time
from signal import SIGCONT, SIGKILL

from ..blackbox.fixture import read_pids
from .deployment import is_redundant_without
from .port_record import UNKNOWN, PortRecordTest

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
        self.stop_traffic()
        directories = [self.cluster_directory / "events", self.directory / "moved"]
        # The first directory may have caught up.
        self.assertEqual(self.count_answers(directories[:1]).keys() - {"stopped", UNKNOWN},
                         {"right"})
        self.check_partial_lookups(self.directory / "moved")
        self.check_lookups(directories)

    def move_collector(self) -> None:
        self.pause_processes("collector")
        collector = self.start_command("moved", "collector", "--events-dir",
                                       self.directory / "moved")
        self.wait_for_translations()
        self.wait_for_status(lambda status: "only one disk" in str(status["problems"]),
                             "the partitions stopped waiting for the paused collector")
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
        start_seconds = time.time()
        self.run_command("down")
        self.send_signal(SIGKILL, "new:0", "new:1", "new:2")
        self.run_command("up", "--config", self.config_path)
        self.wait_for_partition_leaders()
        self.stops.append((start_seconds, time.time()))
        self.wait_for_translations()
