"""`top --by drops` omits a blocked subscriber whose one UDP flow loses 200 packets per second.

In the control every packet of that subscriber starts another flow.
"""

import json
import threading
import time

from .harness import GATEWAY_ADDRESS, IS_CONTROL, Cluster, encode_udp, make_config, run_case

SUBSCRIBER = "100.64.0.7"
PACKETS_PER_SECOND = 200
FUNCTIONS = '[[function]]\ntype = "scan_detector"\n[[function]]\ntype = "rate_limiter"\n'


def send_packets(cluster):
    start_time = time.monotonic()
    for index in range(8 * PACKETS_PER_SECOND):
        time.sleep(max(0, start_time + index / PACKETS_PER_SECOND - time.monotonic()))
        cluster.router.sendto(encode_udp(SUBSCRIBER, 5000 + index * IS_CONTROL), GATEWAY_ADDRESS)


def check_ranking(directory):
    cluster = Cluster(directory)
    cluster.start_cluster(make_config(later_tables=FUNCTIONS))
    cluster.start_gateway()
    cluster.translate_packet("100.64.0.8")
    cluster.run_command("block", SUBSCRIBER)
    sender = threading.Thread(target=send_packets, args=[cluster])
    sender.start()
    time.sleep(2)
    ranking = json.loads(cluster.run_command("top", "--by=drops", "--interval=3s", "--json").stdout)
    sender.join()
    time.sleep(1)
    print(ranking)
    print("the gateway's last counters:", cluster.read_log("gateway").splitlines()[-1])
    rate = sum(
        row["drops_per_second"] for row in ranking["subscribers"] if row["address"] == SUBSCRIBER
    )
    expected = f"about {PACKETS_PER_SECOND} drops per second"
    return (
        expected,
        expected if 0.7 < rate / PACKETS_PER_SECOND < 1.3 else f"{rate} drops per second",
    )


run_case(check_ranking)
