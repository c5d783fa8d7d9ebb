"""A mock packet gateway that keeps its own record of who sent each packet.

It reports sessions with FreeRADIUS's radclient, and loses, delays and repeats requests.
"""

import random
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import NamedTuple

from ..blackbox.packets import UDP, Packet, decode_packet, encode_packet
from ..blackbox.router import INSIDE_HEADER
from .access_network import SECRET, Address

SO_TIMESTAMP = 29
INTERIM_SECONDS = 2.5
PACKET_INTERVAL_SECONDS = 0.2


@dataclass
class Holding:
    imsi: str
    address_index: int
    stop_timestamp: int | None = None  # Of a Stop that a listener has answered.


@dataclass
class Device:
    index: int
    holding: Holding | None = None
    bearers: list[tuple[str, float]] = field(default_factory=list)  # The IDs and the starts.
    change_time: float = 0  # Of the next attach or detach.
    update_time: float = 0


class Departure(NamedTuple):
    time: float
    endpoint: Address
    holding: Holding


def format_ipv4_address(index: int) -> str:
    return f"100.64.0.{index + 1}"


def format_ipv6_prefix(index: int) -> str:
    return f"fd00:{index + 1:x}::"


class PacketGateway:
    def __init__(self, listeners: list[Address], router: socket.socket, gateway: Address,
                 device_count: int, seed: int) -> None:
        self.listeners, self.router, self.gateway = listeners, router, gateway
        self.random = random.Random(seed)
        self.devices = [Device(index) for index in range(device_count)]
        self.free_addresses = list(range(device_count + 2))
        self.holdings: list[Holding] = []
        self.senders: list[Holding] = []  # By packet number.
        self.departures: list[Departure] = []
        self.request_count = 0
        self.has_outage = False
        self.uses_nat64 = False
        self.is_running = True
        self.clients = ThreadPoolExecutor(8 * device_count)

    def run_traffic(self) -> None:
        """Returns once `is_running` is false, and every session has ended."""
        receiver = self.clients.submit(self.receive_packets)
        while self.is_running:
            for device in self.devices:
                self.advance_device(device)
            time.sleep(PACKET_INTERVAL_SECONDS)
        for device in self.devices:
            self.detach_device(device)
        self.clients.shutdown()
        receiver.result()

    def advance_device(self, device: Device) -> None:
        now = time.time()
        if now >= device.change_time:
            self.detach_device(device)
            # The address changes hands at once.
            self.assign_address(device, f"00101{len(self.holdings) % 1000:010}")
            self.start_bearer(device)
            device.change_time = now + self.random.uniform(2, 16)
            device.update_time = now + INTERIM_SECONDS
        elif now >= device.update_time:
            self.update_device(device)
            device.update_time = now + INTERIM_SECONDS
        assert device.holding
        self.senders.append(device.holding)
        index = device.holding.address_index
        source, server = ((f"{format_ipv6_prefix(index)}7", "64:ff9b::c000:201") if self.uses_nat64
                          else (format_ipv4_address(index), "192.0.2.1"))
        packet = Packet(UDP, (source, 4000), (server, 9),
                        payload=(len(self.senders) - 1).to_bytes(4))
        self.router.sendto(INSIDE_HEADER + encode_packet(packet), self.gateway)

    def assign_address(self, device: Device, imsi: str) -> None:
        index = self.free_addresses.pop(self.random.choice([-1, 0]))
        if device.holding:
            self.free_addresses.append(device.holding.address_index)
        device.holding = Holding(imsi, index)
        self.holdings.append(device.holding)

    def start_bearer(self, device: Device) -> None:
        # Every subscriber's sessions have the same IDs.
        device.bearers.append((str(len(device.bearers)), time.time()))
        self.send_request(device, "Start")

    def update_device(self, device: Device) -> None:
        assert device.holding
        imsi = device.holding.imsi
        has_moved = sum(holding.imsi == imsi for holding in self.holdings[-500:]) > 1
        if not has_moved and len(device.bearers) == 1 and self.random.random() < 0.05:
            self.assign_address(device, imsi)
        if len(device.bearers) > 1:
            self.send_request(device, "Stop")
            device.bearers.pop()
        self.send_request(device, "Interim-Update")
        if self.random.random() < 0.1:
            self.start_bearer(device)

    def detach_device(self, device: Device) -> None:
        while device.bearers:
            self.send_request(device, "Stop")
            device.bearers.pop()
        if device.holding:
            self.free_addresses.append(device.holding.address_index)
        device.holding = None

    def send_request(self, device: Device, status: str) -> None:
        """Reports the device's newest bearer."""
        assert device.holding
        holding, now = device.holding, int(time.time())
        session_id, start_time = device.bearers[-1]
        is_last_stop = status == "Stop" and len(device.bearers) == 1
        attributes = [
            f"Acct-Status-Type={status}", f'Acct-Session-Id="{session_id}"', "NAS-Identifier=pgw",
            f'3GPP-IMSI="{holding.imsi}"', f"Event-Timestamp={now}",
            f"Framed-IP-Address={format_ipv4_address(holding.address_index)}",
            f"Framed-IPv6-Prefix={format_ipv6_prefix(holding.address_index)}/64",
            *[f"Acct-Session-Time={now - int(start_time)}"] * (status != "Start"),
            *["3GPP-Session-Stop-Indicator=255"] * is_last_stop]

        def run_client(delay_seconds: float, listeners: list[Address]) -> None:
            time.sleep(delay_seconds)
            if any(subprocess.run(
                    ["radclient", "-r2", "-t1", "{}:{}".format(*listener), "acct", SECRET.decode()],
                    input=",".join(attributes), text=True, capture_output=True).returncode == 0
                   for listener in listeners):
                self.request_count += 1
                if is_last_stop:
                    holding.stop_timestamp = now

        # Of 20 requests, one is lost, one is late and one is repeated.
        choices: list[list[float]] = [[], [4.0], [0.0, 4.0]]
        delays = self.random.choice(choices + [[0.0]] * 17)
        for delay in [] if self.has_outage else delays:
            self.clients.submit(run_client, self.random.uniform(0, delay),
                                self.random.sample(self.listeners, len(self.listeners)))

    def receive_packets(self) -> None:
        """The kernel's timestamp is the time at which the packet has left the gateway."""
        self.router.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        self.router.settimeout(1)
        while True:
            try:
                frame, messages, _, _ = self.router.recvmsg(2048, 64)
            except TimeoutError:
                if self.is_running:
                    continue
                return
            seconds, microseconds = struct.unpack("qq", messages[0][2])
            packet = decode_packet(frame[len(INSIDE_HEADER):])
            if packet.protocol != UDP:  # An outdated restore suspends the allocation of blocks.
                continue
            self.departures.append(Departure(seconds + microseconds / 1e6, packet.source,
                                             self.senders[int.from_bytes(packet.payload)]))
