"""A deployment on three racks, with all four functions and VXLAN gateways."""

import json
import os
import subprocess
from dataclasses import replace
from pathlib import Path

from ..blackbox.chain import AGGREGATE_PLAN_RANGE, Chain
from ..blackbox.fixture import Argument, wait_until
from ..blackbox.record import Json
from ..blackbox.router import ROUTER_MAC
from .topology import MTU, Network

RACKS = "abc"
# On the loopback device of the gateway's namespace, which is also the test's.
GATEWAY_ENDPOINT = ("127.0.0.1", 4789)
ROUTER_ENDPOINT = ("127.0.0.2", 4789)
# The first uses a shard for every packet, and the second receives whole packets.
FAULTED_FUNCTIONS = ("rate_limiter", "ids")
# This aggregate never limits, but its burst is too small for grants of several packets.
SHARD_BOUND_CHAIN = Chain(settings={"rate_limiter": f"""[[function.plan]]
prefixes = ["{AGGREGATE_PLAN_RANGE}0.0/16"]
rate = "1Gbit/s"
burst = "1000MB"
aggregate_rate = "100Gbit/s"
aggregate_burst = "330kB"
"""})


class Cluster:
    def __init__(self, program: Path, directory: Path, store_count: int,
                 chain: Chain = SHARD_BOUND_CHAIN, has_standby_collector: bool = False,
                 gateway_count: int = 1, spare_host_count: int = 0) -> None:
        self.program = program
        self.directory = directory
        self.stores = [f"store-{index}" for index in range(store_count)]
        self.chain = replace(chain, partition_count=2 * store_count, has_live_clock=True)
        self.programs = {chain.segments.get(name, name): program for name in chain.functions}
        self.segments = {f"{segment}-{index}": segment  # By the host of each instance.
                         for segment in self.programs for index in (0, 1)}
        self.spare_hosts = [f"spare-{index}" for index in range(spare_host_count)]
        self.gateways = {"gateway": GATEWAY_ENDPOINT} | {
            f"gateway-{index}": (f"127.0.1.{index}", GATEWAY_ENDPOINT[1])
            for index in range(1, gateway_count)}
        self.collectors = ["collector", "standby"][:1 + has_standby_collector]
        hosts = [*self.stores, *self.instances, *self.spare_hosts, "etcd", "controller",
                 *self.collectors, "gateway"]
        self.racks = {host: RACKS[index % len(RACKS)] for index, host in enumerate(hosts)}
        self.network = Network("gateway", [*hosts[:-1], "operator"])
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.environment = {name: value for name, value in os.environ.items()
                            if not name.startswith("CHAINKEEPER_")}
        self.environment.update(CHAINKEEPER_ETCD=f"http://{self.network.addresses['etcd']}:2379")

    @property
    def instances(self) -> list[str]:
        return list(self.segments)

    def list_instances(self, segment: str) -> list[str]:
        return [host for host in self.segments if self.segments[host] == segment]

    def start_processes(self, *gateway_flags: str) -> None:
        self.run_command("keygen", self.directory / "key").check_returncode()
        self.environment["CHAINKEEPER_KEY_FILE"] = str(self.directory / "key")
        url = self.environment["CHAINKEEPER_ETCD"]
        self.start_process("etcd", "etcd", "--data-dir=/run/etcd", f"--listen-client-urls={url}",
                           f"--advertise-client-urls={url}")
        self.start_node("controller", "controller")
        for host in self.stores:
            self.start_node(host, "store", "--failure-domain", self.racks[host])
        for host, segment in self.segments.items():
            self.start_instance(host, segment)
        wait_until(lambda: len(self.get_status().get("nodes", []))
                   == len(self.stores) + len(self.instances), "all nodes registered")
        config_path = self.chain.write_config(self.directory)
        self.run_command("init", "--config", config_path).check_returncode()
        for host in self.collectors:
            self.start_process(host, self.program, "collector", f"--events-dir=/run/{host}")
        for name in self.gateways:
            self.start_gateway(name, *gateway_flags)
        wait_until(lambda: self.get_status().get("converged"), "the cluster converged")

    def start_gateway(self, name: str, *flags: str) -> None:
        self.start_process(
            name, self.program, "gateway", "--mode=vxlan", *flags, "--listen",
            self.gateways[name][0],
            *(f"--{side}-{flag}" for side in ("inside", "outside")
              for flag in (f"peer={ROUTER_ENDPOINT[0]}", f"peer-mac={ROUTER_MAC}", f"mtu={MTU}")))
        wait_until(lambda: "is forwarding" in (self.directory / f"{name}.log").read_text(),
                   f"{name} started")

    def start_instance(self, host: str, segment: str) -> None:
        self.segments[host] = segment
        self.start_node(host, "instance", "--failure-domain", self.racks[host], "--function",
                        segment)

    def start_node(self, host: str, role: str, *options: str) -> None:
        program = self.programs[self.segments[host]] if role == "instance" else self.program
        self.start_process(host, program, role, "--name", host, "--listen",
                           f"{self.network.addresses[host]}:7000", *options)

    def start_process(self, name: str, *arguments: Argument) -> None:
        host = "gateway" if name in self.gateways else name
        # Linux divides the CPUs among sessions, so in one all hosts would share one process's part.
        with (self.directory / f"{name}.log").open("wb") as log:
            self.processes[name] = subprocess.Popen(
                ["ip", "netns", "exec", host, *map(str, arguments)], env=self.environment,
                stdout=log, stderr=log, start_new_session=True)

    def run_command(self, *arguments: Argument) -> subprocess.CompletedProcess[str]:
        with (self.directory / "operator.log").open("ab") as log:
            return subprocess.run(
                ["ip", "netns", "exec", "operator", self.program, *map(str, arguments)],
                env=self.environment, text=True, stdout=subprocess.PIPE, stderr=log, check=False)

    def get_status(self) -> Json:
        """Returns an empty object if no controller answers."""
        return dict(json.loads(self.run_command("status", "--json", "--timeout=1s").stdout or "{}"))

    def has_collected(self, subscriber: str) -> bool:
        return any(f'"{subscriber}"' in path.read_text()
                   for path in Path("/run/collector").glob("*.jsonl"))

    def find_roles(self) -> dict[str, list[str]]:
        """Returns the hosts of each role. The three store roles are on different nodes."""
        status: Json = {}

        def has_all_leaders() -> bool:
            status.update(self.get_status())
            return bool(status.get("converged"))

        wait_until(has_all_leaders, "every group had a leader")
        shard_leader = next(shard["leader"] for shard in status["shards"]
                            if shard["function"] == FAULTED_FUNCTIONS[0])
        partition = next(entry for entry in status["partitions"] if entry["leader"] != shard_leader)
        return {
            **{host: [host] for host in self.racks},
            **{f"rack_{rack}": [host for host in self.racks if self.racks[host] == rack]
               for rack in RACKS},
            "leader": [partition["leader"]],
            "follower": [min(set(partition["voters"]) - {partition["leader"], shard_leader})],
            "shard_leader": [shard_leader],
            "instance": [partition["instances"][name]["active"] for name in FAULTED_FUNCTIONS],
            "function": [host for host in self.instances if host.startswith(FAULTED_FUNCTIONS)],
            "stores": self.stores,
            "all": list(self.racks)}
