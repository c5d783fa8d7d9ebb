"""Linux clients and servers in a private namespace, whose packets pass a VXLAN gateway.

Both ends have the subscriber's address, and see their peer at the remote one. The path exchanges
the two addresses on the server's side, which changes no checksum.
"""

import ctypes
import fcntl
import heapq
import os
import random
import select
import socket
import struct
import subprocess
import time
import unittest
from itertools import count
from threading import Event, Thread

from ..blackbox.router import INSIDE_HEADER, OUTSIDE_HEADER, SO_RCVBUFFORCE

SUBSCRIBER_ADDRESS, REMOTE_ADDRESS = "100.64.0.1", "192.0.2.1"
SERVER_PORT = 80
CLONE_NEWNET = 0x4000_0000
TUNSETIFF, IFF_TUN_WITHOUT_PACKET_INFO = 0x4004_54ca, 0x1001
LINK_DELAY_SECONDS = 0.002
MTU_INTERVAL_SECONDS = 0.5


def enter_private_namespace(test: unittest.TestCase) -> int:
    """Returns the descriptor of the namespace's TUN device."""
    libc = ctypes.CDLL(None)
    original = test.enterContext(open("/proc/thread-self/ns/net"))
    if not os.path.exists("/dev/net/tun") or libc.unshare(CLONE_NEWNET) != 0:
        test.skipTest("the test needs a network namespace and /dev/net/tun")
    test.addCleanup(libc.setns, original.fileno(), CLONE_NEWNET)
    device = os.open("/dev/net/tun", os.O_RDWR)
    test.addCleanup(os.close, device)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"tun0", IFF_TUN_WITHOUT_PACKET_INFO))
    subprocess.run(["ip", "-batch", "-"], check=True, text=True, input=(
        "link set lo up\nlink set tun0 txqueuelen 10000 up\n"
        f"address add {SUBSCRIBER_ADDRESS} peer {REMOTE_ADDRESS} dev tun0\n"))
    return device


def set_ipv4_option(name: str, value: int) -> None:
    with open(f"/proc/sys/net/ipv4/{name}", "w") as file:
        file.write(str(value))


def exchange_addresses(packet: bytes) -> bytes:
    return packet[:12] + packet[16:20] + packet[12:16] + packet[20:]


def is_from_server(packet: bytes) -> bool:
    return int.from_bytes(packet[20:22]) == SERVER_PORT


def insert_checksum(data: bytes, offset: int) -> bytes:
    return data[:offset] + (-int.from_bytes(data) % 0xffff).to_bytes(2) + data[offset + 2:]


def make_fragmentation_needed(packet: bytes, mtu: int) -> bytes:
    """RFC 1191 section 4."""
    message = insert_checksum(struct.pack("!BB4xH", 3, 4, mtu) + packet[:28], 2)
    header = struct.pack("!HH4xBB2x", 0x4500, 20 + len(message), 64, socket.IPPROTO_ICMP)
    return insert_checksum(header + packet[16:20] + packet[12:16], 10) + message


class LossyPath:
    """The links before and behind the gateway each lose, reorder and duplicate packets."""

    def __init__(self, device: int, router: socket.socket, gateway: tuple[str, int]) -> None:
        self.device, self.router, self.gateway = device, router, gateway
        self.loss_rate = 0.0
        self.changes_mtu = False  # That of the link behind the gateway.
        self.mtu = 1500
        self.oversized_count = 0
        # By ports and sequence number, until the sender retransmits a shorter segment.
        self.refused_sizes: dict[bytes, int] = {}
        self.random = random.Random(1)
        self.serial_numbers = count()
        self.queue: list[tuple[float, int, bool, bytes]] = []  # True before the gateway.
        self.is_stopped = Event()
        router.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        self.thread = Thread(target=self.relay_packets)
        self.thread.start()

    def stop_relay(self) -> None:
        self.is_stopped.set()
        self.thread.join()

    def send_on_link(self, precedes_gateway: bool, packet: bytes) -> None:
        for _ in range(1 + (self.random.random() < self.loss_rate / 2)):
            is_reordered = self.random.random() < 2 * self.loss_rate
            delay = LINK_DELAY_SECONDS * (1 + is_reordered * 2 * self.random.random())
            if self.random.random() >= self.loss_rate:
                heapq.heappush(self.queue, (time.monotonic() + delay, next(self.serial_numbers),
                                            precedes_gateway, packet))

    def record_oversized_segment(self, packet: bytes) -> bool:
        """Returns False for a refused segment whose sender has not tried a shorter one since.

        Linux can defer the smaller retransmission until its next timeout. By then `route/flush`
        has erased its path MTU, so a link that always refused the segment would never deliver it.
        A gateway that drops the shorter segment must not benefit from this exemption.
        """
        is_new = self.refused_sizes.get(packet[20:28]) != len(packet)
        self.refused_sizes[packet[20:28]] = len(packet)
        return is_new

    def deliver_packet(self, precedes_gateway: bool, packet: bytes) -> None:
        """`packet` is as its sender wrote it, apart from the gateway's changes."""
        if precedes_gateway:
            self.router.sendto(OUTSIDE_HEADER + exchange_addresses(packet) if is_from_server(packet)
                               else INSIDE_HEADER + packet, self.gateway)
        elif len(packet) > self.mtu and self.record_oversized_segment(packet):
            self.oversized_count += 1
            os.write(self.device, make_fragmentation_needed(packet, self.mtu))
        else:
            os.write(self.device, exchange_addresses(packet))

    def relay_packets(self) -> None:
        mtu_change_time = 0.0
        while not self.is_stopped.is_set():
            now = time.monotonic()
            if self.changes_mtu and now > mtu_change_time:
                self.mtu = self.random.randrange(600, 1500)
                mtu_change_time = now + MTU_INTERVAL_SECONDS
                set_ipv4_option("route/flush", 1)
            while self.queue and self.queue[0][0] <= now:
                self.deliver_packet(*heapq.heappop(self.queue)[2:])
            readable = select.select([self.device, self.router.fileno()], [], [],
                                     self.queue[0][0] - now if self.queue else 0.05)[0]
            if self.device in readable:
                packet = os.read(self.device, 2048)
                if packet[0] == 0x45 and packet[9] == socket.IPPROTO_TCP:
                    if len(packet) < self.refused_sizes.get(packet[20:28], 0):
                        del self.refused_sizes[packet[20:28]]
                    self.send_on_link(True, packet)
            if self.router.fileno() in readable:
                packet = self.router.recv(2048)[len(INSIDE_HEADER):]
                self.send_on_link(
                    False, exchange_addresses(packet) if is_from_server(packet) else packet)
