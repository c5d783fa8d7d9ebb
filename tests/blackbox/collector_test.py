"""The collector's files have each event once, whatever happens to the collector."""

import os
from signal import SIGKILL

from .chain import Chain
from .checks import Checker, find_violations
from .fixture import SEED, ClusterTest, read_pids, wait_until
from .record import Record, parse_json_lines
from .traffic import generate_mixed_traffic


class CollectorTest(ClusterTest):
    def check_collected_events(self, record: Record) -> None:
        self.wait_for_events()
        record.events = parse_json_lines(self.run_command("events"))
        self.assertEqual(find_violations(record), [])

    def test_collector_writes_each_event_once_across_crashes(self) -> None:
        self.start_cluster(Chain(), generate_mixed_traffic(SEED, 100_000))
        self.start_replay(5000)
        self.wait_for_egress()
        for index in range(3):
            pid = read_pids(self.cluster_directory)["collector"]
            os.kill(pid, SIGKILL)
            if index == 1:
                self.send_signal(SIGKILL, "store:0")
            wait_until(lambda: read_pids(self.cluster_directory).get("collector", pid) != pid,
                       "the collector restarted")
        self.wait_for_egress()
        record = self.finish_replay()
        self.check_collected_events(record)

        translations = Checker(record).translations
        for _, subscriber, _, (address, port) in translations[::len(translations) // 10]:
            holders = parse_json_lines(
                self.run_command("events", "--public-ip", address, "--port", port, "--json"))
            self.assertEqual([holder["subscriber_ip"] for holder in holders], [subscriber])
