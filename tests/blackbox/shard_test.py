"""Several shards for each function, under faults."""

import time
from signal import SIGCONT, SIGKILL

from .chain import Chain
from .fixture import SEED, ClusterTest
from .traffic import generate_mixed_traffic

SHARD_COUNT = 3


class ShardTest(ClusterTest):
    def test_counts_are_exact_while_each_store_node_fails(self) -> None:
        self.start_cluster(Chain(shard_count=SHARD_COUNT), generate_mixed_traffic(SEED, 80_000))
        self.start_replay(5000)
        self.wait_for_egress()
        for name in "store:1", "store:2":
            self.pause_processes(name)
            time.sleep(0.5)
            self.send_signal(SIGCONT, name)
            time.sleep(0.5)
        self.send_signal(SIGKILL, "store:0", "scan_detector:0", "rate_limiter:1")
        self.wait_for_egress()
        self.finish_replay()
        self.wait_for_status(
            lambda status: sum(shard["function"] == "scan_detector"
                               and shard.get("operations", 0) > 0
                               for shard in status["shards"]) == SHARD_COUNT,
            "every shard of the scan detector had executed operations")
