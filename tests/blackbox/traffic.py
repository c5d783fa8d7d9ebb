"""Seeded traffic whose correct result does not depend on the order across partitions."""

from collections.abc import Iterable, Iterator
from itertools import islice
from random import Random

from . import chain
from .chain import format_address
from .packets import (ACK, NANOSECONDS_PER_SECOND, RST, SYN, TCP, UDP, Endpoint, Frame, Packet,
                      encode_packet)

START_TIME_NS = 1_700_000_000 * NANOSECONDS_PER_SECOND
SERVER_RANGE = "198.19."
SUBSCRIBER_COUNT = 600
LIVE_FLOW_COUNT = 200

Packets = Iterator[Packet]


class Connection:
    """Numbers the segments of one TCP connection. Side 0 is the client."""

    def __init__(self, random: Random, client: Endpoint, server: Endpoint) -> None:
        self.endpoints = client, server
        self.sequences = [random.getrandbits(32), random.getrandbits(32)]

    def make_segment(self, side: int, flags: int, payload: bytes = b"") -> Packet:
        sequence = self.sequences[side]
        self.sequences[side] = (sequence + len(payload) + bool(flags & SYN)) % 2**32
        return Packet(TCP, self.endpoints[side], self.endpoints[1 - side], flags, sequence,
                      self.sequences[1 - side] if flags & ACK else 0, payload)


class Traffic:
    def __init__(self, seed: int) -> None:
        self.random = Random(seed)
        self.last_ports: dict[str, int] = {}

    def allocate_endpoint(self, address: str) -> Endpoint:
        port = self.last_ports[address] = self.last_ports.get(address, 1023) + 1
        return address, port

    def choose_subscriber(self) -> str:
        index = int(SUBSCRIBER_COUNT * self.random.random() ** 2)
        return format_address(
            chain.AGGREGATE_PLAN_RANGE if index % 5 == 0 else chain.DEFAULT_PLAN_RANGE, index)

    def choose_server(self) -> Endpoint:
        return format_address(SERVER_RANGE, self.random.randrange(1000)), 8080

    def make_connection(self, address: str, server: Endpoint | None = None) -> Connection:
        return Connection(self.random, self.allocate_endpoint(address),
                          server or self.choose_server())

    def split_signature(self) -> tuple[bytes, bytes]:
        signature = self.random.choice(list(chain.SIGNATURES.values()))
        offset = self.random.randrange(1, len(signature))
        return signature[:offset], signature[offset:]

    def generate_handshake(self, connection: Connection) -> Packets:
        yield connection.make_segment(0, SYN)
        yield connection.make_segment(1, SYN | ACK)
        yield connection.make_segment(0, ACK)

    def generate_tcp_flow(self) -> Packets:
        connection = self.make_connection(self.choose_subscriber())
        yield from self.generate_handshake(connection)
        remainders = [b"", b""]
        for _ in range(int(5 * self.random.paretovariate(1.2))):
            side = self.random.randrange(2)
            head, tail = self.split_signature() if self.random.random() < 0.3 else (b"", b"")
            filler = self.random.randbytes(self.random.choice((8, 60, 300, 1200)))
            yield connection.make_segment(side, ACK, remainders[side] + filler + head)
            remainders[side] = tail

    def generate_udp_flow(self, address: str, packet_count: int) -> Packets:
        endpoints = self.allocate_endpoint(address), self.choose_server()
        for index in range(packet_count):
            # The first exchange fits every burst, so the attempt is answered.
            side = index if index < 2 else self.random.randrange(2)
            payload = self.random.randbytes(self.random.randrange(8, 1200))
            yield Packet(UDP, endpoints[side], endpoints[1 - side], payload=payload)

    def generate_subscriber_scan(self, address: str) -> Packets:
        for port in range(1, chain.SCAN_THRESHOLD + 10):
            connection = self.make_connection(address, (self.choose_server()[0], port))
            yield connection.make_segment(0, SYN)
            yield connection.make_segment(1, RST | ACK)

    def generate_remote_scan(self, address: str) -> Packets:
        # The last probe to reach the shard causes the block, whichever partition it comes from.
        for index in self.random.sample(range(2000), chain.SCAN_THRESHOLD):
            target = format_address(chain.POOL_RANGE, index), 23
            yield self.make_connection(address, target).make_segment(0, SYN)

    def generate_unanswered_attempt(self, address: str) -> Packets:
        yield self.make_connection(address).make_segment(0, SYN)

    def generate_flows(self, uses_timers: bool) -> Iterator[Packets]:
        for index in range(60_000):
            if index % 100 == 0:
                address = format_address(chain.DEFAULT_PLAN_RANGE, SUBSCRIBER_COUNT + index)
                yield self.generate_subscriber_scan(address)
                yield self.generate_remote_scan(format_address(SERVER_RANGE, 1000 + index))
            elif index % 100 == 1 and uses_timers:
                yield self.generate_udp_flow(format_address(chain.LIMITED_PLAN_RANGE, index), 200)
            elif index % 100 < 5 and uses_timers:
                address = format_address(chain.DEFAULT_PLAN_RANGE, SUBSCRIBER_COUNT + index)
                yield self.generate_unanswered_attempt(address)
            elif index % 4 == 0:
                yield self.generate_udp_flow(self.choose_subscriber(), self.random.randrange(2, 20))
            else:
                yield self.generate_tcp_flow()

    def interleave_flows(self, flows: Iterator[Packets], live_flow_count: int) -> Packets:
        live_flows = list(islice(flows, live_flow_count))
        while live_flows:
            index = self.random.randrange(len(live_flows))
            if packet := next(live_flows[index], None):
                yield packet
            else:
                live_flows[index:index + 1] = islice(flows, 1)


def make_frames(packets: Iterable[Packet], interval_ns: int) -> Iterator[Frame]:
    for index, packet in enumerate(packets):
        yield Frame(START_TIME_NS + index * interval_ns, encode_packet(packet))


def generate_mixed_traffic(seed: int, packet_count: int, uses_timers: bool = True,
                           live_flow_count: int = LIVE_FLOW_COUNT) -> list[Frame]:
    """Returns 10 s of traffic. Without `uses_timers`, no result depends on the stamp times."""
    traffic = Traffic(seed)
    flows = traffic.generate_flows(uses_timers)
    packets = list(islice(traffic.interleave_flows(flows, live_flow_count), packet_count))
    return list(make_frames(packets, 10 * NANOSECONDS_PER_SECOND // packet_count))
