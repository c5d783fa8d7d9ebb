// Many timers that become due while a partition stamps nothing.
#include <map>

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"
#include "store/partition/expiry_pacer.h"

namespace chainkeeper::simulation {
namespace {

constexpr std::uint16_t kTimerPort = 9;
constexpr int kTimerCount = 200'000;
constexpr int kMaxTimersPerBatch = 3 * ExpiryPacer::kRowsPerStep / 2;

struct TimerLog {
  const Scheduler* scheduler = nullptr;
  std::map<Duration, int> counts;  // By simulated time, which is constant during a batch.
  int total_count = 0;
  std::optional<int> count_at_reload;

  int get_max_count() const {
    return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })
        ->second;
  }
};

// A packet to kTimerPort sets kTimerCount timers, `interval` apart from 8 s later on.
class DenseTimerFunction final : public Function {
 public:
  DenseTimerFunction(TableSetup& setup, Duration interval, TimerLog& log)
      : rows_(setup, "rows"), interval_(interval), log_(log) {
    rows_.set_expiry_handler([this](const auto& /*row*/, Context& /*context*/) {
      ++log_.total_count;
      ++log_.counts[log_.scheduler->get_time()];
    });
  }

  void process_packet(const Packet& packet, Context& /*context*/) override {
    if (packet.flow.remote_port != kTimerPort || rows_.get_row_count() > 0) return;
    for (std::int64_t key = 0; key < kTimerCount; ++key) {
      rows_.insert(key, packet.time + 8s + key * interval_);
    }
  }

  void process_reload(Context& /*context*/) override { log_.count_at_reload = log_.total_count; }

 private:
  Table<std::int64_t, std::uint64_t> rows_;
  Duration interval_;
  TimerLog& log_;
};

class TimerBacklogTest : public Scenario {
 protected:
  Cluster& start_with_timers(Duration interval = 1us) {
    settings.registry.push_back(
        {.name = "dense_timer",
         .load = [=, this](ConfigReader&, const AddressPlan&) -> FunctionFactory {
           return [=, this](TableSetup& setup, std::uint32_t) {
             return std::make_unique<DenseTimerFunction>(setup, interval, log);
           };
         }});
    settings.function_types = {"dense_timer", "scan_detector"};
    settings.partition_count = 1;
    settings.mean_burst_interval = 50ms;
    Cluster& cluster = start_cluster();
    log.scheduler = &cluster.get_scheduler();
    submit_packet(cluster, kUdp, kTimerPort);
    cluster.run_for(1s);
    return cluster;
  }

  static void pause_stores(Cluster& cluster, Duration duration) {
    for (Process* store : cluster.get_stores()) store->pause(duration);
    cluster.run_for(duration);
  }

  void wait_for_timers(Cluster& cluster, int count = kTimerCount) const {
    cluster.wait_until("the timers", [&] { return log.total_count >= count; });
  }

  TimerLog log;
};

TEST_F(TimerBacklogTest, DenseTimersOfAStopUseBoundedBatches) {
  Cluster& cluster = start_with_timers();
  pause_stores(cluster, 8s);
  wait_for_timers(cluster);
  EXPECT_LE(log.get_max_count(), kMaxTimersPerBatch);
  cluster.finish();
}

TEST_F(TimerBacklogTest, NumberOfBatchesDoesNotGrowWithTheStop) {
  Cluster& cluster = start_with_timers();
  cluster.set_sending(false);
  const auto get_report = [&] { return wait_for_leader(kFirstPartition).report; };
  const ReplicaReport before = get_report();
  pause_stores(cluster, 100s);
  cluster.wait_until("the clock",
                     [&] { return get_report().state_time > before.state_time + 99s; });
  EXPECT_LT(get_report().applied_index, before.applied_index + 50);
  cluster.finish();
}

// `up` starts the collector only after its reload, and the timers' events can fill the event log.
TEST_F(TimerBacklogTest, ReloadNeitherAwaitsNorRunsTheTimersOfAStop) {
  Cluster& cluster = start_with_timers();
  const Process* controller = cluster.get_control_plane().find_elected_controller();
  bool is_held = true;
  drop_if<IngressHeader>([&](const Envelope& envelope, const IngressHeader&) {
    return envelope.from == controller && is_held;
  });
  const ConfigVersion version = start_reload();
  cluster.run_for(1s);
  withhold_commits(5s);
  pause_stores(cluster, 100s);
  is_held = false;
  cluster.wait_until("the reload",
                     [&] { return get_partition_report(0).config_version == version; });
  EXPECT_LT(log.count_at_reload.value(), kTimerCount);
  wait_for_timers(cluster);
  EXPECT_LE(log.get_max_count(), kMaxTimersPerBatch);
  cluster.finish();
}

using TimerBatchKnownIssueTest = TimerBacklogTest;

TEST_F(TimerBatchKnownIssueTest, TimersWithOneDeadlineUseBoundedBatches) {
  Cluster& cluster = start_with_timers(/*interval=*/0s);
  pause_stores(cluster, 8s);
  wait_for_timers(cluster);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(log.get_max_count(), kMaxTimersPerBatch), "get_max_count");
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
