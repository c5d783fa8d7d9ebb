"""SIGKILL of every process, and of two replicas, against a client's own record.

CHAINKEEPER_CUT_COUNT sets the number of cuts. SIGKILL keeps the page cache, so the simulator tests
the flushes.
"""

import json
import os
import shutil
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from ipaddress import IPv4Address
from itertools import count, takewhile
from select import select
from signal import SIGCONT, SIGKILL
from typing import NamedTuple

from ..blackbox.fixture import read_pids, wait_until
from ..blackbox.packets import UDP, Endpoint, Packet, decode_packet
from ..blackbox.record import Json, parse_json_lines
from ..blackbox.router import INSIDE_HEADER
from .access_network import START, STOP, Session, encode_request
from .deployment import AccessTest

CUT_COUNT = int(os.environ.get("CHAINKEEPER_CUT_COUNT", 2))
FIRST_ADDRESS = int(IPv4Address("100.64.0.0"))
RETRANSMIT_SECONDS = 0.2
STORES = ["store:0", "store:1", "store:2"]
CONFIG = """cluster.partitions = 2
network.subscriber_prefixes = ["100.64.0.0/10"]
[[function]]
type = "nat"
segment = "chain"
instances = 2
public_prefixes = ["198.18.0.0/24"]
port_block_size = 64
[[function]]
type = "scan_detector"
segment = "chain"
[[function]]
type = "rate_limiter"
segment = "chain"
rate = "1Gbit/s"
""" + "".join(f'[[function.plan]]\nname = "plan-{plan}"\nrate = "{plan + 1}Mbit/s"\n'
              for plan in range(3))


class Translation(NamedTuple):
    session: Session
    endpoint: Endpoint
    receive_seconds: float


def format_subscriber(session: Session) -> str:
    return str(IPv4Address(session.address))


def has_changed(read_text: Callable[[], str], previous_text: str) -> bool:
    return read_text() != previous_text


class ConfirmationTest(AccessTest):
    """Its client starts one session after another, sends a packet in each, and stops some."""

    def setUp(self) -> None:
        super().setUp()
        self.config_path = self.directory / "chain.toml"
        self.config_path.write_text(CONFIG)
        for receiver in self.router, self.client:
            receiver.settimeout(RETRANSMIT_SECONDS)
        self.sessions: list[Session] = []
        self.stopped_sessions: set[Session] = set()
        self.translations: list[Translation] = []
        self.blocked_addresses: set[str] = set()
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.run_client, daemon=True)

    def run_client(self) -> None:
        for number in takewhile(lambda _: not self.stop_event.is_set(), count(1)):
            session = Session(number, FIRST_ADDRESS + number, number % 3, int(time.time()))
            self.send_request(session, START)
            self.sessions.append(session)
            self.send_packet(Packet(UDP, (format_subscriber(session), 5000), ("192.0.2.1", 4000),
                                    payload=b"%d" % number))
            with suppress(TimeoutError):
                while self.receive_packet() != session:
                    pass
            if number % 4 == 0:
                self.send_request(self.sessions[-3], STOP)
                self.stopped_sessions.add(self.sessions[-3])
            time.sleep(0.002)

    def send_request(self, session: Session, status_type: int) -> None:
        """Returns once the request is answered."""
        token = 2 * session.number + status_type
        while self.client.fileno() >= 0:
            self.client.sendto(encode_request(session, status_type, token), self.listener_address)
            with suppress(TimeoutError):
                while int.from_bytes(self.client.recv(2048)[-4:]) != token:
                    pass
                return

    def receive_packet(self) -> Session:
        packet = decode_packet(self.router.recv(65536)[len(INSIDE_HEADER):])
        session = self.sessions[int(packet.payload) - 1]
        self.translations.append(Translation(session, packet.source, time.time()))
        return session

    def wait_for_translations(self) -> None:
        expected_count = len(self.translations) + 50
        wait_until(lambda: len(self.translations) >= expected_count, "50 more packets left")

    def start_client(self) -> None:
        """The time just before a cut is undetermined afterwards, so it sends for longer."""
        self.start_edges()
        self.thread.start()
        self.wait_for_translations()
        time.sleep(2)
        self.wait_for_translations()

    def block_address(self) -> None:
        address = f"203.0.113.{len(self.blocked_addresses) + 1}"
        self.run_command("block", address)
        self.blocked_addresses.add(address)

    def kill_processes(self, *names: str) -> None:
        self.send_signal(SIGKILL, *names)
        for name in names:
            # A process shows as a zombie while its other threads still hold its sockets.
            with suppress(ProcessLookupError), open(os.pidfd_open(self.pids[name])) as process:
                wait_until(lambda: bool(select([process], [], [], 0)[0]), f"{name} ended")

    def list_events(self, event_type: str) -> list[Json]:
        return parse_json_lines(self.run_command("events", "--json", f"--type={event_type}"))

    def check_record_of_client(self) -> None:
        self.stop_event.set()
        self.thread.join()
        self.wait_for_events()
        rows = parse_json_lines(self.run_command("state", "--json"))
        active = set(self.sessions) - self.stopped_sessions
        self.assertEqual(
            {row["key"]: row["value"]["plan"] for row in rows if row["table"] == "assigned_plans"},
            {format_subscriber(session): f"plan-{session.plan}" for session in active})
        self.assertEqual(
            {row["key"]: row["value"]["identity"]["user_name"] for row in rows
             if row["table"] == "sessions" and row["value"].get("identity")},
            {format_subscriber(session): str(session.number) for session in active})
        self.assertLessEqual(self.blocked_addresses, {
            row["key"] for row in rows if row["function"] == "scan_detector"})
        self.check_leases()

    def check_leases(self) -> None:
        holders: dict[Endpoint, str] = {}
        leases = set()
        for event in self.list_events("nat_block"):
            block = event["public_ip"], event["first_port"]
            if event["action"] == "allocate":
                self.assertNotIn(block, holders, event)
                holders[block] = event["subscriber_ip"]
                leases.add((*block, event["subscriber_ip"]))
            elif event["action"] == "release":
                self.assertEqual(holders.pop(block), event["subscriber_ip"], event)
        for session, (address, port), _ in self.translations:
            self.assertIn((address, port - port % 64, format_subscriber(session)), leases)
        answers = [self.look_up_holder(translation) for translation in
                   self.translations[::len(self.translations) // 40]
                   if translation.session not in self.stopped_sessions]
        self.assertIn(True, answers)

    def look_up_holder(self, translation: Translation) -> bool:
        """Returns false if the answer is undetermined."""
        session, (address, port), seconds = translation
        leases = parse_json_lines(self.run_command(
            "events", "--json", f"--public-ip={address}", f"--port={port}",
            f"--at={datetime.fromtimestamp(seconds, UTC).isoformat()}", expected_status=(0, 3)))
        for lease in leases:
            self.assertEqual(lease["subscriber_ip"], format_subscriber(session))
            identity = lease.get("identity") or lease["unconfirmed_identity"]
            self.assertEqual(identity["user_name"], str(session.number))
        return bool(leases)


class SiteTest(ConfirmationTest):
    def start_store_nodes(self, names: list[str]) -> None:
        for name in names:
            self.start_node(name, "--failure-domain", name, "--data-dir", self.directory / name)

    def start_site(self) -> None:
        self.start_etcd(self.etcd_urls)
        self.start_store_nodes(STORES)
        for name in "controller:0", "instance:0", "instance:1":
            self.start_node(name)
        self.start_collector()

    def start_collector(self) -> None:
        self.pids["collector"] = self.start_command(
            "collector", "collector", "--events-dir", self.cluster_directory / "events").pid

    def restart_site(self) -> None:
        self.start_site()
        # A gateway exits while etcd holds no cluster, and its unit starts it again.
        self.wait_for_status(lambda status: "partitions" in status, "the cluster was known")
        self.start_edges()

    def start_traffic(self) -> None:
        self.etcd_urls = self.reserve_etcd_urls()
        self.start_site()
        self.wait_for_status(lambda status: len(status["nodes"]) >= 5, "all nodes registered")
        self.run_command("init", "--config", self.config_path)
        self.start_client()


class PowerCutTest(SiteTest):
    def test_nothing_confirmed_is_lost_with_every_process(self) -> None:
        self.start_traffic()
        for index in range(CUT_COUNT):
            self.block_address()
            self.kill_processes(*self.pids)
            if index % 2 == 1:
                shutil.rmtree(self.directory / "etcd-0")
            self.restart_site()
            self.wait_for_translations()
        self.check_record_of_client()

    def test_nothing_confirmed_is_lost_with_two_replicas(self) -> None:
        self.start_traffic()
        for index in range(CUT_COUNT):
            self.wait_for_status(lambda status: status["redundant"], "every group was redundant")
            self.block_address()
            names = [name for name in STORES if name != STORES[index % 3]]
            self.kill_processes(*names)
            self.start_store_nodes(names)
            self.wait_for_translations()
        self.check_record_of_client()

    def test_disks_that_the_collector_shows_to_be_old_restart_nothing(self) -> None:
        self.start_traffic()
        self.pause_processes(*STORES)
        for name in STORES:
            shutil.copytree(self.directory / name, self.directory / f"{name}.old")
        self.send_signal(SIGCONT, *STORES)
        for _ in range(2):
            self.wait_for_translations()
            evidence = (self.cluster_directory / "events" / "flushed.json").read_text
            wait_until(partial(has_changed, evidence, evidence()), "the collector had read more")
        self.kill_processes(*self.pids)
        for name in STORES:  # It keeps the lock, which proves the end of the old process.
            shutil.copytree(self.directory / f"{name}.old", self.directory / name,
                            dirs_exist_ok=True)

        self.start_etcd(self.etcd_urls)
        self.start_node("controller:0")
        self.start_store_nodes(STORES)
        self.wait_for_status(lambda status: "a collector has not yet" in str(status["problems"]),
                             "the restart waited for the collector")
        self.start_collector()

        status = self.wait_for_status(
            lambda status: any("outdated one does not count" in problem and "partitions 0-1"
                               in problem for problem in status["problems"]), "the disks were back")
        self.assertEqual({partition["health"] for partition in status["partitions"]}, {"lost"})

    def test_save_repeats_one_that_a_power_cut_interrupted(self) -> None:
        self.start_traffic()
        self.stop_event.set()
        self.thread.join()
        state_directory = self.directory / "state"
        self.run_command("save", "--state-dir", state_directory)
        (state_directory / "manifest").unlink()
        self.kill_processes(*self.pids)
        self.start_site()
        self.wait_for_status(lambda status: status.get("redundant"), "every group was redundant")

        self.run_command("save", "--state-dir", self.directory / "other", expected_status=2)
        self.run_command("save", "--state-dir", state_directory)

    def test_up_ends_the_pause_of_a_save_that_a_crash_interrupted(self) -> None:
        result = json.loads(self.run_command("up", "--json", "--config", self.config_path))
        self.addCleanup(self.run_command, "down", "--discard-state")
        self.run_command("save")
        (self.cluster_directory / "state" / "manifest").unlink()
        children = read_pids(self.cluster_directory)
        self.pids = {"up": result["pid"]}
        self.kill_processes("up")
        self.pids = children
        with suppress(ProcessLookupError):
            self.kill_processes(*children)

        self.run_command("up", "--config", self.config_path)

        self.assertFalse(json.loads(self.run_command("resume", "--json"))["resumed"])
        self.run_command("down")

    def test_up_restarts_its_cluster_from_the_disks(self) -> None:
        self.run_command("up", "--config", self.config_path)
        self.addCleanup(self.run_command, "down", "--discard-state")
        self.run_command("down")
        result = json.loads(self.run_command("up", "--json", "--config", self.config_path))
        self.start_client()
        self.run_command("scale", "chain", 3)
        self.block_address()
        self.pids["up"] = result["pid"]
        children = read_pids(self.cluster_directory)
        self.kill_processes(*self.pids)
        self.pids = children
        with suppress(ProcessLookupError):
            self.kill_processes(*children)

        result = json.loads(self.run_command("up", "--json", "--config", self.config_path))

        self.assertEqual((result["restored"], result["restarted"]), (False, True))
        self.assertIn("chain:2", read_pids(self.cluster_directory))
        self.start_edges()
        self.wait_for_translations()
        self.check_record_of_client()
