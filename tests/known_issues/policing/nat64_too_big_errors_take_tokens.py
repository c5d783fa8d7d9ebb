"""A NAT64 subscriber with a plan of 1 Mbit/s uploads at 0.8 Mbit/s. A server sends it 0.8 Mbit/s in
packets of 1,500 bytes with DF, and never gets the gateway's Fragmentation Needed errors.

With --control the server's packets have 1,480 bytes, and need no error.
"""

import random
import time

from .capture_support import build_udp
from .policing_support import (
    INSIDE,
    OUTSIDE,
    Routers,
    embed_address,
    read_table,
    sleep_until,
    start_cluster,
    start_gateway,
)
from .testbed import IS_CONTROL, run_in_sandbox
from ..sandbox import compare_results


FUNCTIONS = (
    '[[function]]\ntype = "nat"\npublic_prefixes = ["198.18.0.0/28"]\n'
    'nat64_prefixes = ["64:ff9b::/96"]\n'
    '[[function]]\ntype = "rate_limiter"\nrate = "1Mbit/s"\nburst = "125kB"\n'
)
SUBSCRIBER, SERVER = ("2001:db8:0:1::1", 5000), ("203.0.113.1", 443)
PACKET_INTERVAL, PACKET_COUNT = 0.015, 700


def main():
    start_cluster(FUNCTIONS)
    routers = Routers()
    gateway = start_gateway()
    remote_end = (embed_address(SERVER[0]), SERVER[1])
    public_end = routers.forward_packet(INSIDE, build_udp(SUBSCRIBER, remote_end)).source_end
    routers.received[OUTSIDE].clear()
    upload = build_udp(SUBSCRIBER, remote_end, bytes(1452))
    download = build_udp(SERVER, public_end, bytes(1452 if IS_CONTROL else 1472))
    start_time = time.monotonic()
    generator = random.Random(1)
    schedule = [
        ((index + generator.random()) * PACKET_INTERVAL, side, packet)
        for index in range(PACKET_COUNT)
        for side, packet in ((INSIDE, upload), (OUTSIDE, download))
    ]
    for offset, side, packet in sorted(schedule):
        sleep_until(start_time + offset)
        routers.send_packet(side, packet)
    print("drops:", gateway.read_drops())
    print(
        "outbound bucket:", read_table("rate_limiter", "subscribers")["2001:db8:0:1::/64 outbound"]
    )
    left_count = sum(packet.protocol == 17 for packet in routers.received[OUTSIDE])
    return compare_results(
        "0 lost packets of the upload", f"{PACKET_COUNT - left_count} lost packets of the upload"
    )


run_in_sandbox(main)
