"""IPv6, ICMP, fragments, hairpinning and TCP reassembly, with faults between related packets."""

from functools import partial

from .chain import DEFAULT_PLAN_RANGE, IPV6_RANGE, POOL_RANGE, SCAN_THRESHOLD, SIGNATURES
from .exchange import ExchangeTest, Probe, format_subscriber, has_translated_source, make_probes
from .models import NO_MAPPING, SOURCE_BLOCKED, Verdict
from .packets import (ACK, ICMP, RST, TCP, UDP, IcmpError, Packet, encode_fragment, is_ipv6,
                      reverse_packet)
from .traffic import Connection

STREAM_RULE_ID = 9001
SIGNATURE = SIGNATURES[STREAM_RULE_ID]
EXTRA_RULE_ID = 9101
FRAGMENT_BYTES = 32
# With the UDP header this makes three fragments, and the signature spans the first two.
FRAGMENTED_PAYLOAD = bytes(16) + SIGNATURE + bytes(41)

PORT_UNREACHABLE = IcmpError(3, 3)
# Each error, the range of the subscribers that get it, and the outcome of their attempt.
ICMP_ERRORS = (
    (PORT_UNREACHABLE, DEFAULT_PLAN_RANGE, "failed"),
    (IcmpError(3, 4, mtu=1400, router="192.0.2.1"), DEFAULT_PLAN_RANGE, "pending"),
    (IcmpError(11, 0, router="192.0.2.1", quoted_byte_count=28), DEFAULT_PLAN_RANGE, "answered"),
    (IcmpError(1, 4), IPV6_RANGE, "failed"),
    (IcmpError(2, 0, mtu=1400, router="2001:db8:1::1"), IPV6_RANGE, "pending"),
    (IcmpError(3, 0, router="2001:db8:1::1"), IPV6_RANGE, "answered"),
)


def make_fragment(packet: Packet, index: int) -> Probe:
    return Probe(packet, encode=partial(encode_fragment, offset=index * FRAGMENT_BYTES,
                                        byte_count=FRAGMENT_BYTES))


def make_error(quoted_packet: Packet, error: IcmpError = PORT_UNREACHABLE) -> Probe:
    return Probe(reverse_packet(quoted_packet), encode=error.encode_reply)


class ProtocolTest(ExchangeTest):
    def test_ipv6_is_untranslated_and_counted_by_prefix(self) -> None:
        self.start_chain()
        scanners = self.allocate_subscribers(8, IPV6_RANGE)
        # Each attempt has its own target, and its own source address in the scanner's /64.
        attempts = [self.make_request(TCP, f"{address}:{port}")._replace(
                        destination=("2001:db8::1", port))
                    for port in range(1, SCAN_THRESHOLD + 1) for address in scanners]
        resets = make_probes(reverse_packet(packet)._replace(flags=RST | ACK, tcp_acknowledgement=1)
                             for packet in attempts)
        self.run_step(0, make_probes(attempts))
        older_flows = make_probes(self.make_request(UDP, address) for address in scanners)
        self.run_step(1, resets[:-len(scanners)] + older_flows)
        self.assert_event_values("scan", "src_ip", [])
        self.run_step(2, resets[-len(scanners):])
        self.assert_event_values("scan", "src_ip", map(format_subscriber, scanners))
        adjacent_subscribers = [address.replace("::", ":0:1::") for address in scanners]
        self.run_step(2, [
            *older_flows,
            *(Probe(self.make_request(TCP, address), SOURCE_BLOCKED) for address in scanners),
            *(Probe(self.make_request(TCP, address)) for address in adjacent_subscribers)])
        self.assert_scan_counters(scanners, attempts=SCAN_THRESHOLD + 2, failed=SCAN_THRESHOLD,
                                  refused=1)

    def test_icmp_echoes_and_errors_find_their_flow(self) -> None:
        self.start_chain(f"alert icmp any any -> any any (itype:8; sid:{EXTRA_RULE_ID};)\n")
        cases = [(self.make_request(protocol, address, self.random.randbytes(9)), error, outcome)
                 for error, address_range, outcome in ICMP_ERRORS for protocol in (ICMP, TCP, UDP)
                 for address in self.allocate_subscribers(8, address_range)]
        self.random.shuffle(cases)
        requests = [request for request, _, _ in cases]
        translated = list(filter(has_translated_source, requests))
        self.run_step(0, [Probe(request, events=(EXTRA_RULE_ID,))
                          if request.protocol == ICMP and request in translated else Probe(request)
                          for request in requests])
        self.run_step(1, [make_error(request, error) for request, error, _ in cases])
        for request, _, outcome in cases:
            self.assert_scan_counters([request.source[0]], attempts=1, **{outcome: 1})
        self.run_step(2, make_probes(map(reverse_packet, requests)))
        unmapped = translated[0]._replace(source=(f"{POOL_RANGE}0.1", 1023))
        self.run_step(2, [make_error(unmapped)._replace(verdict=NO_MAPPING),
                          *(make_error(reverse_packet(request)) for request in translated)])

    def test_fragments_are_translated_and_reassembled(self) -> None:
        self.start_chain(
            f'alert udp any any -> any any (content:"{SIGNATURE.decode()}"; '
            f"sid:{EXTRA_RULE_ID};)\n", nat=f'public_prefixes = ["{POOL_RANGE}0.4/30"]\n')
        # Subscribers on one public address send the same identification to the same server.
        requests = [self.make_request(UDP, address)._replace(
                        destination=("2001:db8::1" if is_ipv6(address) else "192.0.2.1", 8080))
                    for address in self.allocate_subscribers(40, DEFAULT_PLAN_RANGE, IPV6_RANGE)]
        self.run_step(0, make_probes(requests))
        steps: list[list[Probe]] = [[], [], [], []]
        for number, request in enumerate(requests, 1):
            for packet, identification in (request, 1), (reverse_packet(request), number):
                packet = packet._replace(payload=FRAGMENTED_PAYLOAD, identification=identification)
                is_translated = has_translated_source(request)
                order = ([0, *self.random.sample((1, 2), 2)] if is_translated
                         else self.random.sample(range(3), 3))
                first, second, last = (make_fragment(packet, index) for index in order)
                steps[0].append(first)
                steps[1].append(second)
                is_late = number % 4 == 0
                steps[3 if is_late else 2].append(
                    last._replace(verdict=Verdict("drop", "nat", "unknown_fragment"))
                    if is_late and is_translated else last._replace(events=(EXTRA_RULE_ID,)))
        for seconds, probes in zip((0, 1.9, 3.8, 4), steps):  # The NAT allows gaps of 2 s.
            self.run_step(seconds, probes)
        self.assertEqual(len({(packet.source[0], identification)
                              for packet, identification in self.identifications.items()}), 40)
        self.assertEqual(self.get_ids_counter("datagrams"), 2 * len(requests))

    def test_hairpinned_packets_have_the_public_source(self) -> None:
        self.start_chain()
        clients, servers = self.allocate_subscribers(40), self.allocate_subscribers(40)
        udp_requests, tcp_requests = ([self.make_request(protocol, address) for address in servers]
                                      for protocol in (UDP, TCP))
        self.run_step(0, make_probes(udp_requests + tcp_requests))
        self.complete_handshakes([
            Connection(self.random, self.traffic.allocate_endpoint(client), request.source)
            for client, request in zip(clients, tcp_requests)])
        datagrams = [self.make_request(UDP, client)._replace(destination=request.source)
                     for client, request in zip(clients, udp_requests)]
        self.run_step(0, make_probes(datagrams))
        replies = [reverse_packet(packet)._replace(payload=FRAGMENTED_PAYLOAD, identification=1)
                   for packet in datagrams]
        self.run_step(1, [make_fragment(reply, 0) for reply in replies])
        self.run_step(2, [*(make_fragment(reply, index) for reply in replies for index in (2, 1)),
                          *map(make_error, datagrams)])
        self.assert_scan_counters(clients, attempts=2, answered=2)

    def test_reordered_segments_alert_once(self) -> None:
        self.start_chain()
        steps: list[list[Probe]] = [[], [], [], []]
        for connection in self.open_connections(
                self.allocate_subscribers(60, DEFAULT_PLAN_RANGE, IPV6_RANGE)):
            side = self.random.randrange(2)
            start, end = sorted(self.random.sample(range(2, len(SIGNATURE), 2), 2))
            segments = [connection.make_segment(side, ACK, payload)
                        for payload in (SIGNATURE[:start], SIGNATURE[start:end], SIGNATURE[end:])]
            first, second, last = self.random.sample(segments, 3)
            steps[0].append(Probe(first))
            if first != segments[0]:  # It is held, and its bytes win over a later copy.
                steps[1].append(Probe(first._replace(payload=bytes(len(first.payload))),
                                      events=("stream.overlap_different_data",)))
            steps[1].append(Probe(second))
            steps[2].append(Probe(last, events=(STREAM_RULE_ID,)))
            steps[3] += make_probes(segments)
        for seconds, probes in enumerate(steps):
            self.run_step(seconds, probes)
        self.assertEqual(self.get_ids_counter("inspected_bytes"), len(steps[0]) * len(SIGNATURE))
