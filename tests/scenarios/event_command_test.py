"""The exit status and the wait of `events --public-ip`, and collectors around a planned stop."""

import json
import subprocess
import time
from datetime import UTC, datetime

from ..blackbox.fixture import TIMEOUT_SECONDS, read_pids
from ..blackbox.packets import UDP, Packet
from .deployment import DeploymentTest

SUBSCRIBER = "100.64.0.7"
CONFIG = """cluster.partitions = 1
network.subscriber_prefixes = ["100.64.0.0/10"]
[[function]]
type = "nat"
public_prefixes = ["198.18.0.1/32"]
"""


class EventCommandTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.config_path = self.directory / "chain.toml"
        self.config_path.write_text(CONFIG)
        self.events_directory = self.cluster_directory / "events"

    def start_lease(self) -> None:
        self.run_command("up", "--config", self.config_path)
        self.addCleanup(self.run_command, "down", "--discard-state", expected_status=None)
        self.pids = read_pids(self.cluster_directory)
        self.start_gateway()
        self.endpoint = self.forward_packet(
            Packet(UDP, (SUBSCRIBER, 5000), ("192.0.2.1", 4000))).source
        self.assertEqual(self.look_up_holder(time.time()), (0, [SUBSCRIBER]))

    def make_arguments(self, seconds: float) -> list[str]:
        return [str(self.program), "events", "--json", f"--events-dir={self.events_directory}",
                f"--public-ip={self.endpoint[0]}", f"--port={self.endpoint[1]}",
                f"--at={datetime.fromtimestamp(seconds, UTC).isoformat()}"]

    def look_up_holder(self, seconds: float) -> tuple[int, list[str]]:
        """Waits until the collector has written the events up to `seconds`."""
        deadline = time.monotonic() + TIMEOUT_SECONDS / 2
        while True:
            process = subprocess.run(self.make_arguments(seconds), text=True, capture_output=True,
                                     check=False)
            if process.returncode != 3 or time.monotonic() > deadline:
                return process.returncode, [json.loads(line)["subscriber_ip"]
                                            for line in process.stdout.splitlines()]

    def test_error_is_no_proof_that_nobody_had_the_port(self) -> None:
        self.start_lease()
        seconds = time.time()
        self.assertEqual(self.look_up_holder(seconds), (0, [SUBSCRIBER]))
        self.run_command("down")
        with open("/dev/full", "wb") as full_device:
            self.assertEqual(subprocess.call(self.make_arguments(seconds), stdout=full_device), 3)
        (self.events_directory / "events-00000002.jsonl").symlink_to("events-00000002.jsonl")
        self.assertEqual(subprocess.call(self.make_arguments(seconds)), 3)

    def test_lookup_of_the_near_future_waits_three_seconds(self) -> None:
        self.endpoint = ("198.18.0.1", 1024)
        self.events_directory.mkdir(parents=True)
        start_seconds = time.monotonic()
        self.assertEqual(subprocess.call(self.make_arguments(time.time() + 2.9)), 3)
        self.assertLess(time.monotonic() - start_seconds, 5.8)

    def test_nat_cannot_be_renamed_and_keeps_its_leases(self) -> None:
        self.start_lease()
        self.config_path.write_text(f'{CONFIG}name = "cgnat"\n')
        self.run_command("reload", "--config", self.config_path, expected_status=2)
        self.assertEqual(self.look_up_holder(time.time() + 1), (0, [SUBSCRIBER]))

    def test_each_collector_has_its_own_metrics_target(self) -> None:
        self.reserve_etcd_urls()
        targets = self.directory / "targets"
        for name in "first", "second":
            self.start_command(name, "collector", "--metrics-dir", targets)
            self.wait_for_log(name, "cannot find the cluster")
        self.assertEqual(len(list(targets.glob("*.json"))), 2)

    def test_second_collector_exits_when_the_cluster_is_replaced(self) -> None:
        self.start_lease()
        standby = self.start_command("standby", "collector", "--events-dir",
                                     self.directory / "standby")
        self.wait_for_log("standby", "collecting")
        self.run_command("down")
        self.run_command("up", "--config", self.config_path)
        self.assertEqual(standby.wait(TIMEOUT_SECONDS / 2), 1)
        self.wait_for_log("standby", "another cluster")
