// What the readers of a partition's events get after a recovery and after a stall.
#include <nlohmann/json.hpp>

#include "chainkeeper/packet_builder.h"
#include "simulation/durability_oracle.h"
#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

class EventLogTest : public Scenario {
 protected:
  EventLogTest() { settings.partition_count = 1; }

  // Returns the events of the store that the leader has sent so far, with their batches.
  std::shared_ptr<std::map<EventPosition, Json>> record_events(std::string_view type,
                                                               bool is_before_stamp = false) {
    auto events = std::make_shared<std::map<EventPosition, Json>>();
    observe<EventReply>([events, type, is_before_stamp](const Envelope&, const EventReply& reply) {
      for (const EventBatch& batch :
           reply.chunks | std::views::transform(&EventChunk::batches) | std::views::join) {
        visit_logged_events(batch.events.get_view(), [&](const LoggedEvent& logged) {
          if (!std::holds_alternative<StoreEvent>(logged)) return;
          const Json event = Json::parse(*find_event_json(logged));
          if (event.at("event_type") == type &&
              event.value("before_stamp", false) == is_before_stamp)
            (*events)[batch.position] = event;
        });
      }
    });
    return events;
  }
};

TEST_F(EventLogTest, RecoveryOfADeposedLeaderKeepsOnlyItsCommittedPositions) {
  settings.function_types = {"nat"};
  Cluster& cluster = start_cluster();
  const auto recoveries = record_events("partition_recovered");
  cluster.run_for(500ms);
  Process& survivor = *wait_for_leader(kFirstPartition).process;
  for (const Process* store : cluster.get_stores()) {
    if (store == &survivor) continue;
    cluster.get_network().cut(survivor, *store, 60s);
    cluster.get_network().cut(*store, survivor, 60s);
  }
  cluster.run_for(1ms);
  const EventPosition committed =
      survivor.get_node<StoreNode>().find_leader(0)->get_state().get_event_position();
  cluster.run_for(1s);
  ASSERT_NE(wait_for_leader(kFirstPartition).process, &survivor);

  cluster.record_data_loss();
  for (std::size_t index = 0; index < cluster.get_stores().size(); ++index) {
    if (cluster.get_stores()[index] != &survivor) cluster.start_store(index);
  }
  cluster.heal();
  cluster.recover_lost_groups();
  cluster.wait_until("the recovery's event", [&] { return !recoveries->empty(); });
  const Json& recovery = recoveries->begin()->second;
  ASSERT_GT(recovery.at("sequence"), committed.next_sequence);
  EXPECT_EQ(recovery.at("kept_until"), format_time(committed.time));
  EXPECT_EQ(recovery.value("kept_sequence", 0), committed.next_sequence);
}

TEST_F(EventLogTest, ReportsPacketsThatWaitForAnInstanceOrAnEdge) {
  settings.function_types = {"nat"};
  settings.sends_commands = false;
  Cluster& cluster = start_cluster();
  const auto delays = record_events("packets_delayed");
  cluster.run_for(1s);
  for (const std::vector<Process*>& processes : {cluster.get_instances(), cluster.get_edges()}) {
    delays->clear();
    cluster.run_for(500ms);
    EXPECT_TRUE(delays->empty());
    cluster.wait_until(
        "a pending packet",
        [&] {
          const PartitionReport report = get_partition_report(0);
          return report.stamped_record_count > report.committed_record_count;
        },
        20us);
    const Time start = cluster.get_wall_time();
    for (Process* process : processes) process->pause(1s);
    cluster.run_for(2s);
    ASSERT_FALSE(delays->empty());
    const Json& last = delays->rbegin()->second;
    EXPECT_LE(delays->begin()->second.at("since"), format_time(start + 40ms));
    EXPECT_GE(last.at("until"), format_time(start + 990ms));
    EXPECT_LE(last.at("until"), format_time(start + 1500ms));
  }
  cluster.finish();
}

TEST_F(EventLogTest, FewReportsCoverALastingDelay) {
  settings.function_types = {"nat"};
  settings.partition_count = 1;
  settings.sends_commands = false;
  Cluster& cluster = start_cluster();
  const auto delays = record_events("packets_delayed");
  // By their stamp times. The margins are for the offset of the group's clock.
  std::map<std::string, std::string> late_departures;
  cluster.get_edge(0).set_outcome_observer([&](auto, const Outcome& outcome) {
    if (cluster.get_wall_time() - outcome.time > kMaxUnreportedDelay + 1ms)
      late_departures[format_time(outcome.time)] = format_time(cluster.get_wall_time() - 1ms);
  });
  const Time start = cluster.get_wall_time();
  for (int index = 0; index < 600; ++index) {
    cluster.get_edges()[0]->pause(90ms);
    cluster.run_for(100ms);
  }
  cluster.run_for(1s);
  EXPECT_GT(late_departures.size(), 100);
  for (const auto& departure : late_departures) {
    EXPECT_TRUE(std::ranges::any_of(*delays | std::views::values, [&](const Json& delay) {
      return delay.at("since") <= departure.first && delay.at("until") >= departure.second;
    })) << departure.first;
  }
  const auto is_late = [&](const Json& delay) {
    return delay.at("timestamp") > format_time(start + 30s);
  };
  EXPECT_LE(std::ranges::count_if(*delays | std::views::values, is_late), 12);
  EXPECT_LE(delays->rbegin()->second.at("until"), format_time(start + 66s));
  cluster.finish();
}

TEST_F(EventLogTest, ReloadReportsNoDelay) {
  settings.function_types = {"nat"};
  settings.sends_commands = false;
  Cluster& cluster = start_cluster();
  const auto delays = record_events("packets_delayed", /*is_before_stamp=*/true);
  cluster.run_for(2s);
  const ConfigVersion version = start_reload();
  cluster.wait_until("the reload",
                     [&] { return get_partition_report(0).config_version == version; });
  cluster.run_for(1s);
  EXPECT_TRUE(delays->empty()) << delays->begin()->second;
  cluster.finish();
}

TEST_F(EventLogTest, NoPacketLeavesAGatewayAfterItsLease) {
  settings.allows_lost_outcomes = true;
  settings.function_types = {"nat"};
  settings.sends_commands = false;
  settings.edge_count = 1;
  settings.edge_role = EdgeRole::kGateway;
  Cluster& cluster = start_cluster();
  const auto delays = record_events("packets_delayed");
  cluster.run_for(1s);
  cluster.wait_until(
      "a pending packet",
      [&] {
        const PartitionReport report = get_partition_report(0);
        return report.stamped_record_count > report.committed_record_count;
      },
      20us);
  const Time start = cluster.get_wall_time();
  cluster.set_sending(false);
  cluster.get_edges().front()->pause(34s);
  cluster.get_edge(0).set_outcome_observer(
      [start](std::uint32_t, const Outcome& outcome) { EXPECT_GT(outcome.time, start + 1s); });
  cluster.run_for(37s);
  EXPECT_GT(cluster.get_edge(0).get_client().get_counters().lost_record_count, 0);
  EXPECT_TRUE(std::ranges::any_of(*delays, [&](const auto& entry) {
    return entry.second.at("since") <= format_time(start + 40ms) &&
           entry.second.at("until") >= format_time(start + 29'900ms) &&
           entry.second.at("edge_timeout_seconds") == 30;
  }));
}

// The parameters are how long the gateway is paused from the failure on, and whether the group
// restarts from its disks.
class RecoveryDelayTest : public EventLogTest,
                          public testing::WithParamInterface<std::tuple<Duration, bool>> {};

INSTANTIATE_TEST_SUITE_P(, RecoveryDelayTest,
                         testing::Combine(testing::Values(1ms, 10s), testing::Bool()));

TEST_P(RecoveryDelayTest, PacketsOfLostBatchesAreReportedUntilEveryGatewayHasNone) {
  const auto [pause_duration, has_disks] = GetParam();
  settings.has_disks = has_disks;
  settings.function_types = {"nat"};
  settings.sends_commands = false;
  settings.allows_lost_outcomes = true;
  settings.partition_count = 1;
  settings.edge_role = EdgeRole::kGateway;
  Cluster& cluster = start_cluster();
  cluster.run_for(1s);
  const auto delays = record_events("packets_delayed");
  const Time failure_time = cluster.get_wall_time();
  cluster.set_sending(false);
  cluster.get_edges().front()->pause(pause_duration);
  cluster.record_data_loss();
  if (has_disks) {
    Random random(1);
    for (Process* store : cluster.get_stores()) cut_power(cluster, *store, random);
    for (const std::size_t index : {0, 1, 2}) cluster.start_store(index);
    cluster.wait_for_convergence();
  } else {
    for (const std::size_t index : {0, 1}) cluster.start_store(index);
    cluster.recover_lost_groups();
  }
  const Time end_time = std::max(cluster.get_wall_time(), failure_time + pause_duration);
  cluster.run_for(15s);
  ASSERT_FALSE(delays->empty());
  EXPECT_LE(delays->begin()->second.at("since"), format_time(failure_time));
  EXPECT_GE(delays->rbegin()->second.at("until"), format_time(failure_time + pause_duration));
  EXPECT_LE(delays->rbegin()->second.at("until"), format_time(end_time + 1s));
}

// Like a RADIUS listener, the edge has sent no packet. It dies before it has its last outcome.
TEST_F(EventLogTest, NewLeaderReportsNoDelayForADeadEdgeWithoutPackets) {
  settings.function_types = {"nat", "digest"};
  Cluster& cluster = start_cluster();
  const auto delays = record_events("packets_delayed");
  cluster.set_sending(false);
  cluster.run_for(1s);
  Process& listener = cluster.start_edge(0);
  cluster.set_sending(false);
  const auto send_command = [&] {
    cluster.get_edge(0).submit_record(0, RecordKind::kCommand, make_command_body(1, "{}"));
    listener.wake();
    cluster.run_for(200ms);
  };
  send_command();
  Process& leader = *wait_for_leader(kFirstPartition).process;
  const std::uint64_t record_count = get_partition_report(0).committed_record_count;
  cluster.get_network().cut(leader, listener, 1s);
  send_command();
  ASSERT_GT(get_partition_report(0).committed_record_count, record_count);
  cluster.get_network().kill(listener);
  cluster.get_network().kill(leader);
  cluster.run_for(3s);
  EXPECT_TRUE(delays->empty()) << delays->rbegin()->second;
  cluster.finish();
}

TEST_F(EventLogTest, ReportsPacketsThatWaitForTheirStamps) {
  settings.function_types = {"nat"};
  Cluster& cluster = start_cluster();
  const auto waits = record_events("packets_delayed", /*is_before_stamp=*/true);
  cluster.run_for(1s);
  EXPECT_TRUE(waits->empty());
  const Time start = cluster.get_wall_time();
  cluster.get_network().isolate(*cluster.get_edges().front(), 1s);
  cluster.run_for(3s);
  ASSERT_FALSE(waits->empty());
  EXPECT_LE(waits->begin()->second.at("since"), format_time(start + 20ms));
  EXPECT_GE(waits->rbegin()->second.at("until"), format_time(start + 1s));
  EXPECT_LE(waits->rbegin()->second.at("until"), format_time(start + 2s));
  cluster.finish();
}

// The leader keeps its term, because its followers are paused too.
TEST_F(EventLogTest, ReportsAPacketThatWaitsInThePausedLeadersSocket) {
  settings.function_types = {"nat"};
  Cluster& cluster = start_cluster();
  const auto waits = record_events("packets_delayed", /*is_before_stamp=*/true);
  cluster.run_for(1s);
  const Time start = cluster.get_wall_time();
  // The edges stop too, so no later frame reports a longer wait.
  for (Process* store : cluster.get_stores()) store->pause(1s);
  cluster.run_for(30ms);
  for (Process* edge : cluster.get_edges()) edge->pause(2s);
  cluster.run_for(1800ms);
  ASSERT_FALSE(waits->empty());
  EXPECT_LE(waits->begin()->second.at("since"), format_time(start + 20ms));
  cluster.finish();
}

// The port look-up needs this event for the second pass of a packet between two subscribers.
TEST_F(EventLogTest, ReportsAShortWaitForAStamp) {
  settings.function_types = {"nat"};
  Cluster& cluster = start_cluster();
  const auto waits = record_events("packets_delayed", /*is_before_stamp=*/true);
  cluster.run_for(1s);
  const Time start = cluster.get_wall_time();
  cluster.get_network().isolate(*cluster.get_edges().front(), 200ms);
  cluster.run_for(2s);
  ASSERT_FALSE(waits->empty());
  EXPECT_LE(waits->begin()->second.at("since"), format_time(start + 20ms));
  EXPECT_GE(waits->rbegin()->second.at("until"), format_time(start + 200ms));
  cluster.finish();
}

TEST_F(EventLogTest, ReportsTwoPassesThatExceedTheLimitOnlyTogether) {
  settings.function_types = {"nat"};
  settings.sends_commands = false;
  settings.edge_count = 1;
  Cluster& cluster = start_cluster();
  const auto delays = record_events("packets_delayed");
  cluster.run_for(1s);
  cluster.set_sending(false);
  cluster.run_for(1s);
  for (const Duration first_pass_wait : {0ms, 40ms}) {
    delays->clear();
    const Time start = cluster.get_wall_time();
    for (Process* instance : cluster.get_instances()) instance->pause(25ms);
    cluster.get_edges()[0]->wake();
    cluster.run_for(100us);
    cluster.get_edge(0).submit_hairpin_packet(
        0, build_packet({make_endpoint("198.18.0.1", 5000), make_endpoint("198.18.0.2", 5000)}),
        first_pass_wait);
    cluster.get_edges()[0]->wake();
    cluster.run_for(2s);
    ASSERT_EQ(delays->empty(), first_pass_wait == 0ms);
    if (!delays->empty()) EXPECT_LE(delays->begin()->second.at("since"), format_time(start - 20ms));
  }
}

// The parameter tells whether the delayed packets include a second pass.
class SecondPassDelayTest : public EventLogTest, public testing::WithParamInterface<bool> {
 protected:
  // An earlier second pass has left the cluster.
  Cluster& start_idle_cluster() {
    settings.function_types = {"nat"};
    settings.sends_commands = false;
    settings.edge_count = 1;
    Cluster& cluster = start_cluster();
    cluster.set_sending(false);
    submit_packets(cluster, /*has_second_pass=*/true);
    cluster.run_for(1s);
    return cluster;
  }

  static void submit_packets(Cluster& cluster, bool has_second_pass = GetParam()) {
    submit_packet(cluster, kUdp, 200);
    cluster.run_for(5ms);
    cluster.get_edge(0).submit_record(
        0, has_second_pass ? RecordKind::kHairpinPacket : RecordKind::kInboundPacket,
        build_packet({make_endpoint("198.18.0.1", 5000), make_endpoint("198.18.0.2", 5000)}));
    submit_packet(cluster, kUdp, 200);
    cluster.run_for(5ms);
  }

  static bool has_second_pass(const std::map<EventPosition, Json>& events, Time min_end = {}) {
    EXPECT_FALSE(events.empty());
    return std::ranges::any_of(events, [&](const auto& entry) {
      return entry.second.at("second_pass") && entry.second.at("until") >= format_time(min_end);
    });
  }
};

TEST_P(SecondPassDelayTest, DelayAfterTheStampKeepsItsMarkInAFailover) {
  Cluster& cluster = start_idle_cluster();
  const auto delays = record_events("packets_delayed");
  const Time start = cluster.get_wall_time();
  for (Process* instance : cluster.get_instances()) instance->pause(30ms);
  submit_packets(cluster);
  cluster.get_edges()[0]->pause(2s);
  cluster.run_for(500ms);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster.run_for(3s);
  EXPECT_EQ(has_second_pass(*delays), GetParam());
  EXPECT_EQ(has_second_pass(*delays, start + 1900ms), GetParam());
}

TEST_P(SecondPassDelayTest, WaitForTheStampIsMarkedForAnyOfItsFrames) {
  Cluster& cluster = start_idle_cluster();
  const auto waits = record_events("packets_delayed", /*is_before_stamp=*/true);
  cluster.get_network().isolate(*cluster.get_edges()[0], 300ms);
  submit_packets(cluster);
  cluster.run_for(2s);
  EXPECT_EQ(has_second_pass(*waits), GetParam());
}

INSTANTIATE_TEST_SUITE_P(Packets, SecondPassDelayTest, testing::Bool());

TEST_F(EventLogTest, ReportsAShortWaitInThePausedLeadersSocket) {
  settings.function_types = {"nat"};
  Cluster& cluster = start_cluster();
  const auto waits = record_events("packets_delayed", /*is_before_stamp=*/true);
  cluster.run_for(1s);
  for (Process* store : cluster.get_stores()) store->pause(100ms);
  cluster.run_for(30ms);
  for (Process* edge : cluster.get_edges()) edge->pause(2s);
  cluster.run_for(1800ms);
  EXPECT_FALSE(waits->empty());
  cluster.finish();
}

TEST_F(EventLogTest, ReportsAPauseOfTheLeaderOnlyAboveTheLimit) {
  settings.function_types = {"nat"};
  Cluster& cluster = start_cluster();
  const auto waits = record_events("packets_delayed", /*is_before_stamp=*/true);
  for (const Duration pause_duration : {20ms, 55ms}) {
    cluster.run_for(1s);
    waits->clear();
    for (Process* store : cluster.get_stores()) store->pause(pause_duration);
    cluster.run_for(15ms);
    cluster.set_sending(false);
    if (pause_duration > kMaxUnreportedDelay) {
      for (Process* edge : cluster.get_edges()) edge->pause(2s);
    }
    cluster.run_for(1800ms);
    EXPECT_EQ(waits->empty(), pause_duration < kMaxUnreportedDelay) << pause_duration / 1ms;
    cluster.set_sending(true);
  }
  cluster.finish();
}

TEST_F(EventLogTest, ReportsDelaysInStampTimeAfterEveryStoreNodeWasPaused) {
  settings.function_types = {"nat"};
  Cluster& cluster = start_cluster();
  const auto waits = record_events("packets_delayed", /*is_before_stamp=*/true);
  for (Process* store : cluster.get_stores()) {
    store->pause(1500ms);
    cluster.run_for(3s);
  }
  waits->clear();
  const Time start = cluster.get_wall_time();
  cluster.get_network().isolate(*cluster.get_edges().front(), 1s);
  cluster.run_for(3s);
  ASSERT_FALSE(waits->empty());
  EXPECT_GE(waits->rbegin()->second.at("until"), format_time(start + 1s));
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
