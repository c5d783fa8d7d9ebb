"""Checks what clients send and receive through two gateways, under faults, against the promises of
the rate limiter. CHAINKEEPER_FAULT_ROUNDS repeats the faults, and CHAINKEEPER_SEED orders them.
"""

import os
import random
import select
import socket
import struct
import subprocess
import time
from bisect import bisect_left
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from signal import SIGCONT, SIGKILL
from threading import Event

from ..blackbox.fixture import SEED, wait_until
from ..blackbox.packets import UDP, Packet, encode_packet
from ..blackbox.router import INSIDE_HEADER, SO_RCVBUFFORCE
from .deployment import DeploymentTest

ROUND_COUNT = int(os.environ.get("CHAINKEEPER_FAULT_ROUNDS", 1))
PAUSE_SECONDS, RECOVERY_SECONDS, DRAIN_SECONDS = 2, 1, 30
PACKET_BYTES = 1000
SERVER = ("192.0.2.1", 4000)
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("qq")
TRAILER = struct.Struct("!HI")  # The indexes of the sender and of its packet.
# While DELAY_PATH exists, a process is descheduled just before some reads of its sockets.
READ_DELAY_SOURCE = b"""
#include <sys/syscall.h>
#include <unistd.h>
long recvmsg(int descriptor, void* header, int flags) {
  static unsigned count;
  if (++count % 8 == 0 && access(DELAY_PATH, F_OK) == 0) usleep(30000);
  return syscall(SYS_recvmsg, descriptor, header, flags);
}
"""


@dataclass
class Sender:
    """Offers `load` times the rate of one bucket, in bursts of at most a fifth of its burst."""

    name: str
    bytes_per_second: int
    burst: int
    load: float
    gateway_indexes: tuple[int, ...]
    is_aggregate: bool = False
    # If not 0, it lets its bucket fill this often, so that more intervals can exceed the bound.
    cycle_seconds: float = 0
    due_time: float = 0
    send_times: list[float] = field(default_factory=list)
    receive_times: dict[int, float] = field(default_factory=dict)

    def format_plan(self, index: int) -> str:
        prefix = "aggregate_" if self.is_aggregate else ""
        return (f'[[function.plan]]\nprefixes = ["100.64.{index}.0/24"]\n'
                f'{prefix}rate = "{8 * self.bytes_per_second}bit/s"\n'
                f'{prefix}burst = {self.burst}\n')

    def measure_passed_burst(self) -> float:
        """Returns the most bytes beyond rate * T that were sent and received within any T."""
        passed = sorted((receive_time, self.send_times[index])
                        for index, receive_time in self.receive_times.items())
        start_times = sorted(send_time for _, send_time in passed)
        # For each start, the bytes that have passed since, plus the tokens up to that start.
        totals = [start * self.bytes_per_second for start in start_times]
        burst = 0.0
        for receive_time, send_time in passed:
            count = bisect_left(start_times, send_time) + 1
            totals[:count] = [total + PACKET_BYTES for total in totals[:count]]
            burst = max(burst, max(totals[:count]) - receive_time * self.bytes_per_second)
        return burst


def make_senders() -> list[Sender]:
    limits = {"subscriber": (25_000, 10_000), "small aggregate": (50_000, 30_000),
              "large aggregate": (200_000, 340_000)}
    cyclic = [Sender(f"subscriber with a cycle of {seconds} s", 25_000, 5000, 2, (0,),
                     cycle_seconds=seconds) for seconds in (2.3, 3.1, 3.7, 4.3)]
    return [Sender(f"{name} at {load:.0%} through gateways {gateways}", rate, burst, load, gateways,
                   is_aggregate=name != "subscriber")
            for name, (rate, burst) in limits.items() for load in (0.85, 2)
            for gateways in (((0,), (0, 1)) if name == "subscriber" else ((0, 1),))] + cyclic


class PolicingRecordTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.senders = make_senders()
        config_path = self.directory / "chain.toml"
        config_path.write_text(
            'cluster.partitions = 4\nnetwork.subscriber_prefixes = ["100.64.0.0/10"]\n'
            '[[function]]\ntype = "rate_limiter"\ninstances = 3\n'
            + "".join(sender.format_plan(index) for index, sender in enumerate(self.senders)))
        self.start_etcd(self.reserve_etcd_urls())
        self.delay_path, library_path = self.directory / "delay", self.directory / "delay.so"
        subprocess.run(["clang-16", "-shared", "-fPIC", f'-DDELAY_PATH="{self.delay_path}"', "-xc",
                        "-", "-o", library_path], input=READ_DELAY_SOURCE, check=True)
        self.environment["LD_PRELOAD"] = str(library_path)
        self.initialize_cluster(config_path, 3)
        self.routes = []
        for index in range(2):
            self.start_gateway("--threads=2")
            self.forward_packet(Packet(UDP, ("100.65.0.1", 5000), SERVER))
            (self.directory / "gateway.log").rename(self.directory / f"gateway-{index}.log")
            self.pids[f"gateway:{index}"] = self.gateway.pid
            self.router.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            self.router.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
            self.routes.append((self.router, self.gateway_address))
        self.wait_for_status(lambda status: status["health"] == "healthy", "it was healthy")
        self.start_time = time.time()
        self.is_sending, self.stop_request = True, Event()

    def get_time(self) -> float:
        return time.time() - self.start_time

    def exchange_packets(self) -> None:
        choices = random.Random(SEED)
        while not self.stop_request.is_set():
            index, sender = min(enumerate(self.senders), key=lambda entry: entry[1].due_time)
            timeout = max(sender.due_time - self.get_time(), 0) if self.is_sending else 0.05
            if ready := select.select([router for router, _ in self.routes], [], [], timeout)[0]:
                self.receive_packet(ready[0])
            elif self.is_sending:
                self.send_next_packet(index, sender, choices)

    def send_next_packet(self, index: int, sender: Sender, choices: random.Random) -> None:
        host = choices.randrange(16) if sender.is_aggregate else 0
        payload = TRAILER.pack(index, len(sender.send_times)).rjust(PACKET_BYTES - 28)
        frame = INSIDE_HEADER + encode_packet(
            Packet(UDP, (f"100.64.{index}.{host}", 5000), SERVER, payload=payload))
        router, address = self.routes[choices.choice(sender.gateway_indexes)]
        sender.send_times.append(self.get_time())
        router.sendto(frame, address)
        # A sender that was descheduled catches up by only a small part of the burst.
        rate = sender.load * sender.bytes_per_second
        earliest_time = self.get_time() - (sender.burst / 5 - PACKET_BYTES) / rate
        sender.due_time = max(sender.due_time, earliest_time) + PACKET_BYTES / rate
        if sender.cycle_seconds and sender.due_time % sender.cycle_seconds < 0.1:
            sender.due_time += 2 * sender.burst / sender.bytes_per_second

    def receive_packet(self, router: socket.socket) -> None:
        frame, ancillary_data, _, _ = router.recvmsg(65536, socket.CMSG_SPACE(TIMESPEC.size))
        sender_index, index = TRAILER.unpack(frame[-TRAILER.size:])
        receive_times = self.senders[sender_index].receive_times
        self.assertNotIn(index, receive_times, "a packet left twice")
        seconds, nanoseconds = TIMESPEC.unpack(ancillary_data[0][2])
        receive_times[index] = seconds - self.start_time + nanoseconds / 1e9

    def inject_faults(self) -> None:
        choices = random.Random(SEED)
        stores = [f"store:{index}" for index in range(3)]
        for _ in range(ROUND_COUNT):
            time.sleep(RECOVERY_SECONDS)
            self.delay_path.touch()
            time.sleep(RECOVERY_SECONDS / 2)
            self.delay_path.unlink()
            targets = [["gateway:0"], ["gateway:1"], [f"store:{choices.randrange(3)}"],
                       stores, [f"instance:{index}" for index in range(3)]]
            choices.shuffle(targets)
            for names in targets:
                time.sleep(RECOVERY_SECONDS)
                self.pause_processes(*names)
                time.sleep(PAUSE_SECONDS)
                self.send_signal(SIGCONT, *names)
        time.sleep(RECOVERY_SECONDS)
        self.send_signal(SIGKILL, "instance:0", "store:0")
        time.sleep(RECOVERY_SECONDS)

    def test_faults_keep_the_bound_and_cost_conforming_senders_nothing(self) -> None:
        conforming = [sender for sender in self.senders if sender.load < 1]
        with ThreadPoolExecutor(1) as executor:
            exchange = executor.submit(self.exchange_packets)
            try:
                self.inject_faults()
                self.is_sending = False
                deadline = time.monotonic() + DRAIN_SECONDS
                wait_until(lambda: time.monotonic() > deadline or all(
                    len(sender.send_times) == len(sender.receive_times) for sender in conforming),
                    "the last packets left")
            finally:
                self.stop_request.set()
            exchange.result()

        for sender in self.senders:
            sent_count, passed_count = len(sender.send_times), len(sender.receive_times)
            burst = sender.measure_passed_burst()
            print(f"{sender.name}: {passed_count} of {sent_count} passed; "
                  f"a burst of {burst:.0f} of {sender.burst} bytes")
            with self.subTest(sender.name):
                self.assertLessEqual(burst, sender.burst)
                if sender.load < 1:
                    self.assertEqual(passed_count, sent_count)
                else:
                    self.assertLess(passed_count, sent_count)
                    self.assertGreater(burst, sender.burst / 2)
