"""Overload: memory is bounded, drops precede the stamp and are counted, and traffic recovers."""

import json
import time
from pathlib import Path
from signal import SIGCONT

from ..blackbox.chain import Chain
from ..blackbox.fixture import SEED, ClusterTest
from ..blackbox.packets import UDP, Packet
from ..blackbox.record import Json
from ..blackbox.traffic import Packets, Traffic, make_frames

MEBIBYTE = 2**20


def generate_uploads(packet_count: int) -> Packets:
    traffic = Traffic(SEED)
    flows = [(traffic.allocate_endpoint(traffic.choose_subscriber()), traffic.choose_server())
             for _ in range(500)]
    for _ in range(packet_count):
        yield Packet(UDP, *traffic.random.choice(flows), payload=traffic.random.randbytes(1400))


def count_refused_packets(status: Json) -> int:
    return sum(node.get("refused_packets", 0) for node in status["nodes"])


def has_changed_leaders(status: Json) -> bool:
    """A leader that takes over a full window replays it. Otherwise 3 nodes lead 8 partitions."""
    leaders = [partition["leader"] for partition in status["partitions"]]
    return any(node["replayed_packets"] > 0 or leaders.count(node["name"]) > 3
               for node in status["nodes"] if node["role"] == "store")


class OverloadTest(ClusterTest):
    def test_full_windows_bound_memory_until_the_chain_recovers(self) -> None:
        self.check_full_windows([])

    def test_leader_changes_with_full_windows_bound_memory(self) -> None:
        self.check_full_windows(2 * ["store:0", "store:1", "store:2"])

    def check_full_windows(self, paused_stores: list[str]) -> None:
        # The quarantine of freed blocks, 256 MiB by default, would count as resident growth.
        self.add_sanitizer_option("quarantine_size_mb=1")
        # A paused function is an overload on any machine: 140 MB wait for 8 windows of 1 MiB.
        chain = Chain(partition_count=8, instance_count=1, window="1MiB", has_live_clock=True)
        self.start_cluster(chain, make_frames(generate_uploads(100_000), 1000))
        initial_byte_counts = self.read_peak_memory()
        self.start_replay(30_000)
        self.wait_for_egress()
        self.pause_processes("ids:0")
        self.wait_for_status(
            lambda status: count_refused_packets(status) > 0 and all(
                partition.get("window_bytes", 0) >= MEBIBYTE for partition in status["partitions"]),
            "every window was full")
        time.sleep(3)  # The rest of the capture becomes due.
        for name in paused_stores:
            self.pause_processes(name)
            self.wait_for_status(
                lambda status: all(partition.get("leader") not in (None, name)
                                   for partition in status["partitions"]),
                f"{name} led no partition")
            self.send_signal(SIGCONT, name)
        byte_counts = self.read_peak_memory()
        status = self.wait_for_partition_leaders()
        for partition in status["partitions"]:
            self.assertLess(partition["window_bytes"], 1.1 * MEBIBYTE)
        # A store node needs about 2.5 MiB more for each partition that it leads. That is at most 3
        # of them without an election, and up to all 8 with elections.
        for name, byte_count in byte_counts.items():
            max_mebibytes = 56 if name.startswith("store:") and has_changed_leaders(status) else 40
            self.assertLess(byte_count - initial_byte_counts[name], max_mebibytes * MEBIBYTE, name)

        self.send_signal(SIGCONT, "ids:0")
        self.finish_replay()
        self.wait_for_status(lambda status: status["health"] == "healthy", "it was healthy")

    def test_open_loop_excess_is_counted(self) -> None:
        packets_per_second = 20_000_000  # More than one generator thread can send.
        summary = json.loads(self.run_command(
            "bench", "--flows", 2000, "--rate", packets_per_second, "--duration", "1s", "--threads",
            1, "--store-nodes", 3, "--instances", 1, "--seed", SEED, "--json").splitlines()[-1])
        packets = summary["packets"]
        self.assertTrue(summary["verified"])
        self.assertGreater(packets["lost_before_stamp"], 0)
        self.assertEqual(packets["stamped"], packets["forwarded"] + packets["dropped"])
        self.assertAlmostEqual(packets["stamped"] + packets["lost_before_stamp"],
                               packets_per_second, delta=packets_per_second / 100)

    def test_fault_hits_withheld_commits_although_the_windows_are_full(self) -> None:
        self.write_input(Chain(partition_count=2, instance_count=1, window="1MiB"),
                         make_frames(generate_uploads(5000), 1000))
        path = self.directory / "faults.toml"
        path.write_text("""fault = [
          {at = 0, action = "withhold_commits", target = "store", duration = "6s"},
          {at = 0.8, action = "restart", target = "nat:0"}]""")
        summary = self.run_capture("--faults", path)
        self.check_record()
        self.assertGreater(summary["replayed_packets"], 1000)

    def read_peak_memory(self) -> dict[str, int]:
        """Returns the peak resident bytes of each store node and instance."""
        statuses = {name: Path(f"/proc/{pid}/status").read_text()
                    for name, pid in self.pids.items() if ":" in name}
        return {name: 1024 * int(text.split("VmHWM:")[1].split()[0])
                for name, text in statuses.items()}
