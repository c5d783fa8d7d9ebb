"""A private cluster of separate processes, with a VXLAN router and a RADIUS client."""

import errno
import hashlib
import ipaddress
import itertools
import json
import os
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

from ..sandbox import SetupError, compare_results, run_main

PROGRAM = str(Path(os.environ.get("CHAINKEEPER", "build/release/bin/chainkeeper")).resolve())
IS_CONTROL = "--control" in sys.argv
SECRET = b"a shared secret"
START, STOP, INTERIM = 1, 2, 3
ROUTER_MAC = "02:00:00:00:00:01"
INSIDE_HEADER, OUTSIDE_HEADER = (
    bytes.fromhex(f"08000000 00000{vni}00 02434b000000 020000000001 0800") for vni in (1, 2)
)
GATEWAY_ADDRESS = ("127.0.2.1", 4789)
ROUTER_ADDRESS = ("127.0.2.2", 4789)
LISTENER_ADDRESS = ("127.0.2.3", 1813)
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def run_case(case):
    """`case(directory)` returns the expected and the actual result."""
    run_main(lambda directory: compare_results(*case(directory)))


def poll_until(is_done, timeout_seconds):
    """Returns the first true result of `is_done`, or its last result after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := is_done()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def make_config(
    partition_count=2,
    replica_count=3,
    subscriber_prefixes=("100.64.0.0/16",),
    nat_settings="",
    detector_settings="",
    public_prefix="198.18.0.0/24",
):
    plans = "".join(
        f'[[function.plan]]\nname = "plan-{plan}"\nrate = "{plan + 1}Mbit/s"\n' for plan in range(3)
    )
    return f"""cluster.partitions = {partition_count}
cluster.replicas = {replica_count}
network.subscriber_prefixes = {json.dumps(list(subscriber_prefixes))}
[[function]]
type = "nat"
segment = "chain"
instances = 2
public_prefixes = ["{public_prefix}"]
port_block_size = 64
{nat_settings}
[[function]]
type = "scan_detector"
segment = "chain"
{detector_settings}
[[function]]
type = "rate_limiter"
segment = "chain"
rate = "1Gbit/s"
{plans}"""


def encode_udp(source, destination, payload=b""):
    header = struct.pack(
        "!BBHHHBBH4s4s",
        0x45,
        0,
        28 + len(payload),
        0,
        0x4000,
        64,
        17,
        0,
        socket.inet_aton(source[0]),
        socket.inet_aton(destination[0]),
    )
    checksum = -sum(struct.unpack("!10H", header)) % 0xFFFF
    return (
        header[:10]
        + checksum.to_bytes(2, "big")
        + header[12:]
        + struct.pack("!4H", source[1], destination[1], 8 + len(payload), 0)
        + payload
    )


def decode_udp(frame):
    """Returns the source, the destination and the payload of a VXLAN frame's datagram."""
    packet = frame[len(INSIDE_HEADER):]
    source_port, destination_port, byte_count = struct.unpack_from("!3H", packet, 20)
    return (
        (socket.inet_ntoa(packet[12:16]), source_port),
        (socket.inet_ntoa(packet[16:20]), destination_port),
        packet[28:20 + byte_count],
    )


def encode_accounting(
    status_type, address, user_name, plan, token, event_seconds=None, session_seconds=None
):
    values = [
        (40, status_type.to_bytes(4, "big")),
        (44, f"id-{user_name}".encode()),
        (1, user_name.encode()),
        (8, socket.inet_aton(address)),
        (11, plan.encode()),
        (55, int(event_seconds or time.time()).to_bytes(4, "big")),
    ]
    if session_seconds is not None:
        values.append((46, session_seconds.to_bytes(4, "big")))
    values.append((33, token.to_bytes(4, "big")))
    attributes = b"".join(bytes((number, len(value) + 2)) + value for number, value in values)
    header = struct.pack("!BBH", 4, token % 256, 20 + len(attributes))
    return header + hashlib.md5(header + bytes(16) + attributes + SECRET).digest() + attributes


def run_tool(*arguments, text=None):
    subprocess.run(
        list(map(str, arguments)), check=True, input=text, text=True, stdout=subprocess.DEVNULL
    )


class Disk:
    """An ext4 file system on a loop device, which can lose its unflushed data."""

    def __init__(self, path):
        self.path, self.image_path = path, path.with_suffix(".img")
        path.mkdir(parents=True)
        run_tool("truncate", "-s", "200M", self.image_path)
        run_tool("mkfs.ext4", "-q", "-b", "4096", self.image_path)
        self.mount_image()

    def mount_image(self):
        run_tool("mount", "-o", "loop,commit=60", self.image_path, self.path)


class Cluster:
    """Store node N runs on the host 127.0.1.N+1, with the data directory disk-N/data."""

    def __init__(self, directory, store_count=3, instance_count=2, has_fixed_ports=True):
        self.directory = directory
        self.store_count = store_count
        self.instance_count = instance_count
        self.has_fixed_ports = has_fixed_ports
        self.preloaded_libraries = {}  # By process name.
        self.store_flags = {}
        self.controller_flags = []
        self.processes = {}
        self.tokens = itertools.count(1)
        self.environment = {
            name: value for name, value in os.environ.items() if not name.startswith("CHAINKEEPER_")
        }
        self.environment["CHAINKEEPER_CLUSTER_DIR"] = str(directory / "cluster")
        self.environment["CHAINKEEPER_ETCD"] = "http://127.0.0.1:2379"
        self.run_command("keygen", directory / "cluster.key")
        self.environment["CHAINKEEPER_KEY_FILE"] = str(directory / "cluster.key")
        (directory / "secret").touch(mode=0o600)
        (directory / "secret").write_bytes(SECRET + b"\n")
        self.router = socket.socket(type=socket.SOCK_DGRAM)
        self.router.bind(ROUTER_ADDRESS)
        self.client = socket.socket(type=socket.SOCK_DGRAM)
        for receiver in self.router, self.client:
            receiver.settimeout(0.3)

    def try_command(self, *arguments):
        return subprocess.run(
            [PROGRAM, *map(str, arguments)],
            env=self.environment,
            text=True,
            capture_output=True,
            stdin=subprocess.DEVNULL,
            timeout=150,
        )

    def run_command(self, *arguments):
        result = self.try_command(*arguments)
        if result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def list_rows(self, *arguments):
        return [json.loads(line) for line in self.run_command(*arguments, "--json").splitlines()]

    def start_process(self, name, *arguments):
        environment = dict(self.environment)
        if name in self.preloaded_libraries:
            environment["LD_PRELOAD"] = str(self.preloaded_libraries[name])
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, arguments)),
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def send_signal(self, signal_number, *names):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def kill_processes(self, *names):
        self.send_signal(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).wait()
        time.sleep(0.2)  # A node's child process can hold its sockets for a moment longer.

    def kill_all_processes(self):
        self.kill_processes(*self.processes)

    def start_etcd(self):
        self.start_process(
            "etcd",
            "etcd",
            f"--data-dir={self.directory / 'etcd'}",
            "--unsafe-no-fsync",
            "--listen-client-urls=http://127.0.0.1:2379",
            "--heartbeat-interval=20",
            "--advertise-client-urls=http://127.0.0.1:2379",
            "--election-timeout=200",
        )

    def start_controller(self):
        self.start_process(
            "controller", PROGRAM, "controller", "--listen=127.0.0.1:7000", *self.controller_flags
        )

    def get_disk_path(self, index):
        return self.directory / f"disk-{index}"

    def mount_small_disk(self, index, mebibyte_count=16):
        self.get_disk_path(index).mkdir()
        subprocess.run(
            [
                "mount",
                "-t",
                "tmpfs",
                "-o",
                f"size={mebibyte_count}m",
                "disk",
                self.get_disk_path(index),
            ],
            check=True,
        )

    def fill_disk(self, index):
        """Another program's file takes all free space of the file system."""
        with (self.get_disk_path(index) / "filler").open("ab", buffering=0) as filler:
            try:
                for _ in range(1024):
                    filler.write(bytes(1 << 20))
            except OSError as error:
                if error.errno == errno.ENOSPC:
                    return
        raise SetupError(f"disk {index} is not full after 1 GiB")

    def start_store(self, index):
        port = 7100 if self.has_fixed_ports else 0
        self.start_process(
            f"store-{index}",
            PROGRAM,
            "store",
            f"--name=store-{index}",
            f"--listen=127.0.1.{index + 1}:{port}",
            f"--failure-domain=rack-{index}",
            f"--data-dir={self.get_disk_path(index) / 'data'}",
            *self.store_flags.get(index, []),
        )

    def start_instance(self, index):
        self.start_process(
            f"instance-{index}",
            PROGRAM,
            "instance",
            f"--name=instance-{index}",
            f"--listen=127.0.3.{index + 1}:0",
            f"--failure-domain=instance-rack-{index}",
        )

    def start_collector(self):
        self.start_process(
            "collector", PROGRAM, "collector", "--events-dir", self.directory / "cluster" / "events"
        )

    def start_gateway(self):
        peer = "{}:{}".format(*ROUTER_ADDRESS)
        self.start_process(
            "gateway",
            PROGRAM,
            "gateway",
            "--mode=vxlan",
            "--listen={}:{}".format(*GATEWAY_ADDRESS),
            "--inside-peer",
            peer,
            "--outside-peer",
            peer,
            "--inside-peer-mac",
            ROUTER_MAC,
            "--outside-peer-mac",
            ROUTER_MAC,
        )

    def start_listener(self):
        self.start_process(
            "radius",
            PROGRAM,
            "radius",
            "--listen={}:{}".format(*LISTENER_ADDRESS),
            "--secret-file",
            self.directory / "secret",
        )

    def start_edges(self):
        """Starts the gateway and the listener unless they run, as their systemd units do."""
        for name, start in ("gateway", self.start_gateway), ("radius", self.start_listener):
            if name not in self.processes or self.processes[name].poll() is not None:
                start()

    def start_servers(self, store_indexes=None):
        self.start_etcd()
        self.start_controller()
        for index in range(self.store_count) if store_indexes is None else store_indexes:
            self.start_store(index)
        for index in range(self.instance_count):
            self.start_instance(index)
        self.start_collector()

    def write_config(self, config):
        path = self.directory / "chain.toml"
        path.write_text(config)
        return path

    def create_cluster(self, config):
        self.start_servers()
        node_count = self.store_count + self.instance_count
        self.wait_for_status(lambda status: len(status["nodes"]) >= node_count, "all nodes ran")
        self.run_command("init", "--config", self.write_config(config))
        self.start_edges()
        self.wait_for_health()

    def get_status(self):
        try:
            return json.loads(self.try_command("status", "--json", "--timeout=3s").stdout)
        except json.JSONDecodeError:
            return {}

    def poll_status(self, is_expected, timeout_seconds):
        def is_done():
            try:
                status = self.get_status()
                return status if is_expected(status) else None
            except KeyError:
                return None

        return poll_until(is_done, timeout_seconds)

    def wait_for_status(self, is_expected, description, timeout_seconds=40):
        if not (status := self.poll_status(is_expected, timeout_seconds)):
            raise SetupError(
                f"waited {timeout_seconds} s until {description}: "
                f"{self.get_status().get('problems')}"
            )
        return status

    def wait_for_health(self):
        return self.wait_for_status(lambda status: status["health"] == "healthy", "it was healthy")

    def print_status(self):
        status = self.get_status()
        print(
            f"status is {status.get('health')}:",
            *status.get("problems", []),
            sep="\n  ",
            flush=True,
        )

    def forward_packet(self, source, destination=("192.0.2.1", 4000), header=INSIDE_HEADER):
        """Returns the source with which the packet leaves within 0.3 s, or None."""
        payload = b"%d" % next(self.tokens)
        self.router.sendto(header + encode_udp(source, destination, payload), GATEWAY_ADDRESS)
        try:
            while (packet := decode_udp(self.router.recv(2048)))[2] != payload:
                pass
            return packet[0]
        except TimeoutError:
            return None

    def count_served_subscribers(self, addresses, timeout_seconds):
        """Returns how many of `addresses` get a packet through within `timeout_seconds`."""
        waiting = set(addresses)
        deadline = time.monotonic() + timeout_seconds
        while waiting and time.monotonic() < deadline:
            self.start_edges()
            for address in waiting:
                self.router.sendto(
                    INSIDE_HEADER
                    + encode_udp(
                        (address, 5000),
                        ("192.0.2.1", 4000),
                        b"%d " % int(deadline * 1000) + address.encode(),
                    ),
                    GATEWAY_ADDRESS,
                )
            try:
                while waiting:
                    prefix, _, address = decode_udp(self.router.recv(2048))[2].partition(b" ")
                    if prefix == b"%d" % int(deadline * 1000):
                        waiting.discard(address.decode())
            except TimeoutError:
                pass
        return len(addresses) - len(waiting)

    def try_accounting(self, request, timeout_seconds=20):
        """Repeats `request` until it is answered. Returns False after `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            self.start_edges()
            self.client.sendto(request, LISTENER_ADDRESS)
            try:
                while self.client.recv(2048)[-4:] != request[-4:]:
                    pass
                return True
            except TimeoutError:
                pass
        return False

    def send_accounting(self, status_type, address, user_name, plan="plan-0", **times):
        request = encode_accounting(
            status_type, address, user_name, plan, next(self.tokens), **times
        )
        if not self.try_accounting(request):
            raise SetupError(f"the request of {user_name} got no answer")
        return request

    def start_sessions(self, numbers):
        """Starts the session of user-N on the Nth address after 100.64.1.0, 200 at a time."""
        first_address = ipaddress.ip_address("100.64.1.0")
        numbers, deadline = iter(numbers), time.monotonic() + 100
        requests: dict[int, bytes] = {}
        while time.monotonic() < deadline:
            for number in itertools.islice(numbers, 200 - len(requests)):
                requests[number] = encode_accounting(
                    START, str(first_address + number), f"user-{number}", "plan-1", number
                )
                self.client.sendto(requests[number], LISTENER_ADDRESS)
            if not requests:
                return
            try:
                requests.pop(int.from_bytes(self.client.recv(2048)[-4:], "big"), None)
            except TimeoutError:
                for request in requests.values():
                    self.client.sendto(request, LISTENER_ADDRESS)
        raise SetupError("the sessions did not start within 100 s")
