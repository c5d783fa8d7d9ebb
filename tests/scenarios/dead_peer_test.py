"""Cuts a store node off from a peer for good, in a network namespace of its own."""

import subprocess
import sys
from pathlib import Path

from ..blackbox.fixture import PROGRAM, Argument, ProductTest, list_open_files, wait_until

PORT = 7000
START_SCRIPT = f"""
ip link set lo up
for name in time intvl probes; do echo 1 >/proc/sys/net/ipv4/tcp_keepalive_$name; done
exec "$0" store --listen 127.0.0.1:{PORT} --etcd 127.0.0.1:2379
"""
PEER_SCRIPT = f"""
import signal, socket
connection = socket.create_connection(("127.0.0.1", {PORT}))
signal.pause()
"""


def list_accepted_sockets(pid: int) -> set[str]:
    rows = map(str.split, Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:])
    return {f"socket:[{row[9]}]" for row in rows
            if row[1].endswith(f":{PORT:04X}") and not row[2].endswith(":0000")}


class DeadPeerTest(ProductTest):
    def start_process(self, *arguments: Argument) -> subprocess.Popen[bytes]:
        process = self.enterContext(subprocess.Popen(
            list(map(str, arguments)), env=self.environment, stdout=subprocess.PIPE))
        self.addCleanup(process.kill)
        return process

    def test_store_closes_the_connection_of_an_unreachable_peer(self) -> None:
        if subprocess.run(["unshare", "--net", "true"], check=False).returncode != 0:
            self.skipTest("needs permission to create a network namespace")
        store = self.start_process("unshare", "--net", "sh", "-ec", START_SCRIPT, PROGRAM)
        self.assertTrue(store.stdout and store.stdout.readline(), "the store printed no node ID")
        enter_namespace = ["nsenter", f"--net=/proc/{store.pid}/ns/net"]
        self.start_process(*enter_namespace, sys.executable, "-c", PEER_SCRIPT)
        wait_until(lambda: list_accepted_sockets(store.pid) & list_open_files(store.pid),
                   "the store accepted the connection")
        sockets = list_accepted_sockets(store.pid)

        subprocess.run([*enter_namespace, "ip", "link", "set", "lo", "down"], check=True)

        wait_until(lambda: not sockets & list_open_files(store.pid),
                   "the store closed the connection")
        self.assertIsNone(store.poll())
