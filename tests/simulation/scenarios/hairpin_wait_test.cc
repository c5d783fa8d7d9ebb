// The second pass of a packet between two subscribers reports the wait of its first pass.
#include <gmock/gmock.h>

#include "chainkeeper/detail/stamp_delay.h"
#include "chainkeeper/packet_builder.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class HairpinWaitTest : public Scenario {
 protected:
  Cluster& start_idle_cluster(int edge_count = 1) {
    settings.function_types = {"scan_detector"};
    settings.uses_default_scan_timeouts = true;
    settings.sends_commands = false;
    settings.partition_count = 1;
    settings.edge_count = edge_count;
    Cluster& cluster = start_cluster();
    cluster.set_sending(false);
    cluster.run_for(1s);
    return cluster;
  }

  static void submit_second_pass(Cluster& cluster, Duration first_pass_wait) {
    cluster.get_edge(0).submit_hairpin_packet(
        0, build_packet({make_endpoint("100.64.2.1", 5000), make_endpoint("100.64.2.2", 5000)}),
        first_pass_wait);
    cluster.get_edges()[0]->wake();
  }

  std::vector<Duration> stamp_delays;
};

TEST_F(HairpinWaitTest, OnlyTheDelayedPacketsReportTheirLongestFirstPass) {
  Cluster& cluster = start_idle_cluster();
  cluster.get_edge(0).set_outcome_observer([this](std::uint32_t, const Outcome& outcome) {
    stamp_delays.push_back(detail::decode_stamp_delay(outcome.time));
  });
  submit_packet(cluster, kUdp, 200);
  for (const Duration wait : {3s, 1s, 0s}) submit_second_pass(cluster, wait);
  submit_packet(cluster, kUdp, 200);
  cluster.run_for(1s);
  EXPECT_THAT(stamp_delays, testing::ElementsAre(0s, 4s, 4s, 0s, 0s));
}

// Stamps round a delay up to a power of two, so either wait alone gives 4 s or less.
TEST_F(HairpinWaitTest, WaitForALeaderAddsToALongFirstPass) {
  Cluster& cluster = start_idle_cluster();
  cluster.get_edge(0).set_outcome_observer([this](std::uint32_t, const Outcome& outcome) {
    stamp_delays.push_back(detail::decode_stamp_delay(outcome.time));
  });
  cluster.get_network().isolate(*cluster.get_edges()[0], 200ms);
  submit_second_pass(cluster, 3850ms);
  cluster.run_for(2s);
  EXPECT_THAT(stamp_delays, testing::ElementsAre(8s));
}

TEST_F(HairpinWaitTest, LongFirstPassDelaysNoLaterScanEvent) {
  Cluster& cluster = start_idle_cluster();
  submit_second_pass(cluster, 17s);
  cluster.run_for(100ms);
  for (std::uint16_t port = 100; port < 104; ++port) submit_packet(cluster, kTcp, port);
  for (Duration time{}; time < 5s; time += 40ms) {
    submit_packet(cluster, kUdp, 200);
    cluster.run_for(40ms);
  }
  EXPECT_EQ(count_events("\"100.64.1.1\""), 1);
}

TEST_F(HairpinWaitTest, LeaderRelaysTheWaitOfASecondPassToAnotherEdgeForASecond) {
  Cluster& cluster = start_idle_cluster(/*edge_count=*/2);
  const HairpinWait reported{3000, 4};
  std::vector<HairpinWait> relayed;
  cluster.get_edge(0).set_outcome_observer([&](std::uint32_t partition, const Outcome&) {
    cluster.get_edge(0).get_client().report_hairpin_wait(partition, reported);
  });
  cluster.get_edge(1).set_outcome_observer([&](std::uint32_t partition, const Outcome&) {
    relayed.push_back(cluster.get_edge(1).get_client().get_hairpin_wait(partition));
  });
  submit_second_pass(cluster, 0s);
  for (const Duration interval : {10ms, 900ms, 300ms}) {
    cluster.run_for(interval);
    cluster.get_edge(1).submit_record(
        0, RecordKind::kOutboundPacket,
        build_packet({make_endpoint("100.64.2.2", 5000), make_endpoint("100.64.2.1", 5000)}));
    cluster.get_edges()[1]->wake();
  }
  cluster.run_for(100ms);
  EXPECT_THAT(relayed, testing::ElementsAre(reported, reported, HairpinWait{}));
}

}  // namespace
}  // namespace chainkeeper::simulation
