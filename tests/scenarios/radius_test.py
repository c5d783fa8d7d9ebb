"""The RADIUS listener, with FreeRADIUS's radclient and with a mock packet gateway under faults.

CHAINKEEPER_SESSION_COUNT sets the number of addresses, which then all change hands once.
"""

import json
import os
import random
import subprocess
import time
from collections.abc import Callable, Generator, Iterator
from datetime import UTC, datetime, timedelta
from ipaddress import IPv4Address
from itertools import pairwise
from signal import SIGCONT, SIGKILL, SIGSTOP
from socket import SOCK_DGRAM, socket
from threading import Timer
from typing import NamedTuple

from ..blackbox.chain import FUNCTION_SETTINGS, Chain
from ..blackbox.fixture import SEED, TIMEOUT_SECONDS, ClusterTest, wait_until
from ..blackbox.record import Json, parse_json_lines
from ..monitoring.scrape import read_url, sum_samples
from .access_network import (PROBE_BYTES, SECRET, START, STOP, AccessNetwork, Address, ProbeResult,
                             Script, Session, encode_attributes)
from .deployment import DeploymentTest

SESSION_COUNT = int(os.environ.get("CHAINKEEPER_SESSION_COUNT", 400))
ATTACHES_PER_SECOND = 5000
INTERIM_UPDATE, ACCOUNTING_ON = 3, 7
FIRST_ADDRESS = int(IPv4Address("100.112.0.0"))
# The limits of the port look-up in docs/events.md.
MAX_UNREPORTED_DELAY = timedelta(milliseconds=50)
MAX_DEPARTURE_LAG = timedelta(milliseconds=50)
DELAY_REPORT_INTERVAL = timedelta(milliseconds=100)
MAX_CLOCK_OFFSET = timedelta(milliseconds=50)
MIN_REPORTED_LATENESS = timedelta(milliseconds=500)
MAX_DELAY_ERROR = timedelta(milliseconds=1100)
MAX_FAILOVER_TIME = timedelta(seconds=1)
CHAIN = Chain(
    partition_count=2, has_live_clock=True, has_ipv6=True,
    settings={"nat": FUNCTION_SETTINGS["nat"] + "port_block_size = 128\n",
              "rate_limiter": 'rate = "1Gbit/s"\nidle_timeout = "3600s"\n' + "".join(
                  f'[[function.plan]]\nname = "plan-{plan}"\nrate = "8bit/s"\n'
                  f'burst = {plan * PROBE_BYTES + 100}\n' for plan in (1, 2, 3))})


class Interval(NamedTuple):
    start: datetime
    end: datetime

    def contains_time(self, instant: datetime) -> bool:
        return self.start <= instant <= self.end

    def get_duration(self) -> timedelta:
        return self.end - self.start


def parse_time(event: Json, key: str = "timestamp") -> datetime:
    return datetime.fromisoformat(event[key])


def get_number(event: Json) -> int | None:
    """Returns the number of the session that an event or a lease names."""
    return int(event["identity"]["user_name"]) if event.get("identity") else None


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
        self.assertTrue(self.send_request("Acct-Status-Type=Accounting-On"))
        self.assertEqual(self.list_rows(), [])

        # Without a majority nothing commits, so nothing is answered.
        self.pause_processes("store:0", "store:1")
        self.addCleanup(self.send_signal, SIGCONT, "store:0", "store:1")
        self.assertFalse(self.send_request(start.replace("=a", "=c"), timeout=1))
        metrics = read_url(f"http://127.0.0.1:{metrics_port}/metrics")
        expected = {"applied": 4, "unchanged": 2, "no_subscriber": 1, "function_error": 1,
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

    def test_stop_without_an_address_returns_the_plan_to_a_tied_session(self) -> None:
        timestamp = int(time.time()).to_bytes(4)

        def send_request(status: int, user_name: bytes, *others: tuple[int, bytes]) -> list[str]:
            """Returns the assigned plans after the response."""
            attributes = [(40, status.to_bytes(4)), (44, user_name), (1, user_name),
                          (55, timestamp), *others]
            self.client.sendto(encode_attributes(attributes, 0), self.addresses[0])
            self.client.recv(4096)
            rows = self.run_command("state", "--json", "--table=assigned_plans")
            return [row["value"]["plan"] for row in parse_json_lines(rows)]

        address = (8, FIRST_ADDRESS.to_bytes(4))
        self.assertEqual(send_request(START, b"bob", address, (11, b"plan-2")), ["plan-2"])
        self.assertEqual(send_request(START, b"alice", address, (11, b"plan-1")), ["plan-1"])
        self.assertEqual(send_request(STOP, b"alice"), ["plan-2"])
        self.assertEqual(self.get_user_name(), "bob")
        self.assertEqual(send_request(STOP, b"bob"), [])

    def test_unchanged_start_after_its_stop_without_an_address_gives_no_identity(self) -> None:
        stop = [(40, STOP.to_bytes(4)), (44, b"alice"), (1, b"alice"), (41, bytes(4)),
                (46, (4).to_bytes(4))]
        self.client.sendto(encode_attributes(stop, 0), self.addresses[0])
        self.client.recv(4096)
        self.send_start("alice")
        self.client.recv(4096)
        self.assertEqual(self.run_command("state", "--json", "--table=sessions"), "")

    def test_session_that_moves_between_partitions_keeps_only_its_last_address(self) -> None:
        start_time = int(time.time()) - 20
        for index in range(8):
            address = IPv4Address(FIRST_ADDRESS + index)
            attributes = [(40, (INTERIM_UPDATE if index else START).to_bytes(4)), (44, b"alice"),
                          (1, b"alice"), (8, address.packed), (46, (2 * index).to_bytes(4)),
                          (55, (start_time + 2 * index).to_bytes(4))]
            self.client.sendto(encode_attributes(attributes, 0), self.addresses[0])
            self.client.recv(4096)
        rows = parse_json_lines(self.run_command("state", "--json", "--table=sessions"))
        self.assertEqual([row["key"] for row in rows], [str(address)])

    def test_reconnect_that_moves_to_its_predecessors_address_keeps_only_that(self) -> None:
        start_time = int(time.time()) - 20
        for status, offset, second in ((START, 0, 0), (START, 1, 8), (INTERIM_UPDATE, 0, 12),
                                       (STOP, 0, 4)):
            attributes = [(40, status.to_bytes(4)), (44, b"1"), (1, b"alice"),
                          (8, (FIRST_ADDRESS + offset).to_bytes(4)),
                          (55, (start_time + second).to_bytes(4))]
            self.client.sendto(encode_attributes(attributes, 0), self.addresses[0])
            self.client.recv(4096)
        self.assertNotIn(str(IPv4Address(FIRST_ADDRESS + 1)),
                         self.run_command("state", "--json", "--table=sessions"))

    def test_stop_with_only_a_prefix_ends_the_ipv4_identity(self) -> None:
        for index in range(8):
            address = (FIRST_ADDRESS + index).to_bytes(4)
            for status, framed_address in ((START, address), (STOP, bytes(4))):
                attributes = [(40, status.to_bytes(4)), (44, b"%d" % index), (1, b"alice"),
                              (8, framed_address), (97, bytes([0, 64, 0xfd, 0, 0, 1, 0, index]))]
                self.client.sendto(encode_attributes(attributes, 0), self.addresses[0])
                self.client.recv(4096)
        self.assertEqual(self.run_command("state", "--json", "--table=sessions"), "")

    def test_reconnect_during_an_accounting_on_keeps_its_identity(self) -> None:
        reconnect_count = 20
        for first_index in range(0, 2000, 50):
            for index in range(first_index, first_index + 50):
                self.send_start(str(index), address=FIRST_ADDRESS + index)
            for _ in range(50):
                self.client.recv(4096)
        time.sleep(2)
        # The paused listener reads the Starts before it gets the reset's first follow-up.
        self.listeners[0].send_signal(SIGSTOP)
        os.waitid(os.P_PID, self.listeners[0].pid, os.WSTOPPED)
        self.client.sendto(encode_attributes([(40, ACCOUNTING_ON.to_bytes(4)), (41, bytes(4))], 0),
                           self.addresses[0])
        time.sleep(0.01)
        for index in range(reconnect_count):
            self.send_start(str(index), address=FIRST_ADDRESS + index)
        self.listeners[0].send_signal(SIGCONT)
        for _ in range(1 + reconnect_count):
            self.client.recv(4096)
        rows = parse_json_lines(self.run_command("state", "--json", "--table=sessions"))
        self.assertCountEqual([get_number(row["value"]) for row in rows], range(reconnect_count))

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
        self.tied_session_numbers: set[int] = set()  # Their first lease has no identity.
        self.late_stop_session_numbers: set[int] = set()
        self.exchanges: list[Interval] = []  # From each request or probe to its result.
        self.end_exchanges: dict[int, list[Interval]] = {}  # By the session that they can end.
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
        anonymous_numbers = self.tied_session_numbers - self.late_stop_session_numbers
        self.assertEqual(
            {row["key"]: row["value"]["identity"] for row in self.list_rows("--table=sessions")},
            {str(IPv4Address(session.address)): {"user_name": str(session.number)}
             for session in self.sessions[SESSION_COUNT:]
             if session.number not in anonymous_numbers})
        self.wait_for_events()
        self.session_events = self.list_events("session")
        self.late_ends = self.read_late_ends()
        self.delays = self.read_delays()
        self.check_lookups(anonymous_numbers)

    def generate_attaches(self, faults: list[Callable[[], None]]) -> Iterator[Script]:
        faults_by_index = {SESSION_COUNT * (rank + 1) // (len(faults) + 1): fault
                           for rank, fault in enumerate(faults)}
        for index in range(SESSION_COUNT):
            if index in faults_by_index:
                faults_by_index[index]()
            # Further ties depend on the timing.
            forces_tie = len(self.sessions) >= SESSION_COUNT and index % 100 == 50
            start_seconds = self.sessions[index].start_seconds if forces_tie else int(time.time())
            self.sessions.append(Session(len(self.sessions), FIRST_ADDRESS + index,
                                         self.random.randint(1, 3), start_seconds))
            yield self.attach_subscriber(self.sessions[-1], self.sessions[index], forces_tie)

    def record_exchange(self, session: Session, status_type: int | None, ends: Session | None = None
                        ) -> Generator[tuple[Session, int | None], ProbeResult, ProbeResult]:
        send_time = datetime.now(UTC)
        result = yield session, status_type
        self.exchanges.append(Interval(send_time, datetime.now(UTC)))
        if ends:
            self.end_exchanges.setdefault(ends.number, []).append(self.exchanges[-1])
        return result

    def attach_subscriber(self, session: Session, first_holder: Session,
                          forces_tie: bool) -> Script:
        predecessor = None if session is first_holder else first_holder
        # The Event-Timestamp of its Stop is that of the handover.
        stopped_holder = first_holder._replace(start_seconds=session.start_seconds)
        # The other Stops are lost or late.
        if predecessor and self.random.random() < 0.8 and not forces_tie:
            yield from self.record_exchange(stopped_holder, STOP, ends=predecessor)
        elif predecessor and session.start_seconds == first_holder.start_seconds:
            # Nothing orders two Starts of one second without a Stop, until that Stop arrives.
            self.tied_session_numbers.add(session.number)
        yield from self.record_exchange(session, START, ends=predecessor)
        # The previous holder has emptied its bucket.
        result = self.results[session.number] = yield from self.record_exchange(session, None)
        self.assertEqual(result.forwarded_count, session.plan, session)
        if predecessor and (first_holder.number % 200 == 50 if forces_tie
                            else self.random.random() < 0.1):
            yield from self.record_exchange(session, START)
            yield from self.record_exchange(first_holder, START)
            yield from self.record_exchange(stopped_holder, STOP, ends=predecessor)
            self.late_stop_session_numbers.add(session.number)
            self.assertEqual((yield from self.record_exchange(session, None)),
                             result._replace(forwarded_count=0), session)

    def list_events(self, event_type: str) -> list[Json]:
        return parse_json_lines(self.run_command("events", f"--type={event_type}"))

    def read_late_ends(self) -> dict[int, Interval]:
        """Returns each session's time of doubt, which the client's own record must confirm."""
        late_ends: dict[int, Interval] = {}
        for event in self.session_events:
            if "late_since" in event:
                number = int(event["identity"]["user_name"])
                if event["action"] == "late_start":  # It puts the previous holder in doubt.
                    number -= SESSION_COUNT
                since = parse_time(event, "late_since")
                late_ends[number] = Interval(
                    min(since, late_ends[number].start) if number in late_ends else since,
                    parse_time(event))
        self.assertLessEqual(late_ends.keys(), self.end_exchanges.keys())
        for number, exchanges in self.end_exchanges.items():
            timestamp = datetime.fromtimestamp(
                self.sessions[number + SESSION_COUNT].start_seconds, UTC)
            latest_event_time = timestamp + timedelta(seconds=1)
            if exchanges[0].start - latest_event_time > MIN_REPORTED_LATENESS + MAX_CLOCK_OFFSET:
                self.assertIn(number, late_ends)
            if number in late_ends:
                lateness = max(end - min(start, latest_event_time) for start, end in exchanges)
                self.assertGreater(lateness, MIN_REPORTED_LATENESS - MAX_CLOCK_OFFSET, number)
                self.assertGreaterEqual(late_ends[number].start, timestamp - MAX_DELAY_ERROR)
                self.assertLessEqual(late_ends[number].start, timestamp)
        return late_ends

    def read_delays(self) -> list[Json]:
        """Returns the `packets_delayed` events, which the client's own record must confirm."""
        delays = self.list_events("packets_delayed")
        max_wait = max(exchange.get_duration() for exchange in self.exchanges)
        for event in delays:
            if event.get("before_stamp"):
                self.assertGreater(max_wait, MAX_UNREPORTED_DELAY, event)
                self.check_wait(Interval(parse_time(event, "since"), parse_time(event, "until")))
            # A failover can delay the acknowledgement of a packet that has left.
            end = min(parse_time(event, "until"), self.exchanges[-1].end)
            self.assertLess(end - parse_time(event, "since"), max_wait + MAX_FAILOVER_TIME, event)
        return delays

    def check_wait(self, logged: Interval) -> None:
        """The client must have waited for a comparable duration, during the `logged` wait."""
        gaps = [Interval(first.end, second.end) for first, second in pairwise(self.exchanges)]
        if logged.start < gaps[0].start or logged.end > gaps[-1].end:
            return  # The client's record does not cover it.
        max_wait = max(wait.get_duration() for wait in self.exchanges + gaps
                       if wait.start <= logged.end and logged.start <= wait.end)
        margins = MAX_UNREPORTED_DELAY + DELAY_REPORT_INTERVAL + MAX_CLOCK_OFFSET
        # The event adds the edge's wait and the leader's, which can overlap.
        self.assertLess(logged.get_duration() - margins, 2 * max_wait, logged)

    def has_change_during_wait(self, allocation: Json, events: list[Json]) -> bool:
        """Returns whether a wait for a stamp contains the time of `allocation`, a lease of
        `events`, and a `session` event of that lease's subscriber."""
        instant = parse_time(allocation)
        for delay in self.delays:
            wait = Interval(parse_time(delay, "since"), parse_time(delay, "until"))
            if not (delay["before_stamp"] and delay["partition"] == allocation["partition"]
                    and wait.contains_time(instant)):
                continue
            last_events = {event["first_port"]: event for event in events
                           if parse_time(event) <= instant}
            subscribers = {event["subscriber_ip"] for event in last_events.values()
                           if event["action"] == "allocate" or parse_time(event) > wait.start}
            if any(event["subscriber_ip"] in subscribers and wait.contains_time(parse_time(event))
                   for event in self.session_events):
                return True
        return False

    def list_delay_starts(self, allocation: Json) -> list[datetime]:
        """Returns the earliest stamp times of packets that left at the time of `allocation`. One
        between two subscribers can wait in any partition, before and after its second stamp."""
        starts = []
        waits: dict[int, Interval] = {}
        for event in self.delays:
            if event["partition"] != allocation["partition"] and not event["second_pass"]:
                continue
            start, end = parse_time(event, "since"), parse_time(event, "until")
            if not event["before_stamp"]:
                end += MAX_DEPARTURE_LAG
            wait = waits.get(event["partition"])
            if event["before_stamp"]:
                waits[event["partition"]] = Interval(
                    min(wait.start, start) if wait and wait.end >= start else start, end)
            elif wait and wait.contains_time(start):
                start = wait.start
            else:
                start -= MAX_UNREPORTED_DELAY
            if start + MAX_UNREPORTED_DELAY < parse_time(allocation) <= end:
                starts.append(start)
        return starts

    def get_expected_status(self, allocation: Json, events: list[Json]) -> int:
        """Returns the documented exit status for a look-up at the time of `allocation`. `events`
        are those of the blocks that it selects."""
        instant = parse_time(allocation)
        releases = [event for event in events
                    if event["action"] == "release" and parse_time(event) <= instant]
        held_numbers = ({get_number(event) for event in events if parse_time(event) <= instant}
                        - set(map(get_number, releases)))
        if any(number in held_numbers and late_end.contains_time(instant)
               for number, late_end in self.late_ends.items()):
            return 3
        # A lease without an identity ends here only by getting one, which is no handover.
        if any(instant - parse_time(event) <= MAX_UNREPORTED_DELAY and "identity" in event
               for event in releases):
            return 3
        delay_start = min(self.list_delay_starts(allocation), default=None)
        if delay_start and any(parse_time(event) >= delay_start for event in releases):
            return 3
        return 3 if self.has_change_during_wait(allocation, events) else 0

    def look_up_leases(self, address: str, *flags: str, status: int = 0) -> list[Json]:
        return parse_json_lines(self.run_command("events", "--json", "--public-ip", address, *flags,
                                                 expected_status=status))

    def check_lookup(self, allocation: Json, block_events: list[Json], events: list[Json]) -> None:
        address, number = allocation["public_ip"], get_number(allocation)
        port_flag = f"--port={allocation['first_port'] + self.random.randrange(128)}"
        time_flag = f"--at={allocation['timestamp']}"
        self.assertEqual(list(map(get_number, self.look_up_leases(address, port_flag))),
                         [get_number(event) for event in block_events
                          if event["action"] == "allocate"])
        status = self.get_expected_status(allocation, block_events)
        leases = self.look_up_leases(address, port_flag, time_flag, status=status)
        expected = [number] if status == 0 else []
        self.assertEqual(list(map(get_number, leases)), expected)
        # Another block's doubt must not hide this one's holder.
        leases = self.look_up_leases(address, time_flag, status=self.get_expected_status(
            allocation, [event for event in events if event["public_ip"] == address]))
        self.assertEqual([get_number(lease) for lease in leases
                          if lease["first_port"] == allocation["first_port"]], expected)

    def check_lookups(self, anonymous_numbers: set[int]) -> None:
        """Checks every session against the events, and a sample against the look-up."""
        events = self.list_events("nat_block")
        idle_time = datetime.now(UTC)
        events_by_block: dict[tuple[str, int], list[Json]] = {}
        for event in events:
            events_by_block.setdefault((event["public_ip"], event["first_port"]), []).append(event)
        self.assertEqual(len(events_by_block), len(self.sessions))
        blocks = {number: events_by_block[address, port - port % 128]
                  for number, (_, address, port) in self.results.items()}
        allocations = {number: [event for event in block if event["action"] == "allocate"]
                       for number, block in blocks.items()}
        for session in self.sessions:
            is_tied = session.number in self.tied_session_numbers
            expected: list[int | None] = [None] if is_tied else []
            expected += [] if session.number in anonymous_numbers else [session.number]
            self.assertEqual([(event["subscriber_ip"], get_number(event))
                              for event in allocations[session.number]],
                             [(str(IPv4Address(session.address)), number) for number in expected])

        # Ten look-ups must exit with 0. The ties and the look-ups in doubt are additional.
        untied_numbers = set(blocks) - self.tied_session_numbers
        certain_numbers = {
            number for number in untied_numbers
            if self.get_expected_status(allocations[number][0], blocks[number]) == 0}
        resolved_numbers = self.tied_session_numbers - anonymous_numbers
        self.assertTrue(anonymous_numbers and resolved_numbers)
        sample = self.random.sample(sorted(untied_numbers), 10)
        sample += self.random.sample(sorted(certain_numbers - set(sample)),
                                     len(set(sample) - certain_numbers))
        for numbers in (anonymous_numbers, resolved_numbers, untied_numbers - certain_numbers):
            sample += sorted(numbers)[:3]
        for number in sample:
            for allocation in allocations[number]:
                self.check_lookup(allocation, blocks[number], events)

        # After the traffic, a look-up without a port names every holder.
        address = self.results[SESSION_COUNT].public_address
        self.assertCountEqual(
            map(get_number, self.look_up_leases(address, f"--at={idle_time.isoformat()}")),
            [None if number in anonymous_numbers else number
             for number, result in self.results.items()
             if number >= SESSION_COUNT and result.public_address == address])
