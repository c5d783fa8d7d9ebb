"""Starts a store node under the default limits of an unprivileged user."""

import re
import socket
import subprocess
from itertools import takewhile
from pathlib import Path

from ..blackbox.fixture import PROGRAM, ProductTest


class LimitsTest(ProductTest):
    def test_store_raises_its_descriptor_limit_and_names_small_buffers(self) -> None:
        if subprocess.run(["unshare", "--user", "true"], check=False).returncode != 0:
            self.skipTest("needs permission to create a user namespace")
        silent_etcd = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        store = self.enterContext(subprocess.Popen(
            ["prlimit", "--nofile=64:512", "unshare", "--user", PROGRAM, "store",
             f"--etcd=127.0.0.1:{silent_etcd.getsockname()[1]}"],
            env=self.environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        self.addCleanup(store.kill)
        self.assertTrue(store.stdout and store.stdout.readline(), "the store printed no node ID")
        self.assertRegex(Path(f"/proc/{store.pid}/limits").read_text(), r"open files +512 +512")

        # A thread writes the log, so the warnings can follow the ID.
        log = "".join(takewhile(lambda line: "listening as" not in line, store.stderr or []))
        limits = {name: Path(f"/proc/sys/net/core/{name}").read_text().strip()
                  for name in ("rmem_max", "wmem_max")}
        self.assertEqual(dict(re.findall(r"net\.core\.(\w+) is (\d+)", log)),
                         {name: value for name, value in limits.items() if int(value) < 2**25})
