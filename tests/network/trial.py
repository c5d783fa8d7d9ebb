"""Runs one case on a new cluster, and judges it."""

import json
import math
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from ..blackbox.fixture import wait_until
from ..blackbox.record import Json
from .cases import Case
from .cluster import Cluster
from .topology import MTU
from .traffic import Traffic

CONTROL_RECOVERY_SECONDS = 3
# Traffic continues for this long after the heal, while leaderships and instances return.
OBSERVATION_SECONDS = 4
RECOVERY_TIMEOUT_SECONDS = 10
EDGE_TIMEOUT_SECONDS = 30  # A leader then discards the outcomes of a silent gateway.


@dataclass(frozen=True)
class Settings:
    program: Path
    duration_seconds: float
    requests_per_second: int
    store_count: int
    tolerance_seconds: float


@dataclass
class Result:
    max_delay_seconds: float = math.nan
    # From the heal until traffic flows, `status` shows every node, and the events are on disk.
    traffic_recovery_seconds: float = math.nan
    controller_recovery_seconds: float = math.nan
    collector_recovery_seconds: float = math.nan
    dropped_count: int = 0  # By the fault. It is 0 if the roles exchange no such packets.
    lost_count: int = 0
    health: str = "none"  # At the end of the fault.
    failures: list[str] = field(default_factory=list)


def measure_time_until(is_done: Callable[[], bool]) -> float:
    start_time = time.monotonic()
    while not is_done():
        if time.monotonic() > start_time + RECOVERY_TIMEOUT_SECONDS:
            return math.inf
        time.sleep(0.1)
    return time.monotonic() - start_time


class Trial:
    def __init__(self, case: Case, settings: Settings, directory: Path) -> None:
        self.case = case
        self.settings = settings
        self.cluster = Cluster(settings.program, directory, settings.store_count)
        self.traffic = Traffic(case.requests_per_second or settings.requests_per_second)
        self.result = Result()
        self.sides: list[list[str]] = []
        self.fault_status: Json = {}
        self.fault_time = self.heal_time = 0.0

    def run_case(self) -> Result:
        self.cluster.start_processes()
        with ThreadPoolExecutor() as executor:
            exchange = executor.submit(self.traffic.exchange_packets)
            try:
                wait_until(lambda: self.traffic.received_count
                           >= 2 * self.traffic.requests_per_second, "traffic flowed")
                self.apply_fault(executor)
                self.observe_recovery(executor)
            finally:
                self.traffic.stop_request.set()
                exchange.result()
        self.check_test_bed()
        self.check_traffic()
        return self.result

    def apply_fault(self, executor: ThreadPoolExecutor) -> None:
        roles, network = self.cluster.find_roles(), self.cluster.network
        self.sides = [roles[self.case.first_role], roles.get(self.case.second_role, [])]
        self.fault_time = time.monotonic()
        network.set_drop_rules(
            network.match_cut(self.sides[0], self.sides[1], self.case.expressions))
        network.set_path_mtu(self.case.path_mtu)
        self.limit_uplinks(self.case.uplink_mbits_per_second)
        self.signal_paused_role(signal.SIGSTOP)
        self.write_log(f"the fault between {self.sides} started")
        duration = self.case.fixed_duration_seconds or self.settings.duration_seconds
        time.sleep(duration * 0.75)
        status = executor.submit(self.cluster.get_status)
        time.sleep(duration * 0.25)
        network.set_drop_rules([])
        network.set_path_mtu(MTU)
        self.limit_uplinks(None)
        self.signal_paused_role(signal.SIGCONT)
        self.heal_time = time.monotonic()
        self.fault_status = status.result() if status.done() else {}
        self.result.health = self.fault_status.get("health", "none")
        self.write_log(f"the fault ended; its status was {json.dumps(self.fault_status)}")

    def limit_uplinks(self, mbits_per_second: int | None) -> None:
        for host in self.sides[0] if self.case.uplink_mbits_per_second else []:
            self.cluster.network.set_uplink_rate(host, mbits_per_second)

    def signal_paused_role(self, number: signal.Signals) -> None:
        for host in self.sides[0] if self.case.pauses_first_role else []:
            self.cluster.processes[host].send_signal(number)

    def write_log(self, text: str) -> None:
        with (self.cluster.directory / "trial.log").open("a") as log:
            print(f"{time.strftime('%T')}.{int(time.time() % 1 * 1000):03} {text}", file=log)

    def observe_recovery(self, executor: ThreadPoolExecutor) -> None:
        subscriber, result = self.traffic.newest_subscriber, self.result
        collector = executor.submit(measure_time_until,
                                    lambda: self.cluster.has_collected(subscriber))
        result.controller_recovery_seconds = measure_time_until(self.is_controller_back)
        result.collector_recovery_seconds = collector.result()
        self.check_time("the controller's recovery", result.controller_recovery_seconds,
                        CONTROL_RECOVERY_SECONDS)
        self.check_time("the collector's recovery", result.collector_recovery_seconds,
                        CONTROL_RECOVERY_SECONDS)
        time.sleep(max(self.heal_time + OBSERVATION_SECONDS - time.monotonic(), 0))
        self.traffic.sends_requests = False
        time.sleep(0.1)
        measure_time_until(lambda: self.traffic.received_count == len(self.traffic.transits))

    def is_controller_back(self) -> bool:
        status = self.cluster.get_status()
        live_nodes = {node["name"] for node in status.get("nodes", []) if node["state"] != "dead"}
        return (status.get("health") in ("healthy", "degraded")
                and live_nodes >= {*self.cluster.stores, *self.cluster.instances})

    def check_test_bed(self) -> None:
        self.result.dropped_count = self.cluster.network.read_packet_count("dropped")
        if self.case.kind in ("full", "loss", "loss_burst") and not self.result.dropped_count:
            self.result.failures.append("the fault dropped no packet")
        self.result.failures += [f"{host} exited" for host, process
                                 in self.cluster.processes.items() if process.poll() is not None]
        if count := self.cluster.network.read_packet_count("oversized"):
            self.result.failures.append(f"{count} packets above the MTU reached the router")

    def check_traffic(self) -> None:
        result = self.result
        result.failures += self.traffic.errors[:3]
        times = [(transit.send_time, transit.receive_time) for transit in self.traffic.transits
                 if transit.receive_time is not None and transit.receive_time >= self.fault_time]
        result.lost_count = len(self.traffic.transits) - self.traffic.received_count
        result.max_delay_seconds, send_time = max(
            ((end - start, start) for start, end in times), default=(math.inf, self.fault_time))
        self.write_log(f"the longest delay began at {send_time - self.fault_time:.3f} s")
        result.traffic_recovery_seconds = max(
            (transit.receive_time or math.inf) - max(transit.send_time, self.heal_time)
            for transit in self.traffic.transits
            if transit.receive_time or transit.send_time >= self.heal_time)
        self.check_time("the traffic's recovery", result.traffic_recovery_seconds,
                        self.case.max_recovery_seconds)
        max_delay_seconds = self.case.max_delay_seconds + self.settings.tolerance_seconds
        if self.case.may_stop_traffic and result.max_delay_seconds > max_delay_seconds:
            self.check_outage_report()
            if result.max_delay_seconds >= EDGE_TIMEOUT_SECONDS and "gateway" in self.sides[0]:
                return
        else:
            self.check_time("the longest delay", result.max_delay_seconds,
                            self.case.max_delay_seconds)
        if result.lost_count:
            result.failures.append(f"{result.lost_count} packets were lost")

    def check_outage_report(self) -> None:
        if self.result.health != "unavailable":
            self.result.failures.append(f"traffic stopped, and the health was {self.result.health}")
        elif not any(all(any(host in problem for host in side) for side in self.sides)
                     for problem in self.fault_status["problems"]):
            self.result.failures.append("no problem in `status` names both ends of a cut link")

    def check_time(self, description: str, seconds: float, max_seconds: float) -> None:
        max_seconds += self.settings.tolerance_seconds
        if seconds > max_seconds:
            self.result.failures.append(f"{description} exceeds {max_seconds:g} s")
