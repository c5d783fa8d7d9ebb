"""One network namespace for each process, joined by a router whose nftables rules make faults."""

import json
import os
import subprocess
from collections.abc import Iterable

MTU = 1500
EXIT_SKIPPED = 77
# The kernel removes all that the first process of these namespaces has created when it ends.
SANDBOX_COMMAND = ("unshare", "--pid", "--mount", "--net", "--mount-proc", "--fork", "--kill-child")
ROUTER_ADDRESS = "10.0.0.254"
# veth passes segmentation offloads whole, which would hide the MTU from the router.
LINK_OPTIONS = f"mtu {MTU} gso_max_segs 1"


def can_create_sandbox() -> bool:
    return subprocess.run([*SANDBOX_COMMAND, "nft", "add", "table", "ip", "probe"],
                          capture_output=True, check=False).returncode == 0


def run_in(host: str, *arguments: str, script: str = "") -> str:
    return subprocess.run(["ip", "netns", "exec", host, *arguments], input=script, text=True,
                          stdout=subprocess.PIPE, check=True).stdout


class Network:
    def __init__(self, local_host: str, other_hosts: Iterable[str]) -> None:
        """`local_host` names the namespace of the caller, which SANDBOX_COMMAND has started."""
        if os.getpid() != 1:
            raise RuntimeError("a Network must be created by the first process of a sandbox")
        subprocess.run(["mount", "-t", "tmpfs", "sandbox", "/run"], check=True)
        subprocess.run(["ip", "netns", "attach", local_host, "1"], check=True)
        self.addresses = {host: f"10.0.0.{index + 1}"
                          for index, host in enumerate([local_host, *other_hosts])}
        for host in {"router", *self.addresses} - {local_host}:
            subprocess.run(["ip", "netns", "add", host], check=True)
        run_in("router", "sysctl", "--quiet", "net.ipv4.ip_forward=1")
        for index, (host, address) in enumerate(self.addresses.items()):
            run_in("router", "ip", "-batch", "-", script=f"""
                link add port{index} up {LINK_OPTIONS} type veth \
                    peer name uplink {LINK_OPTIONS} netns {host}
                address add {ROUTER_ADDRESS} peer {address} dev port{index}""")
            run_in(host, "ip", "-batch", "-", script=f"""
                link set lo up
                link set uplink up
                address add {address} peer {ROUTER_ADDRESS} dev uplink
                route add 10.0.0.0/24 via {ROUTER_ADDRESS}""")
        run_in("router", "nft", "--file", "-", script=f"""
            table ip bed {{
                counter dropped {{}}
                counter oversized {{}}
                chain faults {{ type filter hook forward priority 0; }}
                chain audit {{
                    type filter hook prerouting priority 0
                    meta length > {MTU} counter name oversized
                }}
            }}""")

    def match_traffic(self, senders: Iterable[str], receivers: Iterable[str]) -> str:
        """Returns an nftables expression."""
        sources, destinations = (",".join(self.addresses[host] for host in hosts)
                                 for hosts in (senders, receivers))
        return f"ip saddr {{ {sources} }} ip daddr {{ {destinations} }}"

    def match_cut(self, first: list[str], second: list[str],
                  expressions: tuple[str | None, str | None]) -> list[str]:
        """`expressions` select the packets from `first` to `second`, and the reverse ones."""
        return [f"{self.match_traffic(*hosts)} {expression}"
                for hosts, expression in zip(((first, second), (second, first)), expressions)
                if expression is not None]

    def set_drop_rules(self, expressions: Iterable[str]) -> None:
        """Replaces the rules atomically. A sender gets no error for a dropped packet."""
        run_in("router", "nft", "--file", "-", script="flush chain bed faults\n" + "".join(
            f"add rule bed faults {expression} counter name dropped drop\n"
            for expression in expressions))

    def set_path_mtu(self, mtu: int) -> None:
        """The router answers a larger packet with an ICMP error."""
        run_in("router", "ip", "-batch", "-", script="".join(
            f"route replace {address} dev port{index} mtu lock {mtu}\n"
            for index, address in enumerate(self.addresses.values())))

    def set_uplink_rate(self, host: str, mbits_per_second: int | None) -> None:
        """Limits what `host` sends, with a queue of 20 ms. None ends the limit."""
        qdisc = (f"tbf rate {mbits_per_second}mbit burst 16kb latency 20ms" if mbits_per_second
                 else "pfifo")
        run_in(host, "tc", "qdisc", "replace", "dev", "uplink", "root", *qdisc.split())

    def read_packet_count(self, counter: str) -> int:
        listing = json.loads(run_in("router", "nft", "--json", "list", "counter", "bed", counter))
        return int(listing["nftables"][-1]["counter"]["packets"])
