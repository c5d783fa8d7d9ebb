// Instances of two builds. The oracle requires that no batch reaches both.
#include <gmock/gmock.h>

#include "chainkeeper/shared.h"
#include "instance/instance_node.h"
#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

constexpr BuildId kNewBuild{2};

struct Increment {
  static constexpr std::uint8_t kCode = 1;
  using Result = int;
  int amount = 1;

  std::uint64_t get_shard_key() const { return 0; }
};

class IncrementingFunction final : public Function {
 public:
  void process_packet(const Packet& /*packet*/, Context& context) override {
    context.call(Increment{});
  }
};

// Its shard multiplies each amount by `factor`. Without one it has no handler.
FunctionType make_incrementing_type(std::optional<int> factor) {
  return {
      .name = "incrementing",
      .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
        return [](TableSetup&, std::uint32_t) { return std::make_unique<IncrementingFunction>(); };
      },
      .create_shared_state =
          [factor](SharedSetup& setup) {
            if (factor) {
              setup.add_operation<Increment>([value = *factor](const Increment& operation, Time) {
                return value * operation.amount;
              });
            }
            return std::make_unique<SharedState>();
          }};
}

// The new build posts another amount, and has a table.
class AppendingFunction final : public Function {
 public:
  AppendingFunction(TableSetup& setup, bool is_new_build) {
    if (is_new_build) table_.emplace(setup, "appended");
  }

  void process_packet(const Packet& /*packet*/, Context& context) override {
    context.post(Increment{table_ ? 2 : 1});
  }

 private:
  std::optional<Table<bool, int>> table_;
};

class UpgradeTest : public Scenario {
 protected:
  UpgradeTest() {
    settings.function_types = {"digest", "digest"};
    settings.partition_count = 1;
    settings.build_count = 2;
    settings.builds_change_operations = true;
  }

  // Starts two spares of the new build, and drains the old instances of the first segment.
  static void start_upgrade(Cluster& cluster) {
    for (const std::size_t index : {4, 5}) cluster.start_instance_of_build(index, kNewBuild);
    cluster.run_for(300ms);
    const std::vector<Process*>& instances = cluster.get_instances();
    const DrainRequest request{{instances[0]->get_id(), instances[1]->get_id()}};
    ASSERT_EQ(cluster.call_controller(request).code, ReplyCode::kAccepted);
  }

  void kill_leader_before_switch(Cluster& cluster) {
    withhold_commits(3s);
    start_upgrade(cluster);
    cluster.wait_until("four warm instances", [&] {
      return get_partition_report(0).segments[0].warm_instances.size() == 4;
    });
    cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  }

  // Replaces both instances of the first segment while their batches are uncommitted.
  void lose_old_build(Cluster& cluster) {
    withhold_commits(200ms);
    cluster.run_for(100ms);
    for (const std::size_t index : {0, 1}) cluster.start_instance_of_build(index, kNewBuild);
    cluster.start_store(get_store_index(*wait_for_leader(kFirstPartition).process));
  }

  Cluster& start_incrementing_chain(std::optional<int> factor) {
    settings.build_count = 1;
    settings.registry.push_back(make_incrementing_type(factor));
    settings.function_types = {"incrementing"};
    return start_cluster();
  }

  static Process& start_new_store(Cluster& cluster, const FunctionRegistry& registry,
                                  int index = 0) {
    Process& store = cluster.get_network().add_process(fmt::format("store:new{}", index));
    store.start<StoreNode>(store, registry,
                           StoreOptions{.node = {.name = store.get_name(),
                                                 .version = {.protocols = get_program_protocols()}},
                                        .read_wall_clock = [] { return Time(); }});
    cluster.get_control_plane().register_node<StoreNode>(store);
    return store;
  }

  // The one segment has an active instance of the old build, and a standby of the new one.
  Cluster& start_with_standby_of_new_build() {
    settings.function_types = {"digest"};
    Cluster& cluster = start_cluster();
    const bool is_first_active = &get_active_instance(0) == cluster.get_instances()[0];
    cluster.start_instance_of_build(is_first_active ? 1 : 0, kNewBuild);
    cluster.run_for(100ms);
    cluster.wait_for_convergence();
    cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
    return cluster;
  }

  // Cuts the active instance off from `stores`, and returns the longest delay in the next 4 s.
  Duration cut_active_instance(Cluster& cluster, const std::vector<Process*>& stores) {
    const Process& instance = get_active_instance(0);
    for (const Process* store : stores) {
      cluster.get_network().block(*store, instance, PacketClass::kAll, 4s);
    }
    Duration delay{};
    for (int step = 0; step < 200; ++step) {
      cluster.run_for(20ms);
      delay = std::max(delay, cluster.get_edge(0).get_longest_wait());
    }
    return delay;
  }

  // Pauses the active instance after shards have executed operations of its uncommitted batches.
  void pause_after_shard_operations(Cluster& cluster, Duration duration) {
    Process& instance = get_active_instance(0);
    observe<ShardRequest>([&](const Envelope&, const ShardRequest& request) {
      if (first_lost_batch_ == UINT64_MAX) first_lost_batch_ = request.id.batch;
    });
    drop_if<BatchResult>([&](const Envelope&, const BatchResult& result) {
      return result.batch >= first_lost_batch_;
    });
    cluster.run_for(30ms);
    instance.pause(duration);
    cluster.get_network().set_filter({});
  }

  void wait_for_new_build(Cluster& cluster) {
    cluster.wait_until("the new build",
                       [&] { return get_partition_report(0).segments[0].build == kNewBuild; });
  }

 private:
  BatchIndex first_lost_batch_ = UINT64_MAX;
};

TEST_F(UpgradeTest, SwitchesBuildsAtOneStamp) {
  settings.mean_burst_interval = 200us;
  Cluster& cluster = start_cluster();
  start_upgrade(cluster);
  wait_for_new_build(cluster);
  cluster.finish();
  EXPECT_GT(count_events(R"("value":1})"), 0);
  EXPECT_GT(count_events(R"("value":2})"), 0);
  EXPECT_EQ(sum_counter(&NodeCounters::instance_failover_count), 0);
}

TEST_F(UpgradeTest, ReplaysOnTheOldBuildAlthoughTheNewOneIsPreferred) {
  Cluster& cluster = start_cluster();
  Process& active = get_active_instance(0);
  kill_leader_before_switch(cluster);
  cluster.get_network().kill(active);

  wait_for_new_build(cluster);
  EXPECT_GT(cluster.get_wire_monitor().get_reproduced_count(), 0);
  cluster.finish();
}

TEST_F(UpgradeTest, KeepsTheOldBuildAssignedUntilItHasAnsweredANewLeader) {
  Cluster& cluster = start_cluster();
  kill_leader_before_switch(cluster);
  drop_if<InstancePosition>([](const Envelope&, const InstancePosition& position) {
    return position.build != kNewBuild;
  });
  cluster.run_for(500ms);
  cluster.get_network().set_filter({});
  wait_for_new_build(cluster);
  cluster.finish();
}

TEST_F(UpgradeTest, DrainDoesNotEndWhileAPartitionHasNoLeader) {
  Cluster& cluster = start_cluster();
  kill_leader_before_switch(cluster);
  for (Process* store : cluster.get_stores()) store->pause(300ms);
  const std::vector<Process*>& instances = cluster.get_instances();
  cluster.wait_for_status("the drain", [&](const ClusterStatus& status) {
    return status.are_drained({instances[0]->get_id(), instances[1]->get_id()});
  });
  EXPECT_EQ(get_partition_report(0).segments[0].build, kNewBuild);
  cluster.finish();
}

TEST_F(UpgradeTest, ContinuesExactlyAfterTheLossOfEveryInstanceOfABuild) {
  Cluster& cluster = start_cluster();
  lose_old_build(cluster);
  wait_for_new_build(cluster);
  cluster.wait_for_status("the end of the stand-ins", [](const ClusterStatus& status) {
    return std::ranges::all_of(status.nodes, [](const NodeStatus& node) {
      return !node.is_stand_in || node.state == NodeState::kDead;
    });
  });
  cluster.finish();
}

TEST_F(UpgradeTest, WithoutAKeptProgramAPartitionWaitsUntilRecover) {
  settings.keeps_programs = false;
  Cluster& cluster = start_cluster();
  lose_old_build(cluster);
  cluster.run_for(5s);
  ASSERT_TRUE(get_partition_report(0).awaits_build());

  cluster.record_data_loss();
  ASSERT_EQ(cluster.call_controller(RecoverRequest{{{kFirstPartition, 0}}}).code,
            ReplyCode::kAccepted);
  cluster.require_progress();
}

TEST_F(UpgradeTest, WaitEndsWithoutALossWhenTheOldBuildReturnsAsSpares) {
  settings.keeps_programs = false;
  settings.mean_burst_interval = 1ms;
  settings.spare_count = 2;
  Cluster& cluster = start_cluster();
  withhold_commits(200ms);
  cluster.run_for(100ms);
  for (std::size_t index = 0; index < cluster.get_instances().size(); ++index) {
    cluster.start_instance_of_build(index, kNewBuild);
  }
  cluster.start_store(get_store_index(*wait_for_leader(kFirstPartition).process));
  cluster.set_sending(false);
  cluster.run_for(6s);
  ASSERT_TRUE(get_partition_report(0).awaits_build());
  for (std::size_t index = 0; index < cluster.get_instances().size(); ++index) {
    const NodeReport instance =
        cluster.get_instances()[index]->get_node<InstanceNode>().make_report();
    if (instance.segment.empty()) cluster.start_instance_of_build(index, BuildId{1});
  }
  wait_for_new_build(cluster);
  cluster.finish();
}

TEST_F(UpgradeTest, StandInReplacesAnInstanceThatPausesAfterItsShardOperations) {
  settings.mean_burst_interval = 1ms;
  Cluster& cluster = start_with_standby_of_new_build();
  pause_after_shard_operations(cluster, 3s);
  for (int step = 0; step < 200; ++step) {
    cluster.run_for(20ms);
    ASSERT_LE(cluster.get_edge(0).get_longest_wait(), 1s) << step;
  }
  cluster.finish();
}

TEST_F(UpgradeTest, BuildThatOnlyOneDomainHasStaysIdle) {
  settings.keeps_programs = false;
  settings.function_types = {"digest"};
  settings.partition_count = 6;
  settings.instance_count = 3;
  Cluster& cluster = start_cluster();
  const NodeId id = cluster.start_instance_of_build(0, kNewBuild).get_id();
  cluster.run_for(3s);
  EXPECT_EQ(count_events("build_changed"), 0);
  cluster.wait_for_status("its note", [&](const ClusterStatus& status) {
    return status.find_node(id)->lacks_second_domain;
  });
  cluster.start_instance_of_build(1, kNewBuild);
  cluster.wait_until("every partition to switch", [&] {
    return std::ranges::all_of(std::array{0, 1, 2, 3, 4, 5}, [&](int partition) {
      return get_partition_report(partition).segments[0].build == kNewBuild;
    });
  });
  cluster.finish();
}

TEST_F(UpgradeTest, LeaderCutFromTheOnlyInstanceOfItsBuildHandsOver) {
  settings.keeps_programs = false;
  Cluster& cluster = start_with_standby_of_new_build();
  EXPECT_LT(cut_active_instance(cluster, {wait_for_leader(kFirstPartition).process}), 1s);
  cluster.finish();
}

TEST_F(UpgradeTest, StandInContinuesIfTheOnlyInstanceOfItsBuildReachesNoReplicaOfItsShard) {
  settings.store_count = 6;
  settings.partition_count = 3;
  Cluster& cluster = start_with_standby_of_new_build();
  std::vector<Process*> voters;
  for (const NodeId& voter : wait_for_leader(kFirstShard).report.voters) {
    voters.push_back(cluster.get_network().find_process(voter));
  }
  ASSERT_EQ(std::ranges::count(voters, wait_for_leader(kFirstPartition).process), 0);
  EXPECT_LT(cut_active_instance(cluster, voters), 2s);
  cluster.finish();
}

TEST_F(UpgradeTest, OutageOfAShardLosesNoBuild) {
  settings.store_count = 6;
  settings.partition_count = 3;
  Cluster& cluster = start_with_standby_of_new_build();
  for (const NodeId& voter : wait_for_leader(kFirstShard).report.voters) {
    cluster.get_network().find_process(voter)->pause(3s);
  }
  cluster.run_for(5s);
  cluster.finish();
}

TEST_F(UpgradeTest, RefusesNodesWithAnotherStateVersion) {
  settings.build_count = 1;
  Cluster& cluster = start_cluster();
  static FunctionRegistry registry = settings.registry;
  std::ranges::find(registry, "digest", &FunctionType::name)->state_version = 1;
  start_new_store(cluster, registry);
  Process& instance = cluster.get_network().add_process("instance:new");
  instance.start<InstanceNode>(
      instance, registry,
      InstanceOptions{
          .node = {.name = instance.get_name(), .version = {.protocols = get_program_protocols()}},
          .loads_in_background = false});
  cluster.get_control_plane().register_node<InstanceNode>(instance);
  cluster.call_controller(ScaleRequest{"digest_0", 3});

  cluster.wait_for_status("two refusals", [](const ClusterStatus& status) {
    return std::ranges::count_if(status.nodes, [](const NodeStatus& node) {
             return node.error.find("needs a planned stop") != std::string::npos;
           }) == 2;
  });
  cluster.finish();
}

TEST_F(UpgradeTest, OperationWithoutAHandlerIsReported) {
  Cluster& cluster = start_incrementing_chain(/*factor=*/std::nullopt);
  cluster.run_for(100ms);
  EXPECT_THAT(list_function_errors(),
              testing::Contains("the store node has no handler for operation 1 with 4 bytes"));
  cluster.finish();
}

TEST_F(UpgradeTest, FailoverFromTheLastInstanceOfABuildTakesAtMostOneSecond) {
  Cluster& cluster = start_with_standby_of_new_build();
  EXPECT_LE(cut_active_instance(cluster, cluster.get_stores()), 1s);
  cluster.finish();
}

TEST_F(UpgradeTest, FailoverBetweenBuildsInOneDomainTakesAtMostOneSecond) {
  settings.store_count = settings.replica_count = 1;
  Cluster& cluster = start_with_standby_of_new_build();
  EXPECT_LE(cut_active_instance(cluster, cluster.get_stores()), 1s);
  cluster.finish();
}

TEST_F(UpgradeTest, FurtherStandInStartsIfEveryInstanceOfABuildIsCutOff) {
  settings.function_types = {"digest"};
  settings.instance_count = 3;
  Cluster& cluster = start_cluster();
  const Process* active = &get_active_instance(0);
  const std::vector<Process*> instances = cluster.get_instances();
  const std::size_t other_index = instances[0] == active ? 1 : 0;
  cluster.start_instance_of_build(other_index, kNewBuild);
  cluster.run_for(100ms);
  cluster.wait_for_convergence();
  ASSERT_NE(get_partition_report(0).segments[0].build, kNewBuild);
  withhold_commits(100ms);
  cluster.run_for(50ms);
  for (const Process* instance : cluster.get_instances()) {
    if (instance == cluster.get_instances()[other_index]) continue;
    for (const Process* store : cluster.get_stores())
      cluster.get_network().block(*store, *instance, PacketClass::kAll, 10s);
  }
  for (int step = 0; step < 300; ++step) {
    cluster.run_for(20ms);
    ASSERT_LE(cluster.get_edge(0).get_longest_wait(), 3s) << step;
  }
  cluster.finish();
}

TEST_F(UpgradeTest, FailoverOfFourSegmentsFromTheirLastInstancesTakesAtMostOneSecond) {
  settings.function_types.assign(4, "digest");
  Cluster& cluster = start_cluster();
  const std::vector<SegmentReport> segments = get_partition_report(0).segments;
  for (std::size_t index = 0; index < cluster.get_instances().size(); ++index) {
    const NodeId id = cluster.get_instances()[index]->get_id();
    if (std::ranges::count(segments, id, &SegmentReport::active_instance) == 0) {
      cluster.start_instance_of_build(index, kNewBuild);
    }
  }
  cluster.run_for(100ms);
  cluster.wait_for_convergence();
  withhold_commits(200ms);  // So each segment has uncommitted batches.
  cluster.run_for(100ms);
  for (const SegmentReport& segment : segments) {
    cluster.get_network().find_process(segment.active_instance)->pause(4s);
  }
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  for (int step = 0; step < 120; ++step) {
    cluster.run_for(10ms);
    ASSERT_LE(cluster.get_edge(0).get_longest_wait(), 1s) << step;
  }
}

TEST_F(UpgradeTest, StandInReplaysBatchesBeyondTheDispatchWindow) {
  settings.mean_burst_interval = 1ms;
  settings.window_byte_count = 8 << 20;
  settings.function_types = {"digest"};
  Cluster& cluster = start_cluster();
  BatchIndex pending_count = 0;
  observe<ProcessBatch>([&](const Envelope&, const ProcessBatch& batch) {
    pending_count = batch.batch - batch.header.checkpoint;
  });
  withhold_commits(60s);
  cluster.wait_until("600 uncommitted batches", [&] { return pending_count > 600; });
  for (const std::size_t index : {0, 1}) cluster.start_instance_of_build(index, kNewBuild);
  cluster.start_store(get_store_index(*wait_for_leader(kFirstPartition).process));
  withhold_commits(0s);
  wait_for_new_build(cluster);
  cluster.finish();
}

// Without kept programs, the controller would move the partition before the pause.
TEST_F(UpgradeTest, PartitionContinuesAlthoughThePausedInstanceWasUnassigned) {
  settings.mean_burst_interval = 1ms;
  settings.function_types = {"digest"};
  settings.spare_count = 3;
  Cluster& cluster = start_cluster();
  const Process* old_instance = &get_active_instance(0);
  for (std::size_t index = 0; index < cluster.get_instances().size(); ++index) {
    if (cluster.get_instances()[index] != old_instance) {
      cluster.start_instance_of_build(index, kNewBuild);
    }
  }
  cluster.run_for(300ms);
  cluster.call_controller(ScaleRequest{"digest_0", 5});
  cluster.wait_for_convergence();
  ASSERT_EQ(&get_active_instance(0), old_instance);
  pause_after_shard_operations(cluster, 6s);
  cluster.run_for(5s);
  ASSERT_FALSE(get_partition_report(0).awaits_build());
  cluster.run_for(4s);
  ASSERT_FALSE(get_partition_report(0).is_halted);
  cluster.finish();
}

// The only instance of the old build pauses. The parameter is `keeps_programs`.
class BuildPauseTest : public UpgradeTest, public testing::WithParamInterface<bool> {
 protected:
  BuildPauseTest() { settings.keeps_programs = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(KeptPrograms, BuildPauseTest, testing::Bool());

TEST_P(BuildPauseTest, ResumedInstanceHaltsNothing) {
  Cluster& cluster = start_with_standby_of_new_build();
  get_active_instance(0).pause(1500ms);
  withhold_commits(2s);  // So the shard still has the batches that wait in the paused instance.
  cluster.run_for(2400ms);
  ASSERT_FALSE(get_partition_report(0).is_halted);
  cluster.finish();
}

TEST_P(BuildPauseTest, PartitionContinuesAlthoughTheInstanceHasReachedOneOfTwoShards) {
  settings.shard_count = 2;
  Cluster& cluster = start_with_standby_of_new_build();
  cluster.set_sending(false);
  cluster.run_for(2s);
  drop_if<ShardRequest>(
      [](const Envelope&, const ShardRequest& request) { return request.id.shard.index != 0; });
  for (std::uint16_t port = 100; port < 150; ++port) submit_packet(cluster, kUdp, port);
  cluster.run_for(30ms);
  get_active_instance(0).pause(3s);
  cluster.run_for(10ms);
  cluster.get_network().set_filter({});
  cluster.run_for(6s);
  ASSERT_FALSE(get_partition_report(0).awaits_build());
  cluster.finish();
}

// The outage starts at another point of the batches in flight for each seed.
class BuildOutageTest : public UpgradeTest, public testing::WithParamInterface<int> {
 protected:
  Cluster& run_outage();
};

Cluster& BuildOutageTest::run_outage() {
  settings.seed = GetParam();
  settings.mean_burst_interval = GetParam() % 2 == 0 ? 500us : 3ms;
  settings.shard_count = 1 + GetParam() % 3;
  if (GetParam() % 4 == 3) settings.joined_functions = {1};
  Cluster& cluster = start_cluster();
  std::vector<Process*> old_instances;
  for (std::size_t segment = 0; segment < settings.count_segments(); ++segment) {
    old_instances.push_back(&get_active_instance(0, segment));
  }
  for (std::size_t index = 0; index < cluster.get_instances().size(); ++index) {
    if (std::ranges::count(old_instances, cluster.get_instances()[index]) == 0) {
      cluster.start_instance_of_build(index, kNewBuild);
    }
  }
  cluster.run_for(100ms);
  cluster.wait_for_convergence();
  cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
  if (GetParam() % 5 < 3) withhold_commits(100ms);
  cluster.run_for(GetParam() % 7 * 3ms);
  cluster.set_sending(false);
  old_instances.front()->pause(2s);
  if (GetParam() % 8 < 2) old_instances.back()->pause(2500ms);
  cluster.run_for(1500ms);
  if (GetParam() % 5 == 0)
    cluster.start_store(get_store_index(*wait_for_leader(kFirstPartition).process));
  cluster.set_sending(true);
  cluster.run_for(2s);
  return cluster;
}

TEST_P(BuildOutageTest, PartitionContinuesExactly) {
  Cluster& cluster = run_outage();
  ASSERT_FALSE(get_partition_report(0).is_halted);
  cluster.finish();
}

TEST_P(BuildOutageTest, WithoutAKeptProgramThePartitionContinuesExactlyWhenTheOldBuildReturns) {
  settings.keeps_programs = false;
  Cluster& cluster = run_outage();
  ASSERT_FALSE(get_partition_report(0).is_halted);
  ASSERT_FALSE(get_partition_report(0).awaits_build());
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(Seeds, BuildOutageTest, testing::Range(15, 36));
INSTANTIATE_TEST_SUITE_P(FurtherSeeds, BuildOutageTest, testing::Values(49, 53, 59, 232, 238, 296));

TEST_F(UpgradeTest, OldBuildReturnsAlthoughTheNewOneHasAppendedATable) {
  bool is_new_build = false;
  FunctionType type = make_incrementing_type(/*factor=*/1);
  type.load = [&](ConfigReader&, const AddressPlan&) -> FunctionFactory {
    return [&](TableSetup& setup, std::uint32_t) {
      return std::make_unique<AppendingFunction>(setup, is_new_build);
    };
  };
  settings.registry.push_back(type);
  settings.function_types = {"incrementing"};
  settings.build_count = 1;
  Cluster& cluster = start_cluster();
  const BuildId old_build = get_partition_report(0).segments[0].build;
  withhold_commits(200ms);
  cluster.run_for(100ms);
  is_new_build = true;
  for (const std::size_t index : {0, 1}) cluster.start_instance_of_build(index, kNewBuild);
  cluster.start_store(get_store_index(*wait_for_leader(kFirstPartition).process));
  cluster.run_for(4s);
  ASSERT_TRUE(get_partition_report(0).awaits_build());
  is_new_build = false;
  for (const std::size_t index : {0, 1}) cluster.start_instance_of_build(index, old_build);
  cluster.finish();
}

TEST_F(UpgradeTest, InstanceWithAnAddedOperationIsRefusedUntilEveryStoreNodeHasIt) {
  Cluster& cluster = start_incrementing_chain(/*factor=*/std::nullopt);
  cluster.set_sending(false);
  static FunctionRegistry registry;
  registry = {make_incrementing_type(/*factor=*/1)};
  const auto find_load_error = [&] {
    Process& instance = cluster.get_network().add_process(
        fmt::format("instance:{}", cluster.get_network().get_processes().size()));
    const auto& node = instance.start<InstanceNode>(
        instance, registry,
        InstanceOptions{.node = {.name = instance.get_name(),
                                 .version = {.protocols = get_program_protocols()}},
                        .loads_in_background = false});
    cluster.get_control_plane().register_node<InstanceNode>(instance);
    cluster.call_controller(ScaleRequest{"incrementing_0", 3});
    cluster.run_for(2s);
    const NodeReport report = node.make_report();
    return report.loaded_versions.empty()
               ? report.load_errors.at(cluster.get_layout().initial_config_version)
               : "";
  };
  for (int index = 0; index < 3; ++index) start_new_store(cluster, registry, index);
  EXPECT_THAT(find_load_error(), testing::HasSubstr("adds shared operation 1 of incrementing_0"));
  for (Process* store : cluster.get_stores()) {
    cluster.get_network().kill(*store);
    cluster.run_for(4s);
  }
  EXPECT_EQ(find_load_error(), "");
}

}  // namespace
}  // namespace chainkeeper::simulation
