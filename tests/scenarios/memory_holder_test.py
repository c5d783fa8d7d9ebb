"""The child that keeps a dying node's memory mapped until the node's sockets are closed."""

import socket
import subprocess
from pathlib import Path

from ..blackbox.fixture import PROGRAM, ProductTest, wait_until


def has_exited(pid: str) -> bool:
    try:
        return "\nState:\tZ" in Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True


class MemoryHolderTest(ProductTest):
    def test_holder_keeps_no_descriptor_of_its_node_and_exits_with_it(self) -> None:
        silent_etcd = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        for role in ("store", "instance"):
            node = self.enterContext(subprocess.Popen(
                [PROGRAM, role, f"--etcd=127.0.0.1:{silent_etcd.getsockname()[1]}"],
                env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
            self.addCleanup(node.kill)
            self.assertTrue(node.stdout and node.stdout.readline(), "the node printed no ID")
            (holder,) = Path(f"/proc/{node.pid}/task/{node.pid}/children").read_text().split()
            wait_until(lambda: Path(f"/proc/{holder}/comm").read_text() == "memory-holder\n",
                       "the holder had started")
            self.assertEqual([path.name for path in Path(f"/proc/{holder}/fd").iterdir()], ["0"])

            node.kill()
            wait_until(lambda: has_exited(holder), "the holder had exited")
