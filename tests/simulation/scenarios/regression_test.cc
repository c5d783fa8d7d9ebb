// Defects that were found and fixed. A seed's run changes with the code, so these are scripted.
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

using RegressionTest = Scenario;

TEST_F(RegressionTest, RefusesReloadBeyondTheVersionsThatInstancesKeep) {
  Cluster& cluster = start_cluster();
  const Process* controller = cluster.get_control_plane().find_elected_controller();
  drop_if<IngressHeader>(
      [&](const Envelope& envelope, const IngressHeader&) { return envelope.from == controller; });
  ConfigVersion version{};
  for (std::size_t count = 1; count < kMaxLoadedVersionCount; ++count) {
    version = start_reload();
    cluster.wait_for_status("the reload", [&](const ClusterStatus& status) {
      return status.config.version == version;
    });
  }
  EXPECT_EQ(cluster.call_controller(cluster.make_reload_request(version)).code,
            ReplyCode::kRejected);
  cluster.finish();
}

TEST_F(RegressionTest, DelayedReloadOfFormerControllerChangesNothing) {
  settings.controller_count = 2;
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  ControlPlane& control_plane = cluster.get_control_plane();
  const Process* former = control_plane.find_elected_controller();
  drop_if<IngressHeader>(
      [&](const Envelope& envelope, const IngressHeader&) { return envelope.from == former; });
  start_reload();
  cluster.run_for(500ms);
  control_plane.cut_from_etcd(control_plane.get_controllers()[0] == former ? 0 : 1, 500ms);
  cluster.run_for(600ms);
  cluster.wait_for_convergence();
  const ConfigVersion version = start_reload();
  cluster.wait_for_convergence();
  // The new instances never get the version of the first reload.
  for (const std::size_t index : {0, 1}) {
    cluster.run_for(1s);
    cluster.start_instance(index);
  }
  cluster.wait_for_convergence();

  bool is_stamped = false;
  observe<EgressHeader>([&](const Envelope& envelope, const EgressHeader& header) {
    is_stamped |= envelope.to == former && header.stamped > 0;
  });
  cluster.heal();
  cluster.wait_until("the delayed reload", [&] { return is_stamped; });
  wait_for_commits(0);
  EXPECT_EQ(get_partition_report(0).config_version, version);
  cluster.finish();
}

TEST_F(RegressionTest, ReloadWaitsUntilStoreNodesHaveTheSpec) {
  Cluster& cluster = start_cluster();
  drop_if<ClusterDocument>([](const Envelope&, const ClusterDocument&) { return true; });
  const ConfigVersion version = start_reload();
  cluster.run_for(1s);
  ASSERT_EQ(cluster.call_controller(StatusRequest{}).status->config.version, version);
  EXPECT_NE(get_partition_report(0).config_version, version);
  cluster.finish();
  EXPECT_EQ(get_partition_report(0).config_version, version);
}

TEST_F(RegressionTest, GroupIsNotLostWhileTheReportOfItsNewVoterIsLate) {
  settings.replica_count = 1;
  settings.store_count = 2;
  Cluster& cluster = start_cluster();
  const Process* old_voter = wait_for_leader(kFirstPartition).process;
  const Process* new_voter = cluster.get_stores()[1 - get_store_index(*old_voter)];
  drop_if<NodeReport>(
      [&](const Envelope& envelope, const NodeReport&) { return envelope.from == new_voter; });
  cluster.call_controller(DrainRequest{{old_voter->get_id()}});
  cluster.run_for(150ms);
  ASSERT_EQ(wait_for_leader(kFirstPartition).process, new_voter);
  EXPECT_EQ(cluster.call_controller(StatusRequest{}).status->groups[0].health,
            GroupHealth::kLeaderless);
  cluster.finish();
}

TEST_F(RegressionTest, BurstOfInstanceFailuresCountsAsOneIncident) {
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  cluster.set_sending(false);
  cluster.run_for(50ms);
  const Process& preferred = get_active_instance(0);
  for (int count = 0; count < 13; ++count) {
    cluster.get_network().reset_connection(*wait_for_leader(kFirstPartition).process,
                                           get_active_instance(0));
    cluster.run_for(40ms);
  }
  ASSERT_GE(sum_counter(&NodeCounters::instance_failover_count), 13);
  ASSERT_NE(&get_active_instance(0), &preferred);
  cluster.run_for(2s);
  EXPECT_EQ(&get_active_instance(0), &preferred);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
