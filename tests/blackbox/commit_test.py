"""P1: a leader that its edge and instances can reach, but not its followers, releases nothing."""

import time
from signal import SIGCONT, SIGKILL

from .chain import ALL_FUNCTIONS, Chain
from .checks import find_violations
from .fixture import SEED, ClusterTest
from .record import Json, parse_json_lines
from .traffic import generate_mixed_traffic

STORES = ("slow:0", "slow:1", "slow:2")
PACKETS_PER_SECOND = 4000
CUT_SECONDS = 2


def get_processed_count(status: Json, name: str) -> int:
    return sum(node["packets"] for node in status["nodes"] if node["name"] == name)


class CommitTest(ClusterTest):
    def start_partition(self, functions: tuple[str, ...] = ALL_FUNCTIONS) -> None:
        self.start_cluster(Chain(functions, partition_count=1, instance_count=1),
                           generate_mixed_traffic(SEED, 30_000))
        # With the default timeouts the leader steps down within 50 ms, which would hide an early
        # release. These nodes suspect nobody during the test.
        for name in STORES:
            self.start_store(name, "--failure-timeout", "60s", "--stall-timeout", "60s")
        self.run_command("drain", "store:0", "store:1", "store:2")
        status = self.wait_for_status(lambda status: status["converged"] and status["redundant"],
                                      "the new store nodes had every replica")
        self.leader = status["partitions"][0]["leader"]
        self.followers = [name for name in STORES if name != self.leader]

    def test_releases_no_processed_batch_without_a_majority(self) -> None:
        self.start_partition()
        # The last function is paused, so batches are stamped and none can commit.
        self.pause_processes("ids:0")
        self.start_replay(PACKETS_PER_SECOND, "--no-record")
        self.wait_for_status(lambda status: get_processed_count(status, "rate_limiter:0") > 0,
                             "a batch reached the last function")
        self.pause_processes(*self.followers)
        self.send_signal(SIGCONT, "ids:0")
        self.wait_for_status(lambda status: get_processed_count(status, "ids:0") > 0,
                             "the leader had the results of every function")
        time.sleep(CUT_SECONDS)
        self.interrupt_replay()

        self.assertGreater(self.read_summary()["packets"]["stamped"], 0)
        record = self.read_record()
        self.assertEqual(record.egress, [])
        self.assertEqual({row.verdict.verdict for row in record.rows} & {"forward", "drop"}, set())

    def test_followers_have_the_state_of_every_released_packet(self) -> None:
        self.start_partition()
        self.start_replay(PACKETS_PER_SECOND, "--no-record")
        self.cut_off_and_kill_leader()
        # Without the edge, no resend can restore what the leader alone had.
        self.interrupt_replay()
        self.send_signal(SIGCONT, *self.followers)

        record = self.read_record()
        record.state = parse_json_lines(self.run_command("state", "--json"))
        self.assertGreater(len(record.egress), 0)
        self.assertEqual(find_violations(record, only_promise="P1"), [])

    def test_egress_stops_during_the_cut_and_resumes_without_loss(self) -> None:
        # A shard whose leader is paused would stop egress by itself, so this chain has none.
        self.start_partition(("ids",))
        self.start_replay(PACKETS_PER_SECOND)
        self.cut_off_and_kill_leader()
        self.send_signal(SIGCONT, *self.followers)

        times = sorted(row.input_index / PACKETS_PER_SECOND + row.latency_us / 1e6
                       for row in self.finish_replay().rows if row.latency_us >= 0)
        longest_gap_seconds = max(later - earlier for earlier, later in zip(times, times[1:]))
        self.assertGreater(longest_gap_seconds, CUT_SECONDS)

    def cut_off_and_kill_leader(self) -> None:
        self.wait_for_egress()
        self.wait_for_egress()
        self.pause_processes(*self.followers)
        # The extra time is for the batches that had committed before the cut.
        time.sleep(CUT_SECONDS + 0.5)
        self.send_signal(SIGKILL, self.leader)
