"""What a failure-free chain must do with a capture, written from the manual."""

from collections import Counter, defaultdict, deque
from typing import NamedTuple

from . import chain
from .packets import (ACK, NANOSECONDS_PER_SECOND, RST, SYN, TCP, UDP, Endpoint, Frame, Packet,
                      decode_packet)


class Flow(NamedTuple):
    protocol: int
    local: Endpoint
    remote: Endpoint


class Verdict(NamedTuple):
    verdict: str
    function: str = ""
    reason: str = ""


FAILURE_RATIO = 4

FORWARD = Verdict("forward")
UNSENT = Verdict("unsent")
NO_MAPPING = Verdict("drop", "nat", "no_mapping")
SOURCE_BLOCKED = Verdict("drop", "scan_detector", "source_blocked")
OVER_RATE = Verdict("drop", "rate_limiter", "over_subscriber_rate")


def get_flow(packet: Packet) -> tuple[Flow, bool]:
    """Returns the packet's flow, and whether the packet is outbound."""
    if chain.is_subscriber(packet.source[0]):
        return Flow(packet.protocol, packet.source, packet.destination), True
    return Flow(packet.protocol, packet.destination, packet.source), False


class ScanModel:
    """Expects no late answer and no outage."""

    def __init__(self) -> None:
        self.counters: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self.failed_targets: defaultdict[str, set[Endpoint]] = defaultdict(set)
        self.blocked_sources: set[str] = set()
        self.flows: set[Flow] = set()
        self.pending_attempts: dict[Flow, tuple[str, Endpoint]] = {}  # Source and target.
        self.deadlines: deque[tuple[int, Flow]] = deque()

    def process_packet(self, packet: Packet, flow: Flow, time_ns: int) -> bool:
        """Returns whether the packet passes."""
        source = packet.source[0]
        if flow not in self.flows and (packet.protocol == UDP or packet.flags == SYN):
            self.flows.add(flow)
            self.counters[source]["attempts"] += 1
            if source in self.blocked_sources:
                self.counters[source]["refused"] += 1
                return False
            self.pending_attempts[flow] = source, packet.destination
            timeout_ns = chain.ATTEMPT_TIMEOUT_SECONDS * NANOSECONDS_PER_SECOND
            self.deadlines.append((time_ns + timeout_ns, flow))
        elif flow in self.pending_attempts and self.pending_attempts[flow][0] != source:
            if packet.flags & RST:
                self.fail_attempt(flow)
            elif packet.protocol == UDP or packet.flags == SYN | ACK:
                self.counters[self.pending_attempts.pop(flow)[0]]["answered"] += 1
        return True

    def fail_attempt(self, flow: Flow) -> None:
        source, target = self.pending_attempts.pop(flow)
        self.counters[source]["failed"] += 1
        self.failed_targets[source].add(target)
        target_count = len(self.failed_targets[source])
        if target_count >= max(chain.SCAN_THRESHOLD,
                               FAILURE_RATIO * self.counters[source]["answered"] + 1):
            self.blocked_sources.add(source)

    def expire_attempts(self, time_ns: int) -> None:
        while self.deadlines and self.deadlines[0][0] <= time_ns:
            if (flow := self.deadlines.popleft()[1]) in self.pending_attempts:
                self.fail_attempt(flow)


class LimiterModel:
    """Tokens are in units of 10^-9 bit, so that the refill is exact."""

    TOKENS_PER_BYTE = 8 * NANOSECONDS_PER_SECOND
    BURST_TOKENS = chain.LIMITED_BURST_BYTES * TOKENS_PER_BYTE

    def __init__(self) -> None:
        self.buckets: dict[str, tuple[int, int]] = {}
        self.counters: defaultdict[str, Counter[str]] = defaultdict(Counter)

    def process_packet(self, key: str, frame: Frame) -> bool:
        passes = not key.startswith(chain.LIMITED_PLAN_RANGE) or self.take_tokens(key, frame)
        self.count_packet(key, len(frame.data), passes)
        return passes

    def count_packet(self, key: str, byte_count: int, passes: bool) -> None:
        counters = self.counters[key]
        counters["passed_packets" if passes else "dropped_packets"] += 1
        counters["passed_bytes" if passes else "dropped_bytes"] += byte_count

    def take_tokens(self, key: str, frame: Frame) -> bool:
        tokens, time_ns = self.buckets.get(key, (self.BURST_TOKENS, frame.time_ns))
        refill = (frame.time_ns - time_ns) * chain.LIMITED_BITS_PER_SECOND
        tokens = min(self.BURST_TOKENS, tokens + refill)
        cost = len(frame.data) * self.TOKENS_PER_BYTE
        self.buckets[key] = tokens - cost if cost <= tokens else tokens, frame.time_ns
        return cost <= tokens


class IdsModel:
    """Expects each direction's segments in order, without a gap or a retransmission."""

    TAIL_BYTES = max(map(len, chain.SIGNATURES.values()))

    def __init__(self) -> None:
        self.tails: dict[tuple[Endpoint, Endpoint], bytes] = {}
        self.alerts: list[tuple[int, int, Packet]] = []  # Input index, signature ID, packet.

    def process_packet(self, packet: Packet, index: int) -> None:
        key = packet.source, packet.destination
        tail = self.tails.get(key, b"")
        text = tail + packet.payload
        for signature_id, signature in chain.SIGNATURES.items():
            new_count = text.count(signature) - tail.count(signature)
            self.alerts += [(index, signature_id, packet)] * new_count
        self.tails[key] = text[-self.TAIL_BYTES:]


class ChainModel:
    def __init__(self, functions: tuple[str, ...], has_live_clock: bool) -> None:
        self.has_live_clock = has_live_clock
        self.functions = functions
        self.scan = ScanModel()
        self.limiter = LimiterModel()
        self.ids = IdsModel()
        self.refused_flows: set[Flow] = set()
        self.mapped_endpoints: set[tuple[int, Endpoint]] = set()

    def process_frame(self, index: int, frame: Frame) -> Verdict:
        if not self.has_live_clock:
            self.scan.expire_attempts(frame.time_ns)
        packet = decode_packet(frame.data)
        flow, is_outbound = get_flow(packet)
        if flow in self.refused_flows:
            return SOURCE_BLOCKED if is_outbound else UNSENT
        if "nat" in self.functions and is_outbound:
            self.mapped_endpoints.add((flow.protocol, flow.local))
        passes = ("scan_detector" not in self.functions
                  or self.scan.process_packet(packet, flow, frame.time_ns))
        if "nat" in self.functions and flow.local[0].startswith(chain.POOL_RANGE):
            self.scan.fail_attempt(flow)
            return NO_MAPPING
        if not passes:
            self.refused_flows.add(flow)
            return SOURCE_BLOCKED
        key = f"{flow.local[0]} {'outbound' if is_outbound else 'inbound'}"
        if "rate_limiter" in self.functions and not self.limiter.process_packet(key, frame):
            return OVER_RATE
        if "ids" in self.functions and packet.protocol == TCP and packet.payload:
            self.ids.process_packet(packet, index)
        return FORWARD
