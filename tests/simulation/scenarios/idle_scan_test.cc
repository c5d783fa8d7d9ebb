// A scan of silent targets, after which its partition has no packet.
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

}  // namespace
}  // namespace chainkeeper::simulation
