"""Gateways and RADIUS listeners follow a reload's address plan without etcd."""

import re
import socket
import time
from contextlib import suppress
from dataclasses import replace
from ipaddress import IPv4Address

from ..blackbox.chain import Chain
from ..blackbox.fixture import TIMEOUT_SECONDS, wait_until
from ..blackbox.packets import UDP, Packet, decode_packet, encode_packet
from ..blackbox.record import Json, parse_json_lines
from ..blackbox.router import OUTSIDE_HEADER
from .access_network import SECRET, START, Session, encode_request
from .deployment import DeploymentTest

CHAIN = Chain(("nat",), partition_count=2, instance_count=1, has_live_clock=True,
              settings={"nat": 'public_prefixes = ["198.18.0.0/30"]\n'})
SERVER = ("192.0.2.1", 4000)


class AddressPlanTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        (self.etcd_url,) = self.reserve_etcd_urls()
        self.start_etcd([self.etcd_url])
        self.initialize_cluster(CHAIN.write_config(self.directory), 1)

    def use_etcd_proxy(self) -> None:
        """The processes that start before `cut_etcd_proxy` reach etcd only through the proxy."""
        port = self.reserve_port()
        self.pids["proxy"] = self.start_process(
            "proxy", "etcd", "gateway", "start", f"--listen-addr=127.0.0.1:{port}",
            f"--endpoints={self.etcd_url.removeprefix('http://')}").pid

        def is_listening() -> bool:
            with socket.socket() as client:
                return client.connect_ex(("127.0.0.1", port)) == 0

        wait_until(is_listening, "the proxy listened")
        self.environment["CHAINKEEPER_ETCD"] = f"http://127.0.0.1:{port}"

    def cut_etcd_proxy(self) -> None:
        self.pause_processes("proxy")
        self.environment["CHAINKEEPER_ETCD"] = self.etcd_url

    def test_rollback_returns_after_the_gateway_has_the_old_plan(self) -> None:
        self.start_gateway()
        self.router.settimeout(10)
        packet = Packet(UDP, ("100.64.0.1", 5000), SERVER)
        expected = self.forward_packet(packet)
        old_path = CHAIN.write_config(self.directory)
        new_path = old_path.with_name("new.toml")
        new_path.write_text(old_path.read_text().replace("100.64.0.0/10", "10.0.0.0/8"))
        first = self.start_command("reload", "reload", "--config", new_path)
        self.router.setblocking(False)

        def is_dropping() -> bool:
            self.send_packet(packet)
            return bool(re.search(r'"not_from_subscriber":[1-9]',
                                  (self.directory / "gateway.log").read_text()))

        wait_until(is_dropping, "the gateway had the new plan")
        first.kill()
        self.run_command("reload", "--config", old_path)
        with suppress(BlockingIOError):
            while True:
                self.router.recv(65536)
        self.router.settimeout(10)
        self.assertEqual(self.forward_packet(packet).destination, expected.destination)

    def test_gateway_without_etcd_accepts_replies_to_a_new_pool(self) -> None:
        self.use_etcd_proxy()
        self.start_gateway()
        self.cut_etcd_proxy()
        chain = replace(CHAIN, settings={"nat": (
            'public_prefixes = ["198.18.0.0/30", "198.19.0.0/30"]\n'
            'drained_prefixes = ["198.18.0.0/30"]\n')})
        self.run_command("reload", "--config", chain.write_config(self.directory))

        subscriber = ("100.64.0.1", 5000)
        public = self.forward_packet(Packet(UDP, subscriber, SERVER)).source
        self.assertRegex(public[0], r"^198\.19\.")
        self.router.sendto(OUTSIDE_HEADER + encode_packet(Packet(UDP, SERVER, public)),
                           self.gateway_address)
        self.router.settimeout(10)
        reply = decode_packet(self.router.recv(65536)[len(OUTSIDE_HEADER):])
        self.assertEqual(reply.destination, subscriber)

    def test_listener_without_etcd_stores_each_start_that_it_answers(self) -> None:
        secret_path = self.directory / "secret"
        secret_path.touch(mode=0o600)
        secret_path.write_bytes(SECRET)
        address = self.reserve_udp_address()
        self.use_etcd_proxy()
        self.start_command("radius", "radius", "--listen={}:{}".format(*address),
                           "--secret-file", secret_path)
        self.wait_for_log("radius", "listening on")
        self.cut_etcd_proxy()
        path = CHAIN.write_config(self.directory)
        path.write_text(path.read_text().replace('/10"', '/10", "172.20.0.0/16"'))
        self.run_command("reload", "--config", path)

        client = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        client.settimeout(TIMEOUT_SECONDS / 100)
        session = Session(1, int(IPv4Address("172.20.0.7")), 1, int(time.time()))

        def is_answered() -> bool:
            client.sendto(encode_request(session, START, 1), address)
            try:
                return bool(client.recv(4096))
            except TimeoutError:
                return False

        wait_until(is_answered, "the Start was answered")
        rows: list[Json] = parse_json_lines(self.run_command("state", "--table=sessions", "--json"))
        self.assertEqual([row["key"] for row in rows], ["172.20.0.7"])
