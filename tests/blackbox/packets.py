"""IPv4 TCP and UDP packets, and raw-IP pcap files."""

import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from socket import inet_aton, inet_ntoa
from sys import intern
from typing import NamedTuple

TCP, UDP = 6, 17
PROTOCOL_NAMES = {TCP: "TCP", UDP: "UDP"}
SYN, RST, ACK = 0x02, 0x04, 0x10
NANOSECONDS_PER_SECOND = 10**9

IP_HEADER = struct.Struct("!BBHHHBBH4s4s")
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
    protocol: int
    source: Endpoint
    destination: Endpoint
    flags: int = 0
    tcp_sequence: int = 0
    tcp_acknowledgement: int = 0
    payload: bytes = b""


def insert_checksum(data: bytes, offset: int, pseudo_header: bytes = b"") -> bytes:
    # RFC 1071: the one's complement sum of 16-bit words is the remainder modulo 0xFFFF.
    padded = pseudo_header + data + bytes(len(data) % 2)
    checksum = 0xFFFF - int.from_bytes(padded, "big") % 0xFFFF
    # RFC 768: only UDP, whose checksum is at offset 6, sends a zero checksum as 0xFFFF.
    if checksum == 0xFFFF and offset != 6:
        checksum = 0
    return data[:offset] + checksum.to_bytes(2, "big") + data[offset + 2:]


def encode_packet(packet: Packet) -> bytes:
    ports = packet.source[1], packet.destination[1]
    addresses = inet_aton(packet.source[0]), inet_aton(packet.destination[0])
    if packet.protocol == TCP:
        header = TCP_HEADER.pack(*ports, packet.tcp_sequence, packet.tcp_acknowledgement, 0x50,
                                 packet.flags, 65535, 0, 0)
    else:
        header = UDP_HEADER.pack(*ports, UDP_HEADER.size + len(packet.payload), 0)
    segment = header + packet.payload
    pseudo_header = struct.pack("!4s4sHH", *addresses, packet.protocol, len(segment))
    ip_header = IP_HEADER.pack(0x45, 0, IP_HEADER.size + len(segment), 0, 0x4000,
                               64, packet.protocol, 0, *addresses)
    return insert_checksum(ip_header, 10) + insert_checksum(
        segment, 16 if packet.protocol == TCP else 6, pseudo_header)


def decode_packet(data: bytes) -> Packet:
    *_, protocol, _, source, destination = IP_HEADER.unpack_from(data)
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
