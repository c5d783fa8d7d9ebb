// Edges that have exited, or that take no outcomes, must not stop the others.
#include "simulation/edge_segment.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class EdgeSessionTest : public Scenario {
 protected:
  EdgeSessionTest() { settings.partition_count = 1; }

  // Starts a process that sends one tick, as a command sends one record.
  Process& start_command(Cluster& cluster) {
    Process& process =
        cluster.get_network().add_process(fmt::format("command:{}", ++command_count_ % 64));
    EdgeClient& edge = process
                           .start<ClusterClient>(process, cluster.make_access(),
                                                 EdgeOptions{.sends_commands = true})
                           .get_edge();
    edge.set_outcome_handler([this](std::uint32_t, const Outcome&) { ++outcome_count; });
    edge.submit_record(0, {RecordKind::kTick});
    edge.flush();
    return process;
  }

  int outcome_count = 0;

 private:
  int command_count_ = 0;
};

TEST_F(EdgeSessionTest, CommandsDoNotPreventAHandover) {
  Cluster& cluster = start_cluster();
  const Process& leader = *wait_for_leader(kFirstPartition).process;
  cluster.get_network().cut(leader, *cluster.get_edges()[0], 5s);
  for (int step = 0; step < 100; ++step) {
    Process& command = start_command(cluster);
    cluster.run_for(20ms);
    cluster.get_network().kill(command);
    ASSERT_LT(cluster.get_edge(0).get_longest_wait(), 1s);
  }
  EXPECT_GT(outcome_count, 50);
}

TEST_F(EdgeSessionTest, FinishedCommandsDoNotLockOutAnEdge) {
  constexpr int kRoundCount = 130;
  constexpr int kCommandsPerRound = 32;
  settings.replica_count = settings.store_count = 1;
  Cluster& cluster = start_cluster();
  cluster.set_sending(false);
  for (int round = 0; round < kRoundCount; ++round) {
    for (int count = 0; count < kCommandsPerRound; ++count) start_command(cluster);
    cluster.run_for(50ms);
  }
  EXPECT_EQ(outcome_count, kRoundCount * kCommandsPerRound);
}

TEST_F(EdgeSessionTest, IdleGatewayIsMissingOnlyIfItsStatusIs) {
  settings.edge_count = 1;
  settings.edge_role = EdgeRole::kGateway;
  settings.sends_commands = false;
  Cluster& cluster = start_cluster();
  cluster.set_sending(false);
  cluster.run_for(5s);
  EXPECT_FALSE(get_partition_report(0).lacks_gateway);
  cluster.get_network().isolate(*cluster.get_edges()[0], 4s);
  cluster.run_for(3s);
  EXPECT_TRUE(get_partition_report(0).lacks_gateway);
  cluster.finish();
}

TEST_F(EdgeSessionTest, IdleGatewayThatOnlySendsIsMissing) {
  settings.edge_count = 1;
  settings.edge_role = EdgeRole::kGateway;
  settings.sends_commands = false;
  Cluster& cluster = start_cluster();
  cluster.set_sending(false);
  cluster.run_for(5s);
  for (const Process* store : cluster.get_stores())
    cluster.get_network().cut(*store, *cluster.get_edges()[0], 4s);
  cluster.run_for(3s);
  EXPECT_TRUE(get_partition_report(0).lacks_gateway);
  cluster.run_for(2s);
  EXPECT_FALSE(get_partition_report(0).lacks_gateway);
  cluster.finish();
}

class EdgeContactTest : public EdgeSessionTest, public testing::WithParamInterface<EdgeRole> {};

INSTANTIATE_TEST_SUITE_P(, EdgeContactTest,
                         testing::Values(EdgeRole::kClient, EdgeRole::kGateway,
                                         EdgeRole::kAnnouncingGateway));

TEST_P(EdgeContactTest, EdgeThatOnlySendsCountsIfItIsAGateway) {
  settings.edge_count = 1;
  settings.edge_role = GetParam();
  settings.sends_commands = false;
  Cluster& cluster = start_cluster();
  cluster.run_for(1s);
  for (const Process* store : cluster.get_stores())
    cluster.get_network().cut(*store, *cluster.get_edges()[0], 40s);
  for (const Duration duration : {3s, 12s, 20s}) {
    cluster.run_for(duration);
    EXPECT_EQ(get_partition_report(0).lacks_gateway, GetParam() != EdgeRole::kClient);
  }
}

TEST_F(EdgeSessionTest, EdgeThatOnlySendsDoesNotKeepTheWindowFull) {
  settings.edge_count = 2;
  settings.replica_count = settings.store_count = 1;
  settings.max_burst_packet_count = 20;
  settings.max_payload_byte_count = 1400;
  Cluster& cluster = start_cluster();
  cluster.run_for(2s);
  cluster.get_network().cut(*cluster.get_stores()[0], *cluster.get_edges()[0], 6s);
  Duration longest_wait{};
  for (int step = 0; step < 60; ++step) {
    cluster.run_for(100ms);
    longest_wait = std::max(longest_wait, cluster.get_edge(1).get_longest_wait());
  }
  EXPECT_GT(sum_counter(&NodeCounters::refused_record_count), 0);
  EXPECT_LT(longest_wait, 100ms);
  cluster.finish();
}

TEST_F(EdgeSessionTest, EdgeThatOnlySendsKeepsItsOutcomesWhileNoOtherIsRefused) {
  settings.edge_count = 2;
  settings.replica_count = settings.store_count = 1;
  settings.max_burst_packet_count = 20;
  settings.max_payload_byte_count = 1400;
  Cluster& cluster = start_cluster();
  cluster.run_for(2s);
  cluster.get_network().cut(*cluster.get_stores()[0], *cluster.get_edges()[0], 20s);
  cluster.wait_until("a window that is 60% full", [&] {
    return get_partition_report(0).window_byte_count > cluster.get_layout().window_byte_count * 0.6;
  });
  cluster.get_edge(0).set_sending(false);
  cluster.run_for(4s);
  ASSERT_EQ(sum_counter(&NodeCounters::refused_record_count), 0);
  cluster.finish();
}

TEST_F(EdgeSessionTest, FirstEdgeBackFromACutCostsTheOthersNoOutcomes) {
  settings.edge_count = 3;
  settings.replica_count = settings.store_count = 1;
  settings.max_burst_packet_count = 10;
  settings.max_payload_byte_count = 1400;
  Cluster& cluster = start_cluster();
  cluster.run_for(2s);
  for (int index = 0; index < settings.edge_count; ++index) {
    cluster.get_network().cut(*cluster.get_stores()[0], *cluster.get_edges()[index],
                              index == 0 ? 4s : 4200ms);
  }
  cluster.run_for(4s);
  ASSERT_GT(sum_counter(&NodeCounters::refused_record_count), 0);
  cluster.run_for(1s);
  cluster.finish();
}

TEST_F(EdgeSessionTest, EdgeThatOnlySendsKeepsItsOutcomesInAFullWindow) {
  settings.edge_count = 2;
  settings.replica_count = settings.store_count = 1;
  settings.max_burst_packet_count = 20;
  settings.max_payload_byte_count = 1400;
  Cluster& cluster = start_cluster();
  cluster.run_for(2s);
  cluster.get_network().cut(*cluster.get_stores()[0], *cluster.get_edges()[0], 6s);
  EXPECT_NO_THROW(cluster.run_for(8s));
  cluster.finish();
}

TEST_F(EdgeSessionTest, ReplicaFromASnapshotLimitsOnlyTheEdgeWithAFullWindow) {
  settings.edge_count = 2;
  settings.max_burst_packet_count = 20;
  settings.max_payload_byte_count = 1400;
  Cluster& cluster = start_cluster();
  drop_if<EgressHeader>([&](const Envelope& envelope, const EgressHeader&) {
    return envelope.to == cluster.get_edges()[0] &&
           !read_edge_segment<EgressHeader>(envelope).bytes.empty();
  });
  cluster.wait_until("a full window",
                     [&] { return sum_counter(&NodeCounters::refused_record_count) > 0; });
  for (int index = 0; index < settings.store_count; ++index) {
    cluster.start_store(index);
    cluster.run_for(1s);
    cluster.wait_until("the repair", [&] { return cluster.is_fully_redundant(); });
  }
  cluster.run_for(1s);
  EXPECT_LT(cluster.get_edge(1).get_longest_wait(), 100ms);
  EXPECT_GT(get_partition_report(0).window_byte_count, settings.window_byte_count * 9 / 10);
  EXPECT_LT(get_partition_report(0).window_byte_count, settings.window_byte_count * 5 / 4);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
