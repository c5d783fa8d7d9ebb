// Pauses and transfers that outlast the timeouts of other nodes.
#include <array>

#include "instance/instance_node.h"
#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

constexpr std::uint16_t kLargeResultPort = 9;

// A packet to kLargeResultPort changes 4 MB of state.
class LargeResultFunction final : public Function {
 public:
  explicit LargeResultFunction(TableSetup& setup) : rows_(setup, "rows") {}

  void process_packet(const Packet& packet, Context& /*context*/) override {
    if (packet.flow.remote_port != kLargeResultPort) return;
    for (std::uint64_t key = 0; key < 16'000; ++key) {
      rows_.find_or_insert(key)->fill(packet.sequence + 1);
    }
  }

 private:
  Table<std::uint64_t, std::array<std::uint64_t, 30>> rows_;
};

class LongDelayTest : public Scenario {
 protected:
  LongDelayTest() {
    settings.registry.push_back(
        {.name = "large_result", .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
           return [](TableSetup& setup, std::uint32_t) {
             return std::make_unique<LargeResultFunction>(setup);
           };
         }});
    settings.partition_count = 1;
    settings.mean_burst_interval = 50ms;
  }

  static void commit_large_results(Cluster& cluster, int count) {
    for (int index = 0; index < count; ++index) {
      submit_packet(cluster, kUdp, kLargeResultPort);
      cluster.run_for(100ms);
    }
  }

  // Returns the most that a running store node keeps of the applied entries of partition 0.
  static std::uint64_t get_retained_byte_count(Cluster& cluster) {
    std::uint64_t byte_count = 0;
    for (const Process* store : cluster.get_stores()) {
      if (!store->is_alive() || store->is_paused()) continue;
      Replica& replica = *store->get_node<StoreNode>().find_replica(kFirstPartition);
      byte_count = std::max(byte_count, replica.get_raft().get_retained_byte_count());
    }
    return byte_count;
  }

  Process& get_follower(Cluster& cluster) {
    const std::size_t index = get_store_index(*wait_for_leader(kFirstPartition).process);
    return *cluster.get_stores()[(index + 1) % 3];
  }
};

TEST_F(LongDelayTest, PausedLeaderKeepsTheOutcomesOfItsEdges) {
  settings.replica_count = settings.store_count = 1;
  Cluster& cluster = start_cluster();
  cluster.set_sending(false);
  // A resumed process polls before it reads its input in half of the pauses.
  for (int count = 0; count < 6; ++count) {
    std::optional<Verdict> verdict;
    cluster.run_for(100ms);
    cluster.get_edge(0).set_outcome_observer(
        [&](std::uint32_t, const Outcome& outcome) { verdict = outcome.verdict; });
    withhold_commits(50ms);
    submit_packet(cluster, kUdp, 53);
    cluster.run_for(10ms);
    ASSERT_FALSE(verdict);
    cluster.get_stores()[0]->pause(settings.timeouts.edge_timeout + 1s);
    cluster.run_for(settings.timeouts.edge_timeout + 2s);
    cluster.wait_until("the outcome", [&] { return verdict.has_value(); });
    cluster.get_edge(0).set_outcome_observer({});
    EXPECT_NE(verdict, Verdict::kLost);
  }
  cluster.finish();
}

TEST_F(LongDelayTest, EntryThatOutlastsTheElectionTimeoutCommitsInItsTerm) {
  settings.function_types = {"large_result"};
  Cluster& cluster = start_cluster();
  cluster.run_for(1s);
  for (Process* store : cluster.get_stores()) store->limit_send_rate(/*mbits_per_second=*/10);
  const std::uint64_t term = wait_for_leader(kFirstPartition).report.term;
  const Duration start_time = cluster.get_scheduler().get_time();
  submit_packet(cluster, kUdp, kLargeResultPort);
  cluster.wait_until("the commit", [&] {
    return wait_for_leader(kFirstPartition).report.state_byte_count > 4'000'000;
  });
  EXPECT_GT(cluster.get_scheduler().get_time() - start_time, 3s);
  EXPECT_EQ(wait_for_leader(kFirstPartition).report.term, term);
  cluster.finish();
}

TEST_F(LongDelayTest, NoLogIsKeptForADeadFollower) {
  settings.function_types = {"large_result"};
  Cluster& cluster = start_cluster();
  cluster.get_network().kill(get_follower(cluster));
  commit_large_results(cluster, 2);
  ASSERT_GT(get_retained_byte_count(cluster), 7'000'000);
  cluster.run_for(11s);
  commit_large_results(cluster, 1);
  cluster.run_for(500ms);
  EXPECT_LT(get_retained_byte_count(cluster), 100'000);
  cluster.finish();
}

TEST_F(LongDelayTest, LogsForAPausedFollowerStayWithinTheBudgetOfTheNode) {
  settings.function_types = {"large_result"};
  settings.max_retained_log_byte_count = 10'000'000;
  Cluster& cluster = start_cluster();
  get_follower(cluster).pause(5s);
  std::uint64_t peak_byte_count = 0;
  for (int count = 0; count < 6; ++count) {
    submit_packet(cluster, kUdp, kLargeResultPort);
    for (int step = 0; step < 200; ++step) {
      cluster.run_for(1ms);
      peak_byte_count = std::max(peak_byte_count, get_retained_byte_count(cluster));
    }
  }
  EXPECT_GT(peak_byte_count, 7'000'000);
  EXPECT_LE(peak_byte_count, settings.max_retained_log_byte_count);
  cluster.finish();
}

// A long callback stops the event loop as a pause does.
TEST_F(LongDelayTest, InstanceKeepsItsCacheAcrossItsOwnPause) {
  Cluster& cluster = start_cluster();
  Process& instance = get_active_instance(0);
  cluster.get_network().isolate(instance, 22s);
  cluster.run_for(10ms);
  instance.pause(21s);
  cluster.run_for(21'500ms);
  EXPECT_NE(instance.get_node<InstanceNode>().find_loaded_pipeline(0), nullptr);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
