#include "simulation/planned_stop.h"

#include "simulation/scenarios/scenario.h"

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

}  // namespace
}  // namespace chainkeeper::simulation
