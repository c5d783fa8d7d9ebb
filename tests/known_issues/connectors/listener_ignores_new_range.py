"""A listener that is paused across a reload answers a Start of a new range, and ignores its prefix.

The reload adds a range of /56 prefixes. The Start has only Delegated-IPv6-Prefix, and waits in the
listener's socket. In the control the listener continues 3 s before the request.
"""

import ipaddress
import signal
import socket
import time

from . import harness

DELEGATED_IPV6_PREFIX = 123
PREFIX = ipaddress.ip_network("2001:db8:100:700::/56")
RANGE = '[[network.range]]\nprefixes = ["2001:db8:100::/40"]\nsubscriber_prefix_length = 56\n'


def check_owner(directory):
    cluster = harness.Cluster(directory)
    cluster.start_cluster(harness.make_config())
    listener = cluster.start_listener()
    listener.send_signal(signal.SIGSTOP)
    config = harness.make_config(
        subscriber_prefixes=["100.64.0.0/16", "2001:db8:100::/40"], later_tables=RANGE
    )
    cluster.reload_config(
        config.replace("network.subscriber_prefixes", "[network]\nsubscriber_prefixes")
    )
    if harness.IS_CONTROL:
        listener.send_signal(signal.SIGCONT)
    time.sleep(3)
    value = bytes([0, PREFIX.prefixlen]) + PREFIX.network_address.packed
    request = harness.encode_request(
        1,
        harness.START,
        "alice-1",
        user="alice",
        timestamp=time.time(),
        extra_attributes=[(DELEGATED_IPV6_PREFIX, value)],
    )
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.connect(("127.0.0.1", 1813))
        client.settimeout(2)
        client.send(request)
        listener.send_signal(signal.SIGCONT)
        for _ in range(10):
            try:
                client.recv(4096)
                break
            except TimeoutError:
                client.send(request)
        else:
            raise harness.SetupError("the listener did not answer in 20 s")
    records = harness.wait_until(
        lambda: cluster.list_events("--type", "accounting"), "the request was archived"
    )
    return (
        {"owned": [str(PREFIX)], "archived": str(PREFIX)},
        {
            "owned": [row["key"] for row in cluster.list_rows("nat", "sessions")],
            "archived": records[-1].get("subscriber_ip"),
        },
    )


harness.run_case(check_owner)
