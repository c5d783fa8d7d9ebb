// Counterexamples to simpler designs of the store and the controller.
#include "packet/parser.h"
#include "simulation/edge_segment.h"
#include "simulation/scenarios/scenario.h"
#include "store/replica/replica.h"

namespace chainkeeper::simulation {
namespace {

using StoreTrapTest = Scenario;

TEST_F(StoreTrapTest, SnapshotUnderLoadIsAsOfOneIndex) {
  settings.mean_burst_interval = 1ms;
  Cluster& cluster = start_cluster();
  std::map<GroupId, LogIndex> offered_indexes;
  observe<RaftSnapshotOffer>([&](const Envelope&, const RaftSnapshotOffer& offer) {
    offered_indexes.try_emplace(offer.group, offer.metadata.index);
  });
  drop_if<FetchPieces>([](const Envelope&, const FetchPieces&) { return true; });
  Process& replacement = cluster.start_store(0);
  const std::vector<GroupId> groups = cluster.get_layout().list_groups();
  cluster.wait_until("the offers", [&] { return offered_indexes.size() == groups.size(); });
  cluster.run_for(200ms);
  for (const GroupId& group : groups) {
    ASSERT_GT(wait_for_leader(group).report.applied_index, offered_indexes[group] + 50);
  }

  // Only a replica that leads shows its state to the verifier.
  cluster.heal();
  cluster.wait_for_convergence();
  cluster.get_control_plane().stop_etcd(1s, EtcdDisk::kIntact);
  cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
  for (const GroupId& group : groups) {
    cluster.send_command(
        *wait_for_leader(group).process,
        TransferLeadership{cluster.get_layout().cluster_id, group, replacement.get_id()});
  }
  cluster.run_for(200ms);
  for (const GroupId& group : groups) ASSERT_EQ(wait_for_leader(group).process, &replacement);
  cluster.finish();
}

TEST_F(StoreTrapTest, TwoRestartsInARowKeepAQuorum) {
  Cluster& cluster = start_cluster();
  cluster.start_store(0);
  cluster.wait_until(
      "a joint membership",
      [&] { return !wait_for_leader(kFirstPartition).report.outgoing_voters.empty(); }, 20us);
  const Process& second = *cluster.get_stores()[1];
  ASSERT_FALSE(cluster.can_lose_store(second));
  // The second restart comes at the first moment at which the first replacement is complete.
  cluster.wait_until(
      "the swap",
      [&] {
        EXPECT_EQ(wait_for_leader(kFirstPartition).report.voters.size(), 3);
        return cluster.can_lose_store(second);
      },
      20us);
  cluster.start_store(1);
  wait_for_commits(0);
  cluster.finish();
}

TEST_F(StoreTrapTest, DrainWaitsForFullRedundancy) {
  settings.store_count = 4;
  Cluster& cluster = start_cluster();
  Process& drained = *wait_for_leader(kFirstPartition).process;
  const auto get_state = [&](const ClusterStatus& status) {
    return status.find_node(drained.get_id())->state;
  };
  drop_if<FetchPieces>([](const Envelope&, const FetchPieces&) { return true; });
  ASSERT_EQ(cluster.call_controller(DrainRequest{{drained.get_id()}}).code, ReplyCode::kAccepted);
  cluster.run_for(1s);
  ASSERT_FALSE(wait_for_leader(kFirstPartition).report.learners.empty());
  EXPECT_EQ(get_state(*cluster.call_controller(StatusRequest{}).status), NodeState::kDraining);

  cluster.heal();
  cluster.wait_for_status("the drain", [&](const ClusterStatus& status) {
    return get_state(status) == NodeState::kDrained;
  });
  cluster.get_network().kill(drained);
  cluster.run_for(100ms);
  EXPECT_TRUE(cluster.is_fully_redundant());
  cluster.finish();
}

TEST_F(StoreTrapTest, LateInitDoesNotBootstrapRestartedNodes) {
  Cluster& cluster = start_cluster();
  const ClusterLayout& layout = cluster.get_layout();
  const BootstrapGroup late_command{layout.cluster_id,
                                    kFirstPartition,
                                    0,
                                    wait_for_leader(kFirstPartition).report.voters,
                                    layout.initial_config_version,
                                    /*snapshot_source=*/{},
                                    layout.get_chain()};
  cluster.record_data_loss();
  const std::array restarted{&cluster.start_store(0), &cluster.start_store(1)};
  for (const Process* store : restarted) {
    cluster.send_command(*store, JoinCluster{layout});
    cluster.send_command(*store, late_command);
  }
  int empty_report_count = 0;
  observe<NodeReport>([&](const Envelope&, const NodeReport& report) {
    if (report.replicas.size() == 1 && report.replicas[0].is_empty) ++empty_report_count;
  });
  cluster.run_for(3s);
  ASSERT_GT(empty_report_count, 0) << "the command has not arrived";
  EXPECT_EQ(cluster.list_replicas(kFirstPartition).size(), 1);
  EXPECT_FALSE(cluster.find_leader(kFirstPartition));
  EXPECT_EQ(cluster.call_controller(StatusRequest{}).status->groups[0].health, GroupHealth::kLost);
}

TEST_F(StoreTrapTest, NewLeaderDoesNotStampResentFrameTwice) {
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  const HostedReplica old_leader = wait_for_leader(kFirstPartition);
  // The followers receive the stamps, but nobody learns that they are on a majority.
  drop_if<RaftEnvelope>([&](const Envelope& envelope, const RaftEnvelope& raft) {
    return raft.group == kFirstPartition && envelope.to == old_leader.process;
  });
  cluster.run_for(40ms);
  const std::uint64_t stamped_count = get_partition_report(0).stamped_record_count;
  cluster.set_sending(false);
  cluster.get_network().kill(*old_leader.process);
  // Without this, the new leader's first frame would make the resend unnecessary.
  drop_if<EgressHeader>([](const Envelope&, const EgressHeader&) { return true; });

  ASSERT_GT(get_partition_report(0).stamped_record_count, stamped_count);
  cluster.run_for(20ms);
  ASSERT_GT(cluster.get_edge(0).get_client().get_counters().resent_record_count, 0);
  cluster.finish();
}

TEST_F(StoreTrapTest, PartitionClockAheadDoesNotFreezeSharedBucket) {
  settings.function_types = {"rate_limiter"};
  settings.partition_count = 3;
  settings.replica_count = 1;  // Replicas on several hosts would agree on a median.
  settings.wall_clock_skew = 3600s;
  Cluster& cluster = start_cluster();
  const std::array times{get_partition_report(0).time, get_partition_report(1).time,
                         get_partition_report(2).time};
  ASSERT_GT(std::ranges::max(times) - std::ranges::min(times), 3000s);

  // The plan's subscribers always offer more than the aggregate rate.
  cluster.run_for(1s);
  ASSERT_GT(count_drops("over_aggregate_rate"), 0);
  std::set<std::uint32_t> forwarding_partitions;
  cluster.get_edge(0).set_outcome_observer([&](std::uint32_t partition, const Outcome& outcome) {
    Packet packet;
    if (outcome.kind == RecordKind::kOutboundPacket && outcome.verdict == Verdict::kForward &&
        parse_packet(outcome.packet, Direction::kOutbound, packet) == ParseError::kNone &&
        parse_prefix("100.64.0.0/29")->contains(packet.flow.local_address)) {
      forwarding_partitions.insert(partition);
    }
  });
  cluster.run_for(1s);
  EXPECT_EQ(forwarding_partitions.size(), 3);
  cluster.finish();
}

TEST_F(StoreTrapTest, DeadEdgeDoesNotBlockTheWindow) {
  settings.partition_count = 1;
  settings.edge_count = 2;
  settings.mean_burst_interval = 500us;
  Cluster& cluster = start_cluster();
  // The edge keeps sending but never receives an outcome, and then dies.
  Process& dead_edge = *cluster.get_edges()[1];
  drop_if<EgressHeader>([&](const Envelope& envelope, const EgressHeader&) {
    return envelope.to == &dead_edge && !read_edge_segment<EgressHeader>(envelope).bytes.empty();
  });
  cluster.wait_until("a full window",
                     [&] { return sum_counter(&NodeCounters::refused_record_count) > 0; });
  cluster.get_network().kill(dead_edge);
  cluster.run_for(100ms);
  ASSERT_GT(get_partition_report(0).window_byte_count, settings.window_byte_count * 9 / 10);

  for (int step = 0; step < 25; ++step) {
    cluster.run_for(100ms);
    ASSERT_LT(cluster.get_edge(0).get_longest_wait(), 100ms);
  }
  cluster.set_sending(false);
  cluster.run_for(Timeouts{}.edge_timeout);
  EXPECT_LT(get_partition_report(0).window_byte_count, settings.window_byte_count / 10);
  cluster.finish();
}

TEST_F(StoreTrapTest, SilentEdgeKeepsItsOutcomesIfUncommittedBatchesFillTheWindow) {
  settings.partition_count = 1;
  settings.edge_count = 2;
  settings.mean_burst_interval = 500us;
  Cluster& cluster = start_cluster();
  const Process& silent_edge = *cluster.get_edges()[1];
  drop_if<EgressHeader>(
      [&](const Envelope& envelope, const EgressHeader&) { return envelope.to == &silent_edge; });
  cluster.run_for(5ms);
  for (const Process* store : cluster.get_stores()) {
    cluster.get_network().block(silent_edge, *store, PacketClass::kAll, 60s);
  }
  cluster.run_for(20ms);
  withhold_commits(60s);
  cluster.wait_until("a full window",
                     [&] { return sum_counter(&NodeCounters::refused_record_count) > 0; });
  cluster.run_for(2500ms);
  withhold_commits(0s);
  cluster.finish();  // It fails if an outcome is lost.
}

TEST_F(StoreTrapTest, FullWindowDoesNotWaitForDelayedAcknowledgements) {
  settings.partition_count = 1;
  settings.network.latency = 3ms;
  settings.mean_burst_interval = 1ms;
  settings.max_burst_packet_count = 60;
  settings.max_payload_byte_count = 1400;
  Cluster& cluster = start_cluster();
  withhold_commits(500ms);
  cluster.run_for(1500ms);

  ASSERT_GT(sum_counter(&NodeCounters::refused_record_count), 0);
  // Acknowledgements that wait for the next batch allow about 29,000, and others 37,000.
  EXPECT_GT(get_partition_report(0).committed_record_count, 33'000);
  cluster.finish();
}

TEST_F(StoreTrapTest, RunAheadThatFillsTheWindowDrains) {
  settings.mean_burst_interval = 500us;
  Cluster& cluster = start_cluster();
  const std::uint64_t operation_count = wait_for_leader(kFirstShard).report.shared_operation_count;
  withhold_commits(60s);
  cluster.wait_until("a full window",
                     [&] { return sum_counter(&NodeCounters::refused_record_count) > 0; });
  ASSERT_GT(wait_for_leader(kFirstShard).report.shared_operation_count, operation_count + 1000);
  // The replay needs every result that the shard has kept, and a full window must not block it.
  cluster.get_network().kill(get_active_instance(0));
  cluster.run_for(100ms);
  withhold_commits(0s);
  wait_for_commits(0);
  EXPECT_GT(wait_for_leader(kFirstShard).report.suppressed_operation_count, 500);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
