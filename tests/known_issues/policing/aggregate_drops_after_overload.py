"""An aggregate of 1 Mbit/s is overloaded for 15 s. From then on, its load is 80% of its rate.

No burst is configured, so aggregate_burst is the plan's burst of 1 MB, or 8 s of aggregate_rate.
With --control it is 300 kB, so that each packet waits for the shard.
"""

import struct
import time

from .capture_support import build_udp
from .policing_support import INSIDE, OUTSIDE, Routers, sleep_until, start_cluster, start_gateway
from .testbed import IS_CONTROL, run_in_sandbox
from ..sandbox import SetupError, compare_results


BYTES_PER_SECOND, PACKET_BYTES, OVERLOAD_END, END_TIME = 125_000, 100, 15, 25
FUNCTIONS = (
    '[[function]]\ntype = "rate_limiter"\n[[function.plan]]\nname = "iot"\n'
    'prefixes = ["100.64.0.0/16"]\n'
    'rate = "100kbit/s"\naggregate_rate = "1Mbit/s"\n' + 'aggregate_burst = "300kB"\n' * IS_CONTROL
)


def main():
    packets = [
        build_udp((f"100.64.0.{index}", 5000), ("203.0.113.1", 443), bytes(PACKET_BYTES - 28))
        for index in range(1, 200)
    ]
    start_cluster(FUNCTIONS, 16)
    routers = Routers()
    gateway = start_gateway()
    start_time, offset = time.monotonic(), 0.0
    send_times: list[float] = []
    while offset < END_TIME:
        sleep_until(start_time + offset)
        packet = packets[len(send_times) % len(packets)]
        routers.send_packet(INSIDE, packet[:-4] + struct.pack("!I", len(send_times)))
        send_times.append(time.monotonic() - start_time)
        if offset < OVERLOAD_END:
            overload_end = send_times[-1]
        offset += PACKET_BYTES / BYTES_PER_SECOND / (3 if offset < OVERLOAD_END else 0.8)
    drops = gateway.read_drops()
    if list(drops) != ["rate_limiter.over_aggregate_rate"]:
        raise SetupError(f"the drops are {drops}")
    left_indexes = {int.from_bytes(packet.raw[-4:], "big") for packet in routers.received[OUTSIDE]}
    delays = [
        send_time - overload_end
        for index, send_time in enumerate(send_times)
        if index not in left_indexes
    ]
    print(
        "drops in each second after the overload:",
        *(
            sum(second < delay <= second + 1 for delay in delays)
            for second in range(END_TIME - OVERLOAD_END)
        ),
    )
    print(f"the last drop came {max(delays):.2f} s after the overload")
    return compare_results(
        "0 drops later than 1.1 s after the overload",
        f"{sum(delay > 1.1 for delay in delays)} drops later than 1.1 s after the overload",
    )


run_in_sandbox(main)
