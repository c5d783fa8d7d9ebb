"""A client that records, by its own wall clock, who had which public port and when."""

import itertools
import json
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from ..blackbox.chain import DEFAULT_PLAN_RANGE, format_address
from ..blackbox.fixture import wait_until
from ..blackbox.packets import UDP, Endpoint, Packet, decode_packet
from ..blackbox.record import parse_json_lines
from ..blackbox.router import INSIDE_HEADER
from .deployment import DeploymentTest

LEASE_SECONDS = 0.8
SEND_INTERVAL_SECONDS = 0.05
MAX_CLOCK_OFFSET_SECONDS = 0.05
MAX_DEPARTURE_LAG_SECONDS = 0.05
PARTITION_COUNT = 2
DELAY_REPORT_INTERVAL_SECONDS = 0.1
UNKNOWN = "unknown"

# Each packet is from a new subscriber, so a free block gets another holder at once, and a wrong
# time names a wrong subscriber.
CONFIG = f"""cluster.partitions = {PARTITION_COUNT}
network.subscriber_prefixes = ["100.64.0.0/10"]
[[function]]
type = "nat"
instances = 2
public_prefixes = ["198.18.0.0/31"]
port_block_size = 32256
block_reuse_delay = "0s"
udp_timeout = "{round(LEASE_SECONDS * 1000)}ms"
"""


class Translation(NamedTuple):
    """The lease started between the two times."""

    subscriber: str
    endpoint: Endpoint
    send_seconds: float
    receive_seconds: float

    def list_certain_times(self) -> list[float]:
        """Returns the first and the last time that must be in the lease, if any must."""
        first = self.receive_seconds + MAX_CLOCK_OFFSET_SECONDS
        last = self.send_seconds + LEASE_SECONDS - MAX_CLOCK_OFFSET_SECONDS
        return [first, last] if first < last else []


class Delay(NamedTuple):
    """A packet that left between the two times may have been sent at the first."""

    public_address: str
    start_seconds: float
    end_seconds: float

    def spans_handover(self, translation: Translation, seconds: float) -> bool:
        """Returns whether a packet of the previous holder may have left at `seconds`."""
        return (self.start_seconds - MAX_CLOCK_OFFSET_SECONDS <= translation.receive_seconds
                and seconds < self.end_seconds and self.public_address == translation.endpoint[0])


class Answer(NamedTuple):
    holder: str
    start_seconds: float = 0


class PortRecordTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.config_path = self.directory / "chain.toml"
        self.config_path.write_text(CONFIG)
        self.translations: list[Translation] = []
        self.stops: list[tuple[float, float]] = []  # From `down` to the end of `up`.
        self.stop_event = threading.Event()
        self.client = threading.Thread(target=self.run_client)

    def start_client(self) -> None:
        self.start_gateway()
        self.client.start()
        self.addCleanup(self.stop_client)

    def stop_client(self) -> None:
        self.stop_event.set()
        self.client.join()

    def run_client(self) -> None:
        self.router.settimeout(SEND_INTERVAL_SECONDS)
        for index in itertools.takewhile(lambda _: not self.stop_event.is_set(), itertools.count()):
            subscriber = format_address(DEFAULT_PLAN_RANGE, index % 60_000)
            self.send_packet(Packet(UDP, (subscriber, 5000), ("192.0.2.1", 4000),
                                    payload=json.dumps([subscriber, time.time()]).encode()))
            with suppress(TimeoutError):
                while True:
                    self.record_packet(self.router.recv(65536)[len(INSIDE_HEADER):])

    def record_packet(self, data: bytes) -> None:
        packet = decode_packet(data)
        if packet.protocol == UDP:  # A subscriber for whom no block is free gets an ICMP error.
            sender, send_seconds = json.loads(packet.payload)
            self.translations.append(Translation(sender, packet.source, send_seconds, time.time()))

    def wait_for_translations(self, count: int = 4) -> None:
        start_seconds = time.time()
        wait_until(lambda: sum(translation.send_seconds > start_seconds
                               and bool(translation.list_certain_times())
                               for translation in self.translations) >= count,
                   f"{count} more subscribers had a port")

    def look_up_holder(self, directories: list[Path], endpoint: Endpoint, seconds: float) -> Answer:
        process = subprocess.run(
            [self.program, "events", "--json", f"--public-ip={endpoint[0]}",
             f"--port={endpoint[1]}", f"--at={datetime.fromtimestamp(seconds, UTC).isoformat()}",
             *(f"--events-dir={directory}" for directory in directories)],
            text=True, capture_output=True, check=False)
        if process.returncode != 0:
            return Answer(UNKNOWN if process.returncode == 3 else f"status {process.returncode}")
        lease = json.loads(process.stdout)
        return Answer(lease["subscriber_ip"], datetime.fromisoformat(lease["start"]).timestamp())

    def read_delays(self, directories: list[Path]) -> list[Delay]:
        """Returns the reported delays. Those of a partition that overlap are one."""
        events, starts = (parse_json_lines(self.run_command(
            "events", f"--type={event_type}",
            *(f"--events-dir={directory}" for directory in directories)))
            for event_type in ("packets_delayed", "cluster_start"))
        saved_partitions = [event["saved_partitions"] for event in starts
                            if event.get("saved_partitions")]
        delays: list[Delay] = []
        for event in sorted(events, key=lambda event: (event["partition"], event["since"])):
            address = f"198.18.0.{event['partition']}"
            start, until = (datetime.fromisoformat(event[key]).timestamp()
                            for key in ("since", "until"))
            end = delay_end = until + (0 if event["before_stamp"] else MAX_DEPARTURE_LAG_SECONDS)
            # A delay that lasts at a save counts for the edge timeout (journal/port-lookup.md).
            for saved in saved_partitions:
                save_seconds = datetime.fromisoformat(saved[event["partition"]]["time"]).timestamp()
                if start <= save_seconds < delay_end + 2 * DELAY_REPORT_INTERVAL_SECONDS:
                    end = max(end, save_seconds + event["edge_timeout_seconds"])
            if delays and delays[-1].public_address == address and start <= delays[-1].end_seconds:
                _, start, previous_end = delays.pop()
                end = max(end, previous_end)
            delays.append(Delay(address, start, end))
        return delays

    def count_answers(self, directories: list[Path], delays: Sequence[Delay] = ()) -> Counter[str]:
        """Looks up both ends of every lease, and counts right, unknown and wrong answers. An
        unknown one counts as delayed if one of `delays` spans the handover and its time."""
        queries = [(translation, seconds) for translation in self.translations
                   for seconds in translation.list_certain_times()]
        with ThreadPoolExecutor(4) as executor:
            answers = executor.map(
                lambda query: self.look_up_holder(directories, query[0].endpoint, query[1]),
                queries)
        counts: Counter[str] = Counter()
        max_offset = 0.0
        for (translation, seconds), (holder, start_seconds) in zip(queries, answers):
            if holder == translation.subscriber:
                counts["right"] += 1
                max_offset = max(max_offset, translation.send_seconds - start_seconds,
                                 start_seconds - translation.receive_seconds)
            elif holder == UNKNOWN and any(start <= seconds <= end for start, end in self.stops):
                counts["stopped"] += 1
            elif holder == UNKNOWN and any(delay.spans_handover(translation, seconds)
                                           for delay in delays):
                counts["delayed"] += 1
            else:
                counts[UNKNOWN if holder == UNKNOWN else "wrong"] += 1
        print(f"\n{[directory.name for directory in directories]}: {dict(counts)}; the stamps of "
              f"the right answers are within {max_offset * 1000:.1f} ms of the client's clock.")
        return counts

    def stop_traffic(self) -> None:
        self.stop_client()
        time.sleep(LEASE_SECONDS)
        self.wait_for_events()

    def check_partial_lookups(self, directory: Path) -> None:
        self.assertEqual(self.count_answers([directory]).keys() - {"stopped"}, {"right", UNKNOWN})

    def check_lookups(self, directories: list[Path]) -> None:
        counts = self.count_answers(directories, self.read_delays(directories))
        self.assertEqual(counts.keys() - {"delayed", "stopped"}, {"right"})
        self.assertGreater(counts["right"], 4 * counts["delayed"])
        for offset_seconds in -86_400, 150 * 86_400:
            self.assertEqual(self.look_up_holder(directories, self.translations[-1].endpoint,
                                                 time.time() + offset_seconds).holder, UNKNOWN)
