#include "simulation/planned_stop.h"

#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

using PlannedStopTest = Scenario;

TEST_F(PlannedStopTest, SaveWaitsForUncommittedBatchesAndRestoreContinuesTheHistory) {
  Cluster& cluster = start_cluster();
  withhold_commits(300ms);
  cluster.run_for(50ms);
  PlannedStop stop(cluster);
  const PartitionReport paused = get_partition_report(0);
  ASSERT_LT(paused.committed_record_count, paused.stamped_record_count);
  ASSERT_TRUE(stop.finish_save());

  const std::uint64_t saved_cluster_id = cluster.get_layout().cluster_id;
  stop.restore();
  EXPECT_EQ(cluster.get_layout().restored_cluster_id, saved_cluster_id);
  EXPECT_GE(get_partition_report(0).committed_record_count, paused.stamped_record_count);
  wait_for_commits(0);
  cluster.finish();
}

TEST_F(PlannedStopTest, PauseOutlastsItsLeadersAndResumeLosesNoRecord) {
  Cluster& cluster = start_cluster();
  PlannedStop stop(cluster);
  ASSERT_TRUE(stop.finish_save());
  const std::uint64_t stamped_count = get_partition_report(0).stamped_record_count;
  cluster.start_store(get_store_index(*wait_for_leader(kFirstPartition).process));
  cluster.get_control_plane().start_controller(0);
  cluster.run_for(1s);
  EXPECT_EQ(get_partition_report(0).stamped_record_count, stamped_count);
  stop.resume();
  wait_for_commits(0);
  cluster.finish();
}

// The parameter says whether a replica survives. That one has missed the pause.
class PausedRecoveryTest : public Scenario, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Survivors, PausedRecoveryTest, testing::Bool());

TEST_P(PausedRecoveryTest, RecoveredPartitionStampsNothingUntilTheResume) {
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  const std::size_t leader_index = get_store_index(*wait_for_leader(kFirstPartition).process);
  const Process* survivor = GetParam() ? cluster.get_stores()[leader_index == 0 ? 1 : 0] : nullptr;
  drop_if<RaftEnvelope>([&](const Envelope& envelope, const RaftEnvelope&) {
    return envelope.to == survivor || envelope.from == survivor;
  });
  PlannedStop stop(cluster);
  cluster.wait_until("the pause",
                     [&] { return wait_for_leader(kFirstPartition).report.pause_revision == 1; });

  cluster.record_data_loss();
  for (std::size_t index = 0; index < cluster.get_stores().size(); ++index) {
    if (cluster.get_stores()[index] != survivor) cluster.start_store(index);
  }
  drop_if<SetPauseRevision>([](const Envelope&, const SetPauseRevision&) { return true; });
  cluster.recover_lost_groups();
  ASSERT_GT(wait_for_leader(kFirstPartition).report.generation, 0);
  ASSERT_EQ(count_recoveries(kFirstPartition), 1U);
  const std::uint64_t stamped_count = get_partition_report(0).stamped_record_count;
  cluster.run_for(1s);
  EXPECT_EQ(get_partition_report(0).stamped_record_count, stamped_count);
  EXPECT_EQ(stamped_count > 0, GetParam());

  cluster.get_network().heal();
  stop.resume();
  wait_for_commits(0);
}

TEST_F(PlannedStopTest, DelayedRepeatOfAPauseRequestStartsNoSecondPause) {
  Cluster& cluster = start_cluster();
  PlannedStop stop(cluster);
  ASSERT_TRUE(stop.finish_save());
  stop.resume();
  EXPECT_EQ(cluster.call_controller(PauseRequest{}).code, ReplyCode::kRejected);
  wait_for_commits(0);
  cluster.finish();
}

// Seed 420529: the partitions stayed paused under a spec that had lost the pause.
TEST_F(PlannedStopTest, PauseWaitsUntilTheStoreNodesHaveTheSpec) {
  Cluster& cluster = start_cluster();
  ControlPlane& control_plane = cluster.get_control_plane();
  const std::size_t write_count = control_plane.get_etcd_write_count();
  drop_if<ClusterDocument>([](const Envelope&, const ClusterDocument&) { return true; });
  cluster.call_controller(PauseRequest{});
  cluster.run_for(300ms);
  ASSERT_GT(control_plane.get_etcd_write_count(), write_count);
  EXPECT_EQ(wait_for_leader(kFirstPartition).report.pause_revision, 0);

  control_plane.roll_back_etcd(write_count);
  control_plane.start_controller(0);
  cluster.finish();
}

TEST_F(PlannedStopTest, PauseOfALostSpecIsShownAndCanBeResumed) {
  Cluster& cluster = start_cluster();
  // As from a deposed controller, whose revisions the successor has overtaken.
  const SetPauseRevision command{
      cluster.get_layout().cluster_id, kFirstPartition, 1,
      wait_for_leader(kFirstPartition).process->get_node<StoreNode>().make_report().spec_revision};
  cluster.get_control_plane().find_elected_controller()->send_message(
      wait_for_leader(kFirstPartition).process->get_id(), command);
  cluster.wait_for_status("the pause",
                          [](const ClusterStatus& status) { return status.pause_revision == 1; });
  cluster.call_controller(ResumeRequest{1, {StateLocation{}}});
  wait_for_commits(0);
  cluster.finish();
}

// Seed 464159: the spec had no holder, so the pause never started.
TEST_F(PlannedStopTest, SaveCompletesWhileThePlanHasNoReplicaSet) {
  Cluster& cluster = start_cluster();
  // A new controller that hears no store node plans no set, and two drains leave too few for one.
  const DrainRequest drain{{cluster.get_stores()[0]->get_id(), cluster.get_stores()[1]->get_id()}};
  drop_if<NodeReport>(
      [](const Envelope&, const NodeReport& report) { return report.role == NodeRole::kStore; });
  cluster.run_for(2s);
  ASSERT_EQ(cluster.call_controller(drain).code, ReplyCode::kAccepted);
  cluster.get_control_plane().start_controller(0);
  cluster.run_for(2s);
  cluster.heal();

  PlannedStop stop(cluster);
  ASSERT_TRUE(stop.finish_save());
  stop.resume();
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
