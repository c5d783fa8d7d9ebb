"""`subscriber release`, `subscriber set-plan` and `command` on a cluster of four functions."""

import json
import signal
from collections import Counter

from ..blackbox.chain import FUNCTION_SETTINGS, SIGNATURES, Chain
from ..blackbox.fixture import Argument, ClusterTest
from ..blackbox.packets import ACK, TCP, UDP, Frame, Packet, encode_packet, write_capture
from ..blackbox.record import Json, parse_json_lines, read_rows

CHAIN = Chain(
    partition_count=2, instance_count=3, has_ipv6=True,
    settings={"nat": FUNCTION_SETTINGS["nat"] + "port_block_size = 4\n",
              "rate_limiter": FUNCTION_SETTINGS["rate_limiter"]
              + '[[function.plan]]\nname = "capped"\nrate = "8 bps"\nburst = "2KB"\n'},
    extra_rules='drop tcp any any -> any any (content:"forbidden"; sid:9101;)\n')


def make_packet(address: str, protocol: int, port: int, payload: bytes, offset: int = 0) -> Packet:
    server = "2001:db8::1" if ":" in address else "192.0.2.1"
    return Packet(protocol, (address, port), (server, 80), ACK, 1000 + offset, 1, payload)


class SubscriberTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.start_cluster(CHAIN, [])

    def send_packets(self, *packets: Packet) -> list[str]:
        """Returns the drop reason of each packet, or "" if it was forwarded. No time passes."""
        write_capture(self.input_path,
                      (Frame(1_700_000_000 * 10**9, encode_packet(packet)) for packet in packets))
        self.run_command("replay", "--input", self.input_path, "--output-dir",
                         self.output_directory, "--no-record")
        return [row.verdict.reason for row in read_rows(self.output_directory / "packets.csv")]

    def run_json_command(self, *arguments: Argument) -> list[Json]:
        return parse_json_lines(self.run_command(*arguments, "--json"))

    def kill_leader_and_instances(self, address: str) -> None:
        partition = self.run_json_command("block", address)[0]["partition"]
        leader = self.wait_for_partition_leaders()["partitions"][partition]["leader"]
        self.send_signal(signal.SIGKILL, leader, *(f"{name}:0" for name in CHAIN.functions))

    def test_next_holder_inherits_nothing_across_failovers(self) -> None:
        released, neighbors = ["100.64.0.7", "fd00:1::7"], ["100.64.0.8", "fd00:2::7"]
        signature = SIGNATURES[9001]
        for address in released + neighbors:
            self.run_command("subscriber", "set-plan", address, "capped")
            reasons = self.send_packets(
                make_packet(address, TCP, 1, b"forbidden"),
                make_packet(address, TCP, 2, signature[:8]),
                *(make_packet(address, UDP, port, bytes(1000)) for port in range(1, 18)))
            self.assertEqual(reasons[:4], ["drop_rule", "", "", "over_subscriber_rate"])
            self.assertEqual(reasons[-1] == "port_quota", ":" not in address)
            self.run_command("block", address)

        self.kill_leader_and_instances(released[0])
        result = self.run_json_command("subscriber", "release", "100.64.0.7")[0]
        self.run_command("subscriber", "release", "fd00:1::/64")
        self.send_signal(signal.SIGKILL, *(f"{name}:1" for name in CHAIN.functions))

        for address in released:
            self.assertEqual(self.run_json_command("state", "--address", address), [])
        for address in released + neighbors:
            reasons = self.send_packets(make_packet(address, TCP, 1, b"harmless", offset=9),
                                        make_packet(address, TCP, 2, signature[8:], offset=8),
                                        make_packet(address, UDP, 1, bytes(1400)),
                                        make_packet(address, UDP, 99, bytes(1400)))
            self.assertEqual(reasons, [""] * 4 if address in released else [
                "drop_rule", "", "over_subscriber_rate",
                "source_blocked" if ":" in address else "port_quota"], address)
        self.wait_for_events()
        events = self.run_json_command("events")
        self.assertCountEqual([event["src_ip"] for event in events
                               if event.get("alert", {}).get("signature_id") == 9001], neighbors)
        self.assertEqual(
            Counter((event["subscriber_ip"], event["sequence"]) for event in events
                    if event["event_type"] == "nat_block" and event["action"] == "release"),
            {("100.64.0.7", result["sequence"]): 4})

    def test_commands_report_their_events_and_refuse_bad_input(self) -> None:
        block = json.dumps({"action": "block", "address": "100.64.0.7"})
        result = self.run_json_command("command", "scan_detector", "100.64.0.7", block)[0]
        self.assertIn("scan_command", [event["event_type"] for event in result["events"]])
        state = self.run_json_command("state")
        for arguments in (("subscriber",), ("subscriber", "release", "192.0.2.1"),
                          ("subscriber", "release", "100.64.0.0/24"),
                          ("subscriber", "set-plan", "100.64.0.7", "unknown"),
                          ("command", "unknown", "100.64.0.7", "{}"),
                          ("command", "nat", "100.64.0.7", "{"),
                          ("command", "nat", "100.64.0.7", "[1, 2]"),
                          ("command", "nat", "100.64.0.7", json.dumps("x" * 70_000)),
                          ("command", "nat", "100.64.0.7", "[" * 30_000 + "]" * 30_000),
                          ("command", "rate_limiter", "100.64.0.7", "[1, 2]")):
            self.run_command(*arguments, expected_status=2)
        self.assertEqual(self.run_json_command("state"), state)
