"""Checks packets, state and events against the models, through a gateway under random faults.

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
from concurrent.futures import ThreadPoolExecutor
from itertools import islice, takewhile
from pathlib import Path
from random import Random

from ..blackbox.chain import ONE_SEGMENT, Chain
from ..blackbox.fixture import PROGRAM, SEED, wait_until
from ..blackbox.packets import ACK
from ..blackbox.record import Json, parse_json_lines
from ..blackbox.router import Router, Source
from ..blackbox.traffic import Packets, Traffic
from .cases import CUTS, match_randomly
from .cluster import GATEWAY_ENDPOINT, ROUTER_ENDPOINT, Cluster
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


class FaultInjector:
    def __init__(self, cluster: Cluster, loss_percent: int) -> None:
        self.cluster = cluster
        self.random = Random(SEED)
        self.loss_rule = (f"{cluster.network.match_traffic(cluster.racks, cluster.racks)} "
                          f"{match_randomly(loss_percent)}")

    def inject_faults(self, round_count: int) -> None:
        cluster, random = self.cluster, self.random
        cluster.network.set_drop_rules([self.loss_rule])
        for index in range(round_count):
            for peers in (cluster.stores, cluster.instances, ["gateway"]):
                self.cut_links([random.choice(cluster.stores)],
                               random.sample(peers, random.randint(1, len(peers))),
                               random.choice(list(CUTS)), random.uniform(0.3, 2))
            self.pause_process(random.choice([*cluster.stores, *cluster.instances, "gateway"]))
            # Longer than the 2 s after which a partition changes to the other collector.
            self.cut_links([cluster.collectors[index % 2]], cluster.stores, "forward", 3)
            cluster.network.set_path_mtu(random.choice((1200, MTU)))
            if index == round_count // 2:
                for hosts in (cluster.stores, cluster.instances):
                    self.signal_process(random.choice(hosts), signal.SIGKILL)
        cluster.network.set_drop_rules([])

    def cut_links(self, first: list[str], second: list[str], kind: str, seconds: float) -> None:
        print(f"{time.strftime('%T')} {kind} cut between {first} and {second}", flush=True)
        network = self.cluster.network
        network.set_drop_rules([self.loss_rule, *network.match_cut(first, second, CUTS[kind])])
        time.sleep(seconds)
        network.set_drop_rules([self.loss_rule])

    def pause_process(self, host: str) -> None:
        self.signal_process(host, signal.SIGSTOP)
        time.sleep(self.random.uniform(0.1, 1))
        self.signal_process(host, signal.SIGCONT)

    def signal_process(self, host: str, number: signal.Signals) -> None:
        print(f"{time.strftime('%T')} {number.name} to {host}", flush=True)
        self.cluster.processes[host].send_signal(number)


def read_gateway_counters(cluster: Cluster) -> Json:
    lines = (cluster.directory / "gateway.log").read_text().split("\n")[:-1]
    return dict(json.loads(next(line for line in reversed(lines) if "gateway_drops" in line)))


def read_json_lines(cluster: Cluster, *arguments: str) -> list[Json]:
    process = cluster.run_command(*arguments)
    process.check_returncode()
    return parse_json_lines(process.stdout)


def is_idle(status: Json) -> bool:
    return all((entry.get("lag_packets"), entry.get("unacknowledged_event_bytes")) == (0, 0)
               for entry in status.get("partitions", [{}]))


def find_violations(cluster: Cluster, router: Router) -> list[str]:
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
    if not counters["bypassed_packets"] or not all(alert_counts):
        violations.append("the run did not use the payload bypass and both collectors")
    return violations + [f"{host} exited with status {process.returncode}" for host, process
                         in cluster.processes.items()
                         if process.poll() not in (None, -signal.SIGKILL)]


def run_check(arguments: argparse.Namespace) -> int:
    directory = Path(tempfile.mkdtemp(prefix="chainkeeper-model-check-"))
    print(f"After a failure, the logs are in {directory}", flush=True)
    chain = Chain(settings={"ids": IDS_SETTINGS},
                  segments=ONE_SEGMENT if arguments.one_segment else {})
    cluster = Cluster(Path(PROGRAM), directory, STORE_COUNT, chain, has_standby_collector=True)
    cluster.start_processes(f"--threads={arguments.threads}", "--stats-interval=200ms")
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(16)]
    for index, router_socket in enumerate(sockets):
        router_socket.bind((ROUTER_ENDPOINT[0], ROUTER_ENDPOINT[1] + index))
    router = Router(sockets, GATEWAY_ENDPOINT)
    with ThreadPoolExecutor() as executor:
        faults = executor.submit(FaultInjector(cluster, arguments.loss).inject_faults,
                                 arguments.rounds)
        flows = BypassTraffic(SEED).generate_flows(uses_timers=False)
        source = Source(takewhile(lambda _: not faults.done(), flows), arguments.rate, 500)
        router.exchange_packets(source)
        faults.result()
    print(f"The longest delay was {max(source.delays_seconds):.1f} s")
    if violations := find_violations(cluster, router):
        print("\n".join(violations))
        return 1
    shutil.rmtree(directory)
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--one-segment", action="store_true", help="for all four functions")
    parser.add_argument("--rounds", type=int, default=3, help="of about 7 s and five faults each")
    parser.add_argument("--loss", type=int, default=10, help="in percent")
    parser.add_argument("--rate", type=int, default=2000, help="in packets/s")
    parser.add_argument("--threads", type=int, default=3, help="of the gateway")
    arguments = parser.parse_args()
    if os.getpid() == 1:
        return run_check(arguments)
    if not can_create_sandbox():
        return EXIT_SKIPPED
    return subprocess.call([*SANDBOX_COMMAND, sys.executable, "-m", "tests.network.model_check",
                            *sys.argv[1:]])


if __name__ == "__main__":
    sys.exit(main())
