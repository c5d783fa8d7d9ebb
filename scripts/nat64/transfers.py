"""The transfers of nat64-demo. A HOST is a name or an address.

Usage: transfers.py serve                 echoes TCP and UDP on port 7
       transfers.py stream HOST           sends 4 MB over TCP, and expects them back
       transfers.py datagrams HOST        the same with datagrams of up to 20,000 bytes
       transfers.py endpoint HOST         prints the public endpoint of UDP port 5000
       transfers.py hairpin HOST PREFIX   sends between two sockets, at PREFIX and a public address
"""

import os
import socket
import socketserver
import sys
import threading

ECHO_PORT = 7
TIMEOUT_SECONDS = 60


class StreamHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        while data := self.request.recv(1 << 16):
            self.request.sendall(data)


class DatagramHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        self.request[1].sendto(self.request[0], self.client_address)


def run_servers() -> None:
    socketserver.UDPServer.max_packet_size = 65535
    datagram_server = socketserver.UDPServer(("", ECHO_PORT), DatagramHandler)
    threading.Thread(target=datagram_server.serve_forever).start()
    socketserver.ThreadingTCPServer(("", ECHO_PORT), StreamHandler).serve_forever()


def check_stream(host: str) -> None:
    expected = os.urandom(4_000_000)
    with socket.create_connection((host, ECHO_PORT), TIMEOUT_SECONDS) as client:
        threading.Thread(target=client.sendall, args=[expected], daemon=True).start()
        if client.makefile("rb").read(len(expected)) != expected:
            sys.exit(f"FAILED: the stream to {host} was altered")


def open_datagram_socket(host: str, port: int, local_port: int = 0) -> socket.socket:
    # A name has a synthesized IPv6 address, which a handset prefers.
    family, _, _, _, address = max(socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM))
    client = socket.socket(family, socket.SOCK_DGRAM)
    client.bind(("", local_port))
    client.connect(address)
    client.settimeout(0.2)
    return client


def exchange_datagram(client: socket.socket, request: bytes) -> bytes:
    """A datagram is lost if it discovers a path MTU, or meets a fault."""
    for _ in range(TIMEOUT_SECONDS * 5):
        try:
            client.send(request)
            return client.recv(65535)
        except OSError:
            continue
    sys.exit(f"FAILED: {len(request)} bytes to {client.getpeername()} got no reply")


def check_datagrams(host: str) -> None:
    for byte_count in (100, 1232, 1233, 1400, 1472, 4000, 20_000):
        request = os.urandom(byte_count)
        with open_datagram_socket(host, ECHO_PORT) as client:
            if exchange_datagram(client, request) != request:
                sys.exit(f"FAILED: a datagram of {byte_count} bytes to {host} was altered")


def check_hairpin(host: str, prefix: str) -> None:
    def open_mapping() -> tuple[socket.socket, tuple[str, int]]:
        client = open_datagram_socket(host, 80)
        address, port = exchange_datagram(client, b"?").decode().split()
        return client, (prefix + address, int(port))

    (sender, sender_endpoint), (receiver, receiver_endpoint) = open_mapping(), open_mapping()
    sender.connect(receiver_endpoint)
    receiver.connect(sender_endpoint)
    receiver.settimeout(TIMEOUT_SECONDS)
    sender.send(b"hairpin")
    while receiver.recv(100) != b"hairpin":  # The server may answer a repeated request.
        pass


match sys.argv[1:]:
    case ["serve"]:
        run_servers()
    case ["stream", name]:
        check_stream(name)
    case ["datagrams", name]:
        check_datagrams(name)
    case ["endpoint", name]:
        print(exchange_datagram(open_datagram_socket(name, 80, 5000), b"?").decode())
    case ["hairpin", name, nat64_prefix]:
        check_hairpin(name, nat64_prefix)
    case _:
        sys.exit(__doc__)
