#include <gtest/gtest.h>

#include "unit/raft/raft_cluster.h"

namespace chainkeeper {
namespace {

class RaftReconfigurationTest : public testing::Test {
 protected:
  RaftReconfigurationTest() {
    cluster.propose_values(cluster.wait_for_leader(), 3);
    cluster.run_for(10ms);
  }

  void set_target(const std::vector<int>& indexes) {
    cluster.get_raft(cluster.wait_for_leader()).set_target_voters(RaftCluster::get_ids(indexes));
  }

  bool wait_for_voters(const std::vector<int>& indexes) {
    return cluster.run_until([&] {
      const int leader = cluster.find_leader();
      return leader >= 0 && cluster.get_raft(leader).is_membership_stable() &&
             cluster.get_raft(leader).get_membership().voters == RaftCluster::get_ids(indexes);
    });
  }

  RaftCluster cluster{6, 3};
};

TEST_F(RaftReconfigurationTest, ReplacesEveryVoterIncludingLeader) {
  set_target({4, 3, 5});
  ASSERT_TRUE(wait_for_voters({4, 3, 5}));
  EXPECT_EQ(cluster.find_leader(), 4);
  EXPECT_EQ(cluster.get_replica(4).values.size(), 3);
  EXPECT_EQ(cluster.get_raft(4).get_caught_up_voters().size(), 3);
}

TEST_F(RaftReconfigurationTest, NewTargetDropsDeadLearner) {
  cluster.get_replica(3).is_running = false;
  set_target({0, 1, 3});
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_raft(0).get_membership().learners, RaftCluster::get_ids({3}));
  set_target({0, 1, 4});
  EXPECT_TRUE(wait_for_voters({0, 1, 4}));
}

TEST_F(RaftReconfigurationTest, NewLeaderLeavesJointMembership) {
  set_target({0, 1, 3});
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_raft(1).get_membership().is_joint(); }));
  cluster.get_replica(0).is_running = false;
  EXPECT_TRUE(wait_for_voters({0, 1, 3}));
}

TEST_F(RaftReconfigurationTest, ClearedReplicaRefusesOldSnapshotAndJoinsAgain) {
  Raft& removed = cluster.get_raft(2);
  const SnapshotMetadata old_snapshot{removed.get_commit_index(), removed.get_term(),
                                      removed.get_membership()};
  set_target({0, 1, 3});
  ASSERT_TRUE(wait_for_voters({0, 1, 3}));
  const LogIndex removal_index = cluster.get_raft(0).get_membership().index;
  const Term term = cluster.get_raft(0).get_term();
  ASSERT_TRUE(removed.clear(removal_index, term));
  EXPECT_TRUE(removed.is_empty());
  EXPECT_FALSE(removed.restore(old_snapshot, cluster.now));

  set_target({0, 1, 2});
  ASSERT_TRUE(wait_for_voters({0, 1, 2}));
  EXPECT_FALSE(removed.clear(removal_index, term));
}

TEST_F(RaftReconfigurationTest, DiscardedStateIsReplacedOnlyPastTheAcknowledgedEntries) {
  Raft& follower = cluster.get_raft(1);
  cluster.propose_values(0, 2);
  ASSERT_TRUE(
      cluster.run_until([&] { return follower.get_last_index() > follower.get_commit_index(); }));
  const SnapshotMetadata old_snapshot{follower.get_commit_index(), follower.get_term(),
                                      follower.get_membership()};
  follower.discard_state();
  EXPECT_FALSE(follower.restore(old_snapshot, cluster.now));
  ASSERT_TRUE(cluster.run_until([&] { return !follower.is_empty(); }));
  EXPECT_EQ(cluster.get_replica(1).values, cluster.get_replica(0).values);
}

TEST_F(RaftReconfigurationTest, ClearsLearnerWhoseMembershipNeverCommitted) {
  cluster.has_failure_detector = false;
  cluster.cut_links = {{0, 1}, {0, 2}};
  set_target({0, 1, 3});
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader() > 0; }));
  const Raft& leader = cluster.get_raft(cluster.find_leader());
  ASSERT_GT(cluster.get_raft(3).get_membership().index, leader.get_membership().index);
  EXPECT_TRUE(cluster.get_raft(3).clear(leader.get_membership().index, leader.get_term()));
}

TEST_F(RaftReconfigurationTest, StopsWithoutMajorityUntilMembershipIsForced) {
  cluster.propose_values(0, 2);
  cluster.get_replica(1).is_running = cluster.get_replica(2).is_running = false;
  cluster.run_for(3s);
  ASSERT_EQ(cluster.find_leader(), -1);
  cluster.get_raft(0).force_membership(cluster.now);
  set_target({0, 3, 4});
  ASSERT_TRUE(wait_for_voters({0, 3, 4}));
  EXPECT_EQ(cluster.get_replica(3).values.size(), 5);
}

TEST_F(RaftReconfigurationTest, SurvivorWithLongerLogAdoptsForcedHistory) {
  cluster.isolate(2);
  cluster.propose_values(0, 5);
  cluster.run_for(10ms);
  ASSERT_EQ(cluster.get_replica(1).values.size(), 8);
  cluster.get_replica(0).is_running = false;
  cluster.get_raft(2).force_membership(cluster.now);
  cluster.cut_links.clear();
  set_target({2, 1});
  ASSERT_TRUE(wait_for_voters({2, 1}));
  EXPECT_EQ(cluster.get_replica(1).values.size(), 3);
}

}  // namespace
}  // namespace chainkeeper
