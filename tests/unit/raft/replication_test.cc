#include <gtest/gtest.h>

#include "unit/raft/raft_cluster.h"

namespace chainkeeper {
namespace {

// Records the append requests to replica 2.
class RaftReplicationTest : public testing::Test {
 protected:
  RaftReplicationTest() {
    cluster.wait_for_leader();
    cluster.run_for(10ms);
    cluster.observe_message = [this](int /*from*/, int to, const RaftMessage& message) {
      const auto* request = std::get_if<AppendRequest>(&message);
      if (to == 2 && request != nullptr) entry_counts.push_back(request->entries.size());
    };
  }

  bool wait_for_values(std::size_t count, Duration timeout) {
    return cluster.run_until([&] { return cluster.get_replica(2).values.size() == count; },
                             timeout);
  }

  RaftCluster cluster{3, 3,
                      RaftOptions{.max_log_byte_count = 50'000,
                                  .max_in_flight_byte_count = 4000,
                                  .max_message_byte_count = 2500}};
  std::vector<std::size_t> entry_counts;
};

TEST_F(RaftReplicationTest, SendsAccumulatedEntriesTogetherAndDelaysCommitAnnouncement) {
  cluster.propose_values(0, 10);
  cluster.run_for(4ms);
  EXPECT_EQ(cluster.get_replica(0).values.size(), 10);
  EXPECT_EQ(entry_counts, std::vector<std::size_t>{10});
  EXPECT_TRUE(wait_for_values(10, 2ms));
}

TEST_F(RaftReplicationTest, BoundsBytesPerMessageAndInFlight) {
  cluster.latency = 5ms;
  cluster.propose_values(0, 20, 1000);
  cluster.run_for(1ms);
  EXPECT_EQ(entry_counts, (std::vector<std::size_t>{2, 2}));
  EXPECT_TRUE(wait_for_values(20, 100ms));
}

TEST_F(RaftReplicationTest, SendsOnlyProbesToDeadFollower) {
  cluster.get_replica(2).is_running = false;
  cluster.propose_values(0, 10);
  cluster.run_for(250ms);
  EXPECT_EQ(entry_counts, (std::vector<std::size_t>{0, 0}));
  cluster.get_replica(2).is_running = true;
  EXPECT_TRUE(wait_for_values(10, 1ms));
}

TEST_F(RaftReplicationTest, RetransmitsLostTail) {
  cluster.loss_percent = 100;
  cluster.propose_values(0, 1);
  cluster.run_for(1ms);
  cluster.loss_percent = 0;
  EXPECT_TRUE(wait_for_values(1, 30ms));
}

TEST_F(RaftReplicationTest, ProbesAtOnceAfterDisconnect) {
  cluster.loss_percent = 100;
  cluster.propose_values(0, 1);
  cluster.run_for(1ms);
  cluster.loss_percent = 0;
  cluster.get_raft(0).handle_disconnect(RaftCluster::get_id(2));
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.get_replica(0).values.size(), 1);
}

TEST_F(RaftReplicationTest, RefusedConnectionsToDeadFollowerCauseNoFurtherProbes) {
  cluster.get_replica(2).is_running = false;
  for (int count = 0; count < 50; ++count) {
    cluster.run_for(1ms);
    cluster.get_raft(0).handle_disconnect(RaftCluster::get_id(2));
  }
  EXPECT_TRUE(entry_counts.empty());
}

TEST_F(RaftReplicationTest, TrimsEveryLogWhenAllReplicasMatch) {
  cluster.propose_values(0, 100);
  cluster.run_for(20ms);
  for (int index = 0; index < 3; ++index)
    EXPECT_EQ(cluster.get_raft(index).get_log_byte_count(), 0);
}

TEST_F(RaftReplicationTest, NewLeaderUpdatesLaggingFollowerWithoutSnapshot) {
  cluster.isolate(2);
  cluster.propose_values(0, 100);
  cluster.run_for(200ms);
  cluster.get_replica(0).is_running = false;
  cluster.cut_links.clear();
  EXPECT_TRUE(wait_for_values(100, 300ms));
  EXPECT_EQ(cluster.get_replica(2).restore_count, 0);
}

TEST_F(RaftReplicationTest, CountsAReplacedEntryAtItsCurrentSizeAgainstTheLogLimit) {
  cluster.isolate(2);
  for (int count = 0; count < 10; ++count) {
    cluster.propose_values(0, 10, 1000);
    cluster.run_for(20ms);
  }
  cluster.cut_links.clear();
  EXPECT_TRUE(wait_for_values(100, 300ms));
  EXPECT_EQ(cluster.get_replica(2).restore_count, 0);
}

TEST_F(RaftReplicationTest, SendsSnapshotAfterLogLimitAndKeepsLogDuringFetch) {
  cluster.replaces_entries = false;
  cluster.isolate(2);
  cluster.propose_values(0, 100, 1000);
  cluster.run_for(200ms);
  EXPECT_LE(cluster.get_raft(0).get_log_byte_count(), 50'000);
  EXPECT_LE(cluster.get_raft(1).get_log_byte_count(), 50'000);
  cluster.cut_links.clear();
  cluster.snapshot_duration = 2s;
  for (int count = 0; count < 25; ++count) {
    cluster.propose_values(0, 1, 1000);
    cluster.run_for(100ms);
  }
  EXPECT_TRUE(wait_for_values(125, 10ms));
  EXPECT_EQ(cluster.get_replica(2).restore_count, 1);
}

TEST_F(RaftReplicationTest, DiscardsUncommittedEntriesOfOldLeader) {
  cluster.isolate(0);
  cluster.propose_values(0, 5);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader() == 1; }));
  cluster.propose_values(1, 1);
  cluster.cut_links.clear();
  cluster.run_for(200ms);
  EXPECT_EQ(cluster.get_replica(0).values, std::vector<std::uint64_t>{6});
}

// Replica 2 returns 200 values behind, on a link that carries 2 values per 10 ms when it is paced.
class RaftCatchUpTest : public testing::Test {
 protected:
  RaftCatchUpTest() {
    cluster.wait_for_leader();
    cluster.latency = 5ms;
    cluster.get_replica(2).is_running = false;
    cluster.propose_values(0, 200, 1000);
    cluster.run_for(50ms);
    cluster.get_replica(2).is_running = true;
  }

  std::size_t count_missing_entries() {
    return cluster.get_raft(0).get_last_index() - cluster.get_raft(2).get_last_index();
  }

  RaftCluster cluster{3, 3, RaftOptions{.catch_up_byte_count = 2000}};
};

TEST_F(RaftCatchUpTest, PacesAFollowerThatTheQuorumDoesNotNeed) {
  cluster.run_for(100ms);
  EXPECT_NEAR(count_missing_entries(), 180, 5);
}

TEST_F(RaftCatchUpTest, SendsTwiceWhatTheLogGrowsBy) {
  for (int count = 0; count < 100; ++count) {
    cluster.propose_values(0, 1, 1000);
    cluster.run_for(1ms);
  }
  EXPECT_NEAR(count_missing_entries(), 105, 15);
}

TEST_F(RaftCatchUpTest, StopsPacingWhenTheQuorumNeedsTheFollower) {
  cluster.run_for(20ms);
  cluster.get_replica(1).is_running = false;
  cluster.run_for(10ms);
  EXPECT_EQ(count_missing_entries(), 0);
}

}  // namespace
}  // namespace chainkeeper
