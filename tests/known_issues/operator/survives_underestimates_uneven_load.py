"""`load_percent` of `Survives` is no upper bound if a node's partitions have unequal loads.

Each of three instances has four partitions, and its load of about 56% comes from one of them.
Costly IDS rules give that load at a few thousand packets/s. It needs four idle CPUs.
--control spreads the same load evenly over all partitions.
"""
import json
import random
import signal
import statistics
import time

from .site_harness import (
    IS_CONTROL,
    NAT,
    SetupError,
    Traffic,
    format_chain,
    format_subscriber,
    log,
    report_result,
    run_in_namespaces,
)

PARTITION_COUNT = 12
TARGET_LOAD_PERCENT = 56
TOLERANCE_PERCENT = 8
RULES = "".join(
    f'alert udp any any -> any any (msg:"costly"; sid:{index + 1}; '
    f'pcre:"/([a-m]{{2}})[a-z]{{{1 + index % 20}}}\\1\\1\\1\\d{{{1 + index // 20}}}/";)\n'
    for index in range(300)
)


def choose_subscribers(site):
    """Returns one subscriber for each instance, or with --control for each partition."""
    subscribers: dict[int | str, str] = {}
    for index in range(200):
        address = format_subscriber(index)
        partition = json.loads(site.run_command("status", "--json", "--address", address).stdout)
        key = partition["partition"] if IS_CONTROL else partition["instances"]["ids"]["active"]
        subscribers.setdefault(key, address)
        if len(subscribers) == (PARTITION_COUNT if IS_CONTROL else 3):
            return list(subscribers.values())
    raise SetupError("200 addresses do not cover every partition")


def measure_loads(site, sample_count):
    """Returns the medians of the busiest instance's load and of the prediction, and `any_host`."""
    samples = []
    for _ in range(sample_count):
        time.sleep(1.1)
        status = site.get_status()
        samples.append(
            (
                max(
                    node["load_percent"]
                    for node in status["nodes"]
                    if node["role"] == "instance" and node["state"] != "dead"
                ),
                status["survives"]["load_percent"]["any_host"],
                status["survives"]["any_host"],
            )
        )
    return tuple(map(statistics.median_low, zip(*samples)))


def run_case(site):
    (site.directory / "costly.rules").write_text(RULES)
    site.start_cluster(
        format_chain(
            [NAT, 'type = "ids"\nsegment = "chain"\nrules = ["costly.rules"]\n'], PARTITION_COUNT
        ),
        controller_hosts=["ops"],
    )
    subscribers = choose_subscribers(site)
    traffic = Traffic(site, requests_per_second=200)
    traffic.get_subscriber = lambda index: (subscribers[index % len(subscribers)], 5000)
    traffic.padding = bytes(random.Random(1).choices(b"abcdefghijklmnopqrstuvwxyz", k=1200))
    for _ in range(8):
        time.sleep(1)
        load, predicted_load, is_predicted = measure_loads(site, 3)
        log(
            f"{traffic.requests_per_second:.0f} requests/s: the busiest instance has {load}%, and "
            f"the prediction is {predicted_load}%"
        )
        if abs(load - TARGET_LOAD_PERCENT) <= 3:
            break
        traffic.requests_per_second *= min(TARGET_LOAD_PERCENT / max(load, 1), 2.5)
    else:
        raise SetupError(f"the load did not settle at {TARGET_LOAD_PERCENT}%")

    site.send_signal(signal.SIGKILL, "host-a")
    time.sleep(15)
    later_load = measure_loads(site, 5)[0]
    delay = max(
        request["reply_time"] - request["send_time"]
        for request in traffic.requests[-20000:]
        if request.get("reply_time", 0) > time.time() - 2
    )
    return report_result(
        f"at most the predicted {predicted_load}% (any_host {str(is_predicted).lower()}) plus "
        f"{TOLERANCE_PERCENT} points, 20 s after the loss of host a",
        f"{later_load}% and round trips of {delay:.2f} s",
        later_load <= predicted_load + TOLERANCE_PERCENT,
    )


run_in_namespaces(run_case)
