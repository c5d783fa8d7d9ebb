"""A deployment as in docs/deployment.md, with one network namespace for each host."""

import hashlib
import json
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from ..sandbox import SetupError, run_main

PROGRAM = os.path.abspath(os.environ.get("CHAINKEEPER", "build/release/bin/chainkeeper"))
OPERATOR_ADDRESS = "10.0.0.254"
ROUTER_MAC = "02:00:00:00:00:01"
INSIDE_HEADER, OUTSIDE_HEADER = (
    bytes.fromhex(f"08000000 00000{vni}00 02434b000000 020000000001 0800") for vni in (1, 2)
)
SERVER = ("192.0.2.1", 4000)
RADIUS_SECRET = b"secret-of-this-test"
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()

NAT = 'type = "nat"\nsegment = "chain"\npublic_prefixes = ["198.18.0.0/24"]\n'
SCAN_DETECTOR = 'type = "scan_detector"\nsegment = "chain"\nblock_duration = "1h"\n'
RATE_LIMITER = (
    'type = "rate_limiter"\nsegment = "chain"\nidle_timeout = "1h"\n'
    '[[function.plan]]\nname = "gold"\n[[function.plan]]\nname = "iot"\n'
)


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def run_shell(command, script=None):
    subprocess.run(command, shell=True, check=True, text=True, input=script)


def poll_until(predicate, timeout, interval=0.1):
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval)
    return None


def wait_until(predicate, description, timeout=30, interval=0.1):
    if result := poll_until(predicate, timeout, interval):
        return result
    raise SetupError(f"timed out after {timeout} s before {description}")


def report_result(expected, actual, is_correct):
    print(f"expected {expected}, got {actual}")
    return 0 if is_correct else 1


def run_in_namespaces(run_case):
    """Exits with the result of `run_case(site)`."""
    run_main(lambda directory: run_case(Site(directory)))


class Site:
    def __init__(self, directory):
        self.directory = directory
        self.program = PROGRAM
        self.addresses = {}
        self.processes = {}
        self.commands = {}
        self.environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith("CHAINKEEPER") and "proxy" not in name.lower()
        }
        (directory / "tmp").mkdir()
        self.environment["TMPDIR"] = str(directory / "tmp")
        self.environment["CHAINKEEPER_CLUSTER_DIR"] = str(directory / "local")
        run_shell(
            "mount -t tmpfs run /run && ip link set lo up && "
            "ip link add br0 address 02:00:00:00:fe:01 up type bridge && "
            f"ip address add {OPERATOR_ADDRESS}/24 dev br0"
        )
        self.run_command("keygen", directory / "key").check_returncode()
        self.environment["CHAINKEEPER_KEY_FILE"] = str(directory / "key")
        (directory / "radius-secret").write_bytes(RADIUS_SECRET + b"\n")
        (directory / "radius-secret").chmod(0o600)

    def add_host(self, host):
        if host in self.addresses:
            return self.addresses[host]
        address = self.addresses[host] = f"10.0.0.{len(self.addresses) + 1}"
        run_shell(
            f"ip netns add {host} && ip link add p-{host} up master br0 type veth peer name "
            f"uplink netns {host} && ip -n {host} link set lo up && "
            f"ip -n {host} link set uplink up && "
            f"ip -n {host} address add {address}/24 dev uplink"
        )
        return address

    def start_process(self, name, host, *arguments):
        """A `host` of None is the operator's namespace."""
        prefix = ["ip", "netns", "exec", host] if host and self.add_host(host) else []
        self.commands[name] = (host, *arguments)
        with (self.directory / f"{name}.log").open("ab") as output:
            self.processes[name] = subprocess.Popen(
                [*prefix, *map(str, arguments)],
                env=self.environment,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )

    def restart_process(self, *names, program=None):
        for name in names:
            host, old_program, *arguments = self.commands[name]
            self.start_process(name, host, program or old_program, *arguments)

    @staticmethod
    def list_descendants(pid):
        pids = []
        for task in Path(f"/proc/{pid}/task").glob("*/children"):
            try:
                children = [int(child) for child in task.read_text().split()]
            except OSError:
                continue
            for child in children:
                pids += [child, *Site.list_descendants(child)]
        return pids

    @staticmethod
    def signal_pid(pid, number):
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass

    def send_signal(self, number, *names):
        """Also signals the children of each process."""
        running = [self.processes[name] for name in names if self.processes[name].poll() is None]
        pids = [
            pid for process in running for pid in (process.pid, *self.list_descendants(process.pid))
        ]
        for pid in pids:
            self.signal_pid(pid, number)
        if number in (signal.SIGKILL, signal.SIGTERM):
            for process in running:
                process.wait()
            poll_until(lambda: not any(map(self.is_running, pids)), 5, 0.01)

    @staticmethod
    def is_running(pid):
        try:
            return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
        except OSError:
            return False

    def list_processes(self, *prefixes):
        return [name for name in self.processes if name.startswith(prefixes)]

    def start_etcd(self, hosts):
        members = ",".join(f"{host}=http://{self.add_host(host)}:2380" for host in hosts)
        self.environment["CHAINKEEPER_ETCD"] = ",".join(
            f"{self.addresses[host]}:2379" for host in hosts
        )
        for host in hosts:
            url = f"http://{self.addresses[host]}"
            self.start_process(
                f"etcd-{host}",
                host,
                "etcd",
                f"--name={host}",
                f"--data-dir=/run/etcd-{host}",
                f"--listen-client-urls={url}:2379",
                f"--advertise-client-urls={url}:2379",
                f"--listen-peer-urls={url}:2380",
                f"--initial-advertise-peer-urls={url}:2380",
                f"--initial-cluster={members}",
                "--auto-compaction-retention=1h",
            )

    def empty_etcd(self):
        subprocess.run(
            [
                "etcdctl",
                "--endpoints",
                self.environment["CHAINKEEPER_ETCD"],
                "del",
                "--prefix",
                "/chainkeeper/",
            ],
            env=self.environment,
            capture_output=True,
            check=True,
        )

    def start_controller(self, host, *flags):
        address = self.add_host(host)
        self.start_process(
            f"controller-{host}",
            host,
            self.program,
            "controller",
            f"--listen={address}:7000",
            f"--metrics-listen={address}:9000",
            *flags,
        )

    def get_data_directory(self, host):
        return self.directory / f"data-{host}"

    def start_host(self, host, *flags, store_count=1, instance_count=1, domain=None, port=7100):
        self.start_process(
            f"host-{host}",
            host,
            self.program,
            "host",
            f"--name={host}",
            f"--listen={self.add_host(host)}:{port}",
            f"--failure-domain={domain or 'rack-' + host}",
            f"--stores={store_count}",
            f"--instances={instance_count}",
            f"--data-dir={self.get_data_directory(host)}",
            f"--program-dir={self.directory / 'programs'}",
            *flags,
        )

    def start_gateway(self, host="gw"):
        self.start_process(
            "gateway",
            host,
            self.program,
            "gateway",
            "--mode=vxlan",
            "--threads=1",
            "--name=gateway",
            f"--listen={self.add_host(host)}",
            f"--metrics-listen={self.addresses[host]}:9001",
            *(
                f"--{side}-{flag}"
                for side in ("inside", "outside")
                for flag in (f"peer={OPERATOR_ADDRESS}", f"peer-mac={ROUTER_MAC}")
            ),
        )
        wait_until(lambda: "is forwarding" in self.read_log("gateway"), "the gateway started")

    def start_collector(self, host="gw"):
        self.start_process(
            f"collector-{host}",
            host,
            self.program,
            "collector",
            f"--events-dir={self.directory / ('events-' + host)}",
        )

    def start_radius(self, host="gw"):
        self.start_process(
            "radius",
            host,
            self.program,
            "radius",
            f"--listen={self.add_host(host)}:1813",
            f"--secret-file={self.directory / 'radius-secret'}",
        )

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def start_command(self, *arguments):
        return subprocess.Popen(
            [self.program, *map(str, arguments)],
            env=self.environment,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )

    def run_command(self, *arguments):
        return subprocess.run(
            [self.program, *map(str, arguments)],
            env=self.environment,
            text=True,
            capture_output=True,
        )

    def show_command(self, *arguments):
        result = self.run_command(*arguments)
        text = " ".join(map(str, arguments)) + f" exited with {result.returncode}: "
        log((text + (result.stdout + result.stderr).strip()).replace(f"{self.directory}/", ""))
        return result

    def check_command(self, *arguments):
        result = self.show_command(*arguments)
        if result.returncode != 0:
            raise SetupError(f"{arguments[0]} exited with {result.returncode}")
        return result

    def get_status(self, timeout="6s"):
        """Returns an empty object if no controller answers."""
        output = self.run_command("status", "--json", f"--timeout={timeout}").stdout
        status = json.loads(output or "{}")
        return status if "health" in status else {}

    def wait_for_nodes(self, node_count):
        wait_until(
            lambda: sum(
                node["state"] != "dead" and node["role"] != "gateway"
                for node in self.get_status().get("nodes", [])
            )
            >= node_count,
            f"{node_count} nodes reported",
            60,
        )

    def wait_for_health(self, timeout=40):
        def get_healthy_status():
            status = self.get_status()
            return status if status.get("health") == "healthy" and status["converged"] else None

        if status := poll_until(get_healthy_status, timeout):
            return status
        self.show_command("status")
        raise SetupError(f"timed out after {timeout} s before the cluster was healthy")

    def write_config(self, text, name="chain.toml"):
        (self.directory / name).write_text(text)
        return self.directory / name

    def start_cluster(
        self, config, hosts="abc", controller_hosts="a", etcd_hosts=("ops",), **host_options
    ):
        """Starts etcd, controllers, hosts, a collector, a RADIUS listener and a gateway."""
        for host in hosts:
            self.add_host(host)
        self.start_etcd(etcd_hosts)
        for host in controller_hosts:
            self.start_controller(host)
            wait_until(self.get_status, "a controller was elected")
        for host in hosts:
            self.start_host(host, **host_options)
        self.node_count = len(hosts) * (
            host_options.get("store_count", 1) + host_options.get("instance_count", 1)
        )
        self.wait_for_nodes(self.node_count)
        self.check_command("init", "--all-instances", "--config", self.write_config(config))
        self.start_collector()
        self.start_radius()
        self.start_gateway()
        return self.wait_for_health()

    def restart_nodes_with_empty_etcd(self):
        """The steps of docs/saved-state.md between `save` and `init`."""
        self.send_signal(
            signal.SIGTERM, *self.list_processes("host-", "controller-", "collector-", "radius")
        )
        self.empty_etcd()
        self.restart_process(*self.list_processes("host-", "controller-"))
        self.wait_for_nodes(self.node_count)

    def start_local_cluster(self, config_path, *flags):
        return self.check_command("up", "--config", config_path, *flags)


def format_chain(functions, partition_count=6, subscriber_prefixes=("100.64.0.0/10",)):
    """`functions` holds the TOML text of each [[function]] table."""
    cluster = f"[cluster]\npartitions = {partition_count}\n" if partition_count else ""
    return (
        f"{cluster}[network]\nsubscriber_prefixes = {json.dumps(list(subscriber_prefixes))}\n"
        + "".join(f"[[function]]\n{function}\n" for function in functions)
    )


def encode_udp_packet(source, destination, payload):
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
    checksum = 0xFFFF - int.from_bytes(header, "big") % 0xFFFF
    return (
        header[:10]
        + checksum.to_bytes(2, "big")
        + header[12:]
        + struct.pack("!HHHH", source[1], destination[1], 8 + len(payload), 0)
        + payload
    )


def format_subscriber(index):
    return socket.inet_ntoa(struct.pack("!I", 0x64400001 + index))


class Traffic:
    """Plays both routers of the gateway: sends UDP requests, and answers each that leaves."""

    def __init__(self, site, requests_per_second=200, subscriber_count=64):
        self.gateway = (site.addresses.get("gw", "127.0.0.1"), 4789)
        self.requests_per_second = requests_per_second
        self.get_subscriber = lambda index: (format_subscriber(index % subscriber_count), 5000)
        self.requests = []  # Each has subscriber, send_time, public, leave_time and reply_time.
        self.errors = []
        self.is_sending = True
        self.padding = b""
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
        self.socket.bind((OPERATOR_ADDRESS, 4789))
        threading.Thread(target=self.exchange_packets, daemon=True).start()

    def exchange_packets(self):
        due_time = time.monotonic()
        while True:
            if select.select([self.socket], [], [], max(due_time - time.monotonic(), 0))[0]:
                self.receive_packet()
                continue
            due_time += 1 / self.requests_per_second
            if not self.is_sending:
                continue
            index = len(self.requests)
            subscriber = self.get_subscriber(index)
            self.requests.append({"subscriber": subscriber, "send_time": time.time()})
            self.socket.sendto(
                INSIDE_HEADER
                + encode_udp_packet(subscriber, SERVER, index.to_bytes(8, "big") + self.padding),
                self.gateway,
            )

    def receive_packet(self):
        frame = self.socket.recv(65536)
        packet = frame[len(INSIDE_HEADER):]
        if frame[20:22] != b"\x08\x00" or packet[9] != 17:
            return
        ports = struct.unpack("!HH", packet[20:24])
        source = socket.inet_ntoa(packet[12:16]), ports[0]
        destination = socket.inet_ntoa(packet[16:20]), ports[1]
        index = int.from_bytes(packet[28:36], "big")
        request = self.requests[index]
        field = "public" if frame[6] == 2 else "reply_time"
        if field in request:
            self.errors.append(f"packet {index} left twice")
        elif field == "public":
            request["public"] = source
            request["leave_time"] = time.time()
            self.socket.sendto(
                OUTSIDE_HEADER + encode_udp_packet(destination, source, packet[28:]), self.gateway
            )
        else:
            request["reply_time"] = time.time()
            if destination != request["subscriber"]:
                self.errors.append(f"reply {index} went to {destination}")

    def measure_replies(self, duration):
        """Returns how many requests of the next `duration` seconds were answered, and sent."""
        first_index = len(self.requests)
        time.sleep(duration)
        requests = self.requests[first_index:]
        time.sleep(1.5)
        return sum("reply_time" in request for request in requests), len(requests)

    def collect_mappings(self, duration=1):
        """Returns the public endpoint of each subscriber that is answered in `duration` seconds."""
        first_index = len(self.requests)
        self.measure_replies(duration)
        return {
            request["subscriber"]: request["public"]
            for request in self.requests[first_index:]
            if "reply_time" in request
        }


class RadiusClient:
    START, STOP, INTERIM = 1, 2, 3

    def __init__(self, site):
        self.listener = (site.addresses.get("gw", "127.0.0.1"), 1813)
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.identifier = 0

    def send_request(self, status, address, imsi, plan=None, session_time=0, timeout=10):
        """Returns whether the listener answered within `timeout` seconds."""

        def encode_attribute(code, value):
            return bytes([code, len(value) + 2]) + value

        attributes = b"".join(
            [
                encode_attribute(40, struct.pack("!I", status)),
                encode_attribute(8, socket.inet_aton(address)),
                encode_attribute(44, f"session-{imsi}".encode()),
                encode_attribute(32, b"packet-gateway"),
                encode_attribute(55, struct.pack("!I", int(time.time()))),
                encode_attribute(26, struct.pack("!I", 10415) + encode_attribute(1, imsi.encode())),
                encode_attribute(46, struct.pack("!I", session_time))
                if status != self.START
                else b"",
                encode_attribute(11, plan.encode()) if plan else b"",
            ]
        )
        self.identifier = (self.identifier + 1) % 256
        header = struct.pack("!BBH", 4, self.identifier, 20 + len(attributes))
        request = (
            header
            + hashlib.md5(header + bytes(16) + attributes + RADIUS_SECRET).digest()
            + attributes
        )
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            self.socket.sendto(request, self.listener)
            while select.select([self.socket], [], [], 0.5)[0]:
                if self.socket.recv(4096)[1] == self.identifier:
                    return True
        return False

    def start_sessions(self, count, plan=None):
        for index in range(count):
            if not self.send_request(
                self.START, format_subscriber(index), f"00101{index:010}", plan
            ):
                raise SetupError(f"the RADIUS Start of subscriber {index} got no answer")
