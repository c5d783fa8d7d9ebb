// Traffic avoids failed links. check_progress has the limits.
#include <set>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/progress_oracle.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

struct CutKind {
  const char* name = "";
  PacketClass packets = PacketClass::kAll;
  bool is_one_way = false;
  bool is_reversed = false;

  friend std::ostream& operator<<(std::ostream& stream, const CutKind& kind) {
    return stream << kind.name;
  }
};

class PartialFaultTest : public Scenario, public testing::WithParamInterface<CutKind> {
 protected:
  using Processes = std::vector<Process*>;

  PartialFaultTest() {
    settings.mean_burst_interval = 30ms;
    settings.max_burst_packet_count = 80;  // So that each link carries large messages.
  }

  Processes list_voters(Cluster& cluster, const GroupId& group) {
    Processes voters;
    for (const NodeId& voter : wait_for_leader(group).report.voters) {
      voters.push_back(cluster.get_network().find_process(voter));
    }
    return voters;
  }

  // `remedy` is expected if the cut affects `channel`. A failover must work without a controller.
  static void check_cut(Cluster& cluster, Processes first, Processes second, Remedy remedy,
                        Channel channel = Channel::kStream) {
    const CutKind& kind = GetParam();
    if (kind.is_reversed) std::swap(first, second);
    const bool is_harmless = kind.packets != PacketClass::kAll &&
                             (kind.packets == PacketClass::kUdp) == (channel == Channel::kStream);
    const ProgressResult result =
        check_progress(cluster, {first, second, kind.packets, kind.is_one_way},
                       /*kills_controllers=*/remedy == Remedy::kFailover);
    EXPECT_EQ(result.remedy, is_harmless ? Remedy::kFailover : remedy);
    if (is_harmless && kind.packets != PacketClass::kLarge) {
      EXPECT_LT(result.longest_delay, 20ms);
    }
    RecordProperty("longest_delay_ms", static_cast<int>(result.longest_delay / 1ms));
    cluster.finish();
  }
};

TEST_P(PartialFaultTest, LeaderCutFromItsActiveInstance) {
  Cluster& cluster = start_cluster();
  check_cut(cluster, {wait_for_leader(kFirstPartition).process}, {&get_active_instance(0)},
            Remedy::kFailover);
}

TEST_P(PartialFaultTest, LeaderCutFromAllInstances) {
  Cluster& cluster = start_cluster();
  check_cut(cluster, {wait_for_leader(kFirstPartition).process}, cluster.get_instances(),
            Remedy::kFailover);
}

TEST_P(PartialFaultTest, LeaderCutFromItsFollowers) {
  Cluster& cluster = start_cluster();
  Process* leader = wait_for_leader(kFirstPartition).process;
  Processes followers = cluster.get_stores();
  std::erase(followers, leader);
  check_cut(cluster, {leader}, followers, Remedy::kFailover);
}

TEST_P(PartialFaultTest, LeaderCutFromOneOfTwoEdges) {
  settings.edge_count = 2;
  Cluster& cluster = start_cluster();
  check_cut(cluster, {wait_for_leader(kFirstPartition).process}, {cluster.get_edges()[0]},
            Remedy::kFailover, Channel::kDatagrams);
}

TEST_P(PartialFaultTest, ShardLeaderCutFromAllInstances) {
  Cluster& cluster = start_cluster();
  check_cut(cluster, {wait_for_leader(kFirstShard).process}, cluster.get_instances(),
            Remedy::kFailover);
}

TEST_P(PartialFaultTest, LeadersOfAPartitionAndOfSeveralShardsCutFromAllInstances) {
  settings.function_types = {"digest", "digest", "digest"};
  settings.joined_functions = {1, 2};
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  Processes leaders{wait_for_leader(kFirstPartition).process,
                    wait_for_leader(GroupId::for_shard(1, 0)).process};
  ASSERT_NE(leaders[0], leaders[1]);
  check_cut(cluster, std::move(leaders), cluster.get_instances(), Remedy::kFailover);
}

TEST_P(PartialFaultTest, ShardLeadersOfSeveralSegmentsCutFromAllInstances) {
  settings.function_types = {"digest", "digest", "digest"};
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  Processes leaders = cluster.get_stores();
  std::erase(leaders, wait_for_leader(kFirstPartition).process);
  int cut_shard_count = 0;
  for (const int function_id : {0, 1, 2}) {
    const Process* leader = wait_for_leader(GroupId::for_shard(function_id, 0)).process;
    cut_shard_count += std::ranges::count(leaders, leader);
  }
  ASSERT_GE(cut_shard_count, 2);
  check_cut(cluster, std::move(leaders), cluster.get_instances(), Remedy::kFailover);
}

TEST_P(PartialFaultTest, ActiveInstanceCutFromEveryReplicaOfItsShard) {
  settings.store_count = 6;
  settings.partition_count = 3;
  Cluster& cluster = start_cluster();
  const Processes voters = list_voters(cluster, kFirstShard);
  ASSERT_THAT(voters, testing::Not(testing::Contains(wait_for_leader(kFirstPartition).process)));
  check_cut(cluster, voters, {&get_active_instance(0)}, Remedy::kFailover);
}

TEST_P(PartialFaultTest, TwoOfThreeRacksCutFromEachOther) {
  settings.partition_count = 3;
  Cluster& cluster = start_cluster();
  const Processes& stores = cluster.get_stores();
  const Processes& instances = cluster.get_instances();
  check_cut(cluster, {stores[0], instances[0]}, {stores[1], instances[1], cluster.get_edges()[0]},
            Remedy::kFailover,
            GetParam().packets == PacketClass::kUdp ? Channel::kDatagrams : Channel::kStream);
}

TEST_P(PartialFaultTest, SpareReplacesInstancesThatNoStoreNodeReaches) {
  settings.spare_count = 1;
  Cluster& cluster = start_cluster();
  check_cut(cluster, cluster.get_stores(), {cluster.get_instances()[0], cluster.get_instances()[1]},
            Remedy::kController);
}

TEST_P(PartialFaultTest, GroupsGetAReplicaThatReachesTheInstances) {
  settings.store_count = 4;
  Cluster& cluster = start_cluster();
  const Processes voters = list_voters(cluster, kFirstPartition);
  check_cut(cluster, voters, cluster.get_instances(), Remedy::kController);
  cluster.run_for(5s);
  EXPECT_THAT(list_voters(cluster, kFirstPartition), testing::UnorderedElementsAreArray(voters));
}

TEST_P(PartialFaultTest, PartitionsGetAReplicaThatReachesTheEdge) {
  settings.store_count = 4;
  Cluster& cluster = start_cluster();
  check_cut(cluster, list_voters(cluster, kFirstPartition), cluster.get_edges(),
            Remedy::kController, Channel::kDatagrams);
}

TEST_P(PartialFaultTest, StatusNamesTheLinkIfNoStoreNodeReachesAnInstance) {
  Cluster& cluster = start_cluster();
  check_cut(cluster, cluster.get_stores(), cluster.get_instances(), Remedy::kNone);
}

TEST_P(PartialFaultTest, StatusNamesTheLinkIfNoStoreNodeReachesTheEdge) {
  Cluster& cluster = start_cluster();
  check_cut(cluster, cluster.get_stores(), cluster.get_edges(), Remedy::kNone, Channel::kDatagrams);
}

INSTANTIATE_TEST_SUITE_P(
    , PartialFaultTest,
    testing::Values(CutKind{"Full"}, CutKind{.name = "Forward", .is_one_way = true},
                    CutKind{.name = "Reverse", .is_one_way = true, .is_reversed = true},
                    CutKind{"Tcp", PacketClass::kTcp}, CutKind{"Udp", PacketClass::kUdp},
                    CutKind{"Large", PacketClass::kLarge}),
    testing::PrintToStringParamName());

using LinkHealthTest = Scenario;

TEST_F(LinkHealthTest, RepairLeavesASpareThatIsCutOffAndStatusSaysWhy) {
  settings.store_count = 5;
  Cluster& cluster = start_cluster();
  const std::vector<Process*> stores = cluster.get_stores();
  for (const Process* member : {stores[1], stores[2]}) {
    cluster.get_network().block(*member, *stores[3], PacketClass::kTcp, 60s);
  }
  cluster.get_network().kill(*stores[0]);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.is_fully_redundant());
  EXPECT_THAT(
      cluster.call_controller(StatusRequest{}).status->find_node(stores[3]->get_id())->error,
      testing::StartsWith("a repair stalled, because it is cut off from store:"));
  cluster.finish();
}

TEST_F(LinkHealthTest, ExcludedSpareIsUsedOnceNoOtherIsLeft) {
  settings.store_count = 5;
  Cluster& cluster = start_cluster();
  const std::vector<Process*> stores = cluster.get_stores();
  for (const Process* member : {stores[1], stores[2]}) {
    cluster.get_network().block(*member, *stores[3], PacketClass::kTcp, 5s);
  }
  cluster.get_network().kill(*stores[0]);
  cluster.run_for(6s);
  ASSERT_NE(cluster.call_controller(StatusRequest{}).status->find_node(stores[3]->get_id())->error,
            "");
  cluster.get_network().kill(*stores[4]);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.is_fully_redundant());
}

TEST_F(LinkHealthTest, GroupsAreNotLostWhileOnlyTheControllerIsCutOff) {
  Cluster& cluster = start_cluster();
  for (const Process* store : cluster.get_stores()) {
    cluster.get_network().block(*store, *cluster.get_control_plane().find_elected_controller(),
                                PacketClass::kAll, 60s);
  }
  cluster.run_for(3s);
  const ClusterStatus status = *cluster.call_controller(StatusRequest{}).status;
  EXPECT_EQ(status.unreported_nodes.size(), 3);
  EXPECT_THAT(status.groups,
              testing::Each(testing::Field(&GroupStatus::health, GroupHealth::kUnreported)));
  cluster.finish();
}

TEST_F(LinkHealthTest, InstancesFindANewShardLeaderWithoutDatagrams) {
  Cluster& cluster = start_cluster();
  for (const Process* store : cluster.get_stores()) {
    for (const Process* instance : cluster.get_instances()) {
      cluster.get_network().block(*instance, *store, PacketClass::kUdp, 60s);
    }
  }
  cluster.run_for(1s);
  cluster.get_network().kill(*wait_for_leader(kFirstShard).process);
  cluster.run_for(1s);
  EXPECT_LT(cluster.get_edge(0).get_longest_wait(), 20ms);
  cluster.finish();
}

TEST_F(LinkHealthTest, LeaderCutFromTheEventReaderHandsOver) {
  Cluster& cluster = start_cluster();
  const Process* leader = wait_for_leader(kFirstPartition).process;
  const Process* reader =
      *std::ranges::find(cluster.get_network().get_processes(), "reader", &Process::get_name);
  cluster.get_network().block(*leader, *reader, PacketClass::kTcp, 60s);
  cluster.run_for(1s);
  const HostedReplica successor = wait_for_leader(kFirstPartition);
  EXPECT_NE(successor.process, leader);
  cluster.run_for(5s);
  EXPECT_EQ(wait_for_leader(kFirstPartition).report.term, successor.report.term);
  cluster.finish();
}

TEST_F(LinkHealthTest, CutsOfTwoInstancesOnTheSameBatchAreNoCrashes) {
  Cluster& cluster = start_cluster();
  std::set<const Process*> cut_instances;
  observe<ProcessBatch>([&](const Envelope& envelope, const ProcessBatch& batch) {
    if (batch.header.partition == 0 && cut_instances.insert(envelope.to).second) {
      cluster.get_network().isolate(*envelope.to, 3s, /*holds_messages=*/true);
    }
  });
  cluster.run_for(2s);
  ASSERT_EQ(cut_instances.size(), 2);
  EXPECT_EQ(get_partition_report(0).alarm, "");
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_saved_batch_count(), 0);
  cluster.finish();
}

TEST_F(LinkHealthTest, PausedEdgeMovesNoLeader) {
  Cluster& cluster = start_cluster();
  const std::uint64_t term = wait_for_leader(kFirstPartition).report.term;
  for (int count = 1; count <= 10; ++count) {
    withhold_commits(200ms);  // The edge then reports that it waits.
    cluster.run_for(150ms);
    cluster.get_edges()[0]->pause(count * 70ms);
    cluster.run_for(1s);
  }
  EXPECT_EQ(wait_for_leader(kFirstPartition).report.term, term);
  cluster.finish();
}

using LongChainTest = Scenario;

// No replica reaches an instance, so the partition and a shard of each segment need another one.
TEST_F(LongChainTest, ControllerMovesTheShardsOfALongChainWithinFiveSeconds) {
  settings.function_types.assign(8, "digest");
  settings.partition_count = settings.replica_count = 1;
  settings.store_count = settings.shard_count = 2;
  Cluster& cluster = start_cluster();
  const PartialFault fault{cluster.get_instances(), {wait_for_leader(kFirstPartition).process}};
  ASSERT_EQ(find_remedy(cluster, fault), Remedy::kController);
  EXPECT_NO_THROW(check_progress(cluster, fault, false));
}

Duration measure_longest_wait(Cluster& cluster, Duration duration) {
  Duration longest_wait{};
  for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
    cluster.run_for(20ms);
    longest_wait = std::max(longest_wait, cluster.get_edge(0).get_longest_wait());
  }
  return longest_wait;
}

using RecoveryLimitTest = Scenario;

// The partition and then a shard hand over, and each detection takes round trips.
TEST_F(RecoveryLimitTest, PartialFaultOnASlowNetworkCostsOneSecondPlusTheLongestNormalDelay) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Cluster cluster({.seed = seed,
                     .function_types = {"digest", "digest", "digest"},
                     .partition_count = 3,
                     .shard_count = 1,
                     .network = {.latency = 1ms, .jitter = 15ms},
                     .mean_burst_interval = 10ms});
    cluster.start();
    cluster.run_for(800ms);
    const Duration normal_delay = measure_longest_wait(cluster, 200ms);
    ASSERT_LT(normal_delay / 1ms, 500);
    for (const Process* instance : cluster.get_instances()) {
      cluster.get_network().block(*cluster.get_stores()[seed % 3], *instance, PacketClass::kLarge,
                                  3s);
    }
    EXPECT_LE(measure_longest_wait(cluster, 2s) / 1ms, (1s + normal_delay) / 1ms)
        << "seed " << seed;
    cluster.finish();
  }
}

// A backlog drains only at the rate that the load leaves free.
TEST_F(RecoveryLimitTest, BacklogNearFullLoadDrainsAtTheSpareCapacity) {
  settings.partition_count = 1;
  settings.network = {.latency = 1ms, .jitter = 6ms};
  settings.max_burst_packet_count = 60;
  settings.max_payload_byte_count = 1400;
  settings.mean_burst_interval = 1650us;
  Cluster& cluster = start_cluster();
  double outcome_count = 0;
  cluster.get_edge(0).set_outcome_observer([&](std::uint32_t, const Outcome&) { ++outcome_count; });
  const auto measure_rate = [&](Duration duration) {
    outcome_count = 0;
    cluster.run_for(duration);
    return outcome_count * 1s / duration;
  };
  cluster.run_for(500ms);
  const double load = measure_rate(2s);
  ASSERT_LT(cluster.get_edge(0).get_longest_wait(), 200ms);
  withhold_commits(800ms);
  cluster.run_for(1s);
  const double utilization = load / measure_rate(1s);
  ASSERT_GT(utilization, 0.6);
  ASSERT_LT(utilization, 0.95);

  // 1.2 s have passed since the stall, and the margin is 1 s.
  cluster.run_for(std::chrono::duration_cast<Duration>(800ms * utilization / (1 - utilization)) -
                  200ms);

  EXPECT_LT(cluster.get_edge(0).get_longest_wait() / 1ms, 200);
  cluster.get_edge(0).set_outcome_observer({});
  cluster.finish();
}

using PartialFaultKnownIssueTest = Scenario;

// A leader checks its link to an edge only once that edge waits. check_progress allows 200 ms.
TEST_F(PartialFaultKnownIssueTest, FirstPacketLongAfterACutWaitsAtMost200Milliseconds) {
  Cluster& cluster = start_cluster();
  cluster.set_sending(false);
  cluster.run_for(2s);
  cluster.get_network().block(*wait_for_leader(kFirstPartition).process, *cluster.get_edges()[0],
                              PacketClass::kUdp, 4s);
  cluster.run_for(2s);
  submit_packet(cluster, kUdp, 80);
  cluster.run_for(210ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(cluster.get_edge(0).get_longest_wait(), 200ms), "200ms");
  cluster.run_for(790ms);
  EXPECT_EQ(cluster.get_edge(0).get_longest_wait(), 0s);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
