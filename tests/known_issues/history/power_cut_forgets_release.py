"""After a power cut, a packet that preceded its subscriber's release leaves the chain.

A cut-off gateway receives the packet, and `subscriber release` succeeds. The store nodes and the
instances are then killed for 5 s, and the cut heals. With --control they are paused instead.
"""

import signal
import sys
import time

from .clients import Prober
from .testbed import Testbed
from ..sandbox import SetupError, run_main

SUBSCRIBER = "100.64.1.1"


def main(directory):
    has_power_cut = "--control" not in sys.argv
    testbed = Testbed(directory, host_count=3, partition_count=1, radius_count=0,
                      collector_count=1, controller_count=1)
    testbed.start_cluster()
    prober = Prober(testbed)

    def send_packet(address, port):
        return prober.send_probe("", True, (address, port), ("12.0.0.1", 443), gateway="gw1")

    if not prober.wait_for_arrival(send_packet(SUBSCRIBER, 5000)):
        raise SetupError("a loss without a fault")
    time.sleep(2)
    testbed.set_cut("cut", ["gw1"], testbed.hosts)
    time.sleep(3)  # The gateway then sends no record before a leader has answered.
    probe = send_packet(SUBSCRIBER, 6000)
    time.sleep(1)
    if testbed.run_command("subscriber", "release", SUBSCRIBER).returncode:
        raise SetupError("a failed release")
    time.sleep(2)
    names = testbed.stores + testbed.instances + testbed.controllers
    for name in names:
        testbed.send_signal(name, signal.SIGKILL if has_power_cut else signal.SIGSTOP)
    time.sleep(3)
    testbed.set_cut("cut")
    time.sleep(2)
    for name in names:
        testbed.start_process(name) if has_power_cut else testbed.send_signal(name, signal.SIGCONT)
    if not any(prober.wait_for_arrival(send_packet("100.64.9.9", 5000), 10) for _ in range(4)):
        raise SetupError("no packet after the outage")
    arrival = prober.wait_for_arrival(probe, 2)
    print(f"expected no packet from before the release, got {arrival}")
    return int(arrival is not None)


run_main(main)
