"""Only the owner of a local cluster can use it."""

import json
import os
import re
import shutil
import ssl
import subprocess
import unittest
import urllib.request
from http.client import HTTPException
from pathlib import Path

from ..blackbox.fixture import ROOT_DIRECTORY, ProductTest, read_pids, wait_until

OTHER_USER_ID = 65534


def is_request_served(url: str, body: bytes | None) -> bool:
    """Sends a request without a client certificate."""
    context = ssl.create_default_context()
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=context))
    try:
        with opener.open(url, body, timeout=60):
            return True
    except (OSError, HTTPException):
        return False


def read_etcd_address(directory: Path, kind: str) -> str:
    command_line = Path(f"/proc/{read_pids(directory)['etcd']}/cmdline").read_text()
    return str(re.findall(rf"--listen-{kind}-urls=\w+://([\d.:]+)", command_line)[0])


class LocalAccessTest(ProductTest):
    def start_cluster(self) -> str:
        """Returns the address of its etcd."""
        output = self.run_command("up", "--json", "--config", ROOT_DIRECTORY / "examples/nat.toml")
        self.addCleanup(self.run_command, "down", "--discard-state")
        return str(json.loads(output)["etcd"])

    def expect_closed_etcd(self, directory: Path) -> None:
        for kind, path, body in [("client", "v3/kv/put", b'{"key": "YQ=="}'),
                                 ("peer", "members", None)]:
            for scheme in ("http", "https"):
                url = f"{scheme}://{read_etcd_address(directory, kind)}/{path}"
                self.assertFalse(is_request_served(url, body), url)

    def test_up_admits_its_owner_and_no_client_without_credentials(self) -> None:
        address = self.start_cluster()
        self.expect_closed_etcd(self.cluster_directory)
        self.run_command("state", "--etcd", address)
        self.run_command("keygen", self.directory / "other-key")
        process = subprocess.run([self.program, "state", f"--key-file={self.directory}/other-key"],
                                 env=self.environment, text=True, capture_output=True, check=False)
        self.assertIn("the cluster has a different key", process.stderr)

    def test_save_through_etcd_writes_private_files(self) -> None:
        address = self.start_cluster()
        self.addCleanup(os.umask, os.umask(0o022))
        state_directory = self.directory / "saved"
        self.run_command("save", "--etcd", address, "--state-dir", state_directory)
        paths = [state_directory, *state_directory.iterdir()]
        self.assertIn(".cksnapshot", [path.suffix for path in paths])
        self.assertEqual([path for path in paths if path.stat().st_mode & 0o077], [])

    def test_run_admits_no_client_without_credentials(self) -> None:
        self.config_path = self.directory / "chain.toml"
        self.run_command("generate", "--output", self.input_path, "--write-config",
                         self.config_path)
        process = self.start_run("--rate", 1)
        self.addCleanup(process.wait)
        self.addCleanup(process.terminate)
        wait_until((self.output_directory / "processes.json").exists, "the cluster was up")
        self.expect_closed_etcd(self.output_directory)

    @unittest.skipUnless(os.geteuid() == 0, "only root can act as another user")
    def test_another_user_can_neither_control_nor_read(self) -> None:
        self.directory.chmod(0o755)
        self.cluster_directory.mkdir(0o755)
        address = self.start_cluster()
        program = shutil.copy(self.program, self.directory)

        def run_as_other_user(*arguments: str | Path) -> int:
            return subprocess.run(arguments, user=OTHER_USER_ID, group=OTHER_USER_ID,
                                  extra_groups=[], env=self.environment, cwd="/",
                                  capture_output=True, check=False).returncode

        self.assertEqual(run_as_other_user(program, "--version"), 0)
        for options in ((), ("--etcd", address)):
            self.assertNotEqual(run_as_other_user(program, "state", *options), 0)
            self.assertNotEqual(run_as_other_user(program, "scale", "nat", "1", *options), 0)
        paths = [path for path in self.cluster_directory.rglob("*") if path.is_file()]
        self.assertIn("key", [path.name for path in paths])
        self.assertEqual([path for path in paths if run_as_other_user("cat", path) == 0], [])
        self.assertEqual(run_as_other_user(program, "down"), 2)

    @unittest.skipUnless(os.geteuid() == 0, "only root can act as another user")
    def test_owner_restores_what_root_has_saved(self) -> None:
        os.chown(self.directory, OTHER_USER_ID, OTHER_USER_ID)
        program = shutil.copy(self.program, self.directory)
        config_path = shutil.copy(ROOT_DIRECTORY / "examples/nat.toml", self.directory)
        self.addCleanup(self.run_command, "down", "--discard-state")
        for is_restored in (False, True):
            result = subprocess.run([program, "up", "--json", "--config", config_path],
                                    user=OTHER_USER_ID, group=OTHER_USER_ID, extra_groups=[],
                                    env=self.environment | {"TMPDIR": str(self.directory)},
                                    cwd="/", capture_output=True, text=True)
            self.assertEqual(result.returncode, 0, result.stderr)
            self.assertEqual(json.loads(result.stdout)["restored"], is_restored)
            self.run_command("down")
