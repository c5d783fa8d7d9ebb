// An overload delays packets in proportion, and the suspicions that it raises add little work.
#include <map>
#include <set>
#include <utility>

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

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
    cluster.get_edge(0).set_outcome_observer(
        [this](std::uint32_t, const Outcome&) { ++outcome_count; });
    return cluster;
  }

  // Lets the shard's voters handle only `capacity_percent` of the leader's input, for 8 s. Returns
  // the packet rate in that time as a percentage of the normal one.
  int overload_shard(Cluster& cluster, int capacity_percent) {
    // The controller would move the shard to faster nodes.
    cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
    const HostedReplica leader = wait_for_leader(kFirstShard);
    cluster.run_for(2s);
    const int normal_rate = std::exchange(outcome_count, 0) / 2;
    const Duration input_cost =
        Duration{2s} * 100 / capacity_percent / input_counts[leader.process];
    for (const NodeId& voter : leader.report.voters)
      cluster.get_network().find_process(voter)->set_input_cost(input_cost);
    cluster.run_for(8s);
    return 100 * outcome_count / 8 / normal_rate;
  }

  // Makes the input of the last 2 s cost `cpu_count` CPUs.
  void set_cpu_demand(Cluster& cluster, int cpu_count) {
    int input_count = 0;
    for (const auto& [process, count] : input_counts) input_count += count;
    for (Process* process : cluster.get_network().get_processes())
      process->set_input_cost(Duration{2s} * cpu_count / input_count);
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
  int outcome_count = 0;
};

TEST_F(SaturationTest, ClusterThatLacksTwoThirdsOfItsCpusKeepsAQuarterOfItsBatchRate) {
  Cluster& cluster = start_observed_cluster(/*cpu_count=*/2);
  const int normal_rate = measure_result_rate(cluster);
  set_cpu_demand(cluster, /*cpu_count=*/6);
  cluster.run_for(4s);
  const int rate = measure_result_rate(cluster);
  ASSERT_LT(rate, normal_rate / 2);
  EXPECT_GE(rate, normal_rate / 4);
  EXPECT_LT(cluster.get_edge(0).get_longest_wait(), 1s);
  EXPECT_LE(repeated_batch_count, batches.size() / 8);
  cluster.finish();
}

using StarvedClusterKnownIssueTest = SaturationTest;

// The queries and notices of waiting clients then take a third of the CPU time.
TEST_F(StarvedClusterKnownIssueTest, ClusterWithAFifthOfItsCpuTimeKeepsForwarding) {
  Cluster& cluster = start_observed_cluster(/*cpu_count=*/2);
  cluster.run_for(2s);
  set_cpu_demand(cluster, /*cpu_count=*/10);
  cluster.run_for(8s);
  const std::int64_t wait = cluster.get_edge(0).get_longest_wait() / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(wait, 1000), "wait");
  cluster.finish();
}

// Its process is never descheduled, as on a host with one CPU.
TEST_F(SaturationTest, LeaderWithAThirdOfTheCpuTimeThatItNeedsBuildsNoBacklog) {
  settings.mean_burst_interval = 1ms;
  settings.store_count = settings.partition_count = settings.instance_count = 6;
  Cluster& cluster = start_cluster();
  cluster.get_network().share_cpus(/*cpu_count=*/32);
  Process* leader = wait_for_leader(kFirstPartition).process;
  int input_count = 0;
  cluster.get_network().add_delivery_observer(
      [&](const Envelope& envelope) { input_count += envelope.to == leader ? 1 : 0; });
  cluster.run_for(1s);
  leader->set_input_cost(Duration{3s} / input_count);
  Duration longest_wait{};
  for (int step = 0; step < 60; ++step) {
    cluster.run_for(100ms);
    longest_wait = std::max(longest_wait, cluster.get_edge(0).get_longest_wait());
  }
  EXPECT_LT(longest_wait / 1ms, 1000);
  cluster.finish();
}

// The share is too small for a handover. The instances space their requests by their number.
TEST_F(SaturationTest, ShardLeaderThatLosesAFifthOfItsTimeAddsLittleDelay) {
  settings.instance_count = 160;
  settings.store_count = settings.partition_count = 6;
  settings.mean_burst_interval = 2ms;
  settings.network.latency = 1500us;
  Cluster& cluster = start_cluster();
  wait_for_leader(kFirstShard).process->throttle(20ms, 100ms, 60s);
  Duration longest_wait{};
  for (int step = 0; step < 400; ++step) {
    cluster.run_for(5ms);
    longest_wait = std::max(longest_wait, cluster.get_edge(0).get_longest_wait());
  }
  EXPECT_LT(longest_wait / 1ms, 100);
  cluster.finish();
}

TEST_F(SaturationTest, OverloadedShardCausesFewRepeatedBatches) {
  Cluster& cluster = start_observed_cluster(/*cpu_count=*/8);
  overload_shard(cluster, /*capacity_percent=*/40);
  EXPECT_GT(cluster.get_edge(0).get_longest_wait(), 1s);
  EXPECT_LE(repeated_batch_count, batches.size() / 8);
  cluster.get_control_plane().start_controller(0);
  cluster.finish();
}

// Heartbeats and queries are read first, so only a connection's probes show the queue.
TEST_F(SaturationTest, ShardWithFourFifthsOfItsCpuTimeCarriesTwoThirdsOfThePackets) {
  const int packet_percent =
      overload_shard(start_observed_cluster(/*cpu_count=*/8), /*capacity_percent=*/80);
  RecordProperty("packet_percent", packet_percent);
  EXPECT_GE(packet_percent, 67);
}

TEST_F(SaturationTest, ShardLogsNoProbeOfARequestThatAwaitsItsCommit) {
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  const HostedReplica leader = wait_for_leader(kFirstShard);
  int probe_count = 0;
  int probe_reply_count = 0;
  observe<ShardRequest>(
      [&](const Envelope&, const ShardRequest& request) { probe_count += request.id.is_probe; });
  observe<ShardReply>(
      [&](const Envelope&, const ShardReply& reply) { probe_reply_count += reply.id.is_probe; });
  const MonotonicTime end_time = leader.process->get_time() + 700ms;
  drop_if<RaftEnvelope>([&](const Envelope& envelope, const RaftEnvelope& raft) {
    return raft.group == kFirstShard && envelope.to == leader.process &&
           leader.process->get_time() < end_time;
  });
  cluster.run_for(1s);
  ASSERT_GT(probe_count, 0);
  EXPECT_EQ(probe_reply_count, 0);
  cluster.finish();
}

// Each partition has a packet about once a second, so its own replies show no progress.
TEST_F(SaturationTest, ShardThatAnswersEarlierRequestsGetsNoProbes) {
  settings.partition_count = 48;
  settings.instance_count = 1;
  settings.mean_burst_interval = 20ms;
  settings.max_burst_packet_count = 1;
  Cluster& cluster = start_cluster();
  const Process* leader = wait_for_leader(kFirstShard).process;
  const Process* instance = cluster.get_instances().front();
  int request_count = 0;
  int probe_count = 0;
  observe<ShardRequest>([&](const Envelope&, const ShardRequest& request) {
    ++(request.id.is_probe ? probe_count : request_count);
  });
  for (int step = 0; step < 500; ++step) {
    if (step == 200) request_count = probe_count = 0;
    cluster.get_network().delay_messages(*instance, *leader, 400ms);
    cluster.run_for(10ms);
  }
  ASSERT_GT(request_count, 50);
  EXPECT_LE(probe_count, request_count / 10);
  cluster.finish();
}

TEST_F(SaturationTest, SlowEventReaderThatOneNodeMissesBrieflyCausesNoHandover) {
  Cluster& cluster = start_cluster();
  const HostedReplica leader = wait_for_leader(kFirstPartition);
  Process* reader =
      *std::ranges::find(cluster.get_network().get_processes(), "reader", &Process::get_name);
  reader->throttle(20ms, 25ms, 10s);
  cluster.run_for(1s);
  Network& network = cluster.get_network();
  network.block(*leader.process, *reader, PacketClass::kTcp, 1s);
  cluster.run_for(2s);
  EXPECT_EQ(wait_for_leader(kFirstPartition).report.term, leader.report.term);
  network.block(*leader.process, *reader, PacketClass::kTcp, 60s);
  cluster.run_for(2500ms);
  EXPECT_NE(wait_for_leader(kFirstPartition).process, leader.process);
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
