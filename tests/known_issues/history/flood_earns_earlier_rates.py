"""A flood that is spread over 32 partitions delays the earlier subscribers by seconds.

50 subscribers exchange 20 small packets/s each. 500 new ones then offer 2.4 times the rate of the
gateway's uplink. With --control the cluster has 1 partition.
"""

import subprocess
import sys
import time

from .clients import Prober
from .load import Load
from .testbed import ROUTER, Testbed
from ..sandbox import SetupError, run_main

UPLINK_MBITS, FLOODER_COUNT, FLOOD_SECONDS, PAYLOAD_BYTES = 50, 500, 4, 1200
FLOOD_PACKETS_PER_SECOND = 240 * UPLINK_MBITS
MAX_DELAY_SECONDS = 1


def limit_uplink(gateway):
    """Limits the traffic of `gateway` to the cluster. Its VXLAN egress gets a second link."""
    script = f"""
        ip link add v{gateway} up mtu 1600 type veth peer name router mtu 1600 netns {gateway}
        sysctl -q net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.v{gateway}.rp_filter=0
        ip -n {gateway} link set router up
        ip -n {gateway} rule add to {ROUTER} table 5
        ip -n {gateway} route add {ROUTER} dev router table 5
        tc -n {gateway} qdisc add dev uplink root tbf rate {UPLINK_MBITS}mbit burst 64k latency 30ms
    """
    subprocess.run(["bash", "-ec", script], check=True)


def send_flood(prober):
    """Returns the seconds that it took to send the packets of FLOOD_SECONDS."""
    start_time = time.monotonic()
    for index in range(FLOOD_SECONDS * FLOOD_PACKETS_PER_SECOND):
        if (wait_seconds := start_time + index / FLOOD_PACKETS_PER_SECOND - time.monotonic()) > 0:
            time.sleep(wait_seconds)
        subnet, host = divmod(index % FLOODER_COUNT, 250)
        source = (f"100.80.{subnet}.{host + 1}", 5000)
        prober.send_probe("flood", True, source, ("11.0.1.1", 5004), bytes(PAYLOAD_BYTES))
    return time.monotonic() - start_time


def main(directory):
    testbed = Testbed(
        directory,
        host_count=3,
        gateway_count=1,
        partition_count=1 if "--control" in sys.argv else 32,
        instance_count=2,
        radius_count=0,
        collector_count=1,
        controller_count=1,
    )
    testbed.start_cluster()
    limit_uplink("gw0")
    prober = Prober(testbed)
    load = Load(prober, 2000, payload_bytes=100, subscriber_count=50)
    time.sleep(5)
    start_time = time.time()
    if (flood_seconds := send_flood(prober)) > 1.5 * FLOOD_SECONDS:
        raise SetupError(f"the flood of {FLOOD_SECONDS} s took {flood_seconds:.1f} s to send")
    load.stop_sending(0.5)
    delay = load.get_max_delay(start_time)
    print(f"expected delays of at most {MAX_DELAY_SECONDS} s, got {delay:.2f} s")
    return int(delay > MAX_DELAY_SECONDS)


run_main(main)
