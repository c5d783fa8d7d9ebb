"""What `recover` keeps, from each of the three replicas. replica_test.py explains their roles."""

import time
from collections import Counter
from dataclasses import replace
from itertools import pairwise
from math import inf
from signal import SIGKILL

from .chain import Chain
from .checks import Checker
from .fixture import SEED, ClusterTest
from .models import FORWARD, UNSENT, get_flow
from .packets import decode_packet
from .record import Record, Row, parse_json_lines
from .traffic import generate_mixed_traffic

PACKETS_PER_SECOND = 5000
OUTAGE_SECONDS = 2  # At least.


def get_outcome_seconds(row: Row) -> float:
    return row.input_index / PACKETS_PER_SECOND + row.latency_us / 1e6


def find_recovered_outcome_seconds(record: Record) -> float:
    """Returns the time of the first outcome that follows a lost packet of its partition."""
    lost_indexes = {row.partition: row.input_index for row in record.rows
                    if row.verdict.verdict == "lost"}
    return min((get_outcome_seconds(row) for row in record.rows if row.verdict != UNSENT
                and row.input_index > lost_indexes.get(row.partition, inf)), default=inf)


def count_by_bucket(record: Record, rows: list[Row]) -> Counter[str]:
    flows = (get_flow(decode_packet(record.inputs[row.input_index].data)) for row in rows)
    return Counter(f"{flow.local[0]} {'outbound' if is_outbound else 'inbound'}"
                   for flow, is_outbound in flows)


class RecoverTest(ClusterTest):
    def test_idle_cluster_loses_nothing_from_any_survivor(self) -> None:
        self.start_cluster(Chain(), generate_mixed_traffic(SEED, 20_000))
        self.start_replay(20_000)
        self.finish_replay()
        expected = sorted(self.run_command("state", "--json").splitlines())
        self.assertGreater(len(expected), 1000)
        names = ["store:0", "store:1", "store:2"]
        for index in range(len(names)):
            time.sleep(1)  # Far longer than a follower is deferred.
            survivor = names[index]
            self.recover_without(*(name for name in names if name != survivor))
            names = [name if name == survivor else f"{name}+" for name in names]
            self.assertEqual(sorted(self.run_command("state", "--json").splitlines()), expected)

    def test_first_replica_survives_under_load(self) -> None:
        self.check_recovery_under_load("store:1", "store:2")

    def test_second_replica_survives_under_load(self) -> None:
        self.check_recovery_under_load("store:2", "store:0")

    def test_third_replica_survives_under_load(self) -> None:
        self.check_recovery_under_load("store:0", "store:1")

    def check_events_are_unique(self) -> None:
        counts = Counter(self.run_command("events", "--type", "nat_block").splitlines())
        self.assertEqual(set(counts.values()), {1})

    def recover_without(self, *names: str) -> None:
        """Kills the store nodes 5 ms apart, and replaces each NAME with NAME+."""
        for name in names:
            self.send_signal(SIGKILL, name)
            time.sleep(0.005)
        time.sleep(OUTAGE_SECONDS)
        for name in names:
            self.start_store(f"{name}+")
        self.wait_for_status(
            lambda status: all(group["health"] == "lost"
                               for group in status["partitions"] + status["shards"]),
            "every group was lost")
        self.run_command("recover", "--accept-data-loss")
        self.wait_for_status(lambda status: status["converged"] and status["redundant"],
                             "every group had three replicas")

    def check_recovery_under_load(self, *killed_names: str) -> None:
        chain = Chain()
        self.start_cluster(chain, generate_mixed_traffic(SEED, 40_000))
        self.start_replay(PACKETS_PER_SECOND, "--no-record")
        self.wait_for_egress()
        self.recover_without(*killed_names)
        record = self.finish_replay_across_recovery()
        record.state = parse_json_lines(self.run_command("state", "--json"))
        self.assertEqual(list(Checker(record).check_delivery()), [])
        self.assertEqual(len({frame.data for frame in record.egress}), len(record.egress))

        kept_rows = self.list_kept_rows(record, self.read_first_lost_sequences())
        self.check_events_are_unique()
        checker = Checker(replace(record, rows=kept_rows))
        self.assertEqual([*checker.check_released_mappings(),
                          *checker.check_stable_translations()], [])
        # A packet without an outcome may have been stamped on the survivor, and then counts too.
        min_counts = count_by_bucket(record, [row for row in kept_rows if row.verdict == FORWARD])
        max_counts = min_counts + count_by_bucket(
            record, [row for row in record.rows if row.verdict.verdict == "lost"])
        for key in max_counts.keys() | checker.buckets.keys():
            self.assertIn(checker.buckets.get(key, {}).get("passed_packets", 0),
                          range(min_counts[key], max_counts[key] + 1), key)

    def read_first_lost_sequences(self) -> dict[int, int]:
        self.wait_for_events()
        events = parse_json_lines(self.run_command("events", "--type", "partition_recovered"))
        self.assertCountEqual([event["partition"] for event in events],
                              range(self.chain.partition_count))
        return {event["partition"]: event["sequence"] for event in events}

    def list_kept_rows(self, record: Record, first_lost_sequences: dict[int, int]) -> list[Row]:
        """Returns the rows with an outcome, except those of the batches that were lost."""
        rows = [row for row in record.rows if row.verdict.verdict not in (UNSENT.verdict, "lost")]
        # On an overloaded machine, the egress can pause for longer while the replay catches up.
        recovered_seconds = find_recovered_outcome_seconds(record)
        times = sorted(seconds for seconds in map(get_outcome_seconds, rows)
                       if seconds <= recovered_seconds)
        stop_seconds, restart_seconds = max(pairwise(times), key=lambda pair: pair[1] - pair[0])
        self.assertGreater(restart_seconds - stop_seconds, OUTAGE_SECONDS)
        kept_rows = [row for row in rows if get_outcome_seconds(row) >= restart_seconds
                     or row.sequence < first_lost_sequences[row.partition]]
        print(f"\n`recover` lost the state of {len(rows) - len(kept_rows)} packets that had an "
              f"outcome, and {sum(row.verdict.verdict == 'lost' for row in record.rows)} packets "
              "in flight.")
        return kept_rows
