"""The random faults of model_check.py."""

import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from random import Random

from ..blackbox.fixture import SEED, Argument, wait_until
from .cases import CUTS, match_randomly
from .cluster import Cluster
from .topology import MTU


class FaultInjector:
    def __init__(self, cluster: Cluster, loss_percent: int) -> None:
        self.cluster = cluster
        self.random = Random(SEED)
        self.loss_rules = [f"{cluster.network.match_traffic(cluster.racks, cluster.racks)} "
                           f"{match_randomly(loss_percent)}"] if loss_percent else []

    def inject_faults(self, kind: str, round_count: int) -> None:
        self.cluster.network.set_drop_rules(self.loss_rules)
        for index in range(round_count):
            ROUNDS[kind](self, index, index == round_count // 2)
        self.cluster.network.set_drop_rules([])

    def run_cut_round(self, index: int, kills_store: bool) -> None:
        cluster, random = self.cluster, self.random
        for peers in (cluster.stores, cluster.instances, ["gateway"]):
            self.cut_store_from(peers)
        self.pause_process(random.choice([*cluster.stores, *cluster.instances, "gateway"]))
        # Longer than the 2 s after which a partition changes to the other collector.
        self.cut_links([cluster.collectors[index % 2]], cluster.stores, "forward", 3)
        cluster.network.set_path_mtu(random.choice((1200, MTU)))
        if kills_store:
            for hosts in (cluster.stores, cluster.instances):
                self.signal_process(random.choice(hosts), signal.SIGKILL)

    def run_hedge_round(self, _index: int, kills_store: bool) -> None:
        """Kills a node in a pause that is shorter than the failure timeout."""
        cluster, random = self.cluster, self.random
        for _ in range(20):
            self.pause_process(random.choice([*cluster.stores, *cluster.instances]), 0.04)
            time.sleep(random.uniform(0, 0.1))
        hosts = cluster.list_instances(random.choice(list(cluster.segments.values())))
        process = cluster.processes[random.choice(hosts)]
        process.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0.01, 0.035))
        self.kill_node(hosts, kills_store)
        process.send_signal(signal.SIGCONT)
        self.cut_store_from(hosts)
        self.wait_for_convergence()

    def run_upgrade_round(self, index: int, kills_store: bool) -> None:
        """Adds or removes the function `marker`, and then replaces a segment's build."""
        cluster, random, chain = self.cluster, self.random, self.cluster.chain
        if index % 2 == 0:
            segment = chain.segments.get("ids", "ids")
            chain = replace(chain, functions=(*chain.functions, "marker"),
                            settings={**chain.settings, "marker": ""},
                            segments={**chain.segments, "ids": segment, "marker": segment})
        self.run_with_fault(cluster.instances, False, "reload", "--config",
                            chain.write_config(cluster.directory))

        segment = random.choice(list(cluster.segments.values()))
        old_hosts = cluster.list_instances(segment)
        build = 2 if cluster.programs[segment].name.endswith("1") else 1
        cluster.programs[segment] = cluster.program.with_name(f"chainkeeper_marker_{build}")
        new_hosts = [cluster.spare_hosts.pop(0) for _ in old_hosts]
        for host in new_hosts:
            cluster.start_instance(host, segment)
        self.wait_for_convergence()
        self.run_with_fault(old_hosts + new_hosts, kills_store, "drain", *old_hosts)
        for host in old_hosts:
            self.signal_process(host, signal.SIGKILL)
            del cluster.segments[host]
        cluster.spare_hosts += old_hosts
        self.wait_for_convergence()

    def run_with_fault(self, instances: list[str], kills_store: bool, *arguments: Argument) -> None:
        with ThreadPoolExecutor() as executor:
            command = executor.submit(self.cluster.run_command, *arguments)
            time.sleep(self.random.uniform(0.02, 0.2))
            if kills_store or self.random.random() < 0.5:
                self.kill_node(instances, kills_store)
            else:
                self.cut_store_from(self.random.choice((self.cluster.stores, instances)))
            command.result().check_returncode()
        self.wait_for_convergence()

    def kill_node(self, instances: list[str], kills_store: bool) -> None:
        """Restarts an instance, but not a store node."""
        host = self.random.choice(self.cluster.stores if kills_store else instances)
        self.signal_process(host, signal.SIGKILL)
        if not kills_store:
            self.cluster.processes[host].wait()
            self.cluster.start_instance(host, self.cluster.segments[host])

    def wait_for_convergence(self) -> None:
        time.sleep(1)  # The controller must first learn of the last change.
        wait_until(lambda: self.cluster.get_status().get("converged"), "the cluster converged")

    def cut_store_from(self, peers: list[str]) -> None:
        random = self.random
        self.cut_links([random.choice(self.cluster.stores)],
                       random.sample(peers, random.randint(1, len(peers))),
                       random.choice(list(CUTS)), random.uniform(0.3, 2))

    def cut_links(self, first: list[str], second: list[str], kind: str, seconds: float) -> None:
        print(f"{time.strftime('%T')} {kind} cut between {first} and {second}", flush=True)
        network = self.cluster.network
        network.set_drop_rules([*self.loss_rules, *network.match_cut(first, second, CUTS[kind])])
        time.sleep(seconds)
        network.set_drop_rules(self.loss_rules)

    def pause_process(self, host: str, max_seconds: float = 1) -> None:
        self.signal_process(host, signal.SIGSTOP)
        time.sleep(self.random.uniform(max_seconds / 10, max_seconds))
        self.signal_process(host, signal.SIGCONT)

    def signal_process(self, host: str, number: signal.Signals) -> None:
        print(f"{time.strftime('%T')} {number.name} to {host}", flush=True)
        self.cluster.processes[host].send_signal(number)


ROUNDS: dict[str, Callable[[FaultInjector, int, bool], None]] = {
    "cuts": FaultInjector.run_cut_round,
    "hedges": FaultInjector.run_hedge_round,
    "upgrades": FaultInjector.run_upgrade_round}
