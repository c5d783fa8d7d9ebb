"""A cluster with far more processes than CPUs."""

import os
import select
import socket
import time
from contextlib import suppress
from pathlib import Path

from ..blackbox.fixture import read_pids
from ..blackbox.packets import UDP, Packet
from .deployment import DeploymentTest

CONFIG = """cluster = {partitions = 816, store_nodes = 48}
network.subscriber_prefixes = ["100.64.0.0/10"]
function = [{type = "rate_limiter", instances = 24}, {type = "scan_detector", instances = 24}]
"""
PACKETS_PER_SECOND = 500
PACKET_COUNT = 20_000
DRAIN_SECONDS = 20
START_SECONDS = 600


class SaturationTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        config_path = self.directory / "chain.toml"
        config_path.write_text(CONFIG)
        self.addCleanup(self.run_command, "down", "--discard-state", expected_status=None)
        self.assertEqual(
            self.start_command("up", "up", "--config", config_path).wait(START_SECONDS), 0)
        self.start_gateway("--threads=1")
        # A stall ends with a burst of over 1,000 packets, which the default buffer cannot hold.
        self.router.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 25)
        # On two CPUs the start alone can take minutes.
        cpus = sorted(os.sched_getaffinity(0))[-2:]
        for pid in (*read_pids(self.cluster_directory).values(), self.gateway.pid):
            for path in Path(f"/proc/{pid}/task").glob("*"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(path.name), cpus)

    def count_packets_until(self, deadline: float) -> int:
        count = 0
        while select.select([self.router], [], [], max(deadline - time.monotonic(), 0))[0]:
            self.router.recv(65536)
            count += 1
        return count

    def test_gateway_forwards_a_low_rate_to_816_partitions_on_two_cpus(self) -> None:
        start_time = time.monotonic()
        count = 0
        for index in range(PACKET_COUNT):
            source = f"100.64.{index % 20}.{index // 20 % 250 + 1}"
            self.send_packet(Packet(UDP, (source, 5000), ("192.0.2.1", 4000)))
            count += self.count_packets_until(start_time + index / PACKETS_PER_SECOND)
        deadline = time.monotonic() + DRAIN_SECONDS
        while count < PACKET_COUNT and time.monotonic() < deadline:
            count += self.count_packets_until(min(time.monotonic() + 0.1, deadline))
        self.assertEqual(count, PACKET_COUNT)
