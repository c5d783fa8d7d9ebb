"""The faults, and what the cluster must do in each."""

from dataclasses import dataclass
from itertools import combinations

from .topology import MTU

ROLES = ("gateway", "leader", "follower", "shard_leader", "instance", "controller", "collector",
         "etcd")
# These exchange no packets.
UNCONNECTED_PAIRS = {("gateway", "instance"), ("gateway", "collector"), ("instance", "collector"),
                     ("controller", "collector")}
# `function` is every instance of a function, so only another leader can help.
GROUP_PAIRS = [("leader", "function"), ("shard_leader", "function"), ("stores", "controller"),
               ("stores", "collector")]
# No placement avoids these links.
ESSENTIAL_PAIRS = [("gateway", "stores"), ("stores", "function")]

LARGE_PACKETS = "meta length > 1000"
# The nftables expressions for the packets from the first role to the second, and for the reverse.
CUTS: dict[str, tuple[str | None, str | None]] = {
    "full": ("", ""),
    "forward": ("", None),
    "reverse": (None, ""),
    "tcp": ("ip protocol tcp",) * 2,
    "udp": ("ip protocol udp",) * 2,
    "large": (LARGE_PACKETS,) * 2,
}


@dataclass(frozen=True)
class Case:
    first_role: str
    second_role: str
    kind: str
    expressions: tuple[str | None, str | None] = (None, None)
    pauses_first_role: bool = False
    path_mtu: int = MTU
    uplink_mbits_per_second: int | None = None  # Of the first role.
    may_stop_traffic: bool = False
    max_delay_seconds: float = 1
    max_recovery_seconds: float = 3
    fixed_duration_seconds: float | None = None
    requests_per_second: int | None = None

    @property
    def name(self) -> str:
        return "-".join(filter(None, (self.first_role, self.second_role, self.kind)))


def match_randomly(percent: int) -> str:
    return f"numgen random mod 100 < {percent}"


def list_cases() -> list[Case]:
    pairs = [pair for pair in combinations(ROLES, 2) if pair not in UNCONNECTED_PAIRS]
    return [
        *(Case(*pair, kind, cut) for pair in pairs + GROUP_PAIRS for kind, cut in CUTS.items()),
        *(Case(*pair, kind, cut,
               may_stop_traffic=pair[0] != "gateway" or kind not in ("tcp", "large"))
          for pair in ESSENTIAL_PAIRS for kind, cut in CUTS.items()),
        *(Case(first, second, "full", CUTS["full"])
          for first, second in combinations(("rack_a", "rack_b", "rack_c"), 2)),
        *(Case(role, "all", "full", CUTS["full"])
          for role in ("leader", "controller", "collector", "etcd")),
        *(Case(role, "", "pause", pauses_first_role=True) for role in ROLES[1:]),
        Case("leader", "", "slow_uplink", uplink_mbits_per_second=4, requests_per_second=500),
        Case("all", "all", "fragments", ("ip frag-off & 0x3fff != 0", None)),
        Case("all", "all", "mtu", path_mtu=1200),
        Case("all", "all", "loss", (match_randomly(5), None)),
        Case("gateway", "stores", "loss", (match_randomly(5),) * 2, requests_per_second=2000),
        # It lasts long enough that IP fragments would fill the kernel's 4 MB for reassembly.
        Case("gateway", "stores", "loss_burst", (match_randomly(10),) * 2,
             max_recovery_seconds=0.3, fixed_duration_seconds=4, requests_per_second=4000),
        Case("all", "all", "loss_burst", (match_randomly(10), None), max_delay_seconds=1.3,
             max_recovery_seconds=0.3, fixed_duration_seconds=1, requests_per_second=4000),
    ]
