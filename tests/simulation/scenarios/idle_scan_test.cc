// A scan of silent targets, after which its partition has no packet.
#include <gtest/gtest-spi.h>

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

  Cluster& start_idle_cluster(EdgeRole edge_role = EdgeRole::kGateway) {
    settings.registry = get_builtin_functions();
    settings.edge_role = edge_role;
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
};

TEST_F(IdleScanTest, ScanIsReportedAfterItsGracePeriod) {
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  EXPECT_EQ(count_scans_after(cluster, 3700ms), 0);
  EXPECT_EQ(count_scans_after(cluster, 2500ms), 1);
}

TEST_F(IdleScanTest, NewLeaderReportsTheScan) {
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  cluster.run_for(1s);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  EXPECT_EQ(count_scans_after(cluster, 7s), 1);
}

TEST_F(IdleScanTest, CutOffGatewayMayHoldTheAnswers) {
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  cluster.run_for(2900ms);
  cluster.get_network().isolate(*cluster.get_edges()[1], 20s);
  EXPECT_EQ(count_scans_after(cluster, 19s), 0);
}

TEST_F(IdleScanTest, UnreportedLossWithholdsTheWatermark) {
  Cluster& cluster = start_idle_cluster();
  send_attempts(cluster);
  cluster.get_edge(1).get_client().record_loss();
  EXPECT_EQ(count_scans_after(cluster, 10s), 0);
}

TEST_F(IdleScanTest, TimeoutStartsWhenTheAttemptsLeaveTheCluster) {
  Cluster& cluster = start_idle_cluster();
  for (Process* instance : cluster.get_instances()) cluster.get_network().isolate(*instance, 5s);
  send_attempts(cluster);
  EXPECT_EQ(count_scans_after(cluster, 8700ms), 0);
  EXPECT_EQ(count_scans_after(cluster, 10s), 1);
}

using IdleScanKnownIssueTest = IdleScanTest;

// A leader does not probe the edge of a replay, whose verifier could not see a watermark.
TEST_F(IdleScanKnownIssueTest, ScanAtTheEndOfAReplayIsReported) {
  Cluster& cluster = start_idle_cluster(EdgeRole::kClient);
  send_attempts(cluster);
  const std::size_t scan_count = count_scans_after(cluster, 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(scan_count, 1), "Which is: 0");
}

}  // namespace
}  // namespace chainkeeper::simulation
