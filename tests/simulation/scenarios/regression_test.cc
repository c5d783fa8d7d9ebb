// Defects that were found and fixed. A seed's run changes with the code, so these are scripted.
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class RegressionTest : public Scenario {
 protected:
  // The controller must accept a reload, which reaches the partition only once `finish` has healed
  // the network.
  void expect_reload_only_after_healing(Cluster& cluster) {
    const ConfigVersion version = start_reload();
    cluster.run_for(1s);
    ASSERT_EQ(cluster.call_controller(StatusRequest{}).status->config.version, version);
    EXPECT_NE(get_partition_report(0).config_version, version);
    cluster.finish();
    EXPECT_EQ(get_partition_report(0).config_version, version);
  }
};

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
  expect_reload_only_after_healing(cluster);
}

TEST_F(RegressionTest, SpecIsNotPublishedWhileThePlanHasNoStoreNode) {
  Cluster& cluster = start_cluster();
  const ConfigVersion old_version = get_partition_report(0).config_version;
  drop_if<NodeReport>(
      [](const Envelope&, const NodeReport& report) { return report.role == NodeRole::kStore; });
  cluster.get_control_plane().start_controller(0);
  cluster.run_for(1s);
  const ReloadRequest request = cluster.make_reload_request(old_version);
  cluster.get_operator().send_request(request);
  // The store nodes report now, and the plan takes them in only after its quiet period.
  drop_if<ClusterDocument>([](const Envelope&, const ClusterDocument&) { return true; });
  cluster.run_for(1s);
  ASSERT_EQ(cluster.call_controller(StatusRequest{}).status->config.version,
            request.config.version);
  EXPECT_EQ(get_partition_report(0).config_version, old_version);
  cluster.finish();
}

TEST_F(RegressionTest, OldSpecIsNotChangedBeforeTheStoreNodesReport) {
  Cluster& cluster = start_cluster();
  ControlPlane& control_plane = cluster.get_control_plane();
  const std::size_t write_count = control_plane.get_etcd_write_count();
  const ConfigVersion version = start_reload();
  cluster.wait_for_convergence();

  drop_if<NodeReport>([](const Envelope&, const NodeReport&) { return true; });
  control_plane.roll_back_etcd(write_count);
  control_plane.start_controller(0);
  // These changes would take the old spec's revision past that of the store nodes' copy.
  for (std::uint32_t count = 0; count < 10; ++count) {
    cluster.get_operator().send_request(ScaleRequest{"digest_0", 1 + count % 2});
    cluster.run_for(200ms);
  }
  EXPECT_EQ(control_plane.get_etcd_write_count(), write_count);
  cluster.finish();
  EXPECT_EQ(get_partition_report(0).config_version, version);
}

TEST_F(RegressionTest, VersionInUseIsLoadableUnderASpecThatLacksIt) {
  settings.allows_undone_changes = true;
  Cluster& cluster = start_cluster();
  ClusterSpec spec;
  observe<ClusterDocument>([&](const Envelope&, const ClusterDocument& document) {
    if (spec.revision == 0) spec = decode_spec(document.content.get_view());
  });
  const ConfigVersion version = start_reload();
  cluster.wait_for_convergence();
  ASSERT_EQ(get_partition_report(0).config_version, version);

  // A history without the reload has reached a higher revision, and no instance has the version.
  spec.revision += 100;
  spec.pending_config.reset();
  spec.bundles.erase(version);
  cluster.send_command(*cluster.get_control_plane().find_elected_controller(),
                       ClusterDocument{spec.layout.cluster_id, spec.revision,
                                       SharedBytes::copy_from(get_text_bytes(encode_spec(spec)))});
  for (Process* instance : cluster.get_instances()) cluster.get_network().kill(*instance);
  cluster.run_for(100ms);
  ASSERT_EQ(get_partition_report(0).config_version, version);
  cluster.finish();
  EXPECT_EQ(get_partition_report(0).config_version, spec.config.version);
}

TEST_F(RegressionTest, ReloadWaitsUntilAQuorumHasItsBundle) {
  Cluster& cluster = start_cluster();
  const Process* leader = wait_for_leader(kFirstPartition).process;
  drop_if<StoredBundle>(
      [&](const Envelope& envelope, const StoredBundle&) { return envelope.to != leader; });
  expect_reload_only_after_healing(cluster);
}

TEST_F(RegressionTest, StoreNodeJoinsAPartitionOnlyWithItsBundle) {
  settings.store_count = 3;
  Cluster& cluster = start_cluster();
  drop_if<StoredBundle>([](const Envelope&, const StoredBundle&) { return true; });
  const NodeId restarted = cluster.start_store(0).get_id();
  cluster.run_for(2s);
  ASSERT_EQ(std::ranges::count(wait_for_leader(kFirstShard).report.voters, restarted), 1);
  EXPECT_EQ(std::ranges::count(wait_for_leader(kFirstPartition).report.voters, restarted), 0);
  cluster.finish();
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

TEST_F(RegressionTest, CountsFailoverOfInstanceThatDiesWithTheLeader) {
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  Process& instance = get_active_instance(0);
  Process& leader = *wait_for_leader(kFirstPartition).process;
  cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
  cluster.get_network().kill(leader);
  cluster.get_network().kill(instance);
  wait_for_commits(0);
  wait_for_commits(0);
  EXPECT_EQ(sum_counter(&NodeCounters::instance_failover_count), 1);
  cluster.finish();
}

TEST_F(RegressionTest, HealEndsAFaultThatAPausedStoreNodeHasNotYetRead) {
  Cluster& cluster = start_cluster();
  for (Process* store : cluster.get_stores()) store->pause(60s);
  withhold_commits(60s);
  cluster.run_for(50ms);
  EXPECT_NO_THROW(cluster.finish());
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

TEST_F(RegressionTest, SlowShardGetsOneRepeatedRequestPerTimeout) {
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  const Process& instance = get_active_instance(0);
  std::set<std::pair<Phase, BatchIndex>> requests;
  std::size_t repeat_count = 0;
  observe<ShardRequest>([&](const Envelope&, const ShardRequest& request) {
    if (!requests.emplace(request.id.phase, request.id.batch).second) ++repeat_count;
  });
  cluster.get_network().delay_messages(instance, *wait_for_leader(kFirstShard).process, 1s);
  cluster.run_for(900ms);
  ASSERT_GT(get_partition_report(0).segments[0].pending_record_count, 500);
  cluster.run_for(300ms);
  EXPECT_EQ(repeat_count, 3);  // After 200, 400 and 800 ms.
  cluster.finish();
}

TEST_F(RegressionTest, LostShardRepliesAreAllRecoveredAfterOneTimeout) {
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  drop_if<ShardReply>([](const Envelope&, const ShardReply&) { return true; });
  cluster.run_for(100ms);
  cluster.set_sending(false);
  cluster.get_network().heal();
  ASSERT_GT(get_partition_report(0).segments[0].pending_record_count, 50);
  cluster.run_for(150ms);
  EXPECT_EQ(get_partition_report(0).segments[0].pending_record_count, 0);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
