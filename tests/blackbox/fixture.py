"""Drives the product through its commands, files and signals.

CHAINKEEPER names the program, and CHAINKEEPER_SEED selects the traffic. The files of a failed
test are kept.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from .chain import Chain
from .checks import find_violations
from .packets import Frame, write_capture
from .record import Json, Record, read_record

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
PROGRAM = os.environ.get("CHAINKEEPER", ROOT_DIRECTORY / "build/release/bin/chainkeeper")
SEED = int(os.environ.get("CHAINKEEPER_SEED", 1))
TIMEOUT_SECONDS = 120

Argument = str | int | Path


def wait_until(is_done: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise AssertionError(f"waited {TIMEOUT_SECONDS} s until {description}")
        time.sleep(0.05)


def read_pids(directory: Path) -> dict[str, int]:
    processes = json.loads((directory / "processes.json").read_text())
    return {process["name"]: process["pid"] for process in processes}


def list_open_files(pid: int) -> set[str]:
    names = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            names.add(os.readlink(path))
    return names


class ProductTest(unittest.TestCase):
    """Has a directory with one chain, one input capture and one output."""

    program = PROGRAM

    def run(self, result: unittest.TestResult | None = None) -> unittest.TestResult | None:
        result = result or self.defaultTestResult()
        self.directory = Path(tempfile.mkdtemp(prefix="chainkeeper-check-"))
        failure_count = len(result.failures) + len(result.errors)
        try:
            super().run(result)
        finally:
            self.doCleanups()  # After Ctrl-C too, because a cluster from `up` outlives its caller.
        if len(result.failures) + len(result.errors) == failure_count:
            shutil.rmtree(self.directory)
        else:
            print(f"The files of {self.id()} are in {self.directory}")
        return result

    def setUp(self) -> None:
        self.input_path = self.directory / "input.pcap"
        self.output_directory = self.directory / "output"
        self.cluster_directory = self.directory / "cluster"
        self.environment = {name: value for name, value in os.environ.items()
                            if not name.startswith("CHAINKEEPER_")}
        self.environment["CHAINKEEPER_CLUSTER_DIR"] = str(self.cluster_directory)

    def add_sanitizer_option(self, option: str) -> None:
        """Has no effect on a program without AddressSanitizer."""
        self.environment["ASAN_OPTIONS"] = f"{self.environment.get('ASAN_OPTIONS', '')}:{option}"

    def reserve_port(self) -> int:
        reservation = self.enterContext(socket.socket())
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return int(reservation.getsockname()[1])

    def reserve_udp_address(self) -> tuple[str, int]:
        # The port is reserved only for TCP, so it needs an address that no other UDP socket has.
        # A gateway binds its source ports on its own address, so no two gateways may share one.
        # Its port is below the ephemeral range, where a socket of all addresses could have it.
        port = self.reserve_port()
        return f"127.254.{port >> 8}.{port & 0xff}", 20_000 + port % 10_000

    def create_certificate(self, name: str, issuer: str | None = None) -> None:
        """Creates a certificate authority, or with `issuer` a certificate for localhost.

        The common name is another host, which the alternative name must override.
        """
        issuer_flags = ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key",
                        "-addext", "subjectAltName=DNS:localhost"] if issuer else []
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj",
                        f"/O={name}/CN=127.0.0.1", "-keyout", f"{name}.key", "-out", f"{name}.pem",
                        *issuer_flags], cwd=self.directory, check=True, capture_output=True)

    def write_input(self, chain: Chain, frames: Iterable[Frame]) -> None:
        self.chain = chain
        self.config_path = chain.write_config(self.directory)
        write_capture(self.input_path, frames)

    def run_command(self, *arguments: Argument,
                    expected_status: int | tuple[int, ...] | None = 0) -> str:
        process = subprocess.run([self.program, *map(str, arguments)], env=self.environment,
                                 text=True, capture_output=True, check=False)
        if expected_status is not None:
            statuses = (expected_status,) if isinstance(expected_status, int) else expected_status
            self.assertIn(process.returncode, statuses,
                          f"{arguments}:\n{process.stdout}{process.stderr}")
        return process.stdout

    def start_command(self, log_name: str, *arguments: Argument) -> subprocess.Popen[bytes]:
        return self.start_process(log_name, self.program, *arguments)

    def start_process(self, log_name: str, *arguments: Argument) -> subprocess.Popen[bytes]:
        with (self.directory / f"{log_name}.log").open("wb") as log:
            process = subprocess.Popen(list(map(str, arguments)), env=self.environment,
                                       stdout=log, stderr=log)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def run_capture(self, *options: Argument) -> Json:
        """Runs a temporary cluster, and returns its summary."""
        return self.finish_run(self.start_run(*options))

    def start_run(self, *options: Argument) -> subprocess.Popen[bytes]:
        return self.start_command("run", "run", "--config", self.config_path, "--input",
                                  self.input_path, "--output-dir", self.output_directory, *options)

    def finish_run(self, process: subprocess.Popen[bytes]) -> Json:
        self.assertEqual(process.wait(), 0, (self.directory / "run.log").read_text())
        return self.read_summary()

    def get_status(self) -> Json:
        status: Json = json.loads(self.run_command("status", "--json", expected_status=None))
        return status

    def wait_for_status(self, is_expected: Callable[[Json], object], description: str) -> Json:
        """Returns the expected status. In any later one a group may have no leader."""
        status: Json = {}

        def is_done() -> object:
            nonlocal status
            # While the controller is unreachable, `status` prints nothing. A partition without a
            # leader has no instances and no counters.
            with suppress(json.JSONDecodeError, KeyError):
                status = self.get_status()
                return is_expected(status)
            return False

        wait_until(is_done, description)
        return status

    def wait_for_partition_leaders(self) -> Json:
        """Returns the first status with each partition's counters, which only a leader reports."""
        return self.wait_for_status(
            lambda status: all("instances" in partition for partition in status["partitions"]),
            "every partition had a leader")

    def read_summary(self) -> Json:
        summary: Json = json.loads((self.output_directory / "summary.json").read_text())
        return summary

    def read_record(self) -> Record:
        return read_record(self.input_path, self.output_directory, self.chain.functions,
                           self.chain.has_live_clock)

    def check_record(self) -> Record:
        record = self.read_record()
        if violations := find_violations(record):
            self.fail("\n".join(violations))
        return record


class ClusterTest(ProductTest):
    """Has a cluster from `up`, whose processes the test signals itself."""

    def start_cluster(self, chain: Chain, frames: Iterable[Frame]) -> None:
        self.write_input(chain, frames)
        clock_options = [] if chain.has_live_clock else ["--capture-time"]
        self.run_command("up", "--config", self.config_path, *clock_options)
        self.addCleanup(self.run_command, "down", "--discard-state")
        self.pids = read_pids(self.cluster_directory)

    def start_store(self, name: str, *options: Argument) -> None:
        self.pids[name] = self.start_command(
            name, "store", "--name", name, "--failure-domain", name, *options).pid
        self.wait_for_status(lambda status: any(node["name"] == name for node in status["nodes"]),
                             f"{name} registered")

    def send_signal(self, signal_number: signal.Signals, *names: str) -> None:
        for name in names:
            os.kill(self.pids[name], signal_number)

    def pause_processes(self, *names: str) -> None:
        self.send_signal(signal.SIGSTOP, *names)
        for name in names:
            stat_path = Path(f"/proc/{self.pids[name]}/stat")
            wait_until(lambda: stat_path.read_text().split()[2] == "T", f"{name} stopped")

    def start_replay(self, packets_per_second: int, *options: Argument) -> None:
        self.replay = self.start_command(
            "replay", "replay", "--input", self.input_path, "--output-dir", self.output_directory,
            "--rate", packets_per_second, "--timeout", f"{TIMEOUT_SECONDS}s", *options)

    def get_egress_byte_count(self) -> int:
        path = self.output_directory / "egress.pcap"
        return path.stat().st_size if path.exists() else 0

    def wait_for_egress(self) -> None:
        """Waits until more packets have left, and asserts that the replay has not ended."""
        byte_count = self.get_egress_byte_count()
        wait_until(lambda: self.get_egress_byte_count() > byte_count
                   or self.replay.poll() is not None, "packets left")
        self.assertIsNone(self.replay.poll(), "the replay ended before the fault")

    def wait_for_events(self) -> None:
        """Waits until the collector has the events of a replay that has ended."""
        time.sleep(1)  # `status` shows each node's last report, which is up to 200 ms old.
        self.wait_for_status(
            lambda status: all(partition.get("unacknowledged_event_bytes") == 0
                               for partition in status["partitions"]), "every event was collected")

    def interrupt_replay(self) -> None:
        self.replay.send_signal(signal.SIGINT)
        self.replay.wait()

    def finish_replay_across_recovery(self) -> Record:
        """`replay` must fail exactly if the recovery has lost packets."""
        exit_status = self.replay.wait()
        record = self.read_record()
        lost_count = sum(row.verdict.verdict == "lost" for row in record.rows)
        summary = json.loads((self.output_directory / "summary.json").read_text())
        self.assertEqual((exit_status, summary.get("error")),
                         (1, f"the cluster lost {lost_count} packets") if lost_count else (0, None))
        self.assertEqual(summary["packets"]["lost"], lost_count)
        return record

    def finish_replay(self) -> Record:
        self.assertEqual(self.replay.wait(), 0, (self.directory / "replay.log").read_text())
        record = self.check_record()
        self.run_command("verify", self.output_directory)
        return record
