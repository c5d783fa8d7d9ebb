#include <gtest/gtest.h>

#include "unit/raft/raft_cluster.h"

namespace chainkeeper {
namespace {

TEST(RaftElectionTest, FirstVoterLeadsAfterBootstrap) {
  RaftCluster cluster(3, 3);
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.find_leader(), 0);
  EXPECT_EQ(cluster.get_raft(2).get_leader(), RaftCluster::get_id(0));
}

TEST(RaftElectionTest, RefusesBootstrapOfUsedReplica) {
  RaftCluster cluster(4, 3);
  cluster.get_raft(cluster.wait_for_leader()).set_target_voters(RaftCluster::get_ids({0, 1, 3}));
  cluster.run_for(1ms);
  const Membership membership{.voters = RaftCluster::get_ids({1, 3})};
  ASSERT_TRUE(cluster.get_raft(3).is_empty());
  EXPECT_FALSE(cluster.get_raft(3).bootstrap(membership, cluster.now));
  EXPECT_FALSE(cluster.get_raft(1).bootstrap(membership, cluster.now));
}

TEST(RaftElectionTest, EmptyReplicaDoesNotVoteAndCanBootstrapLate) {
  RaftCluster cluster(3, 0);
  const Membership membership{.voters = RaftCluster::get_ids({0, 1, 2})};
  cluster.get_raft(0).bootstrap(membership, cluster.now);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.find_leader(), -1);
  EXPECT_TRUE(cluster.get_raft(1).bootstrap(membership, cluster.now));
  EXPECT_EQ(cluster.wait_for_leader(), 0);
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_raft(2).is_empty(); }));
}

TEST(RaftElectionTest, ReplacesDeadLeaderInOneTermAndThreeRoundTrips) {
  for (const Duration latency : {100us, 1000us, 7500us}) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      RaftCluster cluster(5, seed % 2 == 0 ? 3 : 5, {}, seed);
      cluster.latency = latency;
      const Term term = cluster.get_raft(cluster.wait_for_leader()).get_term();
      cluster.run_for(50ms);
      cluster.get_replica(0).is_running = false;
      ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader() >= 0; }, 6 * latency + 1ms));
      EXPECT_EQ(cluster.get_raft(cluster.find_leader()).get_term(), term + 1);
    }
  }
}

TEST(RaftElectionTest, LongerLogWinsOverRank) {
  RaftCluster cluster(3, 3);
  cluster.wait_for_leader();
  cluster.cut_links.insert({0, 1});
  cluster.propose_values(0, 3);
  cluster.run_for(10ms);
  cluster.get_replica(0).is_running = false;
  EXPECT_EQ(cluster.wait_for_leader(), 2);
  EXPECT_EQ(cluster.get_replica(2).values.size(), 3);
}

TEST(RaftElectionTest, IsolatedFollowerDoesNotDisturbLeader) {
  RaftCluster cluster(3, 3);
  const Term term = cluster.get_raft(cluster.wait_for_leader()).get_term();
  cluster.cut_links = {{0, 1}, {1, 0}};
  cluster.run_for(3s);
  cluster.cut_links.clear();
  cluster.run_for(200ms);
  EXPECT_EQ(cluster.find_leader(), 0);
  EXPECT_EQ(cluster.get_raft(1).get_term(), term);
}

TEST(RaftElectionTest, LeaderThatCannotReceiveIsReplaced) {
  RaftCluster cluster(3, 3);
  cluster.wait_for_leader();
  cluster.cut_links = {{1, 0}, {2, 0}};
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_leader() > 0; }, 120ms));
  EXPECT_FALSE(cluster.get_raft(0).is_leader());
}

TEST(RaftElectionTest, TimeoutsReplaceLeaderWithoutFailureDetector) {
  RaftCluster cluster(3, 3);
  cluster.has_failure_detector = false;
  cluster.wait_for_leader();
  cluster.isolate(0);
  cluster.run_for(2100ms);
  EXPECT_FALSE(cluster.get_raft(0).is_leader());
  EXPECT_GT(cluster.find_leader(), 0);
}

TEST(RaftElectionTest, LeaderSurvivesStallOfAllReplicas) {
  RaftCluster cluster(3, 3);
  const Term term = cluster.get_raft(cluster.wait_for_leader()).get_term();
  cluster.run_for(50ms);
  cluster.now += 10s;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.find_leader(), 0);
  EXPECT_EQ(cluster.get_raft(0).get_term(), term);
}

TEST(RaftElectionTest, TransfersLeadershipWithAllProposals) {
  RaftCluster cluster(3, 3);
  cluster.wait_for_leader();
  cluster.propose_values(0, 5);
  cluster.get_raft(0).transfer_leadership(RaftCluster::get_id(2), cluster.now);
  EXPECT_FALSE(cluster.get_raft(0).can_propose());
  EXPECT_EQ(cluster.wait_for_leader(), 2);
  EXPECT_EQ(cluster.get_replica(2).values.size(), 5);
}

TEST(RaftElectionTest, AbortsTransferToUnreachableVoter) {
  RaftCluster cluster(3, 3);
  cluster.wait_for_leader();
  cluster.cut_links.insert({0, 2});
  cluster.get_raft(0).transfer_leadership(RaftCluster::get_id(2), cluster.now);
  ASSERT_FALSE(cluster.get_raft(0).can_propose());
  cluster.run_for(cluster.options.transfer_timeout + 1ms);
  EXPECT_EQ(cluster.find_leader(), 0);
}

}  // namespace
}  // namespace chainkeeper
