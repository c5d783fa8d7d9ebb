"""A cluster whose processes the test starts one by one, as an operator does."""

import socket
from pathlib import Path

from ..blackbox.fixture import TIMEOUT_SECONDS, Argument, ClusterTest, wait_until
from ..blackbox.packets import Packet, decode_packet, encode_packet
from ..blackbox.record import Json
from ..blackbox.router import INSIDE_HEADER, ROUTER_MAC
from .access_network import SECRET


def list_groups(status: Json) -> list[Json]:
    return [*status.get("partitions", []), *status.get("shards", [])]


def is_redundant_without(status: Json, name: str) -> bool:
    return status["redundant"] and all(name not in group["voters"] for group in list_groups(status))


class DeploymentTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.pids = {}
        # Every deployment on several hosts has a key.
        self.run_command("keygen", self.directory / "cluster.key")
        self.environment["CHAINKEEPER_KEY_FILE"] = str(self.directory / "cluster.key")

    def reserve_etcd_urls(self, member_count: int = 1) -> list[str]:
        urls = [f"http://127.0.0.1:{self.reserve_port()}" for _ in range(member_count)]
        self.environment["CHAINKEEPER_ETCD"] = ",".join(urls)
        return urls

    def start_etcd(self, client_urls: list[str], *flags: str) -> None:
        peer_urls = {f"etcd-{index}": f"http://127.0.0.1:{self.reserve_port()}"
                     for index in range(len(client_urls))}
        members = ",".join(f"{name}={url}" for name, url in peer_urls.items())
        for client_url, (name, peer_url) in zip(client_urls, peer_urls.items()):
            self.pids[name] = self.start_process(
                name, "etcd", f"--name={name}", f"--data-dir={self.directory / name}",
                f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}",
                f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}",
                f"--initial-cluster={members}", "--unsafe-no-fsync", *flags).pid

    def start_node(self, name: str, *options: Argument) -> None:
        """`name` is ROLE or ROLE:INDEX."""
        self.pids[name] = self.start_command(name, name.split(":")[0], "--name", name, *options).pid

    def initialize_cluster(self, config_path: Path, instance_count: int,
                           *store_options: Argument) -> None:
        self.start_nodes(instance_count, *store_options)
        self.run_command("init", "--config", config_path)

    def start_nodes(self, instance_count: int, *store_options: Argument) -> None:
        self.start_node("controller:0")
        for index in range(3):
            self.start_node(f"store:{index}", "--failure-domain", index, *store_options)
        for index in range(instance_count):
            self.start_node(f"instance:{index}", "--failure-domain", index)
        self.wait_for_status(lambda status: len(status["nodes"]) == 3 + instance_count,
                             "all nodes registered")

    def wait_for_log(self, name: str, text: str) -> None:
        wait_until(lambda: text in (self.directory / f"{name}.log").read_text(),
                   f'{name} logged "{text}"')

    def start_gateway(self, *flags: str) -> None:
        """Starts a VXLAN gateway. One socket is the router on both of its sides."""
        self.router = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        self.router.bind(("127.0.0.1", 0))
        self.router.settimeout(TIMEOUT_SECONDS)
        peer = f"127.0.0.1:{self.router.getsockname()[1]}"
        host, port = self.reserve_udp_address()
        self.gateway = self.start_command(
            "gateway", "gateway", "--mode=vxlan", f"--listen={host}:{port}", "--inside-peer", peer,
            "--outside-peer", peer, "--inside-peer-mac", ROUTER_MAC, "--outside-peer-mac",
            ROUTER_MAC, "--stats-interval=100ms", *flags)
        self.pids["gateway"] = self.gateway.pid
        self.wait_for_log("gateway", "gateway_drops")
        self.gateway_address = (host, port)

    def send_packet(self, packet: Packet, copy_count: int = 1) -> None:
        frame = INSIDE_HEADER + encode_packet(packet)
        for _ in range(copy_count):
            self.router.sendto(frame, self.gateway_address)

    def forward_packet(self, packet: Packet) -> Packet:
        """Sends `packet`, and returns the next packet that leaves the gateway."""
        self.send_packet(packet)
        return decode_packet(self.router.recv(65536)[len(INSIDE_HEADER):])


class AccessTest(DeploymentTest):
    """Has a router and a RADIUS client, whose gateway and listener keep their addresses."""

    def setUp(self) -> None:
        super().setUp()
        self.secret_path = self.directory / "secret"
        self.secret_path.touch(mode=0o600)
        self.secret_path.write_bytes(SECRET + b"\n")
        self.listener_address = self.reserve_udp_address()
        self.gateway_address = self.reserve_udp_address()
        self.router, self.client = (self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
                                    for _ in range(2))
        for receiver in self.router, self.client:
            receiver.bind(("127.0.0.1", 0))

    def start_edges(self) -> None:
        peer = f"127.0.0.1:{self.router.getsockname()[1]}"
        self.pids["gateway"] = self.start_command(
            "gateway", "gateway", "--mode=vxlan", "--listen={}:{}".format(*self.gateway_address),
            "--inside-peer", peer, "--outside-peer", peer, "--inside-peer-mac", ROUTER_MAC,
            "--outside-peer-mac", ROUTER_MAC).pid
        self.pids["radius"] = self.start_command(
            "radius", "radius", "--listen={}:{}".format(*self.listener_address), "--secret-file",
            self.secret_path).pid
