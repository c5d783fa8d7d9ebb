// Deposed controllers, an etcd that loses its disk, and nodes of other clusters. ControlOracle
// checks every run; these force the orders that random faults reach rarely.
#include "raft/membership.h"
#include "simulation/progress_oracle.h"
#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

class ControlPlaneTest : public Scenario {
 protected:
  ControlPlaneTest() { settings.controller_count = 2; }

  void use_hosts(int host_count, int domain_count, int store_count) {
    settings.host_count = host_count;
    settings.domain_count = domain_count;
    settings.store_count = store_count;
  }

  static ClusterStatus fetch_status(Cluster& cluster) {
    return *cluster.call_controller(StatusRequest{}).status;
  }

  static void restart_elected_controller(Cluster& cluster) {
    ControlPlane& control_plane = cluster.get_control_plane();
    const bool is_first =
        control_plane.get_controllers()[0] == control_plane.find_elected_controller();
    control_plane.cut_node_from_etcd(control_plane.start_controller(is_first ? 0 : 1), 1s);
    cluster.run_for(1s);
  }

  // The elected controller stores `requests`, which reach no node, and is replaced as etcd loses
  // its disk. It learns of that after `cut_duration`.
  static void fork_spec(Cluster& cluster, const std::vector<OperatorRequest>& requests,
                        Duration cut_duration) {
    ControlPlane& control_plane = cluster.get_control_plane();
    const Process& former = *control_plane.find_elected_controller();
    for (const Process* store : cluster.get_stores()) {
      cluster.get_network().cut(former, *store, cut_duration + 1s);
      cluster.get_network().cut(*store, former, cut_duration + 1s);
    }
    for (const OperatorRequest& request : requests) {
      ASSERT_EQ(cluster.call_controller(request).code, ReplyCode::kAccepted);
    }
    control_plane.cut_node_from_etcd(former, cut_duration);
    control_plane.stop_etcd(1ms, EtcdDisk::kEmpty);
    cluster.run_for(1s);
    ASSERT_NE(control_plane.find_elected_controller(), &former);
  }

  // Completes a reload, which etcd then loses. The controller that starts next hears only the first
  // `heard_count` spares for 5 s. Returns the reloaded version.
  ConfigVersion lose_reload_behind_cut(Cluster& cluster, int heard_count) {
    ControlPlane& control_plane = cluster.get_control_plane();
    const std::size_t write_count = control_plane.get_etcd_write_count();
    const ConfigVersion version = start_reload();
    cluster.wait_for_convergence();
    const std::vector<NodeId> voters = wait_for_leader(kFirstPartition).report.voters;
    const Process& controller = control_plane.start_controller(0);
    control_plane.roll_back_etcd(write_count);
    for (const Process* store : cluster.get_stores()) {
      if (!contains_node(voters, store->get_id()) && heard_count-- > 0) continue;
      cluster.get_network().cut(controller, *store, 5s);
      cluster.get_network().cut(*store, controller, 5s);
    }
    return version;
  }

  static std::vector<OperatorRequest> make_scale_requests() {
    std::vector<OperatorRequest> requests;
    for (std::uint32_t count = 0; count < 10; ++count) {
      requests.emplace_back(ScaleRequest{"digest_0", 1 + count % 2});
    }
    return requests;
  }

  static std::vector<NodeId> list_stores_of_domain(const Cluster& cluster, std::size_t domain) {
    std::vector<NodeId> nodes;
    for (std::size_t index = 0; index < cluster.get_stores().size(); ++index) {
      if (cluster.get_settings().get_domain_index(index) != domain) continue;
      nodes.push_back(cluster.get_stores()[index]->get_id());
    }
    return nodes;
  }
};

TEST_F(ControlPlaneTest, ControllerThatHearsOneHostMovesNoMajorityOntoIt) {
  use_hosts(3, 3, 7);
  settings.partition_count = 6;
  Cluster& cluster = start_cluster();
  const HostIp host = cluster.get_stores()[0]->get_id().get_host();
  drop_if<NodeReport>([&](const Envelope& envelope, const NodeReport&) {
    return envelope.from->get_id().get_host() != host;
  });
  cluster.run_for(4s);
  for (const GroupId& group : cluster.get_layout().list_groups()) {
    EXPECT_EQ(std::ranges::count(wait_for_leader(group).report.voters, host, &NodeId::get_host), 1);
  }
  cluster.finish();
}

TEST_F(ControlPlaneTest, SuccessorHearsAndKeepsTheNodesThatHaveLostEtcd) {
  Cluster& cluster = start_cluster();
  ControlPlane& control_plane = cluster.get_control_plane();
  const Process& leader = *wait_for_leader(kFirstPartition).process;
  control_plane.cut_node_from_etcd(*control_plane.find_elected_controller(), 10s);
  control_plane.cut_node_from_etcd(leader, 10s);
  cluster.run_for(2s);
  const ClusterStatus status = fetch_status(cluster);
  EXPECT_TRUE(status.is_redundant());
  EXPECT_NE(status.find_node(leader.get_id()), nullptr);
  cluster.finish();
}

TEST_F(ControlPlaneTest, DrainOfARackLeavesNoHostWithTwoReplicas) {
  use_hosts(6, 3, 18);
  settings.partition_count = 18;
  Cluster& cluster = start_cluster();
  for (std::size_t domain = 0; domain < 3; ++domain) {
    const std::vector<NodeId> nodes = list_stores_of_domain(cluster, domain);
    ASSERT_EQ(cluster.call_controller(DrainRequest{nodes}).code, ReplyCode::kAccepted);
    cluster.wait_for_status("the drain", [&](const ClusterStatus& status) {
      return status.is_converged && status.are_drained(nodes);
    });
    cluster.wait_for_convergence();
  }
  cluster.finish();
}

TEST_F(ControlPlaneTest, ForkOfAFormerControllerNeverUndoesAReload) {
  Cluster& cluster = start_cluster();
  fork_spec(cluster, make_scale_requests(), 2s);
  const ConfigVersion version = start_reload();
  cluster.wait_for_convergence();
  cluster.run_for(2s);
  restart_elected_controller(cluster);
  cluster.finish();
  EXPECT_EQ(get_partition_report(0).config_version, version);
}

TEST_F(ControlPlaneTest, ForkOfAControllerThatNeverSawItsSuccessorLoses) {
  Cluster& cluster = start_cluster();
  fork_spec(cluster, make_scale_requests(), 4s);
  const ConfigVersion version = start_reload();
  cluster.wait_for_convergence();
  cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
  cluster.run_for(5s);
  cluster.finish();
  EXPECT_EQ(get_partition_report(0).config_version, version);
}

TEST_F(ControlPlaneTest, ChangeThatIsPublishedWhileTheSuccessorStartsItsEpochStands) {
  Cluster& cluster = start_cluster();
  ControlPlane& control_plane = cluster.get_control_plane();
  Process& former = *control_plane.find_elected_controller();
  std::optional<ClusterDocument> document;
  bool is_delivered = false;
  observe<ClusterDocument>([&](const Envelope& envelope, const ClusterDocument& sent) {
    if (envelope.from == &former) document = sent;
  });
  for (const Process* store : cluster.get_stores()) cluster.get_network().cut(former, *store, 9s);
  cluster.call_controller(ScaleRequest{"digest_0", 1});
  cluster.wait_until("the document", [&] { return document.has_value(); });
  observe<AnnounceRevision>([&](const Envelope& envelope, const AnnounceRevision&) {
    if (envelope.from == &former || std::exchange(is_delivered, true)) return;
    for (Process* store : cluster.get_stores()) {
      store->post_task([&, store] {
        store->get_node<StoreNode>().handle_message(
            former.get_id(), CommandSender::encode_message(*document).get_view(),
            store->get_time());
      });
    }
  });
  control_plane.cut_node_from_etcd(former, 9s);
  control_plane.stop_etcd(1ms, EtcdDisk::kEmpty);
  cluster.run_for(3s);
  ASSERT_TRUE(is_delivered);
  EXPECT_EQ(fetch_status(cluster).segments[0].instance_count, 1);
  cluster.finish();
}

// The spare knows the newest revision, and has no copy of it.
TEST_F(ControlPlaneTest, OldEtcdUndoesNoReloadWhileTheControllerHearsOnlyASpare) {
  settings.controller_count = 1;
  settings.store_count = 4;
  Cluster& cluster = start_cluster();
  const ConfigVersion version = lose_reload_behind_cut(cluster, /*heard_count=*/1);
  cluster.run_for(7s);
  cluster.finish();
  EXPECT_EQ(get_partition_report(0).config_version, version);
}

TEST_F(ControlPlaneTest, ChangesToAnOldSpecDoNotOvertakeTheOneBehindACut) {
  settings.controller_count = 1;
  Cluster& cluster = start_cluster();
  const ConfigVersion version = lose_reload_behind_cut(cluster, /*heard_count=*/0);
  const Process& new_store = cluster.start_store(3);
  cluster.run_for(2s);
  ASSERT_NE(fetch_status(cluster).find_node(new_store.get_id()), nullptr);
  for (const OperatorRequest& request : make_scale_requests()) cluster.call_controller(request);
  cluster.run_for(5s);
  cluster.finish();
  EXPECT_EQ(get_partition_report(0).config_version, version);
}

TEST_F(ControlPlaneTest, RecoverWorksAfterTheLossOfEveryCopyOfTheNewestSpec) {
  settings.controller_count = 1;
  settings.store_count = 4;
  Cluster& cluster = start_cluster();
  lose_reload_behind_cut(cluster, /*heard_count=*/1);
  cluster.record_data_loss();
  const std::vector<NodeId> voters = wait_for_leader(kFirstPartition).report.voters;
  for (const NodeId& voter : voters) {
    cluster.start_store(get_store_index(*cluster.get_network().find_process(voter)));
  }
  cluster.run_for(8s);
  cluster.order_recovery();
  cluster.require_progress();
}

TEST_F(ControlPlaneTest, PauseOfAFormerControllerNeverReturns) {
  Cluster& cluster = start_cluster();
  fork_spec(cluster, {PauseRequest{}}, 2s);
  cluster.run_for(2s);
  restart_elected_controller(cluster);
  ASSERT_EQ(fetch_status(cluster).pause_revision, 0);
  cluster.finish();
}

// Only the first three replica sets keep the spec, so the fourth does not show the deposed
// controller a newer one.
TEST_F(ControlPlaneTest, DeposedControllerThatHearsTheFourthSetReloadsNothing) {
  settings.store_count = 12;
  settings.partition_count = 12;
  Cluster& cluster = start_cluster();
  ControlPlane& control_plane = cluster.get_control_plane();
  Process& former = *control_plane.find_elected_controller();
  control_plane.cut_node_from_etcd(former, 20s);
  former.pause(3s);
  cluster.run_for(1s);
  const ConfigVersion version = start_reload();
  cluster.wait_for_convergence();
  const auto lacks_spec = [&](const Process* store) {
    const NodeReport report = store->get_node<StoreNode>().make_report();
    return report.document_revision < report.spec_revision;
  };
  ASSERT_GT(std::ranges::count_if(cluster.get_stores(), lacks_spec), 0);
  for (Process* store : cluster.get_stores()) {
    if (!lacks_spec(store)) cluster.get_network().cut(*store, former, 20s);
    if (lacks_spec(store)) cluster.get_network().reset_connection(*store, former);
  }
  cluster.run_for(5s);
  for (int partition = 0; partition < settings.partition_count; ++partition) {
    EXPECT_EQ(get_partition_report(partition).config_version, version);
  }
  cluster.finish();
}

TEST_F(ControlPlaneTest, NewLeaderRefusesTheCommandsOfARevisionThatOnlyItsPeersSawSuperseded) {
  settings.store_count = 4;
  Cluster& cluster = start_cluster();
  const HostedReplica leader = wait_for_leader(kFirstPartition);
  const std::uint64_t old_revision = fetch_status(cluster).revision;
  const std::vector<NodeId> voters = leader.report.voters;
  Process& follower =
      *cluster.get_network().find_process(voters[voters[0] == leader.process->get_id() ? 1 : 0]);
  for (const Process* controller : cluster.get_control_plane().get_controllers()) {
    cluster.get_network().cut(*controller, follower, 10s);
  }
  cluster.call_controller(ScaleRequest{"digest_0", 1});
  cluster.run_for(300ms);
  const std::uint64_t cluster_id = cluster.get_layout().cluster_id;
  cluster.send_command(*leader.process,
                       TransferLeadership{cluster_id, kFirstPartition, follower.get_id()});
  cluster.wait_until("the transfer",
                     [&] { return wait_for_leader(kFirstPartition).process == &follower; });

  cluster.send_command(follower,
                       SetVoters{cluster_id, kFirstPartition, {follower.get_id()}, old_revision});
  cluster.send_command(follower, SetPauseRevision{cluster_id, kFirstPartition, 1, old_revision});
  cluster.run_for(300ms);
  EXPECT_EQ(wait_for_leader(kFirstPartition).report.voters.size(), voters.size());
  EXPECT_EQ(wait_for_leader(kFirstPartition).report.pause_revision, 0);
  cluster.finish();
}

// One election replaces the isolated leader, and one transfer returns the leadership.
TEST_F(ControlPlaneTest, IsolationOfALeaderCausesNoNeedlessElection) {
  Cluster& cluster = start_cluster();
  const auto list_terms = [&] {
    std::vector<std::uint64_t> terms;
    for (const GroupId& group : cluster.get_layout().list_groups()) {
      terms.push_back(wait_for_leader(group).report.term);
    }
    return terms;
  };
  std::vector<std::uint64_t> expected = list_terms();
  cluster.run_for(3s);
  ASSERT_EQ(list_terms(), expected);

  const Process& isolated = *wait_for_leader(kFirstPartition).process;
  for (std::size_t index = 0; const GroupId& group : cluster.get_layout().list_groups()) {
    expected[index++] += wait_for_leader(group).process == &isolated ? 2 : 0;
  }
  for (const Process* peer : cluster.get_network().get_processes()) {
    cluster.get_network().cut(*peer, isolated, 2s);
  }
  cluster.run_for(1s);
  EXPECT_NE(wait_for_leader(kFirstPartition).process, &isolated);
  cluster.run_for(4s);
  cluster.wait_for_convergence();
  EXPECT_EQ(wait_for_leader(kFirstPartition).process, &isolated);
  EXPECT_EQ(list_terms(), expected);
  cluster.finish();
}

TEST_F(ControlPlaneTest, PlannedTransfersShowNoOutage) {
  settings.store_count = 4;
  Cluster& cluster = start_cluster();
  int gap_count = 0;
  observe<ControlReply>([&](const Envelope&, const ControlReply& reply) {
    if (!reply.status) return;
    for (const GroupStatus& group : reply.status->groups) {
      gap_count += group.leader.is_empty() ? 1 : 0;
      EXPECT_LT(group.outage_duration, 1s);
      EXPECT_NE(group.health, GroupHealth::kLost);
    }
  });
  // Not every transfer is visible in a status, so the drains continue until one was.
  for (std::size_t index = 0; index < 4 || (gap_count == 0 && index < 40); ++index) {
    const Process* store = cluster.get_stores()[index % 4];
    cluster.call_controller(DrainRequest{{store->get_id()}});
    cluster.wait_until("the drain",
                       [&] { return fetch_status(cluster).are_drained({store->get_id()}); });
    cluster.wait_for_convergence();
  }
  EXPECT_GT(gap_count, 0);
  cluster.finish();
}

TEST_F(ControlPlaneTest, SubstituteReplacesASpareThatGetsNoState) {
  settings.store_count = 7;
  settings.partition_count = 6;
  Cluster& cluster = start_cluster();
  Process& spare = *cluster.get_stores()[6];
  ASSERT_EQ(fetch_status(cluster).find_node(spare.get_id())->state, NodeState::kSpare);
  for (const Process* store : cluster.get_stores()) cluster.get_network().cut(*store, spare, 20s);
  cluster.get_network().kill(*cluster.get_stores()[0]);
  cluster.run_for(8s);
  EXPECT_TRUE(cluster.is_fully_redundant());
  cluster.finish();
}

TEST_F(ControlPlaneTest, SubstituteReplacesASpareThatKeepsRestarting) {
  settings.store_count = 7;
  settings.partition_count = 6;
  Cluster& cluster = start_cluster();
  drop_if<RaftEnvelope>([&](const Envelope& envelope, const RaftEnvelope&) {
    return envelope.to == cluster.get_stores()[6];
  });
  cluster.get_network().kill(*cluster.get_stores()[0]);
  for (int count = 0; count < 8; ++count) {
    cluster.start_store(6);
    cluster.run_for(1s);
  }
  EXPECT_TRUE(cluster.is_fully_redundant());
  cluster.finish();
}

// The only node that reaches the edge is on the host of one partition's leader.
TEST_F(ControlPlaneTest, FallbackReplicaSharesNoDomain) {
  use_hosts(3, 3, 4);
  settings.partition_count = 3;
  Cluster& cluster = start_cluster();
  const auto& stores = cluster.get_stores();
  for (const Process* store : std::span(stores).first(3)) {
    cluster.get_network().cut(*store, *cluster.get_edges()[0], 8s);
    cluster.get_network().cut(*cluster.get_edges()[0], *store, 8s);
  }
  cluster.run_for(6s);
  for (int partition = 0; partition < settings.partition_count; ++partition) {
    const HostedReplica leader = wait_for_leader(GroupId::for_partition(partition));
    EXPECT_EQ(leader.process, stores[3]);
    EXPECT_FALSE(contains_node(leader.report.voters, stores[0]->get_id()));
  }
  cluster.finish();
}

TEST_F(ControlPlaneTest, CutOfAnEdgeFromEveryStoreNodeMovesNoReplicaWhenItHeals) {
  use_hosts(3, 3, 6);
  settings.partition_count = 12;
  Cluster& cluster = start_cluster();
  int command_count = 0;
  observe<SetVoters>([&](const Envelope&, const SetVoters&) { ++command_count; });
  for (int round = 0; round < 4; ++round) {
    // The second set's links heal a little sooner.
    for (std::size_t index = 0; const Process* store : cluster.get_stores()) {
      const Duration duration = 2s + round * 70ms + (index++ < 3 ? 150ms : 0ms);
      cluster.get_network().cut(*store, *cluster.get_edges()[0], duration);
      cluster.get_network().cut(*cluster.get_edges()[0], *store, duration);
    }
    cluster.run_for(4s);
  }
  EXPECT_EQ(command_count, 0);
  cluster.finish();
}

TEST_F(ControlPlaneTest, ForeignStoreThatReportsFirstDoesNotReplaceTheCluster) {
  Cluster& cluster = start_cluster();
  const Process& foreign = cluster.start_foreign_store();
  ControlPlane& control_plane = cluster.get_control_plane();
  for (const EtcdDisk disk : {EtcdDisk::kIntact, EtcdDisk::kEmpty}) {
    drop_if<NodeReport>(
        [&](const Envelope& envelope, const NodeReport&) { return envelope.from != &foreign; });
    control_plane.stop_etcd(1ms, disk);
    for (const std::size_t index : {0, 1}) control_plane.start_controller(index);
    cluster.run_for(disk == EtcdDisk::kIntact ? 3s : 700ms);
    cluster.heal();
    cluster.run_for(500ms);
    ASSERT_EQ(fetch_status(cluster).layout->cluster_id, cluster.get_layout().cluster_id);
  }
  cluster.finish();
}

TEST_F(ControlPlaneTest, DrainOfADomainIncludesANodeThatTheControllerDoesNotKnow) {
  use_hosts(6, 3, 6);
  Cluster& cluster = start_cluster();
  const std::vector<NodeId> nodes = list_stores_of_domain(cluster, 0);
  Process& silent = *cluster.get_network().find_process(nodes[0]);
  silent.pause(8s);
  restart_elected_controller(cluster);
  const DrainRequest request{.nodes = {nodes[1]}, .failure_domains = {"host:0"}};
  ASSERT_EQ(cluster.call_controller(request).code, ReplyCode::kAccepted);
  ASSERT_EQ(fetch_status(cluster).find_node(nodes[0]), nullptr);
  cluster.run_for(10s);
  EXPECT_EQ(fetch_status(cluster).find_node(nodes[0])->state, NodeState::kDrained);

  const NodeId restarted = cluster.start_store(get_store_index(silent)).get_id();
  cluster.run_for(1s);
  restart_elected_controller(cluster);
  EXPECT_FALSE(contains_node(fetch_status(cluster).drained_nodes, restarted));
  cluster.finish();
}

TEST_F(ControlPlaneTest, ShardsOfOneSegmentGetTheirFallbackReplicasTogether) {
  settings.function_types = {"digest", "digest", "digest", "digest"};
  settings.joined_functions = {1, 2, 3};
  settings.partition_count = 1;
  settings.store_count = 4;
  Cluster& cluster = start_cluster();
  PartialFault fault{.receivers = cluster.get_instances()};
  for (const NodeId& voter : wait_for_leader(kFirstPartition).report.voters) {
    fault.senders.push_back(cluster.get_network().find_process(voter));
  }
  EXPECT_EQ(check_progress(cluster, fault, /*kills_controllers=*/false).remedy,
            Remedy::kController);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
