// Hosts that run both a store node and an instance.
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class LocalityTest : public Scenario {
 protected:
  static constexpr int kPartitionCount = 6;

  LocalityTest() {
    settings.partition_count = kPartitionCount;
    settings.instance_count = settings.store_count;
    settings.shares_hosts = true;
  }

  // Returns the number of partitions that each host leads.
  std::vector<int> expect_local_instances() {
    std::vector<int> leader_counts(settings.store_count);
    for (int partition = 0; partition < kPartitionCount; ++partition) {
      wait_for_commits(partition);
      const Process& leader = *wait_for_leader(GroupId::for_partition(partition)).process;
      EXPECT_EQ(get_active_instance(partition).get_id().get_host(), leader.get_id().get_host());
      ++leader_counts[get_store_index(leader)];
    }
    return leader_counts;
  }

  void check_failover_without_controller(bool kills_instance) {
    Cluster& cluster = start_cluster();
    EXPECT_EQ(expect_local_instances(), (std::vector{2, 2, 2}));
    Network& network = cluster.get_network();
    network.kill(*cluster.get_control_plane().find_elected_controller());
    network.kill(*cluster.get_stores()[0], /*is_silent=*/true);
    if (kills_instance) network.kill(*cluster.get_instances()[0], /*is_silent=*/true);
    cluster.run_for(150ms);
    EXPECT_EQ(expect_local_instances(), (std::vector{0, 3, 3}));
    cluster.finish();
  }
};

TEST_F(LocalityTest, BothFollowersOfADeadHostContinueOnTheirLocalStandbys) {
  check_failover_without_controller(/*kills_instance=*/true);
}

TEST_F(LocalityTest, ANewLeaderLeavesALiveRemoteInstanceForItsLocalStandby) {
  check_failover_without_controller(/*kills_instance=*/false);
}

TEST_F(LocalityTest, TheControllerConvergesWhileASlowHostHasNoWorkAndLaterReturnsIt) {
  Cluster& cluster = start_cluster();
  cluster.get_stores()[0]->throttle(25ms, 50ms, 60s);
  cluster.get_instances()[0]->throttle(25ms, 50ms, 60s);
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.call_controller(StatusRequest{}).status->is_converged);
  EXPECT_EQ(expect_local_instances(), (std::vector{0, 3, 3}));
  cluster.get_network().heal();
  cluster.run_for(4s);
  EXPECT_EQ(expect_local_instances(), (std::vector{2, 2, 2}));
  cluster.finish();
}

TEST_F(LocalityTest, TheControllerConvergesWhileALeaderAvoidsItsSlowLocalInstance) {
  Cluster& cluster = start_cluster();
  Process& instance = get_active_instance(0);
  instance.throttle(25ms, 50ms, 60s);
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.call_controller(StatusRequest{}).status->is_converged);
  EXPECT_NE(&get_active_instance(0), &instance);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
