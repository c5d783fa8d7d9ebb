// Packets that exceed a datagram cross a lossy path between the edge and the store nodes.
#include <algorithm>

#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class EdgePathTest : public Scenario {
 protected:
  Cluster& start_with_large_packets() {
    settings.clock_mode = ClockMode::kCapture;  // An outcome then has the time of its submission.
    settings.max_payload_byte_count = 4000;
    Cluster& cluster = start_cluster();
    cluster.get_network().add_observer([this](const Envelope& envelope) {
      if (envelope.kind != InputKind::kDatagram) return;
      largest_byte_count =
          std::max(largest_byte_count, envelope.bytes.size() + kDatagramTrailerBytes);
    });
    cluster.get_edge(0).set_outcome_observer(
        [this, &cluster](std::uint32_t, const Outcome& outcome) {
          max_delay = std::max(max_delay, cluster.get_wall_time() - outcome.time);
          ++outcome_count;
        });
    return cluster;
  }

  std::size_t largest_byte_count = 0;
  std::size_t outcome_count = 0;
  Duration max_delay{};
};

TEST_F(EdgePathTest, LossDelaysPacketsOnlyBriefly) {
  Cluster& cluster = start_with_large_packets();
  const Process* edge = cluster.get_edges()[0];
  cluster.get_network().set_filter([edge, random = Random(1)](const Envelope& envelope) mutable {
    return (envelope.from != edge && envelope.to != edge) || !random.draw_chance(0.1);
  });
  cluster.run_for(2s);
  EXPECT_GT(outcome_count, 1000);
  EXPECT_LT(max_delay / 1ms, 100);
  EXPECT_EQ(largest_byte_count, settings.max_datagram_byte_count);
  cluster.finish();
}

TEST_F(EdgePathTest, DatagramsShrinkToPassABlackHoleInBothDirections) {
  settings.function_types = {"nat"};  // It has an action for each packet.
  settings.partition_count = 1;
  settings.max_burst_packet_count = 200;
  settings.mean_burst_interval = 50ms;
  Cluster& cluster = start_with_large_packets();
  const Process* edge = cluster.get_edges()[0];
  std::size_t ingress_drop_count = 0;
  std::size_t egress_drop_count = 0;
  cluster.get_network().set_filter([&](const Envelope& envelope) {
    if ((envelope.from != edge && envelope.to != edge) || envelope.bytes.size() <= 600) return true;
    ++(envelope.from == edge ? ingress_drop_count : egress_drop_count);
    return false;
  });
  cluster.run_for(1s);
  // The next leader's streams start with full-size datagrams.
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  outcome_count = 0;
  cluster.run_for(1s);
  EXPECT_GT(std::min(ingress_drop_count, egress_drop_count), 0);
  EXPECT_GT(outcome_count, 1000);
  EXPECT_LT(max_delay / 1ms, 100);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
