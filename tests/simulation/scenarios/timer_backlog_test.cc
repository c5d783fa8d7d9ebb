// Many timers that become due while a partition stamps nothing.
#include <map>
#include <set>
#include <utility>

#include <nlohmann/json.hpp>

#include "simulation/planned_stop.h"
#include "simulation/scenarios/scenario.h"
#include "store/partition/expiry_pacer.h"
#include "store/replica/replica.h"

namespace chainkeeper::simulation {
namespace {

constexpr std::uint16_t kTimerPort = 9;
constexpr int kTimerCount = 200'000;
constexpr int kMaxTimerCount = kMaxTimersPerProgress;

struct TimerLog {
  // By the time of the progress record, which a standby may run too.
  std::map<Time, std::set<std::int64_t>> keys;
  int total_count = 0;
  int row_count = kTimerCount;
  Expiry expiry = Expiry::kDeferred;
  int tie_count = 1;  // The rows that share each deadline.
  std::optional<int> count_at_reload;
  std::uint64_t repeat_count = 0;     // Each handler sets its timer again this often, 1 s later.
  std::size_t record_byte_count = 0;  // If above 0, each handler emits a record of this size.

  int get_max_count() const {
    std::size_t count = 0;
    for (const auto& entry : keys) count = std::max(count, entry.second.size());
    return count;
  }
};

// A packet to kTimerPort sets `log.row_count` timers, `interval` apart from 8 s later on.
class DenseTimerFunction final : public Function {
 public:
  DenseTimerFunction(TableSetup& setup, Duration interval, TimerLog& log)
      : rows_(setup, "rows", {.expiry = log.expiry}), interval_(interval), log_(log) {
    rows_.set_expiry_handler([this](const auto& row, Context& context) {
      if ((*row)++ < log_.repeat_count) row.set_deadline(context.get_time() + 1s);
      if (log_.record_byte_count > 0)
        context.emit_record("timer", {{"text", std::string(log_.record_byte_count, 'x')}});
      ++log_.total_count;
      log_.keys[context.get_time()].insert(row.get_key());
    });
  }

  void process_packet(const Packet& packet, Context& /*context*/) override {
    if (packet.flow.remote_port != kTimerPort || rows_.get_row_count() > 0) return;
    for (std::int64_t key = 0; key < log_.row_count; ++key) {
      rows_.insert(key, packet.time + 8s + key / log_.tie_count * interval_);
    }
  }

  void process_reload(Context& /*context*/) override { log_.count_at_reload = log_.total_count; }

 private:
  Table<std::int64_t, std::uint64_t> rows_;
  Duration interval_;
  TimerLog& log_;
};

struct SetSharedTimers {
  static constexpr std::uint8_t kCode = 1;
  using Result = int;
  int row_count = kTimerCount;

  std::uint64_t get_shard_key() const { return 0; }
};

class SharedTimerFunction final : public Function {
 public:
  void process_packet(const Packet& packet, Context& context) override {
    if (packet.flow.remote_port == kTimerPort) context.post(SetSharedTimers{});
  }
};

// Its operation sets timers 1 us apart, from 8 s later on.
class SharedTimerState final : public SharedState {
 public:
  SharedTimerState(SharedSetup& setup, TimerLog& log)
      : rows_(setup, "rows", {.expiry = Expiry::kDeferred}) {
    rows_.set_expiry_handler([&log](const auto& row, Context& context) {
      ++log.total_count;
      log.keys[context.get_time()].insert(row.get_key());
    });
    setup.add_operation<SetSharedTimers>([this](const SetSharedTimers& operation, Time now) {
      for (std::int64_t key = 0; key < operation.row_count; ++key) {
        rows_.find_or_insert(key, now + 8s + key * 1us);
      }
      return 0;
    });
  }

 private:
  Table<std::int64_t, std::uint64_t> rows_;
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
  EXPECT_LE(log.get_max_count(), kMaxTimerCount);
  cluster.finish();
}

TEST_F(TimerBacklogTest, NumberOfBatchesDoesNotGrowWithTheStop) {
  Cluster& cluster = start_with_timers();
  cluster.set_sending(false);
  const auto get_index = [&] { return wait_for_leader(kFirstPartition).report.applied_index; };
  const std::uint64_t first_index = get_index();
  pause_stores(cluster, 100s);
  wait_for_timers(cluster);
  EXPECT_LT(get_index(), first_index + 50 + 3 * kTimerCount / kMaxTimerCount);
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
  EXPECT_LE(log.get_max_count(), kMaxTimerCount);
  cluster.finish();
}

TEST_F(TimerBacklogTest, SaveLeavesTheOverdueTimersForLater) {
  Cluster& cluster = start_with_timers();
  pause_stores(cluster, 8s);
  wait_for_timers(cluster, 1);
  withhold_commits(2s);
  PlannedStop stop(cluster);
  cluster.run_for(1s);
  ASSERT_LT(log.total_count, kTimerCount);
  ASSERT_TRUE(stop.finish_save());
  EXPECT_LT(log.total_count, kTimerCount);
  stop.resume();
  wait_for_timers(cluster);
  cluster.finish();
}

TEST_F(TimerBacklogTest, ReloadOfARecoveryDoesNotRunTheOverdueTimers) {
  settings.absent_functions = {{}, {1}};
  Cluster& cluster = start_with_timers();
  const Process* survivor = cluster.get_stores()[2];
  drop_if<RaftEnvelope>([&](const Envelope& envelope, const RaftEnvelope&) {
    return envelope.to == survivor || envelope.from == survivor;
  });
  start_reload();
  cluster.wait_until("the removal", [&] { return cluster.get_layout().functions.size() == 1; });
  cluster.record_data_loss();
  for (const std::size_t index : {0, 1}) cluster.get_network().kill(*cluster.get_stores()[index]);
  cluster.run_for(10s);
  ASSERT_EQ(log.total_count, 0);
  log.count_at_reload.reset();

  cluster.heal();
  cluster.recover_lost_groups();
  wait_for_timers(cluster);
  EXPECT_EQ(log.count_at_reload, 0);
  EXPECT_LE(log.get_max_count(), kMaxTimerCount);
  cluster.require_progress();
}

TEST_F(TimerBacklogTest, PeriodicTimersUseBoundedBatches) {
  log.row_count = 10'000;
  log.repeat_count = 9;
  Cluster& cluster = start_with_timers();
  pause_stores(cluster, 20s);
  wait_for_timers(cluster, 100'000);
  EXPECT_LE(log.get_max_count(), kMaxTimerCount);
}

TEST_F(TimerBacklogTest, TimersWithOneDeadlineUseBoundedBatches) {
  Cluster& cluster = start_with_timers(/*interval=*/0s);
  pause_stores(cluster, 8s);
  wait_for_timers(cluster);
  EXPECT_LE(log.get_max_count(), kMaxTimerCount);
  cluster.finish();
}

TEST_F(TimerBacklogTest, PacketsDoNotWaitForAllTimersOfAStop) {
  Cluster& cluster = start_with_timers();
  pause_stores(cluster, 8s);
  wait_for_timers(cluster, 1);
  wait_for_commits(0);
  EXPECT_LT(log.total_count, kTimerCount);
}

TEST_F(TimerBacklogTest, SharedTimersOfAStopUseBoundedSteps) {
  settings.registry.push_back(
      {.name = "shared_timer",
       .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
         return [](TableSetup&, std::uint32_t) { return std::make_unique<SharedTimerFunction>(); };
       },
       .create_shared_state =
           [this](SharedSetup& setup) { return std::make_unique<SharedTimerState>(setup, log); }});
  settings.function_types = {"shared_timer"};
  settings.replica_count = settings.store_count = 1;
  settings.mean_burst_interval = 50ms;
  Cluster& cluster = start_cluster();
  submit_packet(cluster, kUdp, kTimerPort);
  cluster.run_for(1s);
  pause_stores(cluster, 8s);
  cluster.run_for(1s);
  EXPECT_EQ(log.total_count, 0);
  submit_packet(cluster, kUdp, kTimerPort);
  cluster.run_for(1s);
  EXPECT_EQ(log.total_count, kMaxTimersPerOperation);
  cluster.finish();
}

class ExactTimerBacklogTest : public TimerBacklogTest {
 protected:
  static constexpr int kMaxStepCount = ExpiryPacer::kTimersPerStep * 3 / 2;

  ExactTimerBacklogTest() { log.expiry = TableOptions{}.expiry; }

  // Returns the most timers that ran within 20 us, which is less than a commit takes.
  int measure_largest_step(Cluster& cluster, int count = kTimerCount) const {
    int previous_count = 0;
    int max_count = 0;
    cluster.wait_until(
        "the timers",
        [&] {
          max_count =
              std::max(max_count, log.total_count - std::exchange(previous_count, log.total_count));
          return log.total_count >= count;
        },
        /*check_interval=*/20us);
    return max_count;
  }
};

TEST_F(ExactTimerBacklogTest, TimersOfAStopUseBoundedBatches) {
  Cluster& cluster = start_with_timers();
  pause_stores(cluster, 8s);
  EXPECT_LE(measure_largest_step(cluster), kMaxStepCount);
  cluster.finish();
}

TEST_F(ExactTimerBacklogTest, NewLeaderUsesBoundedBatches) {
  Cluster& cluster = start_with_timers();
  const std::size_t leader_index = get_store_index(*wait_for_leader(kFirstPartition).process);
  cluster.get_stores()[leader_index]->pause(20s);
  for (std::size_t index = 0; index < cluster.get_stores().size(); ++index) {
    if (index != leader_index) cluster.get_stores()[index]->pause(8s);
  }
  cluster.run_for(8s);
  EXPECT_LE(measure_largest_step(cluster), kMaxStepCount);
  cluster.finish();
}

// No stamp time separates the timers of one deadline, with or without a stop.
TEST_F(ExactTimerBacklogTest, StopJoinsNoLargeDeadlinesInOneBatch) {
  log.tie_count = kTimerCount / 2;
  Cluster& cluster = start_with_timers(/*interval=*/Duration{1});
  pause_stores(cluster, 8s);
  EXPECT_EQ(measure_largest_step(cluster), log.tie_count);
  cluster.finish();
}

// The result of a batch must fit one message.
TEST_F(ExactTimerBacklogTest, LargeResultOfOneDeadlineHaltsNothing) {
  log.record_byte_count = 32 << 10;
  log.row_count = kMaxBatchResultBytes / log.record_byte_count + 1;
  Cluster& cluster = start_with_timers(/*interval=*/0s);
  cluster.wait_until("the records", [&] {
    const PartitionReport report = get_partition_report(0);
    EXPECT_FALSE(report.is_halted) << report.alarm;
    return report.is_halted || report.unacknowledged_record_byte_count > kMaxBatchResultBytes;
  });
}

TEST_F(ExactTimerBacklogTest, PeriodicTimersUseBoundedBatches) {
  log.row_count = 10'000;
  log.repeat_count = 9;
  Cluster& cluster = start_with_timers();
  pause_stores(cluster, 20s);
  EXPECT_LE(measure_largest_step(cluster, 100'000), kMaxStepCount);
  cluster.finish();
}

TEST_F(ExactTimerBacklogTest, FewPeriodicTimersUseBoundedBatchesAfterALongStop) {
  log.row_count = 1000;
  log.repeat_count = 99;
  Cluster& cluster = start_with_timers();
  pause_stores(cluster, 110s);
  EXPECT_LE(measure_largest_step(cluster, 100'000), kMaxStepCount);
}

}  // namespace
}  // namespace chainkeeper::simulation
