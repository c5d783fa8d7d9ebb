"""The RADIUS listener, with FreeRADIUS's radclient and with a mock packet gateway under faults.

CHAINKEEPER_SESSION_COUNT sets the number of addresses, which then all change hands once.
"""

import json
import os
import random
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from ipaddress import IPv4Address
from select import select
from signal import SIGCONT, SIGKILL, SIGSTOP
from socket import SOCK_DGRAM, socket
from threading import Timer

from ..blackbox.chain import FUNCTION_SETTINGS, Chain
from ..blackbox.fixture import SEED, TIMEOUT_SECONDS, ClusterTest, wait_until
from ..blackbox.record import Json, parse_json_lines
from ..monitoring.scrape import read_url, sum_samples
from .access_network import (PROBE_BYTES, SECRET, START, STOP, AccessNetwork, Address, ProbeResult,
                             Script, Session, encode_attributes)
from .deployment import DeploymentTest

SESSION_COUNT = int(os.environ.get("CHAINKEEPER_SESSION_COUNT", 400))
ATTACHES_PER_SECOND = 5000
FIRST_ADDRESS = int(IPv4Address("100.112.0.0"))
CHAIN = Chain(
    partition_count=2, has_live_clock=True, has_ipv6=True,
    settings={"nat": FUNCTION_SETTINGS["nat"] + "port_block_size = 128\n",
              "rate_limiter": 'rate = "1Gbit/s"\nidle_timeout = "3600s"\n' + "".join(
                  f'[[function.plan]]\nname = "plan-{plan}"\nrate = "8bit/s"\n'
                  f'burst = {plan * PROBE_BYTES + 100}\n' for plan in (1, 2, 3))})


class RadiusTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.start_cluster(CHAIN, [])
        self.secret_path = self.directory / "secret"
        self.secret_path.touch(mode=0o600)
        self.secret_path.write_bytes(SECRET + b"\n")

    def start_listener(self, name: str, address: Address, *flags: str) -> None:
        self.pids[name] = self.start_command(name, "radius", "--listen={}:{}".format(*address),
                                             "--secret-file", self.secret_path, *flags).pid

    def list_rows(self, *flags: str) -> list[Json]:
        return parse_json_lines(self.run_command("state", "--json", *flags))


class RadclientTest(RadiusTest):
    def send_request(self, attributes: str, secret: bytes = SECRET, timeout: int = 0) -> bool:
        """Returns whether a valid response came within `timeout` seconds, if that is set."""
        return subprocess.run(
            ["radclient", "-r1", f"-t{timeout or TIMEOUT_SECONDS}", "{}:{}".format(*self.address),
             "acct", secret.decode()], input=attributes, text=True, capture_output=True
        ).returncode == 0

    def test_radclient_starts_and_stops_a_session_and_bad_requests_change_nothing(self) -> None:
        self.address, metrics_port = self.reserve_udp_address(), self.reserve_port()
        self.start_listener("radius", self.address, f"--metrics-listen={metrics_port}")
        self.wait_for_log("radius", "listening on")
        addresses = "Framed-IP-Address=100.64.0.7,Framed-IPv6-Prefix=fd00:1::/64,"
        start = (addresses + 'Acct-Status-Type=Start,Acct-Session-Id=a,Filter-Id=plan-2,'
                 'User-Name="\\"zoë\\"",Calling-Station-Id=15550100,3GPP-IMSI=001010000000007')
        self.assertTrue(self.send_request(start))
        identity = {"user_name": '"zoë"', "calling_station_id": "15550100",
                    "imsi": "001010000000007"}
        rows = self.list_rows()
        self.assertCountEqual([(row["key"], row["value"]) for row in rows],
                              [(key, value) for key in ("100.64.0.7", "fd00:1::/64")
                               for value in ({"identity": identity}, {"plan": "plan-2"})])

        stop = addresses + "Acct-Status-Type=Stop,Acct-Session-Id=a"
        self.assertTrue(self.send_request(start))
        self.assertTrue(self.send_request("Acct-Status-Type=Accounting-On,NAS-Identifier=other"))
        self.assertTrue(self.send_request("Acct-Status-Type=Start,Acct-Session-Id=z"))
        self.assertFalse(self.send_request(stop, b"another secret", timeout=1))
        self.assertFalse(self.send_request(addresses + "Acct-Status-Type=Stop", timeout=1))
        self.assertEqual(self.list_rows(), rows)

        self.assertTrue(self.send_request(stop))
        self.assertTrue(self.send_request(start))
        self.assertEqual(self.list_rows(), [])
        self.assertTrue(self.send_request(start.replace("=a", "=b").replace("plan-2", "unknown")))
        self.assertEqual({row["table"] for row in self.list_rows()}, {"sessions"})

        # Without a majority nothing commits, so nothing is answered.
        self.pause_processes("store:0", "store:1")
        self.addCleanup(self.send_signal, SIGCONT, "store:0", "store:1")
        self.assertFalse(self.send_request(start.replace("=a", "=c"), timeout=1))
        metrics = read_url(f"http://127.0.0.1:{metrics_port}/metrics")
        self.assertEqual(sum_samples(metrics, "radius_incomplete_requests_total"), 7)
        expected = {"applied": 2, "unchanged": 2, "no_subscriber": 2, "function_error": 1,
                    "bad_secret": 1, "malformed": 1}
        self.assertEqual({result: sum_samples(metrics, f'radius_requests_total{{result="{result}"')
                          for result in expected}, expected)


class LocalListenerTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.start_cluster(CHAIN, [])
        secret_path = self.directory / "secret"
        secret_path.touch(mode=0o600)
        secret_path.write_bytes(SECRET)
        self.addresses = [self.reserve_udp_address() for _ in range(2)]
        self.listeners = [
            self.start_command(f"radius-{index}", "radius", "--listen={}:{}".format(*address),
                               "--secret-file", secret_path)
            for index, address in enumerate(self.addresses)]
        wait_until(lambda: all("listening on" in path.read_text()
                               for path in self.directory.glob("radius-*.log")),
                   "the listeners started")
        self.client = self.enterContext(socket(type=SOCK_DGRAM))
        self.client.settimeout(TIMEOUT_SECONDS)

    def send_start(self, user_name: str, listener_index: int = 0,
                   address: int = FIRST_ADDRESS) -> None:
        """The request has Acct-Delay-Time, and no Event-Timestamp."""
        attributes = [(40, START.to_bytes(4)), (44, user_name.encode()), (1, user_name.encode()),
                      (8, address.to_bytes(4)), (41, bytes(4))]
        self.client.sendto(encode_attributes(attributes, 0), self.addresses[listener_index])

    def get_user_name(self) -> str:
        row = json.loads(self.run_command("state", "--json", "--table=sessions"))
        return str(row["value"]["identity"]["user_name"])

    def test_start_that_waited_in_a_paused_listener_is_late(self) -> None:
        self.listeners[0].send_signal(SIGSTOP)
        os.waitid(os.P_PID, self.listeners[0].pid, os.WSTOPPED)
        self.send_start("alice")
        time.sleep(2)
        self.send_start("bob", listener_index=1)
        self.client.recv(4096)
        self.listeners[0].send_signal(SIGCONT)
        self.client.recv(4096)
        self.assertEqual(self.get_user_name(), "bob")

    def test_only_an_outdated_restore_clears_the_owner(self) -> None:
        self.send_start("alice")
        self.client.recv(4096)
        self.run_command("down")
        self.run_command("up", "--config", self.config_path)
        self.assertEqual(self.get_user_name(), "alice")
        self.run_command("save")
        self.run_command("resume")
        backup = self.directory / "backup"
        shutil.copytree(self.cluster_directory / "state", backup / "state")
        self.run_command("down", "--discard-state")
        self.environment["CHAINKEEPER_CLUSTER_DIR"] = str(backup)
        self.run_command("up", "--config", self.config_path, "--accept-outdated-state")
        self.assertEqual(self.run_command("state", "--json", "--table=sessions"), "")

    def test_session_follows_its_requests_while_its_prefix_is_removed(self) -> None:
        self.send_start("alice")
        self.client.recv(4096)
        config = self.config_path.read_text()
        self.config_path.write_text(config.replace("100.64.0.0/10", "100.64.0.0/16"))
        self.assertNotEqual(self.config_path.read_text(), config)
        self.run_command("reload", "--config", self.config_path)
        self.send_start("bob")
        self.client.recv(4096)
        self.send_start("carol", address=FIRST_ADDRESS + 1)
        self.client.recv(4096)
        self.assertEqual(self.get_user_name(), "bob")

    def test_listener_that_missed_a_reload_answers_only_after_recording_the_owner(self) -> None:
        self.listeners[0].send_signal(SIGSTOP)
        os.waitid(os.P_PID, self.listeners[0].pid, os.WSTOPPED)
        prefix = "2001:db8:100::/40"
        self.config_path.write_text(
            self.config_path.read_text().replace('"100.64.0.0/10"', f'"100.64.0.0/10", "{prefix}"')
            + f'[[network.range]]\nprefixes = ["{prefix}"]\nsubscriber_prefix_length = 56\n')
        self.run_command("reload", "--config", self.config_path)
        delegated_prefix = bytes.fromhex("0038 20010db8010007")
        request = encode_attributes(
            [(40, START.to_bytes(4)), (44, b"alice"), (1, b"alice"), (123, delegated_prefix)], 0)
        self.client.sendto(request, self.addresses[0])
        self.listeners[0].send_signal(SIGCONT)

        def repeat_request() -> bool:
            if select([self.client], [], [], 1)[0]:
                return True
            self.client.sendto(request, self.addresses[0])
            return False

        wait_until(repeat_request, "the listener answered")
        rows = parse_json_lines(self.run_command("state", "--json", "--table=sessions"))
        self.assertEqual([row["key"] for row in rows], ["2001:db8:100:700::/56"])

    def test_listener_exits_after_down_and_up(self) -> None:
        self.run_command("down")
        self.run_command("up", "--config", self.config_path)
        self.assertEqual(self.listeners[0].wait(TIMEOUT_SECONDS), 1)
        self.assertIn("start this process again", (self.directory / "radius-0.log").read_text())

    def test_control_characters_of_an_identity_are_escaped(self) -> None:
        user_name = "a\x1b\x7f\x9b\u202e\u00a9\u20ac"
        self.send_start(user_name)
        self.client.recv(4096)
        self.assertEqual(self.get_user_name(), user_name)
        wait_until(lambda: self.run_command("events", "--type=session"), "the event was collected")
        for command in ("state", "events"):
            self.assertIn(r"a\u001b\u007f\u009b\u202e" + "\u00a9\u20ac", self.run_command(command))


class HandoverTest(RadiusTest):
    def test_each_holder_has_its_plan_and_identity_and_inherits_nothing_under_faults(self) -> None:
        self.random = random.Random(SEED)
        self.sessions: list[Session] = []
        self.results: dict[int, ProbeResult] = {}  # By session.
        listeners = [self.reserve_udp_address() for _ in range(2)]
        for index, address in enumerate(listeners):
            self.start_listener(f"radius:{index}", address)
            self.wait_for_log(f"radius:{index}", "listening on")
        self.start_gateway("--threads=1")
        network = AccessNetwork(self.enterContext(socket(type=SOCK_DGRAM)), listeners, self.router,
                                self.gateway_address)

        def restart_listener() -> None:
            self.send_signal(SIGKILL, "radius:0")
            os.waitid(os.P_PID, self.pids["radius:0"], os.WEXITED | os.WNOWAIT)
            self.start_listener("radius:2", listeners[0])

        def pause_store() -> None:
            self.send_signal(SIGSTOP, "store:1")
            Timer(0.3, self.send_signal, (SIGCONT, "store:1")).start()

        faults: list[Callable[[], None]] = [
            restart_listener, lambda: self.send_signal(SIGKILL, "nat:0"), pause_store,
            lambda: self.send_signal(SIGKILL, "rate_limiter:0", "ids:0"),
            lambda: self.send_signal(SIGKILL, "store:0")]
        for phase_faults in (faults[:0], faults):
            start_time = time.monotonic()
            network.run_scripts(self.generate_attaches(phase_faults), ATTACHES_PER_SECOND,
                                max_active_count=SESSION_COUNT // 50)
            delays = sorted(network.response_seconds)
            print(f"{SESSION_COUNT / (time.monotonic() - start_time):.0f} attaches/s,",
                  f"{len(delays)} requests, {network.retransmission_count} retransmissions;",
                  "response p50, p99 and maximum in ms:",
                  *(f"{delays[int((len(delays) - 1) * rank)] * 1e3:.1f}" for rank in (.5, .99, 1)))
            network.response_seconds.clear()
        self.assertEqual(
            {row["key"]: row["value"]["identity"] for row in self.list_rows("--table=sessions")},
            {str(IPv4Address(session.address)): {"user_name": str(session.number)}
             for session in self.sessions[SESSION_COUNT:]})
        self.wait_for_events()
        self.check_allocations()

    def generate_attaches(self, faults: list[Callable[[], None]]) -> Iterator[Script]:
        faults_by_index = {SESSION_COUNT * (rank + 1) // (len(faults) + 1): fault
                           for rank, fault in enumerate(faults)}
        for index in range(SESSION_COUNT):
            if index in faults_by_index:
                faults_by_index[index]()
            # Only their arrivals order two Starts of one second. Further ties depend on the timing.
            forces_tie = len(self.sessions) >= SESSION_COUNT and index % 100 == 50
            start_seconds = self.sessions[index].start_seconds if forces_tie else int(time.time())
            self.sessions.append(Session(len(self.sessions), FIRST_ADDRESS + index,
                                         self.random.randint(1, 3), start_seconds))
            yield self.attach_subscriber(self.sessions[-1], self.sessions[index], forces_tie)

    def attach_subscriber(self, session: Session, first_holder: Session,
                          forces_tie: bool) -> Script:
        has_predecessor = session is not first_holder
        # The Event-Timestamp of its Stop is that of the handover.
        stopped_holder = first_holder._replace(start_seconds=session.start_seconds)
        # The other Stops are lost or late.
        if has_predecessor and self.random.random() < 0.8 and not forces_tie:
            yield stopped_holder, STOP
        yield session, START
        # The previous holder has emptied its bucket.
        result = self.results[session.number] = yield session, None
        self.assertEqual(result.forwarded_count, session.plan, session)
        if has_predecessor and (first_holder.number % 200 == 50 if forces_tie
                                else self.random.random() < 0.1):
            yield session, START
            yield first_holder, START
            yield stopped_holder, STOP
            self.assertEqual((yield session, None), result._replace(forwarded_count=0), session)

    def check_allocations(self) -> None:
        """Each session has a block of its own, whose record reports it."""
        events = parse_json_lines(self.run_command("events", "--type=nat_block"))
        expected = []
        for session in self.sessions:
            _, address, port = self.results[session.number]
            expected.append((address, port - port % 128, str(IPv4Address(session.address)),
                             str(session.number)))
        self.assertEqual(len({allocation[:2] for allocation in expected}), len(self.sessions))
        self.assertCountEqual(
            [(event["public_ip"], event["first_port"], event["subscriber_ip"],
              event["reported_identity"]["user_name"])
             for event in events if event["action"] == "allocate"], expected)
