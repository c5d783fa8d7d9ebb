"""Checks that one subscriber reaches another at its public address (RFC 4787 REQ-9).

Usage: hairpin.py SERVER_ADDRESS SENDER_ADDRESS RECEIVER_ADDRESS
"""

import socket
import sys


def open_mapping(address: str) -> tuple[socket.socket, tuple[str, int]]:
    """Returns a UDP socket at `address`, and its public endpoint as the server sees it."""
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.settimeout(30)
    udp_socket.bind((address, 0))
    udp_socket.sendto(b"?", (sys.argv[1], 80))
    public_address, public_port = udp_socket.recv(100).decode().split()
    return udp_socket, (public_address, int(public_port))


sender, sender_endpoint = open_mapping(sys.argv[2])
receiver, receiver_endpoint = open_mapping(sys.argv[3])
sender.sendto(b"hairpin", receiver_endpoint)
received = receiver.recvfrom(100)
if received != (b"hairpin", sender_endpoint):
    sys.exit(f"FAILED: received {received}, expected a datagram from {sender_endpoint}")
print("{}:{} reached {}:{}".format(*sender_endpoint, *receiver_endpoint))
