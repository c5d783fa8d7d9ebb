"""Keeps 32 UDP flows and 32 TCP connections busy through an echo server, and reports their losses.

Usage: flows.py echo
       flows.py send IPV4_ADDRESS IPV6_ADDRESS

The sender prints "started" once every flow has had a reply. After SIGTERM it prints one line of
JSON. It fails if a connection breaks or returns other bytes.
"""

import asyncio
import json
import signal
import socket
import sys

PORT = 7007
FLOW_COUNT = 32
INTERVAL_MILLISECONDS = 10
TIMEOUT_SECONDS = 60


async def echo_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while data := await reader.read(65536):
        writer.write(data)
    writer.close()


def open_datagram_socket(family: socket.AddressFamily) -> socket.socket:
    result = socket.socket(family, socket.SOCK_DGRAM)
    so_rcvbufforce = 33
    result.setsockopt(socket.SOL_SOCKET, so_rcvbufforce, 16 << 20)
    return result


def echo_datagrams(server: socket.socket) -> None:
    while True:
        server.sendto(*server.recvfrom(100))


async def serve_echoes() -> None:
    server = open_datagram_socket(socket.AF_INET6)
    server.bind(("::", PORT))
    async with await asyncio.start_server(echo_stream, port=PORT):
        await asyncio.to_thread(echo_datagrams, server)


async def run_connection(address: str, started: asyncio.Barrier, stop: asyncio.Event) -> None:
    reader, writer = await asyncio.open_connection(address, PORT)
    await started.wait()
    count = 0
    while not stop.is_set():
        count += 1
        writer.write(count.to_bytes(8))
        reply = await asyncio.wait_for(reader.readexactly(8), TIMEOUT_SECONDS)
        assert int.from_bytes(reply) == count, f"message {count} returned as {reply!r}"
        await asyncio.sleep(5 * INTERVAL_MILLISECONDS / 1000)
    writer.close()


async def run_datagram_flow(address: str, started: asyncio.Barrier, stop: asyncio.Event) -> float:
    """Returns the seconds of traffic lost: for each lost datagram, the time until the next one."""
    loop = asyncio.get_running_loop()
    flow = open_datagram_socket(socket.AF_INET6 if ":" in address else socket.AF_INET)
    flow.connect((address, PORT))
    flow.setblocking(False)
    send_times: list[float] = []
    returned_indexes: set[int] = set()

    async def exchange_datagrams() -> None:
        flow.send(len(send_times).to_bytes(8))
        send_times.append(loop.time())
        await asyncio.sleep(INTERVAL_MILLISECONDS / 1000)
        try:
            while True:
                returned_indexes.add(int.from_bytes(flow.recv(100)))
        except BlockingIOError:
            pass

    async def exchange_until_returned(index: int) -> None:
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while max(returned_indexes, default=-1) < index:
                await exchange_datagrams()

    await exchange_until_returned(0)
    await started.wait()
    first_index = len(send_times)
    while not stop.is_set():
        await exchange_datagrams()
    # The loss, if any, ends with the first reply to a later datagram.
    await exchange_until_returned(len(send_times))
    end_index = max(returned_indexes)
    await exchange_until_returned(end_index + 30)
    return sum(send_times[index + 1] - send_times[index]
               for index in range(first_index, end_index) if index not in returned_indexes)


async def send_flows(addresses: list[str]) -> None:
    started, stop = asyncio.Barrier(2 * FLOW_COUNT + 1), asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    destinations = addresses * (FLOW_COUNT // len(addresses))
    async with asyncio.TaskGroup() as group:
        flows = [group.create_task(run_datagram_flow(to, started, stop)) for to in destinations]
        for destination in destinations:
            group.create_task(run_connection(destination, started, stop))
        await started.wait()
        print("started", flush=True)
    losses = [flow.result() for flow in flows]
    print(json.dumps({"flows_with_loss": sum(loss > 0 for loss in losses),
                      "max_loss_ms": round(max(losses) * 1000)}))


if __name__ == "__main__":
    asyncio.run(serve_echoes() if sys.argv[1] == "echo" else send_flows(sys.argv[2:]))
