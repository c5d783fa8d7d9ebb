"""The measurements of scripts/integration-bench. They check results, and only print times."""

import asyncio
import itertools
import json
import os
import random
import re
import select
import socket
import ssl
import subprocess
import time
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from ipaddress import IPv4Address
from pathlib import Path
from signal import SIGINT

from ..blackbox.fixture import wait_until
from ..blackbox.record import Json
from ..monitoring.scrape import read_url, sum_samples
from .access_network import SECRET, START, encode_attributes
from .deployment import DeploymentTest
from .large_site import RETRANSMIT_SECONDS, WINDOW, list_children, print_duration, print_figure

CPUS = sorted(os.sched_getaffinity(0))
CLUSTER_CPUS, OTHER_CPUS = CPUS[:len(CPUS) * 5 // 6], CPUS[len(CPUS) * 5 // 6:]
PACKETS_PER_SECOND = int(os.environ.get("RATE", 1_000_000))
PLANS_PER_SECOND = int(os.environ.get("PLANS", 2000))
TRIAL_SECONDS = int(os.environ.get("DURATION_SECONDS", 10))
FIRST_SESSION_ADDRESS = IPv4Address("10.0.0.0")
CONNECTION_COUNT = 100

Requester = Callable[[str, str, str], Awaitable[Json]]


def format_quantiles(seconds: list[float]) -> str:
    seconds = sorted(seconds)
    return f"{len(seconds)}: " + ", ".join(
        f"{name} {1000 * seconds[int(share * (len(seconds) - 1))]:.1f} ms"
        for name, share in (("p50", 0.5), ("p99", 0.99), ("max", 1)))


class BenchmarkLoad(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        del self.environment["CHAINKEEPER_KEY_FILE"]
        self.environment["CHAINKEEPER_CAPTURES"] = os.environ.get("CHAINKEEPER_CAPTURES", "")
        self.config_path = self.directory / "chain.toml"
        self.events_flag = f"--events-dir={self.directory / 'events'}"
        self.metrics_port = self.reserve_port()
        os.sched_setaffinity(0, CLUSTER_CPUS)

    def read_builtin_chain(self, flow_count: int) -> str:
        self.run_command("bench-routers", "--workload=mobile", "--flows", flow_count,
                         "--write-config", self.config_path)
        return self.config_path.read_text()

    def find_etcd(self) -> str | None:
        for pid in list_children(self.benchmark.pid):
            if match := re.search(r"--listen-client-urls=https://([^\0]+)",
                                  Path(f"/proc/{pid}/cmdline").read_text()):
                return match[1]
        self.assertIsNone(self.benchmark.poll(), self.read_log())
        return None

    def start_benchmark(self, *flags: str | int) -> None:
        self.benchmark = self.start_command("bench", "bench", "--config", self.config_path, *flags)
        self.addCleanup(self.benchmark.wait)
        self.addCleanup(self.benchmark.send_signal, SIGINT)
        os.sched_setaffinity(0, OTHER_CPUS)
        self.wait_for_benchmark(lambda: "Opening" in self.read_log())
        self.environment["CHAINKEEPER_ETCD"] = self.find_etcd() or ""
        self.start_command("collector", "collector", self.events_flag,
                           f"--metrics-listen={self.metrics_port}")

    def wait_for_benchmark(self, is_done: Callable[[], bool]) -> None:
        while not is_done():
            self.assertIsNone(self.benchmark.poll(), self.read_log()[-2000:])
            time.sleep(0.02)

    def read_log(self) -> str:
        return (self.directory / "bench.log").read_text()

    def list_trials(self) -> list[str]:
        return re.findall(r"packets/s for +[\d.]+ s: (.*)", self.read_log())


class ExportLoad(BenchmarkLoad):
    def read_metrics(self) -> str:
        """Repeats the request after an HTTP 503, which a slow fsync causes."""
        deadline = time.monotonic() + 60
        while True:
            try:
                return read_url(f"http://127.0.0.1:{self.metrics_port}/metrics")
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.02)

    def count_lines(self, *command: str | Path) -> int:
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            return sum(1 for _ in process.stdout or ())

    def test_export(self) -> None:
        subscriber_count = int(os.environ.get("SUBSCRIBERS", 300_000))
        flow_count = int(os.environ.get("FLOWS", 4_000_000))
        return_seconds, lifetime_seconds = max(subscriber_count // 5000, 2), 30
        syslog_port, (host, port) = self.reserve_port(), self.reserve_udp_address()
        chain = re.sub(r'(type = "(nat|scan_detector|ids)"\n)',
                       rf'\1udp_timeout = "{lifetime_seconds}s"\n',
                       self.read_builtin_chain(flow_count))
        self.config_path.write_text(
            re.sub(r"198\.18\.0\.0/\d+", "198.18.0.0/16", chain)
            + f'[[export]]\nformat = "syslog"\ndestinations = ["tcp://127.0.0.1:{syslog_port}"]\n'
            + f'[[export]]\nformat = "ipfix"\ndestinations = ["udp://{host}:{port}"]\n')
        self.start_benchmark(
            "--workload=reattach", "--flows", flow_count, "--rate", PACKETS_PER_SECOND,
            "--reattach-subscribers", subscriber_count, f"--reattach-duration={return_seconds}s",
            f"--reattach-lifetime={lifetime_seconds}s")
        (self.directory / "rsyslog.conf").write_text(
            f'module(load="imtcp")\ninput(type="imtcp" address="127.0.0.1" port="{syslog_port}")\n'
            f'if $app-name == "chainkeeper" then {self.directory}/syslog\n')
        self.start_process("rsyslog", "/usr/sbin/rsyslogd", "-n", "-iNONE", "-f",
                           self.directory / "rsyslog.conf")
        (self.directory / "flows").mkdir()
        nfcapd = self.start_process("nfcapd", "nfcapd", "-4", "-b", host, "-p", port, "-B", 1 << 22,
                                    "-w", self.directory / "flows")

        samples: dict[str, list[tuple[float, float]]] = {"syslog": [], "ipfix": []}
        while not self.list_trials():
            self.assertIsNone(self.benchmark.poll(), self.read_log())
            request_time = time.monotonic()
            metrics = self.read_metrics()
            wait_seconds = time.monotonic() - request_time  # The lag may have grown by as much.
            for name, values in samples.items():
                lag_seconds = sum_samples(metrics, f'export_lag_seconds{{destination="{name}')
                values.append((lag_seconds + wait_seconds,
                               sum_samples(metrics, f'export_records_total{{destination="{name}')))
            time.sleep(1)
        for name, values in samples.items():
            print_figure(f"lag of {name}, in samples", format_quantiles([lag for lag, _ in values]))
        print_figure("traffic", self.list_trials()[0])
        self.assertEqual(self.benchmark.wait(), 0, self.read_log()[-2000:])
        wait_until(lambda: "export" in (metrics := self.read_metrics())
                   and sum_samples(metrics, "export_lag_seconds") == 0, "the export had ended")
        time.sleep(2)
        nfcapd.terminate()
        nfcapd.wait()
        expected_count = sum(
            self.count_lines(self.program, "events", self.events_flag, "--type", name)
            for name in ("nat_block", "session", "alert"))
        counts = (self.count_lines("cat", self.directory / "syslog"),
                  self.count_lines("nfdump", "-R", self.directory / "flows", "-q", "-o", "fmt:%sa"))
        print_figure("records in the archive, rsyslog and nfcapd", (expected_count, *counts))
        self.assertEqual(counts, (expected_count, expected_count))


class ApiLoad(BenchmarkLoad):
    subscriber_count = int(os.environ.get("SUBSCRIBERS", 1_000_000))

    def start_sessions(self) -> None:
        (self.directory / "secret").touch(mode=0o600)
        (self.directory / "secret").write_bytes(SECRET)
        address = self.reserve_udp_address()
        self.start_command("radius", "radius", "--listen={}:{}".format(*address), "--secret-file",
                           self.directory / "secret")
        self.wait_for_log("radius", "listening")
        client = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        numbers = iter(range(self.subscriber_count))
        pending: dict[int, bytes] = {}
        while True:
            for number in itertools.islice(numbers, 4 * WINDOW - len(pending)):
                pending[number] = encode_attributes(
                    [(40, START.to_bytes(4)), (44, b"%x" % number), (33, number.to_bytes(4)),
                     (8, (FIRST_SESSION_ADDRESS + number).packed),
                     (26, b"\0\0\x28\xaf\x01\x11%015d" % number)], number)
                client.sendto(pending[number], address)
            if not pending:
                return
            if select.select([client], [], [], RETRANSMIT_SECONDS)[0]:
                pending.pop(int.from_bytes(client.recv(2048)[-4:]), None)
                continue
            for request in pending.values():
                client.sendto(request, address)

    async def connect(self, stack: ExitStack) -> Requester:
        reader, writer = await asyncio.open_connection(
            "127.0.0.1", self.port, server_hostname="localhost",
            ssl=ssl.create_default_context(cafile=self.directory / "ca.pem"))
        stack.callback(writer.transport.abort)

        async def request(method: str, path: str, body: str) -> Json:
            writer.write(f"{method} {path} HTTP/1.1\r\nAuthorization: Bearer {self.token}\r\n"
                         f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
            header = await reader.readuntil(b"\r\n\r\n")
            text = await reader.readexactly(int(re.findall(rb"Content-Length: (\d+)", header)[0]))
            self.assertIn(b" 200 ", header, text)
            result: Json = json.loads(text)
            return result

        return request

    async def offer_requests(self, rate: float, connection_count: int,
                             send: Callable[[Requester, int], Awaitable[None]]) -> str:
        """The load is open loop: a request's time runs from when it was due."""
        stack = ExitStack()
        requesters = [await self.connect(stack) for _ in range(connection_count)]
        indexes = iter(range(int(rate * (TRIAL_SECONDS - 1))))
        start_seconds = time.monotonic()
        durations = []

        async def run_connection(request: Requester) -> None:
            for index in indexes:
                due_seconds = start_seconds + index / rate
                await asyncio.sleep(due_seconds - time.monotonic())
                await send(request, random.randrange(self.subscriber_count))
                durations.append(time.monotonic() - due_seconds)

        with stack:
            await asyncio.gather(*map(run_connection, requesters))
        return (f"{len(durations) / (time.monotonic() - start_seconds):.0f}/s, "
                + format_quantiles(durations))

    async def query_address(self, request: Requester, number: int) -> None:
        result = await request("GET", f"/v1/subscribers/{FIRST_SESSION_ADDRESS + number}", "")
        self.assertEqual(result["functions"]["nat"]["reported_identity"], {"imsi": f"{number:015}"})

    async def query_imsi(self, request: Requester, number: int) -> None:
        result = await request("GET", f"/v1/subscribers?imsi={number:015}", "")
        self.assertEqual([subscriber["address"] for subscriber in result["subscribers"]],
                         [str(FIRST_SESSION_ADDRESS + number)])

    async def set_plan(self, request: Requester, number: int) -> None:
        await request("PUT", f"/v1/subscribers/{FIRST_SESSION_ADDRESS + number}/plan",
                      '{"plan": "throttled"}')
        self.changed_numbers.append(number)

    def run_top(self) -> str:
        durations = []
        for order in "bytes", "flows", "drops", "blocks", "bytes":
            start_seconds = time.monotonic()
            result = json.loads(self.run_command("top", "--json", "--by", order))
            self.assertTrue(result["subscribers"], order)
            durations.append(f"{order} {time.monotonic() - start_seconds:.2f} s")
        return ", ".join(durations)

    def wait_for_trial_end(self) -> None:
        count = len(self.list_trials())
        self.wait_for_benchmark(lambda: len(self.list_trials()) > count)

    def test_api(self) -> None:
        flow_count = int(os.environ.get("FLOWS", 10 * self.subscriber_count))
        self.config_path.write_text(self.read_builtin_chain(flow_count).replace(
            '"2001:db8::/32"]', '"2001:db8::/32", "10.0.0.0/8"]', 1))
        # The verifier lacks the records of the API and the listener, so the run ends before it.
        self.start_benchmark("--workload=mobile", "--flows", flow_count,
                             f"--duration={TRIAL_SECONDS}s", *[f"--rate={PACKETS_PER_SECOND}"] * 40)
        self.create_certificate("ca")
        self.create_certificate("server", "ca")
        self.port = self.reserve_port()
        self.token = self.run_command("token", "create", "load", "--role=provisioning").strip()
        self.start_command("api", "api", f"--listen=127.0.0.1:{self.port}", "--cert-file",
                           self.directory / "server.pem", "--tls-key-file",
                           self.directory / "server.key")
        with print_duration("Starts"):
            self.start_sessions()
        self.changed_numbers: list[int] = []
        self.wait_for_trial_end()
        self.wait_for_trial_end()
        jobs: dict[str, Callable[[], str]] = {
            "no request": lambda: "",
            "by address": lambda: asyncio.run(self.offer_requests(100, 4, self.query_address)),
            "by IMSI": lambda: asyncio.run(self.offer_requests(5, 4, self.query_imsi)),
            "top": self.run_top,
            "plans": lambda: asyncio.run(
                self.offer_requests(PLANS_PER_SECOND, CONNECTION_COUNT, self.set_plan))}
        for name, job in jobs.items():
            if name not in ("no request", os.environ.get("JOBS", name)):
                continue
            first_index = len(self.list_trials())
            print_figure(name, job())
            self.wait_for_trial_end()
            print_figure("  traffic", "; ".join(self.list_trials()[first_index:]))

        def count_audit_records() -> int:
            return len(self.run_command("events", self.events_flag, "--type=audit").splitlines())

        wait_until(lambda: count_audit_records() >= len(self.changed_numbers),
                   "the collector had the audit record of each change")
        self.assertEqual(count_audit_records(), len(self.changed_numbers))
