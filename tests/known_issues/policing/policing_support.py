"""A local cluster with a VXLAN gateway on loopback, whose two routers are sockets of the script."""
import ipaddress
import json
import socket
import struct
import threading
import time

from . import testbed
from .testbed import Gateway, run_chainkeeper, write_file

INSIDE, OUTSIDE = 1, 2  # The VNIs.
NETWORK = """[cluster]
partitions = {partition_count}
[network]
subscriber_prefixes = ["100.64.0.0/10", "2001:db8::/32"]
"""


def embed_address(address):
    return str(ipaddress.ip_address("64:ff9b::") + int(ipaddress.ip_address(address)))


def write_config(functions, partition_count):
    return write_file("chain.toml", NETWORK.format(partition_count=partition_count) + functions)


def start_cluster(functions, partition_count=4):
    run_chainkeeper(f"up --config {write_config(functions, partition_count)}")


def reload_config(functions, partition_count=4):
    return run_chainkeeper(f"reload --config {write_config(functions, partition_count)}")


def start_gateway(flags="", port=4790, inside_mtu=1500, outside_mtu=1500):
    return Gateway(
        f"--mode vxlan --listen 127.0.0.1:{port} --name gateway-{port} --threads 1 "
        f"--inside-peer 127.0.0.2:4789 --inside-peer-mac {testbed.ROUTER_MAC} "
        f"--outside-peer 127.0.0.3:4789 --outside-peer-mac {testbed.ROUTER_MAC} "
        f"--inside-mtu {inside_mtu} --outside-mtu {outside_mtu} {flags}"
    )


def read_table(function, table):
    output = run_chainkeeper(f"state --function {function} --table {table} --json")
    return {row["key"]: row["value"] for row in map(json.loads, output.splitlines())}


class ParsedPacket:
    """The fields of an IP packet. `data` follows the IP header and any IPv6 Fragment header."""

    def __init__(self, raw, arrival_time=None):
        self.raw, self.arrival_time = raw, arrival_time
        if raw[0] >> 4 == 4:
            self.source, self.destination = socket.inet_ntoa(raw[12:16]), socket.inet_ntoa(
                raw[16:20]
            )
            self.protocol, self.data = raw[9], raw[(raw[0] & 15) * 4:]
            self.fragment_offset = (int.from_bytes(raw[6:8], "big") & 0x1FFF) * 8
        else:
            self.source, self.destination = (
                socket.inet_ntop(socket.AF_INET6, raw[offset:offset + 16]) for offset in (8, 24)
            )
            self.protocol, self.data, self.fragment_offset = raw[6], raw[40:], 0
            if self.protocol == 44:
                self.fragment_offset = int.from_bytes(self.data[2:4], "big") & 0xFFF8
                self.protocol, self.data = self.data[0], self.data[8:]
        ports = struct.unpack_from("!HH", self.data) if len(self.data) >= 4 else (0, 0)
        self.source_end, self.destination_end = (self.source, ports[0]), (
            self.destination,
            ports[1],
        )


class Routers:
    def __init__(self):
        self.sockets = {}
        self.received: dict[int, list[ParsedPacket]] = {INSIDE: [], OUTSIDE: []}
        for side, address in ((INSIDE, "127.0.0.2"), (OUTSIDE, "127.0.0.3")):
            self.sockets[side] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            self.sockets[side].setsockopt(socket.SOL_SOCKET, testbed.SO_RCVBUFFORCE, 128 << 20)
            self.sockets[side].bind((address, 4789))
            threading.Thread(target=self.receive_packets, args=(side,), daemon=True).start()

    def receive_packets(self, side):
        while True:
            packet = ParsedPacket(self.sockets[side].recv(65536)[22:], time.monotonic())
            self.received[side].append(packet)

    def send_packet(self, side, packet, port=4790):
        ether_type = 0x0800 if packet[0] >> 4 == 4 else 0x86DD
        header = struct.pack(
            "!II6s6sH", 1 << 27, side << 8, b"\2\0\0\0\0\2", b"\2\0\0\0\0\1", ether_type
        )
        self.sockets[side].sendto(header + packet, ("127.0.0.1", port))

    def forward_packet(self, side, packet, egress_side=None, timeout=2):
        """Sends `packet`, and returns the next one that leaves the gateway on the other side, or
        None.
        """
        received = self.received[egress_side or INSIDE + OUTSIDE - side]
        count, deadline = len(received), time.monotonic() + timeout
        self.send_packet(side, packet)
        while len(received) == count and time.monotonic() < deadline:
            time.sleep(0.002)
        return received[count] if len(received) > count else None


def sleep_until(deadline):
    time.sleep(max(0, deadline - time.monotonic()))
