"""etcd returns with an old copy of its data while no controller runs that could correct it."""

import shutil
import time
from signal import SIGCONT, SIGKILL

from ..blackbox.chain import Chain
from ..blackbox.fixture import wait_until
from ..blackbox.packets import UDP, Packet
from .deployment import DeploymentTest

# Longer than two look-ups of a gateway or a collector.
LOOKUP_SECONDS = 3
NEW_SUBSCRIBER_PACKET = Packet(UDP, ("10.1.0.1", 5000), ("192.0.2.1", 4000), payload=b"new")


class EtcdRollbackTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.urls = self.reserve_etcd_urls()
        self.start_etcd(self.urls)
        self.config_path = Chain(("nat",), partition_count=1,
                                 instance_count=1).write_config(self.directory)
        self.initialize_cluster(self.config_path, 1)
        time.sleep(0.5)  # etcd commits its database every 100 ms.
        self.pause_processes("etcd-0")
        shutil.copytree(self.directory / "etcd-0", self.directory / "etcd-copy")
        self.send_signal(SIGCONT, "etcd-0")
        self.config_path.write_text(self.config_path.read_text().replace(
            "subscriber_prefixes = [", 'subscriber_prefixes = ["10.1.0.0/16", '))

    def restore_etcd(self) -> None:
        self.send_signal(SIGKILL, "controller:0", "etcd-0")
        time.sleep(0.5)
        shutil.rmtree(self.directory / "etcd-0")
        (self.directory / "etcd-copy").rename(self.directory / "etcd-0")
        self.start_etcd(self.urls)
        self.wait_for_log("etcd-0", "ready to serve client requests")
        time.sleep(LOOKUP_SECONDS)

    def check_new_subscriber_is_forwarded(self) -> None:
        self.router.settimeout(20)
        self.assertEqual(self.forward_packet(NEW_SUBSCRIBER_PACKET).payload, b"new")

    def test_running_and_new_gateways_use_the_newest_address_plan(self) -> None:
        self.start_gateway()
        self.run_command("reload", "--config", self.config_path)
        self.check_new_subscriber_is_forwarded()
        self.restore_etcd()
        self.check_new_subscriber_is_forwarded()
        self.gateway.kill()
        self.gateway.wait()
        self.start_gateway()
        self.check_new_subscriber_is_forwarded()

    def test_commands_use_the_newest_configuration(self) -> None:
        self.run_command("reload", "--config", self.config_path)
        self.restore_etcd()
        self.assertEqual(self.run_command("config"), self.config_path.read_text())
        self.run_command("subscriber", "release", NEW_SUBSCRIBER_PACKET.source[0])
        self.run_command("state")
        self.pause_processes("store:0", "store:1", "store:2")
        self.run_command("config", expected_status=1)

    def test_gateway_ignores_an_earlier_cluster_of_which_one_node_is_left(self) -> None:
        self.pause_processes("store:0")
        leftover_pid = self.pids.pop("store:0")
        self.send_signal(SIGKILL, *self.pids)
        time.sleep(0.5)
        shutil.rmtree(self.directory / "etcd-0")
        shutil.rmtree(self.cluster_directory / "data")
        self.start_etcd(self.urls)
        self.initialize_cluster(self.config_path, 1)
        self.start_gateway()
        self.pids["leftover"] = leftover_pid
        self.send_signal(SIGCONT, "leftover")
        self.restore_etcd()
        self.check_new_subscriber_is_forwarded()

    def test_gateway_and_collector_ignore_an_earlier_cluster(self) -> None:
        self.send_signal(SIGKILL, *self.pids)
        time.sleep(0.5)
        shutil.rmtree(self.directory / "etcd-0")
        shutil.rmtree(self.cluster_directory / "data")
        self.start_etcd(self.urls)
        self.initialize_cluster(self.config_path, 1)
        events_directory = self.directory / "events"
        collector = self.start_command("collector", "collector", "--events-dir", events_directory)
        wait_until(events_directory.exists, "the collector found the cluster")
        self.start_gateway()
        self.restore_etcd()
        self.assertIsNone(collector.poll())
        self.check_new_subscriber_is_forwarded()
