"""etcd starts late, or loses one of its three members."""

import json
from signal import SIGKILL
from urllib.request import ProxyHandler, build_opener

from ..blackbox.chain import Chain
from ..blackbox.fixture import SEED, TIMEOUT_SECONDS
from ..blackbox.record import parse_json_lines
from ..blackbox.traffic import generate_mixed_traffic
from .deployment import DeploymentTest, is_redundant_without


def is_etcd_leader(url: str) -> bool:
    opener = build_opener(ProxyHandler({}))
    with opener.open(f"{url}/v3/maintenance/status", b"{}", TIMEOUT_SECONDS) as response:
        status = json.load(response)
    return bool(status.get("leader") == status["header"]["member_id"])


class EtcdFailureTest(DeploymentTest):
    def write_traffic(self, packet_count: int) -> None:
        self.write_input(Chain(instance_count=1, partition_count=4, has_live_clock=True),
                         generate_mixed_traffic(SEED, packet_count, uses_timers=False))

    def check_collected_events(self) -> None:
        events = self.finish_replay().events
        self.assertTrue(events)
        self.wait_for_events()
        start_event, *collected_events = parse_json_lines(self.run_command("events"))
        self.assertEqual(start_event["event_type"], "cluster_start")
        self.assertCountEqual(map(str, collected_events), map(str, events))

    def test_collector_waits_for_etcd_and_for_init(self) -> None:
        self.write_traffic(2000)
        urls = self.reserve_etcd_urls()
        self.start_command("collector", "collector")
        self.wait_for_log("collector", "cannot find the cluster, and keeps trying: etcd at")
        self.start_etcd(urls)
        self.wait_for_log("collector", "holds no cluster")
        self.initialize_cluster(self.config_path, 4)
        self.start_replay(5000)
        self.check_collected_events()

        # Waiting cannot correct a wrong key.
        self.run_command("keygen", self.directory / "key")
        self.run_command("collector", "--key-file", self.directory / "key", expected_status=2)

    def test_control_plane_survives_a_killed_etcd_leader(self) -> None:
        self.write_traffic(10_000)
        urls = self.reserve_etcd_urls(3)
        self.start_etcd(urls)
        for index in range(3):
            self.wait_for_log(f"etcd-{index}", "ready to serve client requests")
        leader_index = max(range(3), key=lambda index: is_etcd_leader(urls[index]))
        # Every process uses the first endpoint until it fails.
        self.environment["CHAINKEEPER_ETCD"] = ",".join(urls[leader_index:] + urls[:leader_index])
        self.initialize_cluster(self.config_path, 4)
        self.start_replay(2000)
        self.wait_for_status(lambda status: status["partitions"][0].get("packets"),
                             "packets were stamped")
        self.assertIsNone(self.replay.poll(), "the replay ended before the fault")

        # The repair needs a new controller, which the nodes can find only through etcd.
        self.send_signal(SIGKILL, f"etcd-{leader_index}", "controller:0", "store:0")
        self.start_node("controller:1")
        self.start_node("store:3")
        self.start_command("collector", "collector")
        self.wait_for_status(lambda status: is_redundant_without(status, "store:0"),
                             "the replicas of store:0 were replaced")
        status = self.wait_for_status(lambda status: status["failed_etcd_members"],
                                      "the controller missed the member")
        address = urls[leader_index].removeprefix("http://")
        self.assertEqual(status["failed_etcd_members"], [address])
        self.assertIn(f"etcd at {address} does not answer", str(status["problems"]))
        self.check_collected_events()
