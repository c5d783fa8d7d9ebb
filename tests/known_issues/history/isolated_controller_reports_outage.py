"""`status` says `unavailable` and recommends `recover` while every packet is forwarded.

The elected controller is cut off from the store nodes' hosts and the gateways. It still reaches
etcd, and the standby controller reaches everything. With --control, the standby is cut off instead.
"""

import sys
import time

from .clients import Prober
from .load import Load
from .testbed import Testbed
from ..sandbox import SetupError, run_main


def main(directory):
    testbed = Testbed(directory, host_count=3, radius_count=0, collector_count=1)
    testbed.start_cluster()
    load = Load(Prober(testbed), 1000)
    elected = [name for name in testbed.controllers if "elected" in testbed.read_log(name)]
    if len(elected) != 1:
        raise SetupError(f"the elected controllers {elected}")
    time.sleep(2)
    testbed.set_cut(
        "cut",
        [name for name in testbed.controllers if (name in elected) != ("--control" in sys.argv)],
        [*testbed.hosts, *testbed.gateways],
    )
    results = []
    for _ in range(6):
        time.sleep(1)
        results.append(testbed.run_command("status"))
    print(results[-1].stdout)
    load.stop_sending(1)
    delay = load.get_max_delay()
    if load.count_missing_packets() or delay > 0.9:
        raise SetupError(f"a loss, or a delay of {delay} s")
    count = sum("unavailable" in result.stdout for result in results)
    print(
        f"expected no `unavailable` with delays up to {delay:.2f} s, got {count} of {len(results)}"
    )
    return int(count > 0)


run_main(main)
