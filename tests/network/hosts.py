"""A deployment as docs/deployment.md describes it: each host has its own files, and runs `host`."""

import json
import os
import shutil
import signal
import subprocess
from dataclasses import replace
from pathlib import Path

from ..blackbox.chain import Chain
from ..blackbox.fixture import Argument, wait_until
from ..blackbox.record import Json, parse_json_lines
from ..blackbox.router import ROUTER_MAC
from ..scenarios.access_network import SECRET
from .cluster import GATEWAY_ENDPOINT, ROUTER_ENDPOINT
from .topology import MTU, Network

SERVERS = ("a", "b", "c", "d")
GATEWAY_HOST = "edge"  # The test's own namespace.
RADIUS_PORT = 1813
# A unit is ROLE@HOST.
UNITS = ("controller@a", "controller@b", *(f"host@{host}" for host in SERVERS), "collector@c",
         "collector@d", "radius@a", "radius@d", f"gateway@{GATEWAY_HOST}")


class Hosts:
    def __init__(self, program: Path, directory: Path, chain: Chain) -> None:
        self.directory = directory
        self.chain = replace(chain, partition_count=6, has_live_clock=True)
        self.names = (*SERVERS, GATEWAY_HOST)
        self.network = Network(GATEWAY_HOST, [*SERVERS, "etcd"])
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.gateway = GATEWAY_ENDPOINT  # Of the one that starts next.
        self.etcd_url = f"http://{self.network.addresses['etcd']}:2379"
        self.radius_listeners = [(self.network.addresses[unit.split("@")[1]], RADIUS_PORT)
                                 for unit in UNITS if unit.startswith("radius@")]
        for host in self.names:
            self.get_path(host, "").mkdir(parents=True)
            self.install_program(host, program)

    def get_path(self, host: str, name: str) -> Path:
        return Path("/run/hosts") / host / name

    def install_program(self, host: str, program: Path) -> None:
        self.get_path(host, "chainkeeper").unlink(missing_ok=True)
        self.get_path(host, "chainkeeper").symlink_to(program)

    def start_cluster(self) -> None:
        self.run_command("a", "keygen", self.directory / "old.key")
        secret_path = self.directory / "radius-secret"
        secret_path.write_bytes(SECRET)
        secret_path.chmod(0o600)
        for host in self.names:
            shutil.copy(self.directory / "old.key", self.get_path(host, "key"))
        self.start_process("etcd", "etcd", "etcd", "--data-dir=/run/etcd",
                           f"--listen-client-urls={self.etcd_url}",
                           f"--advertise-client-urls={self.etcd_url}")
        for unit in UNITS[:-1]:
            self.start_unit(unit)
        wait_until(lambda: len(self.get_status().get("nodes", [])) == 2 * len(SERVERS),
                   "all nodes registered")
        self.run_command("a", "init", "--config", self.chain.write_config(self.directory),
                         "--all-instances")
        self.start_unit(UNITS[-1])
        self.wait_for_log(UNITS[-1], "is forwarding")
        self.wait_until_healthy()

    def start_unit(self, unit: str) -> None:
        role, host = unit.split("@")
        address = self.network.addresses[host]
        flags = {
            "controller": [f"--listen={address}:7000"],
            "host": [f"--name={host}", f"--listen={address}:7100", "--stores=1", "--instances=1",
                     f"--data-dir={self.get_path(host, 'data')}"],
            "collector": [f"--events-dir={self.get_path(host, 'events')}"],
            "radius": [f"--listen={address}:{RADIUS_PORT}",
                       f"--secret-file={self.directory / 'radius-secret'}"],
            "gateway": [
                "--mode=vxlan", "--threads=2", f"--name={self.gateway[0]}",
                f"--listen={self.gateway[0]}",
                *(f"--{side}-{flag}" for side in ("inside", "outside") for flag in (
                    f"peer={ROUTER_ENDPOINT[0]}", f"peer-mac={ROUTER_MAC}", f"mtu={MTU}"))]}
        self.start_process(unit, host, self.get_path(host, "chainkeeper"), role, *flags[role])

    def stop_unit(self, unit: str, number: signal.Signals = signal.SIGTERM) -> None:
        process = self.processes.pop(unit)
        process.send_signal(number)
        process.wait()

    def list_units(self, host: str) -> list[str]:
        return [unit for unit in UNITS if unit.endswith(f"@{host}")]

    def list_node_pids(self, host: str) -> dict[str, int]:
        """Returns the children of `host` by their role, such as "store"."""
        tasks = Path(f"/proc/{self.processes[f'host@{host}'].pid}/task")
        return {Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]: int(pid)
                for path in tasks.glob("*/children") for pid in path.read_text().split()}

    def make_environment(self, host: str) -> dict[str, str]:
        return {name: value for name, value in os.environ.items()
                if not name.startswith("CHAINKEEPER_")} | {
            "CHAINKEEPER_ETCD": self.etcd_url,
            "CHAINKEEPER_CLUSTER_DIR": str(self.directory / host),  # For its kept programs.
            "CHAINKEEPER_KEY_FILE": str(self.get_path(host, "key"))}

    def start_process(self, name: str, host: str, *arguments: Argument) -> None:
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                ["ip", "netns", "exec", host, *map(str, arguments)],
                env=self.make_environment(host), stdout=log, stderr=log, start_new_session=True)

    def run_command(self, host: str, *arguments: Argument, expected_status: int | None = 0) -> str:
        """Returns the standard error if `expected_status` is above 0, and otherwise the output."""
        process = subprocess.run(
            ["ip", "netns", "exec", host, self.get_path(host, "chainkeeper"), *map(str, arguments)],
            env=self.make_environment(host), text=True, capture_output=True, check=False)
        assert expected_status in (None, process.returncode), (
            f"{arguments} on {host} exited with {process.returncode}: {process.stdout}"
            f"{process.stderr}")
        return process.stderr if expected_status else process.stdout

    def read_json(self, host: str, *arguments: Argument) -> list[Json]:
        return parse_json_lines(self.run_command(host, *arguments, "--json"))

    def get_status(self) -> Json:
        """Returns an empty object if no controller answers."""
        return dict(json.loads(self.run_command(GATEWAY_HOST, "status", "--json", "--timeout=1s",
                                                expected_status=None) or "{}"))

    def wait_until_healthy(self, waits_for_collectors: bool = False) -> None:
        """A restarted collector takes seconds to compare its files with the other's."""
        def is_healthy() -> bool:
            status = self.get_status()
            nodes = [node for node in status.get("nodes", [])
                     if node["role"] != "gateway" and node["state"] != "dead"]
            problems = [text for text in status.get("problems", ["no status"])
                        if waits_for_collectors or "collector" not in text]
            return not problems and status["converged"] and len(nodes) >= 2 * len(SERVERS)

        try:
            wait_until(is_healthy, "the cluster was healthy")
        except AssertionError:
            print(self.run_command("a", "status", "--partitions", expected_status=None))
            raise

    def wait_for_log(self, unit: str, text: str) -> None:
        wait_until(lambda: text in (self.directory / f"{unit}.log").read_text(),
                   f'{unit} logged "{text}"')
