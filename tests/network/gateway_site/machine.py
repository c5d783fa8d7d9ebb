"""Plays one machine in a run of `mobile` through gateways with default flags.

Start it on every machine at about the same time, with the same flags but for those of `this
machine`. Each starts its processes, measures itself in each trial, stops them and exits. The
control machine prints the summary. After a power loss, repeat the machine's command.

Exit status of the control machine: 0 if every forwarded packet was right; otherwise 1.
"""

import argparse
import json
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from os import environ
from pathlib import Path
from typing import IO

from . import meters
from .board import BOARD_PORT, Board, Json, RunError
from .summary import format_summary, is_checked

SHARD_HOST_COUNT = 3
WARM_UP_SECONDS = 1  # Of each trial of `bench-routers`.
REPORT_TIMEOUT_SECONDS = 30
PLANTED_SIGNATURE_IDS = range(9_100_000, 9_100_064)
GATEWAY_READY_TEXT = "is forwarding"
GATEWAY_ADDRESS, ROUTER_ADDRESS = "127.0.2.1", "127.0.3.1"


def make_tunnel_flags(address: str, peer: str) -> list[str]:
    return ["--mode=vxlan", f"--listen={address}", *(
        f"--{side}-{flag}" for side in ("inside", "outside")
        for flag in (f"peer={peer}", "peer-mac=02:00:00:00:00:01", "mtu=1500"))]


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.name = f"{options.role}-{options.index}"
        self.directory: Path = options.output_directory
        self.data_directory: Path = options.data_directory
        self.machine_count = options.hosts + SHARD_HOST_COUNT + options.edges + 1
        self.board = Board(options.control, options.run_name, self.machine_count, options.timeout)
        self.environment = {**environ, "CHAINKEEPER_KEY_FILE": str(options.key_file),
                            "CHAINKEEPER_ETCD": f"{options.control}:2379",
                            "CHAINKEEPER_CLUSTER_DIR": str(self.data_directory / "cluster")}
        self.config_path = self.data_directory / "chain.toml"
        self.workload_flags = ["--workload=mobile", f"--flows={options.flows}",
                               f"--seed={options.seed}"]
        self.processes: list[subprocess.Popen[str]] = []
        self.report: Json = {"name": self.name, "role": options.role}
        self.state: Json = {}

    def start_process(self, log_name: str, *arguments: object, stdin: int | None = None,
                      stdout: int | IO[str] | None = None) -> subprocess.Popen[str]:
        with (self.directory / f"{log_name}.log").open("a") as log:
            self.processes.append(subprocess.Popen(
                list(map(str, arguments)), env=self.environment, text=True, stdin=stdin,
                stdout=stdout or log, stderr=log))
        return self.processes[-1]

    def read_line(self, process: subprocess.Popen[str], log_name: str) -> str:
        assert process.stdout
        if line := process.stdout.readline():
            return line
        raise RunError(f"{log_name} has ended: {self.read_log(log_name)[-500:]}")

    def read_log(self, log_name: str) -> str:
        return (self.directory / f"{log_name}.log").read_text(errors="replace")

    def run_command(self, *arguments: object) -> str:
        process = self.start_process("commands", *arguments, stdout=subprocess.PIPE)
        output = process.communicate()[0]
        if process.returncode != 0:
            raise RunError(f"`{arguments[1]}` failed: {self.read_log('commands')[-500:]}")
        return output

    def write_config(self) -> None:
        options = self.options
        self.run_command(options.routers_program, "bench-routers", *self.workload_flags,
                         *([f"--rules={options.rules}"] if options.rules else []),
                         f"--partitions={options.partitions or options.hosts}",
                         f"--write-config={self.config_path}")
        config = re.sub(r"instances = \d+", f"instances = {options.hosts}",
                        self.config_path.read_text())
        if options.udp_timeout:
            config = re.sub(r'(type = "(nat|scan_detector|ids)"\n)',
                            rf'\1udp_timeout = "{options.udp_timeout}"\n', config)
        self.config_path.write_text(config)

    def announce_start(self) -> None:
        self.board.write_value(f"started/{self.name}", {
            "role": self.options.role, "address": socket.gethostbyname(self.options.address)})

    def measure_trials(self, start_time: float, log_name: str) -> None:
        """A trial that has begun before this call gets no entry."""
        options = self.options
        is_profiled = self.name in options.profile
        roles = {entry["address"]: entry["role"]
                 for entry in (self.board.read_values("started/") if is_profiled else [])}
        processes = meters.list_processes(options.watch_process)
        if options.cpu_sample_interval:
            threading.Thread(target=meters.record_cpu_ticks, daemon=True, args=(
                self.directory / "cpu-ticks.txt", options.cpu_sample_interval)).start()
        log_path = self.directory / f"{log_name}.log"
        trials = self.report["trials"] = {}
        for index in range(len(options.rate)):
            begin = start_time + index * (WARM_UP_SECONDS + options.duration) + WARM_UP_SECONDS
            if time.time() > begin:
                continue
            samples = []
            for sample_time in (begin, begin + options.duration):
                sleep_until(sample_time)
                samples.append((time.time(), log_path.stat().st_size, {
                    **meters.read_machine_counts(), **meters.read_process_counts(processes)}))
                if is_profiled and len(samples) == 1:
                    self.report.setdefault("packets", {})[index] = self.profile_trial(index, roles)
            (first_time, offset, first), (last_time, end_offset, last) = samples
            trials[index] = {"log_range": [offset, end_offset], "rates": {
                key: round((value - first[key]) / (last_time - first_time), 4)
                for key, value in last.items() if value > first.get(key, value)}}
        log = log_path.read_bytes()
        for trial in trials.values():
            trial["messages"] = meters.count_log_messages(
                log[slice(*trial.pop("log_range"))].decode(errors="replace"))
        if is_profiled:
            (self.directory / "processes.json").write_text(json.dumps(processes))

    def profile_trial(self, index: int, roles: dict[str, str]) -> Json:
        packets = meters.count_packets_by_peer(socket.gethostbyname(self.options.address), roles,
                                               seconds=min(1, self.options.duration / 4))
        self.start_process("perf", "perf", "record", "--all-cpus", "--event=cpu-clock", "-g",
                           "--freq=499", "--no-buildid", "--no-buildid-cache", "--no-bpf-event",
                           f"--output={self.data_directory}/{index}.perf",
                           "sleep", self.options.duration / 2)
        return packets

    def write_profiles(self) -> None:
        for path in self.data_directory.glob("*.perf"):
            with (self.directory / f"profile-{path.stem}.txt").open("w") as output:
                for flags in (["--no-children", "--sort=pid,dso"],
                              ["--no-children", "--sort=pid,sym"],
                              ["--children", "--sort=pid,sym"]):
                    self.start_process("perf", "perf", "report", "--stdio", f"--input={path}",
                                       "--call-graph=none", "--percent-limit=0.15", *flags,
                                       stdout=output).wait()

    def run_host(self) -> None:
        options = self.options
        self.board.wait_for_state("listening")
        is_shard_host = options.role == "shard"
        host = self.start_process(
            "host", options.program, "host", f"--listen={options.address}:7100",
            f"--name={self.name}", f"--failure-domain={options.failure_domain}", "--stores=1",
            "--shards-only" if is_shard_host else "--instances=1",
            f"--data-dir={self.data_directory}/nodes", "--", *options.node_flag,
            stdout=subprocess.PIPE)
        for _ in range(1 if is_shard_host else 2):
            self.read_line(host, "host")
        self.announce_start()
        self.measure_trials(self.board.wait_for_state("start_time")["start_time"], "host")
        self.board.write_value(f"report/{self.name}", self.report)
        self.board.wait_for_state("finished")

    def run_edge(self) -> None:
        options = self.options
        self.write_config()
        self.board.wait_for_state("listening")
        self.announce_start()
        self.board.wait_for_state("initialized")
        gateway = self.start_process(
            "gateway", options.program, "gateway", f"--name={self.name}",
            *make_tunnel_flags(GATEWAY_ADDRESS, ROUTER_ADDRESS), *options.gateway_flag)
        self.board.wait_until(lambda: gateway.poll() is not None
                              or GATEWAY_READY_TEXT in self.read_log("gateway"), "ready gateway")
        routers = self.start_process(
            "routers", options.routers_program, "bench-routers", *self.workload_flags,
            *make_tunnel_flags(ROUTER_ADDRESS, GATEWAY_ADDRESS), "--fixed-source-port",
            f"--config={self.config_path}", f"--router-count={options.edges}",
            f"--router-index={options.index}", f"--duration={options.duration}s",
            f"--window={options.window}", f"--poll-interval={options.poll_interval}",
            *(f"--rate={rate}" for rate in options.rate), "--read-start-time", "--per-second",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.read_line(routers, "routers")
        self.board.write_value(f"opened/{self.name}", {})
        start_time = self.board.wait_for_state("start_time")["start_time"]
        print(start_time, file=routers.stdin, flush=True)
        self.measure_trials(start_time, "gateway")
        self.report["routers"] = json.loads(self.read_line(routers, "routers"))
        gateway.terminate()
        gateway.wait()
        counters = re.findall(r'^\{.*"chain_drops".*', self.read_log("gateway"), re.MULTILINE)
        if gateway.returncode != 0:
            raise RunError(f"the gateway has failed: {self.read_log('gateway')[-500:]}")
        self.report["gateway"] = json.loads(counters[-1])
        self.board.write_value(f"report/{self.name}", self.report)

    def advance_state(self, field: str, value: object = True) -> None:
        self.state[field] = value
        self.board.write_value("state", self.state)
        print(time.strftime("%T"), field, value, flush=True)

    def wait_for_machines(self, key_prefix: str, count: int) -> None:
        def has_all() -> bool:
            for failure in self.board.read_values("error/"):
                raise RunError(f"{failure['name']}: {failure['error']}")
            return self.board.count_values(key_prefix) >= count

        self.board.wait_until(has_all, f"{count} keys `{key_prefix}`")

    def start_etcd(self, port: int) -> None:
        self.start_process(
            f"etcd-{port}", "etcd", f"--data-dir={self.data_directory}/etcd-{port}",
            f"--listen-client-urls=http://0.0.0.0:{port}",
            f"--advertise-client-urls=http://{self.options.address}:{port}",
            f"--listen-peer-urls=http://127.0.0.1:{port + 1}")

    def count_planted_alerts(self) -> int:
        alerts = self.run_command(self.options.program, "events", "--type=alert",
                                  f"--events-dir={self.data_directory}/events")
        return sum(json.loads(line)["alert"]["signature_id"] in PLANTED_SIGNATURE_IDS
                   for line in alerts.splitlines())

    def run_trials(self) -> None:
        options = self.options
        self.start_process("controller", options.program, "controller",
                           f"--listen={options.address}:7000")
        self.advance_state("listening")
        self.write_config()
        self.announce_start()
        self.wait_for_machines("started/", self.machine_count)
        self.run_command(options.program, "init", f"--config={self.config_path}",
                         f"--timeout={options.timeout}s")
        self.start_process("collector", options.program, "collector",
                           f"--events-dir={self.data_directory}/events")
        self.advance_state("initialized")
        self.wait_for_machines("opened/", options.edges)
        start_time = round(time.time() + 2 * self.board.poll_seconds + options.start_delay)
        self.advance_state("start_time", start_time)
        self.measure_trials(start_time, "controller")
        self.wait_for_machines("report/edge-", options.edges)
        deadline = time.monotonic() + REPORT_TIMEOUT_SECONDS
        self.board.wait_until(lambda: time.monotonic() > deadline or self.board.count_values(
            "report/") == self.machine_count - 1, "reports")
        self.start_process("status", options.program, "status", "--partitions").wait()
        self.report["planted_alerts"] = self.count_planted_alerts()

    def run_control(self) -> None:
        for port in (2379, BOARD_PORT):
            self.start_etcd(port)
        try:
            self.run_trials()
            run = {"name": self.options.run_name, "rates": self.options.rate,
                   "duration": self.options.duration, "machine_count": self.machine_count,
                   "reports": [self.report, *self.board.read_values("report/")]}
            (self.directory / "run.json").write_text(json.dumps(run))
            (self.directory / "summary.txt").write_text(summary := format_summary(run))
            print(summary, flush=True)
            if not is_checked(run):
                raise RunError("a forwarded packet was wrong")
        finally:
            self.advance_state("finished")
            time.sleep(2 * self.board.poll_seconds + 2)  # Every machine must read that state.

    def run_role(self) -> None:
        for directory in (self.directory, self.data_directory):
            directory.mkdir(parents=True, exist_ok=True)
        run = {"control": self.run_control, "edge": self.run_edge}.get(self.options.role)
        try:
            (run or self.run_host)()
        except RunError as error:
            if self.options.role != "control":
                self.board.timeout_seconds = 0
                self.board.write_value(f"error/{self.name}", {**self.report, "error": str(error)})
            raise
        finally:
            self.stop_processes()
        self.write_profiles()
        shutil.rmtree(self.data_directory)

    def stop_processes(self) -> None:
        for process in reversed(self.processes):
            process.terminate()
            try:
                process.wait(timeout=3)
            except subprocess.TimeoutExpired:
                process.kill()


def add_run_options(parser: argparse.ArgumentParser) -> None:
    """Adds the flags that all machines share, except for their paths."""
    for flag, default, meaning in [
            ("hosts", 42, "each with a store node and an instance; three more hold the shards"),
            ("partitions", 0, "0 means one per host"),
            ("edges", 14, "each with a gateway and its routers"),
            ("flows", 4_000_000, "of all routers"),
            ("seed", 1, "of the workload"),
            ("duration", 20, "of each trial, in seconds, after a warm-up of 1 s"),
            ("window", 8192, "of each edge while the flows open"),
            ("poll-interval", "500us", "of the routers"),
            ("start-delay", 3, "seconds between the opening and the first trial"),
            ("timeout", 400, "of each wait, in seconds"),
            ("udp-timeout", "", "of the functions. The routers expect no mapping to expire, so a "
                                "run of over 300 s, with its opening, needs a longer one"),
            ("rules", "", "as for `bench`"),
            ("cpu-sample-interval", 0.0, "in seconds, of the lines of cpu-ticks.txt; 0 for none")]:
        parser.add_argument(f"--{flag}", type=type(default), default=default,
                            help=f"{meaning}; default %(default)r")
    parser.add_argument("--rate", type=float, nargs="+", required=True,
                        help="packets/s of all routers, for each trial")
    for flag, meaning in [
            ("node-flag", "for every node"), ("gateway-flag", "for every gateway"),
            ("profile", "a machine, such as host-0 or edge-0, that runs `perf` in each trial and "
                        "counts its packets by peer; that slows it"),
            ("watch-process", "the name of another process whose CPU time is reported")]:
        parser.add_argument(f"--{flag}", action="append", default=[], help=meaning)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m gateway_site", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add_run_options(parser)
    machine = parser.add_argument_group("this machine")
    machine.add_argument("--role", choices=["control", "shard", "host", "edge"], required=True)
    machine.add_argument("--index", type=int, default=0, help="among the machines of its role")
    machine.add_argument("--failure-domain", default="", help="of a host")
    for group, flag, kind, meaning in [
            (machine, "address", str, "at which the others reach it"),
            (machine, "output-directory", Path, "for the logs"),
            (machine, "data-directory", Path, "a new directory, which the run's end deletes"),
            (parser, "run-name", str, "differs from that of the previous run"),
            (parser, "control", str, "the control machine's address; it needs `etcd` in $PATH"),
            (parser, "key-file", Path, "from `chainkeeper keygen`"),
            (parser, "program", Path, "runs the cluster and the gateways; any release"),
            (parser, "routers-program", Path, "runs `bench-routers`")]:
        group.add_argument(f"--{flag}", type=kind, required=True, help=meaning)
    return parser.parse_args()


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        Machine(parse_options()).run_role()
    except (RunError, KeyboardInterrupt) as error:
        print(f"error: {str(error) or 'interrupted'}", file=sys.stderr)
        return 1
    return 0
