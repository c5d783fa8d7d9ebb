"""Look-ups on real processes under faults, against a mock packet gateway's own record.

CHAINKEEPER_LOOKUP_COUNT sets the number of look-ups. The traffic grows with it.
"""

import os
import random
import shutil
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from signal import SIGCONT, SIGKILL

from ..blackbox.chain import Chain
from ..blackbox.fixture import SEED, read_pids
from ..blackbox.record import Json, parse_json_lines
from .access_network import SECRET
from .deployment import DeploymentTest, list_groups
from .packet_gateway import Departure, PacketGateway, format_ipv4_address, format_ipv6_prefix

LOOKUP_COUNT = int(os.environ.get("CHAINKEEPER_LOOKUP_COUNT", 100))
DEVICE_COUNT = 8 + LOOKUP_COUNT // 250
FAULT_INTERVAL_SECONDS = 1 + LOOKUP_COUNT / 500
# The pool has 126 blocks in each partition, so that they change hands.
NAT_SETTINGS = 'public_prefixes = ["198.18.0.0/31"]\nblock_reuse_delay = "1s"\n'
NAT_SETTINGS += 'nat64_prefixes = ["64:ff9b::/96"]\n'
CHAIN = Chain(("nat", "rate_limiter"), partition_count=2, has_live_clock=True, has_ipv6=True,
              settings={"nat": NAT_SETTINGS})


def format_time(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat()


class IdentityLookupTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.start_cluster(CHAIN, [])
        self.secret_path = self.directory / "secret"
        self.secret_path.touch(mode=0o600)
        self.secret_path.write_bytes(SECRET)
        self.listeners = [self.reserve_udp_address() for _ in range(2)]
        for index in range(2):
            self.start_listener(index)
        self.start_gateway("--threads=1")
        self.network = PacketGateway(self.listeners, self.router, self.gateway_address,
                                     DEVICE_COUNT, SEED)

    def start_listener(self, index: int) -> None:
        name = f"radius:{index}"
        self.pids[name] = self.start_command(
            name, "radius", "--listen={}:{}".format(*self.listeners[index]), "--secret-file",
            self.secret_path).pid
        self.wait_for_log(name, "listening on")

    def kill_child(self, name: str) -> None:
        self.send_signal(SIGKILL, name)
        os.waitid(os.P_PID, self.pids[name], os.WEXITED | os.WNOWAIT)

    def restart_listener(self) -> None:
        self.kill_child("radius:0")
        self.start_listener(0)

    def restart_gateway(self) -> None:
        self.kill_child("gateway")
        self.pids["gateway"] = self.start_process(
            "gateway", *map(str, self.gateway.args)).pid  # type: ignore[arg-type]

    def pause_briefly(self, *names: str) -> None:
        self.pause_processes(*names)
        time.sleep(1.5)
        self.send_signal(SIGCONT, *names)

    def interrupt_accounting(self) -> None:
        self.network.has_outage = True
        time.sleep(2 * FAULT_INTERVAL_SECONDS)
        self.network.has_outage = False

    def save_backup(self) -> None:
        self.run_command("save")
        self.run_command("resume")
        shutil.copytree(self.cluster_directory / "state", self.directory / "backup")

    def restore_backup(self) -> None:
        for name in ("radius:0", "radius:1"):
            self.kill_child(name)
        self.run_command("down", "--discard-state")
        shutil.copytree(self.directory / "backup", self.cluster_directory / "state",
                        dirs_exist_ok=True)
        self.run_command("up", "--config", self.config_path, "--accept-outdated-state")
        self.pids |= read_pids(self.cluster_directory)
        for index in range(2):
            self.start_listener(index)
        self.restart_gateway()

    def recover_from_paused_store(self) -> None:
        self.pause_processes("store:2")
        time.sleep(2)
        self.send_signal(SIGKILL, "store:0", "store:1")
        self.send_signal(SIGCONT, "store:2")
        for index in range(2):
            self.start_store(f"new:{index}")
        self.wait_for_status(
            lambda status: all(group["health"] == "lost" for group in list_groups(status)),
            "every group was lost")
        self.run_command("recover", "--accept-data-loss")

    def look_up(self, departure: Departure, *flags: str) -> list[Json]:
        """Status 1 would deny a packet that has left."""
        return parse_json_lines(self.run_command(
            "events", "--json", f"--at={format_time(departure.time)}", *flags,
            expected_status=(0, 3)))

    def check_answer(self, departure: Departure, answer: Json) -> str:
        """Returns the kind of the answer."""
        truth = departure.holding
        if "public_ip" in answer:
            self.assertEqual(answer["subscriber_ip"],
                             f"{format_ipv6_prefix(truth.address_index)}/64"
                             if self.network.uses_nat64
                             else format_ipv4_address(truth.address_index))
        if answer.get("identity"):
            self.assertEqual(answer["identity"], {"imsi": truth.imsi}, departure)
            return "proven"
        if "unconfirmed_identity" not in answer:
            return "no name" if answer else "status 3"
        imsi = answer["unconfirmed_identity"]["imsi"]
        if imsi == truth.imsi:
            return "unconfirmed"
        (named,) = [holding for holding in self.network.holdings
                    if (holding.imsi, holding.address_index) == (imsi, truth.address_index)]
        self.assertFalse(named.stop_timestamp and named.stop_timestamp <= departure.time,
                         (answer, named, departure))
        return "unconfirmed, another person"

    def check_port_lookup(self, departure: Departure) -> str:
        address, port = departure.endpoint
        answers = self.look_up(departure, f"--public-ip={address}", f"--port={port}")
        self.assertLessEqual(len(answers), 1)
        return self.check_answer(departure, answers[0] if answers else {})

    def check_other_lookups(self, departure: Departure) -> None:
        """The port look-up of `departure` has proven its sender."""
        address, port = departure.endpoint
        prefix = format_ipv6_prefix(departure.holding.address_index)
        for answer in self.look_up(departure, f"--public-ip={prefix}7"):
            self.assertEqual(answer["subscriber_ip"], f"{prefix}/64")
            self.check_answer(departure, answer)
        answers = self.look_up(departure, f"--imsi={departure.holding.imsi}")
        (lease,) = [answer for answer in answers if answer.get("public_ip") == address
                    and answer["first_port"] <= port <= answer["last_port"]]
        self.assertEqual(self.check_answer(departure, lease), "proven")

    def test_no_lookup_names_a_wrong_person_under_faults(self) -> None:
        self.check_lookups([
            self.restart_listener, lambda: self.pause_briefly("radius:0", "radius:1"),
            lambda: self.send_signal(SIGKILL, "nat:0"), self.interrupt_accounting,
            lambda: self.pause_briefly("gateway"), lambda: self.pause_briefly("store:1", "store:2"),
            self.restart_gateway, lambda: self.send_signal(SIGKILL, "store:0")])

    def test_no_lookup_names_a_wrong_person_after_lost_state(self) -> None:
        self.check_lookups([self.save_backup, lambda: time.sleep(4), self.restore_backup,
                            lambda: time.sleep(2), self.recover_from_paused_store],
                           may_lose_records=True)

    def test_lookup_proves_the_person_behind_nat64(self) -> None:
        self.network.uses_nat64 = True
        self.check_lookups([lambda: self.send_signal(SIGKILL, "nat:0"), self.restart_gateway,
                            lambda: self.send_signal(SIGKILL, "store:0"), lambda: time.sleep(5)])

    def forget_lost_stops(self) -> None:
        """An answered Stop is lost with its partition's state, unless the collector has it."""
        stopped_imsis = {event["request_identity"]["imsi"] for event in parse_json_lines(
            self.run_command("events", "--type=accounting")) if event.get("last_bearer")}
        for holding in self.network.holdings:
            if holding.imsi not in stopped_imsis:
                holding.stop_timestamp = None

    def check_lookups(self, faults: list[Callable[[], None]],
                      may_lose_records: bool = False) -> None:
        with ThreadPoolExecutor(1) as executor:
            traffic = executor.submit(self.network.run_traffic)
            try:
                time.sleep(3)
                for fault in faults:
                    fault()
                    time.sleep(FAULT_INTERVAL_SECONDS)
            finally:
                self.network.is_running = False
            traffic.result()
        self.wait_for_events()
        if may_lose_records:
            self.forget_lost_stops()
        departures = random.Random(SEED).sample(self.network.departures, LOOKUP_COUNT)
        with ThreadPoolExecutor(2) as executor:
            kinds = list(executor.map(self.check_port_lookup, departures))
            proven = [departure for departure, kind in zip(departures, kinds) if kind == "proven"]
            list(executor.map(self.check_other_lookups, proven[:LOOKUP_COUNT // 20]))
        print(f"{len(self.network.holdings)} holdings, {self.network.request_count} requests:",
              dict(Counter(kinds)))
        self.assertGreater(len(proven), LOOKUP_COUNT // 10)
