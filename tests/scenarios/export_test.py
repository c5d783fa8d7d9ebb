"""Export to real rsyslog and nfcapd, with tshark as the decoder of IPFIX, under faults."""

import json
import os
import re
import shutil
import socket
import subprocess
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from datetime import datetime
from ipaddress import IPv4Address
from signal import SIGCONT, SIGKILL
from typing import NamedTuple

from ..blackbox.chain import DEFAULT_PLAN_RANGE, SIGNATURES, Chain, format_address
from ..blackbox.fixture import TIMEOUT_SECONDS, wait_until
from ..blackbox.packets import UDP, Frame, Packet, encode_packet, write_capture
from ..blackbox.record import Json, parse_json_lines
from ..monitoring.scrape import read_url, sum_samples
from .access_network import SECRET, START, encode_attributes
from .deployment import DeploymentTest

SUBSCRIBERS_PER_STEP = 40
IPFIX_PORT = 4739
USER_NAME = 'zoë\n7 <0>1 "x"'
CHAIN = Chain(
    ("nat", "ids"), partition_count=2, instance_count=1, has_live_clock=True,
    settings={"nat": 'public_prefixes = ["198.18.0.0/26"]\nudp_timeout = "1s"\n'},
    extra_rules=f'alert udp any any -> any any (msg:"a b"; content:"{SIGNATURES[9001].decode()}";'
                ' sid:7;)\n')
RSYSLOG_CONFIG = """
global(workDirectory="{directory}" defaultNetstreamDriverCAFile="{directory}/ca.pem"
       defaultNetstreamDriverCertFile="{directory}/server.pem"
       defaultNetstreamDriverKeyFile="{directory}/server.key")
module(load="imtcp")
template(name="line" type="string" string="%inputname% %app-name% %msgid% %msg%\\n")
input(type="imtcp" name="tcp" address="127.0.0.1" port="{tcp_port}")
input(type="imtcp" name="tls" address="127.0.0.1" port="{tls_port}" streamDriver.name="gtls"
      streamDriver.mode="1" streamDriver.authMode="x509/certvalid")
if $app-name == "chainkeeper" then action(type="omfile" file="{directory}/syslog" template="line")
"""


class Lease(NamedTuple):
    nat_event: int
    subscriber: str
    public_address: str
    first_port: int
    last_port: int
    time: str  # As tshark prints it.


def list_leases(events: list[Json]) -> list[Lease]:
    return [Lease({"allocate": 16, "release": 17}[event["action"]], event["subscriber_ip"],
                  event["public_ip"], event["first_port"], event["last_port"],
                  f'{datetime.fromisoformat(event["timestamp"]):%b %-d, %Y %T.%f}'[:-3]
                  + "000000 UTC")
            for event in events if event["event_type"] == "nat_block"]


class StreamSink:
    """Keeps the bytes of each TCP connection."""

    def __init__(self) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.streams: list[bytearray] = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                connection, _ = self.listener.accept()
                self.streams.append(bytearray())
                threading.Thread(target=self.read_stream, args=(connection, self.streams[-1]),
                                 daemon=True).start()

    def read_stream(self, connection: socket.socket, stream: bytearray) -> None:
        with connection, suppress(OSError):
            while data := connection.recv(65536):
                stream += data

    def list_frames(self) -> list[Frame]:
        """Returns each whole IPFIX message as a datagram, with a source port for each stream."""
        frames = []
        for index, stream in enumerate(map(bytes, self.streams)):
            while 16 <= (size := int.from_bytes(stream[2:4])) <= len(stream):
                frames.append(Frame(0, encode_packet(Packet(
                    UDP, ("127.0.0.1", 20_000 + index), ("127.0.0.1", IPFIX_PORT),
                    payload=stream[:size]))))
                stream = stream[size:]
        return frames


class ExportTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.subscriber_count = 0
        self.metrics_ports: dict[str, int] = {}
        self.tcp_port, self.tls_port = self.reserve_port(), self.reserve_port()
        self.nfcapd_address = self.reserve_udp_address()
        self.sink = StreamSink()
        self.enterContext(self.sink.listener)
        for name, issuer in ("ca", None), ("server", "ca"), ("client", "ca"):
            self.create_certificate(name, issuer)
        (self.directory / "rsyslog.conf").write_text(RSYSLOG_CONFIG.format(
            directory=self.directory, tcp_port=self.tcp_port, tls_port=self.tls_port))
        (self.directory / "secret").touch(mode=0o600)
        (self.directory / "secret").write_bytes(SECRET)

    def write_config(self, *exports: str) -> None:
        self.config_path = CHAIN.write_config(self.directory)
        with self.config_path.open("a") as config:
            for keys in exports:
                config.write(f'[[export]]\nconfirmation_interval = "1s"\n{keys}\n')

    def format_tls_export(self, host: str) -> str:
        return (f'format = "syslog"\ndestinations = ["tls://{host}:{self.tls_port}"]\n'
                f'ca_file = "{self.directory}/ca.pem"\ncert_file = "{self.directory}/client.pem"\n'
                f'key_file = "{self.directory}/client.key"')

    def start_chain(self, *collector_names: str) -> None:
        self.start_etcd(self.reserve_etcd_urls())
        self.initialize_cluster(self.config_path, 2)
        for name in collector_names:
            self.start_collector(name)
        self.start_gateway()
        self.radius_address = self.reserve_udp_address()
        self.start_command("radius", "radius", "--listen={}:{}".format(*self.radius_address),
                           "--secret-file", self.directory / "secret")
        self.wait_for_log("radius", "listening")

    def start_collector(self, name: str) -> None:
        if name in self.pids:
            # A killed collector keeps the directory's lock until its fsync has returned.
            os.waitid(os.P_PID, self.pids[name], os.WEXITED | os.WNOWAIT)
        self.metrics_ports[name] = self.reserve_port()
        self.pids[name] = self.start_command(
            name, "collector", "--events-dir", self.directory / name,
            f"--metrics-listen={self.metrics_ports[name]}").pid
        self.wait_for_log(name, "collecting 2 of 2")

    def start_rsyslog(self) -> None:
        self.rsyslog = self.start_process("rsyslog", "/usr/sbin/rsyslogd", "-n", "-iNONE", "-f",
                                          self.directory / "rsyslog.conf")
        self.pids["rsyslog"] = self.rsyslog.pid

    def start_nfcapd(self, name: str) -> None:
        (self.directory / "flows" / name).mkdir(parents=True)
        host, port = self.nfcapd_address
        self.nfcapd = self.start_process("nfcapd", "nfcapd", "-4", "-b", host, "-p", port, "-t", 2,
                                         "-B", 1 << 22, "-w", self.directory / "flows" / name)

    def attach_subscribers(self) -> None:
        """Each has a session, an alert, and a lease that ends after a second."""
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            client.settimeout(TIMEOUT_SECONDS)
            for index in range(self.subscriber_count, self.subscriber_count + SUBSCRIBERS_PER_STEP):
                address = format_address(DEFAULT_PLAN_RANGE, index)
                client.sendto(encode_attributes(
                    [(40, START.to_bytes(4)), (44, b"%d" % index), (1, USER_NAME.encode()),
                     (8, IPv4Address(address).packed)], index), self.radius_address)
                client.recv(4096)
                self.forward_packet(Packet(UDP, (address, 5000), ("192.0.2.1", 4000),
                                           payload=SIGNATURES[9001]))
        self.subscriber_count += SUBSCRIBERS_PER_STEP

    def sum_metric(self, name: str, prefix: str) -> float:
        with suppress(OSError):  # HTTP 503, during a slow fsync.
            return sum_samples(read_url(f"http://127.0.0.1:{self.metrics_ports[name]}/metrics"),
                               prefix)
        return float("nan")

    def wait_for_archive(self, name: str) -> list[Json]:
        """Returns the events of the exported types, once every lease has ended."""
        events: list[Json] = []

        def is_complete() -> bool:
            events[:] = [event for event in parse_json_lines(self.run_command(
                "events", "--events-dir", self.directory / name))
                if event["event_type"] in ("nat_block", "session", "alert")]
            return len(events) == 4 * self.subscriber_count

        wait_until(is_complete, f"{name} had four events of each subscriber")
        return events

    def read_syslog(self, input_name: str) -> Counter[str]:
        path = self.directory / "syslog"
        events: Counter[str] = Counter()
        for line in path.read_text().split("\n")[:-1] if path.exists() else []:
            name, _, event_type, text = line.split(" ", 3)
            self.assertEqual(json.loads(text)["event_type"], event_type)
            if name == input_name:
                events[json.dumps(json.loads(text))] += 1
        return events

    def wait_for_syslog(self, input_name: str, events: list[Json]) -> Counter[str]:
        expected = set(map(json.dumps, events))
        wait_until(lambda: self.read_syslog(input_name).keys() == expected,
                   f"rsyslog had every event by {input_name}")
        return self.read_syslog(input_name)

    def read_nfcapd_records(self) -> list[Json]:
        outputs = [subprocess.check_output(["nfdump", "-r", path, "-o", "json"], text=True)
                   for path in self.directory.glob("flows/*/nfcapd.2*")]
        return [record for text in outputs if "No matching" not in text
                for record in json.loads(text)]

    def decode_ipfix(self) -> list[Json]:
        """Returns tshark's data records, and checks the sequence numbers of each connection."""
        write_capture(self.directory / "ipfix.pcap", self.sink.list_frames())
        packets = json.loads(subprocess.run(
            ["tshark", "-r", self.directory / "ipfix.pcap", "-Tjson", "--no-duplicate-keys"],
            capture_output=True, env={**self.environment, "TZ": "UTC"}, check=True).stdout)
        records = []
        record_counts: dict[str, int] = defaultdict(int)  # By connection.
        for layers in (packet["_source"]["layers"] for packet in packets):
            self.assertNotIn("_ws.malformed", layers)
            port, message = layers["udp"]["udp.srcport"], layers["cflow"]
            self.assertEqual(int(message["cflow.sequence"]), record_counts[port])
            flows = [flow for name, flow_set in message.items() if name.startswith("Set ")
                     for key, flow in flow_set.items() if re.fullmatch(r"Flow \d+", key)]
            record_counts[port] += len(flows)
            records += flows
        return records

    def test_receivers_get_every_record_despite_their_stops_and_a_killed_collector(self) -> None:
        host, port = self.nfcapd_address
        self.write_config(
            f'format = "syslog"\ndestinations = ["tcp://127.0.0.1:{self.tcp_port}"]',
            self.format_tls_export("localhost"),
            f'format = "ipfix"\ndestinations = ["udp://{host}:{port}",'
            f' "tcp://127.0.0.1:{self.sink.listener.getsockname()[1]}"]')
        self.start_rsyslog()
        self.start_nfcapd("first")
        self.start_chain("first", "second")
        wait_until(lambda: self.sum_metric("first", "export_sender") == 4, "first was the sender")
        self.attach_subscribers()
        events = self.wait_for_archive("first")
        for input_name in "tcp", "tls":
            self.wait_for_syslog(input_name, events)
        self.assertEqual(self.sum_metric("second", "export_records_total"), 0)

        # The kernel acknowledges what the paused rsyslog never reads.
        self.pause_processes("rsyslog")
        self.nfcapd.terminate()
        self.nfcapd.wait()
        self.attach_subscribers()
        wait_until(lambda: self.sum_metric(
            "first", 'export_lag_seconds{destination="syslog+tcp') > 5, "the lag had risen")
        self.wait_for_status(lambda status: "Connection refused" in str(status["problems"]),
                             "`status` named the failure")
        self.pause_processes("etcd-0")
        self.send_signal(SIGKILL, "first", "rsyslog")
        self.attach_subscribers()
        self.rsyslog.wait()
        self.start_rsyslog()
        self.start_nfcapd("second")

        events = self.wait_for_archive("second")
        for input_name in "tcp", "tls":
            self.wait_for_syslog(input_name, events)
        self.assertEqual({event["reported_identity"]["user_name"] for event in events}, {USER_NAME})
        self.check_nfcapd(events)
        self.check_ipfix_stream(events)
        wait_until(lambda: self.sum_metric("second", "export_lag_seconds") < 2, "the lag had ended")

    def check_nfcapd(self, events: list[Json]) -> None:
        expected: set[tuple[object, ...]] = {lease[:4] for lease in list_leases(events)}
        expected |= {(0, event["src_ip"], None, None) for event in events if "alert" in event}
        wait_until(lambda: expected == {
            (int(record["nat_event_id"]), record["src4_addr"], record.get("src4_xlt_ip"),
             record.get("src_xlt_port") and int(record["src_xlt_port"]))
            for record in self.read_nfcapd_records() if "src4_xlt_ip" in record or "proto" in record
        }, "nfcapd had every lease and alert")

    def check_ipfix_stream(self, events: list[Json]) -> None:
        wait_until(lambda: len(set(map(str, self.decode_ipfix()))) == len(events),
                   "the IPFIX stream had every event")
        records = self.decode_ipfix()
        self.assertEqual(set(list_leases(events)), {
            Lease(int(record["cflow.nat_event"]), record["cflow.srcaddr"],
                  record["cflow.post_natsource_ipv4_address"],
                  int(record["cflow.port_range_start"]), int(record["cflow.port_range_end"]),
                  re.sub(" +", " ", record["cflow.observation_time_milliseconds"]))
            for record in records if "cflow.nat_event" in record})
        subscribers = {event["src_ip"] for event in events if "alert" in event}
        for key, value in ("cflow.user_name", USER_NAME), ("cflow.selector_name", "a b"):
            self.assertEqual({record["cflow.srcaddr"] for record in records
                              if record.get(key) == value}, subscribers)

    def test_copied_collector_takes_a_new_id_and_sends_what_a_reload_selects(self) -> None:
        export = f'format = "syslog"\ndestinations = ["tcp://127.0.0.1:{self.tcp_port}"]'
        self.write_config(export + '\nevents = ["alert"]')
        self.start_rsyslog()
        self.start_chain("first")
        self.attach_subscribers()
        events = self.wait_for_archive("first")
        self.wait_for_syslog("tcp", [event for event in events if "alert" in event])
        self.send_signal(SIGKILL, "first")
        os.waitid(os.P_PID, self.pids["first"], os.WEXITED | os.WNOWAIT)
        shutil.copytree(self.directory / "first", self.directory / "second")
        for name in "first", "second":
            self.start_collector(name)

        def read_collector_id(name: str) -> str:
            with suppress(OSError, ValueError):  # The collector is starting a file.
                with max(self.directory.glob(f"{name}/events-*.jsonl")).open() as file:
                    return str(json.loads(file.readline())["collector_id"])
            return ""

        wait_until(lambda: len({read_collector_id("first"), read_collector_id("second")} - {""})
                   == 2, "the collectors had different IDs")
        self.write_config(export)
        self.run_command("reload", "--config", self.config_path)
        self.wait_for_syslog("tcp", events)
        self.wait_for_status(lambda status: not status["problems"], "`status` had no problem")
        self.send_signal(SIGKILL, "second")
        self.wait_for_status(lambda status: "second is down" in str(status["problems"]),
                             "`status` named the stopped collector")

    def test_sender_copies_the_alerts_that_only_its_peer_had_at_a_power_cut(self) -> None:
        self.write_config(f'format = "syslog"\ndestinations = ["tcp://127.0.0.1:{self.tcp_port}"]')
        self.start_rsyslog()
        self.start_chain("first", "second")
        wait_until(lambda: self.sum_metric("first", "export_sender") == 1, "first was the sender")
        self.attach_subscribers()
        self.wait_for_syslog("tcp", self.wait_for_archive("first"))
        self.send_signal(SIGKILL, "rsyslog", "first")
        self.attach_subscribers()
        events = self.wait_for_archive("second")

        stores = [name for name in self.pids if name.startswith("store:")]
        self.pause_processes("instance:0", "instance:1")
        self.send_signal(SIGKILL, "second", *stores)
        for name in stores:
            os.waitid(os.P_PID, self.pids[name], os.WEXITED | os.WNOWAIT)
            self.start_node(name)
        self.start_collector("first")
        self.rsyslog.wait()
        self.start_rsyslog()
        # It could now read the records of the disks, before the next generation has a batch.
        self.wait_for_status(lambda status: all(
            partition["leader"] and partition["generation"] > 0
            for partition in status["partitions"]), "the partitions had restarted")
        time.sleep(3)
        self.send_signal(SIGCONT, "instance:0", "instance:1")
        wait_until(lambda: sum('"session"' in line for line in self.read_syslog("tcp"))
                   == self.subscriber_count, "rsyslog had every session")
        self.start_collector("second")
        self.wait_for_syslog("tcp", events)
        self.assertCountEqual(self.wait_for_archive("first"), events)

    def test_reload_adds_a_destination_and_a_restart_repeats_nothing_confirmed(self) -> None:
        self.write_config(self.format_tls_export("127.0.0.1"))
        self.start_rsyslog()
        self.start_chain("first")
        self.attach_subscribers()
        self.wait_for_log("first", "certificate is refused: IP address mismatch")
        self.assertFalse(self.read_syslog("tls"))

        self.write_config(self.format_tls_export("localhost"))
        self.run_command("reload", "--config", self.config_path)
        self.wait_for_syslog("tls", self.wait_for_archive("first"))
        # Until the confirmation the cursor does not change, and afterwards it follows idle batches.
        (cursor_path,) = self.directory.glob("first/exports/*localhost*[0-9]")
        for _ in range(4):
            cursor = cursor_path.read_bytes()
            wait_until(lambda: cursor_path.read_bytes() != cursor, "the cursor had advanced")
        self.send_signal(SIGKILL, "first")
        self.start_collector("first")
        self.attach_subscribers()
        counts = self.wait_for_syslog("tls", self.wait_for_archive("first"))
        self.assertEqual(set(counts.values()), {1})
