"""A private cluster with a VXLAN router, a RADIUS client, an API client and a syslog receiver."""

import hashlib
import http.client
import ipaddress
import itertools
import json
import os
import socket
import ssl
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
INSIDE_HEADER = bytes.fromhex("08000000 00000100 02434b000000 020000000001")
GATEWAY_ADDRESS = ("127.0.0.2", 4789)
FAILURE_TIMEOUT_OPTION = "--failure-timeout=300ms"  # For a busy machine.


def run_case(case):
    """`case(directory)` returns the expected and the actual result."""
    run_main(lambda directory: compare_results(*case(directory)))


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def poll_until(is_done, timeout_seconds, interval_seconds=0.05):
    """Returns the last result of `is_done`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := is_done()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def wait_until(is_done, description, timeout_seconds=30):
    if result := poll_until(is_done, timeout_seconds):
        return result
    raise SetupError(f"waited {timeout_seconds} s until {description}")


def make_config(
    nat_settings="",
    partition_count=1,
    public_prefixes=("198.18.0.1/32",),
    subscriber_prefixes=("100.64.0.0/16",),
    later_tables="",
):
    return (
        f"cluster.partitions = {partition_count}\n"
        f"network.subscriber_prefixes = {json.dumps(list(subscriber_prefixes))}\n"
        f'[[function]]\ntype = "nat"\npublic_prefixes = {json.dumps(list(public_prefixes))}\n'
        f"{nat_settings}\n{later_tables}"
    )


def compute_checksum(data):
    data += bytes(len(data) % 2)
    return (-sum(struct.unpack(f"!{len(data) // 2}H", data)) % 0xFFFF or 0xFFFF).to_bytes(2, "big")


def encode_udp(source, source_port, payload=b"", destination=None, destination_port=4000):
    """Returns a VXLAN frame from the inside. `source` is an IPv4 or an IPv6 address."""
    address = ipaddress.ip_address(source)
    target = ipaddress.ip_address(
        destination or ("192.0.2.1" if address.version == 4 else "3fff::1")
    )
    length = 8 + len(payload)
    udp_header = struct.pack("!3H", source_port, destination_port, length)
    addresses = address.packed + target.packed
    udp = (
        udp_header
        + compute_checksum(addresses + struct.pack("!HH", 17, length) + udp_header + payload)
        + payload
    )
    if address.version == 6:
        return (
            INSIDE_HEADER
            + b"\x86\xdd"
            + struct.pack("!IHBB", 6 << 28, length, 17, 64)
            + addresses
            + udp
        )
    header = struct.pack("!BBHHHBB", 0x45, 0, 20 + length, 0, 0x4000, 64, 17)
    return (
        INSIDE_HEADER
        + b"\x08\x00"
        + header
        + compute_checksum(header + addresses)
        + addresses
        + udp
    )


def decode_udp(frame):
    """Returns the source endpoint and the payload, or None for another protocol."""
    packet = frame[len(INSIDE_HEADER) + 2:]
    protocol, source, udp = (
        (packet[6], packet[8:24], packet[40:])
        if packet[0] >> 4 == 6
        else (packet[9], packet[12:16], packet[20:])
    )
    if protocol != 17:
        return None
    return (str(ipaddress.ip_address(source)), int.from_bytes(udp[:2], "big")), udp[8:]


def encode_request(
    identifier,
    status_type,
    session_id,
    address=None,
    user=None,
    imsi=None,
    timestamp=None,
    session_time=None,
    delay=None,
    plans=(),
    extra_attributes=(),
):
    """`address` becomes Framed-IP-Address or Framed-IPv6-Address."""
    attributes = [
        (40, status_type.to_bytes(4, "big")),
        (44, session_id.encode()),
        (4, socket.inet_aton("127.0.0.1")),
    ]
    if address:
        attributes.append((168 if ":" in address else 8, ipaddress.ip_address(address).packed))
    if user:
        attributes.append((1, user.encode()))
    if imsi:
        attributes.append((26, struct.pack("!IBB", 10415, 1, len(imsi) + 2) + imsi.encode()))
    attributes += [(11, plan.encode()) for plan in plans]
    attributes += [
        (number, int(value).to_bytes(4, "big"))
        for number, value in ((55, timestamp), (46, session_time), (41, delay))
        if value is not None
    ]
    body = b"".join(
        bytes((number, len(value) + 2)) + value
        for number, value in [*attributes, *extra_attributes]
    )
    header = struct.pack("!BBH", 4, identifier % 256, 20 + len(body))
    return header + hashlib.md5(header + bytes(16) + body + SECRET).digest() + body


class ApiClient:
    def __init__(self, token, port=8443, timeout_seconds=60):
        context = ssl.create_default_context()
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        self.connection = http.client.HTTPSConnection(
            "127.0.0.1", port, context=context, timeout=timeout_seconds
        )
        self.token = token

    def send_request(self, method, path, body=None, headers=None):
        """Returns the status and the JSON of the response."""
        try:
            self.connection.request(
                method,
                "/v1" + path,
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": f"Bearer {self.token}", **(headers or {})},
            )
            response = self.connection.getresponse()
            return response.status, json.loads(response.read())
        except Exception:
            self.connection.close()
            raise


class Cluster:
    """A cluster of `up`."""

    def __init__(self, directory):
        self.directory = directory
        self.config_path = directory / "chain.toml"
        self.events_directory = directory / "cluster/events"
        self.environment = {
            name: value for name, value in os.environ.items() if not name.startswith("CHAINKEEPER_")
        }
        self.environment["CHAINKEEPER_CLUSTER_DIR"] = str(directory / "cluster")
        self.counter = itertools.count()

    def run_command(self, *arguments, check=True, **options):
        process = subprocess.run(
            [PROGRAM, *map(str, arguments)],
            text=True,
            errors="replace",
            capture_output=True,
            env=self.environment,
            **options,
        )
        if check and process.returncode != 0:
            raise SetupError(f"{arguments} exited with {process.returncode}: {process.stderr}")
        return process

    def start_process(self, log_name, *arguments, environment=None, prefix=()):
        with (self.directory / f"{log_name}.log").open("ab") as log:
            return subprocess.Popen(
                [*prefix, PROGRAM, *map(str, arguments)],
                stdout=log,
                stderr=log,
                env={**self.environment, **(environment or {})},
            )

    def read_log(self, log_name):
        return (self.directory / f"{log_name}.log").read_text(errors="replace")

    def start_and_wait(self, log_name, ready_text, *arguments):
        (self.directory / f"{log_name}.log").unlink(missing_ok=True)
        process = self.start_process(log_name, *arguments)
        wait_until(
            lambda: ready_text in self.read_log(log_name), f'{log_name} logged "{ready_text}"'
        )
        return process

    def start_cluster(self, config, *options):
        self.config_path.write_text(config)
        self.run_command("up", "--config", self.config_path, FAILURE_TIMEOUT_OPTION, *options)

    def reload_config(self, config, check=True):
        self.config_path.write_text(config)
        return self.run_command("reload", "--config", self.config_path, check=check)

    def read_pids(self):
        processes = json.loads((self.directory / "cluster/processes.json").read_text())
        return {process["name"]: process["pid"] for process in processes}

    def get_status(self):
        output = self.run_command("status", "--json", check=False).stdout
        return json.loads(output) if output.strip() else {}

    def start_gateway(self):
        if not hasattr(self, "router"):
            self.router = socket.socket(type=socket.SOCK_DGRAM)
            self.router.bind(("127.0.0.1", 0))
        peer = f"127.0.0.1:{self.router.getsockname()[1]}"
        self.gateway = self.start_and_wait(
            "gateway",
            "gateway_drops",
            "gateway",
            "--mode=vxlan",
            "--listen=%s:%d" % GATEWAY_ADDRESS,
            "--threads=1",
            "--inside-peer",
            peer,
            "--outside-peer",
            peer,
            "--inside-peer-mac",
            ROUTER_MAC,
            "--outside-peer-mac",
            ROUTER_MAC,
            "--stats-interval=500ms",
        )

    def translate_packet(self, subscriber, port=5000, destination=None):
        """Returns the public endpoint of a UDP packet, and a time just after it has left."""
        self.router.settimeout(1)
        for _ in range(20):
            token = b"%d" % next(self.counter)
            self.router.sendto(encode_udp(subscriber, port, token, destination), GATEWAY_ADDRESS)
            try:
                while not (packet := decode_udp(self.router.recv(2048))) or packet[1] != token:
                    pass
            except TimeoutError:
                continue
            return packet[0], time.time()
        raise SetupError(f"no packet of {subscriber} left the gateway")

    def start_listener(self, port=1813, *options):
        secret_path = self.directory / "secret"
        secret_path.touch(0o600)
        secret_path.write_bytes(SECRET)
        return self.start_and_wait(
            f"radius-{port}",
            "listening on",
            "radius",
            f"--listen=127.0.0.1:{port}",
            "--secret-file",
            secret_path,
            *options,
        )

    def start_api(self, port=8443, *options):
        key_path, certificate_path = self.directory / "api.key", self.directory / "api.pem"
        if not key_path.exists():
            subprocess.run(
                [
                    "openssl",
                    "req",
                    "-x509",
                    "-newkey",
                    "ec",
                    "-pkeyopt",
                    "ec_paramgen_curve:P-256",
                    "-nodes",
                    "-subj",
                    "/CN=localhost",
                    "-keyout",
                    key_path,
                    "-out",
                    certificate_path,
                ],
                check=True,
                capture_output=True,
            )
        return self.start_and_wait(
            f"api-{port}",
            "listening on",
            "api",
            f"--listen=127.0.0.1:{port}",
            "--cert-file",
            certificate_path,
            "--tls-key-file",
            key_path,
            *options,
        )

    def create_token(self, role):
        return self.run_command(
            "token", "create", f"{role}-{next(self.counter)}", "--role", role
        ).stdout.strip()

    def list_events(self, *options):
        return [
            json.loads(line) for line in self.run_command("events", *options).stdout.splitlines()
        ]

    def list_rows(self, function, table):
        output = self.run_command(
            "state", "--json", "--function", function, "--table", table
        ).stdout
        return [json.loads(line) for line in output.splitlines()]


class Deployment(Cluster):
    """A cluster whose processes start one by one, as on several hosts. Its chain must be one
    segment.
    """

    ETCD_URL = "http://127.0.0.1:2379"
    NODE_NAMES = ["controller:0", "store:0", "store:1", "store:2", "instance:0", "instance:1"]

    def __init__(self, directory):
        super().__init__(directory)
        self.environment["CHAINKEEPER_ETCD"] = self.ETCD_URL
        self.processes = {}
        self.start_etcd()

    def start_etcd(self):
        with (self.directory / "etcd.log").open("ab") as log:
            self.processes["etcd"] = subprocess.Popen(
                [
                    "etcd",
                    f"--data-dir={self.directory / 'etcd'}",
                    f"--listen-client-urls={self.ETCD_URL}",
                    f"--advertise-client-urls={self.ETCD_URL}",
                ],
                stdout=log,
                stderr=log,
            )

    def start_node(self, name):
        """`name` is ROLE:INDEX."""
        role, index = name.split(":")
        options = (
            ["--listen", f"127.0.0.1:{7000 + int(index)}"]
            if role == "controller"
            else ["--failure-domain", index, FAILURE_TIMEOUT_OPTION]
        )
        if role == "store":
            options += ["--data-dir", self.directory / f"data-{index}"]
        self.processes[name] = self.start_process(name, role, "--name", name, *options)

    def start_cluster(self, config, *options):
        self.config_path.write_text(config)
        for name in self.NODE_NAMES:
            self.start_node(name)
        wait_until(
            lambda: {node["name"] for node in self.get_status().get("nodes", [])}
            >= set(self.NODE_NAMES[1:]),
            "all nodes registered",
        )
        self.run_command("init", "--config", self.config_path, *options)

    def start_collector(self, name, *options):
        self.processes[name] = self.start_process(
            name, "collector", "--events-dir", self.directory / name, *options
        )
