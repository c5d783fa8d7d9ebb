"""`backup`, and the restore of a set into other instance and partition counts.

The client records each translation itself, and every look-up must agree with that record.
"""

import json
import shutil
import subprocess
import time
from collections import Counter
from signal import SIGCONT, SIGKILL, SIGTERM
from socket import SOCK_DGRAM, socket

from ..blackbox.chain import DEFAULT_PLAN_RANGE, format_address
from ..blackbox.fixture import TIMEOUT_SECONDS, Argument, read_pids, wait_until
from ..blackbox.packets import UDP, Endpoint, Packet, decode_packet
from ..blackbox.record import Json, parse_json_lines
from ..blackbox.router import INSIDE_HEADER
from .access_network import SECRET, START, encode_attributes
from .port_record import MAX_CLOCK_OFFSET_SECONDS, UNKNOWN, PortRecordTest, Translation

SERVER = ("192.0.2.1", 4000)
REUSE_DELAY_SECONDS = 4

# The pool has 16 blocks, and no flow expires.
CONFIG = """cluster.partitions = {partition_count}
network.subscriber_prefixes = ["100.64.0.0/10"]
[[function]]
type = "nat"
instances = {nat_instance_count}
public_prefixes = ["198.18.0.0/29"]
port_block_size = 32256
block_reuse_delay = "{reuse_delay_seconds}s"
{quarantine_setting}
udp_timeout = "3600s"
[[function]]
type = "scan_detector"
instances = 1
[[function]]
type = "rate_limiter"
instances = 1
rate = "1Gbit/s"
[[function.plan]]
name = "gold"
rate = "2Gbit/s"
"""


def get_subscriber(index: int) -> str:
    return format_address(DEFAULT_PLAN_RANGE, index)


class SavedSetTest(PortRecordTest):
    def setUp(self) -> None:
        super().setUp()
        self.backup_directory = self.directory / "backup"
        self.events_directory = self.cluster_directory / "events"
        self.addCleanup(self.run_command, "down", "--discard-state")

    def write_config(self, partition_count: int = 2, nat_instance_count: int = 1,
                     reuse_delay_seconds: int = REUSE_DELAY_SECONDS,
                     has_quarantine: bool = True) -> None:
        self.config_path.write_text(CONFIG.format(
            partition_count=partition_count, nat_instance_count=nat_instance_count,
            reuse_delay_seconds=reuse_delay_seconds,
            quarantine_setting="" if has_quarantine else 'restore_quarantine = "0s"'))

    def run_for_errors(self, *arguments: Argument, expected_status: int = 0) -> str:
        process = subprocess.run([self.program, *map(str, arguments)], env=self.environment,
                                 text=True, capture_output=True, check=False)
        self.assertEqual(process.returncode, expected_status, process.stderr)
        return process.stderr

    def start_local_cluster(self, *flags: str) -> str:
        errors = self.run_for_errors("up", "--config", self.config_path, *flags)
        self.pids.update(read_pids(self.cluster_directory))
        return errors

    def write_backup(self) -> str:
        output = self.run_command("backup", "--json", "--state-dir", self.backup_directory)
        return str(json.loads(output)["set"])

    def replace_state_by_backup(self) -> None:
        self.run_command("down", "--discard-state")
        shutil.copytree(self.backup_directory, self.cluster_directory / "state", dirs_exist_ok=True)

    def try_translation(self, index: int, port: int = 5000) -> Endpoint | None:
        """Records the public endpoint, unless the packet is refused or gets no answer in time."""
        subscriber, send_seconds = get_subscriber(index), time.time()
        payload = json.dumps([subscriber, send_seconds]).encode()
        self.router.settimeout(0.2)
        self.send_packet(Packet(UDP, (subscriber, port), SERVER, payload=payload))
        try:
            while True:
                data = self.router.recv(65536)[len(INSIDE_HEADER):]
                self.record_packet(data)
                if decode_packet(data).protocol != UDP:
                    return None
                if self.translations[-1].send_seconds == send_seconds:
                    return self.translations[-1].endpoint
        except TimeoutError:
            return None

    def wait_for_translation(self, index: int) -> Endpoint:
        wait_until(lambda: self.try_translation(index), f"subscriber {index} had a port")
        return self.translations[-1].endpoint

    def check_block_holders(self, delay_seconds: float) -> None:
        """A block must rest for `delay_seconds` between the packets of two subscribers."""
        last_uses: dict[tuple[str, int], Translation] = {}
        for translation in self.translations:
            block = translation.endpoint[0], (translation.endpoint[1] - 1024) // 32256
            previous = last_uses.get(block)
            if previous and previous.subscriber != translation.subscriber:
                self.assertGreaterEqual(translation.receive_seconds - previous.send_seconds,
                                        delay_seconds, (previous, translation))
            last_uses[block] = translation

    def check_recorded_lookups(self) -> None:
        """Looks up the first packet of each lease in each cluster. No lease ends by itself."""
        self.wait_for_events()
        counts: Counter[str] = Counter()
        first_uses = {(translation.subscriber, translation.endpoint,
                       sum(end < translation.receive_seconds for _, end in self.stops)): translation
                      for translation in reversed(self.translations)}
        for translation in first_uses.values():
            seconds = translation.receive_seconds + 2 * MAX_CLOCK_OFFSET_SECONDS
            holder = self.look_up_holder([self.events_directory], translation.endpoint, seconds)[0]
            self.assertIn(holder, (translation.subscriber, UNKNOWN), translation)
            counts["right" if holder != UNKNOWN else UNKNOWN] += 1
        self.assertGreater(counts["right"], 4 * counts[UNKNOWN])
        for start, end in self.stops:
            self.assertEqual(self.look_up_holder(
                [self.events_directory], self.translations[0].endpoint, (start + end) / 2)[0],
                UNKNOWN)

    def list_rows(self, table: str) -> dict[str, Json]:
        rows = parse_json_lines(self.run_command("state", "--json", f"--table={table}"))
        return {row["key"]: row["value"] for row in rows}


class BackupTest(SavedSetTest):
    def test_directory_belongs_to_the_descendants_of_its_cluster(self) -> None:
        self.write_config()
        self.start_local_cluster()
        first_set = self.write_backup()
        for _ in range(2):
            self.run_command("down")
            self.start_local_cluster()
        self.assertNotEqual(self.write_backup(), first_set)
        self.run_command("down", "--discard-state")
        self.start_local_cluster()
        self.assertIn("of another cluster", self.run_for_errors(
            "backup", "--state-dir", self.backup_directory, expected_status=2))

    def test_groups_are_read_while_the_controller_hangs(self) -> None:
        self.write_config()
        self.start_local_cluster()
        # The backup then waits for a commit, after it has read the shards.
        self.pause_processes("nat:0")
        backup = self.start_command("backup", "backup", "--state-dir", self.backup_directory)
        wait_until(lambda: any(self.backup_directory.glob("*shard*")), "a shard was read")
        self.pause_processes("controller")
        self.wait_for_log("backup", "still trying")
        self.send_signal(SIGCONT, "nat:0")
        wait_until(lambda: any(self.backup_directory.glob("*partition-1*"))
                   or backup.poll() is not None, "the last partition was read")
        self.assertIsNone(backup.poll())
        self.send_signal(SIGCONT, "controller")
        self.assertEqual(backup.wait(), 0)

    def test_recent_backup_continues_its_flows_and_starts_no_lease(self) -> None:
        self.write_config(reuse_delay_seconds=3600)
        self.start_local_cluster()
        self.start_gateway()
        endpoints = [self.wait_for_translation(index) for index in range(4)]
        self.run_command("block", "203.0.113.9")
        self.write_backup()
        self.wait_for_translation(4)
        self.replace_state_by_backup()
        self.assertIn("it is a backup",
                      self.run_for_errors("up", "--config", self.config_path, expected_status=2))

        self.start_local_cluster("--accept-outdated-state")
        self.assertEqual([self.wait_for_translation(index) for index in range(4)], endpoints)
        self.assertIn("203.0.113.9", self.list_rows("blocks"))
        self.assertIsNone(self.try_translation(5))
        self.wait_for_status(lambda status: "restore_quarantine" in str(status["drops"]),
                             "the NAT refused the new subscriber")
        self.write_config(reuse_delay_seconds=3600, has_quarantine=False)
        self.run_command("reload", "--config", self.config_path)
        self.wait_for_translation(5)

    def restore_old_backup(self, has_quarantine: bool) -> None:
        self.write_config(partition_count=1, has_quarantine=has_quarantine)
        self.start_local_cluster()
        self.start_gateway()
        for index in range(8):
            self.wait_for_translation(index)
        self.write_backup()
        # Each block goes to a subscriber that the backup does not know.
        for index in range(8):
            self.run_command("subscriber", "release", get_subscriber(index))
        for index in range(100, 116):
            self.wait_for_translation(index)
        self.wait_for_events()
        for index in range(100, 116):
            self.wait_for_translation(index)
        self.replace_state_by_backup()
        stop_seconds = time.time()
        self.assertIn("without their rest", self.start_local_cluster("--accept-outdated-state"))
        self.stops.append((stop_seconds, stop_seconds + 0.01))

        for indexes in zip(range(8), range(200, 208)):
            wait_until(lambda: all([self.try_translation(index) for index in indexes]),
                       f"subscribers {indexes} had ports")

    def test_no_block_has_two_holders_after_an_old_backup(self) -> None:
        self.restore_old_backup(has_quarantine=True)
        self.check_block_holders(REUSE_DELAY_SECONDS)
        self.check_recorded_lookups()

    def test_lookups_stay_right_without_a_quarantine(self) -> None:
        self.restore_old_backup(has_quarantine=False)
        self.check_recorded_lookups()

    def test_chain_file_of_the_restore_can_add_the_quarantine(self) -> None:
        self.write_config(reuse_delay_seconds=3600, has_quarantine=False)
        self.start_local_cluster()
        self.write_backup()
        self.replace_state_by_backup()
        self.write_config(reuse_delay_seconds=3600)
        self.start_local_cluster("--accept-outdated-state")
        self.run_command("reload", "--config", self.config_path)  # Waits for the restore's own.
        self.start_gateway()
        wait_until(lambda: self.try_translation(0) is None
                   and "restore_quarantine" in str(self.get_status()["drops"]),
                   "the NAT refused the subscriber")
        self.assertEqual(self.translations, [])

    def test_backups_lose_no_packet_during_a_move_a_failover_and_a_reload(self) -> None:
        self.write_config(partition_count=4, nat_instance_count=2, reuse_delay_seconds=3600)
        self.start_local_cluster()
        self.start_gateway()
        endpoints = [self.wait_for_translation(index) for index in range(3)]
        arguments: list[Argument] = ["backup", "--state-dir", self.backup_directory]
        packet = Packet(UDP, (get_subscriber(0), 5000), SERVER)
        self.router.settimeout(TIMEOUT_SECONDS)
        self.config_path.write_text(self.config_path.read_text().replace("2Gbit", "3Gbit"))
        changes: list[list[Argument]] = [["move", "nat", "--fraction=1"],
                                         ["reload", "--config", self.config_path], []]
        for change in changes:
            backup = self.start_command("backup", *arguments)
            if change:
                other = self.start_command("change", *change)
            else:
                self.send_signal(SIGKILL, "store:0")
            while backup.poll() is None:
                self.assertEqual(self.forward_packet(packet).source, endpoints[0])
            self.assertEqual(other.wait(), 0, (self.directory / "change.log").read_text())
            log = (self.directory / "backup.log").read_text()
            self.assertTrue(backup.returncode == 0 or (
                "reload" in change and "a `reload` ran at the same time" in log), log)
        self.replace_state_by_backup()
        self.start_local_cluster("--accept-outdated-state")
        self.assertEqual([self.wait_for_translation(index) for index in range(3)], endpoints)

    def test_failed_backups_keep_the_previous_one(self) -> None:
        self.write_config()
        self.start_local_cluster()
        self.run_command("block", "203.0.113.9")
        set_id = self.write_backup()

        def read_files() -> dict[str, bytes]:
            return {path.name: path.read_bytes() for path in self.backup_directory.iterdir()}

        files = read_files()
        self.run_command("unblock", "203.0.113.9")
        arguments: list[Argument] = ["backup", "--state-dir", self.backup_directory]
        # Without an instance the partitions commit nothing, so a backup stops after its shards.
        self.pause_processes("nat:0")
        self.assertIn("timed out", self.run_for_errors(*arguments, "--timeout=2s",
                                                       expected_status=1))
        self.assertEqual(read_files(), files)
        for signal_number in SIGTERM, SIGKILL:
            backup = self.start_command("backup", *arguments)
            wait_until(lambda: len(list(self.backup_directory.iterdir())) >= len(files) + 3,
                       "the shards were written")
            backup.send_signal(signal_number)
            self.assertNotEqual(backup.wait(), 0)
            self.assertEqual(read_files() == files, signal_number == SIGTERM)
        self.send_signal(SIGCONT, "nat:0")
        self.run_command("save")
        self.assertIn("paused", self.run_for_errors(*arguments, expected_status=2))

        self.replace_state_by_backup()
        self.start_local_cluster("--accept-outdated-state")
        self.assertIn("203.0.113.9", self.list_rows("blocks"))
        self.assertNotEqual(self.write_backup(), set_id)
        self.assertEqual(len(read_files()), len(files))


class RepartitionTest(SavedSetTest):
    def start_sessions(self, count: int) -> None:
        secret_path, address = self.directory / "secret", self.reserve_udp_address()
        secret_path.touch(mode=0o600)
        secret_path.write_bytes(SECRET)
        listener = self.start_command("radius", "radius", "--listen={}:{}".format(*address),
                                      "--secret-file", secret_path)
        self.wait_for_log("radius", "listening on")
        with socket(type=SOCK_DGRAM) as client:
            client.settimeout(TIMEOUT_SECONDS)
            for index in range(count):
                name, imsi = b"user-%d" % index, b"%015d" % index
                client.sendto(encode_attributes(
                    [(40, START.to_bytes(4)), (44, name), (1, name), (11, b"gold"), (41, bytes(4)),
                     (26, (10415).to_bytes(4) + bytes((1, 17)) + imsi),
                     (8, bytes(map(int, get_subscriber(index).split("."))))], index), address)
                client.recv(4096)
        listener.kill()

    def test_identities_plans_and_blocks_follow_their_subscribers(self) -> None:
        self.write_config(partition_count=2)
        self.start_local_cluster()
        self.start_gateway()
        self.start_sessions(12)
        blocked = {"203.0.113.9", get_subscriber(10), get_subscriber(11)}
        for address in blocked:
            self.run_command("block", address)
        sessions, plans = self.list_rows("sessions"), self.list_rows("assigned_plans")
        self.assertEqual((len(sessions), len(plans)), (12, 12))
        for partition_count in 3, 1:
            for index in range(6):
                self.wait_for_translation(index)
            self.wait_for_events()
            self.run_command("down")
            self.stops.append((time.time(), time.time() + 0.01))
            self.write_config(partition_count=partition_count)
            self.assertIn("all connections restart", self.start_local_cluster())
            self.assertEqual(len(self.get_status()["partitions"]), partition_count)
            self.assertEqual(self.list_rows("sessions"), sessions)
            self.assertEqual(self.list_rows("assigned_plans"), plans)
            wait_until(lambda: self.list_rows("blocks").keys() == blocked, "the blocks returned")
            # A release finds a row only in its subscriber's partition.
            released = get_subscriber(6 + partition_count)
            self.run_command("subscriber", "release", released)
            del sessions[released], plans[released]
            self.assertEqual(self.list_rows("sessions"), sessions)
            self.assertEqual(self.list_rows("assigned_plans"), plans)
        # These need the resting blocks too.
        for index in range(100, 115):
            self.wait_for_translation(index)
        self.assertIsNone(self.try_translation(10))
        self.check_block_holders(REUSE_DELAY_SECONDS)
        self.check_recorded_lookups()
        for index in range(6):
            holdings = parse_json_lines(self.run_command(
                "events", "--json", f"--imsi={index:015}", expected_status=(0, 3)))
            self.assertEqual({holding["subscriber_ip"] for holding in holdings},
                             {get_subscriber(index)})
            self.assertEqual({holding.get("public_ip") for holding in holdings} - {None},
                             {translation.endpoint[0] for translation in self.translations
                              if translation.subscriber == get_subscriber(index)})


class InstanceCountTest(SavedSetTest):
    def restart_and_count_instances(self) -> list[int]:
        self.run_command("down")
        self.start_local_cluster()
        return [function["instances"] for function in self.get_status()["functions"]]

    def test_counts_return_unless_the_chain_file_changes_them(self) -> None:
        self.write_config()
        self.start_local_cluster()
        self.run_command("scale", "nat", 3)
        self.run_command("scale", "rate_limiter", 2)
        self.assertEqual(self.restart_and_count_instances(), [3, 1, 2])
        self.write_config(nat_instance_count=2)
        self.assertEqual(self.restart_and_count_instances(), [2, 1, 2])

    def test_counts_of_all_instances_return_on_hosts_without_a_collector(self) -> None:
        self.write_config()
        for index, flags in enumerate((["--all-instances"],
                                       ["--state-dir", str(self.backup_directory)])):
            shutil.rmtree(self.directory / "etcd-0", ignore_errors=True)
            self.start_etcd(self.reserve_etcd_urls())
            self.start_nodes(6)
            self.run_command("init", "--config", self.config_path, *flags)
            self.assertEqual([function["instances"] for function in self.get_status()["functions"]],
                             [2, 2, 2])
            if index == 0:
                time.sleep(1)  # The partitions log progress records, which are not events.
                self.run_command("save", "--state-dir", self.backup_directory, "--timeout=30s")
            self.send_signal(SIGKILL, *self.pids)


class SavedGatewayTest(SavedSetTest):
    def test_restored_cluster_waits_for_a_gateway_that_starts_late(self) -> None:
        self.write_config(reuse_delay_seconds=0)
        self.start_local_cluster()
        self.start_gateway("--name=late")
        self.wait_for_translation(0)
        self.wait_for_events()
        self.gateway.kill()
        for partition_count, uses_backup in (2, False), (2, True), (3, False):
            if uses_backup:
                self.write_backup()
                self.replace_state_by_backup()
            else:
                self.run_command("down")
            self.write_config(partition_count=partition_count, reuse_delay_seconds=0)
            self.start_local_cluster("--accept-outdated-state")
            self.wait_for_status(lambda status: "late is silent" in str(status["problems"]),
                                 "the partitions waited for the gateway")
        self.start_gateway("--name=late")
        self.wait_for_translation(0)
        self.wait_for_status(lambda status: status["health"] == "healthy", "the gateway returned")
