"""`restart` when the cluster changes between its health check and the kill."""

import contextlib
import fcntl
import os
import re
import select
import signal
import subprocess
from pathlib import Path

from ..blackbox.chain import Chain
from ..blackbox.fixture import ClusterTest, read_pids, wait_until
from ..blackbox.record import Json

BLOCKED_LINE = b"Restarting store:0\n"
PIPE_BYTES = 1 << 20


def get_store_state(status: Json) -> str:
    return str(next(node["state"] for node in status["nodes"] if node["name"] == "store:0"))


def has_queued_input(port: int) -> bool:
    rows = [line.split() for protocol in ("tcp", "udp")
            for line in Path(f"/proc/net/{protocol}").read_text().splitlines()]
    return any(row[1].endswith(f":{port:04X}") and int(row[4].split(":")[1], 16) for row in rows)


def read_blocked_error_output(pid: int) -> bytes:
    """Returns the bytes of the write(2, ...) in which process `pid` sleeps, if it does."""
    call = Path(f"/proc/{pid}/syscall").read_text().split()
    if call[:2] != ["1", "0x2"]:
        return b""
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        return os.pread(memory.fileno(), int(call[3], 16), int(call[2], 16))


class RestartRaceTest(ClusterTest):
    def start_blocked_restart(self, replica_count: int) -> None:
        """A full pipe blocks the command in its line about store:0, after the health check."""
        self.start_cluster(Chain(("scan_detector",), 2, has_live_clock=True,
                                 replica_count=replica_count), [])
        if replica_count == 1:
            self.start_store("spare")
        self.run_command("block", "192.0.2.1")
        self.wait_for_status(lambda status: status["health"] == "healthy" and status["converged"],
                             "it was stable")
        # In packet mode, a pipe of one page holds one write. So each read admits one more line.
        self.pipe, writer = os.pipe2(os.O_DIRECT | os.O_CLOEXEC)
        self.addCleanup(os.close, self.pipe)
        fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1)
        os.write(writer, b"\n")
        self.restart = subprocess.Popen([self.program, "restart"], env=self.environment,
                                        stdout=subprocess.DEVNULL, stderr=writer)
        self.addCleanup(self.restart.wait)
        self.addCleanup(self.restart.kill)
        os.close(writer)

        def admit_earlier_line() -> bool:
            is_full = select.select([self.pipe], [], [], 0)[0]
            line = read_blocked_error_output(self.restart.pid) if is_full else b""
            if line and line != BLOCKED_LINE:
                os.read(self.pipe, PIPE_BYTES)
            return line == BLOCKED_LINE

        wait_until(admit_earlier_line, "`restart` was blocked in its line about store:0")

    def unblock_restart(self) -> None:
        fcntl.fcntl(self.pipe, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
        os.read(self.pipe, PIPE_BYTES)

    def expect_postponed_restart(self) -> None:
        output = b""
        os.set_blocking(self.pipe, False)

        def has_decided() -> bool:
            nonlocal output
            with contextlib.suppress(BlockingIOError):
                output += os.read(self.pipe, PIPE_BYTES)
            return (b"store:0 keeps running" in output
                    or read_pids(self.cluster_directory).get("store:0") != self.pids["store:0"])

        wait_until(has_decided, "`restart` had postponed or killed store:0")
        self.assertIn(b"store:0 keeps running", output)

    def test_crash_after_the_health_check_postpones_the_restart(self) -> None:
        self.start_blocked_restart(replica_count=3)
        self.send_signal(signal.SIGKILL, "store:1")
        wait_until(lambda: "store:1" not in read_pids(self.cluster_directory), "store:1 had ended")
        self.unblock_restart()
        self.expect_postponed_restart()
        self.run_command("unblock", "192.0.2.1")

    def queue_request_at_paused_supervisor(self) -> None:
        self.start_blocked_restart(replica_count=1)
        stat = Path(f"/proc/{self.pids['store:0']}/stat").read_text()
        self.pids["supervisor"] = int(stat.split()[3])
        self.pause_processes("supervisor")
        self.addCleanup(self.send_signal, signal.SIGCONT, "supervisor")
        self.unblock_restart()
        self.wait_for_status(lambda status: get_store_state(status) == "drained", "it was drained")
        supervisor_id = (self.cluster_directory / "endpoints").read_text().split()[3]
        port = int(re.findall(r":(\d+)", supervisor_id)[0])
        wait_until(lambda: has_queued_input(port), "`restart` had sent its request")

    def test_crashed_controller_does_not_block_the_supervisor(self) -> None:
        self.queue_request_at_paused_supervisor()
        os.kill(read_pids(self.cluster_directory)["controller"], signal.SIGKILL)
        self.send_signal(signal.SIGCONT, "supervisor")
        self.expect_postponed_restart()

    def test_cancelled_drain_postpones_the_restart_of_the_only_copy(self) -> None:
        self.queue_request_at_paused_supervisor()
        self.run_command("drain", "--cancel", "store:0")
        self.send_signal(signal.SIGCONT, "supervisor")
        self.expect_postponed_restart()
        self.assertEqual(self.restart.wait(), 0)
        self.run_command("unblock", "192.0.2.1")
