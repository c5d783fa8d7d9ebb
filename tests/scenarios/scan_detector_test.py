"""What the scan detector needs from a real cluster: skew, queueing delays and migrated state."""

import json
import os
import shutil
import time
import unittest
from dataclasses import replace
from signal import SIGCONT

from ..blackbox.chain import DEFAULT_PLAN_RANGE, Chain, format_address
from ..blackbox.fixture import SEED, ClusterTest, read_pids, wait_until
from ..blackbox.packets import (ACK, NANOSECONDS_PER_SECOND, SYN, TCP, UDP, Frame, Packet,
                                encode_packet, write_capture)
from ..blackbox.record import Json, parse_json_lines
from ..blackbox.traffic import Packets, Traffic, make_frames
from .deployment import DeploymentTest

RELEASED_DIRECTORY = os.environ.get("CHAINKEEPER_RELEASED")
RELEASED_START_SECONDS = 1_767_225_600

LIVE_CONFIG = """cluster.partitions = 1
network.subscriber_prefixes = ["100.64.0.0/10"]
function = [{type = "scan_detector", instances = 1, threshold = 20, attempt_timeout = "1s"}]
"""
# For one window after a loss, a scanner gets only an alert.
WINDOW_SECONDS = 4
SHORT_WINDOW_CONFIG = LIVE_CONFIG.replace("}]", f', window = "{WINDOW_SECONDS}s"}}]')


def generate_outage(scanner: str) -> Packets:
    """At 5 ms per packet: 20 phones make 5 attempts/s, with no answers from second 5 to 35."""
    traffic = Traffic(SEED)
    for index in range(4500):
        connection = traffic.make_connection(format_address(DEFAULT_PLAN_RANGE, index % 20))
        yield connection.make_segment(0, SYN)
        side, flags = (0, ACK) if 500 <= index < 3500 else (1, SYN | ACK)
        yield connection.make_segment(side, flags)
        if 3520 <= index < 3620:
            yield traffic.make_connection(scanner, ("192.0.2.1", index)).make_segment(0, SYN)


class ScanDetectorTest(ClusterTest):
    def start_chain(self, *options: str) -> None:
        self.run_command("up", "--config", self.directory / "chain.toml", *options)
        self.addCleanup(self.run_command, "down", "--discard-state")
        self.pids = read_pids(self.cluster_directory)

    def get_counters(self, address: str) -> Json:
        row: dict[str, Json] = json.loads(
            self.run_command("state", "--json", "--table", "sources", "--address", address))
        return row["value"]

    def test_outage_blocks_only_the_scanner_that_follows_it(self) -> None:
        scanner = "100.64.9.9"
        self.write_input(Chain(("nat", "scan_detector"), settings={"scan_detector": ""}),
                         make_frames(generate_outage(scanner), 5_000_000))
        self.run_capture("--max-skew", "1s")
        self.assertEqual([event["src_ip"] for event in self.read_record().get_events("scan")],
                         [scanner])

    def test_stalled_instance_causes_no_timeout(self) -> None:
        (self.directory / "chain.toml").write_text(LIVE_CONFIG)
        self.start_chain()
        traffic = Traffic(SEED)
        connections = [traffic.make_connection("100.64.0.7") for _ in range(200)]
        # The attempts begin after 3 s. The replayer holds each answer until its attempt has left.
        write_capture(self.input_path, make_frames(
            [*(traffic.make_connection("100.64.0.9").make_segment(0, ACK) for _ in range(3000)),
             *(connection.make_segment(0, SYN) for connection in connections),
             *(connection.make_segment(1, SYN | ACK) for connection in connections)], 1))
        self.start_replay(1000)
        self.wait_for_status(lambda status: status["partitions"][0].get("packets"),
                             "the replay had begun")
        self.pause_processes("scan_detector:0")
        self.wait_for_status(lambda status: status["partitions"][0].get("packets") == 3200,
                             "the attempts were stamped, and had not left")
        time.sleep(3)  # Three attempt timeouts.
        self.send_signal(SIGCONT, "scan_detector:0")
        self.assertEqual(self.replay.wait(), 0, (self.directory / "replay.log").read_text())

        self.run_command("verify", self.output_directory)
        self.assertEqual(self.get_counters("100.64.0.7"), {
            "attempts": 200, "answered": 200, "failed": 0, "refused": 0, "blocked": False})

    def test_answers_that_a_planned_stop_loses_block_nobody(self) -> None:
        innocent, scanner = "100.64.0.7", "100.64.0.8"
        (self.directory / "chain.toml").write_text(SHORT_WINDOW_CONFIG)
        self.start_chain()
        traffic = Traffic(SEED)

        def replay_packets(packets: list[Packet], packets_per_second: int) -> None:
            write_capture(self.input_path, make_frames(packets, 1))
            self.start_replay(packets_per_second)
            self.assertEqual(self.replay.wait(), 0, (self.directory / "replay.log").read_text())

        def make_attempts(source: str) -> list[Packet]:
            return [traffic.make_connection(source, ("192.0.2.1", port)).make_segment(0, SYN)
                    for port in range(1000, 1100)]

        def is_blocked_after_other_traffic(source: str) -> bool:
            connection = traffic.make_connection("100.64.0.9")
            replay_packets([connection.make_segment(0, ACK)] * 20 * WINDOW_SECONDS, 20)
            return source in self.run_command("state", "--json", "--table=blocks")

        replay_packets(make_attempts(innocent), 1_000_000)
        self.run_command("down")
        self.run_command("up", "--config", self.directory / "chain.toml")
        self.assertFalse(is_blocked_after_other_traffic(innocent))
        replay_packets(make_attempts(scanner), 1_000_000)
        wait_until(lambda: is_blocked_after_other_traffic(scanner), "the scanner was blocked")

    def test_state_counts_the_rows_of_unlisted_tables(self) -> None:
        (self.directory / "chain.toml").write_text(LIVE_CONFIG)
        self.start_chain()
        traffic = Traffic(SEED)
        write_capture(self.input_path, make_frames(
            [traffic.make_connection("100.64.0.7").make_segment(0, SYN) for _ in range(7)], 1))
        self.run_command("replay", "--input", self.input_path,
                         "--output-dir", self.output_directory)
        sizes = {row["table"]: (row["rows"], row["bytes"])
                 for row in parse_json_lines(self.run_command("state", "--sizes", "--json"))}
        self.assertEqual((sizes["subscriber_flows"], sizes["remote_flows"]), ((7, 280), (0, 0)))
        self.assertIn("network_outages", sizes)  # A shard's table.
        self.assertRegex(self.run_command("state", "--sizes", "--table=subscriber_flows"),
                         r"\AFUNCTION .*\nscan_detector +subscriber_flows +7 +280 *\n\Z")

    def test_added_detector_spares_older_udp_flows(self) -> None:
        streamer, scanner = "100.64.0.7", "100.64.0.8"
        chain = Chain(("rate_limiter",), partition_count=1, instance_count=1, replica_count=1)
        chain.write_config(self.directory)
        self.start_chain("--capture-time")

        def send_datagrams(seconds: int, source: str) -> None:
            time_ns = (RELEASED_START_SECONDS + seconds) * NANOSECONDS_PER_SECOND
            write_capture(self.input_path, [
                Frame(time_ns, encode_packet(Packet(UDP, (source, 5000), ("192.0.2.1", port))))
                for port in range(5000, 5150)])
            self.run_command("replay", "--input", self.input_path,
                             "--output-dir", self.directory / f"output-{seconds}")

        send_datagrams(0, streamer)
        replace(chain, functions=("rate_limiter", "scan_detector")).write_config(self.directory)
        self.run_command("reload", "--config", self.directory / "chain.toml")
        for seconds, source in (10, streamer), (320, scanner), (330, scanner):
            send_datagrams(seconds, source)
        self.assertEqual([self.get_counters(source)["blocked"] for source in (streamer, scanner)],
                         [False, True])

    @unittest.skipUnless(RELEASED_DIRECTORY, "CHAINKEEPER_RELEASED is not set")
    def test_block_and_counters_of_8ec9552_continue(self) -> None:
        scanner = "100.121.172.105"
        shutil.unpack_archive(f"{RELEASED_DIRECTORY}/8ec9552.tar.gz", self.directory)
        self.start_chain("--capture-time")
        traffic = Traffic(SEED)

        def send_attempt(seconds: int) -> None:
            packet = traffic.make_connection(scanner).make_segment(0, SYN)
            time_ns = (RELEASED_START_SECONDS + seconds) * NANOSECONDS_PER_SECOND
            write_capture(self.input_path, [Frame(time_ns, encode_packet(packet))])
            self.run_command("replay", "--input", self.input_path,
                             "--output-dir", self.directory / f"output-{seconds}")

        send_attempt(20)
        self.assertEqual(self.get_counters(scanner), {
            "attempts": 13, "answered": 0, "failed": 8, "refused": 5, "blocked": True})
        self.run_command("unblock", scanner)
        send_attempt(21)
        self.assertEqual(self.get_counters(scanner), {
            "attempts": 14, "answered": 0, "failed": 8, "refused": 5, "blocked": False})


class ScanGatewayTest(DeploymentTest):
    def test_gateway_that_is_gone_turns_blocks_into_alerts_until_it_is_forgotten(self) -> None:
        (self.directory / "chain.toml").write_text(SHORT_WINDOW_CONFIG)
        self.start_etcd(self.reserve_etcd_urls())
        self.initialize_cluster(self.directory / "chain.toml", 2, "--edge-timeout=3s")
        self.start_command("collector", "collector")
        self.start_gateway("--name=lost")
        lost_gateway = self.gateway
        self.forward_packet(Packet(UDP, ("100.64.0.9", 5000), ("192.0.2.1", 4000)))
        (self.directory / "gateway.log").rename(self.directory / "lost-gateway.log")
        self.start_gateway("--name=kept")

        def list_event_types(source: str) -> list[str]:
            events = parse_json_lines(self.run_command("events", "--json", "--address", source))
            return [event["event_type"] for event in events if event.get("src_ip") == source]

        def scan_silent_ports(source: str) -> list[str]:
            for port in range(1000, 1030):
                self.forward_packet(Packet(TCP, (source, 5000), ("192.0.2.1", port), SYN))
            wait_until(lambda: list_event_types(source), f"{source} was reported")
            return list_event_types(source)

        wait_until(lambda: list(self.cluster_directory.glob("events/events-*")),
                   "the collector had started")
        lost_gateway.kill()
        self.assertEqual(scan_silent_ports("100.64.0.7"), ["scan_suspected"])
        self.run_command("gateway", "forget", "lost")
        self.wait_for_status(lambda status: "gateway forget" not in str(status["problems"]),
                             "the gateway was forgotten")
        time.sleep(WINDOW_SECONDS)
        self.assertEqual(scan_silent_ports("100.64.0.8"), ["scan"])
        blocks = parse_json_lines(self.run_command("state", "--json", "--table=blocks"))
        self.assertEqual([row["key"] for row in blocks], ["100.64.0.8"])
