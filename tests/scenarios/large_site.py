"""The measurements of scripts/large-site. They check results, and only print times and sizes."""

import json
import os
import select
import shutil
import socket
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from signal import SIGKILL

from ..blackbox.fixture import wait_until
from ..blackbox.record import Json, parse_json_lines
from ..blackbox.router import INSIDE_HEADER
from .access_network import MARKER_BYTES, START, Session, encode_probe, encode_request
from .deployment import AccessTest

CPU_COUNT = len(os.sched_getaffinity(0))
FLOW_COUNT = int(os.environ.get("FLOWS", 30_000_000))
SUBSCRIBER_COUNT = int(os.environ.get("SUBSCRIBERS", 1_000_000))
PACKETS_PER_SECOND = int(os.environ.get("RATE", 1_000_000))
TRIAL_SECONDS = int(os.environ.get("DURATION_SECONDS", 60))
CUT_COUNT = int(os.environ.get("CUTS", 3))
NODES_PER_HOST = max(CPU_COUNT // 8, 1)  # Of each role.
PARTITION_COUNT = int(os.environ.get("PARTITIONS", 6 * NODES_PER_HOST))
RULES_PATH = Path(os.environ.get("CHAINKEEPER_CAPTURES", "")) / "rules/et-open-2024-04.rules.gz"
HOSTS = ["host-1", "host-2", "host-3"]
FIRST_ADDRESS = 0x64400000
WINDOW = 256  # Unanswered requests or packets.
RETRANSMIT_SECONDS = 0.5
CHAIN = f"""cluster.partitions = {PARTITION_COUNT}
network.subscriber_prefixes = ["100.64.0.0/10"]
[[function]]
type = "nat"
segment = "chain"
public_prefixes = ["198.18.0.0/16"]
udp_timeout = "1h"
[[function]]
type = "scan_detector"
segment = "chain"
mode = "alert"
[[function]]
type = "rate_limiter"
segment = "chain"
rate = "1Gbit/s"
[[function.plan]]
name = "plan-0"
rate = "100Mbit/s"
[[function]]
type = "ids"
segment = "chain"
rules = ["{RULES_PATH.resolve()}"]
"""


def print_figure(name: str, value: object) -> None:
    print(f"{name}: {value}", flush=True)


@contextmanager
def print_duration(name: str) -> Iterator[None]:
    start_seconds = time.monotonic()
    yield
    print_figure(name, f"{time.monotonic() - start_seconds:.1f} s")


def list_children(pid: int) -> list[int]:
    return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children")
            for child in path.read_text().split()]


def has_ended(pid: int) -> bool:
    with suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().split()[2] == "Z"
    return True


def is_repaired(status: Json) -> bool:
    return bool(status["health"] == "healthy" and status["redundant"])


class Site(AccessTest):
    """Three hosts on loopback addresses, whose links are protected as between machines."""

    def setUp(self) -> None:
        super().setUp()
        self.environment["CHAINKEEPER_AUTHENTICATE_PACKETS"] = "1"
        self.config_path = self.directory / "chain.toml"
        self.etcd_urls = self.reserve_etcd_urls()
        self.controller_address = self.reserve_udp_address()
        self.addCleanup(lambda: self.kill_processes(*self.pids))
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            self.addCleanup(self.copy_logs, log_directory)

    def copy_logs(self, log_directory: str) -> None:
        for path in self.directory.glob("*.log"):
            shutil.copy(path, log_directory)

    def start_host(self, name: str) -> None:
        self.pids[name] = self.start_command(
            name, "host", f"--name={name}", f"--listen=127.0.0.{HOSTS.index(name) + 1}:0",
            "--stores", NODES_PER_HOST, "--instances", NODES_PER_HOST, "--data-dir",
            self.directory / name).pid

    def start_site(self) -> None:
        self.start_etcd(self.etcd_urls)
        self.start_node("controller:0", "--listen={}:{}".format(*self.controller_address))
        for name in HOSTS:
            self.start_host(name)

    def start_collector(self) -> None:
        self.pids["collector"] = self.start_command(
            "collector", "collector", "--events-dir", self.directory / "events").pid

    def wait_for_nodes(self) -> None:
        self.wait_for_status(lambda status: len(status["nodes"]) >= 6 * NODES_PER_HOST,
                             "all nodes registered")

    def list_tables(self) -> list[Json]:
        return parse_json_lines(self.run_command("state", "--sizes", "--json", "--timeout=120s"))

    def kill_processes(self, *names: str) -> None:
        pids = [self.pids.pop(name) for name in names]
        pids += [child for pid in pids for child in list_children(pid)]
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, SIGKILL)
        wait_until(lambda: all(map(has_ended, pids)), "the processes ended")


class FlowCapacity(Site):
    def print_memory(self, name: str) -> None:
        """A node's child shares its memory, and so does not count."""
        byte_counts: Counter[str] = Counter()
        pids = [self.pids[name] for name in ["etcd-0", "controller:0", *HOSTS]]
        for pid in pids + [child for pid in pids for child in list_children(pid)]:
            role = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
            page_count = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
            byte_counts[role if role in ("store", "instance") else "other"] += page_count * 4096
        print_figure(f"resident bytes per flow {name}", {
            role: count // FLOW_COUNT
            for role, count in [("all", byte_counts.total()), *byte_counts.items()]})

    def start_benchmark(self) -> Callable[[], int]:
        """Returns when the trial starts, with a function that waits for the exit status."""
        address = "{}:{}".format(*self.reserve_udp_address())
        generator_count = 2 * NODES_PER_HOST
        benchmark = self.start_command(
            "bench", "bench-cluster", "--listen", address, "--nodes", 6 * NODES_PER_HOST,
            "--generators", generator_count, "--partitions", PARTITION_COUNT, "--layout=combined",
            "--instances", 3 * NODES_PER_HOST, "--workload=mobile", "--rules", RULES_PATH,
            "--flows", FLOW_COUNT, "--rate", PACKETS_PER_SECOND, f"--duration={TRIAL_SECONDS}s")
        for index in range(generator_count):
            self.start_command(f"generator-{index}", "bench-generator", "--coordinator", address)
        while "starting a trial" not in (self.directory / "bench.log").read_text():
            self.assertIsNone(benchmark.poll(), (self.directory / "bench.log").read_text())
            time.sleep(0.1)
        return benchmark.wait

    def repair_host(self) -> None:
        self.kill_processes(HOSTS[1])
        with print_duration("repair of a host"):
            self.start_host(HOSTS[1])
            self.wait_for_status(lambda status: not is_repaired(status), "the loss was noticed")
            self.wait_for_status(is_repaired, "the host was repaired")

    def save_and_restore(self) -> None:
        state_directory = self.directory / "state"
        self.config_path.write_text(self.run_command("config"))
        for name in json.loads(self.run_command("config", "--json"))["files"]:
            if not Path(name).is_absolute():
                (self.directory / name).write_text(self.run_command("config", "--file", name))
        self.start_collector()
        with print_duration("save"):
            self.run_command("save", "--state-dir", state_directory)
        print_figure("saved bytes per flow",
                     sum(path.stat().st_size for path in state_directory.iterdir()) // FLOW_COUNT)
        self.kill_processes(*self.pids)
        (self.directory / "etcd-0").rename(self.directory / "old-etcd")
        self.start_site()
        self.wait_for_nodes()
        with print_duration("restore"):
            self.run_command("init", "--config", self.config_path, "--state-dir", state_directory)
        self.print_memory("after the restore")

    def test_flows(self) -> None:
        self.start_site()
        with print_duration("opening"):
            wait_for_benchmark = self.start_benchmark()
        time.sleep(TRIAL_SECONDS / 6)
        self.print_memory("under load")
        self.repair_host()
        self.print_memory("after the repair")
        exit_status = wait_for_benchmark()
        log = (self.directory / "bench.log").read_text()
        self.assertEqual(exit_status, 0, log[-2000:])
        summary = json.loads(log.splitlines()[-1])
        for key in ("verified", "concurrent_flows", "store_bytes_per_flow_and_replica", "packets",
                    "latency_us"):
            print_figure(key, summary[key])
        print_figure("bytes per flow and copy", {
            f"{table['function']}.{table['table']}": table["bytes"] // FLOW_COUNT
            for table in self.list_tables() if table["bytes"] >= 2 * FLOW_COUNT})
        self.save_and_restore()


class PowerCut(Site):
    def setUp(self) -> None:
        super().setUp()
        for receiver in self.router, self.client:
            receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        self.start_seconds = int(time.time())

    def make_session(self, number: int) -> Session:
        return Session(number, FIRST_ADDRESS + number, 0, self.start_seconds)

    def send_start(self, number: int) -> None:
        self.client.sendto(encode_request(self.make_session(number), START, number),
                           self.listener_address)

    def send_probe(self, number: int) -> None:
        self.router.sendto(encode_probe(self.make_session(number), MARKER_BYTES),
                           self.gateway_address)

    def receive_response(self) -> int:
        return int.from_bytes(self.client.recv(2048)[-4:])

    def receive_probe(self) -> int:
        packet = self.router.recv(2048)[len(INSIDE_HEADER):]
        return int.from_bytes(packet[4:6]) * 50_000 + int.from_bytes(packet[22:24]) - 10_000

    def exchange_datagrams(self, count: int, send: Callable[[int], None],
                           receive: Callable[[], int], receiver: socket.socket,
                           timeout_seconds: float = RETRANSMIT_SECONDS) -> list[float]:
        """Sends the numbers below `count` until each returns, and lists the times of that."""
        pending: set[int] = set()
        times: list[float] = []
        while len(times) < count:
            for number in range(len(times) + len(pending), min(len(times) + WINDOW, count)):
                pending.add(number)
                send(number)
            if not select.select([receiver], [], [], timeout_seconds)[0]:
                for number in pending:
                    send(number)
            elif (number := receive()) in pending:
                pending.remove(number)
                times.append(time.monotonic())
        return times

    def count_sessions(self) -> int:
        return sum(table["rows"] for table in self.list_tables()
                   if table["table"] == "assigned_plans")

    def test_restart(self) -> None:
        self.config_path.write_text(CHAIN)
        self.start_site()
        self.wait_for_nodes()
        self.run_command("init", "--config", self.config_path, "--all-instances")
        self.start_collector()
        self.start_edges()
        with print_duration("Starts"):
            self.exchange_datagrams(SUBSCRIBER_COUNT, self.send_start, self.receive_response,
                                    self.client)
        for _ in range(CUT_COUNT):
            with print_duration("a packet of each subscriber"):
                self.exchange_datagrams(SUBSCRIBER_COUNT, self.send_probe, self.receive_probe,
                                        self.router)
            self.wait_for_events()
            self.kill_processes(*self.pids)
            while select.select([self.router], [], [], 0)[0]:
                self.router.recv(2048)
            start_seconds = time.monotonic()
            print_figure("start", time.strftime("%T", time.gmtime()) + f"{time.time() % 1:.3f}"[1:])
            self.start_site()
            self.start_collector()
            self.start_edges()
            times = self.exchange_datagrams(WINDOW, self.send_probe, self.receive_probe,
                                            self.router, timeout_seconds=0.1)
            print_figure(f"from the start to the first, median and last of {WINDOW} subscribers",
                         ", ".join(f"{times[index] - start_seconds:.1f} s"
                                   for index in (0, WINDOW // 2, -1)))
            self.wait_for_status(is_repaired, "the cluster was healthy")
            print_figure("to full redundancy", f"{time.monotonic() - start_seconds:.1f} s")
        self.assertEqual(self.count_sessions(), SUBSCRIBER_COUNT)
