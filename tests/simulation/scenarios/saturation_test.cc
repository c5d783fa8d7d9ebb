// An overload delays packets in proportion, and the suspicions that it raises add little work.
#include <map>
#include <set>

#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class SaturationTest : public Scenario {
 protected:
  // Counts the messages themselves, so it depends on no counter of the nodes.
  Cluster& start_observed_cluster(int cpu_count) {
    settings.store_count = settings.host_count = 24;
    settings.domain_count = 3;
    settings.edge_role = EdgeRole::kGateway;
    settings.partition_count = 96;
    settings.instance_count = 12;
    settings.mean_burst_interval = 3ms;
    settings.max_burst_packet_count = 1;
    Cluster& cluster = start_cluster();
    cluster.run_for(1s);
    cluster.get_network().share_cpus(cpu_count);
    observe<ProcessBatch>([this](const Envelope&, const ProcessBatch& batch) {
      if (!batches.emplace(batch.header.partition, batch.batch).second) ++repeated_batch_count;
    });
    observe<BatchResult>([this](const Envelope&, const BatchResult&) { ++result_count; });
    cluster.get_network().add_delivery_observer(
        [this](const Envelope& envelope) { ++input_counts[envelope.to]; });
    return cluster;
  }

  int measure_result_rate(Cluster& cluster) {
    result_count = 0;
    cluster.run_for(2s);
    return result_count / 2;
  }

  std::set<std::pair<std::uint32_t, BatchIndex>> batches;
  std::size_t repeated_batch_count = 0;
  std::map<const Process*, int> input_counts;
  int result_count = 0;
};

TEST_F(SaturationTest, ClusterThatLacksTwoThirdsOfItsCpusKeepsAQuarterOfItsBatchRate) {
  Cluster& cluster = start_observed_cluster(/*cpu_count=*/2);
  const int normal_rate = measure_result_rate(cluster);
  int input_count = 0;
  for (const auto& [process, count] : input_counts) input_count += count;
  const Duration input_cost = Duration{2s} * 6 / input_count;
  for (Process* process : cluster.get_network().get_processes())
    process->set_input_cost(input_cost);
  cluster.run_for(4s);
  EXPECT_GT(cluster.get_edge(0).get_longest_wait(), 1s);
  EXPECT_GE(measure_result_rate(cluster), normal_rate / 4);
  EXPECT_LE(repeated_batch_count, batches.size() / 8);
  cluster.finish();
}

TEST_F(SaturationTest, OverloadedShardCausesFewRepeatedBatches) {
  Cluster& cluster = start_observed_cluster(/*cpu_count=*/8);
  // The controller would move the shard to faster nodes.
  cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
  const HostedReplica leader = wait_for_leader(kFirstShard);
  cluster.run_for(2s);
  const Duration input_cost = Duration{2s} * 5 / 4 / input_counts[leader.process];
  for (const NodeId& voter : leader.report.voters)
    cluster.get_network().find_process(voter)->set_input_cost(input_cost);
  cluster.run_for(8s);
  EXPECT_GT(cluster.get_edge(0).get_longest_wait(), 1s);
  EXPECT_LE(repeated_batch_count, batches.size() / 8);
  cluster.get_control_plane().start_controller(0);
  cluster.finish();
}

// The two instances pause in turn, so every suspicion is right and no hedge helps for long.
TEST_F(SaturationTest, HedgesThatDoNotHelpRepeatFewBatches) {
  settings.partition_count = 1;
  settings.mean_burst_interval = 1ms;
  Cluster& cluster = start_cluster();
  cluster.run_for(100ms);
  observe<ProcessBatch>([this](const Envelope&, const ProcessBatch& batch) {
    if (!batches.emplace(0, batch.batch).second) ++repeated_batch_count;
  });
  for (Process* instance : cluster.get_instances()) {
    instance->throttle(8ms, 12ms, 4s);
    cluster.run_for(6ms);
  }
  cluster.run_for(4s);
  EXPECT_GT(sum_counter(&NodeCounters::hedge_count), 0);
  EXPECT_LE(repeated_batch_count, batches.size() / 6);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
