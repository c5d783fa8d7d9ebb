"""The collector's files have each event once, whatever happens to the collector."""

import os
import time
from signal import SIGCONT, SIGKILL

from .chain import SIGNATURES, Chain
from .checks import Checker, find_violations
from .fixture import SEED, ClusterTest, read_pids, wait_until
from .packets import ACK
from .record import Json, Record, parse_json_lines
from .traffic import Packets, Traffic, generate_mixed_traffic, make_frames

MAX_UNCOLLECTED_BYTES = 64 * 2**20


def generate_alerts(packet_count: int) -> Packets:
    """Each segment causes 80 alerts, which take about 30 kB."""
    traffic = Traffic(SEED)
    connection = traffic.make_connection(traffic.choose_subscriber())
    yield from traffic.generate_handshake(connection)
    for _ in range(packet_count):
        yield connection.make_segment(0, ACK, SIGNATURES[9001] * 80)


def get_uncollected_byte_count(status: Json) -> int:
    return int(status["partitions"][0].get("unacknowledged_event_bytes", 0))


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

    def test_partition_stops_instead_of_discarding_events(self) -> None:
        packet_count = 4000
        self.start_cluster(Chain(("ids",), partition_count=1, window="1MiB"),
                           make_frames(generate_alerts(packet_count), 1000))
        self.pause_processes("collector")
        self.start_replay(500, "--no-record")
        self.wait_for_status(
            lambda status: get_uncollected_byte_count(status) >= MAX_UNCOLLECTED_BYTES,
            "the partition had 64 MiB of events")
        time.sleep(5)  # The rest of the capture becomes due.
        status = self.wait_for_partition_leaders()
        self.assertLess(status["partitions"][0]["packets"], packet_count)
        self.assertIn("events", str(status["problems"]))

        self.send_signal(SIGCONT, "collector")
        self.assertEqual(self.replay.wait(), 0, (self.directory / "replay.log").read_text())
        self.check_collected_events(self.read_record())
