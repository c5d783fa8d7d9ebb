"""Gateways lose no packet of a subscriber that has done nothing to cause it."""

import json
import select
import signal
import socket
import time

from ..blackbox.chain import Chain
from ..blackbox.fixture import TIMEOUT_SECONDS, wait_until
from ..blackbox.packets import (
    ACK, RST, SYN, TCP, UDP, Packet, decode_packet, encode_fragment, encode_packet)
from ..blackbox.record import Json, parse_json_lines
from ..blackbox.router import INSIDE_HEADER, OUTSIDE_HEADER
from .deployment import DeploymentTest

SUBSCRIBER = ("100.64.0.1", 5000)
SERVER = ("192.0.2.1", 4000)
COSTLY_RULES = "".join(
    f'alert udp any any -> any any (content:"ab"; pcre:"/(ab)+c\\d{{{index}}}/"; '
    f"sid:{index};)\n" for index in range(2, 202))
COSTLY_PAYLOAD = b"ab" * 198 + b" c1 "


class GatewayLossTest(DeploymentTest):
    def start_chain(self, functions: tuple[str, ...], rules: str = "") -> None:
        self.start_cluster(Chain(functions, partition_count=1, instance_count=1,
                                 has_live_clock=True, extra_rules=rules), [])
        self.start_gateway()

    def read_counters(self) -> Json:
        complete_lines = (self.directory / "gateway.log").read_text().split("\n")[:-1]
        return dict(json.loads([line for line in complete_lines if "gateway_drops" in line][-1]))

    def receive_packet(self) -> Packet:
        return decode_packet(self.router.recv(65536)[len(INSIDE_HEADER):])

    def test_packet_whose_payload_is_needed_leaves_once_and_in_order(self) -> None:
        self.start_chain(("nat", "ids", "rate_limiter"), "pass udp any any -> any 4000 (sid:1;)\n")
        self.check_resubmission()

    def test_function_before_the_refusing_one_counts_the_packet_once(self) -> None:
        self.start_chain(("nat", "rate_limiter", "ids"), "pass udp any any -> any 4000 (sid:1;)\n")
        self.check_resubmission()

    def check_resubmission(self) -> None:
        def has_bypass() -> bool:
            self.forward_packet(Packet(UDP, SUBSCRIBER, SERVER, payload=bytes(100)))
            return bool(self.read_counters()["bypassed_packets"])

        wait_until(has_bypass, "a payload was omitted")
        self.run_command("subscriber", "release", SUBSCRIBER[0])
        # The short ones travel whole, and would overtake the others.
        payloads = [bytes([index]) * (10 if index % 3 == 2 else 100) for index in range(30)]
        self.pause_processes("gateway")
        for payload in payloads:
            self.send_packet(Packet(UDP, SUBSCRIBER, SERVER, payload=payload))
        self.gateway.send_signal(signal.SIGCONT)

        self.router.settimeout(10)
        packets = [self.receive_packet() for _ in payloads]
        self.assertEqual([packet.payload for packet in packets], payloads)
        (source,) = {packet.source for packet in packets}
        self.assertRegex(source[0], r"^198\.18\.")
        (row,) = parse_json_lines(self.run_command(
            "state", "--function=rate_limiter", "--table=subscribers", "--json"))
        self.assertEqual(row["value"]["passed_packets"], len(payloads))

    def test_signature_across_refused_segments_is_dropped_after_a_release(self) -> None:
        self.start_chain(("ids",), 'pass tcp any any -> any any (content:"trusted"; sid:1;)\n'
                         'drop tcp any any -> any any (content:"forbidden"; sid:2;)\n')
        self.router.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 25)
        self.router.settimeout(10)
        self.forward_packet(Packet(TCP, SUBSCRIBER, SERVER, SYN))
        for flags, server_sequence in ((SYN | ACK, 0), (ACK, 1)):
            reply = Packet(TCP, SERVER, SUBSCRIBER, flags, server_sequence, 1)
            self.router.sendto(OUTSIDE_HEADER + encode_packet(reply), self.gateway_address)
            self.receive_packet()
            self.forward_packet(Packet(TCP, SUBSCRIBER, SERVER, ACK, 1, 1))
        sequence = 1

        def send_segment(payload: bytes, flags: int = ACK) -> None:
            nonlocal sequence
            self.send_packet(Packet(TCP, SUBSCRIBER, SERVER, flags, sequence, 1, payload))
            sequence += len(payload)

        def has_bypass() -> bool:
            send_segment(b"trusted".ljust(100))
            self.receive_packet()
            # A pass waives the payload only once the receiver has the bytes that matched.
            reply = Packet(TCP, SERVER, SUBSCRIBER, ACK, 1, sequence)
            self.router.sendto(OUTSIDE_HEADER + encode_packet(reply), self.gateway_address)
            self.receive_packet()
            return bool(self.read_counters()["bypassed_packets"])

        wait_until(has_bypass, "a payload was omitted")
        self.run_command("subscriber", "release", SUBSCRIBER[0])
        # The last two travel whole. A stream that starts there excludes the signature.
        self.pause_processes("gateway")
        for payload in (b"forb".rjust(100), b"idden".ljust(100), *[bytes(1400)] * 50, b"end"):
            send_segment(payload)
        send_segment(b"", RST | ACK)
        self.send_packet(Packet(UDP, SUBSCRIBER, SERVER))
        self.gateway.send_signal(signal.SIGCONT)

        forwarded = b""
        while (packet := self.receive_packet()).protocol == TCP:
            forwarded += packet.payload
        self.assertEqual(forwarded[:200].strip(), b"forb")

    def start_two_gateways(self) -> list[tuple[socket.socket, tuple[str, int]]]:
        """Returns the router and the address of each. `self.gateway` is the second one."""
        self.start_chain(("nat",))
        routes = [(self.router, self.gateway_address)]
        self.forward_packet(Packet(UDP, SUBSCRIBER, SERVER))
        (self.directory / "gateway.log").rename(self.directory / "first-gateway.log")
        self.start_gateway()
        routes.append((self.router, self.gateway_address))
        self.forward_packet(Packet(UDP, SUBSCRIBER, SERVER))
        return routes

    def test_timed_out_fragment_joins_no_later_datagram_while_a_gateway_is_paused(self) -> None:
        router, address = self.start_two_gateways()[0]
        orphan = Packet(UDP, SUBSCRIBER, SERVER, payload=b"A" * 24, identification=7)
        self.pause_processes("gateway")
        router.sendto(INSIDE_HEADER + encode_fragment(orphan, 16, 16), address)
        wait_until(lambda: "unknown_fragment" in self.run_command("status", "--json"),
                   "the NAT refused the later fragment")
        router.settimeout(TIMEOUT_SECONDS)
        for offset in 0, 16:
            fragment = encode_fragment(orphan._replace(payload=b"B" * 24), offset, 16)
            router.sendto(INSIDE_HEADER + fragment, address)
            self.assertEqual(router.recv(65536)[-8:], b"B" * 8)
        self.gateway.send_signal(signal.SIGCONT)

    def test_fragment_without_a_first_one_is_dropped_while_no_gateway_is_late(self) -> None:
        self.start_chain(("nat",))
        packet = Packet(UDP, SUBSCRIBER, SERVER, payload=bytes(24), identification=7)
        self.router.sendto(INSIDE_HEADER + encode_fragment(packet, 16, 16), self.gateway_address)
        wait_until(lambda: "unknown_fragment" in json.dumps(self.read_counters()),
                   "the gateway gave up on the fragment")
        self.assertEqual(self.read_counters()["early_fragments"]["timeout"], 1)

    def test_fragments_of_one_datagram_pass_two_gateways(self) -> None:
        routes = self.start_two_gateways()
        packet = Packet(UDP, SUBSCRIBER, SERVER, payload=bytes(24), identification=7)
        for offset, (router, address) in zip((0, 16), routes):
            router.settimeout(10)
            router.sendto(INSIDE_HEADER + encode_fragment(packet, offset, 16), address)
            self.assertEqual(router.recv(65536)[len(INSIDE_HEADER) + 7] * 8, offset)

    def test_scanner_is_blocked_during_a_flood_and_stays_blocked_during_its_own(self) -> None:
        self.start_chain(("nat", "scan_detector", "ids"), COSTLY_RULES)
        config_path = self.directory / "chain.toml"
        config_path.write_text(config_path.read_text().replace('attempt_timeout = "600s"', ""))
        self.run_command("reload", "--config", config_path)
        scanner = ("100.64.0.7", 5000)
        # A block does not stop an older flow.
        self.forward_packet(Packet(UDP, scanner, SERVER))
        flood_count = 2.0

        def is_blocked() -> bool:
            return scanner[0] in self.run_command(
                "state", "--json", "--function=scan_detector", "--table=blocks")

        def flood_until_shed(source: tuple[str, int], step_count: int) -> None:
            """The flood doubles every second until it overloads the partition, on any machine."""
            nonlocal flood_count
            first_drop_count = self.read_counters()["gateway_drops"]["overload"]
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while step_count > 0:
                self.assertLess(time.monotonic(), deadline, "nothing was shed")
                self.send_packet(Packet(UDP, source, SERVER, payload=COSTLY_PAYLOAD),
                                 int(flood_count))
                time.sleep(0.01)
                if self.read_counters()["gateway_drops"]["overload"] > first_drop_count:
                    step_count -= 1
                else:
                    flood_count *= 1.007

        flood_until_shed(SUBSCRIBER, 1)
        for port in range(1000, 1150):
            self.send_packet(Packet(TCP, scanner, ("192.0.2.2", port), SYN))
        flood_until_shed(SUBSCRIBER, 100)
        wait_until(is_blocked, "the scanner was blocked")
        flood_until_shed(scanner, 100)
        self.assertEqual(self.read_counters()["gateway_drops"]["receive_buffer_full"], 0)
        self.assertTrue(is_blocked())

    def test_default_shedding_spares_bystanders_and_replies(self) -> None:
        self.start_chain(("nat", "scan_detector", "ids"), COSTLY_RULES)
        self.router.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 25)
        public = self.forward_packet(Packet(UDP, SUBSCRIBER, SERVER)).source
        flood_frame = OUTSIDE_HEADER + encode_packet(
            Packet(UDP, SERVER, public, payload=COSTLY_PAYLOAD))
        expected_payloads: set[bytes] = set()

        def receive_packets(timeout_seconds: float) -> None:
            while select.select([self.router], [], [], timeout_seconds)[0]:
                timeout_seconds = 0
                expected_payloads.discard(self.receive_packet().payload)

        # The flood doubles every second until it overloads the partition, on any machine.
        flood_count, shedding_step_count, step = 2.0, 0, 0
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while shedding_step_count < 200:
            self.assertLess(time.monotonic(), deadline, "nothing was shed")
            step += 1
            for _ in range(int(flood_count)):
                self.router.sendto(flood_frame, self.gateway_address)
            bystander = Packet(UDP, (f"100.64.1.{step % 10 + 1}", 5000), SERVER,
                               payload=b"bystander %d" % step)
            # It shares the flooded port, and this gateway has not seen its request.
            reply = Packet(UDP, (SERVER[0], 5000 + step), public, payload=b"reply %d" % step)
            expected_payloads |= {bystander.payload, reply.payload}
            self.send_packet(bystander)
            self.router.sendto(OUTSIDE_HEADER + encode_packet(reply), self.gateway_address)
            time.sleep(0.01)
            receive_packets(0)
            if shedding_step_count or self.read_counters()["gateway_drops"]["overload"]:
                shedding_step_count += 1
            else:
                flood_count *= 1.007
        while expected_payloads and time.monotonic() < deadline:
            receive_packets(0.1)
        self.assertEqual(expected_payloads, set(), self.read_counters())
