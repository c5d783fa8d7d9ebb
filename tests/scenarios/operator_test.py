"""The operator's three scenarios. Each asserts that its condition arose, and prints its figures."""

import os
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import accumulate
from pathlib import Path

from ..blackbox.chain import DEFAULT_PLAN_RANGE, Chain, format_address
from ..blackbox.fixture import ROOT_DIRECTORY, SEED, ProductTest, read_pids, wait_until
from ..blackbox.packets import ACK, SYN
from ..blackbox.record import Json
from ..blackbox.traffic import SERVER_RANGE, Connection, Packets, Traffic, make_frames

FAULT_DIRECTORY = ROOT_DIRECTORY / "examples/faults"
PARTITION_COUNT = 80  # A multiple of 20 and of 5, so that instances get equal shares.
SUBSCRIBERS = [format_address(DEFAULT_PLAN_RANGE, index) for index in range(4000)]

# Each capture is shorter than the scan detector's attempt timeout.
INTERVAL_NS = 1000
MIN_NICENESS = -20


@contextmanager
def raise_priority() -> Iterator[None]:
    """Processes that start in this context precede other work, if this process may raise them."""
    niceness = os.getpriority(os.PRIO_PROCESS, 0)
    with suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, MIN_NICENESS)
    try:
        yield
    finally:
        os.setpriority(os.PRIO_PROCESS, 0, niceness)


def generate_inbound_attempts(attempt_count: int) -> Packets:
    """Sources follow a Zipf law. The replayer holds none of these packets for an outcome."""
    traffic = Traffic(SEED)
    sources = [format_address(SERVER_RANGE, index) for index in range(10_000)]
    weights = list(accumulate(rank ** -1.3 for rank in range(1, len(sources) + 1)))
    for index, source in enumerate(
            traffic.random.choices(sources, cum_weights=weights, k=attempt_count)):
        client = source, 1024 + index // len(SUBSCRIBERS)
        connection = Connection(traffic.random, client, (SUBSCRIBERS[index % len(SUBSCRIBERS)], 80))
        yield connection.make_segment(0, SYN)
        yield connection.make_segment(1, SYN | ACK)


def generate_split_signatures(round_count: int) -> Packets:
    """Each segment completes a signature that its predecessor began.

    The last round follows a handshake of each subscriber. The replayer holds a SYN-ACK, and the
    rest of its partition, until the SYN has left: that is, until commits resume after the move.
    """
    traffic = Traffic(SEED)
    connections = [traffic.make_connection(address) for address in SUBSCRIBERS]
    for packets in zip(*map(traffic.generate_handshake, connections)):
        yield from packets
    remainders = [b""] * len(connections)
    for round_index in range(round_count):
        if round_index == round_count - 1:
            barriers = [traffic.make_connection(address) for address in SUBSCRIBERS]
            for packets in zip(*map(traffic.generate_handshake, barriers)):
                yield from packets
        for index, connection in enumerate(connections):
            head, tail = traffic.split_signature() if round_index >= round_count - 3 else (b"", b"")
            yield connection.make_segment(0, ACK, remainders[index] + b"filler" + head)
            remainders[index] = tail


class OperatorTest(ProductTest):
    def test_hot_keys(self) -> None:
        attempt_count = 300_000
        self.write_input(Chain(("scan_detector",), PARTITION_COUNT, instance_count=20),
                         make_frames(generate_inbound_attempts(attempt_count), INTERVAL_NS))
        summary = self.run_capture("--max-skew", "1s")
        record = self.check_record()

        sources = record.get_table("scan_detector", "sources")
        hot_count = max(source["attempts"] for source in sources.values())
        self.assertGreater(hot_count, attempt_count / 4)
        self.assertEqual(len({row.partition for row in record.rows}), PARTITION_COUNT)
        self.assertEqual(
            sum(name.startswith("scan_detector:") for name in read_pids(self.output_directory)), 20)
        self.assertGreaterEqual(summary["shared_operations"], 2 * attempt_count)
        print(f"\n20 instances, {summary['shared_operations']} shared operations at "
              f"{summary['shared_operations'] / summary['duration_seconds']:.0f} operations/s. The "
              f"hottest key has {hot_count / attempt_count:.0%} of them. The counts of all "
              f"{len(sources)} sources are exact.")

    def test_scale_out(self) -> None:
        self.write_input(Chain(partition_count=PARTITION_COUNT, instance_count=4),
                         make_frames(generate_split_signatures(round_count=94), INTERVAL_NS))
        # The moves must end within the 15 s without commits. An instance that waits for a CPU
        # counts as failed or slow, and then gets no partition for up to 32 s.
        with raise_priority():
            process = self.start_run("--faults", FAULT_DIRECTORY / "scale-out.toml")
        self.attach_to_run()
        moved_partitions: list[Json] = []

        def has_moved(status: Json) -> bool:
            moved_partitions[:] = [
                partition for partition in status["partitions"]
                if partition.get("instances", {}).get("ids", {}).get("active") == "ids:4"]
            return len(moved_partitions) == PARTITION_COUNT // 5

        self.wait_for_status(has_moved, "the new instance had 20% of the partitions")
        in_flight_count = sum(partition["lag_packets"] for partition in moved_partitions)
        summary = self.finish_run(process)
        record = self.check_record()

        self.assertGreaterEqual(in_flight_count, 50_000)
        self.assertGreaterEqual(summary["moved_packets_in_flight"], 50_000)
        alert_counts = Counter(event["src_ip"] for event in record.get_events("alert"))
        self.assertEqual(alert_counts, dict.fromkeys(SUBSCRIBERS, 2))
        print(f"\n{len(moved_partitions)} of {PARTITION_COUNT} partitions moved with "
              f"{in_flight_count} packets in flight. All {alert_counts.total()} split signatures "
              "were found, and each flow kept its order.")

    def test_long_replay(self) -> None:
        packet_count, packets_per_second = 1_200_000, 1_000_000
        chain = Chain(("scan_detector", "rate_limiter"), PARTITION_COUNT, instance_count=1)
        self.write_input(chain,
                         make_frames(generate_inbound_attempts(packet_count // 2), INTERVAL_NS))
        summary = self.run_capture("--faults", FAULT_DIRECTORY / "long-replay.toml",
                                   "--rate", packets_per_second)
        record = self.check_record()

        # The crash is not before its packet is due, and a packet that left after it was not in the
        # checkpoint. Half of the packets rule out a single slow partition.
        crash_seconds = 0.95 * packet_count / packets_per_second
        ages = sorted(crash_seconds - due_seconds for row in record.rows
                      if (due_seconds := row.input_index / packets_per_second)
                      + row.latency_us / 1e6 > crash_seconds)
        self.assertGreaterEqual(ages[packet_count // 2], 0.15)
        self.assertGreaterEqual(summary["replayed_packets"], 1_000_000)
        self.assertGreater(summary["duplicate_operations_suppressed"], 0)
        print(f"\nThe checkpoint was at least {ages[-1] * 1000:.0f} ms old. "
              f"{summary['replayed_packets']} packets were replayed, "
              f"{summary['duplicate_operations_suppressed']} repeated operations were suppressed, "
              "and every update counts once.")

    def attach_to_run(self) -> None:
        """Points `status` at the etcd that the controller of `run` uses."""
        wait_until((self.output_directory / "processes.json").exists, "the cluster was up")
        command_line = Path(f"/proc/{read_pids(self.output_directory)['controller']}/cmdline")
        self.environment["CHAINKEEPER_ETCD"] = (
            command_line.read_text().split("--etcd=")[1].split("\0")[0])
