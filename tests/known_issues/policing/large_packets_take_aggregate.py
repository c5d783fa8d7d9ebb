"""Eight subscribers offer 19.2 Mbit/s to an aggregate of 10 Mbit/s. The first sends 8 Mbit/s of
that, in packets of 3,000 bytes.

With --control its packets have 1,500 bytes, like those of the others.
"""

import time

from .capture_support import build_udp
from .policing_support import INSIDE, OUTSIDE, Routers, sleep_until, start_cluster, start_gateway
from .testbed import IS_CONTROL, run_in_sandbox


FUNCTIONS = (
    '[[function]]\ntype = "rate_limiter"\n[[function.plan]]\nprefixes = ["100.64.0.0/16"]\n'
    'rate = "10Mbit/s"\naggregate_rate = "10Mbit/s"\n'
)
SECONDS, WARMUP_SECONDS = 15, 4


def main():
    start_cluster(FUNCTIONS, 16)
    routers = Routers()
    start_gateway(inside_mtu=9000, outside_mtu=9000)
    schedule = []
    for index in range(8):
        size, rate = (1500 if IS_CONTROL else 3000, 1_000_000) if index == 0 else (1500, 200_000)
        for count in range(SECONDS * rate // size):
            offset = (count + index / 8) * size / rate
            schedule.append(
                (
                    offset,
                    index,
                    build_udp(
                        (f"100.64.0.{index + 1}", 5000),
                        ("203.0.113.1", 443),
                        bytes([offset > WARMUP_SECONDS]) * (size - 28),
                    ),
                )
            )
    schedule.sort()
    start_time = time.monotonic()
    for offset, _, packet in schedule:
        sleep_until(start_time + offset)
        routers.send_packet(INSIDE, packet)
    time.sleep(1)
    loss_percents = [
        round(
            100
            - 100
            * sum(
                packet.raw[-1]
                for packet in routers.received[OUTSIDE]
                if packet.source == f"100.64.0.{index + 1}"
            )
            / sum(packet[-1] for _, sender, packet in schedule if sender == index)
        )
        for index in range(8)
    ]
    print("percent lost by each subscriber:", *loss_percents)
    difference = abs(round(sum(loss_percents[1:]) / 7) - loss_percents[0])
    print(f"expected losses within 25 points of each other, got {difference} points")
    return int(difference > 25)


run_in_sandbox(main)
