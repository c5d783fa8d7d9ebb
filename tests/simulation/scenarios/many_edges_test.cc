// The records of many edges share the batches of a partition.
#include <set>

#include "simulation/edge_segment.h"
#include "simulation/scenarios/scenario.h"
#include "store/replica/replica.h"

namespace chainkeeper::simulation {
namespace {

class ManyEdgesTest : public Scenario, public testing::WithParamInterface<ClockMode> {
 protected:
  Cluster& start_with_sixteen_edges() {
    settings.clock_mode = GetParam();
    settings.partition_count = 1;
    settings.edge_count = 16;
    settings.mean_burst_interval = 1ms;
    settings.max_burst_packet_count = 2;
    Cluster& cluster = start_cluster();
    observe<RaftEnvelope>([this](const Envelope&, const RaftEnvelope& raft) {
      const auto* request = std::get_if<AppendRequest>(&raft.message);
      if (request == nullptr || raft.group != kFirstPartition) return;
      for (const RaftEntry& entry : request->entries) {
        if (entry.kind == RaftEntryKind::kCommand) count_edges(entry.data);
      }
    });
    return cluster;
  }

  double get_mean_edge_count() const { return static_cast<double>(edge_count_) / stamp_count_; }

 private:
  void count_edges(const SharedBytes& bytes) {
    const auto entry = decode_from_bytes<PartitionEntry>(bytes);
    const auto* stamp = std::get_if<StampEntry>(&entry);
    if (stamp == nullptr) return;
    std::set<EdgeId> edges;
    for (const RecordRun& run : stamp->runs) edges.insert(run.edge);
    edge_count_ += edges.size();
    ++stamp_count_;
  }

  int edge_count_ = 0;  // The sum over the observed stamp entries.
  int stamp_count_ = 0;
};

TEST_P(ManyEdgesTest, NextLeaderReleasesEachRunOfASharedBatch) {
  settings.store_count = 4;
  Cluster& cluster = start_with_sixteen_edges();
  cluster.run_for(50ms);
  withhold_commits(20ms);
  cluster.run_for(10ms);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster.run_for(100ms);
  EXPECT_GT(get_mean_edge_count(), 3);
  cluster.finish();
}

TEST_P(ManyEdgesTest, UnacknowledgedRunDoesNotRetainItsBatch) {
  Cluster& cluster = start_with_sixteen_edges();
  drop_if<EgressHeader>([&](const Envelope& envelope, const EgressHeader&) {
    return envelope.to == cluster.get_edges()[0] &&
           !read_edge_segment<EgressHeader>(envelope).bytes.empty();
  });
  // All edges together pass the window's size several times.
  cluster.run_for(300ms);
  EXPECT_GT(get_partition_report(0).window_byte_count, settings.window_byte_count / 5);
  EXPECT_EQ(sum_counter(&NodeCounters::refused_record_count), 0);
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(Clocks, ManyEdgesTest,
                         testing::Values(ClockMode::kLive, ClockMode::kCapture));

}  // namespace
}  // namespace chainkeeper::simulation
