"""While a gateway sheds a UDP flood from 20,000 ports to as many subscribers, another subscriber's
UDP scan is not blocked, although none of its packets is lost.

With --control the same flood goes to 20 subscribers.
"""

import json
import multiprocessing
import socket
import time
from pathlib import Path

from ..policing.capture_support import build_udp
from .harness import (
    GATEWAY_ADDRESS, IS_CONTROL, Cluster, SetupError, encode_udp, run_case, wait_until)

SCANNER, FLOOD_SOURCE = "100.64.200.1", ("203.0.113.1", 7000)
RECEIVER_COUNT = 20 if IS_CONTROL else 20_000
PACKETS_PER_SECOND, BURST_PACKETS, FLOOD_SECONDS = 20_000, 20, 10
OUTSIDE_HEADER = bytes.fromhex("08000000 00000200 02434b000000 020000000001 0800")
CONFIG = f"""cluster.partitions = 1
network.subscriber_prefixes = ["100.64.0.0/16"]
[[function]]
type = "scan_detector"
allowlist = ["{FLOOD_SOURCE[0]}/32"]
[[function]]
type = "ids"
rules = ["costly.rules"]
"""
RULE = 'alert udp any any -> any any (content:"ab"; pcre:"/(ab)+c\\dx/"; sid:1;)\n'


def send_flood() -> None:
    payload = b"ab" * 100 + b" c1x"
    frames = [
        OUTSIDE_HEADER
        + build_udp((FLOOD_SOURCE[0], FLOOD_SOURCE[1] + index),
                    (f"100.64.{index // 250}.{index % 250 + 1}", 4000), payload)
        for index in range(RECEIVER_COUNT)]
    sender, start_time = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
    for index in range(FLOOD_SECONDS * PACKETS_PER_SECOND):
        if index % BURST_PACKETS == 0:
            time.sleep(max(0, start_time + index / PACKETS_PER_SECOND - time.monotonic()))
        sender.sendto(frames[index % RECEIVER_COUNT], GATEWAY_ADDRESS)


def check_block(directory: Path) -> tuple[list[str], list[str]]:
    (directory / "costly.rules").write_text(RULE)
    cluster = Cluster(directory)
    cluster.start_cluster(CONFIG)
    cluster.start_gateway()
    cluster.translate_packet("100.64.200.2")
    flood = multiprocessing.Process(target=send_flood)
    flood.start()
    time.sleep(4)
    for port in range(1, 201):
        cluster.router.sendto(encode_udp(SCANNER, 5000, destination_port=port), GATEWAY_ADDRESS)
        time.sleep(0.01)
    flood.join()

    def list_event_types() -> list[str]:
        return [event["event_type"] for event in cluster.list_events()
                if event.get("src_ip") == SCANNER]

    wait_until(list_event_types, "the scan was reported")
    counters = json.loads(cluster.read_log("gateway").splitlines()[-1])
    drops = {reason: count for reason, count in counters["gateway_drops"].items() if count}
    print("the gateway dropped", drops)
    if not drops or set(drops) - {"overload", "queue_full"}:
        raise SetupError(f"expected only shed packets, got {drops}")
    return ["scan"], list_event_types()


run_case(check_block)
