// Faults that must be named as what they are.
#include <gmock/gmock.h>

#include "instance/instance_node.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

using FalseAlarmTest = Scenario;

TEST_F(FalseAlarmTest, ConnectionErrorsAfterACutAreNoCrashes) {
  settings.partition_count = 1;
  settings.mean_burst_interval = 1ms;
  Cluster& cluster = start_cluster();
  // The controller would take the instances away first.
  cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
  Process& leader = *wait_for_leader(kFirstPartition).process;
  observe<ProcessBatch>([&](const Envelope& envelope, const ProcessBatch&) {
    cluster.get_network().isolate(*envelope.to, 5s);
  });
  cluster.run_for(600ms);
  // A new connection fails at once if the route is missing, or if the host has rebooted.
  for (Process* instance : cluster.get_instances()) {
    leader.post_task([&leader, instance] {
      leader.get_node<Node>().handle_disconnect(instance->get_id(), leader.get_time());
    });
  }
  cluster.run_for(500ms);
  ASSERT_EQ(wait_for_leader(kFirstPartition).process, &leader);
  EXPECT_EQ(get_partition_report(0).alarm, "");
  EXPECT_EQ(cluster.get_saved_batch_count(), 0);
}

TEST_F(FalseAlarmTest, InstanceWithCommittedBatchesWaitsForNoShard) {
  settings.partition_count = 1;
  settings.spare_count = 1;
  settings.mean_burst_interval = 1ms;
  Cluster& cluster = start_cluster();
  Process& instance = get_active_instance(0);
  drop_if<ShardReply>(
      [&](const Envelope& envelope, const ShardReply&) { return envelope.to == &instance; });
  cluster.run_for(20ms);
  cluster.get_network().isolate(instance, 2s);
  cluster.run_for(1900ms);
  cluster.get_network().heal();
  cluster.run_for(4s);
  const SegmentPipeline* pipeline = instance.get_node<InstanceNode>().find_loaded_pipeline(0);
  ASSERT_TRUE(pipeline != nullptr &&
              pipeline->get_finished_batch() < pipeline->get_processed_batch());
  EXPECT_THAT(instance.get_node<InstanceNode>().make_report().stalled_groups, testing::IsEmpty());
  cluster.finish();
}

TEST_F(FalseAlarmTest, LinkThatCarriesOnlySmallDatagramsOfAnEdgeHasFailed) {
  settings.partition_count = 1;
  settings.max_payload_byte_count = 1200;
  Cluster& cluster = start_cluster();
  const Process* leader = wait_for_leader(kFirstPartition).process;
  cluster.get_network().set_filter([&](const Envelope& envelope) {
    return envelope.from != cluster.get_edges()[0] || envelope.to != leader ||
           envelope.bytes.size() <= 450;
  });
  for (int step = 0; step < 30; ++step) {
    cluster.run_for(100ms);
    ASSERT_LT(cluster.get_edge(0).get_longest_wait(), 1s);
  }
  EXPECT_NE(wait_for_leader(kFirstPartition).process, leader);
  cluster.finish();
}

// The kernel acknowledges for a stopped process as it does for one whose function hangs.
TEST_F(FalseAlarmTest, PauseOfBothInstancesIsNoCrash) {
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  observe<ProcessBatch>(
      [](const Envelope& envelope, const ProcessBatch&) { envelope.to->pause(5s); });
  cluster.run_for(1s);
  EXPECT_EQ(get_partition_report(0).alarm, "");
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_saved_batch_count(), 0);
}

}  // namespace
}  // namespace chainkeeper::simulation
