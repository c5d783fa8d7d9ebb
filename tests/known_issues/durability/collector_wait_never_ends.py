"""After a power cut the collector's host stays down, and one store node crashes every 15 s.

The other two store nodes run all the time. docs/durability.md: a group restarts once a majority of
its disks is back, and "waits up to 30 s for the collectors". With --control no node crashes.
"""

import time

from .harness import IS_CONTROL, Cluster, make_config, run_case, wait_until

SUBSCRIBERS = [f"100.64.0.{host}" for host in range(1, 11)]
CRASH_INTERVAL_SECONDS, CRASH_COUNT = 15, 5


def check_restart(directory):
    cluster = Cluster(directory)
    cluster.create_cluster(make_config())
    wait_until((directory / "cluster" / "events" / "flushed.json").exists, "the collector ran")
    time.sleep(1)

    cluster.kill_all_processes()
    cluster.start_servers()
    cluster.kill_processes("collector")
    for _ in range(CRASH_COUNT):
        served_count = cluster.count_served_subscribers(SUBSCRIBERS, CRASH_INTERVAL_SECONDS)
        if served_count == len(SUBSCRIBERS):
            break
        if not IS_CONTROL:
            cluster.kill_processes("store-2")
            cluster.start_store(2)
    time.sleep(1)
    cluster.print_status()
    limit = f"served subscribers within {CRASH_INTERVAL_SECONDS * CRASH_COUNT} s"
    return f"{len(SUBSCRIBERS)} {limit}", f"{served_count} {limit}"


run_case(check_restart)
