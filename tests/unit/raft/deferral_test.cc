#include <gtest/gtest.h>

#include "unit/raft/raft_cluster.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kEntryBytes = 1000;

// Replica 0 leads, so replica 2 is deferred.
class RaftDeferralTest : public testing::Test {
 protected:
  RaftDeferralTest() {
    cluster.wait_for_leader();
    cluster.run_for(10ms);
    cluster.observe_message = [this](int /*from*/, int to, const RaftMessage& message) {
      if (std::holds_alternative<AppendRequest>(message)) ++request_counts.at(to);
    };
  }

  // Proposes one value per millisecond.
  void stream_values(int leader, int count) {
    for (; count > 0; --count) {
      cluster.propose_values(leader, 1, kEntryBytes);
      cluster.run_for(1ms);
    }
  }

  bool wait_for_values(int replica, std::size_t count, Duration timeout) {
    return cluster.run_until([&] { return cluster.get_replica(replica).values.size() == count; },
                             timeout);
  }

  RaftCluster cluster{
      3, 3, RaftOptions{.max_in_flight_byte_count = 50'000, .min_deferral_interval = 5ms}};
  std::array<int, 3> request_counts{};
};

TEST_F(RaftDeferralTest, DeferredFollowerGetsReplacedEntriesInFewRequests) {
  stream_values(0, 100);
  EXPECT_EQ(cluster.get_replica(0).values.size(), 100);
  EXPECT_EQ(request_counts[1], 100);
  EXPECT_NEAR(request_counts[2], 20, 2);
  EXPECT_GE(cluster.get_replica(2).values.size(), 93);
  EXPECT_EQ(cluster.get_replica(2).applied_byte_count,
            cluster.get_replica(2).values.size() * sizeof(std::uint64_t));
}

TEST_F(RaftDeferralTest, SendsAnEntryThatIsNeverReplacedAfterTwoHeartbeatIntervals) {
  stream_values(0, 1);
  EXPECT_FALSE(wait_for_values(2, 1, 90ms));
  EXPECT_TRUE(wait_for_values(2, 1, 120ms));
  EXPECT_EQ(cluster.get_replica(2).applied_byte_count, kEntryBytes);
}

TEST_F(RaftDeferralTest, SendsAnEntryAboveTheSizeLimitWithoutWaitingForItsReplacement) {
  cluster.propose_values(0, 1, 60'000);
  EXPECT_TRUE(wait_for_values(2, 1, 7ms));
}

TEST_F(RaftDeferralTest, SilentFollowerDelaysOnlyOneCommitAndOnlyByTheHedgeDelay) {
  cluster.has_failure_detector = false;
  stream_values(0, 12);
  cluster.get_replica(1).is_running = false;
  cluster.propose_values(0, 1, kEntryBytes);
  EXPECT_TRUE(wait_for_values(0, 13, 1200us));
  cluster.propose_values(0, 1, kEntryBytes);
  EXPECT_TRUE(wait_for_values(0, 14, 400us));

  cluster.get_replica(1).is_running = true;
  stream_values(0, 10);
  request_counts = {};
  stream_values(0, 50);
  EXPECT_NEAR(request_counts[2], 10, 2);
}

TEST_F(RaftDeferralTest, NextLeaderGivesTheDeferredFollowerEveryCommittedEntry) {
  stream_values(0, 23);
  ASSERT_LT(cluster.get_raft(2).get_last_index(), cluster.get_raft(0).get_commit_index());
  cluster.get_replica(0).is_running = false;
  EXPECT_TRUE(wait_for_values(2, 23, 20ms));
  EXPECT_EQ(cluster.find_leader(), 1);
  EXPECT_EQ(cluster.get_replica(2).restore_count, 0);
}

TEST_F(RaftDeferralTest, DeferredFollowerIsCaughtUpUntilItLacksEntriesThatWereDue) {
  cluster.has_failure_detector = false;
  stream_values(0, 2);
  cluster.get_replica(2).is_running = false;
  cluster.propose_values(0, 1, 60'000);
  ASSERT_TRUE(wait_for_values(0, 3, 1ms));
  EXPECT_EQ(cluster.get_raft(0).get_caught_up_voters().size(), 3);
  cluster.run_for(6ms);
  EXPECT_EQ(cluster.get_raft(0).get_caught_up_voters().size(), 2);
}

TEST(RaftTransferTest, DoesNotPaceTheCatchUpOfADeferredTarget) {
  RaftCluster cluster(
      3, 3, RaftOptions{.catch_up_byte_count = kEntryBytes, .min_deferral_interval = 5ms});
  cluster.wait_for_leader();
  cluster.run_for(10ms);
  cluster.propose_values(0, 200, kEntryBytes);
  cluster.run_for(2ms);
  cluster.get_raft(0).transfer_leadership(RaftCluster::get_id(2), cluster.now);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_leader() == 2; }, 2ms));
}

TEST_F(RaftDeferralTest, TransfersLeadershipToTheDeferredFollowerWhichThenDefersAnother) {
  stream_values(0, 23);
  cluster.get_raft(0).transfer_leadership(RaftCluster::get_id(2), cluster.now);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader() == 2; }, 2ms));
  request_counts = {};
  stream_values(2, 50);
  EXPECT_GE(request_counts[0], 50);
  EXPECT_LE(request_counts[1], 15);
}

}  // namespace
}  // namespace chainkeeper
