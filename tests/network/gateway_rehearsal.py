"""Runs `mobile` through gateways on one machine, as on many: each has a network namespace, and a
delay to each other one. All share the CPUs, so of the summary's CPU times only those of the
processes belong to one machine. Further flags are those of `python3 -m tests.network.gateway_site`.

Exit status: 0 if every forwarded packet was right; 1 if not; 77 without the right to create
namespaces.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from .emulated_network import EmulatedNetwork
from .gateway_site.machine import SHARD_HOST_COUNT, add_run_options
from .rehearsal import BINARY_DIRECTORY, DOMAIN_COUNT, enter_sandbox
from .topology import EXIT_SKIPPED

POWER_LOSS_SECONDS = 1


class GatewayRehearsal:
    def __init__(self, options: argparse.Namespace, run_flags: list[str]) -> None:
        self.options = options
        self.directory: Path = options.output_directory
        self.run_flags = run_flags
        counts = {"control": 1, "shard": SHARD_HOST_COUNT, "host": options.hosts,
                  "edge": options.edges}
        self.machines = [f"{role}-{index}" for role, count in counts.items()
                         for index in range(count)]
        self.network = EmulatedNetwork(
            options.emulator, dict.fromkeys(self.machines, options.limit), options.round_trip,
            options.mtu)
        self.processes: dict[str, subprocess.Popen[str]] = {}

    def start_machine(self, name: str) -> None:
        options = self.options
        role, index = name.split("-")
        self.processes[name] = subprocess.Popen(
            ["nsenter", f"--net=/run/netns/{name}", sys.executable, "-m",
             "tests.network.gateway_site", f"--role={role}", f"--index={index}",
             f"--failure-domain=domain-{int(index) % DOMAIN_COUNT}",
             f"--address={self.network.addresses[name]}",
             f"--control={self.network.addresses['control-0']}", "--run-name=rehearsal",
             f"--output-directory={self.directory / name}", "--key-file=/run/key",
             f"--data-directory={self.directory / name}/data", f"--program={options.program}",
             f"--routers-program={options.routers_program}", f"--hosts={options.hosts}",
             f"--edges={options.edges}", *self.run_flags],
            stdout=subprocess.PIPE if role == "control" else None, text=True,
            start_new_session=True)

    def cut_power(self, name: str) -> None:
        self.network.set_silent([name])
        os.killpg(self.processes[name].pid, signal.SIGKILL)
        time.sleep(POWER_LOSS_SECONDS)
        self.network.set_silent([])
        self.start_machine(name)

    def run_machines(self) -> int:
        subprocess.run([self.options.program, "keygen", "/run/key"], check=True,
                       stdout=subprocess.DEVNULL)
        for name in self.machines:
            self.start_machine(name)
        for line in self.processes["control-0"].stdout or []:
            print(line, end="", flush=True)
            if self.options.power_loss and (match := re.search(r" start_time (\d+)$", line)):
                time.sleep(max(0, int(match[1]) + self.options.power_loss - time.time()))
                self.cut_power("host-0")
        return int(any([process.wait() for process in self.processes.values()]))


def parse_options() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(prog="scripts/gateway-rehearsal", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter,
                                     allow_abbrev=False)
    for flag, default, meaning in [
            ("hosts", 6, "each with a store node and an instance"),
            ("edges", 3, "each with a gateway and its routers"),
            ("limit", 100_000, "packets/s of each machine and direction"),
            ("mtu", 60_000, "of the links"),
            ("power-loss", 0, "seconds from the first trial's start to that of a host; 0 for none"),
            ("program", BINARY_DIRECTORY / "chainkeeper", "runs the cluster and the gateways"),
            ("routers-program", BINARY_DIRECTORY / "chainkeeper", "runs `bench-routers`"),
            ("emulator", BINARY_DIRECTORY / "link_emulator", "a target of the tests' build")]:
        parser.add_argument(f"--{flag}", type=type(default), default=default,
                            help=f"{meaning}; default %(default)s")
    parser.add_argument("--round-trip", type=float, nargs=2, default=[2, 4], metavar="MS",
                        help="the lowest and the highest; default 2 4")
    parser.add_argument("--output-directory", type=Path,
                        help="a new directory for the logs; by default only a failure keeps them")
    options, run_flags = parser.parse_known_args()
    run_parser = argparse.ArgumentParser(prog=parser.prog)
    add_run_options(run_parser)
    run_parser.parse_args(run_flags)
    return options, ["--flows=50000", "--duration=10", "--window=2048", *run_flags]


def main() -> int:
    options, run_flags = parse_options()
    if not enter_sandbox("tests.network.gateway_rehearsal"):
        return EXIT_SKIPPED
    keeps_logs = options.output_directory is not None
    if keeps_logs:
        options.output_directory.mkdir(parents=True)
    else:
        options.output_directory = Path(tempfile.mkdtemp(prefix="gateway-rehearsal-"))
    status = GatewayRehearsal(options, run_flags).run_machines()
    if status != 0:
        print(f"error: the logs are in {options.output_directory}", file=sys.stderr)
    elif not keeps_logs:
        shutil.rmtree(options.output_directory)
    return status


if __name__ == "__main__":
    sys.exit(main())
