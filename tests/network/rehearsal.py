"""Runs `bench-cluster` on one machine, as on many small ones: each host has a network namespace,
a limit on its packets per second, and a delay to each other host.

A first trial has no fault, and a second has those of --faults. Then it prints each role's peers and
packets per second. Flags after `--` go to `bench-cluster`.

Exit status: 0 if the run was verified and lost no packet; 1 if not, or if without faults the
coordinator or a generator reached all hosts; 77 without the right to create namespaces.
"""

import argparse
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from ..blackbox.fixture import Argument
from ..blackbox.record import Json
from .emulated_network import EmulatedNetwork, TrafficSample, summarize_traffic
from .topology import EXIT_SKIPPED, SANDBOX_COMMAND, can_create_sandbox

BINARY_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release/bin"
DOMAIN_COUNT = 3
SHARD_HOST_LIMIT_FACTOR = 4  # Shard hosts have several cores.
WAIT_TIMEOUT_SECONDS = 600


class Rehearsal:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.output_directory
        self.hosts = [f"host-{index}" for index in range(options.hosts)]
        self.shard_hosts = [f"shard-{index}" for index in range(DOMAIN_COUNT)]
        self.generators = [f"generator-{index}" for index in range(options.generators)]
        self.domains = {host: index % DOMAIN_COUNT for hosts in (self.hosts, self.shard_hosts)
                        for index, host in enumerate(hosts)}
        limits = dict.fromkeys([*self.hosts, *self.generators, "etcd", "controller", "coordinator",
                                "operator", "collector", "gateway"], options.limit)
        limits.update(dict.fromkeys(self.shard_hosts, SHARD_HOST_LIMIT_FACTOR * options.limit))
        self.network = EmulatedNetwork(options.emulator, limits, options.round_trip, options.mtu)
        self.environment = {**os.environ, "CHAINKEEPER_KEY_FILE": "/run/key",
                            "CHAINKEEPER_ETCD": f"{self.network.addresses['etcd']}:2379"}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.samples: dict[str, list[TrafficSample]] = defaultdict(list)
        self.phase = "start"

    def log_step(self, text: str) -> None:
        print(time.strftime("%T"), text, flush=True)

    def start_process(self, host: str, *arguments: Argument) -> None:
        with (self.directory / f"{host}.log").open("ab") as log, \
                (self.directory / f"{host}.jsonl").open("ab") as output:
            self.processes[host] = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{host}", *map(str, arguments)], env=self.environment,
                stdout=output, stderr=log, start_new_session=True)

    def start_host(self, host: str) -> None:
        address = self.network.addresses[host]
        if host == "etcd":
            self.start_process(host, "etcd", "--data-dir=/run/etcd", *(
                f"--{kind}-client-urls=http://{address}:2379" for kind in ("listen", "advertise")))
        elif host == "controller":
            self.start_process(host, self.options.program, host, "--listen", f"{address}:7000",
                               *self.options.controller_flag)
        else:
            self.start_process(
                host, self.options.program, "host", "--listen", f"{address}:7100", "--name", host,
                f"--failure-domain=domain-{self.domains[host]}", "--stores=1",
                "--instances=1" if host in self.hosts else "--shards-only",
                "--data-dir", self.directory / "data" / host, "--", "--allow-fault-injection",
                *self.options.node_flag)

    def run_command(self, *arguments: str) -> str:
        """Keeps sampling while it waits."""
        output = self.directory / "operator.jsonl"
        output.write_text("")
        self.start_process("operator", self.options.program, *arguments)
        self.wait_until(lambda: self.processes["operator"].poll() is not None, arguments[0])
        if self.processes["operator"].returncode != 0 and arguments[0] != "status":
            raise RuntimeError(f"`{' '.join(arguments)}` failed; see operator.log")
        return output.read_text()

    def wait_until(self, is_done: Callable[[], bool], description: str) -> None:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while not is_done():
            if time.monotonic() > deadline:
                raise RuntimeError(f"the wait for {description} timed out")
            time.sleep(0.05)
            if time.monotonic() >= self.network.sample_time + 1:
                self.start_phase(self.phase)

    def wait_for_seconds(self, seconds: float) -> None:
        end_time = time.monotonic() + seconds
        self.wait_until(lambda: time.monotonic() >= end_time, "a fault's end")

    def wait_for_log(self, text: str, count: int = 1) -> None:
        log = self.directory / "coordinator.log"
        self.wait_until(lambda: self.processes["coordinator"].poll() is not None
                        or log.read_text().count(text) >= count, repr(text))
        if log.read_text().count(text) < count:
            raise RuntimeError(log.read_text().splitlines()[-1])

    def wait_for_health(self) -> None:
        self.wait_until(lambda: json.loads(self.run_command("status", "--json") or "{}")
                        .get("health") == "healthy", "a healthy cluster")

    def start_phase(self, phase: str) -> None:
        self.samples[self.phase].append(self.network.take_sample())
        self.phase = phase

    def start_cluster(self) -> None:
        options = self.options
        self.run_command("keygen", self.environment["CHAINKEEPER_KEY_FILE"])
        for host in ["etcd", "controller", *self.domains]:
            self.start_host(host)
        address = f"{self.network.addresses['coordinator']}:7300"
        for host in self.generators:
            self.start_process(host, options.program, "bench-generator", "--coordinator", address)
        self.start_process(
            "coordinator", options.program, "bench-cluster", "--listen", address,
            f"--nodes={2 * options.hosts + DOMAIN_COUNT}", f"--generators={options.generators}",
            f"--partitions={options.partitions}", "--layout=combined",
            f"--instances={options.instances or options.hosts}", f"--workload={options.workload}",
            f"--flows={options.flows}", f"--duration={options.duration}s",
            f"--flush-interval={options.flush_interval}",
            f"--latency-limit={options.latency_limit}",
            *[f"--rate={options.rate}"] * (options.steady_trials + (options.faults != "none")),
            *([] if options.faults in ("none", "schedule") else [f"--scenario={options.faults}"]),
            *options.benchmark_flags)

    def cut_power(self, hosts: list[str], seconds: float) -> None:
        """The peers get no reset. The page cache keeps unflushed writes, unlike a real disk."""
        self.log_step(f"power loss of {hosts[0] if len(hosts) == 1 else f'{len(hosts)} hosts'}")
        self.network.set_silent(hosts)
        for host in hosts:
            os.killpg(self.processes[host].pid, signal.SIGKILL)
        self.wait_for_seconds(seconds)
        self.network.set_silent([])
        for host in hosts:
            self.start_host(host)

    def run_schedule(self) -> None:
        """Takes about 0.7 of a trial, plus the repairs."""
        unit_seconds = self.options.duration / 40
        # The hosts are of one domain, so no group loses its majority before a repair ends.
        for host in self.hosts[::DOMAIN_COUNT][:self.options.power_losses]:
            self.wait_for_seconds(unit_seconds / 2)
            self.cut_power([host], unit_seconds)
        self.wait_for_health()
        self.log_step("move of 20% of the partitions")
        self.run_command("move", "ids", "--fraction=0.2")
        self.log_step("cut of domain-1")
        hosts = self.network.hosts if self.options.cut_spread else []
        unfiltered = random.sample(hosts, len(hosts))
        self.network.set_unfiltered(unfiltered)
        self.network.set_cut(host for host, domain in self.domains.items() if domain == 1)
        start_time = time.monotonic()
        while unfiltered:
            self.wait_for_seconds(0.05)
            share = (time.monotonic() - start_time) / self.options.cut_spread
            del unfiltered[max(0, round((1 - share) * len(hosts))):]
            self.network.set_unfiltered(unfiltered)
        self.wait_for_seconds(8 * unit_seconds)
        self.log_step("heal")
        self.network.set_cut([])

    def measure_idle_edges(self) -> None:
        self.start_process("collector", self.options.program, "collector",
                           "--events-dir", self.directory / "events")
        self.start_process(
            "gateway", self.options.program, "gateway", "--mode=vxlan", "--threads=1",
            "--listen=127.0.0.1", *(f"--{side}-{flag}" for side in ("inside", "outside")
                                    for flag in ("peer=127.0.0.2", "peer-mac=02:00:00:00:00:02")))
        self.wait_for_seconds(4)
        self.start_phase("idle")
        self.wait_for_seconds(4)

    def run_phases(self) -> None:
        self.start_cluster()
        self.wait_for_log("starting a trial")
        self.start_phase("steady" if self.options.steady_trials else "start")
        self.wait_for_log("packets/s for", self.options.steady_trials)
        if self.options.faults != "none":
            self.wait_for_log("starting a trial", self.options.steady_trials + 1)
            self.start_phase("faults")
            self.log_step("trial with faults")
        if self.options.faults == "schedule":
            self.run_schedule()
        elif self.options.faults == "power-cut":
            self.wait_for_seconds(self.options.duration / 10)
            self.cut_power(["etcd", "controller", *self.domains], seconds=1)
        self.wait_for_log("reading the final state")
        self.log_step("verification")
        self.start_phase("verification")
        self.wait_until(lambda: self.processes["coordinator"].poll() is not None, "the verdict")
        self.start_phase("edge start")
        (self.directory / "status.json").write_text(self.run_command("status", "--json"))
        if self.options.idle_edges:
            self.measure_idle_edges()

    def print_traffic(self) -> None:
        print("The highest figures of each role; rates are in packets/s:")
        for phase in ("start", "steady", "faults", "verification", "idle"):
            roles = summarize_traffic(self.samples[phase]) if self.samples[phase] else {}
            for role, figures in roles.items():
                print(f"{phase:13}{role:12}",
                      *(f"{key} {value:<6}" for key, value in figures.items()))

    def write_peers(self) -> None:
        with (self.directory / "peers.jsonl").open("w") as file:
            for phase, samples in self.samples.items():
                for sample in samples:
                    peers = {host: sorted(traffic.peers) for host, traffic in sample.hosts.items()}
                    print(json.dumps({"phase": phase, "peers": peers}), file=file)

    def list_errors(self) -> list[str]:
        lines = [json.loads(line)
                 for line in (self.directory / "coordinator.jsonl").read_text().splitlines()]
        trials = [line["trial"] for line in lines if "trial" in line]
        for trial in trials:
            print_trial(trial)
        if self.processes["coordinator"].returncode != 0:
            return [(self.directory / "coordinator.log").read_text().splitlines()[-1]]
        print("verified by", lines[-1]["verification_method"])
        errors = []
        if self.options.faults != "power-cut" and not self.options.allow_loss:
            errors += [f"trial {index} lost {count_losses(trial)} packets"
                       for index, trial in enumerate(trials) if count_losses(trial)]
        samples = self.samples["steady"] + self.samples["verification"]
        for host in ["coordinator", *self.generators]:
            peers = set().union(*(sample.hosts[host].peers for sample in samples))
            if self.options.faults == "none" and peers.issuperset(self.hosts):
                errors.append(f"{host} exchanged packets with all {len(self.hosts)} hosts")
        return errors


def count_losses(trial: Json) -> int:
    return int(trial["packets"]["offered"] - trial["packets"]["stamped"])


def print_trial(trial: Json) -> None:
    print(f"trial at {trial['start_time']}: {count_losses(trial)} lost;",
          *(f"{name} {trial['latency_us'][name] / 1000:.1f} ms;" for name in ("p50", "p99", "max")),
          f"failovers: {trial['leader_failovers']} leader, {trial['instance_failovers']} instance")
    print("  longest delay in ms, by second:", *(
        f"{late['second']}:{late['max_latency_us'] // 1000}" for late in trial["late_seconds"]))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/scale-rehearsal", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    for flag, default, meaning in [
            ("hosts", 12, "each with a store node and an instance; three more hold the shards"),
            ("partitions", 12, "of the cluster"),
            ("generators", 4, "each on its own host"),
            ("instances", 0, "in use at the start; 0 means all"),
            ("workload", "mobile", "of `bench-cluster`"),
            ("flows", 20_000, "of the workload"),
            ("rate", 10_000, "of the workload, in packets/s"),
            ("duration", 30, "of each trial, in seconds"),
            ("steady-trials", 1, "without faults, before the one with them"),
            ("flush-interval", "10ms", "of the generators"),
            ("latency-limit", "100ms", "after which a packet is late"),
            ("power-losses", 10, "in the schedule, up to a third of the hosts"),
            ("cut-spread", 0, "seconds in which the hosts install the schedule's cut, one by one"),
            ("limit", 5000, "packets/s of each host and direction"),
            ("mtu", 60_000, "of the links"),
            ("program", BINARY_DIRECTORY / "chainkeeper", "to test"),
            ("emulator", BINARY_DIRECTORY / "link_emulator", "a target of the tests' build")]:
        parser.add_argument(f"--{flag}", type=type(default), default=default,
                            help=f"{meaning}; default %(default)s")
    parser.add_argument("--round-trip", type=float, nargs=2, default=[2, 4], metavar="MS",
                        help="the lowest and the highest; default 2 4")
    parser.add_argument("--faults", default="schedule",
                        choices=["schedule", "none", "power-cut", "scale-out", "long-replay"],
                        help="default schedule: power losses, a 20%% move and a domain's cut")
    parser.add_argument("--node-flag", action="append", default=[], help="for every node")
    parser.add_argument("--controller-flag", action="append", default=[])
    parser.add_argument("--allow-loss", action="store_true", help="for a machine that is too busy")
    parser.add_argument("--idle-edges", action="store_true",
                        help="finally count the packets of an idle gateway and of a collector")
    parser.add_argument("--output-directory", type=Path,
                        help="a new directory for the logs; by default only a failure keeps them")
    parser.add_argument("benchmark_flags", nargs="*", help=argparse.SUPPRESS)
    return parser.parse_args()


def enter_sandbox(module: str) -> bool:
    """Runs `module` again in new namespaces, unless this is that run. False if it cannot."""
    if os.getpid() != 1 or "REHEARSAL_SANDBOX" not in os.environ:
        if not can_create_sandbox():
            print("skipped: cannot create namespaces", file=sys.stderr)
            return False
        os.execvpe(SANDBOX_COMMAND[0],
                   [*SANDBOX_COMMAND, sys.executable, "-m", module, *sys.argv[1:]],
                   {**os.environ, "REHEARSAL_SANDBOX": "1"})
    # The first process of a PID namespace ignores each signal for which it has no handler.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    return True


def main() -> int:
    options = parse_options()
    if not enter_sandbox("tests.network.rehearsal"):
        return EXIT_SKIPPED
    keeps_logs = options.output_directory is not None
    if keeps_logs:
        options.output_directory.mkdir(parents=True)
    else:
        options.output_directory = Path(tempfile.mkdtemp(prefix="scale-rehearsal-"))
    rehearsal = Rehearsal(options)
    try:
        rehearsal.run_phases()
        errors = rehearsal.list_errors()
    except (RuntimeError, KeyboardInterrupt) as error:
        errors = [str(error) or "interrupted"]
    rehearsal.print_traffic()
    rehearsal.write_peers()
    for message in errors:
        print(f"error: {message}; the logs are in {options.output_directory}", file=sys.stderr)
    if not errors and not keeps_logs:
        for process in rehearsal.processes.values():
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
        shutil.rmtree(options.output_directory, ignore_errors=True)
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(main())
