"""TCP, UDP and ICMP over IPv4 and IPv6, fragments, and raw-IP pcap files."""

import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from socket import AF_INET, AF_INET6, inet_ntoa, inet_pton
from sys import intern
from typing import NamedTuple

ICMP, TCP, UDP, IPV6_FRAGMENT, ICMPV6 = 1, 6, 17, 44, 58
PROTOCOL_NAMES = {ICMP: "ICMP", TCP: "TCP", UDP: "UDP"}
FIN, SYN, RST, ACK = 0x01, 0x02, 0x04, 0x10
DONT_FRAGMENT = 0x4000
NANOSECONDS_PER_SECOND = 10**9

IP_HEADER = struct.Struct("!BBHHHBBH4s4s")
IPV6_HEADER = struct.Struct("!IHBB16s16s")
IPV6_FRAGMENT_HEADER = struct.Struct("!BxHI")
ICMP_HEADER = struct.Struct("!BBHHH")
TCP_HEADER = struct.Struct("!HHIIBBHHH")
UDP_HEADER = struct.Struct("!HHHH")
FILE_HEADER = struct.Struct("<IHHiIII")
FRAME_HEADER = struct.Struct("<IIII")
NANOSECOND_MAGIC = 0xA1B23C4D
TIME_UNITS_NS = {NANOSECOND_MAGIC: 1, 0xA1B2C3D4: 1000}
LINK_TYPE_RAW = 101

Endpoint = tuple[str, int]


class Frame(NamedTuple):
    time_ns: int
    data: bytes


class Packet(NamedTuple):
    """An ICMP packet is an echo: the client's port is the identifier, and the server's is 0."""

    protocol: int
    source: Endpoint
    destination: Endpoint
    flags: int = 0
    tcp_sequence: int = 0
    tcp_acknowledgement: int = 0
    payload: bytes = b""
    identification: int = 0  # Only fragments have one.


def is_ipv6(address: str) -> bool:
    return ":" in address


def reverse_packet(packet: Packet) -> Packet:
    return packet._replace(source=packet.destination, destination=packet.source)


def insert_checksum(data: bytes, offset: int, pseudo_header: bytes = b"") -> bytes:
    # RFC 1071: the one's complement sum of 16-bit words is the remainder modulo 0xFFFF.
    padded = pseudo_header + data + bytes(len(data) % 2)
    checksum = 0xFFFF - int.from_bytes(padded, "big") % 0xFFFF
    # RFC 768: only UDP, whose checksum is at offset 6, sends a zero checksum as 0xFFFF.
    if checksum == 0xFFFF and offset != 6:
        checksum = 0
    return data[:offset] + checksum.to_bytes(2, "big") + data[offset + 2:]


def encode_addresses(packet: Packet) -> tuple[bytes, bytes]:
    family = AF_INET6 if is_ipv6(packet.source[0]) else AF_INET
    return inet_pton(family, packet.source[0]), inet_pton(family, packet.destination[0])


def get_protocol_number(packet: Packet) -> int:
    return ICMPV6 if packet.protocol == ICMP and is_ipv6(packet.source[0]) else packet.protocol


def insert_transport_checksum(packet: Packet, segment: bytes) -> bytes:
    protocol = get_protocol_number(packet)
    # The wider fields of the IPv6 pseudo-header have the same sum.
    pseudo_header = b"".join(encode_addresses(packet)) + struct.pack("!HH", protocol, len(segment))
    return insert_checksum(segment, {ICMP: 2, TCP: 16, UDP: 6}[packet.protocol],
                           b"" if protocol == ICMP else pseudo_header)


def encode_segment(packet: Packet) -> bytes:
    ports = packet.source[1], packet.destination[1]
    if packet.protocol == TCP:
        header = TCP_HEADER.pack(*ports, packet.tcp_sequence, packet.tcp_acknowledgement, 0x50,
                                 packet.flags, 65535, 0, 0)
    elif packet.protocol == UDP:
        header = UDP_HEADER.pack(*ports, UDP_HEADER.size + len(packet.payload), 0)
    else:
        request_type, reply_type = (128, 129) if is_ipv6(packet.source[0]) else (8, 0)
        header = ICMP_HEADER.pack(request_type if ports[0] else reply_type, 0, 0, max(ports), 1)
    return insert_transport_checksum(packet, header + packet.payload)


def prepend_ip_header(packet: Packet, data: bytes, fragment_field: int = DONT_FRAGMENT) -> bytes:
    protocol, addresses = get_protocol_number(packet), encode_addresses(packet)
    if is_ipv6(packet.source[0]):
        return IPV6_HEADER.pack(6 << 28, len(data), protocol, 64, *addresses) + data
    return insert_checksum(IP_HEADER.pack(
        0x45, 0, IP_HEADER.size + len(data), packet.identification, fragment_field, 64, protocol,
        0, *addresses), 10) + data


def encode_packet(packet: Packet) -> bytes:
    return prepend_ip_header(packet, encode_segment(packet))


def encode_fragment(packet: Packet, offset: int, byte_count: int) -> bytes:
    segment = encode_segment(packet)
    data, has_more = segment[offset:offset + byte_count], offset + byte_count < len(segment)
    if not is_ipv6(packet.source[0]):
        return prepend_ip_header(packet, data, has_more << 13 | offset // 8)
    header = IPV6_FRAGMENT_HEADER.pack(get_protocol_number(packet), offset | has_more,
                                       packet.identification)
    return prepend_ip_header(packet._replace(protocol=IPV6_FRAGMENT), header + data)


class IcmpError(NamedTuple):
    type: int
    code: int
    mtu: int = 0
    router: str | None = None  # The sender, unless that is the quoted packet's destination.
    quoted_byte_count: int | None = None

    def encode_reply(self, reply: Packet) -> bytes:
        """Returns the error that is sent instead of `reply`. It quotes the reverse of `reply`."""
        outer = Packet(ICMP, (self.router or reply.source[0], 0), reply.destination)
        message = (ICMP_HEADER.pack(self.type, self.code, 0, 0, self.mtu)
                   + encode_packet(reverse_packet(reply))[:self.quoted_byte_count])
        return prepend_ip_header(outer, insert_transport_checksum(outer, message))


def decode_packet(data: bytes) -> Packet:
    """Accepts only IPv4 without options."""
    *_, protocol, _, source, destination = IP_HEADER.unpack_from(data)
    if protocol == ICMP:
        icmp_type, _, _, identifier, _ = ICMP_HEADER.unpack_from(data, IP_HEADER.size)
        ports = (identifier, 0) if icmp_type else (0, identifier)
        return Packet(ICMP, (inet_ntoa(source), ports[0]), (inet_ntoa(destination), ports[1]),
                      payload=data[IP_HEADER.size + ICMP_HEADER.size:])
    header = TCP_HEADER if protocol == TCP else UDP_HEADER
    fields = header.unpack_from(data, IP_HEADER.size)
    tcp_fields = (fields[5], fields[2], fields[3]) if protocol == TCP else (0, 0, 0)
    return Packet(protocol, (intern(inet_ntoa(source)), fields[0]),
                  (intern(inet_ntoa(destination)), fields[1]), *tcp_fields,
                  data[IP_HEADER.size + header.size:])


def write_capture(path: Path, frames: Iterable[Frame]) -> None:
    with path.open("wb") as file:
        file.write(FILE_HEADER.pack(NANOSECOND_MAGIC, 2, 4, 0, 0, 65535, LINK_TYPE_RAW))
        for time_ns, data in frames:
            seconds, nanoseconds = divmod(time_ns, NANOSECONDS_PER_SECOND)
            file.write(FRAME_HEADER.pack(seconds, nanoseconds, len(data), len(data)) + data)


def read_capture(path: Path) -> Iterator[Frame]:
    with path.open("rb") as file:
        magic, *_, link_type = FILE_HEADER.unpack(file.read(FILE_HEADER.size))
        if magic not in TIME_UNITS_NS or link_type != LINK_TYPE_RAW:
            raise ValueError(f"{path}: expected a little-endian pcap of raw IP")
        while header := file.read(FRAME_HEADER.size):
            seconds, fraction, byte_count, _ = FRAME_HEADER.unpack(header)
            time_ns = seconds * NANOSECONDS_PER_SECOND + fraction * TIME_UNITS_NS[magic]
            yield Frame(time_ns, file.read(byte_count))
