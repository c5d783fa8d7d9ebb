"""Plays both routers of a gateway: sends full-size requests, answers them, and checks each one."""

import select
import socket
import struct
import threading
import time
from dataclasses import dataclass

from ..blackbox.chain import AGGREGATE_PLAN_RANGE, POOL_RANGE, format_address
from ..blackbox.packets import UDP, Endpoint, Packet, decode_packet, encode_packet, reverse_packet
from ..blackbox.router import INSIDE_HEADER, OUTSIDE_HEADER, SO_RCVBUFFORCE, VNI_OFFSET
from .cluster import GATEWAY_ENDPOINT, ROUTER_ENDPOINT
from .topology import MTU

SERVER = ("192.0.2.1", 4000)
INDEX_BYTE_COUNT = 4
PAYLOAD_BYTE_COUNT = MTU - 28
ACTIVE_SUBSCRIBER_COUNT = 24
NEW_SUBSCRIBERS_PER_SECOND = 10  # Each gives the collector an event.
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("qq")


@dataclass
class Transit:
    """One pass through the chain."""

    subscriber: Endpoint
    is_outbound: bool
    send_time: float
    receive_time: float | None = None


def make_payload(index: int) -> bytes:
    return index.to_bytes(INDEX_BYTE_COUNT) * (PAYLOAD_BYTE_COUNT // INDEX_BYTE_COUNT)


class Traffic:
    def __init__(self, requests_per_second: int) -> None:
        self.requests_per_second = requests_per_second
        self.transits: list[Transit] = []
        self.received_count = 0
        self.wall_clock_offset = time.time() - time.monotonic()
        self.errors: list[str] = []
        self.newest_subscriber = ""
        self.translations: dict[Endpoint, Endpoint] = {}
        self.last_indexes: dict[tuple[Endpoint, bool], int] = {}
        self.sends_requests = True
        self.gateway = GATEWAY_ENDPOINT
        self.stop_request = threading.Event()
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.bind(ROUTER_ENDPOINT)

    def exchange_packets(self) -> None:
        """Runs until `stop_request` is set."""
        start_time = time.monotonic()
        request_count = 0
        while not self.stop_request.is_set():
            delay = start_time + request_count / self.requests_per_second - time.monotonic()
            if select.select([self.socket], [], [], max(delay, 0))[0]:
                self.receive_packet()
                continue
            if self.sends_requests:
                self.send_request(request_count)
            request_count += 1

    def send_request(self, request_index: int) -> None:
        index = (request_index * NEW_SUBSCRIBERS_PER_SECOND // self.requests_per_second
                 + request_index % ACTIVE_SUBSCRIBER_COUNT)
        subscriber = format_address(AGGREGATE_PLAN_RANGE, index), 5000
        if (subscriber, True) not in self.last_indexes:
            self.last_indexes[subscriber, True] = self.last_indexes[subscriber, False] = -1
            self.newest_subscriber = subscriber[0]
        self.send_packet(subscriber, Packet(UDP, subscriber, SERVER))

    def send_packet(self, subscriber: Endpoint, packet: Packet) -> None:
        is_outbound = packet.source == subscriber
        data = encode_packet(packet._replace(payload=make_payload(len(self.transits))))
        self.transits.append(Transit(subscriber, is_outbound, time.monotonic()))
        self.socket.sendto((INSIDE_HEADER if is_outbound else OUTSIDE_HEADER) + data,
                           self.gateway)

    def receive_packet(self) -> None:
        frame, ancillary_data, _, _ = self.socket.recvmsg(65536, socket.CMSG_SPACE(TIMESPEC.size))
        data = frame[len(INSIDE_HEADER):]
        packet = decode_packet(data)
        index = int.from_bytes(packet.payload[:INDEX_BYTE_COUNT])
        transit = self.transits[index]
        if transit.receive_time is not None:
            self.errors.append(f"packet {index} left twice")
            return
        # The kernel's timestamp excludes the time that a burst waits for this thread.
        seconds, nanoseconds = TIMESPEC.unpack(ancillary_data[0][2])
        transit.receive_time = seconds + nanoseconds / 1e9 - self.wall_clock_offset
        flow = transit.subscriber, transit.is_outbound
        if self.last_indexes[flow] > index:
            self.errors.append(f"packet {index} left after packet {self.last_indexes[flow]}")
        self.last_indexes[flow] = index
        expected = Packet(UDP, SERVER, transit.subscriber, payload=make_payload(index))
        if transit.is_outbound:
            public = self.translations.setdefault(transit.subscriber, packet.source)
            expected = expected._replace(source=public, destination=SERVER)
            if not public[0].startswith(POOL_RANGE):
                self.errors.append(f"packet {index} left with the source {public}")
            self.send_packet(transit.subscriber, reverse_packet(expected))
        if data != encode_packet(expected) or frame[VNI_OFFSET] != 1 + transit.is_outbound:
            self.errors.append(f"packet {index} left changed, or on the wrong side")
        self.received_count += 1
