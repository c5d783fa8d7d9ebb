"""Faults of each replica of a group, under load.

A leader replicates at once only to a quorum. With 16 partitions, each of three store nodes leads
some groups, is in the quorum of others, and is the deferred follower of the rest. Which follower is
deferred depends on random node IDs, so the tests try both followers of a leader.
"""

import time
from itertools import permutations
from signal import SIGCONT, SIGKILL

from .chain import Chain
from .fixture import SEED, ClusterTest
from .traffic import generate_mixed_traffic

STORES = ("store:0", "store:1", "store:2")
PACKETS_PER_SECOND = 5000


class ReplicaTest(ClusterTest):
    def start_traffic(self, packet_count: int, replica_count: int = 3) -> None:
        self.start_cluster(Chain(replica_count=replica_count),
                           generate_mixed_traffic(SEED, packet_count))
        self.start_replay(PACKETS_PER_SECOND)
        self.wait_for_egress()

    def finish_traffic(self) -> None:
        self.wait_for_egress()
        self.finish_replay()
        self.wait_for_status(
            lambda status: any(node.get("leader_failovers") for node in status["nodes"]),
            "a leader had failed over")

    def test_pause_of_each_replica_and_of_each_pair(self) -> None:
        self.start_traffic(100_000)
        # The pauses are shorter and longer than the failure timeout of 50 ms.
        for seconds in 0.005, 0.03, 0.3:
            for name in STORES:
                self.pause_processes(name)
                time.sleep(seconds)
                self.send_signal(SIGCONT, name)
                time.sleep(0.3)
        # The node that returns first lacks entries, and its only peer may have been deferred.
        for first, second in permutations(STORES, 2):
            self.pause_processes(first)
            time.sleep(0.1)
            self.pause_processes(second)
            self.send_signal(SIGCONT, first)
            time.sleep(0.5)
            self.send_signal(SIGCONT, second)
            time.sleep(0.3)
        self.finish_traffic()

    def test_leader_dies_while_first_follower_lags(self) -> None:
        self.kill_leader_during_pause("store:1")

    def test_leader_dies_while_second_follower_lags(self) -> None:
        self.kill_leader_during_pause("store:2")

    def kill_leader_during_pause(self, follower: str) -> None:
        self.start_traffic(40_000)
        self.pause_processes(follower)
        time.sleep(0.02)
        self.send_signal(SIGKILL, "store:0")
        self.send_signal(SIGCONT, follower)
        self.finish_traffic()

    def test_two_of_five_replicas_die_within_milliseconds(self) -> None:
        self.start_traffic(40_000, replica_count=5)
        self.send_signal(SIGKILL, "store:1")
        time.sleep(0.005)
        self.send_signal(SIGKILL, "store:0")
        self.finish_traffic()
