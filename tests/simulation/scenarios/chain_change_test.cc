// Reloads that add or remove functions.
#include <gmock/gmock.h>

#include "runtime/payload_waiver.h"
#include "simulation/random_run.h"
#include "simulation/scenarios/scenario.h"
#include "store/replica/replica.h"

namespace chainkeeper::simulation {
namespace {

class ChainChangeTest : public Scenario {
 protected:
  ChainChangeTest() { settings.function_types = {"nat", "digest", "digest"}; }

  // Returns the IDs of the new chain.
  std::vector<int> change_chain(Cluster& cluster) {
    const ConfigVersion version = start_reload();
    std::vector<int> ids;
    cluster.wait_for_status("the reload", [&](const ClusterStatus& status) {
      ids.clear();
      for (const FunctionConfig& function : status.layout->functions) ids.push_back(function.id);
      return status.is_active_in_all_partitions(version) && status.is_converged &&
             status.layout->functions == status.config.chain.functions;
    });
    cluster.run_for(200ms);
    return ids;
  }

  void add_and_remove_function() {
    settings.absent_functions = {{1}, {}};
    Cluster& cluster = start_cluster();
    cluster.run_for(200ms);
    observe<LoadState>([](const Envelope&, const LoadState& load) {
      EXPECT_EQ(load.functions.size(), 1);
      EXPECT_EQ(load.functions[0].name, "digest_1") << "a warm cache was loaded again";
    });

    EXPECT_THAT(change_chain(cluster), testing::ElementsAre(0, 2, 1));
    EXPECT_GT(wait_for_leader(GroupId::for_shard(2, 0)).report.shared_operation_count, 0);
    EXPECT_THAT(change_chain(cluster), testing::ElementsAre(0, 1));
    EXPECT_TRUE(cluster.list_replicas(GroupId::for_shard(2, 0)).empty());
    EXPECT_THAT(change_chain(cluster), testing::ElementsAre(0, 3, 1));

    cluster.finish();
  }
};

TEST_F(ChainChangeTest, AddsAndRemovesASegmentAndKeepsTheOtherCaches) { add_and_remove_function(); }

TEST_F(ChainChangeTest, AddsAndRemovesAFunctionWithinASegmentAndKeepsItsCaches) {
  settings.joined_functions = {1, 2};
  add_and_remove_function();
}

TEST_F(ChainChangeTest, SuccessorOfTheControllerStartsTheShardsOfAStoredReloadAtOnce) {
  settings.controller_count = 2;
  settings.absent_functions = {{1}, {}};
  Cluster& cluster = start_cluster();
  Process& controller = *cluster.get_control_plane().find_elected_controller();
  drop_if<JoinCluster>(
      [&](const Envelope& envelope, const JoinCluster&) { return envelope.from == &controller; });
  const ConfigVersion version = start_reload();
  cluster.run_for(200ms);
  ASSERT_EQ(cluster.call_controller(StatusRequest{}).status->pending_version, version);
  cluster.get_network().kill(controller);
  cluster.wait_until("a successor", [&] {
    const Process* successor = cluster.get_control_plane().find_elected_controller();
    return successor != nullptr && successor != &controller;
  });
  cluster.run_for(800ms);  // Less than the restart timeout.
  EXPECT_TRUE(cluster.find_leader(GroupId::for_shard(2, 0)));
  cluster.wait_for_status("the reload", [&](const ClusterStatus& status) {
    return status.is_active_in_all_partitions(version);
  });
  cluster.finish();
}

TEST_F(ChainChangeTest, AddedShardOfALaterGenerationServesEachOperationOnce) {
  settings.absent_functions = {{1}, {}};
  settings.allows_undone_changes = true;
  Cluster& cluster = start_cluster();
  // The state after the ID's earlier function was removed.
  Process& controller = *cluster.get_control_plane().find_elected_controller();
  const std::uint64_t revision = cluster.call_controller(StatusRequest{}).status->revision;
  ClusterSpec spec = cluster.get_control_plane().find_write(controller, revision)->spec;
  const GroupId shard = GroupId::for_shard(spec.next_function_id, 0);
  spec.generations[shard] = 1;
  cluster.send_command(controller,
                       ClusterDocument{spec.layout.cluster_id, ++spec.revision,
                                       SharedBytes::copy_from(get_text_bytes(encode_spec(spec)))});
  cluster.run_for(500ms);
  change_chain(cluster);
  EXPECT_EQ(wait_for_leader(shard).report.generation, 1);
  EXPECT_GT(wait_for_leader(shard).report.shared_operation_count, 0);
  cluster.finish();
}

TEST_F(ChainChangeTest, SwitchesASegmentBetweenDescriptorsAndPayload) {
  settings.function_types = {"nat", "ids"};
  settings.joined_functions = {1};
  settings.absent_functions = {{1}, {}};
  Cluster& cluster = start_cluster();
  EXPECT_THAT(change_chain(cluster), testing::ElementsAre(0, 1));
  EXPECT_THAT(change_chain(cluster), testing::ElementsAre(0));
  cluster.finish();
}

TEST_F(ChainChangeTest, EdgeOmitsEveryPayloadExactlyWhileNoFunctionNeedsOne) {
  settings.function_types = {"nat", "ids"};
  settings.absent_functions = {{1}, {}};
  settings.max_payload_byte_count = 200;
  settings.max_flow_packet_count = 1;  // So the IDS waives nothing.
  Cluster& cluster = start_cluster();
  int refusal_count = 0;
  cluster.get_edge(0).set_outcome_observer([&](std::uint32_t, const Outcome& outcome) {
    refusal_count += outcome.is_omission_refused ? 1 : 0;
  });
  const auto count_omissions = [&] {
    const OmissionCounters& omissions = cluster.get_edge(0).get_client().get_counters().omissions;
    const std::uint64_t earlier_count = omissions.record_count;
    cluster.run_for(300ms);
    return omissions.record_count - earlier_count;
  };
  EXPECT_GT(count_omissions(), 20);
  change_chain(cluster);
  EXPECT_EQ(count_omissions(), 0);
  change_chain(cluster);
  EXPECT_GT(count_omissions(), 20);
  cluster.finish();
  EXPECT_EQ(refusal_count, 0);
}

TEST_F(ChainChangeTest, KeepsTheOldChainUntilANewSegmentHasAnInstance) {
  settings.absent_functions = {{2}, {}};
  Cluster& cluster = start_cluster();
  for (const std::size_t index : {4, 5})
    cluster.get_network().kill(*cluster.get_instances()[index]);
  const ConfigVersion version = start_reload();
  cluster.run_for(3s);
  wait_for_commits(0);
  EXPECT_NE(get_partition_report(0).stamped_config_version, version);

  cluster.finish();
  EXPECT_EQ(get_partition_report(0).config_version, version);
}

TEST_F(ChainChangeTest, ReplaysBothChainsAfterTheLeaderAndAnInstanceFail) {
  settings.joined_functions = {1};
  settings.absent_functions = {{2}, {1}};
  Cluster& cluster = start_cluster();
  withhold_commits(5s);
  const ConfigVersion version = start_reload();
  cluster.wait_until("the stamp",
                     [&] { return get_partition_report(0).stamped_config_version == version; });
  cluster.run_for(100ms);
  ASSERT_NE(get_partition_report(0).config_version, version);

  cluster.get_network().kill(get_active_instance(0));
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);

  cluster.finish();
  EXPECT_EQ(get_partition_report(0).config_version, version);
}

TEST_F(ChainChangeTest, RecoversFromASurvivorThatMissedARemoval) {
  settings.absent_functions = {{}, {1}};
  Cluster& cluster = start_cluster();
  cluster.run_for(100ms);
  const Process* survivor = cluster.get_stores()[2];
  drop_if<RaftEnvelope>([&](const Envelope& envelope, const RaftEnvelope&) {
    return envelope.to == survivor || envelope.from == survivor;
  });
  start_reload();
  cluster.wait_until("the removal", [&] { return cluster.get_layout().functions.size() == 2; });

  cluster.record_data_loss();
  for (const std::size_t index : {0, 1}) cluster.get_network().kill(*cluster.get_stores()[index]);
  cluster.heal();
  cluster.recover_lost_groups();

  cluster.require_progress();
  EXPECT_THAT(get_partition_report(0).segment_names, testing::ElementsAre("nat_0", "digest_2"));
}

TEST_F(ChainChangeTest, VerifiesRandomFaults) {
  for (std::uint64_t seed = kFirstChainChangeSeed; seed < kFirstChainChangeSeed + 40; ++seed) {
    EXPECT_EQ(run_seed(seed).violation, std::nullopt) << "seed " << seed;
  }
}

TEST_F(ChainChangeTest, ReusesAnIdAfterAllOthers) {
  settings.function_types = {"digest", "digest"};
  settings.joined_functions = {1};
  settings.absent_functions = {{1}, {}};
  settings.partition_count = 1;
  settings.mean_burst_interval = 200ms;
  Cluster& cluster = start_cluster();
  std::vector<int> ids;
  while (ids.size() < 250) {
    ids.push_back(change_chain(cluster).back());
    EXPECT_NE(get_stage_bit(to_stage(ids.back())), get_stage_bit(to_stage(0)));
    change_chain(cluster);
  }
  EXPECT_EQ(std::ranges::count(ids, 1), 2);
  cluster.require_progress();
}

TEST_F(ChainChangeTest, KeepsTheOldChainUntilANewShardHasAllReplicas) {
  settings.absent_functions = {{2}, {}};
  Cluster& cluster = start_cluster();
  cluster.get_network().kill(*cluster.get_stores()[2]);
  cluster.run_for(1s);
  const ConfigVersion version = start_reload();
  cluster.run_for(3s);
  EXPECT_NE(get_partition_report(0).stamped_config_version, version);

  cluster.finish();
  EXPECT_EQ(get_partition_report(0).config_version, version);
}

}  // namespace
}  // namespace chainkeeper::simulation
