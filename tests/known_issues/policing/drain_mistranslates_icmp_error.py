"""A socket has UDP flows to two servers. A drain moves its mapping with a packet to the first one.
The second server still sends to the old address, and an inside router answers Fragmentation Needed.

With --control nothing is drained.
"""

import struct

from .capture_support import build_icmp, build_udp
from .policing_support import (
    INSIDE,
    OUTSIDE,
    ParsedPacket,
    Routers,
    reload_config,
    start_cluster,
    start_gateway,
)
from .testbed import IS_CONTROL, run_in_sandbox
from ..sandbox import SetupError, compare_results


SUBSCRIBER, FIRST_SERVER, SECOND_SERVER = (
    ("100.64.0.1", 5000),
    ("203.0.113.1", 443),
    ("203.0.113.2", 443),
)
FUNCTIONS = '[[function]]\ntype = "nat"\npublic_prefixes = ["198.18.0.0/30", "198.19.0.0/30"]\n'


def main():
    start_cluster(FUNCTIONS)
    routers = Routers()
    start_gateway()
    old_end = routers.forward_packet(INSIDE, build_udp(SUBSCRIBER, SECOND_SERVER)).source_end
    if not IS_CONTROL:
        reload_config(FUNCTIONS + f'drained_prefixes = ["{old_end[0]}"]\n')
    new_end = routers.forward_packet(INSIDE, build_udp(SUBSCRIBER, FIRST_SERVER)).source_end
    if (new_end == old_end) != IS_CONTROL:
        raise SetupError(f"the mapping was {old_end}, and is {new_end}")
    delivered = routers.forward_packet(OUTSIDE, build_udp(SECOND_SERVER, old_end, bytes(1400)))
    error = routers.forward_packet(
        INSIDE,
        build_icmp(
            "10.0.0.1", SECOND_SERVER[0], 3, 4, struct.pack("!HH", 0, 1380) + delivered.raw[:64]
        ),
    )
    actual = (
        "an error that quotes a packet to %s:%d" % ParsedPacket(error.data[8:]).destination_end
        if error
        else "no error"
    )
    return compare_results("an error that quotes a packet to %s:%d" % old_end, actual)


run_in_sandbox(main)
