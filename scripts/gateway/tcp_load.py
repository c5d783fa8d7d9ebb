"""The endpoints of gateway-tcp.

Usage: tcp_load.py serve
       tcp_load.py download SERVER SUBSCRIBER_COUNT CONNECTION_COUNT SECONDS
       tcp_load.py flood SERVER SUBSCRIBER_COUNT PACKETS_PER_SECOND SECONDS
       tcp_load.py echo
       tcp_load.py probe SERVER SECONDS

`download` repeats HTTP downloads of zeros from `serve`, and prints their Gbit/s. `flood` sends
small UDP packets, and prints the Gbit/s that it has offered. `probe` sends the UDP requests of
light subscribers to `echo`, and prints their loss and round trips as JSON.
"""

import json
import multiprocessing
import resource
import select
import selectors
import socket
import struct
import sys
import time
from typing import cast

HTTP_PORT, ECHO_PORT, DISCARD_PORT = 80, 7000, 7001
BODY_BYTES = 250_000  # Within the IDS's stream depth, so that it inspects all of them.
REQUEST = b"GET /zeros HTTP/1.1\r\nHost: example.com\r\n\r\n"
RESPONSE = memoryview(
    b"HTTP/1.1 200 OK\r\nContent-Type: application/octet-stream\r\n"
    b"Content-Length: %d\r\n\r\n" % BODY_BYTES + bytes(BODY_BYTES))
LIGHT_SUBSCRIBER_COUNT, PROBES_PER_SECOND = 50, 1000
PROBE_TIMEOUT_SECONDS = 20
PROCESS_COUNT = 2  # At each end of the downloads. One may have too few descriptors.
FLOOD_PACKET_BYTES, FLOOD_BURST_PACKET_COUNT, UDP_HEADERS_BYTES = 128, 32, 28
UDP_SEGMENT = 103  # From linux/udp.h.
PROBE = struct.Struct("d92x")


def serve_downloads() -> None:
    listener = socket.create_server(("", HTTP_PORT), backlog=65535, reuse_port=True)
    selector = selectors.DefaultSelector()
    selector.register(listener, selectors.EVENT_READ)
    while True:
        for key, _ in selector.select():
            connection = cast(socket.socket, key.fileobj)
            if connection is listener:
                selector.register(listener.accept()[0], selectors.EVENT_READ)
                continue
            try:
                if key.data is None:
                    connection.recv(len(REQUEST))
                offset = key.data or 0
                offset += connection.send(RESPONSE[offset:], socket.MSG_DONTWAIT)
            except OSError:
                offset = len(RESPONSE)
            if offset < len(RESPONSE):
                selector.modify(connection, selectors.EVENT_WRITE, offset)
            else:
                selector.unregister(connection)
                connection.close()


def run_downloads(server: str, subscriber_count: int, connection_count: int,
                  seconds: float) -> float:
    """Keeps `connection_count` downloads per subscriber in progress. Returns their Gbit/s."""
    selector = selectors.DefaultSelector()

    def open_connection(address: str) -> None:
        connection = socket.socket()
        connection.setblocking(False)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.bind((address, 0))
        connection.connect_ex((server, HTTP_PORT))
        selector.register(connection, selectors.EVENT_WRITE, address)

    end_time = time.monotonic() + seconds
    for _ in range(connection_count):
        for index in range(subscriber_count):
            open_connection(f"100.64.1.{index + 1}")
    buffer, byte_count = bytearray(len(RESPONSE)), 0
    while time.monotonic() < end_time:
        for key, events in selector.select(0.1):
            connection = cast(socket.socket, key.fileobj)
            try:
                if events & selectors.EVENT_WRITE:
                    connection.send(REQUEST)
                    selector.modify(connection, selectors.EVENT_READ, key.data)
                    continue
                received_count = connection.recv_into(buffer, 0, socket.MSG_TRUNC)
            except OSError:
                received_count = 0
            byte_count += received_count
            if received_count == 0:
                selector.unregister(connection)
                connection.close()
                open_connection(key.data)
    return byte_count * 8 / seconds / 1e9


def send_flood(server: str, subscriber_count: int, packets_per_second: float,
               seconds: float) -> float:
    payload_bytes = FLOOD_PACKET_BYTES - UDP_HEADERS_BYTES
    senders = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(subscriber_count)]
    for index, sender in enumerate(senders):
        sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, payload_bytes)
        sender.bind((f"100.64.1.{index + 1}", 0))
    burst, burst_count = bytes(payload_bytes * FLOOD_BURST_PACKET_COUNT), 0
    start_time = time.monotonic()
    while (elapsed := time.monotonic() - start_time) < seconds:
        if burst_count * FLOOD_BURST_PACKET_COUNT > elapsed * packets_per_second:
            time.sleep(0.0001)
            continue
        senders[burst_count % subscriber_count].sendto(burst, (server, DISCARD_PORT))
        burst_count += 1
    return burst_count * FLOOD_BURST_PACKET_COUNT * FLOOD_PACKET_BYTES * 8 / seconds / 1e9


def echo_datagrams() -> None:
    with (socket.socket(type=socket.SOCK_DGRAM) as server,
          socket.socket(type=socket.SOCK_DGRAM) as sink):
        sink.bind(("", DISCARD_PORT))  # An open port sends no ICMP errors.
        server.bind(("", ECHO_PORT))
        while True:
            server.sendto(*server.recvfrom(PROBE.size))


def send_probes(server: str, seconds: float) -> dict[str, float]:
    clients = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(LIGHT_SUBSCRIBER_COUNT)]
    for index, client in enumerate(clients):
        client.bind((f"100.64.2.{index + 1}", 5000))
    probe_count, sent_count = int(seconds * PROBES_PER_SECOND), 0
    round_trips: list[float] = []
    start_time = time.monotonic()
    while len(round_trips) < probe_count:
        due_time = start_time + (sent_count / PROBES_PER_SECOND if sent_count < probe_count
                                 else seconds + PROBE_TIMEOUT_SECONDS)
        for client in select.select(clients, [], [], max(due_time - time.monotonic(), 0))[0]:
            round_trips.append(time.monotonic() - PROBE.unpack(client.recv(PROBE.size))[0])
        if time.monotonic() < due_time:
            continue
        if sent_count == probe_count:
            break
        clients[sent_count % len(clients)].sendto(PROBE.pack(time.monotonic()), (server, ECHO_PORT))
        sent_count += 1
    if not round_trips:
        sys.exit(f"none of {probe_count} probes to {server} was answered")
    round_trips.sort()
    return {"lost_percent": round(100 * (1 - len(round_trips) / probe_count), 3)} | {
        name: round(1000 * round_trips[int(share * (len(round_trips) - 1))], 1)
        for name, share in (("p50_ms", 0.5), ("p99_ms", 0.99), ("max_ms", 1))}


def main() -> None:
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    match sys.argv[1:]:
        case ["serve"]:
            for _ in range(PROCESS_COUNT):
                multiprocessing.Process(target=serve_downloads).start()
        case ["download", server, subscriber_count, connection_count, seconds]:
            share = server, int(subscriber_count), int(connection_count) // PROCESS_COUNT
            with multiprocessing.Pool(PROCESS_COUNT) as pool:
                print(sum(pool.starmap(run_downloads, [(*share, float(seconds))] * PROCESS_COUNT)))
        case ["flood", server, subscriber_count, rate, seconds]:
            print(send_flood(server, int(subscriber_count), float(rate), float(seconds)))
        case ["echo"]:
            echo_datagrams()
        case ["probe", server, seconds]:
            print(json.dumps(send_probes(server, float(seconds))))
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
