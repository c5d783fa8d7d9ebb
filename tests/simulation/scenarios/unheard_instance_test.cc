// The controller does not hear an instance, or the instance dies of a reload.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class UnheardInstanceTest : public Scenario {
 protected:
  UnheardInstanceTest() {
    settings.function_types = {"digest"};
    settings.partition_count = 4;
  }

  static void cut_from_controller(Cluster& cluster, const Process& instance) {
    const Process& controller = *cluster.get_control_plane().find_elected_controller();
    cluster.get_network().cut(controller, instance, 60s);
    cluster.get_network().cut(instance, controller, 60s);
  }

  std::vector<NodeId> list_active_instances() {
    std::vector<NodeId> ids;
    ids.reserve(settings.partition_count);
    for (int partition = 0; partition < settings.partition_count; ++partition)
      ids.push_back(get_partition_report(partition).segments.at(0).active_instance);
    return ids;
  }

  void wait_for_commits_everywhere() {
    for (int partition = 0; partition < settings.partition_count; ++partition)
      wait_for_commits(partition);
  }
};

TEST_F(UnheardInstanceTest, KeepsItsPartitionsAndTakesOverTheOthers) {
  Cluster& cluster = start_cluster();
  const std::vector<NodeId> expected_ids = list_active_instances();
  cut_from_controller(cluster, *cluster.get_instances()[0]);
  cluster.run_for(5s);
  EXPECT_EQ(list_active_instances(), expected_ids);

  cluster.get_network().kill(*cluster.get_instances()[1]);
  cluster.run_for(1s);
  EXPECT_THAT(list_active_instances(), testing::Each(cluster.get_instances()[0]->get_id()));
  wait_for_commits_everywhere();
  cluster.finish();
}

TEST_F(UnheardInstanceTest, ReloadWaitsForIt) {
  Cluster& cluster = start_cluster();
  for (const Process* instance : cluster.get_instances()) cut_from_controller(cluster, *instance);
  cluster.run_for(3s);
  const ConfigVersion version = start_reload();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.call_controller(StatusRequest{}).status->pending_version, version);
  wait_for_commits_everywhere();

  cluster.heal();
  cluster.wait_for_status("the reload", [&](const ClusterStatus& status) {
    return status.is_active_in_all_partitions(version);
  });
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
