"""Plays both routers of a VXLAN gateway, and compares what returns with the models."""

import select
import socket
import time
from collections import Counter, deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import islice

from .chain import ALL_FUNCTIONS
from .checks import CHECKS, MAX_MESSAGES_PER_CHECK, Checker, compare_maps
from .fixture import TIMEOUT_SECONDS
from .models import FORWARD, UNSENT, ChainModel, get_flow
from .packets import Endpoint, Frame, Packet, decode_packet, encode_packet
from .record import Json, Record, Row
from .traffic import Packets

ROUTER_MAC = "02:00:00:00:00:01"
# RFC 7348 section 5: the VNI, and then an Ethernet header for IPv4 from the router to the gateway.
INSIDE_HEADER, OUTSIDE_HEADER = (
    bytes.fromhex(f"08000000 00000{vni}00 02434b000000 020000000001 0800") for vni in (1, 2))
VNI_OFFSET = 6
SO_RCVBUFFORCE = 33


@dataclass
class Source:
    """Sends at most `packets_per_second`, from `live_flow_count` of its flows at a time."""

    flows: Iterator[Packets]
    packets_per_second: int
    live_flow_count: int
    may_lose_payload: bool = False  # The router then awaits only its packets without payload.
    ready_senders: deque["FlowSender"] = field(default_factory=deque)
    due_time: float = 0
    delays_seconds: list[float] = field(default_factory=list)

    def start_flows(self, flow_count: int) -> None:
        self.ready_senders.extend(FlowSender(self, packets, next(packets))
                                  for packets in islice(self.flows, flow_count))


@dataclass
class FlowSender:
    """Only packets with the same source are in flight together, so a reply follows its request."""

    source: Source
    packets: Packets
    next_packet: Packet | None
    in_flight_indexes: deque[int] = field(default_factory=deque)
    is_waiting: bool = False
    last_optional_index: int = -1


def remove_translation(packet: Packet, is_outbound: bool) -> Packet:
    return packet._replace(source=("", 0)) if is_outbound else packet


class Router:
    """Each packet must differ from all others in more than its private endpoint."""

    def __init__(self, sockets: list[socket.socket], gateway_address: Endpoint) -> None:
        """The gateway sends to the first of `sockets`. The others reach its other threads."""
        self.sockets = sockets
        self.gateway_address = gateway_address
        sockets[0].setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
        self.model = ChainModel(ALL_FUNCTIONS, has_live_clock=True)
        self.record = Record(ALL_FUNCTIONS, [], [], [], [], [], has_live_clock=True)
        self.in_flight: dict[Packet, tuple[FlowSender, int, Endpoint, float]] = {}
        self.optional_packets: dict[Packet, tuple[FlowSender, int]] = {}  # That have not left.
        self.translations: dict[tuple[int, Endpoint], Endpoint] = {}
        self.violations: list[str] = []

    def exchange_packets(self, *sources: Source) -> None:
        """Returns when every packet that the models forward has left the gateway."""
        for source in sources:
            source.start_flows(source.live_flow_count)
            source.due_time = time.monotonic()
        while (ready := [source for source in sources if source.ready_senders]) or self.in_flight:
            ready.sort(key=lambda source: source.due_time)
            timeout = max(ready[0].due_time - time.monotonic(), 0) if ready else TIMEOUT_SECONDS
            if select.select(self.sockets[:1], [], [], timeout)[0]:
                self.receive_packet()
            elif ready:
                self.advance_source(ready[0])
            else:
                self.violations.append(f"{len(self.in_flight)} packets never left")
                return

    def advance_source(self, source: Source) -> None:
        sender = source.ready_senders.popleft()
        if not (packet := sender.next_packet):
            source.start_flows(1)
            return
        source.due_time += 1 / source.packets_per_second
        self.send_packet(sender, packet)
        sender.next_packet = next(sender.packets, None)
        sender.is_waiting = bool(sender.in_flight_indexes) and (
            not sender.next_packet or sender.next_packet.source != packet.source)
        if not sender.is_waiting:
            source.ready_senders.append(sender)

    def send_packet(self, sender: FlowSender, packet: Packet) -> None:
        index, frame = len(self.record.inputs), Frame(0, encode_packet(packet))
        verdict = self.model.process_frame(index, frame)
        self.record.inputs.append(frame)
        self.record.rows.append(Row(index, 0, 0, verdict, -1, -1))
        if verdict == UNSENT:
            return
        flow, is_outbound = get_flow(packet)
        if verdict == FORWARD and sender.source.may_lose_payload and packet.payload:
            self.optional_packets[remove_translation(packet, is_outbound)] = sender, index
        elif verdict == FORWARD:
            sender.in_flight_indexes.append(index)
            self.in_flight[remove_translation(packet, is_outbound)] = (
                sender, index, flow.local, time.monotonic())
        public = self.translations.get((flow.protocol, flow.local), flow.local)
        data = (INSIDE_HEADER + frame.data if is_outbound
                else OUTSIDE_HEADER + encode_packet(packet._replace(destination=public)))
        self.send_frame(data, flow.local[1])

    def send_frame(self, frame: bytes, flow_hash: int) -> None:
        self.sockets[flow_hash % len(self.sockets)].sendto(frame, self.gateway_address)

    def receive_frame(self) -> bytes:
        return self.sockets[0].recv(65536)

    def receive_packet(self) -> None:
        frame = self.receive_frame()
        data = frame[len(INSIDE_HEADER):]
        packet, is_outbound = decode_packet(data), frame[VNI_OFFSET] == OUTSIDE_HEADER[VNI_OFFSET]
        if optional := self.optional_packets.pop(remove_translation(packet, is_outbound), None):
            sender, index = optional
            if index < sender.last_optional_index:
                self.violations.append(f"packet {index} left after {sender.last_optional_index}")
            sender.last_optional_index = index
            return
        if not (entry := self.in_flight.pop(remove_translation(packet, is_outbound), None)):
            self.violations.append(f"a duplicate, changed or refused packet left: {packet[:6]}")
            return
        sender, index, private, send_time = entry
        if sender.in_flight_indexes[0] != index:
            self.violations.append(f"packet {index} left before {sender.in_flight_indexes[0]}")
        sender.in_flight_indexes.remove(index)
        sender.source.delays_seconds.append(time.monotonic() - send_time)
        if sender.is_waiting and not sender.in_flight_indexes:
            sender.source.ready_senders.append(sender)
        if is_outbound:
            self.translations[packet.protocol, private] = packet.source
        rows = self.record.rows
        rows[index] = rows[index]._replace(egress_index=len(self.record.egress))
        self.record.egress.append(Frame(0, data))

    def count_expected_drops(self) -> Counter[str]:
        return Counter(f"{row.verdict.function}.{row.verdict.reason}"
                       for row in self.record.rows if row.verdict not in (FORWARD, UNSENT))

    def find_violations(self, state: list[Json], events: list[Json],
                        gateway_counters: Json) -> list[str]:
        # A router sees neither stamps nor verdicts. Each flow's order and the drop counts stand in.
        self.record.state = state
        self.record.events = [{**event, "partition": 0, "sequence": 0} for event in events]
        checker = Checker(self.record)
        messages = {check.__name__: check(checker) for check in CHECKS.keys() - {
            Checker.check_stamp_order, Checker.check_egress_order, Checker.check_verdicts}}
        drop_counts = +Counter(gateway_counters["chain_drops"] | gateway_counters["gateway_drops"])
        messages["drops"] = compare_maps(drop_counts, self.count_expected_drops())
        messages["delivery"] = iter(self.violations)
        return [f"{name}: {message}" for name in messages
                for message in islice(messages[name], MAX_MESSAGES_PER_CHECK)]
