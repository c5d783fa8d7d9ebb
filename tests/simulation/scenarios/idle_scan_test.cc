// A scan of silent targets, after which its partition has no packet.
#include "chainkeeper/detail/stamp_delay.h"
#include "chainkeeper/packet_builder.h"
#include "chainkeeper/program.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class IdleScanTest : public Scenario {
 protected:
  // The timeouts of the attempts are a scan.
  static void send_attempts(Cluster& cluster) {
    for (int index = 0; index < 4; ++index) submit_packet(cluster, kTcp, 100 + index);
    cluster.run_for(10ms);
  }

  Cluster& start_idle_cluster() {
    settings.registry = get_builtin_functions();
    settings.edge_role = EdgeRole::kGateway;
    settings.function_types = {"scan_detector"};
    settings.uses_default_scan_timeouts = true;
    settings.sends_commands = false;
    settings.partition_count = 1;
    settings.edge_count = 2;
    Cluster& cluster = start_cluster();
    cluster.set_sending(false);
    cluster.run_for(1s);
    return cluster;
  }

  std::size_t count_scans_after(Cluster& cluster, Duration duration) {
    cluster.run_for(duration);
    return count_events("\"100.64.1.1\"");
  }

  std::size_t count_scans_after_next_packet(Cluster& cluster) {
    submit_packet(cluster, kUdp, 200);
    return count_scans_after(cluster, 2s);
  }
};

TEST_F(IdleScanTest, ScanIsReportedAfterTheNextPacket) {
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  cluster.run_for(5s);
  EXPECT_EQ(count_scans_after_next_packet(cluster), 1);
}

TEST_F(IdleScanTest, CutOffGatewayMayHoldTheAnswers) {
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  cluster.run_for(2900ms);
  cluster.get_network().isolate(*cluster.get_edges()[1], 20s);
  EXPECT_EQ(count_scans_after(cluster, 19s), 0);
}

TEST_F(IdleScanTest, RestartingGatewayMayLoseTheAnswersOfLaterAttempts) {
  Cluster& cluster = start_idle_cluster();
  cluster.get_edge(1).get_client().report_stop();
  cluster.get_edges()[1]->wake();
  cluster.run_for(10ms);
  cluster.get_network().kill(*cluster.get_edges()[1]);
  send_attempts(cluster);
  EXPECT_EQ(count_scans_after(cluster, 8s), 0);
  cluster.start_edge(1);
  cluster.get_edge(1).set_sending(false);
  cluster.run_for(1s);
  EXPECT_EQ(count_scans_after_next_packet(cluster), 0);
}

TEST_F(IdleScanTest, AttemptsThatTimeOutInsideTheClusterAreNoScan) {
  Cluster& cluster = start_idle_cluster();
  for (Process* instance : cluster.get_instances()) cluster.get_network().isolate(*instance, 12s);
  send_attempts(cluster);
  cluster.run_for(14s);
  EXPECT_EQ(count_scans_after_next_packet(cluster), 0);
}

TEST_F(IdleScanTest, NewLeaderReportsTheDelayOfTheLastAttempts) {
  Cluster& cluster = start_idle_cluster();
  for (Process* instance : cluster.get_instances()) cluster.get_network().isolate(*instance, 12s);
  send_attempts(cluster);
  cluster.run_for(14s);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster.run_for(900ms);
  EXPECT_EQ(count_scans_after_next_packet(cluster), 0);
}

TEST_F(IdleScanTest, ShortStallExcusesNoScan) {
  Cluster& cluster = start_idle_cluster();
  for (Process* instance : cluster.get_instances()) cluster.get_network().isolate(*instance, 1s);
  send_attempts(cluster);
  cluster.run_for(8s);
  EXPECT_EQ(count_scans_after_next_packet(cluster), 1);
}

class IdleStallTest : public IdleScanTest {
 protected:
  // The attempts leave the cluster after about `duration`.
  Cluster& stall_attempts(Duration duration) {
    Cluster& cluster = start_idle_cluster();
    cluster.get_edge(0).set_outcome_observer([this](std::uint32_t, const Outcome& outcome) {
      stamp_delays.push_back(detail::decode_stamp_delay(outcome.time));
    });
    withhold_commits(duration);
    send_attempts(cluster);
    cluster.wait_until("the outcomes", [this] { return stamp_delays.size() == 4; });
    cluster.run_for(100ms);
    return cluster;
  }

  Duration get_next_stamp_delay(Cluster& cluster) {
    submit_packet(cluster, kUdp, 200);
    cluster.run_for(100ms);
    return stamp_delays.back();
  }

  std::vector<Duration> stamp_delays;
};

TEST_F(IdleStallTest, StallOfOverAShortAttemptTimeoutIsNoScan) {
  settings.scan_detector_keys = "threshold = 4\nattempt_timeout = '1s'\n";
  EXPECT_EQ(count_scans_after_next_packet(stall_attempts(1700ms)), 0);
}

TEST_F(IdleStallTest, NewLeaderReportsAShortStall) {
  settings.scan_detector_keys = "threshold = 4\nattempt_timeout = '1s'\n";
  Cluster& cluster = stall_attempts(1700ms);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster.run_for(600ms);
  EXPECT_EQ(count_scans_after_next_packet(cluster), 0);
}

// The attempts left 2.3 s before the packet, so their answers can still be in time.
TEST_F(IdleStallTest, StallBelowTheAttemptTimeoutPostponesTheScan) {
  Cluster& cluster = stall_attempts(1700ms);
  cluster.run_for(2200ms);
  submit_packet(cluster, kUdp, 200);
  EXPECT_EQ(count_scans_after(cluster, 700ms), 0);
  cluster.run_for(4s);
  EXPECT_EQ(count_scans_after_next_packet(cluster), 1);
}

TEST_F(IdleStallTest, OnlyTheNextPacketReportsTheDelay) {
  Cluster& cluster = stall_attempts(700ms);
  EXPECT_EQ(get_next_stamp_delay(cluster), 1s);
  EXPECT_EQ(get_next_stamp_delay(cluster), 0s);
}

TEST_F(IdleStallTest, MuchLaterPacketReportsNoDelay) {
  Cluster& cluster = stall_attempts(700ms);
  cluster.run_for(4s);
  EXPECT_EQ(get_next_stamp_delay(cluster), 0s);
}

TEST_F(IdleScanTest, PacketsOfABusyEdgeReportNoDelayOfAnotherEdge) {
  Cluster& cluster = start_idle_cluster();
  Duration max_delay{};
  cluster.get_edge(0).set_outcome_observer([&](std::uint32_t, const Outcome& outcome) {
    max_delay = std::max(max_delay, detail::decode_stamp_delay(outcome.time));
  });
  for (const Process* store : cluster.get_stores())
    cluster.get_network().cut(*store, *cluster.get_edges()[1], 700ms);
  cluster.get_edge(1).submit_record(
      0, RecordKind::kOutboundPacket,
      build_packet({make_endpoint("100.64.1.2", 5000), make_endpoint("203.0.113.200", 200)}));
  cluster.get_edges()[1]->wake();
  for (int index = 0; index < 50; ++index) {
    submit_packet(cluster, kUdp, 200);
    cluster.run_for(40ms);
  }
  EXPECT_LT(max_delay, 250ms);
}

}  // namespace
}  // namespace chainkeeper::simulation
