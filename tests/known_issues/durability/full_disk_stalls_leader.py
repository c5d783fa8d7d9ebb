"""The disk of a partition's leader is full, and the partition has 450,000 sessions.

docs/durability.md: one full disk of a group affects no packet. The script counts the packets of an
otherwise idle cluster that wait over 20 ms. With --control the disk has space.
"""

import time

from .harness import IS_CONTROL, Cluster, SetupError, make_config, run_case

SESSION_COUNT = 450_000
MEASUREMENT_SECONDS = 15
SUBSCRIBER = "100.64.0.1"


def list_stalls(cluster):
    """Returns the delays of over 20 ms, in milliseconds."""
    delays, end_time = [], time.monotonic() + MEASUREMENT_SECONDS
    while (start_time := time.monotonic()) < end_time:
        cluster.forward_packet((SUBSCRIBER, 5000))
        delays.append(round(1000 * (time.monotonic() - start_time)))
        time.sleep(0.002)
    return [delay for delay in delays if delay > 20]


def check_delays(directory):
    cluster = Cluster(directory)
    cluster.mount_small_disk(0, mebibyte_count=600)
    cluster.create_cluster(make_config(partition_count=1, subscriber_prefixes=("100.64.0.0/10",)))
    cluster.start_sessions(range(SESSION_COUNT))
    cluster.wait_for_status(
        lambda status: status["partitions"][0]["leader"] == "store-0", "store-0 led"
    )
    cluster.count_served_subscribers([SUBSCRIBER], 10)
    time.sleep(3)
    earlier_stalls = list_stalls(cluster)
    print("stalls before, in ms:", earlier_stalls)
    if len(earlier_stalls) > 4:
        raise SetupError("the machine is too busy for this measurement")

    if not IS_CONTROL:
        cluster.fill_disk(0)
    cluster.start_sessions(range(SESSION_COUNT, SESSION_COUNT + 100))
    time.sleep(2)
    stalls = list_stalls(cluster)
    print("stalls afterwards, in ms:", stalls)
    cluster.print_status()
    expected = f"under 10 stalls in {MEASUREMENT_SECONDS} s"
    return expected, expected if len(stalls) < 10 else f"{len(stalls)} stalls"


run_case(check_delays)
