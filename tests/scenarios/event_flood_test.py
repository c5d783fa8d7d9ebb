"""Events give way to traffic and are counted; records are never lost; a result is bounded."""

import json
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from signal import SIGCONT

from ..blackbox.chain import DEFAULT_PLAN_RANGE, format_address
from ..blackbox.fixture import PROGRAM, read_pids
from ..blackbox.packets import UDP, Packet, decode_packet, write_capture
from ..blackbox.router import INSIDE_HEADER
from ..blackbox.traffic import make_frames
from .deployment import DeploymentTest

# The ports of defective_program.cc. A packet causes 100 kB of events or records, or 256 kB of rows.
EVENT_FLOOD_PORT, RECORD_FLOOD_PORT, ROW_FLOOD_PORT = 19, 20, 21
OVERSIZED_RESULT_PORT, TIMER_FLOOD_PORT = 22, 23
EVENTS_PER_PACKET = 10
CONFIG = """cluster.partitions = 1
network.subscriber_prefixes = ["100.64.0.0/10"]
function = [{type = "nat", instances = 1, public_prefixes = ["198.18.0.0/28"]},
            {type = "ids", instances = 1, rules = ["chain.rules"]},
            {type = "defective", instances = 1}]
"""
RULE = 'alert udp any any -> any any (msg:"Flood"; content:"flood"; sid:1;)\n'


def make_packet(subscriber_index: int, remote_port: int, payload: bytes = b"") -> Packet:
    return Packet(UDP, (format_address(DEFAULT_PLAN_RANGE, subscriber_index), 5000),
                  ("192.0.2.1", remote_port), payload=payload)


def count_events(paths: Iterable[Path]) -> Counter[str]:
    """Counts by event_type, and the discarded events by function index."""
    counts: Counter[str] = Counter()
    for path in paths:
        with path.open() as file:
            for event in map(json.loads, file):
                counts[event["event_type"]] += 1
                if event["event_type"] == "events_discarded":
                    counts[f"discarded by {event['function_index']}"] += event["count"]
    return counts


class EventFloodTest(DeploymentTest):
    program = Path(PROGRAM).with_name("chainkeeper_defective")

    def setUp(self) -> None:
        super().setUp()
        self.config_path = self.directory / "chain.toml"
        self.config_path.write_text(CONFIG)
        (self.directory / "chain.rules").write_text(RULE)

    def start_without_collector(self) -> None:
        self.run_command("up", "--config", self.config_path)
        self.addCleanup(self.run_command, "down", "--discard-state")
        self.pids = read_pids(self.cluster_directory)
        self.start_gateway()
        self.pause_processes("collector")

    def collect_events(self) -> Counter[str]:
        self.send_signal(SIGCONT, "collector")
        self.wait_for_events()
        return count_events(self.cluster_directory.glob("events/events-*"))

    def test_bystanders_lose_nothing_in_a_flood_without_a_collector(self) -> None:
        self.start_without_collector()
        packet_count = 1000
        for index in range(1, packet_count + 1):
            for packet in (make_packet(0, EVENT_FLOOD_PORT, b"flood"),
                           make_packet(index, 4000, str(index).encode())):
                self.assertEqual(self.forward_packet(packet).payload, packet.payload)
        status = self.wait_for_status(
            lambda status: (status["partitions"][0].get("packets"),
                            status["partitions"][0].get("lag_packets")) == (2 * packet_count, 0),
            "every packet was committed")
        self.assertIn("events", str(status["problems"]))
        self.assertEqual(status["affected"], [])

        counts = self.collect_events()
        self.assertEqual(counts["nat_block"], packet_count + 1)
        self.assertGreater(counts["flood"] * 10_000, 60 * 2**20)
        self.assertGreater(counts["discarded by 2"], 0)
        self.assertEqual(counts["flood"] + counts["discarded by 2"],
                         packet_count * EVENTS_PER_PACKET)
        self.assertEqual(status["partitions"][0]["discarded_events"],
                         sum(counts[f"discarded by {index}"] for index in range(3)))

    def test_partition_stops_instead_of_discarding_records(self) -> None:
        self.start_without_collector()
        packet = make_packet(0, RECORD_FLOOD_PORT)
        # 64 MiB are the records of about 660 packets.
        for _ in range(650):
            self.forward_packet(packet)
        self.send_packet(packet, 30)
        self.wait_for_status(lambda status: "stopped" in str(status["problems"]),
                             "the partition stopped")
        self.send_packet(packet, 20)
        self.wait_for_status(
            lambda status: any(node.get("refused_packets") for node in status["nodes"]),
            "packets were refused")
        self.assertLessEqual(self.wait_for_partition_leaders()["partitions"][0]["packets"], 680)

        self.send_signal(SIGCONT, "collector")
        for _ in range(50):
            received = decode_packet(self.router.recv(65536)[len(INSIDE_HEADER):])
            self.assertEqual(received.destination, packet.destination)
        self.assertEqual(self.collect_events()["flood"], 700 * EVENTS_PER_PACKET)

    def test_timers_of_one_deadline_that_exceed_a_frame_halt_nothing(self) -> None:
        timer_count = 2700  # Their records have 270 MB.
        self.environment["CHAINKEEPER_MEMORY_MIB"] = "8192"
        self.start_without_collector()
        self.send_signal(SIGCONT, "collector")
        self.forward_packet(
            Packet(UDP, ("100.64.0.1", timer_count), ("192.0.2.1", TIMER_FLOOD_PORT)))
        self.forward_packet(make_packet(1, 443))
        self.wait_for_events()
        self.assertEqual(self.run_command("events", "--type", "flood").count("\n"),
                         timer_count * EVENTS_PER_PACKET)

    def test_callback_that_exceeds_the_memory_limit_halts_with_the_cause(self) -> None:
        self.environment["CHAINKEEPER_MEMORY_MIB"] = "1024"
        self.start_without_collector()
        self.send_packet(make_packet(0, OVERSIZED_RESULT_PORT))
        self.wait_for_status(
            lambda status: "halted: function defective has a result of" in str(status["problems"]),
            "status named the function")

    def run_flood(self, remote_port: int, packet_count: int) -> Counter[str]:
        write_capture(self.input_path,
                      make_frames([make_packet(0, remote_port)] * packet_count, 1_000_000))
        self.assertTrue(self.run_capture()["verified"])
        return count_events([self.output_directory / "events.jsonl"])

    def test_batch_with_more_events_than_a_message_holds_is_verified(self) -> None:
        counts = self.run_flood(EVENT_FLOOD_PORT, 4000)
        self.assertEqual(self.read_summary()["packets"]["forwarded"], 4000)
        self.assertGreater(counts["discarded by 2"], 0)
        self.assertEqual(counts["flood"] + counts["discarded by 2"], 4000 * EVENTS_PER_PACKET)

    def test_batch_with_more_rows_than_a_message_holds_is_verified(self) -> None:
        self.assertGreater(self.run_flood(ROW_FLOOD_PORT, 1200)["function_error"], 0)
        self.assertGreater(self.read_summary()["packets"]["forwarded"], 350)
