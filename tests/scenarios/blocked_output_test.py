"""Standard output and standard error that take nothing."""

import os
import signal
import subprocess
from contextlib import suppress

from ..blackbox.chain import Chain
from ..blackbox.fixture import TIMEOUT_SECONDS, Argument
from ..blackbox.packets import UDP, Packet
from .deployment import DeploymentTest

PACKET = Packet(UDP, ("100.64.0.1", 5000), ("192.0.2.1", 4000))


class BlockedOutputTest(DeploymentTest):
    def start_piped_process(self, log_name: str,
                            *arguments: Argument) -> subprocess.Popen[bytes]:
        """Like `start_process`, with a relay between the process's output and its log."""
        with (self.directory / f"{log_name}.log").open("wb") as log:
            relay = self.enterContext(subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=log))
        process = self.enterContext(subprocess.Popen(
            list(map(str, arguments)), env=self.environment, stdout=relay.stdin,
            stderr=relay.stdin))
        self.addCleanup(relay.kill)
        self.addCleanup(process.kill)
        self.relays.append(relay)
        return process

    def start_command(self, log_name: str, *arguments: Argument) -> subprocess.Popen[bytes]:
        return self.start_piped_process(log_name, self.program, *arguments)

    def fill_pipes(self) -> None:
        for relay in self.relays:
            path = f"/proc/{relay.pid}/fd/0"
            self.addCleanup(os.close, os.open(path, os.O_RDONLY))  # A reader that never reads.
            descriptor = os.open(path, os.O_WRONLY | os.O_NONBLOCK)
            relay.kill()
            relay.wait()
            with suppress(BlockingIOError):
                while True:
                    os.write(descriptor, b"\n")
            os.close(descriptor)

    def test_failover_and_stop_with_full_log_pipes(self) -> None:
        self.relays: list[subprocess.Popen[bytes]] = []
        self.write_input(Chain(("nat",), partition_count=1, has_live_clock=True), [])
        self.start_etcd(self.reserve_etcd_urls())
        self.initialize_cluster(self.config_path, 2)
        self.start_gateway()
        expected = self.forward_packet(PACKET)
        leader = self.wait_for_partition_leaders()["partitions"][0]["leader"]
        self.fill_pipes()
        self.send_signal(signal.SIGKILL, leader)
        self.assertEqual(self.forward_packet(PACKET), expected)
        self.wait_for_status(lambda status: status["health"] == "degraded", "`status` answered")
        self.gateway.terminate()
        self.assertEqual(self.gateway.wait(TIMEOUT_SECONDS), 0)

    def test_commands_fail_if_their_output_is_lost(self) -> None:
        self.start_cluster(Chain(("nat", "scan_detector"), has_live_clock=True), [])
        for arguments in (["--version"], ["check", "--config", str(self.config_path)], ["config"],
                          ["block", "192.0.2.1"], ["state", "--table=blocks"], ["save"],
                          ["events"], ["resume"], ["down"]):
            with open("/dev/full", "wb") as output:
                result = subprocess.run([self.program, *arguments], env=self.environment,
                                        stdout=output, stderr=subprocess.PIPE, text=True)
            self.assertEqual(result.returncode, 1, arguments)
            self.assertIn("cannot write", result.stderr, arguments)

    def test_command_fails_if_standard_output_is_closed(self) -> None:
        process = self.start_process("version", "sh", "-c", '"$0" --version >&-', self.program)
        self.assertEqual(process.wait(), 1)
        self.assertIn("cannot write", (self.directory / "version.log").read_text())
