"""A datagram is lost if its fragments take two gateways and the first one's gateway stalls.

Each datagram's two fragments reach their gateways in order, within a millisecond. gw0, which has
the first fragments, is cut off from the cluster for 3 s (--pause: paused). With --control it gets
both fragments.
"""

import signal
import sys
import time

from .clients import Prober
from .testbed import Testbed
from ..sandbox import SetupError, run_main


def main(directory):
    testbed = Testbed(directory, host_count=3, radius_count=0, collector_count=1)
    testbed.start_cluster()
    prober = Prober(testbed)
    gateways = ["gw0", "gw0" if "--control" in sys.argv else "gw1"]

    def send_datagrams(seconds):
        probes = []
        for _ in range(seconds * 20):
            probes.append(
                prober.send_probe(
                    "fragments",
                    True,
                    ("100.70.0.1", 4500),
                    ("12.0.0.1", 4500),
                    bytes(2000),
                    fragment_gateways=gateways,
                )
            )
            time.sleep(0.05)
        return probes

    if not all(map(prober.wait_for_arrival, send_datagrams(1))):
        raise SetupError("a loss without a fault")
    if "--pause" in sys.argv:
        testbed.send_signal("gw0", signal.SIGSTOP)
    else:
        testbed.set_cut("cut", ["gw0"], testbed.hosts)
    probes = send_datagrams(3)
    testbed.send_signal("gw0", signal.SIGCONT)
    testbed.set_cut("cut")
    time.sleep(6)
    print("drops:", testbed.count_drops())
    count = sum(bool(probe["arrivals"]) for probe in probes)
    print(f"expected {len(probes)} whole datagrams, got {count}")
    return int(count < len(probes))


run_main(main)
