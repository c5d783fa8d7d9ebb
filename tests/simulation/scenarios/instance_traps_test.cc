// Counterexamples to simpler designs of the instances and the functions.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"
#include "store/replica/replica.h"

namespace chainkeeper::simulation {
namespace {

using InstanceTrapTest = Scenario;

TEST_F(InstanceTrapTest, PausedInstanceRepeatsTrimmedBatchAndGetsStale) {
  settings.mean_burst_interval = 1ms;
  Cluster& cluster = start_cluster();
  Process& paused = get_active_instance(0);
  int stale_count = 0;
  observe<ShardReply>([&](const Envelope& envelope, const ShardReply& reply) {
    if (envelope.to == &paused && reply.status == ShardStatus::kStale) ++stale_count;
  });
  paused.pause(300ms);
  cluster.run_for(200ms);
  ASSERT_NE(&get_active_instance(0), &paused);
  cluster.run_for(200ms);
  ASSERT_GT(stale_count, 0);
  // The verifier sees the resumed instance's cache once it is active again.
  cluster.wait_until("its return", [&] { return &get_active_instance(0) == &paused; });
  cluster.run_for(100ms);
  cluster.finish();
}

TEST_F(InstanceTrapTest, DetachedInstanceKeepsItsUncommittedResults) {
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  Process& instance = get_active_instance(0);
  withhold_commits(60s);
  cluster.run_for(200ms);
  int detach_count = 0;
  int load_count = 0;
  observe<DetachInstance>([&](const Envelope& envelope, const DetachInstance&) {
    if (envelope.to == &instance) ++detach_count;
  });
  observe<LoadState>([&](const Envelope& envelope, const LoadState&) {
    if (envelope.to == &instance) ++load_count;
  });
  ASSERT_EQ(cluster.call_controller(DrainRequest{{instance.get_id()}}).code, ReplyCode::kAccepted);
  cluster.wait_until("its detachment", [&] { return detach_count > 0; });
  cluster.call_controller(DrainRequest{{instance.get_id()}, /*is_cancelled=*/true});
  cluster.wait_until("its return", [&] {
    return contains_node(get_partition_report(0).segments[0].warm_instances, instance.get_id());
  });
  EXPECT_EQ(load_count, 0);
  withhold_commits(0s);
  cluster.finish();
}

TEST_F(InstanceTrapTest, StandbyRefusesExactlyTheFlowsThatItsPredecessorRefused) {
  settings.partition_count = 1;
  settings.mean_burst_interval = 1ms;
  Cluster& cluster = start_cluster();
  const std::uint64_t drop_count = count_drops("flow_limit");
  withhold_commits(150ms);
  cluster.run_for(100ms);
  cluster.get_network().kill(get_active_instance(0));
  cluster.run_for(60ms);
  ASSERT_GT(count_drops("flow_limit"), drop_count);
  ASSERT_GT(cluster.get_wire_monitor().get_reproduced_count(), 50);
  cluster.finish();
}

TEST_F(InstanceTrapTest, ShardServesTwoConfigurationsDuringReload) {
  settings.function_types = {"scan_detector"};
  Cluster& cluster = start_cluster();
  const Process* controller = cluster.get_control_plane().find_elected_controller();
  drop_if<IngressHeader>([&](const Envelope& envelope, const IngressHeader& header) {
    return envelope.from == controller && header.partition == 1;
  });
  const ConfigVersion version = start_reload();
  cluster.wait_until("the reload",
                     [&] { return get_partition_report(0).config_version == version; });
  const std::size_t scan_count = count_events("\"scan\"");
  cluster.run_for(500ms);
  // The next leader has applied the same operations as a follower, without any configuration.
  cluster.get_network().kill(*wait_for_leader(kFirstShard).process);
  cluster.run_for(500ms);
  ASSERT_NE(get_partition_report(1).config_version, version);
  ASSERT_GT(count_events("\"scan\""), scan_count);
  cluster.finish();
}

TEST_F(InstanceTrapTest, StreamStateWaitsForItsPatternDatabase) {
  settings.function_types = {"ids"};
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  const ConfigVersion old_version = get_partition_report(0).config_version;
  withhold_commits(60s);
  start_reload();
  cluster.run_for(500ms);
  ASSERT_EQ(get_partition_report(0).config_version, old_version);
  // The replacements get the old rules only, and the batches to replay span the reload.
  int withheld_count = 0;
  drop_if<LoadSegment>([&](const Envelope&, const LoadSegment& load) {
    const bool is_new = compute_config_version(unpack_bundle(load.bundle)) != old_version;
    withheld_count += is_new ? 1 : 0;
    return is_new;
  });
  cluster.start_instance(0);
  cluster.start_instance(1);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  withhold_commits(0s);
  cluster.run_for(2s);
  ASSERT_GT(withheld_count, 0);
  const PartitionReport report = get_partition_report(0);
  ASSERT_FALSE(report.segments[0].active_instance.is_empty());
  EXPECT_EQ(report.config_version, old_version);

  const std::size_t alert_count = count_events("\"alert\"");
  cluster.finish();
  EXPECT_GT(count_events("\"alert\""), alert_count);
}

TEST_F(InstanceTrapTest, IdsStateBytesAreEqualOnEveryInstance) {
  settings.function_types = {"ids"};
  settings.mean_burst_interval = 1ms;
  Cluster& cluster = start_cluster();
  const std::size_t alert_count = count_events("\"alert\"");
  withhold_commits(300ms);
  cluster.run_for(250ms);
  cluster.get_network().kill(get_active_instance(0));
  cluster.run_for(100ms);
  ASSERT_GT(cluster.get_wire_monitor().get_reproduced_count(), 100);
  ASSERT_GT(count_events("\"alert\""), alert_count);
  cluster.finish();
}

TEST_F(InstanceTrapTest, WaitingForShardElectionIsNotAStall) {
  Cluster& cluster = start_cluster();
  const std::uint64_t term = wait_for_leader(kFirstShard).report.term;
  drop_if<RaftEnvelope>(
      [](const Envelope&, const RaftEnvelope& raft) { return raft.group == kFirstShard; });
  cluster.run_for(1500ms);
  ASSERT_FALSE(cluster.find_leader(kFirstShard));
  ASSERT_GT(get_partition_report(0).segments[0].pending_record_count, 100);
  cluster.heal();
  ASSERT_GT(wait_for_leader(kFirstShard).report.term, term);
  wait_for_commits(0);
  EXPECT_EQ(sum_counter(&NodeCounters::instance_failover_count), 0);
  cluster.finish();
}

TEST_F(InstanceTrapTest, ExceptionDropsOnlyItsPacket) {
  Cluster& cluster = start_cluster();
  int exception_count = 0;
  cluster.get_edge(0).set_outcome_observer([&](std::uint32_t, const Outcome& outcome) {
    if (outcome.verdict == Verdict::kDrop && outcome.drop_reason == kExceptionReason) {
      ++exception_count;
    }
  });
  cluster.run_for(500ms);
  ASSERT_GT(exception_count, 0);
  EXPECT_EQ(sum_counter(&NodeCounters::instance_failover_count), 0);
  cluster.finish();
}

TEST_F(InstanceTrapTest, BlockedAttemptsDoNotRenewTheBlock) {
  settings.function_types = {"scan_detector"};
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  cluster.set_sending(false);
  cluster.run_for(1s);
  const std::size_t scan_count = count_events("\"scan\"");
  std::vector<Verdict> verdicts;
  cluster.get_edge(0).set_outcome_observer(
      [&](std::uint32_t, const Outcome& outcome) { verdicts.push_back(outcome.verdict); });
  const auto probe_ports = [&](std::uint16_t first_port, int count) {
    for (int index = 0; index < count; ++index) submit_packet(cluster, kTcp, first_port + index);
  };

  // The block lasts 100 ms from its event, so the refused attempts time out after its end.
  probe_ports(100, 4);
  cluster.wait_until("the block", [&] { return count_events("\"scan\"") > scan_count; });
  probe_ports(200, 50);
  cluster.run_for(30ms);
  ASSERT_EQ(std::ranges::count(verdicts, Verdict::kDrop), 50);
  cluster.get_network().kill(get_active_instance(0));
  cluster.run_for(80ms);
  probe_ports(300, 1);
  cluster.run_for(40ms);
  ASSERT_EQ(verdicts.size(), 55);
  EXPECT_EQ(verdicts.back(), Verdict::kForward);
  cluster.run_for(1s);
  EXPECT_EQ(count_events("\"scan\""), scan_count + 1);
  EXPECT_EQ(count_events("\"100.64.1.1\""), 1);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
