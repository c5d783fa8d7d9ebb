"""Four subscribers with plans of 1 Mbit/s send 1.6 Mbit/s each, under an aggregate of 5 Mbit/s.
Sixteen more overload the aggregate during the first 10 s. The script reads the drop reasons from 30
s to 40 s.

With --control there is no overload.
"""

import collections

from .capture_support import Capture, build_udp, run_capture
from .testbed import IS_CONTROL, run_in_sandbox
from ..sandbox import compare_results


FUNCTIONS = (
    '[[function]]\ntype = "rate_limiter"\n[[function.plan]]\nprefixes = ["100.64.0.0/16"]\n'
    'rate = "1Mbit/s"\nburst = "125kB"\naggregate_rate = "5Mbit/s"\n'
)


def main():
    capture = Capture()
    for index in range(4 if IS_CONTROL else 20):
        packet = build_udp((f"100.64.0.{index + 1}", 5000), ("203.0.113.1", 443), bytes(972))
        capture.packets += [
            ((count + index / 20) / 200, packet) for count in range(200 * (40 if index < 4 else 10))
        ]
    capture.packets.sort()
    result = run_capture(capture, FUNCTIONS, partitions=16, arguments=("--max-skew", "1ms"))
    verdicts = collections.Counter(
        result.get_verdict(index)
        for index, (offset, _) in enumerate(capture.packets)
        if offset > 30
    )
    print(dict(verdicts))
    return compare_results(
        "0 drops as over_aggregate_rate",
        f"{verdicts['over_aggregate_rate']} drops as over_aggregate_rate",
    )


run_in_sandbox(main)
