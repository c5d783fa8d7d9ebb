"""Compares a record with the promises. Each check yields one message per violation."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from functools import cached_property
from itertools import islice
from typing import Any

from .chain import POOL_RANGE
from .models import FORWARD, UNSENT, ChainModel, get_flow
from .packets import PROTOCOL_NAMES, SYN, Endpoint, decode_packet, encode_packet
from .record import Json, Record, Row

MAX_MESSAGES_PER_CHECK = 5
SCAN_COUNTERS = ("attempts", "answered", "failed", "refused")
LIMITER_COUNTERS = ("passed_packets", "passed_bytes", "dropped_packets", "dropped_bytes")

Messages = Iterator[str]


def format_mapping_key(protocol: int, endpoint: Endpoint) -> str:
    return f"{PROTOCOL_NAMES[protocol]} {endpoint[0]}:{endpoint[1]}"


def compare_maps(actual: Mapping[Any, Any], expected: Mapping[Any, Any]) -> Messages:
    for key in actual.keys() | expected.keys():
        if actual.get(key) != expected.get(key):
            yield f"{key} is {actual.get(key)}, expected {expected.get(key)}"


def compare_counters(actual: Mapping[str, Json], expected: Mapping[str, Counter[str]],
                     names: tuple[str, ...]) -> Messages:
    def select_counters(table: Mapping[str, Any]) -> Json:
        return {key: {name: row[name] for name in names} for key, row in table.items()}

    return compare_maps(select_counters(actual), select_counters(expected))


def find_delivery_errors(record: Record) -> Messages:
    if [row.input_index for row in record.rows] != list(range(len(record.inputs))):
        yield "packets.csv does not have exactly one row per input packet"
    indexes = sorted(row.egress_index for row in record.rows if row.verdict == FORWARD)
    if indexes != list(range(len(record.egress))):
        yield f"{len(indexes)} forwarded rows do not match {len(record.egress)} frames"


class Checker:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.has_nat = "nat" in record.functions
        self.model = ChainModel(record.functions, record.has_live_clock)
        self.expected_verdicts = [self.model.process_frame(index, frame)
                                  for index, frame in enumerate(record.inputs)]
        self.forwarded_rows = [row for row in record.rows if row.verdict == FORWARD
                               and 0 <= row.egress_index < len(record.egress)]
        self.sources = record.get_table("scan_detector", "sources")
        self.buckets = record.get_buckets()
        self.mappings = record.get_mappings()

    @cached_property
    def translations(self) -> list[tuple[Row, str, str, Endpoint]]:
        """For each translated packet: its row, subscriber, mapping key and public endpoint."""
        translations = []
        for row in self.forwarded_rows if self.has_nat else ():
            flow, is_outbound = get_flow(decode_packet(self.record.inputs[row.input_index].data))
            if is_outbound:
                public = decode_packet(self.record.egress[row.egress_index].data).source
                translations.append(
                    (row, flow.local[0], format_mapping_key(flow.protocol, flow.local), public))
        return translations

    def check_released_mappings(self) -> Messages:
        for row, _, key, public in self.translations:
            if self.mappings.get(key) != public:
                yield (f"packet {row.input_index} left from {public}, but the store maps {key} to "
                       f"{self.mappings.get(key)}")

    def check_released_counts(self) -> Messages:
        counts: Counter[tuple[str, str]] = Counter()
        for row in self.forwarded_rows:
            packet = decode_packet(self.record.inputs[row.input_index].data)
            flow, is_outbound = get_flow(packet)
            if packet.flags == SYN and "scan_detector" in self.record.functions:
                counts[packet.source[0], "attempts"] += 1
            if "rate_limiter" in self.record.functions:
                direction = "outbound" if is_outbound else "inbound"
                counts[f"{flow.local[0]} {direction}", "passed_packets"] += 1
        stored_rows = self.sources | self.buckets
        for (key, name), count in counts.items():
            if (stored_count := stored_rows.get(key, {}).get(name, 0)) < count:
                yield f"{count} packets of {key} left, but the stored {name} is {stored_count}"

    def check_scan_counters(self) -> Messages:
        return compare_counters(self.sources, self.model.scan.counters, SCAN_COUNTERS)

    def check_limiter_counters(self) -> Messages:
        return compare_counters(self.buckets, self.model.limiter.counters, LIMITER_COUNTERS)

    def check_delivery(self) -> Messages:
        return find_delivery_errors(self.record)

    def check_stamp_order(self) -> Messages:
        last_sequences: dict[int, int] = {}
        for row in self.record.rows:
            if row.verdict == UNSENT:
                continue
            expected = last_sequences.get(row.partition, row.sequence - 1) + 1
            if row.sequence != expected:
                yield f"packet {row.input_index} has sequence {row.sequence}, expected {expected}"
            last_sequences[row.partition] = row.sequence

    def check_egress_order(self) -> Messages:
        positions: dict[str, tuple[int, int, int]] = {}
        for row in self.forwarded_rows:
            flow, _ = get_flow(decode_packet(self.record.inputs[row.input_index].data))
            subscriber = flow.local[0]
            time_ns = self.record.egress[row.egress_index].time_ns
            partition, last_index, last_ns = positions.get(subscriber, (row.partition, -1, 0))
            if row.partition != partition or row.egress_index < last_index or time_ns < last_ns:
                yield f"packet {row.input_index} is out of order for subscriber {subscriber}"
            positions[subscriber] = row.partition, row.egress_index, time_ns

    def check_scan_blocks(self) -> Messages:
        expected = Counter(self.model.scan.blocked_sources)
        yield from compare_maps(
            Counter(event["src_ip"] for event in self.record.get_events("scan")), expected)
        yield from compare_maps(
            Counter(key for key, value in self.sources.items() if value["blocked"]), expected)

    def check_verdicts(self) -> Messages:
        for row, expected in zip(self.record.rows, self.expected_verdicts):
            if row.verdict != expected:
                yield f"packet {row.input_index} has {row.verdict}, expected {expected}"

    def check_egress_bytes(self) -> Messages:
        public_endpoints = {row.input_index: public for row, _, _, public in self.translations}
        for row in self.forwarded_rows:
            time_ns, expected = self.record.inputs[row.input_index]
            if public := public_endpoints.get(row.input_index):
                expected = encode_packet(decode_packet(expected)._replace(source=public))
            frame = self.record.egress[row.egress_index]
            if frame.data != expected:
                yield f"packet {row.input_index} left as {frame.data.hex()}, not {expected.hex()}"
            if frame.time_ns != time_ns and not self.record.has_live_clock:
                yield f"packet {row.input_index} has the time {frame.time_ns}, expected {time_ns}"

    def check_alerts(self) -> Messages:
        rows = self.record.rows
        return compare_maps(
            Counter((event["partition"], event["sequence"], event["alert"]["signature_id"],
                     (event["src_ip"], event["src_port"]), (event["dest_ip"], event["dest_port"]))
                    for event in self.record.get_events("alert")),
            Counter((rows[index].partition, rows[index].sequence, signature_id, packet.source,
                     packet.destination) for index, signature_id, packet in self.model.ids.alerts))

    def check_mapping_table(self) -> Messages:
        yield from compare_maps(
            Counter(self.mappings.keys()),
            Counter(format_mapping_key(*endpoint) for endpoint in self.model.mapped_endpoints))
        users = Counter((key.split()[0], public) for key, public in self.mappings.items())
        yield from (f"{count} mappings share {key}" for key, count in users.items() if count > 1)

    def check_stable_translations(self) -> Messages:
        first_endpoints: dict[str, Endpoint] = {}
        for row, _, key, public in self.translations:
            if first_endpoints.setdefault(key, public) != public:
                yield f"packet {row.input_index}: {key} is {public}, not {first_endpoints[key]}"

    def check_port_blocks(self) -> Messages:
        blocks: defaultdict[str, list[Json]] = defaultdict(list)
        for event in self.record.get_events("nat_block"):
            blocks[event["public_ip"]].append(event)
        for row, subscriber, _, (address, port) in self.translations:
            owners = [(event["action"], event["subscriber_ip"], event["sequence"] <= row.sequence)
                      for event in blocks[address]
                      if event["first_port"] <= port <= event["last_port"]]
            if owners != [("allocate", subscriber, True)] or not address.startswith(POOL_RANGE):
                yield f"packet {row.input_index} uses {address}:{port}, whose events are {owners}"


CHECKS: dict[Callable[[Checker], Messages], str] = {
    Checker.check_released_mappings: "P1",
    Checker.check_released_counts: "P1",
    Checker.check_scan_counters: "P2",
    Checker.check_limiter_counters: "P2",
    Checker.check_delivery: "P2",
    Checker.check_stamp_order: "P3",
    Checker.check_egress_order: "P3",
    Checker.check_scan_blocks: "P3",
    Checker.check_verdicts: "P4",
    Checker.check_egress_bytes: "P4",
    Checker.check_alerts: "P4",
    Checker.check_mapping_table: "P4",
    Checker.check_stable_translations: "P5",
    Checker.check_port_blocks: "P5",
}


def find_violations(record: Record, only_promise: str | None = None) -> list[str]:
    """Only P1 applies to the record of an interrupted replay."""
    checker = Checker(record)
    return [f"{promise} {check.__name__}: {message}"
            for check, promise in CHECKS.items() if only_promise in (None, promise)
            for message in islice(check(checker), MAX_MESSAGES_PER_CHECK)]
