"""Checks that bursts of UDP datagrams, which the gateway may split and join, arrive unchanged.

Usage: udp_bursts.py echo
       udp_bursts.py send SERVER_ADDRESS
"""

import os
import socket
import sys

PORT = 7
UDP_SEGMENT = 103
SEGMENT_BYTES = 1200


def echo_datagrams() -> None:
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as server:
        server.bind(("::", PORT))
        while True:
            server.sendto(*server.recvfrom(65535))


def send_bursts(address: str) -> None:
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    with socket.socket(family, socket.SOCK_DGRAM) as client:
        client.settimeout(30)
        client.setsockopt(socket.SOL_UDP, UDP_SEGMENT, SEGMENT_BYTES)
        client.connect((address, PORT))
        for full_count in range(30):
            expected = [os.urandom(SEGMENT_BYTES) for _ in range(full_count)] + [os.urandom(77)]
            client.send(b"".join(expected))
            # The kernel may move a flow between two gateways, which reorders it.
            if sorted(client.recv(65535) for _ in expected) != sorted(expected):
                sys.exit(f"FAILED: a burst of {len(expected)} datagrams to {address} was altered")


if sys.argv[1] == "echo":
    echo_datagrams()
else:
    send_bursts(sys.argv[2])
