#include <gmock/gmock.h>

#include <bit>
#include <numeric>

#include "chainkeeper/program.h"
#include "memory_cluster.h"

namespace chainkeeper {

void PrintTo(const GroupStatus& group, std::ostream* output) {
  *output << fmt::format("(index {}, generation {}, health {}, {} of {} voters)", group.group.index,
                         group.generation, static_cast<int>(group.health), group.replica_count,
                         group.voters.size());
}

void PrintTo(const ControlReply& reply, std::ostream* output) {
  *output << fmt::format("(code {}, reason \"{}\")", static_cast<int>(reply.code), reply.reason);
}

namespace {

using testing::Each;
using testing::Field;
using testing::HasSubstr;

constexpr std::uint64_t kClusterId = 7;
constexpr std::uint32_t kPartitionCount = 8;

MATCHER(IsAccepted, "") { return arg.code == ReplyCode::kAccepted; }

MATCHER_P(IsRejectedWith, text, "") {
  return arg.code == ReplyCode::kRejected && arg.reason.find(text) != std::string::npos;
}

auto has_health(GroupHealth health) { return Each(Field(&GroupStatus::health, health)); }

std::vector<NodeId> list_active_instances(const ClusterStatus& status, std::size_t segment) {
  std::vector<NodeId> instances;
  for (const GroupStatus& group : status.groups) {
    if (group.partition) instances.push_back(group.partition->segments[segment].active_instance);
  }
  return instances;
}

int count_differences(const std::vector<NodeId>& left, const std::vector<NodeId>& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0, std::plus{},
                            std::not_equal_to{});
}

// Every NAT instance rejects the result.
LoadedChain make_unloadable_chain() {
  LoadedChain chain = load_test_chain(kPartitionCount, 2, "udp_timeout = '400s'");
  chain.bundle.text.replace(chain.bundle.text.find("400s"), 4, "soon");
  chain.version = compute_config_version(chain.bundle);
  return chain;
}

class ControllerTest : public testing::Test {
 protected:
  ClusterStatus start_cluster(std::size_t store_count, std::size_t instance_count = 4) {
    stores = cluster.add_stores(store_count);
    instances = cluster.add_instances(instance_count);
    cluster.run_for(50ms);
    EXPECT_THAT(cluster.send_request(make_init(kClusterId)), IsAccepted());
    return cluster.wait_until_converged();
  }

  InitRequest make_init(std::uint64_t cluster_id) const {
    return make_init_request(chain, ClockMode::kLive, cluster_id, /*random_seed=*/1);
  }

  ReloadRequest make_reload(const LoadedChain& next) const {
    return make_reload_request(next, chain.version);
  }

  ControlReply recover_lost_groups() {
    RecoverRequest request;
    for (const GroupStatus& group : cluster.fetch_status().groups) {
      request.lost_generations[group.group] = group.generation;
    }
    return cluster.send_request(request);
  }

  LoadedChain chain = load_test_chain(kPartitionCount, /*instance_count=*/2);
  MemoryCluster cluster;
  std::vector<NodeId> stores;
  std::vector<NodeId> instances;
};

TEST_F(ControllerTest, StartsRedundantGroupsWithWarmStandbysAndThenSendsNothing) {
  const ClusterStatus status = start_cluster(3);

  EXPECT_THAT(status.groups, has_health(GroupHealth::kRedundant));
  for (const NodeId& store : stores)
    EXPECT_THAT(status.find_node(store)->primary_count, testing::AnyOf(3, 4));
  for (const NodeId& instance : instances) {
    EXPECT_EQ(status.find_node(instance)->primary_count, kPartitionCount / 2);
    EXPECT_EQ(status.find_node(instance)->secondary_count, kPartitionCount / 2);
  }
  cluster.command_counts.clear();
  cluster.run_for(2s);
  EXPECT_THAT(cluster.command_counts, testing::IsEmpty());
}

TEST_F(ControllerTest, InitNeedsEnoughStoresAndHappensOnce) {
  cluster.add_stores(2);
  EXPECT_THAT(cluster.send_request(ScaleRequest{"nat", 1}), IsRejectedWith("run `init` first"));
  EXPECT_THAT(cluster.send_request(make_init(kClusterId)), IsRejectedWith("2 store nodes"));
  start_cluster(1);
  EXPECT_THAT(cluster.send_request(make_init(kClusterId)), IsAccepted());
  EXPECT_THAT(cluster.send_request(make_init(8)), IsRejectedWith("already initialized"));
}

TEST_F(ControllerTest, InitRefusesNodesOfAnotherCluster) {
  start_cluster(3);
  for (const NodeId& store : stores) cluster.kill_node(store);
  cluster.stored_spec.reset();
  cluster.replace_controller();
  cluster.add_stores(3);
  EXPECT_THAT(cluster.send_request(make_init(8)), IsRejectedWith("already belongs to cluster"));
}

TEST_F(ControllerTest, SendsNoCommandBeforeTheSpecIsStored) {
  cluster.add_stores(3);
  cluster.is_storage_available = false;
  EXPECT_EQ(cluster.send_request(make_init(kClusterId)).code, ReplyCode::kUnavailable);
  EXPECT_THAT(cluster.command_counts, testing::IsEmpty());
}

TEST_F(ControllerTest, StoredInitDoesNotBootstrapRestartedNodes) {
  stores = cluster.add_stores(3);
  ASSERT_THAT(cluster.send_request(make_init(kClusterId)), IsAccepted());
  const ClusterSpec initial_spec = cluster.stored_spec.value();
  ASSERT_FALSE(initial_spec.origins.empty());
  for (const NodeId& store : stores) cluster.kill_node(store);
  cluster.stored_spec = initial_spec;
  cluster.replace_controller();
  cluster.add_stores(3);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.fetch_status().groups, has_health(GroupHealth::kLost));
}

TEST_F(ControllerTest, RunsOnTwoReplicasUntilAStoreAppearsAndRepairsAFewGroupsAtATime) {
  start_cluster(3);
  cluster.kill_node(stores[0]);
  EXPECT_THAT(cluster.wait_until_converged().groups, has_health(GroupHealth::kDegraded));

  const NodeId replacement = cluster.add_stores(1).front();
  while (cluster.command_counts[MessageType::kSetVoters] == 0) cluster.run_for(1ms);
  EXPECT_EQ(cluster.command_counts[MessageType::kSetVoters], 4);
  const ClusterStatus status = cluster.wait_until_converged();
  EXPECT_THAT(status.groups, has_health(GroupHealth::kRedundant));
  EXPECT_GE(status.find_node(replacement)->primary_count, 3);
}

TEST_F(ControllerTest, SpreadsGroupsOntoAddedStoresAndOffADrainedOne) {
  start_cluster(3);
  EXPECT_THAT(cluster.send_request(DrainRequest{{stores[0]}}), IsRejectedWith("would remain"));
  const std::vector<NodeId> added = cluster.add_stores(3);
  ClusterStatus status = cluster.wait_until_converged();
  for (const NodeId& store : added) EXPECT_GE(status.find_node(store)->primary_count, 1);

  ASSERT_THAT(cluster.send_request(DrainRequest{{stores[0]}}), IsAccepted());
  EXPECT_FALSE(cluster.fetch_status().are_drained({stores[0]}));
  status = cluster.wait_for_status([&](auto& current) { return current.are_drained({stores[0]}); });
  EXPECT_THAT(status.groups,
              Each(Field(&GroupStatus::voters, testing::Not(testing::Contains(stores[0])))));
  EXPECT_THAT(status.groups, has_health(GroupHealth::kRedundant));

  ASSERT_THAT(cluster.send_request(DrainRequest{{stores[0]}, /*is_cancelled=*/true}), IsAccepted());
  EXPECT_EQ(cluster.wait_until_converged().find_node(stores[0])->state, NodeState::kInUse);
}

TEST_F(ControllerTest, NodeWhoseDrainWasCancelledIsNotSafeToStop) {
  start_cluster(4, 5);
  ASSERT_THAT(cluster.send_request(DrainRequest{{stores[0], instances[0]}}), IsAccepted());
  ASSERT_THAT(cluster.send_request(DrainRequest{{stores[0], instances[0]}, true}), IsAccepted());
  const ClusterStatus status = cluster.wait_until_converged();
  EXPECT_FALSE(status.are_drained({stores[0]}));
  EXPECT_FALSE(status.are_drained({instances[0]}));
}

TEST_F(ControllerTest, DrainIsCompleteOnlyOnceTheStoreNodesKeepIt) {
  start_cluster(4);
  cluster.dropped_command = MessageType::kClusterDocument;
  ASSERT_THAT(cluster.send_request(DrainRequest{{stores[3]}}), IsAccepted());
  cluster.run_for(3s);
  EXPECT_FALSE(cluster.fetch_status().are_drained({stores[3]}));
  cluster.dropped_command.reset();
  EXPECT_TRUE(cluster.wait_until_converged().are_drained({stores[3]}));
}

TEST_F(ControllerTest, SecondDrainKeepsANodeThatTheControllerHasNotHeard) {
  start_cluster(5);
  ASSERT_THAT(cluster.send_request(DrainRequest{{stores[0]}}), IsAccepted());
  cluster.wait_until_converged();
  cluster.set_paused(stores[0], true);
  cluster.replace_controller();
  ASSERT_THAT(cluster.send_request(DrainRequest{{stores[1]}}), IsAccepted());
  cluster.set_paused(stores[0], false);
  EXPECT_EQ(cluster.wait_until_converged().find_node(stores[0])->state, NodeState::kDrained);
}

TEST_F(ControllerTest, DrainNeedsOneSpareForEachSegmentThatItEmpties) {
  start_cluster(3);
  cluster.add_instances(1);
  cluster.wait_until_converged();
  EXPECT_THAT(cluster.send_request(DrainRequest{instances}), IsRejectedWith("no instance of"));
  cluster.add_instances(1);
  cluster.wait_until_converged();
  ASSERT_THAT(cluster.send_request(DrainRequest{instances}), IsAccepted());
  EXPECT_TRUE(cluster.wait_until_converged().are_drained(instances));
}

TEST_F(ControllerTest, RecoveryUsesAReplacedReplicaOnlyOnRequest) {
  for (const bool accepts_replaced : {false, true}) {
    MemoryCluster other;
    const std::vector<NodeId> nodes = other.add_stores(4);
    other.add_instances(4);
    other.send_request(make_init(kClusterId));
    other.wait_until_converged();
    other.set_paused(nodes[1], true);
    ASSERT_TRUE(other.wait_until_converged().is_redundant());
    for (const NodeId& store : {nodes[0], nodes[2], nodes[3]}) other.kill_node(store);
    other.replace_controller();
    other.add_stores(3);
    other.discard_input(nodes[1]);
    other.set_paused(nodes[1], false);
    other.run_for(5s);
    RecoverRequest request{.accepts_replaced_replicas = accepts_replaced};
    for (const GroupStatus& group : other.fetch_status().groups) {
      EXPECT_TRUE(group.is_survivor_replaced);
      request.lost_generations[group.group] = 0;
    }
    ASSERT_THAT(other.send_request(request), IsAccepted());
    EXPECT_TRUE(other.wait_until_converged().is_redundant());
    EXPECT_EQ(other.command_counts[MessageType::kRecoverGroup] > 0, accepts_replaced);
    EXPECT_THAT(other.stored_spec->replaced_stores, testing::IsEmpty());
  }
}

TEST_F(ControllerTest, StatusShowsForHowLongAGroupRanWithoutItsSurvivor) {
  start_cluster(3);
  cluster.set_paused(stores[0], true);
  cluster.run_for(10s);
  for (const NodeId& store : {stores[1], stores[2]}) cluster.kill_node(store);
  cluster.run_for(5s);
  cluster.discard_input(stores[0]);
  cluster.set_paused(stores[0], false);
  cluster.run_for(3s);
  for (const GroupStatus& group : cluster.fetch_status().groups) {
    EXPECT_FALSE(group.is_survivor_replaced);
    EXPECT_NEAR(group.survivor_lag / 1.0s, 10, 1);
  }
}

TEST_F(ControllerTest, DissolvesASetWhoseDeadMembersDoNotReturn) {
  start_cluster(6);
  for (const NodeId& store : {stores[0], stores[1]}) {
    cluster.kill_node(store);
    EXPECT_TRUE(cluster.wait_until_converged().is_redundant());
  }
  EXPECT_EQ(cluster.fetch_status().find_node(stores[2])->state, NodeState::kInUse);
  cluster.run_for(ControllerOptions{}.restart_timeout);
  const ClusterStatus status = cluster.wait_until_converged();
  EXPECT_TRUE(status.is_redundant());
  EXPECT_EQ(status.find_node(stores[2])->state, NodeState::kSpare);
}

TEST_F(ControllerTest, ScaleAndMoveChangeOnlyThePartitionsThatTheyMust) {
  const std::vector<NodeId> initial = list_active_instances(start_cluster(3, 6), 0);
  ASSERT_THAT(cluster.send_request(ScaleRequest{"nat", 4}), IsAccepted());
  const ClusterStatus scaled = cluster.wait_until_converged();
  EXPECT_EQ(count_differences(initial, list_active_instances(scaled, 0)), kPartitionCount / 2);

  const auto partitions = choose_partitions(scaled.segments[0].placement, 0.375, {});
  ASSERT_THAT(cluster.send_request(make_move_request(scaled, 0, partitions, {})), IsAccepted());
  cluster.replace_controller();
  const std::vector<NodeId> moved = list_active_instances(cluster.wait_until_converged(), 0);
  EXPECT_EQ(count_differences(list_active_instances(scaled, 0), moved), 3);
  EXPECT_THAT(cluster.send_request(MoveRequest{"nat", {{0, stores[0]}}}),
              IsRejectedWith("not a running instance"));
}

TEST_F(ControllerTest, SegmentWithoutInstancesGetsTheNextSpare) {
  const ClusterStatus before = start_cluster(3);
  const std::vector<Candidate>& own = before.segments[1].placement.instances;
  EXPECT_THAT(cluster.send_request(DrainRequest{{own[0].id, own[1].id}}),
              IsRejectedWith("no instance of scan_detector"));
  for (const Candidate& instance : own) cluster.kill_node(instance.id);
  cluster.run_for(3s);
  EXPECT_THAT(list_active_instances(cluster.fetch_status(), 1), Each(NodeId{}));

  const NodeId spare = cluster.add_instances(1).front();
  EXPECT_THAT(list_active_instances(cluster.wait_until_converged(), 1), Each(spare));
}

TEST_F(ControllerTest, NewOrPausedControllerMovesNothing) {
  start_cluster(7, 7);
  ASSERT_THAT(cluster.send_request(ScaleRequest{"scan_detector", 3}), IsAccepted());
  cluster.wait_until_converged();
  cluster.command_counts.clear();

  cluster.replace_controller();
  cluster.wait_until_converged();
  cluster.set_paused(cluster.get_controller_id(), true);
  cluster.run_for(5s);
  cluster.set_paused(cluster.get_controller_id(), false);
  cluster.wait_until_converged();
  EXPECT_EQ(cluster.count_placement_commands(), 0);
}

TEST_F(ControllerTest, AdoptsTheNewestSpecFromStoresWhenEtcdIsOldEmptyOrOfAnotherCluster) {
  start_cluster(3, 5);
  const ClusterSpec old_spec = cluster.stored_spec.value();
  ClusterSpec foreign_spec = old_spec;
  foreign_spec.layout.cluster_id = 99;
  foreign_spec.revision = 1000;
  ASSERT_THAT(cluster.send_request(ScaleRequest{"nat", 3}), IsAccepted());
  cluster.wait_until_converged();
  ClusterSpec expected = cluster.stored_spec.value();
  cluster.command_counts.clear();

  for (const auto& stored : std::vector<std::optional<ClusterSpec>>{old_spec, {}, foreign_spec}) {
    cluster.stored_spec = stored;
    cluster.replace_controller();
    EXPECT_EQ(cluster.wait_until_converged().segments[0].placement.instances.size(), 3);
    expected.revision = get_first_revision(get_epoch(expected.revision) + 1);
    EXPECT_EQ(encode_spec(cluster.stored_spec.value()), encode_spec(expected));
  }
  EXPECT_EQ(cluster.count_placement_commands(), 0);
}

TEST_F(ControllerTest, GroupWithoutMajorityStopsUntilItIsRecovered) {
  start_cluster(3);
  EXPECT_THAT(recover_lost_groups(), IsRejectedWith("has a quorum"));
  for (const Generation generation : {1, 2}) {
    // The first time one replica survives, and the second time none.
    for (std::size_t index = generation == 1 ? 1 : 0; index < stores.size(); ++index) {
      cluster.kill_node(stores[index]);
    }
    std::ranges::copy(cluster.add_stores(3), std::back_inserter(stores));
    cluster.run_for(5s);
    EXPECT_THAT(cluster.fetch_status().groups, has_health(GroupHealth::kLost));

    ASSERT_THAT(recover_lost_groups(), IsAccepted());
    const ClusterStatus status = cluster.wait_until_converged();
    EXPECT_THAT(status.groups, has_health(GroupHealth::kRedundant));
    EXPECT_THAT(status.groups, Each(Field(&GroupStatus::generation, generation)));
    EXPECT_EQ(cluster.command_counts[MessageType::kRecoverGroup], status.groups.size());
  }
}

TEST_F(ControllerTest, RecoveryWaitsForThePlacementOfNewStoreNodes) {
  start_cluster(3);
  for (const NodeId& store : stores) cluster.kill_node(store);
  // This controller has no replica set, and plans one only after its quiet period.
  cluster.replace_controller();
  cluster.run_for(5s);
  EXPECT_THAT(recover_lost_groups(), IsRejectedWith("start 3 store nodes first"));

  cluster.add_stores(3);
  cluster.run_for(50ms);
  ASSERT_THAT(recover_lost_groups(), IsAccepted());
  EXPECT_THAT(cluster.wait_until_converged().groups, has_health(GroupHealth::kRedundant));
}

TEST_F(ControllerTest, ReloadReachesEveryPartitionAcrossAControllerChange) {
  start_cluster(3);
  const LoadedChain next = load_test_chain(kPartitionCount, 2, "udp_timeout = '400s'");
  ASSERT_THAT(cluster.send_request(make_reload(next)), IsAccepted());
  cluster.replace_controller();

  for (const GroupStatus& group : cluster.wait_until_converged().groups) {
    if (!group.partition) continue;
    EXPECT_EQ(group.partition->config_version, next.version);
    EXPECT_EQ(group.partition->stamped_record_count, 1);
  }
  EXPECT_EQ(cluster.stored_spec->bundles.size(), 1);
  EXPECT_THAT(cluster.send_request(make_reload(load_test_chain(kPartitionCount, 3))),
              IsRejectedWith("another reload"));
}

TEST_F(ControllerTest, ConfigIsNotActiveWhileAPartitionStampsAnother) {
  ASSERT_TRUE(start_cluster(3).is_active_in_all_partitions(chain.version));
  cluster.edit_report = [](const NodeId&, NodeReport& report) {
    for (ReplicaReport& replica : report.replicas) {
      if (replica.partition) replica.partition->stamped_config_version = ConfigVersion{1};
    }
  };
  cluster.run_for(500ms);
  EXPECT_FALSE(cluster.fetch_status().is_active_in_all_partitions(chain.version));
}

TEST_F(ControllerTest, ShardWithAReusedIdIgnoresTheReplicaOfANodeThatMissedItsRemoval) {
  const GroupId shard = start_cluster(4).groups.back().group;
  const NodeId stale_node = cluster.fetch_status().groups.back().leader;
  cluster.set_paused(stale_node, true);
  cluster.wait_until_converged();
  ConfigBundle bundle = chain.bundle;
  bundle.text.erase(bundle.text.rfind("[[function]]"));
  const FunctionRegistry registry = get_builtin_functions();
  const LoadedChain shorter = load_chain(bundle, registry);
  ASSERT_THAT(cluster.send_request(make_reload(shorter)), IsAccepted());
  ASSERT_FALSE(cluster.wait_until_converged().layout->has_group(shard));
  cluster.stored_spec->next_function_id = shard.function_id;  // As after 254 further additions.
  cluster.replace_controller();
  ASSERT_THAT(cluster.send_request(make_reload_request(chain, shorter.version)), IsAccepted());
  ASSERT_EQ(cluster.wait_until_converged().groups.back().group, shard);

  cluster.discard_input(stale_node);
  cluster.set_paused(stale_node, false);
  const ClusterStatus status = cluster.wait_until_converged();
  EXPECT_EQ(status.groups.back().generation, 1);
  EXPECT_TRUE(status.is_redundant());
}

TEST_F(ControllerTest, AdditionThatTheStoreNodesRefuseChangesNothing) {
  const LoadedChain longer = chain;
  ConfigBundle bundle = chain.bundle;
  bundle.text.erase(bundle.text.rfind("[[function]]"));
  const FunctionRegistry registry = get_builtin_functions();
  chain = load_chain(bundle, registry);
  const ClusterStatus before = start_cluster(3);
  ReloadRequest request = make_reload(longer);
  request.table_layouts.at("the shards of scan_detector").front() = "state version 99";
  ASSERT_THAT(cluster.send_request(request), IsAccepted());

  const ClusterStatus status = cluster.wait_until_converged();
  EXPECT_THAT(status.reload_error, testing::ContainsRegex("store:.*state version 99"));
  EXPECT_EQ(status.config.version, chain.version);
  EXPECT_THAT(status.nodes, Each(Field(&NodeStatus::error, "")));
  EXPECT_THAT(status.groups, has_health(GroupHealth::kRedundant));
  EXPECT_EQ(status.groups[0].voters, before.groups[0].voters);
  ASSERT_THAT(cluster.send_request(make_reload(longer)), IsAccepted());
  EXPECT_EQ(cluster.wait_until_converged().config.version, longer.version);
}

TEST_F(ControllerTest, ReloadThatAnInstanceCannotLoadChangesNothing) {
  start_cluster(3);
  ASSERT_THAT(cluster.send_request(make_reload(make_unloadable_chain())), IsAccepted());

  const ClusterStatus status = cluster.wait_until_converged();
  EXPECT_THAT(status.reload_error, HasSubstr("udp_timeout"));
  EXPECT_EQ(status.config.version, chain.version);
  EXPECT_EQ(status.groups[0].partition->stamped_record_count, 0);
}

TEST_F(ControllerTest, AbandonedReloadLeavesNoErrorInTheStatusOrOnAnInstance) {
  start_cluster(3);
  // The second attempt has the same version, because a version is a hash of the content.
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_THAT(cluster.send_request(make_reload(make_unloadable_chain())), IsAccepted());
    const ClusterStatus status =
        cluster.wait_for_status([](auto& current) { return !current.pending_version; });
    EXPECT_THAT(status.reload_error, HasSubstr("udp_timeout"));
    EXPECT_THAT(status.nodes, Each(Field(&NodeStatus::error, "")));

    // The metric instance_load_failed comes from the instance's own report.
    cluster.wait_until_converged();
    for (const NodeId& instance : instances) {
      EXPECT_THAT(cluster.make_instance_report(instance).load_errors, testing::IsEmpty());
    }
  }
}

TEST_F(ControllerTest, FreedInstanceThatCannotLoadTheConfigurationYieldsToASpare) {
  const ClusterStatus before = start_cluster(3, 5);
  ASSERT_THAT(cluster.send_request(ScaleRequest{"nat", 1}), IsAccepted());
  const NodeId used = cluster.wait_until_converged().segments[0].placement.instances.at(0).id;
  const std::vector<Candidate>& nats = before.segments[0].placement.instances;
  const NodeId freed = nats[nats[0].id == used ? 1 : 0].id;
  const LoadedChain next = load_test_chain(kPartitionCount, 2, "udp_timeout = '400s'");
  ASSERT_THAT(cluster.send_request(make_reload(next)), IsAccepted());
  cluster.wait_until_converged();

  cluster.edit_report = [&](const NodeId& id, NodeReport& report) {
    if (id == freed && std::erase(report.loaded_versions, next.version) > 0) {
      report.load_errors[next.version] = "this host lacks a file";
    }
  };
  cluster.kill_node(used);
  cluster.run_for(6s);
  const std::vector<Candidate> after = cluster.fetch_status().segments[0].placement.instances;
  ASSERT_EQ(after.size(), 1);
  EXPECT_NE(after[0].id, freed);
}

TEST_F(ControllerTest, KeepsTheLoadErrorOfTheCurrentConfiguration) {
  cluster.add_stores(3);
  cluster.add_instances(4);
  const InitRequest init = make_init_request(make_unloadable_chain(), ClockMode::kLive, 1, 1);
  ASSERT_THAT(cluster.send_request(init), IsAccepted());
  cluster.run_for(5s);
  EXPECT_THAT(cluster.fetch_status().nodes,
              testing::Contains(Field(&NodeStatus::error, HasSubstr("udp_timeout"))));
  EXPECT_EQ(cluster.command_counts[MessageType::kClearLoadError], 0);
}

TEST_F(ControllerTest, LoadErrorOfADrainedInstanceDoesNotAbortASlowReload) {
  const std::vector<Candidate> nats = start_cluster(3).segments[0].placement.instances;
  ASSERT_THAT(cluster.send_request(make_reload(make_unloadable_chain())), IsAccepted());
  cluster.wait_until_converged();
  ASSERT_THAT(cluster.send_request(DrainRequest{{nats[0].id}}), IsAccepted());
  cluster.wait_until_converged();

  const LoadedChain next = load_test_chain(kPartitionCount, 2, "udp_timeout = '400s'");
  cluster.dropped_command = MessageType::kLoadSegment;
  ASSERT_THAT(cluster.send_request(make_reload(next)), IsAccepted());
  cluster.run_for(5s);
  cluster.dropped_command.reset();

  const ClusterStatus status = cluster.wait_until_converged();
  EXPECT_EQ(status.reload_error, "");
  EXPECT_EQ(status.config.version, next.version);
}

TEST_F(ControllerTest, ReloadOfWhichTheInstancesDieChangesNothing) {
  start_cluster(3);
  const LoadedChain next = load_test_chain(kPartitionCount, 2, "udp_timeout = '400s'");
  cluster.edit_report = [&](const NodeId&, NodeReport& report) {
    if (std::erase(report.loaded_versions, next.version) > 0)
      report.loading_versions.push_back(next.version);
  };
  ASSERT_THAT(cluster.send_request(make_reload(next)), IsAccepted());
  cluster.run_for(1s);
  for (const NodeId& instance : instances) cluster.kill_node(instance);
  cluster.run_for(5s);
  cluster.add_instances(instances.size());

  const ClusterStatus status = cluster.wait_until_converged();
  EXPECT_THAT(status.reload_error, HasSubstr("were lost while they loaded it"));
  EXPECT_EQ(status.config.version, chain.version);
}

// CHAINKEEPER_TEST_NODES=1000 prints the figures in journal/placement.md.
TEST(LargeClusterTest, BoundsTheReportsPerSecondAndStillNoticesADeath) {
  MemoryCluster cluster(20ms);
  const std::vector<NodeId> instances = cluster.add_instances(700);
  cluster.run_for(1s);
  cluster.report_count = 0;
  cluster.kill_node(instances[0]);
  cluster.run_for(4s);
  EXPECT_LE(cluster.report_count, 4000);
  EXPECT_EQ(std::ranges::count(cluster.fetch_status().nodes, NodeState::kDead, &NodeStatus::state),
            1);
}

TEST(LargeClusterTest, ConvergesAndRepairsWithLinearMessages) {
  const char* setting = std::getenv("CHAINKEEPER_TEST_NODES");
  const std::size_t node_count = setting == nullptr ? 60 : std::stoul(setting);
  const std::uint32_t partition_count = std::bit_ceil(node_count);
  MemoryCluster cluster;
  const std::vector<NodeId> stores = cluster.add_stores(node_count * 2 / 15 * 3 + 2);
  const std::vector<NodeId> instances = cluster.add_instances(node_count - stores.size());
  const LoadedChain chain = load_test_chain(partition_count, instances.size() / 2);
  ASSERT_THAT(cluster.send_request(make_init_request(chain, ClockMode::kLive, 1, 1)), IsAccepted());
  ASSERT_TRUE(cluster.wait_until_converged().is_redundant());

  const auto measure_load = [&](const char* phase) {
    cluster.controller_cpu_time = {};
    cluster.report_count = 0;
    cluster.run_for(6s);
    fmt::print("{}: the controller used {:.3f} cores, and got {} reports/s\n", phase,
               cluster.controller_cpu_time / 6.0s, cluster.report_count / 6);
  };
  measure_load("idle");
  cluster.kill_node(stores[0]);
  cluster.kill_node(instances[0]);
  measure_load("repair");
  EXPECT_TRUE(cluster.wait_until_converged().is_redundant());
  fmt::print("the largest command had {} bytes\n", cluster.max_command_byte_count);
  // The description of the tables does not depend on the size of the cluster.
  const std::size_t layout_byte_count = encode_to_bytes(describe_table_layouts(chain)).size();
  EXPECT_LT(cluster.max_command_byte_count, layout_byte_count + 100 * partition_count - 400);
}

TEST(ClusterViewTest, InstanceJoinsTheSegmentOfItsNameBeforeThatOfAFunctionOfTheName) {
  const ClusterSpec spec{.layout = {.functions = {{.name = "a"}, {.name = "b", .id = 1}},
                                    .segments = {{"old", 0, 1}, {"a", 1, 2}}}};
  const NodeRegistry registry(1s);
  EXPECT_EQ(ClusterView(spec, registry).get_segment_index({.requested_segment = "a"}), 1);
}

TEST(ClusterStatusTest, ASilentStoreNodeIsDrainedOnlyIfEveryGroupIsRedundant) {
  MemoryCluster cluster;
  const std::vector<NodeId> stores = cluster.add_stores(3);
  cluster.add_instances(4);
  cluster.send_request(make_init_request(load_test_chain(2, 2), ClockMode::kCapture, 1, 1));
  cluster.wait_until_converged();
  cluster.set_paused(stores[0], true);
  cluster.run_for(4s);
  EXPECT_FALSE(cluster.fetch_status().are_drained({stores[0]}));
  cluster.add_stores(1);
  EXPECT_TRUE(cluster.wait_for_status(&ClusterStatus::is_redundant).are_drained({stores[0]}));
}

}  // namespace
}  // namespace chainkeeper
