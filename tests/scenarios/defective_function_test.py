"""A function that crashes, hangs or is not deterministic stops only one partition."""

import shutil
from pathlib import Path
from signal import SIGKILL

from ..blackbox.fixture import PROGRAM
from ..blackbox.packets import UDP, Packet, encode_packet, read_capture
from .deployment import DeploymentTest

# The ports of defective_program.cc.
CRASH_PORT, NONDETERMINISTIC_PORT, HANG_PORT, PAUSE_PORT = 9, 13, 17, 18
CONFIG = """cluster.partitions = 2
network.subscriber_prefixes = ["100.64.0.0/10"]
function = [{type = "defective", instances = 2}]
"""
SUBSCRIBERS_BY_PARTITION = ("100.64.0.1", "100.64.0.2")


def make_packet(partition: int, remote_port: int = 4000) -> Packet:
    return Packet(UDP, (SUBSCRIBERS_BY_PARTITION[partition], 5000), ("192.0.2.1", remote_port),
                  payload=b"payload")


class DefectiveFunctionTest(DeploymentTest):
    program = Path(PROGRAM).with_name("chainkeeper_defective")

    def setUp(self) -> None:
        super().setUp()
        self.crash_directory = self.directory / "crashes"
        self.config_path = self.directory / "chain.toml"
        self.config_path.write_text(CONFIG)
        self.start_etcd(self.reserve_etcd_urls())
        self.initialize_cluster(self.config_path, 2, "--crash-dir", self.crash_directory)
        self.start_gateway()
        for packet in map(make_packet, range(2)):
            self.assertEqual(self.forward_packet(packet), packet)

    def wait_for_problem(self, text: str) -> None:
        self.wait_for_status(lambda status: text in str(status["problems"]), f'status had "{text}"')

    def test_nondeterministic_function_halts_only_its_partition(self) -> None:
        self.send_packet(make_packet(0, NONDETERMINISTIC_PORT))
        problem = "partition 0: halted: function defective is not deterministic"
        self.wait_for_problem(problem)
        self.send_packet(make_packet(0))
        self.assertEqual(self.forward_packet(make_packet(1)), make_packet(1))

        # A new leader must not let the batch pass either.
        leader = self.get_status()["partitions"][0]["leader"]
        self.send_signal(SIGKILL, leader)
        self.wait_for_status(lambda status: status["partitions"][0]["leader"] not in (None, leader),
                             "partition 0 had a new leader")
        self.wait_for_problem(problem)
        self.assertEqual(self.forward_packet(make_packet(1)), make_packet(1))
        self.wait_for_status(lambda status: status["partitions"][0].get("lag_packets") == 2,
                             "both packets of partition 0 were stamped and not committed")
        self.run_command("status", expected_status=1)

    def test_crash_directory_has_the_packet_that_crashes_instances(self) -> None:
        self.check_suspension(make_packet(0, CRASH_PORT))

    def test_crash_directory_has_the_packet_that_hangs_instances(self) -> None:
        self.check_suspension(make_packet(0, HANG_PORT))

    def test_new_leader_keeps_the_suspension_of_a_hang(self) -> None:
        self.check_suspension(make_packet(0, HANG_PORT))
        shutil.rmtree(self.crash_directory)
        leader = self.get_status()["partitions"][0]["leader"]
        self.send_signal(SIGKILL, leader)
        # No instance is left, so only the notices of the hung ones can cause another capture.
        self.wait_for_status(lambda _: any(self.crash_directory.glob("partition-0-batch-*.pcap")),
                             "the new leader had saved the batch")

    def test_pause_of_both_instances_is_no_crash(self) -> None:
        self.send_packet(make_packet(0, PAUSE_PORT))
        self.wait_for_status(
            lambda status: [node["state"] for node in status["nodes"]].count("dead") == 2,
            "both instances were silent for the node timeout")
        self.assertNotIn("suspended", str(self.get_status()["problems"]))
        self.assertFalse(self.crash_directory.exists())

    def check_suspension(self, packet: Packet) -> None:
        self.send_packet(packet)
        self.wait_for_problem("partition 0: suspended: 2 instances of defective crashed")
        paths = self.crash_directory.glob("partition-0-batch-*.pcap")
        self.assertEqual([frame.data for path in paths for frame in read_capture(path)],
                         [encode_packet(packet)])
