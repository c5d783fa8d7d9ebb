// Silent attempts around the faults of gateways. No later packet follows them.
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/packet_builder.h"
#include "chainkeeper/program.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class ScanFaultTest : public Scenario {
 protected:
  enum class Report : std::uint8_t { kNone, kAlert, kBlock };

  static constexpr Duration kEdgeTimeout = 8s;
  static constexpr Duration kWindow = 60s;

  // Both edges have sent packets, and are idle.
  void start_idle_cluster(EdgeRole edge_role = EdgeRole::kGateway) {
    settings.registry = get_builtin_functions();
    settings.edge_role = edge_role;
    settings.function_types = {"scan_detector"};
    settings.uses_default_scan_timeouts = true;
    settings.sends_commands = false;
    settings.partition_count = settings.edge_count = 2;
    settings.timeouts.edge_timeout = kEdgeTimeout;
    cluster = &start_cluster();
    cluster->set_sending(false);
    cluster->run_for(1s);
  }

  // Their timeouts are a scan of a new subscriber of partition 0.
  void send_attempts(const char* target = "203.0.113.200") {
    const AddressPlan plan{.partition_count = 2};
    do {
      ++subscriber_index_;
    } while (plan.get_partition(parse_address(get_subscriber()).value()) != 0);
    for (std::uint16_t port = 100; port < 104; ++port)
      submit_packet(*cluster, kTcp, port, target, get_subscriber());
    cluster->run_for(10ms);
  }

  // Returns the strongest report about the last subscriber.
  Report get_report_after(Duration duration) {
    cluster->run_for(duration);
    Report report = Report::kNone;
    const StoreHistory history = cluster->get_history();
    for (const FunctionEvent& event : history.partitions.at(0).events) {
      const Json fields = Json::parse(event.json);
      if (fields.value("src_ip", "") != get_subscriber()) continue;
      report =
          std::max(report, fields.at("event_type") == "scan" ? Report::kBlock : Report::kAlert);
    }
    return report;
  }

  // A silent gateway delays the report by two edge timeouts.
  Report get_final_report() { return get_report_after(2 * kEdgeTimeout + 6s); }

  void expect_block_of_new_scanner() {
    send_attempts();
    EXPECT_EQ(get_report_after(5s), Report::kBlock);
  }

  // The loss may have taken a new source's first attempts.
  void expect_blocks_to_resume_after_a_window() {
    send_attempts();
    EXPECT_EQ(get_report_after(5s), Report::kAlert);
    cluster->run_for(kWindow - 5s);
    expect_block_of_new_scanner();
  }

  void kill_edge(std::size_t index) { cluster->get_network().kill(*cluster->get_edges()[index]); }
  void kill_leader() { cluster->get_network().kill(*wait_for_leader(kFirstPartition).process); }

  void start_edge(std::size_t index) {
    cluster->start_edge(index);
    cluster->set_sending(false);
    cluster->run_for(500ms);
  }

  void record_hairpin_loss() {
    EdgeClient& edge = cluster->get_edge(1).get_client();
    edge.advance_time(cluster->get_edges()[1]->get_time());
    edge.record_loss(1, /*other_partition=*/0);
  }

  // Acts as a further gateway on the host of edge 0, which has no packet but those of `held`.
  void send_statuses(std::uint64_t incarnation, const GatewayIdentity& identity, Duration duration,
                     const HeldPackets& held = {}) {
    Process& host = *cluster->get_edges()[0];
    EdgeStatus status{cluster->get_layout().cluster_id, incarnation, identity, EdgeRole::kGateway};
    status.start_time = start_times_.try_emplace(incarnation, host.get_time()).first->second;
    status.progress.held_packets.value = held;
    for (; duration > 0s; duration -= kEdgeStatusInterval) {
      status.progress.common.own.complete_until = status.send_time = host.get_time();
      for (const Process* store : cluster->get_stores())
        host.send_datagram(store->get_id().address, status);
      cluster->run_for(kEdgeStatusInterval);
    }
  }

  Cluster* cluster = nullptr;

 private:
  std::string get_subscriber() const { return "100.64.9." + std::to_string(subscriber_index_); }

  int subscriber_index_ = 0;
  std::map<std::uint64_t, MonotonicTime> start_times_;  // By incarnation.
};

TEST_F(ScanFaultTest, IdlePartitionBlocksAScanWithoutALaterPacket) {
  start_idle_cluster();
  send_attempts();
  EXPECT_EQ(get_report_after(3700ms), Report::kNone);
  EXPECT_EQ(get_report_after(1s), Report::kBlock);
  cluster->finish();
}

TEST_F(ScanFaultTest, EndOfAReplayExcusesNoScan) {
  start_idle_cluster(EdgeRole::kClient);
  send_attempts();
  kill_edge(1);
  // The leader waits 2 s for a client that has not reported its exit.
  EXPECT_EQ(get_report_after(7s), Report::kBlock);
}

TEST_F(ScanFaultTest, FailoverExcusesNoScan) {
  start_idle_cluster();
  send_attempts();
  kill_leader();
  EXPECT_EQ(get_report_after(5s), Report::kBlock);
}

TEST_F(ScanFaultTest, AnswersThatAreRoutedToACrashedGatewayBlockNobodyUntilItIsForgotten) {
  start_idle_cluster();
  const std::uint64_t incarnation = cluster->get_edges()[1]->get_id().incarnation;
  send_attempts();
  kill_edge(1);
  EXPECT_EQ(get_final_report(), Report::kAlert);
  kill_leader();
  start_edge(2);  // It has another name.
  send_attempts();
  EXPECT_EQ(get_final_report(), Report::kAlert);
  for (const Process* store : cluster->get_stores()) {
    cluster->get_edges()[0]->send_datagram(
        store->get_id().address, ForgetGateway{cluster->get_layout().cluster_id, incarnation});
  }
  cluster->run_for(1s);
  expect_blocks_to_resume_after_a_window();
}

TEST_F(ScanFaultTest, RestartOfEitherGatewayAffectsOnlyOneWindow) {
  start_idle_cluster();
  for (const std::size_t index : {0, 1}) {
    for (const Duration downtime : {0s, 6s, 11s}) {
      send_attempts();
      kill_edge(index);
      cluster->run_for(downtime);
      start_edge(index);
      EXPECT_EQ(get_report_after(5s), Report::kAlert) << index << " " << downtime.count();
      expect_blocks_to_resume_after_a_window();
    }
  }
}

TEST_F(ScanFaultTest, GatewayOnTheSameInterfacesReplacesOneWithAnotherName) {
  start_idle_cluster();
  send_statuses(1, {"old", /*interface_hash=*/7}, 1s);
  send_statuses(2, {"new", /*interface_hash=*/7}, kWindow + 5s);
  send_attempts();
  send_statuses(2, {"new", /*interface_hash=*/7}, 5s);
  EXPECT_EQ(get_report_after(0s), Report::kBlock);
}

TEST_F(ScanFaultTest, GatewayThatRanBesideASilentOneWithAnotherNameDoesNotReplaceIt) {
  start_idle_cluster();
  send_statuses(2, {"running", /*interface_hash=*/7}, kEdgeStatusInterval);
  send_statuses(1, {"hung", /*interface_hash=*/7}, 1s);
  send_statuses(2, {"running", /*interface_hash=*/7}, kWindow + 5s);
  send_attempts();
  send_statuses(2, {"running", /*interface_hash=*/7}, 5s);
  EXPECT_NE(get_report_after(0s), Report::kBlock);
}

TEST_F(ScanFaultTest, NamesakeThatStartedBeforeTheNextStatusWasDueDoesNotReplaceAGateway) {
  start_idle_cluster();
  send_statuses(1, {"edge", /*interface_hash=*/7}, 1s);
  send_statuses(2, {"edge", /*interface_hash=*/8}, kWindow + 5s);
  send_attempts();
  send_statuses(2, {"edge", /*interface_hash=*/8}, 5s);
  EXPECT_NE(get_report_after(0s), Report::kBlock);
}

TEST_F(ScanFaultTest, PacketThatAwaitsAPlanDelaysOnlyAPartitionWithAnotherOne) {
  start_idle_cluster();
  const ConfigVersion version = cluster->get_layout().initial_config_version;
  for (const ConfigVersion plan_version : {version, ConfigVersion{1}}) {
    send_statuses(1, {"holder"}, 1s);
    const HeldPackets held{cluster->get_edges()[0]->get_time(), plan_version};
    send_attempts();
    send_statuses(1, {"holder"}, 5s, held);
    EXPECT_EQ(get_report_after(0s), plan_version == version ? Report::kBlock : Report::kNone);
  }
}

TEST_F(ScanFaultTest, CrashTogetherWithTheLeaderBlocksNobody) {
  start_idle_cluster();
  cluster->run_for(11s);
  send_attempts();
  kill_leader();
  kill_edge(1);
  EXPECT_EQ(get_final_report(), Report::kAlert);
}

TEST_F(ScanFaultTest, FailoverAroundARestartKeepsTheLossAndTheSuccessor) {
  settings.store_count = settings.replica_count = 5;
  start_idle_cluster();
  send_attempts();
  kill_edge(0);
  cluster->run_for(2s);
  kill_leader();
  start_edge(0);
  kill_leader();
  EXPECT_EQ(get_report_after(5s), Report::kAlert);
  expect_blocks_to_resume_after_a_window();
}

TEST_F(ScanFaultTest, CrashOfAGatewayBeforeItsFirstPacketBlocksNobody) {
  start_idle_cluster();
  start_edge(2);
  send_attempts();
  kill_edge(2);
  EXPECT_EQ(get_final_report(), Report::kAlert);
}

TEST_F(ScanFaultTest, CrashWithAShortAttemptTimeoutBlocksNobody) {
  settings.scan_detector_keys = "threshold = 4\nattempt_timeout = '60ms'\n";
  start_idle_cluster();
  expect_block_of_new_scanner();
  send_attempts();
  kill_edge(1);
  EXPECT_EQ(get_final_report(), Report::kAlert);
}

TEST_F(ScanFaultTest, CrashOfAnAnnouncingGatewayIsALossOnlyUntilTheEdgeTimeout) {
  start_idle_cluster(EdgeRole::kAnnouncingGateway);
  kill_edge(1);
  send_attempts();
  // The packets that it got before it withdrew its routes may wait for a second timeout.
  EXPECT_EQ(get_report_after(2 * kEdgeTimeout + 1s), Report::kAlert);
  kill_leader();
  expect_blocks_to_resume_after_a_window();
}

TEST_F(ScanFaultTest, StopOfAnAnnouncingGatewayExcusesNoScan) {
  start_idle_cluster(EdgeRole::kAnnouncingGateway);
  send_attempts();
  cluster->get_edge(1).get_client().report_stop();
  cluster->get_edges()[1]->wake();
  cluster->run_for(200ms);
  kill_edge(1);
  kill_leader();
  EXPECT_EQ(get_report_after(5s), Report::kBlock);
}

TEST_F(ScanFaultTest, GatewayThatIsCutOffPostponesTheTimeouts) {
  start_idle_cluster();
  send_attempts();
  cluster->run_for(2900ms);
  cluster->get_network().isolate(*cluster->get_edges()[1], 6s);
  EXPECT_EQ(get_report_after(5900ms), Report::kNone);
  EXPECT_EQ(get_report_after(2s), Report::kBlock);
}

TEST_F(ScanFaultTest, AnswersThatWaitInAGatewayThatOnlySendsBlockNobody) {
  settings.replica_count = settings.store_count = 1;
  settings.allows_lost_outcomes = true;
  start_idle_cluster();
  cluster->get_network().cut(*cluster->get_stores()[0], *cluster->get_edges()[1], 40s);
  cluster->run_for(3s);
  send_attempts();
  cluster->get_edge(1).submit_record(
      0, RecordKind::kInboundPacket,
      build_packet({make_endpoint("203.0.113.200", 1), make_endpoint("100.64.1.1", 1)}));
  cluster->get_edges()[1]->wake();
  EXPECT_NE(get_final_report(), Report::kBlock);
}

TEST_F(ScanFaultTest, TimeInsideTheClusterDoesNotCountForTheTimeout) {
  start_idle_cluster();
  for (const Duration stall : {1700ms, 6000ms}) {
    withhold_commits(stall);
    send_attempts();
    EXPECT_EQ(get_report_after(stall + 3500ms), Report::kNone);
    EXPECT_EQ(get_report_after(1500ms), Report::kBlock);
  }
}

TEST_F(ScanFaultTest, AttemptsThatOutlastTheEdgeTimeoutInsideTheClusterBlockNobody) {
  settings.allows_lost_outcomes = true;
  start_idle_cluster();
  for (Process* instance : cluster->get_instances()) cluster->get_network().isolate(*instance, 12s);
  send_attempts();
  cluster->run_for(12s);
  kill_leader();
  EXPECT_EQ(get_final_report(), Report::kAlert);
}

TEST_F(ScanFaultTest, LossInAnotherPartitionAffectsOnlyAttemptsToSubscribers) {
  start_idle_cluster();
  for (const auto& [target, expected_report] :
       {std::pair{"100.64.1.2", Report::kAlert}, {"203.0.113.200", Report::kBlock}}) {
    send_attempts(target);
    record_hairpin_loss();
    EXPECT_EQ(get_report_after(5s), expected_report) << target;
  }
}

}  // namespace
}  // namespace chainkeeper::simulation
