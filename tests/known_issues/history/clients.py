"""Plays both routers of a Testbed's gateways, and records the arrival of each packet."""

import itertools
import random
import socket
import struct
import threading
import time

from .testbed import ROUTER

TCP, UDP = 6, 17
FIN, SYN, RST, ACK = 1, 2, 4, 16


def compute_checksum(data):
    total = int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF
    return 0xFFFF - total if total else 0


def pack_address(text):
    return socket.inet_pton(socket.AF_INET6 if ":" in text else socket.AF_INET, text)


def format_address(data):
    return socket.inet_ntop(socket.AF_INET6 if len(data) == 16 else socket.AF_INET, data)


def build_ip_packet(source, destination, protocol, body, identification=0, fragment_field=0x4000):
    if len(source) == 16:
        return struct.pack("!IHBB", 6 << 28, len(body), protocol, 64) + source + destination + body
    header = (
        struct.pack(
            "!BBHHHBBH", 0x45, 0, 20 + len(body), identification, fragment_field, 64, protocol, 0
        )
        + source
        + destination
    )
    return header[:10] + struct.pack("!H", compute_checksum(header)) + header[12:] + body


class Prober:
    """Sends single packets.

    A packet's index is in its UDP payload, or in its TCP window and IP identification.
    """

    def __init__(self, testbed):
        self.testbed = testbed
        self.receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.receiver.setsockopt(socket.SOL_SOCKET, 33, 256 << 20)  # SO_RCVBUFFORCE
        self.receiver.bind((ROUTER, 4789))
        self.sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.sender.bind((ROUTER, 0))
        self.counter = itertools.count(1)
        self.probes, self.callbacks, self.fragments = {}, {}, {}
        threading.Thread(target=self.receive_packets, daemon=True).start()

    def receive_packets(self):
        while True:
            frame = self.receiver.recv(2048)
            if frame[20:22] in (b"\x08\x00", b"\x86\xdd"):
                self.handle_packet(frame[6] == 2, frame[22:], time.time())

    def handle_packet(self, is_outbound, packet, now):
        if packet[0] >> 4 == 6:
            protocol, source, destination, body = (
                packet[6],
                packet[8:24],
                packet[24:40],
                packet[40:],
            )
        else:
            protocol, source, destination, body = (
                packet[9],
                packet[12:16],
                packet[16:20],
                packet[20:],
            )
            if fragment_field := int.from_bytes(packet[6:8], "big") & 0x3FFF:
                key = (source, destination, packet[4:6])
                parts = self.fragments.setdefault(key, {})
                parts[fragment_field] = body
                last = [field for field in parts if not field & 0x2000]
                body = b"".join(
                    parts[field] for field in sorted(parts, key=lambda field: field & 0x1FFF)
                )
                if not last or len(body) != last[0] * 8 + len(parts[last[0]]):
                    return
                del self.fragments[key]
        if protocol == UDP and body[8:13] == b"PROBE":
            index = int(body[13:23])
        elif protocol == TCP:
            index = (body[15] << 16) + int.from_bytes(packet[4:6], "big")
        else:
            index = None
        if index not in self.probes:
            return
        ports = struct.unpack("!HH", body[:4])
        arrival = {
            "time": now,
            "is_outbound": is_outbound,
            "source": (format_address(source), ports[0]),
            "destination": (format_address(destination), ports[1]),
            "payload_size": len(body) - (8 if protocol == UDP else 20),
            "is_valid": not compute_checksum(
                source + destination + struct.pack("!HH", protocol, len(body)) + body
            ),
        }
        self.probes[index]["arrivals"].append(arrival)
        if callback := self.callbacks.pop(index, None):
            callback(arrival)

    def send_probe(
        self,
        tag,
        is_outbound,
        source,
        destination,
        payload=b"",
        gateway=None,
        tcp=None,
        callback=None,
        fragment_gateways=None,
        is_reversed=False,
        **fields,
    ):
        """`tcp` is (flags, sequence, acknowledgement). `fragment_gateways` has one gateway for each
        fragment.
        """
        index = next(self.counter)
        addresses = pack_address(source[0]), pack_address(destination[0])
        if tcp:
            protocol, offset = TCP, 16
            body = struct.pack(
                "!HHIIBBHHH",
                source[1],
                destination[1],
                tcp[1],
                tcp[2],
                0x50,
                tcp[0],
                0xFF00 | index >> 16,
                0,
                0,
            )
        else:
            protocol, offset, payload = UDP, 6, b"PROBE%010d" % index + payload
            body = struct.pack("!HHHH", source[1], destination[1], 8 + len(payload), 0)
        body += payload
        checksum = compute_checksum(
            b"".join(addresses) + struct.pack("!HH", protocol, len(body)) + body
        )
        body = body[:offset] + struct.pack("!H", checksum or 0xFFFF) + body[offset + 2:]
        if fragment_gateways:
            step = (len(body) // len(fragment_gateways) + 8) // 8 * 8
            packets = [
                (
                    name,
                    build_ip_packet(
                        *addresses,
                        protocol,
                        body[start:start + step],
                        index & 0xFFFF,
                        start // 8 | (0x2000 if start + step < len(body) else 0),
                    ),
                )
                for name, start in zip(fragment_gateways, range(0, len(body), step))
            ][:: -1 if is_reversed else 1]
        else:
            packets = [
                (
                    gateway or random.choice(self.testbed.gateways),
                    build_ip_packet(*addresses, protocol, body, index & 0xFFFF),
                )
            ]
        probe = self.probes[index] = {
            "index": index,
            "tag": tag,
            "is_outbound": is_outbound,
            "source": source,
            "destination": destination,
            "gateways": sorted({name for name, _ in packets}),
            "size": sum(len(packet) for _, packet in packets),
            "payload_size": len(payload),
            "arrivals": [],
            **fields,
        }
        if callback:
            self.callbacks[index] = callback
        header = bytes.fromhex(
            f"08000000 00000{2 - is_outbound}00 02434b000000 020000000001 "
            + ("86dd" if ":" in source[0] else "0800")
        )
        probe["time"] = time.time()
        for name, packet in packets:
            self.sender.sendto(header + packet, (self.testbed.addresses[name], 4789))
        probe["sent_time"] = time.time()
        return probe

    def wait_for_arrival(self, probe, seconds=20):
        deadline = time.time() + seconds
        while not probe["arrivals"] and time.time() < deadline:
            time.sleep(0.01)
        return probe["arrivals"][0] if probe["arrivals"] else None
