// Pauses and transfers that outlast the timeouts of other nodes.
#include <array>
#include <functional>
#include <set>

#include <gtest/gtest-spi.h>

#include "instance/instance_node.h"
#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

constexpr std::uint16_t kLargeResultPort = 9;

constexpr std::uint16_t kGrowthPort = kLargeResultPort + 1;

// A packet to kLargeResultPort changes 4 MB of state, and one to kGrowthPort adds 4 MB.
class LargeResultFunction final : public Function {
 public:
  explicit LargeResultFunction(TableSetup& setup) : rows_(setup, "rows") {}

  void process_packet(const Packet& packet, Context& /*context*/) override {
    const bool adds_rows = packet.flow.remote_port == kGrowthPort;
    if (!adds_rows && packet.flow.remote_port != kLargeResultPort) return;
    const std::uint64_t first_key = adds_rows ? rows_.get_row_count() : 0;
    for (std::uint64_t key = 0; key < 16'000; ++key) {
      rows_.find_or_insert(first_key + key)->fill(packet.sequence + 1);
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

  static void commit_large_results(Cluster& cluster, int count,
                                   std::uint16_t port = kLargeResultPort) {
    for (int index = 0; index < count; ++index) {
      submit_packet(cluster, kUdp, port);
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

TEST_F(LongDelayTest, LargePartitionRunsTheTimersOfAStopInManyBatches) {
  settings.function_types = {"large_result"};
  Cluster& cluster = start_cluster();
  const auto get_report = [&] { return wait_for_leader(kFirstPartition).report; };
  commit_large_results(cluster, 9, kGrowthPort);
  cluster.wait_until("the commits", [&] { return get_report().state_byte_count > 34'000'000; });
  const ReplicaReport before = get_report();
  for (Process* store : cluster.get_stores()) store->pause(100s);
  cluster.run_for(100s);
  cluster.wait_until("the clock",
                     [&] { return get_report().state_time > before.state_time + 99s; });
  EXPECT_GT(get_report().applied_index, before.applied_index + 200);
  submit_packet(cluster, kUdp, kLargeResultPort);
  cluster.finish();
}

// A packet to kGrowthPort adds 4 MB of rows. Their timers are 1 us apart, from 8 s after the first
// such packet, and each rewrites its row.
class DenseTimerFunction final : public Function {
 public:
  static constexpr int kRowsPerPacket = 16'000;
  static constexpr int kMaxRowCount = 9 * kRowsPerPacket;

  DenseTimerFunction(TableSetup& setup, const std::function<void()>& record_expiry)
      : rows_(setup, "rows") {
    rows_.set_expiry_handler([record_expiry](const auto& row, Context& /*context*/) {
      row->fill(1);
      row.set_deadline(kNever);
      record_expiry();
    });
  }

  void process_packet(const Packet& packet, Context& /*context*/) override {
    if (packet.flow.remote_port != kGrowthPort || rows_.get_row_count() == kMaxRowCount) return;
    const auto first_row = rows_.find(0);
    const Time first_deadline = first_row ? first_row.get_deadline() : packet.time + 8s;
    for (int index = 0; index < kRowsPerPacket; ++index) {
      const auto key = static_cast<std::int64_t>(rows_.get_row_count());
      rows_.insert(key, first_deadline + key * 1us);
    }
  }

 private:
  Table<std::int64_t, std::array<std::uint64_t, 30>> rows_;
};

class TimerBatchKnownIssueTest : public LongDelayTest {};

// A batch runs at one simulated time. Eight times as many timers would exceed kMaxBatchResultBytes.
TEST_F(TimerBatchKnownIssueTest, TimersOfOneStepThatChange34MegabytesUseSeveralBatches) {
  int expiry_count = 0;
  std::set<Duration> batch_times;
  const Scheduler* scheduler = nullptr;
  const auto record_expiry = [&] {
    ++expiry_count;
    batch_times.insert(scheduler->get_time());
  };
  settings.registry.push_back(
      {.name = "dense_timer", .load = [&](ConfigReader&, const AddressPlan&) -> FunctionFactory {
         return [&](TableSetup& setup, std::uint32_t) {
           return std::make_unique<DenseTimerFunction>(setup, record_expiry);
         };
       }});
  settings.function_types = {"dense_timer"};
  Cluster& cluster = start_cluster();
  scheduler = &cluster.get_scheduler();
  commit_large_results(cluster, 9, kGrowthPort);
  cluster.wait_until("the commits", [&] {
    return wait_for_leader(kFirstPartition).report.state_byte_count > 34'000'000;
  });
  ASSERT_EQ(expiry_count, 0);
  for (Process* store : cluster.get_stores()) store->pause(12s);
  cluster.run_for(12s);
  cluster.wait_until("the timers",
                     [&] { return expiry_count >= DenseTimerFunction::kMaxRowCount; });
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(batch_times.size(), 1), "batch_times");
  cluster.finish();
}

// `up` starts the collector only after its reload, and the timers' events can fill the event log.
TEST_F(LongDelayTest, ReloadDoesNotWaitForTheTimersOfAStop) {
  settings.function_types = {"large_result", "scan_detector"};
  Cluster& cluster = start_cluster();
  const auto get_report = [&] { return wait_for_leader(kFirstPartition).report; };
  commit_large_results(cluster, 9, kGrowthPort);
  cluster.wait_until("the commits", [&] { return get_report().state_byte_count > 34'000'000; });
  const Process* controller = cluster.get_control_plane().find_elected_controller();
  bool is_held = true;
  drop_if<IngressHeader>([&](const Envelope& envelope, const IngressHeader&) {
    return envelope.from == controller && is_held;
  });
  const ConfigVersion version = start_reload();
  cluster.run_for(1s);
  const Time state_time = get_report().state_time;
  for (Process* store : cluster.get_stores()) store->pause(100s);
  cluster.run_for(100s);
  is_held = false;
  cluster.wait_until("the reload",
                     [&] { return get_partition_report(0).config_version == version; });
  EXPECT_LT(get_report().state_time, state_time + 90s);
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
