"""One corrupted byte silences a connection between store nodes, and nothing notices.

The network changes one byte of one TCP segment from store-h0 to store-h1, in the length of a
message, as a defect that the TCP checksum misses does. 5 s later store-h2 is killed, which a group
of three survives. With --control the byte is in the message's body.
"""

import argparse
import subprocess
import time

from .clients import Prober
from .load import Load
from .testbed import Testbed
from ..sandbox import SetupError, run_main

TCP_HEADER_BYTES = 32
LENGTH_HIGH_BYTE_OFFSET, BODY_OFFSET = 3, 24


def corrupt_one_segment(testbed, offset):
    """veth verifies no checksum. A short segment starts with a frame header."""
    source, destination = testbed.addresses["h0"], testbed.addresses["h1"]
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=(
            "add chain ip bed corruption { type filter hook forward priority 1; }\n"
            f"add rule ip bed corruption ip saddr {source} ip daddr {destination} "
            "ip length 100-300 "
            "tcp doff 8 tcp flags & psh != 0 limit rate 1/day burst 1 packets counter "
            f"@th,{8 * (TCP_HEADER_BYTES + offset)},8 set 0x08\n"
        ),
    )
    time.sleep(1)
    listing = subprocess.run(
        "nft list chain ip bed corruption".split(), text=True, check=True, capture_output=True
    ).stdout
    if "counter packets 1 " not in listing:
        raise SetupError(listing)
    subprocess.run("nft flush chain ip bed corruption".split(), check=True)


class SeparatedTestbed(Testbed):
    """h0 and h1 have no instance, so the only connection between them is that of Raft."""

    def define_process(self, name, host, *arguments):
        for names, hosts in ((self.stores, self.hosts[:3]), (self.instances, self.hosts[3:])):
            if name in names and host not in hosts:
                names.remove(name)
                return
        super().define_process(name, host, *arguments)


def main(directory):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    testbed = SeparatedTestbed(
        directory,
        host_count=5,
        instance_count=2,
        gateway_count=1,
        radius_count=0,
        collector_count=1,
        controller_count=1,
    )
    testbed.start_cluster()
    load = Load(Prober(testbed), 500)
    time.sleep(2)
    corruption_time = time.time()
    corrupt_one_segment(testbed, BODY_OFFSET if arguments.control else LENGTH_HIGH_BYTE_OFFSET)
    time.sleep(5)
    status = testbed.get_status()
    print("before the kill:", status["health"], status["problems"], status["failed_links"])
    testbed.kill_process("store-h2")
    time.sleep(20)
    status = testbed.get_status()
    print("20 s after it:", status["health"], status["problems"][:3], status["failed_links"])
    load.stop_sending(2)
    delay = load.get_max_delay(corruption_time)
    missing_count = load.count_missing_packets()
    print(f"expected every packet within 2 s, got {missing_count} missing and {delay:.2f} s")
    return int(delay > 2 or missing_count > 0)


run_main(main)
