// An edge that crashes loses the answers that were routed to it, and cannot report that.
#include <gtest/gtest-spi.h>

#include "chainkeeper/program.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class EdgeCrashTest : public Scenario {
 protected:
  // Both edges have sent packets, and are idle.
  Cluster& start_idle_cluster(EdgeRole edge_role = EdgeRole::kGateway,
                              bool uses_default_scan_timeouts = true) {
    settings.registry = get_builtin_functions();
    settings.edge_role = edge_role;
    settings.function_types = {"scan_detector"};
    settings.uses_default_scan_timeouts = uses_default_scan_timeouts;
    settings.sends_commands = false;
    settings.partition_count = 1;
    settings.edge_count = 2;
    Cluster& cluster = start_cluster();
    cluster.set_sending(false);
    cluster.run_for(1s);
    return cluster;
  }

  // Their timeouts are a scan.
  static void send_attempts(Cluster& cluster, std::uint16_t first_port = 100) {
    for (int index = 0; index < 4; ++index) submit_packet(cluster, kTcp, first_port + index);
    cluster.run_for(10ms);
  }

  // Likewise, from a subscriber that has no earlier attempt whose answer may have been lost.
  static void send_attempts_of_new_subscriber(Cluster& cluster) {
    for (int index = 0; index < 4; ++index)
      submit_packet(cluster, kTcp, 100 + index, "203.0.113.200", "100.64.1.3");
    cluster.run_for(10ms);
  }

  static void send_hairpin_attempts(Cluster& cluster) {
    for (int index = 0; index < 4; ++index) submit_packet(cluster, kTcp, 100 + index, "100.64.1.2");
    cluster.run_for(10ms);
  }

  // The packets belong to one flow, and confirm a waiting detection.
  std::size_t count_scans_after_traffic(Cluster& cluster, Duration duration = 5s) {
    for (Duration time{}; time < duration; time += 40ms) {
      submit_packet(cluster, kUdp, 200);
      cluster.run_for(40ms);
    }
    return count_events("\"100.64.1.1\"") + count_events("\"100.64.1.3\"");
  }

  // The lost answers of 100.64.1.1 offset its targets only below twice the threshold.
  void expect_scan_detection_after_loss(Cluster& cluster) {
    send_attempts_of_new_subscriber(cluster);
    EXPECT_EQ(count_scans_after_traffic(cluster), 1);
    EXPECT_EQ(count_events("\"100.64.1.1\""), 0);
    send_attempts(cluster, 130);
    send_attempts(cluster, 140);
    EXPECT_EQ(count_scans_after_traffic(cluster), 2);
    EXPECT_EQ(count_events("\"100.64.1.1\""), 1);
  }

  static void stop_edge(Cluster& cluster, std::size_t index, Duration stop_duration = 10ms) {
    cluster.get_edge(index).get_client().report_stop();
    cluster.get_edges()[index]->wake();
    cluster.run_for(stop_duration);
    cluster.get_network().kill(*cluster.get_edges()[index]);
  }

  void kill_leader(Cluster& cluster) {
    cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  }

  static void restart_first_edge(Cluster& cluster) {
    cluster.start_edge(0);
    cluster.get_edge(0).set_sending(false);
  }
};

TEST_F(EdgeCrashTest, IdleEdgeExcusesNoScan) {
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  EXPECT_EQ(count_scans_after_traffic(cluster), 1);
}

TEST_F(EdgeCrashTest, EndOfAReplayExcusesNoScan) {
  Cluster& cluster = start_idle_cluster(EdgeRole::kClient);
  send_attempts(cluster);
  cluster.get_network().kill(*cluster.get_edges()[1]);
  EXPECT_EQ(count_scans_after_traffic(cluster), 1);
}

TEST_F(EdgeCrashTest, AnswersThatAnotherEdgeLosesBlockNobody) {
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  cluster.get_network().kill(*cluster.get_edges()[1]);
  EXPECT_EQ(count_scans_after_traffic(cluster), 0);
}

TEST_F(EdgeCrashTest, AnswersThatAreStillRoutedToACrashedEdgeBlockNobody) {
  Cluster& cluster = start_idle_cluster();
  cluster.get_network().kill(*cluster.get_edges()[1]);
  ASSERT_EQ(count_scans_after_traffic(cluster, 2s), 0);
  send_attempts(cluster);
  EXPECT_EQ(count_scans_after_traffic(cluster), 0);
}

TEST_F(EdgeCrashTest, FirstPacketOfARestartedEdgeReportsTheLoss) {
  settings.timeouts.edge_timeout = 5s;
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  cluster.get_network().kill(*cluster.get_edges()[0]);
  cluster.run_for(6s);
  restart_first_edge(cluster);
  EXPECT_EQ(count_scans_after_traffic(cluster, 2s), 0);
}

TEST_F(EdgeCrashTest, NewLeaderReportsTheLossThatItsPredecessorDetected) {
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  cluster.get_network().kill(*cluster.get_edges()[0]);
  cluster.run_for(11s);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster.run_for(1s);
  restart_first_edge(cluster);
  EXPECT_EQ(count_scans_after_traffic(cluster, 2s), 0);
}

TEST_F(EdgeCrashTest, LossThatAnotherEdgeReportsToAnIdlePartitionBlocksNobody) {
  Cluster& cluster = start_idle_cluster();
  send_hairpin_attempts(cluster);
  cluster.get_edge(1).get_client().record_hairpin_loss(1, /*other_partition=*/0);
  cluster.get_edges()[1]->wake();
  cluster.run_for(6s);
  EXPECT_EQ(count_scans_after_traffic(cluster, 2s), 0);
}

TEST_F(EdgeCrashTest, ScanSoonAfterARestartIsDetected) {
  Cluster& cluster = start_idle_cluster();
  cluster.get_network().kill(*cluster.get_edges()[0]);
  restart_first_edge(cluster);
  ASSERT_EQ(count_scans_after_traffic(cluster, 1200ms), 0);
  expect_scan_detection_after_loss(cluster);
}

TEST_F(EdgeCrashTest, LosslessStopExcusesNoScan) {
  Cluster& cluster = start_idle_cluster();
  stop_edge(cluster, 1);
  send_attempts(cluster);
  EXPECT_EQ(count_scans_after_traffic(cluster), 1);
}

TEST_F(EdgeCrashTest, RestartAfterALosslessStopReportsALoss) {
  settings.timeouts.edge_timeout = 5s;
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  cluster.run_for(1s);
  stop_edge(cluster, 0);
  cluster.run_for(6s);
  restart_first_edge(cluster);
  EXPECT_EQ(count_scans_after_traffic(cluster, 2s), 0);
}

TEST_F(EdgeCrashTest, StopWhoseFirstDatagramIsLostExcusesNoScan) {
  Cluster& cluster = start_idle_cluster();
  cluster.get_network().isolate(*cluster.get_edges()[1], 20ms);
  stop_edge(cluster, 1, 200ms);
  send_attempts(cluster);
  EXPECT_EQ(count_scans_after_traffic(cluster), 1);
}

TEST_F(EdgeCrashTest, FailoverAfterALosslessStopExcusesNoScan) {
  Cluster& cluster = start_idle_cluster();
  stop_edge(cluster, 1);
  kill_leader(cluster);
  cluster.run_for(500ms);
  send_attempts(cluster);
  EXPECT_EQ(count_scans_after_traffic(cluster), 1);
}

TEST_F(EdgeCrashTest, CrashWithAShortAttemptTimeoutBlocksNobody) {
  Cluster& cluster = start_idle_cluster(EdgeRole::kGateway, /*uses_default_scan_timeouts=*/false);
  send_attempts(cluster);
  cluster.get_network().kill(*cluster.get_edges()[1]);
  EXPECT_EQ(count_scans_after_traffic(cluster), 0);
}

TEST_F(EdgeCrashTest, ScanWithAShortAttemptTimeoutIsDetected) {
  Cluster& cluster = start_idle_cluster(EdgeRole::kGateway, /*uses_default_scan_timeouts=*/false);
  send_attempts(cluster);
  EXPECT_EQ(count_scans_after_traffic(cluster, 2s), 1);
}

TEST_F(EdgeCrashTest, AnswersThatAreRoutedToAnEdgeLongAfterItsFailureBlockNobody) {
  Cluster& cluster = start_idle_cluster();
  cluster.get_network().kill(*cluster.get_edges()[1]);
  ASSERT_EQ(count_scans_after_traffic(cluster, 11s), 0);
  send_attempts(cluster);
  ASSERT_EQ(count_scans_after_traffic(cluster, 18s), 0);
  send_attempts(cluster, 110);
  EXPECT_EQ(count_scans_after_traffic(cluster), 0);
  expect_scan_detection_after_loss(cluster);
}

TEST_F(EdgeCrashTest, CrashOfAnEdgeThatWasIdleBeforeAFailoverBlocksNobody) {
  Cluster& cluster = start_idle_cluster();
  ASSERT_EQ(count_scans_after_traffic(cluster, 11s), 0);
  kill_leader(cluster);
  ASSERT_EQ(count_scans_after_traffic(cluster, 2s), 0);
  send_attempts(cluster);
  cluster.get_network().kill(*cluster.get_edges()[1]);
  EXPECT_EQ(count_scans_after_traffic(cluster), 0);
}

TEST_F(EdgeCrashTest, CrashOfAnIdleEdgeTogetherWithTheLeaderBlocksNobody) {
  Cluster& cluster = start_idle_cluster();
  ASSERT_EQ(count_scans_after_traffic(cluster, 11s), 0);
  send_attempts(cluster);
  kill_leader(cluster);
  cluster.get_network().kill(*cluster.get_edges()[1]);
  EXPECT_EQ(count_scans_after_traffic(cluster), 0);
}

TEST_F(EdgeCrashTest, AnswersThatAnEdgeLosesBeforeItsFirstPacketBlockNobody) {
  Cluster& cluster = start_idle_cluster();
  cluster.start_edge(2);
  cluster.get_edge(2).set_sending(false);
  cluster.run_for(1s);
  send_attempts(cluster);
  cluster.get_network().kill(*cluster.get_edges()[2]);
  EXPECT_EQ(count_scans_after_traffic(cluster), 0);
}

TEST_F(EdgeCrashTest, UnreportedLossOfAForgottenEdgeSurvivesAFailover) {
  settings.timeouts.edge_timeout = 5s;
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  cluster.get_network().kill(*cluster.get_edges()[1]);
  cluster.run_for(11s);
  kill_leader(cluster);
  cluster.run_for(1s);
  EXPECT_EQ(count_scans_after_traffic(cluster, 2s), 0);
}

TEST_F(EdgeCrashTest, FirstPacketOfANewLeaderReportsAFailureThatItsPredecessorDetected) {
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  cluster.get_network().kill(*cluster.get_edges()[1]);
  cluster.run_for(6s);
  kill_leader(cluster);
  EXPECT_EQ(count_scans_after_traffic(cluster, 2s), 0);
}

TEST_F(EdgeCrashTest, AnswersThatWaitInAnEdgeThatOnlySendsBlockNobody) {
  settings.replica_count = settings.store_count = 1;
  Cluster& cluster = start_idle_cluster();
  for (const Process* store : cluster.get_stores())
    cluster.get_network().cut(*store, *cluster.get_edges()[1], 20s);
  cluster.run_for(3s);
  send_attempts(cluster);
  cluster.get_edge(1).submit_record(0, RecordKind::kTick);
  cluster.get_edges()[1]->wake();
  EXPECT_EQ(count_scans_after_traffic(cluster), 0);
}

TEST_F(EdgeCrashTest, CrashOfAnAnnouncingEdgeExcusesNoScanAfterItsRoutesAreWithdrawn) {
  Cluster& cluster = start_idle_cluster(EdgeRole::kAnnouncingGateway);
  cluster.get_network().kill(*cluster.get_edges()[1]);
  send_attempts(cluster);
  ASSERT_EQ(count_scans_after_traffic(cluster, 11s), 0);
  kill_leader(cluster);
  cluster.run_for(500ms);
  expect_scan_detection_after_loss(cluster);
}

TEST_F(EdgeCrashTest, NewEdgeOnAnotherHostDoesNotEndTheLossReport) {
  Cluster& cluster = start_idle_cluster();
  cluster.get_network().kill(*cluster.get_edges()[1]);
  restart_first_edge(cluster);
  ASSERT_EQ(count_scans_after_traffic(cluster, 2s), 0);
  send_attempts(cluster);
  EXPECT_EQ(count_scans_after_traffic(cluster), 0);
}

TEST_F(EdgeCrashTest, OverdueHairpinPacketsOfOtherSubscribersExcuseNoScan) {
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  cluster.get_edge(1).get_client().record_hairpin_loss(1, /*other_partition=*/0);
  cluster.get_edges()[1]->wake();
  EXPECT_EQ(count_scans_after_traffic(cluster), 1);
}

TEST_F(EdgeCrashTest, HairpinLossDoesNotHideTheCrashOfAnEdge) {
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  cluster.get_network().kill(*cluster.get_edges()[1]);
  for (int index = 0; index < 10; ++index) {
    cluster.get_edge(0).get_client().record_hairpin_loss(1, /*other_partition=*/0);
    EXPECT_EQ(count_scans_after_traffic(cluster, 500ms), 0);
  }
}

TEST_F(EdgeCrashTest, ScanOfAnotherSubscriberIsDetected) {
  Cluster& cluster = start_idle_cluster();
  send_hairpin_attempts(cluster);
  cluster.run_for(6s);
  EXPECT_EQ(count_scans_after_traffic(cluster, 2s), 1);
}

TEST_F(EdgeCrashTest, FailoverDoesNotProlongTheLossReport) {
  settings.timeouts.edge_timeout = 12s;
  Cluster& cluster = start_idle_cluster();
  cluster.get_network().kill(*cluster.get_edges()[1]);
  ASSERT_EQ(count_scans_after_traffic(cluster, 9s), 0);
  kill_leader(cluster);
  ASSERT_EQ(count_scans_after_traffic(cluster, 2s), 0);
  send_attempts(cluster);
  EXPECT_EQ(count_scans_after_traffic(cluster), 0);
  expect_scan_detection_after_loss(cluster);
}

TEST_F(EdgeCrashTest, FailoverJustAfterARestartKeepsTheSuccessor) {
  Cluster& cluster = start_idle_cluster();
  cluster.get_network().kill(*cluster.get_edges()[0]);
  restart_first_edge(cluster);
  ASSERT_EQ(count_scans_after_traffic(cluster, 300ms), 0);
  kill_leader(cluster);
  ASSERT_EQ(count_scans_after_traffic(cluster, 2s), 0);
  expect_scan_detection_after_loss(cluster);
}

using EdgeCrashKnownIssueTest = EdgeCrashTest;

// The leader gets the same input as from a real scan after the edge's routes were removed.
TEST_F(EdgeCrashKnownIssueTest, AnswersThatAreRoutedToAForgottenEdgeBlockNobody) {
  settings.timeouts.edge_timeout = 5s;
  Cluster& cluster = start_idle_cluster();
  cluster.get_network().kill(*cluster.get_edges()[1]);
  ASSERT_EQ(count_scans_after_traffic(cluster, 6s), 0);
  send_attempts_of_new_subscriber(cluster);
  const std::size_t scan_count = count_scans_after_traffic(cluster);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(scan_count, 0), "Which is: 1");
}

}  // namespace
}  // namespace chainkeeper::simulation
