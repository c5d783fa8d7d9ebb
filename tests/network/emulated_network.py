"""One network namespace for each host, joined by link_emulator."""

import ipaddress
import json
import os
import subprocess
import time
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from pathlib import Path

from .topology import run_in

FIRST_ADDRESS = ipaddress.IPv4Address("10.1.0.1")


@dataclass
class HostTraffic:
    """The packets of one host in one interval."""
    peers: set[str] = field(default_factory=set)
    sent_count: int = 0
    received_count: int = 0  # Including those that a cut or its queue has dropped.
    udp_count: int = 0
    empty_tcp_count: int = 0
    overflow_count: int = 0


@dataclass
class TrafficSample:
    seconds: float
    hosts: dict[str, HostTraffic]


class EmulatedNetwork:
    def __init__(self, emulator: Path, packet_limits: dict[str, int],
                 round_trips_ms: list[float], mtu: int) -> None:
        """`packet_limits` has each host's packets per second, in each direction."""
        self.hosts = list(packet_limits)
        self.addresses = {host: str(FIRST_ADDRESS + index) for index, host in enumerate(self.hosts)}
        self.cut_hosts: set[str] = set()
        self.silent_hosts: set[str] = set()
        # The emulator also runs every host's receive path. If it had to compete with the hosts for
        # CPUs, their load would turn into packet loss, and that into more load.
        cpus = sorted(os.sched_getaffinity(0))
        reserved_count = len(cpus) // 3
        os.sched_setaffinity(0, cpus[:reserved_count] or cpus)
        self.emulator = subprocess.Popen(
            [emulator, *(str(round(value * 1000)) for value in round_trips_ms),
             *map(str, packet_limits.values())],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True)
        os.sched_setaffinity(0, cpus[reserved_count:])
        self.sample_time = time.monotonic()
        self.take_sample()
        subprocess.run(["mount", "-t", "tmpfs", "sandbox", "/run"], check=True)
        subprocess.run(["ip", "-batch", "-"], text=True, check=True, input="".join(
            f"netns add {host}\nlink set host{index} netns {host}\n"
            for index, host in enumerate(self.hosts)))
        for index, host in enumerate(self.hosts):
            run_in(host, "ip", "-batch", "-", script=f"""
                link set lo up
                link set host{index} up mtu {mtu} txqueuelen 5000
                address add {self.addresses[host]}/16 dev host{index}""")

    def send_command(self, command: str) -> str:
        assert self.emulator.stdin and self.emulator.stdout
        print(command, file=self.emulator.stdin, flush=True)
        return self.emulator.stdout.readline()

    def set_cut(self, hosts: Iterable[str]) -> None:
        """`hosts` then reach only each other."""
        self.cut_hosts = set(hosts)
        self.update_sides()

    def set_silent(self, hosts: Iterable[str]) -> None:
        """`hosts` then reach nobody."""
        self.silent_hosts = set(hosts)
        self.update_sides()

    def set_unfiltered(self, hosts: Collection[str]) -> None:
        """No cut applies between two of `hosts`."""
        self.send_command("filters " + " ".join(str(int(host not in hosts)) for host in self.hosts))

    def update_sides(self) -> None:
        self.send_command("sides " + " ".join(
            str(index + 2 if host in self.silent_hosts else int(host in self.cut_hosts))
            for index, host in enumerate(self.hosts)))

    def take_sample(self) -> TrafficSample:
        """Returns the traffic since the previous call."""
        traffic = {host: HostTraffic() for host in self.hosts}
        for host, counts in zip(self.hosts, json.loads(self.send_command("counts"))):
            sender = traffic[host]
            sender.udp_count, sender.empty_tcp_count = counts["udp"], counts["empty_tcp"]
            sender.overflow_count = counts["overflows"]
            for index, packet_count in counts["sent"]:
                receiver = traffic[self.hosts[index]]
                sender.peers.add(self.hosts[index])
                receiver.peers.add(host)
                sender.sent_count += packet_count
                receiver.received_count += packet_count
        start_time, self.sample_time = self.sample_time, time.monotonic()
        return TrafficSample(self.sample_time - start_time, traffic)


def get_role(host: str) -> str:
    return host.rsplit("-", 1)[0]


def summarize_traffic(samples: list[TrafficSample]) -> dict[str, dict[str, int]]:
    """Returns, for each role, its hosts' highest figures. The rates are in packets per second."""
    seconds = sum(sample.seconds for sample in samples)
    roles: dict[str, dict[str, int]] = {}
    for host in samples[0].hosts:
        parts = [sample.hosts[host] for sample in samples]
        figures = {
            "peers": len(set().union(*(part.peers for part in parts))),
            "sent": sum(part.sent_count for part in parts) / seconds,
            "udp": sum(part.udp_count for part in parts) / seconds,
            "empty_tcp": sum(part.empty_tcp_count for part in parts) / seconds,
            "received": sum(part.received_count for part in parts) / seconds,
            "peak": max(max(part.sent_count, part.received_count) / max(sample.seconds, 1)
                        for part, sample in zip(parts, samples)),
            "overflows": sum(part.overflow_count for part in parts)}
        if figures["peers"]:
            highest = roles.setdefault(get_role(host), {})
            highest.update({key: max(round(value), highest.get(key, 0))
                            for key, value in figures.items()})
    return roles
