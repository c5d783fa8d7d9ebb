"""A cluster of separate, unchanged processes, with one network namespace per host.

The root namespace is the switch, on which nftables drops packets, and both routers.
"""

import json
import os
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from ..sandbox import SetupError

PROGRAM = os.path.abspath(os.environ.get("CHAINKEEPER", "build/release/bin/chainkeeper"))
ROUTER = "10.0.0.254"
LINK_OPTIONS = "gso_max_segs 1"  # Drop rules then see single packets.
SECRET = b"radius-secret-0123456789"
RULES = 'alert tcp any any -> any any (msg:"planted"; content:"first-signature!"; sid:9001;)\n'
PLANS = 'rate = "10Gbit/s"\nburst = "1000MB"\nidle_timeout = "3600s"\n'


def wait_until(is_done, seconds, interval=0.1):
    deadline = time.time() + seconds
    while not (result := is_done()) and time.time() < deadline:
        time.sleep(interval)
    return result


@dataclass
class Testbed:
    directory: Path
    host_count: int = 4
    gateway_count: int = 2
    partition_count: int = 8
    instance_count: int = 3
    controller_count: int = 2
    collector_count: int = 2
    radius_count: int = 2
    scan_settings: str = ""

    def __post_init__(self):
        self.hosts = [f"h{index}" for index in range(self.host_count)]
        self.gateways = [f"gw{index}" for index in range(self.gateway_count)]
        self.controllers = [f"ctl{index}" for index in range(self.controller_count)]
        self.collectors = [f"col{index}" for index in range(self.collector_count)]
        self.listeners = [f"rad{index}" for index in range(self.radius_count)]
        self.addresses = {
            name: f"10.0.0.{index + 1}"
            for index, name in enumerate(
                self.hosts
                + self.gateways
                + ["etcd"]
                + self.controllers
                + self.collectors
                + self.listeners
            )
        }
        self.commands, self.processes, self.host_of, self.cuts = {}, {}, {}, {}
        self.stores, self.instances = [], []
        self.lock = threading.RLock()
        self.environment = {
            name: value for name, value in os.environ.items() if not name.startswith("CHAINKEEPER_")
        }
        self.environment.update(
            CHAINKEEPER_CLUSTER_DIR=str(self.directory / "cluster"),
            CHAINKEEPER_ETCD=f"{self.addresses['etcd']}:2379",
        )

    def create_network(self):
        subprocess.run(["mount", "-t", "tmpfs", "sandbox", "/run"], check=True)
        subprocess.run(["sysctl", "-q", "net.ipv4.ip_forward=1"], check=True)
        script = f"link set lo up\naddress add {ROUTER}/32 dev lo\n"
        for host, address in self.addresses.items():
            script += (
                f"netns add {host}\nlink add p{host} up mtu 1600 {LINK_OPTIONS} "
                "type veth peer name uplink mtu 1600 "
                f"{LINK_OPTIONS} netns {host}\naddress add {ROUTER} peer {address} dev p{host}\n"
            )
        subprocess.run(["ip", "-batch", "-"], input=script, text=True, check=True)
        for host, address in self.addresses.items():
            subprocess.run(
                ["ip", "-n", host, "-batch", "-"],
                text=True,
                check=True,
                input=(
                    f"link set lo up\nlink set uplink up\n"
                    f"address add {address} peer {ROUTER} dev uplink\n"
                    f"route add 10.0.0.0/24 via {ROUTER}\n"
                ),
            )
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=("table ip bed { chain faults { type filter hook forward priority 0; }; }\n"),
        )

    def set_cut(self, key, first=None, second=None, is_two_way=True, match=""):
        """Drops packets from the hosts `first` to the hosts `second`; without them, heals `key`."""
        with self.lock:
            self.cuts.pop(key, None)
            if first:
                a, b = (
                    ",".join(self.addresses[host] for host in hosts) for hosts in (first, second)
                )
                self.cuts[key] = [
                    f"ip saddr {{ {x} }} ip daddr {{ {y} }} {match}"
                    for x, y in ((a, b), (b, a))[: 1 + is_two_way]
                ]
            subprocess.run(
                ["nft", "-f", "-"],
                text=True,
                check=True,
                input=(
                    "flush chain ip bed faults\n"
                    + "".join(
                        f"add rule ip bed faults {rule} drop\n"
                        for rules in self.cuts.values()
                        for rule in rules
                    )
                ),
            )

    def define_process(self, name, host, *arguments):
        self.commands[name], self.host_of[name] = list(map(str, arguments)), host
        self.start_process(name)

    def start_process(self, name):
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{self.host_of[name]}", *self.commands[name]],
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def send_signal(self, name, number):
        self.processes[name].send_signal(number)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def run_command(self, *arguments, timeout=150):
        try:
            return subprocess.run(
                [PROGRAM, *map(str, arguments)],
                env=self.environment,
                text=True,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                check=False,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", "no exit")

    def get_status(self, timeout="2s"):
        return json.loads(
            self.run_command("status", "--json", "--partitions", f"--timeout={timeout}").stdout
            or "{}"
        )

    def write_config(self):
        (self.directory / "chain.rules").write_text(RULES)
        settings = {
            "nat": f'instances = {self.instance_count}\npublic_prefixes = ["198.18.0.0/22"]\n',
            "scan_detector": f"shards = 1\n{self.scan_settings}\n",
            "rate_limiter": f"shards = 1\n{PLANS}",
            "ids": 'shards = 1\nrules = ["chain.rules"]\n',
        }
        config = f"[cluster]\npartitions = {self.partition_count}\n"
        config += '[network]\nsubscriber_prefixes = ["100.64.0.0/10", "2001:db8::/32"]\n'
        for name, text in settings.items():
            config += f'[[function]]\ntype = "{name}"\nsegment = "chain"\n{text}'
        (self.directory / "chain.toml").write_text(config)
        return self.directory / "chain.toml"

    def start_cluster(self):
        self.create_network()
        self.run_command("keygen", self.directory / "key")
        self.environment["CHAINKEEPER_KEY_FILE"] = str(self.directory / "key")
        url = f"http://{self.addresses['etcd']}"
        self.define_process(
            "etcd",
            "etcd",
            "etcd",
            "--name=etcd",
            "--data-dir=/run/etcd",
            f"--listen-client-urls={url}:2379",
            f"--advertise-client-urls={url}:2379",
            f"--listen-peer-urls={url}:2380",
            f"--initial-advertise-peer-urls={url}:2380",
            f"--initial-cluster=etcd={url}:2380",
        )
        for name in self.controllers:
            self.define_process(
                name,
                name,
                PROGRAM,
                "controller",
                "--name",
                name,
                "--listen",
                f"{self.addresses[name]}:7000",
            )
        for host in self.hosts:
            self.stores.append(f"store-{host}")
            self.define_process(
                f"store-{host}",
                host,
                PROGRAM,
                "store",
                "--name",
                f"store-{host}",
                "--failure-domain",
                host,
                "--listen",
                f"{self.addresses[host]}:7100",
                "--data-dir",
                f"/run/data-{host}",
            )
            self.instances.append(f"chain-{host}")
            self.define_process(
                f"chain-{host}",
                host,
                PROGRAM,
                "instance",
                "--name",
                f"chain-{host}",
                "--function",
                "chain",
                "--failure-domain",
                host,
                "--listen",
                f"{self.addresses[host]}:7101",
            )
        if not wait_until(
            lambda: len(self.get_status().get("nodes", [])) == len(self.stores + self.instances), 40
        ):
            raise SetupError("nodes that did not register")
        if (result := self.run_command("init", "--config", self.write_config())).returncode:
            raise SetupError(result.stderr)
        for name in self.collectors:
            self.define_process(
                name, name, PROGRAM, "collector", "--events-dir", self.directory / name
            )
        secret_path = self.directory / "secret"
        secret_path.write_bytes(SECRET + b"\n")
        secret_path.chmod(0o600)
        for name in self.listeners:
            self.define_process(
                name,
                name,
                PROGRAM,
                "radius",
                "--listen",
                f"{self.addresses[name]}:1813",
                "--secret-file",
                secret_path,
            )
        for name in self.gateways:
            flags = [
                "--mode=vxlan",
                "--listen",
                self.addresses[name],
                "--inside-mtu=1500",
                "--outside-mtu=1500",
                *(
                    f"--{side}-{flag}"
                    for side in ("inside", "outside")
                    for flag in (f"peer={ROUTER}", "peer-mac=02:00:00:00:00:01")
                ),
            ]
            self.define_process(
                name, name, PROGRAM, "gateway", "--name", name, "--stats-interval=1s", *flags
            )
        if not wait_until(
            lambda: all("is forwarding" in self.read_log(name) for name in self.gateways)
            and self.get_status().get("converged"),
            40,
        ):
            raise SetupError("a cluster that did not converge")

    def count_drops(self):
        """Returns the sum of the running gateways' drop counters, by reason."""
        totals: dict[str, int] = {}
        for name in self.gateways:
            lines = [
                line
                for line in self.read_log(name).splitlines()
                if line.startswith("{") and '"gateway_drops"' in line and line.endswith("}")
            ]
            for counters in map(json.loads, lines[-1:]):
                for reason, count in (counters["gateway_drops"] | counters["chain_drops"]).items():
                    if count:
                        totals[reason] = totals.get(reason, 0) + count
        return totals
