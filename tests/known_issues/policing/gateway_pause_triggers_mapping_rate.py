"""A subscriber opens 10 connections per second through two gateways, with max_mappings_per_second =
100. One gateway is paused for 4 s.

With --control no gateway is paused. With --one-gateway all packets use the paused one.
"""

import signal
import sys
import time

from .capture_support import SYN, build_tcp
from .policing_support import INSIDE, OUTSIDE, Routers, sleep_until, start_cluster, start_gateway
from .testbed import IS_CONTROL, list_events, run_in_sandbox
from ..sandbox import compare_results


FUNCTIONS = (
    '[[function]]\ntype = "nat"\npublic_prefixes = ["198.18.0.0/28"]\n'
    "max_mappings_per_second = 100\n"
)
PORTS = (4790, 4790 if "--one-gateway" in sys.argv else 4791)
CONNECTION_COUNT = 80


def main():
    start_cluster(FUNCTIONS)
    routers = Routers()
    gateways = [start_gateway(port=port) for port in sorted(set(PORTS))]
    start_time = time.monotonic()
    for index in range(CONNECTION_COUNT):
        sleep_until(start_time + index / 10)
        if index in (20, 60) and not IS_CONTROL:
            gateways[0].process.send_signal(signal.SIGSTOP if index == 20 else signal.SIGCONT)
        routers.send_packet(
            INSIDE,
            build_tcp(("100.64.0.1", 10000 + index), ("203.0.113.1", 443), 1000, 0, SYN),
            PORTS[index % 2],
        )
    time.sleep(2)
    print("drops:", [gateway.read_drops() for gateway in gateways])
    print(
        f"{len(routers.received[INSIDE])} ICMP errors, and "
        f"{len(list_events('nat_quota'))} nat_quota events"
    )
    return compare_results(
        f"{CONNECTION_COUNT} forwarded SYNs", f"{len(routers.received[OUTSIDE])} forwarded SYNs"
    )


run_in_sandbox(main)
