"""Linux connections complete through the IDS's normalizer as often as without it."""

import os
import random
import socket
import struct
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from signal import SIGCONT, SIGKILL
from threading import Event, Thread

from ..blackbox.chain import FUNCTION_SETTINGS, Chain
from ..blackbox.fixture import TIMEOUT_SECONDS, wait_until
from ..blackbox.record import parse_json_lines
from .deployment import DeploymentTest, list_groups
from .lossy_path import (REMOTE_ADDRESS, SERVER_PORT, SUBSCRIBER_ADDRESS, LossyPath,
                         enter_private_namespace, set_ipv4_option)

CLIENT_COUNT = 40
# Each client reuses one port for this many connections.
CONNECTION_COUNT = int(os.environ.get("CHAINKEEPER_CONNECTION_COUNT", 4))
MESSAGE = random.Random(1).randbytes(6000)
STREAM_COUNT = 8


def make_chain(*functions: str, ids_settings: str = "") -> Chain:
    return Chain(functions, partition_count=1,
                 settings={"ids": FUNCTION_SETTINGS["ids"] + ids_settings})


def open_client(port: int) -> socket.socket:
    """Its close is a RST, which frees the port at once."""
    client = socket.socket()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
        client.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", TIMEOUT_SECONDS, 0))
    client.bind((SUBSCRIBER_ADDRESS, port))
    return client


def echo_bytes(connection: socket.socket) -> None:
    with connection, suppress(OSError):
        while data := connection.recv(65536):
            connection.sendall(data)


def request_echo(port: int) -> str:
    with open_client(port) as client:
        try:
            sent_count = client.sendto(MESSAGE, socket.MSG_FASTOPEN, (REMOTE_ADDRESS, SERVER_PORT))
            client.sendall(MESSAGE[sent_count:])
            return "complete" if client.recv(len(MESSAGE), socket.MSG_WAITALL) == MESSAGE else "cut"
        except OSError as error:
            return type(error).__name__


class NormalizerTest(DeploymentTest):
    def start_path(self, chain: Chain) -> None:
        device = enter_private_namespace(self)
        set_ipv4_option("tcp_fastopen", 3)
        set_ipv4_option("tcp_no_metrics_save", 1)
        self.start_etcd(self.reserve_etcd_urls())
        self.initialize_cluster(chain.write_config(self.directory), 4)
        self.start_gateway()
        self.path = LossyPath(device, self.router, self.gateway_address)
        self.addCleanup(self.path.stop_relay)
        listener = self.enterContext(
            socket.create_server((SUBSCRIBER_ADDRESS, SERVER_PORT), backlog=1000))
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_FASTOPEN, 1000)
        self.addCleanup(listener.shutdown, socket.SHUT_RDWR)

        def accept_clients() -> None:
            with suppress(OSError):
                while True:
                    Thread(target=echo_bytes, args=(listener.accept()[0],), daemon=True).start()

        Thread(target=accept_clients, daemon=True).start()

    def reload_chain(self, chain: Chain) -> None:
        self.run_command("reload", "--config", chain.write_config(self.directory))

    def read_counter(self, name: str) -> int:
        rows = parse_json_lines(
            self.run_command("state", "--function=ids", "--table=counters", "--json"))
        return sum(row["value"][name] for row in rows)

    def run_clients(self, first_port: int) -> Counter[str]:
        def run_client(port: int) -> list[tuple[float, str]]:
            results = []
            for _ in range(CONNECTION_COUNT):
                start_time = time.monotonic()
                outcome = request_echo(port)
                results.append((time.monotonic() - start_time, outcome))
            return results

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            results = sorted(sum(pool.map(run_client, range(first_port, first_port + CLIENT_COUNT)),
                                 []))
        outcomes = Counter(outcome for _, outcome in results)
        print(dict(outcomes), f"median {results[len(results) // 2][0]:.3f} s,",
              f"99th percentile {results[len(results) * 99 // 100][0]:.3f} s")
        return outcomes

    def compare_with_passive_mode(self) -> tuple[Counter[str], Counter[str]]:
        self.path.loss_rate = 0.02
        self.path.changes_mtu = True
        normalized_outcomes = self.run_clients(20_000)
        self.assertGreater(self.path.oversized_count, 0)
        self.assertEqual(self.read_counter("midstream_flows"), 0)
        self.reload_chain(make_chain("ids", ids_settings="normalize = false\n"))
        return normalized_outcomes, self.run_clients(21_000)

    def run_streams_across(self, disturb: Callable[[Callable[[], None]], None]) -> None:
        """`disturb` gets a function that returns once each connection has exchanged more data."""
        echo_counts = [0] * STREAM_COUNT
        is_stopped = Event()

        def exchange_messages(index: int) -> None:
            with open_client(30_000 + index) as client:
                client.connect((REMOTE_ADDRESS, SERVER_PORT))
                while not is_stopped.is_set():
                    client.sendall(MESSAGE)
                    self.assertEqual(client.recv(len(MESSAGE), socket.MSG_WAITALL), MESSAGE)
                    echo_counts[index] += 1

        def wait_for_echoes() -> None:
            targets = [echo_count + 5 for echo_count in echo_counts]
            wait_until(lambda: all(map(int.__ge__, echo_counts, targets)), "each stream continued")

        self.path.loss_rate = 0.02
        with ThreadPoolExecutor(STREAM_COUNT) as pool:
            streams = pool.map(exchange_messages, range(STREAM_COUNT))
            try:
                wait_for_echoes()
                disturb(wait_for_echoes)
                wait_for_echoes()
            finally:
                is_stopped.set()
            list(streams)

    def test_connections_complete_with_loss_fast_open_and_port_reuse(self) -> None:
        self.start_path(make_chain("ids"))
        normalized_outcomes, _ = self.compare_with_passive_mode()
        self.assertEqual(normalized_outcomes, {"complete": CLIENT_COUNT * CONNECTION_COUNT})

    def test_connections_complete_with_syn_cookies(self) -> None:
        """Such a server resets a connection whose first segments are lost or reordered."""
        self.start_path(make_chain("ids"))
        set_ipv4_option("tcp_syncookies", 2)
        normalized_outcomes, passive_outcomes = self.compare_with_passive_mode()
        self.assertLessEqual(set(normalized_outcomes),
                             {"complete", "cut", "ConnectionResetError", "BrokenPipeError"})
        self.assertGreaterEqual(normalized_outcomes["complete"], 0.8 * passive_outcomes["complete"])

    def test_connections_stay_normalized_through_node_faults_and_a_reload(self) -> None:
        def disturb(wait_for_echoes: Callable[[], None]) -> None:
            self.reload_chain(Chain(("ids",), partition_count=1, extra_rules=(
                'drop tcp any any -> any any (content:"an absent signature"; sid:1;)\n')))
            for name in ("instance:0", "instance:1", self.get_status()["partitions"][0]["leader"]):
                wait_for_echoes()
                self.send_signal(SIGKILL, name)

        self.start_path(make_chain("ids"))
        self.run_streams_across(disturb)
        self.assertEqual(self.read_counter("midstream_flows"), 0)

    def test_connections_continue_after_a_reload_adds_the_ids(self) -> None:
        self.start_path(make_chain("rate_limiter"))
        self.run_streams_across(lambda _: self.reload_chain(make_chain("rate_limiter", "ids")))
        self.assertEqual(self.read_counter("midstream_flows"), STREAM_COUNT)

    def test_connections_continue_after_recover_loses_their_latest_bytes(self) -> None:
        def disturb(wait_for_echoes: Callable[[], None]) -> None:
            self.pause_processes("store:2")
            for _ in range(3):
                wait_for_echoes()
            self.send_signal(SIGKILL, "store:0", "store:1")
            self.send_signal(SIGCONT, "store:2")
            for index in range(2):
                self.start_node(f"store:{3 + index}", "--failure-domain", index)
            self.wait_for_status(lambda status: all(
                group["health"] == "lost" for group in list_groups(status)), "every group was lost")
            self.run_command("recover", "--accept-data-loss")

        self.start_path(make_chain("ids"))
        self.run_streams_across(disturb)
        self.assertEqual(self.read_counter("midstream_flows"), STREAM_COUNT)
