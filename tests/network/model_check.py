"""Checks packets, state and events against the models, through gateways under random faults.

Every link loses packets throughout. Exit status: 0, 1 for a violation, or 77 without the
permission to create namespaces. CHAINKEEPER_SEED selects the traffic and the faults.
"""

import argparse
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import islice, takewhile
from pathlib import Path

from ..blackbox.chain import ONE_SEGMENT, Chain
from ..blackbox.fixture import PROGRAM, SEED, wait_until
from ..blackbox.packets import ACK, Endpoint, insert_checksum
from ..blackbox.record import Json, parse_json_lines
from ..blackbox.router import INSIDE_HEADER, VNI_OFFSET, Router, Source
from ..blackbox.traffic import Packets, Traffic
from .cluster import ROUTER_ENDPOINT, Cluster
from .faults import ROUNDS, FaultInjector
from .topology import EXIT_SKIPPED, MTU, SANDBOX_COMMAND, can_create_sandbox

STORE_COUNT = 4
PAYLOAD_BYTE_COUNT = MTU - 40
INSPECTED_SEGMENT_COUNT = 11
IDS_SETTINGS = 'rules = ["chain.rules"]\nstream_depth = "16KiB"\n'


class BypassTraffic(Traffic):
    """Has signatures only within stream_depth, and transfers whose payload is waived beyond it."""

    def generate_tcp_flow(self) -> Packets:
        if self.random.random() < 0.9:
            yield from islice(super().generate_tcp_flow(), INSPECTED_SEGMENT_COUNT)
            return
        connection = self.make_connection(self.choose_subscriber())
        yield from self.generate_handshake(connection)
        for index in range(6 * 16):
            yield connection.make_segment(index // 16 % 2, ACK,
                                          self.random.randbytes(PAYLOAD_BYTE_COUNT))


class MultipathRouter(Router):
    """Spreads the flows, and the two directions of each, over the gateways."""

    def __init__(self, sockets: list[socket.socket], gateways: list[Endpoint]) -> None:
        super().__init__(sockets, gateways[0])
        self.gateways = gateways
        self.expected_marks: tuple[int, ...] = ()

    def send_frame(self, frame: bytes, flow_hash: int) -> None:
        self.gateway_address = self.gateways[(flow_hash + frame[VNI_OFFSET]) % len(self.gateways)]
        super().send_frame(frame, flow_hash)

    def receive_frame(self) -> bytes:
        """Clears an IPv4 identification that the function `marker` wrote with a valid checksum."""
        frame, offset = super().receive_frame(), len(INSIDE_HEADER)
        header = frame[offset:offset + 20]
        has_valid_checksum = int.from_bytes(header) % 0xFFFF == 0
        if has_valid_checksum and int.from_bytes(header[4:6]) in self.expected_marks:
            header = insert_checksum(header[:4] + bytes(2) + header[6:10] + bytes(2) + header[12:],
                                     10)
        return frame[:offset] + header + frame[offset + 20:]


def read_gateway_counters(cluster: Cluster) -> Json:
    totals: Json = {"chain_drops": Counter(), "gateway_drops": Counter(), "bypassed_packets": 0}
    for name in cluster.gateways:
        lines = (cluster.directory / f"{name}.log").read_text().split("\n")[:-1]
        counters = json.loads(next(line for line in reversed(lines) if "gateway_drops" in line))
        totals["bypassed_packets"] += counters["bypassed_packets"]
        for key in ("chain_drops", "gateway_drops"):
            totals[key].update(counters[key])
    return totals


def read_json_lines(cluster: Cluster, *arguments: str) -> list[Json]:
    process = cluster.run_command(*arguments)
    process.check_returncode()
    return parse_json_lines(process.stdout)


def is_idle(status: Json) -> bool:
    return all((entry.get("lag_packets"), entry.get("unacknowledged_event_bytes")) == (0, 0)
               for entry in status.get("partitions", [{}]))


def find_violations(cluster: Cluster, router: Router, fault_kind: str) -> list[str]:
    time.sleep(1)  # `status` shows each node's last report, which is up to 200 ms old.
    wait_until(lambda: is_idle(cluster.get_status()), "every event was collected")
    counters = read_gateway_counters(cluster)
    flags = [f"--events-dir=/run/{host}" for host in cluster.collectors]
    events = read_json_lines(cluster, "events", *flags)
    alert_counts = [len(read_json_lines(cluster, "events", "--type=alert", flag)) for flag in flags]
    print(f"{len(router.record.rows)} packets, {counters['bypassed_packets']} of them bypassed; "
          f"{len(router.model.ids.alerts)} alerts, of which the collectors have {alert_counts}")
    violations = router.find_violations(read_json_lines(cluster, "state", "--json"), events,
                                        counters)
    if not counters["bypassed_packets"] or (fault_kind == "cuts" and not all(alert_counts)):
        violations.append("the run did not use the payload bypass and both collectors")
    if fault_kind == "upgrades" and all(event["event_type"] != "build_changed" for event in events):
        violations.append("no partition changed its build")
    return violations + [f"{host} exited with status {process.returncode}" for host, process
                         in cluster.processes.items()
                         if process.poll() not in (None, -signal.SIGKILL)]


def run_check(arguments: argparse.Namespace) -> int:
    directory = Path(tempfile.mkdtemp(prefix="chainkeeper-model-check-"))
    print(f"After a failure, the logs are in {directory}", flush=True)
    chain = Chain(settings={"ids": IDS_SETTINGS},
                  segments=ONE_SEGMENT if arguments.one_segment else {})
    has_marker = arguments.faults == "upgrades"
    program = Path(PROGRAM).with_name("chainkeeper_marker_1") if has_marker else Path(PROGRAM)
    cluster = Cluster(program, directory, STORE_COUNT, chain, has_standby_collector=True,
                      gateway_count=arguments.gateways, spare_host_count=2 * has_marker)
    cluster.start_processes(f"--threads={arguments.threads}", "--stats-interval=200ms")
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(16)]
    for index, router_socket in enumerate(sockets):
        router_socket.bind((ROUTER_ENDPOINT[0], ROUTER_ENDPOINT[1] + index))
    router = MultipathRouter(sockets, list(cluster.gateways.values()))
    router.expected_marks = (1, 2) if has_marker else ()
    with ThreadPoolExecutor() as executor:
        faults = executor.submit(FaultInjector(cluster, arguments.loss).inject_faults,
                                 arguments.faults, arguments.rounds)
        flows = BypassTraffic(SEED).generate_flows(uses_timers=False)
        source = Source(takewhile(lambda _: not faults.done(), flows), arguments.rate, 500)
        router.exchange_packets(source)
        faults.result()
    print(f"The longest delay was {max(source.delays_seconds):.1f} s")
    if violations := find_violations(cluster, router, arguments.faults):
        print("\n".join(violations))
        return 1
    shutil.rmtree(directory, ignore_errors=True)  # Running processes can create files.
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--one-segment", action="store_true", help="for all four functions")
    parser.add_argument("--rounds", type=int, default=3, help="of about 7 s each")
    parser.add_argument("--faults", choices=ROUNDS, default="cuts")
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--loss", type=int, default=10, help="in percent")
    parser.add_argument("--rate", type=int, default=2000, help="in packets/s")
    parser.add_argument("--threads", type=int, default=3, help="of each gateway")
    arguments = parser.parse_args()
    if os.getpid() == 1:
        return run_check(arguments)
    if not can_create_sandbox():
        return EXIT_SKIPPED
    return subprocess.call([*SANDBOX_COMMAND, sys.executable, "-m", "tests.network.model_check",
                            *sys.argv[1:]])


if __name__ == "__main__":
    sys.exit(main())
