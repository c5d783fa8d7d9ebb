// With links of limited packet rate and CPUs of limited speed, no stall outlasts its fault.
#include <algorithm>
#include <ostream>
#include <vector>

#include "protocol/remote_links.h"
#include "simulation/control_traffic.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

constexpr int kPacketsPerSecond = 5000;
constexpr Duration kInputCost = 30us;

struct ClusterShape {
  const char* name = "";
  int store_count = 0;
  int partition_count = 0;
  int instance_count = 0;

  friend std::ostream& operator<<(std::ostream& stream, const ClusterShape& shape) {
    return stream << shape.name;
  }
};

class FeedbackLoopTest : public Scenario, public testing::WithParamInterface<ClusterShape> {
 protected:
  using Processes = std::vector<Process*>;

  Cluster& start_limited_cluster() {
    settings.store_count = settings.host_count = GetParam().store_count;
    settings.domain_count = 3;
    settings.edge_role = EdgeRole::kGateway;
    settings.partition_count = GetParam().partition_count;
    settings.instance_count = GetParam().instance_count;
    settings.timeouts = {.heartbeat_interval = 30ms, .failure_timeout = 100ms};
    settings.network.latency = 300us;
    settings.mean_burst_interval = 3ms;
    settings.max_burst_packet_count = 1;
    Cluster& cluster = start_cluster();
    cluster.run_for(1s);
    for (Process* process : cluster.get_network().get_processes()) {
      process->limit_receive_rate(kPacketsPerSecond);
      process->set_input_cost(kInputCost);
    }
    return cluster;
  }

  static Processes select_domain(const Processes& processes) {
    Processes selected;
    for (std::size_t index = 1; index < processes.size(); index += 3)
      selected.push_back(processes[index]);
    return selected;
  }

  // Cuts `side` off from all other processes.
  static void check_cut(Cluster& cluster, const Processes& side, Duration duration) {
    check_traffic_after_fault(cluster, [&] {
      Network& network = cluster.get_network();
      for (const Process* outside : network.get_processes()) {
        if (std::ranges::count(side, outside) > 0) continue;
        for (const Process* inside : side) {
          network.block(*inside, *outside, PacketClass::kAll, duration);
          network.block(*outside, *inside, PacketClass::kAll, duration);
        }
      }
      cluster.run_for(duration);
    });
    cluster.finish();
  }

  static void check_pause(Cluster& cluster, const Processes& processes, Duration duration) {
    check_traffic_after_fault(cluster, [&] {
      for (Process* process : processes) process->pause(duration);
      cluster.run_for(duration);
    });
    cluster.finish();
  }
};

TEST_P(FeedbackLoopTest, CutOfOneDomainOfStoreNodes) {
  Cluster& cluster = start_limited_cluster();
  check_cut(cluster, select_domain(cluster.get_stores()), 3s);
}

TEST_P(FeedbackLoopTest, CutOfTheEdge) {
  Cluster& cluster = start_limited_cluster();
  check_cut(cluster, cluster.get_edges(), 2s);
}

TEST_P(FeedbackLoopTest, CutOfAllInstances) {
  Cluster& cluster = start_limited_cluster();
  check_cut(cluster, cluster.get_instances(), 2s);
}

TEST_P(FeedbackLoopTest, CutOfTheController) {
  Cluster& cluster = start_limited_cluster();
  check_cut(cluster, cluster.get_control_plane().get_controllers(), 3s);
}

TEST_P(FeedbackLoopTest, PauseOfTheShard) {
  Cluster& cluster = start_limited_cluster();
  Processes voters;
  for (const NodeId& voter : wait_for_leader(kFirstShard).report.voters)
    voters.push_back(cluster.get_network().find_process(voter));
  check_pause(cluster, voters, 2s);
}

TEST_P(FeedbackLoopTest, PauseOfAllStoreNodes) {
  Cluster& cluster = start_limited_cluster();
  check_pause(cluster, cluster.get_stores(), 2s);
}

// No timeout suits a cluster whose idle work exceeds its CPUs. It loses nothing, and recovers.
TEST_P(FeedbackLoopTest, SaturationOfAllCpus) {
  Cluster& cluster = start_limited_cluster();
  const auto set_cost = [&](Duration cost) {
    for (Process* process : cluster.get_network().get_processes()) process->set_input_cost(cost);
  };
  check_traffic_after_fault(cluster, [&] {
    set_cost(3ms);
    cluster.run_for(5s);
    EXPECT_GT(cluster.get_edge(0).get_longest_wait() / 1ms, 1000);
    set_cost(kInputCost);
  });
  cluster.finish();
}

TEST_P(FeedbackLoopTest, OverloadOfAllLinks) {
  Cluster& cluster = start_limited_cluster();
  const auto set_rate = [&](int rate) {
    for (Process* process : cluster.get_network().get_processes())
      process->limit_receive_rate(rate);
  };
  check_traffic_after_fault(cluster, [&] {
    set_rate(200);
    cluster.run_for(2s);
    set_rate(kPacketsPerSecond);
  });
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(, FeedbackLoopTest,
                         testing::Values(ClusterShape{"PartitionsShareStoreNodes", 24, 96, 12}),
                         testing::PrintToStringParamName());

using FallbackSearchTest = Scenario;

TEST_F(FallbackSearchTest, NoStoreNodeVerifiesTheLinksOfAllStalledPartitions) {
  settings.store_count = settings.instance_count = settings.partition_count = 48;
  settings.timeouts = {.heartbeat_interval = 30ms, .failure_timeout = 100ms};
  Cluster& cluster = start_cluster();
  const Process* controller = cluster.get_control_plane().find_elected_controller();
  std::size_t max_link_count = 0;
  observe<LinkQuery>([&](const Envelope& envelope, const LinkQuery& query) {
    if (envelope.from == controller) max_link_count = std::max(max_link_count, query.links.size());
  });
  for (const Process* instance : cluster.get_instances()) {
    for (const Process* store : cluster.get_stores())
      cluster.get_network().block(*store, *instance, PacketClass::kAll, 3s);
  }
  cluster.run_for(2500ms);  // Until all partitions have stalled.
  max_link_count = 0;
  cluster.run_for(500ms);

  EXPECT_GT(max_link_count, 0);
  EXPECT_LE(max_link_count, 64);
  cluster.finish();
}

// Each takes minutes; run them with --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, FeedbackLoopTest,
                         testing::Values(ClusterShape{"Stores72", 72, 288, 24},
                                         ClusterShape{"Stores512", 512, 1024, 256}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace chainkeeper::simulation
