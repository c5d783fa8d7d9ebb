"""A leader keeps its partitions although its link to a gateway loses most packets, and its
followers' links work.

The link between the gateway and one store node loses --loss percent of the packets for 20 s
(--one-way: only the gateway's). With --control it loses all, which is a cut.
"""

import argparse
import time
from collections import Counter

from .clients import Prober
from .load import Load
from .testbed import Testbed
from ..sandbox import SetupError, run_main


def main(directory):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loss", type=int, default=70)
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--one-way", action="store_true")
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    testbed = Testbed(
        directory,
        host_count=3,
        gateway_count=1,
        radius_count=0,
        collector_count=1,
        controller_count=1,
    )
    testbed.start_cluster()
    load = Load(Prober(testbed), arguments.rate, payload_bytes=700)
    time.sleep(4)
    if not (
        led_count := sum(
            partition["leader"] == "store-h0" for partition in testbed.get_status()["partitions"]
        )
    ):
        raise SetupError("no leader on h0")
    start = time.time()
    healths: Counter[str] = Counter()
    testbed.set_cut(
        "cut",
        ["gw0"],
        ["h0"],
        not arguments.one_way,
        "" if arguments.control else f"numgen random mod 100 < {arguments.loss}",
    )
    while time.time() < start + arguments.seconds:
        time.sleep(1)
        status = testbed.get_status()
        healths[status["health"]] += 1
    testbed.set_cut("cut")
    time.sleep(3)
    load.stop_sending(1)
    final_count = sum(row["leader"] == "store-h0" for row in status["partitions"])
    print(f"store-h0 led {led_count} partitions, and at the end {final_count}")
    print(
        "status:",
        dict(healths),
        status["problems"][:1],
        "failed links:",
        status["failed_links"],
        "drops:",
        testbed.count_drops(),
    )
    delay = load.get_max_delay(start - 0.1)
    lost_count = load.count_missing_packets()
    print(f"expected no loss and delays of at most 1 s, got {lost_count} lost and {delay:.2f} s")
    return int(delay > 1.2 or lost_count > 0)


run_main(main)
