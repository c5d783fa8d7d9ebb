"""A mock packet gateway: it reports sessions by RADIUS, and sends their subscribers' packets."""

import hashlib
import select
import socket
import struct
import time
from collections import deque
from collections.abc import Generator, Iterator
from itertools import count
from typing import NamedTuple

from ..blackbox.fixture import TIMEOUT_SECONDS
from ..blackbox.router import INSIDE_HEADER

SECRET = b"a shared secret"
START, STOP = 1, 2
RETRANSMIT_SECONDS = 0.5
PROBE_BYTES, MARKER_BYTES = 1400, 28
SERVER_ADDRESS = 0xc0000201
UDP_SEGMENT = 103  # Linux then sends several datagrams with one call.

Address = tuple[str, int]


class Session(NamedTuple):
    number: int
    address: int
    plan: int  # Its bucket admits this many probes, and two markers.
    start_seconds: int


class ProbeResult(NamedTuple):
    forwarded_count: int
    public_address: str
    public_port: int


# A script yields a RADIUS status type or None, for probes, and continues once that has its result.
Script = Generator[tuple[Session, int | None], ProbeResult, None]


def encode_request(session: Session, status_type: int, token: int) -> bytes:
    return encode_attributes([
        (40, status_type.to_bytes(4)), (44, b"%x" % session.number),
        (1, b"%d" % session.number), (8, session.address.to_bytes(4)),
        (11, b"plan-%d" % session.plan), (55, session.start_seconds.to_bytes(4)),
        (33, token.to_bytes(4))], token)


def encode_attributes(values: list[tuple[int, bytes]], token: int) -> bytes:
    """Returns a signed Accounting-Request."""
    attributes = b"".join(bytes((number, len(value) + 2)) + value for number, value in values)
    header = struct.pack("!BBH", 4, token % 256, 20 + len(attributes))
    return header + hashlib.md5(header + bytes(16) + attributes + SECRET).digest() + attributes


def encode_probe(session: Session, byte_count: int) -> bytes:
    """The NAT keeps the IP identification and the destination port, which name the session."""
    identification, port = divmod(session.number, 50_000)
    word_sum = 0x4500 + byte_count + identification + 0x8011 + session.address + SERVER_ADDRESS
    return INSIDE_HEADER + struct.pack(
        "!6H2I4H", 0x4500, byte_count, identification, 0x4000, 0x4011, -word_sum % 0xffff,
        session.address, SERVER_ADDRESS, 4000, 10_000 + port, byte_count - 20, 0
    ) + bytes(byte_count - MARKER_BYTES)


class AccessNetwork:
    def __init__(self, client: socket.socket, listeners: list[Address], router: socket.socket,
                 gateway: Address) -> None:
        self.client, self.listeners, self.router, self.gateway = client, listeners, router, gateway
        self.response_seconds: list[float] = []
        self.retransmission_count = 0
        self.tokens = count()
        self.requests: dict[int, tuple[Script, bytes, float]] = {}  # By Proxy-State.
        self.retransmissions: deque[tuple[float, int, int]] = deque()  # Time, token, attempt.
        self.probes: dict[int, tuple[Script, int]] = {}  # By session, with the forwarded count.
        for receiver in (client, router):
            receiver.setblocking(False)
            receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 25)

    def run_scripts(self, scripts: Iterator[Script], rate: int, max_active_count: int) -> None:
        """Starts `rate` scripts per second, and returns when all have ended."""
        start_time = progress_time = time.monotonic()
        started_count = 0
        script = next(scripts, None)
        while script or self.requests or self.probes:
            now = time.monotonic()
            while (script and started_count < (now - start_time) * rate
                   and len(self.requests) + len(self.probes) < max_active_count):
                self.resume_script(script)
                script, started_count, progress_time = next(scripts, None), started_count + 1, now
            assert now < progress_time + TIMEOUT_SECONDS, (
                f"{len(self.requests)} requests and {len(self.probes)} probes have no result")
            while self.retransmissions and self.retransmissions[0][0] <= now:
                self.send_request(*self.retransmissions.popleft()[1:])
            for receiver in select.select([self.client, self.router], [], [], 0.001)[0]:
                self.receive_datagrams(receiver)

    def resume_script(self, script: Script, result: ProbeResult | None = None) -> None:
        try:
            session, status_type = script.send(result) if result else next(script)
        except StopIteration:
            return
        if status_type:
            token = next(self.tokens)
            request = encode_request(session, status_type, token)
            self.requests[token] = script, request, time.monotonic()
            self.send_request(token, 0)
        else:
            self.probes[session.number] = script, 0
            probe = encode_probe(session, PROBE_BYTES)
            self.router.sendmsg([probe] * 4 + [encode_probe(session, MARKER_BYTES)],
                                [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", len(probe)))], 0,
                                self.gateway)

    def send_request(self, token: int, attempt: int) -> None:
        if token in self.requests:
            self.retransmission_count += attempt > 0
            self.client.sendto(self.requests[token][1],
                               self.listeners[(token + attempt) % len(self.listeners)])
            self.retransmissions.append((time.monotonic() + RETRANSMIT_SECONDS, token, attempt + 1))

    def receive_datagrams(self, receiver: socket.socket) -> None:
        # A response causes up to five packets, which must not overflow the other socket.
        handle_datagram, limit = ((self.handle_response, 16) if receiver is self.client
                                  else (self.handle_packet, 1024))
        for _ in range(limit):
            try:
                datagram = receiver.recv(2048)
            except BlockingIOError:
                return
            handle_datagram(datagram)

    def handle_response(self, response: bytes) -> None:
        if request := self.requests.pop(int.from_bytes(response[22:]), None):
            self.response_seconds.append(time.monotonic() - request[2])
            self.resume_script(request[0])

    def handle_packet(self, frame: bytes) -> None:
        byte_count, identification, source, source_port, port = struct.unpack_from(
            "!2xHH6x4s4xHH", frame, len(INSIDE_HEADER))
        number = identification * 50_000 + port - 10_000
        script, forwarded_count = self.probes.pop(number)
        if byte_count == PROBE_BYTES:
            self.probes[number] = script, forwarded_count + 1
        else:
            self.resume_script(script,
                               ProbeResult(forwarded_count, socket.inet_ntoa(source), source_port))
