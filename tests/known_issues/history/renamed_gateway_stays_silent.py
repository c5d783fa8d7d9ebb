"""A gateway that restarts on its interfaces under another --name leaves scan blocking off.

docs/gateway.md: the silence "ends when a gateway with its --name or its interfaces starts". With
--control the name stays. The scan follows the restart by more than `window`, which is 5 s here.
"""

import signal
import sys
import time

from .clients import SYN, Prober
from .load import Load
from .testbed import Testbed
from ..sandbox import SetupError, run_main


def main(directory):
    testbed = Testbed(
        directory,
        host_count=3,
        gateway_count=1,
        radius_count=0,
        collector_count=1,
        scan_settings='window = "5s"',
    )
    testbed.start_cluster()
    prober = Prober(testbed)
    Load(prober, 200)
    time.sleep(2)
    testbed.kill_process("gw0", signal.SIGTERM)
    if "--control" not in sys.argv:
        testbed.commands["gw0"][testbed.commands["gw0"].index("--name") + 1] = "edge-a"
    if not testbed.start_gateway("gw0"):
        raise SetupError("no gateway")
    time.sleep(40)
    for index in range(150):
        prober.send_probe(
            "scan",
            True,
            ("100.70.0.1", 30000 + index),
            (f"12.5.0.{index + 1}", 23),
            tcp=(SYN, 1, 0),
        )
        time.sleep(0.002)
    time.sleep(8)
    status = testbed.get_status()
    print("status:", status["health"], status["problems"])
    count = len(testbed.read_events("--type=scan", "--address=100.70.0.1"))
    print(f"expected a healthy cluster and 1 scan block, got {status['health']} and {count}")
    return int(count != 1 or any("silent" in problem for problem in status["problems"]))


run_main(main)
