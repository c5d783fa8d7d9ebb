"""Tests that send their traffic in steps, each a replay, with faults before and during each step.

A test states the expected result of each packet. State that one step creates and the next one uses
has always been through a fault, whatever the machine's speed.
"""

import time
from collections import Counter
from collections.abc import Callable, Iterable
from ipaddress import ip_network
from signal import SIGCONT, SIGKILL
from typing import NamedTuple

from .chain import DEFAULT_PLAN_RANGE, IPV6_RANGE, Chain, format_address, is_subscriber
from .checks import (LIMITER_COUNTERS, MAX_MESSAGES_PER_CHECK, SCAN_COUNTERS, Messages,
                     compare_counters, compare_maps, find_delivery_errors, format_mapping_key)
from .fixture import SEED, ClusterTest, wait_until
from .models import FORWARD, LimiterModel, Verdict
from .packets import (ACK, ICMP, NANOSECONDS_PER_SECOND, SYN, Endpoint, Frame, Packet,
                      decode_packet, encode_packet, is_ipv6, write_capture)
from .record import Json
from .traffic import START_TIME_NS, Connection, Traffic

BLOCK_SIZE = 512
STEP_SECONDS = 0.2
PAUSE_SECONDS = 0.15  # Longer than the failure timeout.


class Probe(NamedTuple):
    """A packet, written with subscriber addresses, and its expected result."""

    packet: Packet
    verdict: Verdict = FORWARD
    events: tuple[int | str, ...] = ()  # Signature IDs and names of anomalies.
    encode: Callable[[Packet], bytes] = encode_packet


def make_probes(packets: Iterable[Packet], verdict: Verdict = FORWARD,
                events: tuple[int | str, ...] = ()) -> list[Probe]:
    return [Probe(packet, verdict, events) for packet in packets]


def has_translated_source(packet: Packet) -> bool:
    return is_subscriber(packet.source[0]) and not is_ipv6(packet.source[0])


def format_subscriber(address: str) -> str:
    return str(ip_network((address, 64), strict=False)) if is_ipv6(address) else address


class ExchangeTest(ClusterTest):
    def start_chain(self, extra_rules: str = "", **settings: str) -> None:
        self.start_cluster(Chain(partition_count=4, has_ipv6=True, settings=settings,
                                 extra_rules=extra_rules), [])
        self.traffic = Traffic(SEED)
        self.random = self.traffic.random
        self.subscriber_indexes = self.random.sample(range(1, 60_000), 2000)
        self.store_names = [f"store:{index}" for index in self.random.sample(range(3), 3)]
        self.step_count = 0
        self.killed_instance_count = 0
        self.mappings: dict[str, Endpoint] = {}
        self.drained_mappings: dict[str, Endpoint] = {}  # Remote hosts still send to these.
        self.identifications: dict[Packet, int] = {}
        self.block_events: list[Json] = []
        self.limiter = LimiterModel()

    def allocate_subscribers(self, count: int, *address_ranges: str) -> list[str]:
        """Returns `count` unused subscribers of each range."""
        return [f"{address_range}{index:x}::1" if address_range == IPV6_RANGE
                else format_address(address_range, index)
                for address_range in address_ranges or [DEFAULT_PLAN_RANGE]
                for index in (self.subscriber_indexes.pop() for _ in range(count))]

    def choose_server(self, client_address: str) -> Endpoint:
        if is_ipv6(client_address):
            return f"2001:db8::{self.random.randrange(1, 2**16):x}", 8080
        return self.traffic.choose_server()

    def make_request(self, protocol: int, address: str, payload: bytes = b"") -> Packet:
        """Returns the first packet of a new flow from `address`."""
        server, port = self.choose_server(address)
        return Packet(protocol, self.traffic.allocate_endpoint(address),
                      (server, 0 if protocol == ICMP else port), SYN, payload=payload)

    def open_connections(self, addresses: Iterable[str]) -> list[Connection]:
        connections = [self.traffic.make_connection(address, self.choose_server(address))
                       for address in addresses]
        for connection in connections[::3]:  # These sequence numbers wrap in the first bytes.
            connection.sequences = [2**32 - self.random.randrange(1, 16) for _ in range(2)]
        self.complete_handshakes(connections)
        return connections

    def complete_handshakes(self, connections: list[Connection]) -> None:
        self.run_step(0, [Probe(connection.make_segment(0, SYN)) for connection in connections])
        self.run_step(0, [Probe(connection.make_segment(side, flags)) for connection in connections
                          for side, flags in ((1, SYN | ACK), (0, ACK))])

    def remove_mappings(self, packets: Iterable[Packet]) -> None:
        """Expects the next step to end the mappings of the sources of `packets`."""
        for packet in packets:
            del self.mappings[format_mapping_key(packet.protocol, packet.source)]

    def replace_instances(self) -> None:
        """Kills the oldest instance of each function, and starts an empty one."""
        for function in self.chain.functions:
            self.send_signal(SIGKILL, f"{function}:{self.killed_instance_count}")
            name = f"{function}:{self.killed_instance_count + self.chain.instance_count}"
            self.pids[name] = self.start_command(name, "instance", "--function", function,
                                                 "--name", name, "--failure-domain", name).pid
        self.killed_instance_count += 1

    def replay_with_faults(self, frames: list[Frame]) -> None:
        self.step_count += 1
        self.input_path = self.directory / f"input-{self.step_count}.pcap"
        self.output_directory = self.directory / f"output-{self.step_count}"
        write_capture(self.input_path, frames)
        if self.step_count > 1:
            self.replace_instances()
        if self.step_count == 3:
            self.send_signal(SIGKILL, self.store_names.pop())
        self.start_replay(round(len(frames) / STEP_SECONDS))
        wait_until(lambda: (self.output_directory / "egress.pcap").exists()
                   or self.replay.poll() is not None, "the replay had begun")
        # These faults usually hit packets in flight. No expected result depends on that.
        time.sleep(self.random.uniform(0, STEP_SECONDS))
        store_name = self.random.choice(self.store_names)
        self.pause_processes(store_name)
        time.sleep(PAUSE_SECONDS)
        self.replace_instances()
        self.send_signal(SIGCONT, store_name)
        self.assertEqual(self.replay.wait(), 0, (self.directory / "replay.log").read_text())

    def run_step(self, seconds: float, probes: list[Probe]) -> None:
        """Sends `probes` at the capture time `seconds`, and checks the results and the state."""
        time_ns = START_TIME_NS + round(seconds * NANOSECONDS_PER_SECOND)
        self.replay_with_faults([Frame(time_ns, self.encode_input(probe)) for probe in probes])
        self.record = self.read_record()
        self.assert_no_violations(find_delivery_errors(self.record))
        self.assert_no_violations(self.check_outcomes(probes))
        self.assert_no_violations(self.check_ids_events(probes))
        self.assert_no_violations(self.check_limiter_counters(probes))
        self.assert_no_violations(self.check_mappings(probes))
        self.assert_no_violations(self.check_port_blocks())

    def assert_no_violations(self, messages: Messages) -> None:
        if violations := list(messages):
            self.fail(f"step {self.step_count} has {len(violations)} violations:\n"
                      + "\n".join(violations[:MAX_MESSAGES_PER_CHECK]))

    def assert_scan_counters(self, addresses: Iterable[str], **counters: int) -> None:
        sources = self.record.get_table("scan_detector", "sources")
        expected = {format_subscriber(address): Counter(counters) for address in addresses}
        self.assert_no_violations(compare_counters(
            {key: sources[key] for key in expected.keys() & sources}, expected, SCAN_COUNTERS))

    def assert_event_values(self, event_type: str, key: str, expected: Iterable[str]) -> None:
        """Compares the field `key` of the last step's events with `expected`, in any order."""
        self.assertCountEqual([event[key] for event in self.record.get_events(event_type)],
                              list(expected))

    def get_ids_counter(self, name: str) -> int:
        return sum(row["value"][name] for row in self.record.state
                   if (row["function"], row["table"]) == ("ids", "counters"))

    def encode_input(self, probe: Probe) -> bytes:
        packet = probe.packet
        key = format_mapping_key(packet.protocol, packet.destination)
        destination = (self.mappings | self.drained_mappings).get(key, packet.destination)
        return probe.encode(packet._replace(destination=destination))

    def translate_source(self, packet: Packet, egress: bytes) -> Packet:
        """Takes each choice of the NAT from the first `egress` that shows it."""
        if not has_translated_source(packet):
            return packet
        key = format_mapping_key(packet.protocol, packet.source)
        if key not in self.mappings:
            self.mappings[key] = decode_packet(egress).source
        packet = packet._replace(source=self.mappings[key])
        if not packet.identification:
            return packet
        return packet._replace(identification=self.identifications.setdefault(
            packet, int.from_bytes(egress[4:6], "big")))

    def check_outcomes(self, probes: list[Probe]) -> Messages:
        for probe, row in zip(probes, self.record.rows):
            if row.verdict != probe.verdict:
                yield f"packet {row.input_index} has {row.verdict}, expected {probe}"
            elif row.verdict == FORWARD:
                egress = self.record.egress[row.egress_index].data
                expected = probe.encode(self.translate_source(probe.packet, egress))
                if egress != expected:
                    yield f"packet {row.input_index} left as {egress.hex()}, not {expected.hex()}"

    def check_ids_events(self, probes: list[Probe]) -> Messages:
        return compare_maps(
            Counter((event["partition"], event["sequence"], event["src_ip"], event["dest_ip"],
                     event.get("alert", {}).get("signature_id") or event["anomaly"]["event"])
                    for event in self.record.events if event["event_type"] in ("alert", "anomaly")),
            Counter((row.partition, row.sequence, probe.packet.source[0],
                     probe.packet.destination[0], event)
                    for probe, row in zip(probes, self.record.rows) for event in probe.events))

    def check_limiter_counters(self, probes: list[Probe]) -> Messages:
        for probe, frame in zip(probes, self.record.inputs):
            for (address, _), direction in ((probe.packet.source, "outbound"),
                                            (probe.packet.destination, "inbound")):
                function = probe.verdict.function
                if is_subscriber(address) and function not in ("nat", "scan_detector"):
                    self.limiter.count_packet(f"{format_subscriber(address)} {direction}",
                                              len(frame.data), function != "rate_limiter")
        return compare_counters(self.record.get_buckets(), self.limiter.counters, LIMITER_COUNTERS)

    def check_mappings(self, probes: list[Probe]) -> Messages:
        actual = self.record.get_mappings()
        for packet, verdict, _, _ in probes:
            # A packet that a later function drops has a mapping too, which no egress shows.
            key = format_mapping_key(packet.protocol, packet.source)
            if has_translated_source(packet) and verdict.function != "nat" and key in actual:
                self.mappings.setdefault(key, actual[key])
        return compare_maps(actual, self.mappings)

    def check_port_blocks(self) -> Messages:
        """The blocks that were allocated and not released are exactly those with a mapping."""
        self.block_events += self.record.get_events("nat_block")
        blocks: Counter[tuple[str, str, int]] = Counter()
        for event in self.block_events:
            blocks[event["subscriber_ip"], event["public_ip"], event["first_port"]] += (
                1 if event["action"] == "allocate" else -1)
        return compare_maps({block: count for block, count in blocks.items() if count},
                            {(key.split()[1].split(":")[0], address, port - port % BLOCK_SIZE): 1
                             for key, (address, port) in [*self.mappings.items(),
                                                          *self.drained_mappings.items()]})
