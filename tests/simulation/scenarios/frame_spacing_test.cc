// Many edges and partitions on machines whose messages are costly.
#include <set>
#include <tuple>

#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class FrameSpacingTest : public Scenario {
 protected:
  Cluster& start_mesh(int edge_count, int partition_count = 6, Duration burst_interval = 250us) {
    settings.partition_count = partition_count;
    settings.store_count = 6;
    settings.edge_count = edge_count;
    settings.mean_burst_interval = burst_interval * edge_count;
    settings.network = {.latency = 1ms, .jitter = 1ms, .send_cost = 60us};
    Cluster& cluster = start_cluster();
    observe<IngressHeader>([this](const Envelope&, const IngressHeader&) { ++ingress_count_; });
    observe<SpacedEgress>([this](const Envelope&, const SpacedEgress&) { ++spaced_count_; });
    cluster.run_for(700ms);
    return cluster;
  }

  Duration measure_longest_wait(Cluster& cluster, Duration duration) {
    Duration wait{};
    for (ingress_count_ = 0; duration > 0s; duration -= 1ms) {
      cluster.run_for(1ms);
      for (const Process* edge : cluster.get_edges())
        wait = std::max(wait, edge->get_node<TrafficEdge>().get_longest_wait());
    }
    return wait;
  }

  int ingress_count_ = 0;
  int spaced_count_ = 0;
};

// The 18,000 packets per second would otherwise take 13,000 frames.
TEST_F(FrameSpacingTest, LeadersSpaceTheFramesOfManyEdges) {
  Cluster& cluster = start_mesh(/*edge_count=*/14);
  EXPECT_LT(measure_longest_wait(cluster, 500ms), 100ms);
  EXPECT_GT(spaced_count_, 0);
  EXPECT_LT(ingress_count_, 3500);
  cluster.finish();
}

TEST_F(FrameSpacingTest, PartitionsOfOneStoreNodeShareTheirBursts) {
  // At this load most streams have a packet for each burst.
  Cluster& cluster = start_mesh(/*edge_count=*/8, /*partition_count=*/24, /*burst_interval=*/125us);
  std::set<std::tuple<const Process*, const Process*, MonotonicTime>> bursts;
  observe<IngressHeader>([&](const Envelope& envelope, const IngressHeader& header) {
    bursts.emplace(envelope.from, envelope.to, header.send_time);
  });
  EXPECT_LT(measure_longest_wait(cluster, 500ms), 150ms);
  EXPECT_GT(ingress_count_, 2 * std::ssize(bursts));
  cluster.finish();
}

TEST_F(FrameSpacingTest, SpacedEdgesFollowANewLeader) {
  Cluster& cluster = start_mesh(/*edge_count=*/14);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process, /*is_silent=*/true);
  EXPECT_LT(measure_longest_wait(cluster, 700ms), 400ms);
  cluster.finish();
}

TEST_F(FrameSpacingTest, LeadersNameNoSpacingBeforeProtocolEight) {
  settings.protocols = {7, 7};
  start_mesh(/*edge_count=*/14).finish();
  EXPECT_EQ(spaced_count_, 0);
}

}  // namespace
}  // namespace chainkeeper::simulation
