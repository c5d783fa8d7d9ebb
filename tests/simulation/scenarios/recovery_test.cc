// `recover` of a shard while a partition has uncommitted results that depend on it, and of a
// partition while an edge is idle.
#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

// Each group has store nodes of its own, so a shard can be lost alone.
class ShardRecoveryTest : public Scenario {
 protected:
  ShardRecoveryTest() {
    settings.partition_count = 1;
    settings.replica_count = 1;
    settings.store_count = 3;
  }

  // Lets the functions run ahead of the checkpoint, and then restarts a majority of `shard`.
  void destroy_shard_during_run_ahead(Cluster& cluster, const GroupId& shard) {
    withhold_commits(60s);
    cluster.run_for(50ms);
    ASSERT_GT(get_partition_report(0).segments.back().pending_record_count, 0);
    cluster.set_sending(false);
    cluster.run_for(10ms);
    cluster.record_data_loss();
    std::vector<HostedReplica> majority = cluster.list_replicas(shard);
    majority.resize(majority.size() / 2 + 1);
    for (const HostedReplica& replica : majority) {
      cluster.start_store(get_store_index(*replica.process));
    }
    ASSERT_EQ(cluster.list_replicas(kFirstPartition).size(), settings.replica_count);
  }

  void recover_shard(Cluster& cluster, const GroupId& shard) {
    cluster.recover_lost_groups();
    ASSERT_GT(wait_for_leader(shard).report.generation, 0);
    ASSERT_EQ(count_recoveries(shard), 1U);
  }

  void require_recovery(Cluster& cluster) {
    withhold_commits(0s);
    cluster.run_for(100ms);
    cluster.require_progress();
    EXPECT_EQ(get_partition_report(0).alarm, "");
  }
};

// The leader has the first instance's results, and the second one repeats the batches.
TEST_F(ShardRecoveryTest, ReplacementInstanceKeepsNoCacheOfOtherResults) {
  settings.clock_mode = ClockMode::kCapture;  // No tick overwrites the rows that differ.
  Cluster& cluster = start_cluster();
  destroy_shard_during_run_ahead(cluster, kFirstShard);
  cluster.get_network().kill(get_active_instance(0));
  recover_shard(cluster, kFirstShard);
  cluster.run_for(1s);
  require_recovery(cluster);
}

// Both instances have sent the complete phase's operations, which depend on the shard's results.
TEST_F(ShardRecoveryTest, RepeatWithOtherResultsDoesNotHaltThePartition) {
  Cluster& cluster = start_cluster();
  const Process& first_instance = get_active_instance(0);
  drop_if<ShardRequest>([&](const Envelope& envelope, const ShardRequest& request) {
    return envelope.from == &first_instance && request.id.phase == Phase::kComplete;
  });
  destroy_shard_during_run_ahead(cluster, kFirstShard);
  recover_shard(cluster, kFirstShard);
  cluster.wait_until("a failover", [&] { return &get_active_instance(0) != &first_instance; });
  cluster.run_for(500ms);
  cluster.heal();
  cluster.run_for(2s);
  require_recovery(cluster);
}

TEST_F(ShardRecoveryTest, EarlierFunctionExecutesNoOperationTwice) {
  settings.function_types = {"digest", "digest"};
  Cluster& cluster = start_cluster();
  std::map<std::pair<Phase, BatchIndex>, std::uint64_t> first_positions;
  std::size_t repeat_count = 0;
  observe<ShardReply>([&](const Envelope&, const ShardReply& reply) {
    if (reply.id.shard != kFirstShard || reply.status != ShardStatus::kExecuted) return;
    const auto [first, is_new] =
        first_positions.try_emplace({reply.id.phase, reply.id.batch}, reply.first_position);
    EXPECT_EQ(reply.first_position, first->second) << "batch " << reply.id.batch;
    if (!is_new && reply.id.recovery_epoch == 1) ++repeat_count;
  });
  const GroupId second_shard = GroupId::for_shard(1, 0);
  destroy_shard_during_run_ahead(cluster, second_shard);
  recover_shard(cluster, second_shard);
  cluster.set_sending(true);
  cluster.run_for(1s);
  require_recovery(cluster);
  EXPECT_GT(repeat_count, 0);
  EXPECT_EQ(wait_for_leader(kFirstShard).report.generation, 0);
}

TEST_F(ShardRecoveryTest, PartitionWithoutLeaderLearnsOfTheRecoveryWithoutController) {
  settings.replica_count = 3;
  settings.store_count = 6;
  settings.partition_count = 3;  // They fill the first replica set.
  Cluster& cluster = start_cluster();
  destroy_shard_during_run_ahead(cluster, kFirstShard);
  drop_if<RaftEnvelope>(
      [](const Envelope&, const RaftEnvelope& raft) { return raft.group.is_partition(); });
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster.wait_for_status("a lost shard", [](const ClusterStatus& status) {
    return status.groups.back().health == GroupHealth::kLost;
  });
  cluster.order_recovery();
  ASSERT_GT(wait_for_leader(kFirstShard).report.generation, 0);
  ASSERT_EQ(count_recoveries(kFirstShard), 1U);
  cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
  ASSERT_FALSE(cluster.find_leader(kFirstPartition));

  cluster.get_network().heal();
  cluster.set_sending(true);
  cluster.run_for(2s);
  withhold_commits(0s);
  wait_for_commits(0);
  auto& leader = wait_for_leader(kFirstPartition).process->get_node<StoreNode>();
  EXPECT_EQ(leader.find_leader(0)->get_state().get_recovery_epoch(), 1);
  require_recovery(cluster);
}

using PartitionRecoveryTest = Scenario;

class IdleEdgeRecoveryTest : public PartitionRecoveryTest,
                             public testing::WithParamInterface<EdgeRole> {};

INSTANTIATE_TEST_SUITE_P(Roles, IdleEdgeRecoveryTest,
                         testing::Values(EdgeRole::kClient, EdgeRole::kGateway));

TEST_P(IdleEdgeRecoveryTest, EdgeThatWasIdleLosesNoLaterPacket) {
  settings.edge_role = GetParam();
  settings.partition_count = 1;
  settings.edge_count = 1;
  Cluster& cluster = start_cluster();
  cluster.run_for(100ms);
  cluster.set_sending(false);
  cluster.run_for(11s);
  cluster.record_data_loss();
  const Process* survivor = wait_for_leader(kFirstPartition).process;
  for (const HostedReplica& replica : cluster.list_replicas(kFirstPartition)) {
    if (replica.process != survivor) cluster.start_store(get_store_index(*replica.process));
  }
  cluster.recover_lost_groups();
  ASSERT_GT(wait_for_leader(kFirstPartition).report.generation, 0);
  ASSERT_EQ(count_recoveries(kFirstPartition), 1U);
  cluster.run_for(1s);

  cluster.set_sending(true);
  wait_for_commits(0);
  EXPECT_EQ(cluster.get_edge(0).get_client().get_counters().lost_record_count, 0);
}

using SurvivorTest = Scenario;

TEST_F(SurvivorTest, NewControllerKnowsTheTimeOfItsState) {
  settings.partition_count = 1;
  settings.store_count = 3;
  Cluster& cluster = start_cluster();
  cluster.run_for(2s);
  const Time cut_time = cluster.get_wall_time();
  const std::vector<Process*> stores = cluster.get_stores();
  for (const std::size_t index : {0, 1}) cluster.get_network().cut(*stores[index], *stores[2], 60s);
  cluster.run_for(10s);
  for (const std::size_t index : {0, 1}) cluster.get_network().kill(*stores[index]);
  cluster.get_control_plane().start_controller(0);
  GroupStatus group;
  cluster.wait_for_status("a survivor", [&](const ClusterStatus& status) {
    group = status.groups.at(0);
    return group.has_survivor;
  });
  EXPECT_LT(abs(group.survivor_time - cut_time), 500ms);
}

}  // namespace
}  // namespace chainkeeper::simulation
