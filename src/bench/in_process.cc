#include "bench/in_process.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <future>
#include <mutex>

#include "net/socket_transport.h"
#include "runtime/shard_executor.h"
#include "verify/chain_executors.h"

namespace chainkeeper::bench {
namespace {

constexpr std::size_t kBatchRecordCount = 256;
// The threads meet after this many packets of each partition, which bounds the skew of their times.
constexpr double kRoundPacketCount = 16'384;

struct Shard {
  explicit Shard(const FunctionType& type) : executor(type) {}

  std::mutex mutex;
  ShardExecutor executor;
};

using Shards = std::vector<std::deque<Shard>>;  // By function.

// Generates the packets of one partition and passes them through the chain.
class PartitionRunner {
 public:
  PartitionRunner(const LoadedChain& chain, const TrafficModel& model, std::uint32_t partition,
                  Shards& shards)
      : chains_{&chain},
        shards_(shards),
        stream_(model, partition, /*learns_translations=*/true),
        outputs_(shards.size()) {
    for (std::uint32_t function = 0; function < shards.size(); ++function) {
      executors_.push_back(
          make_function_executor(chains_, chain.version, partition, function, model.options.seed));
    }
  }

  void run_until(Time end) {
    while (stream_.get_next_time() < end) run_batch(end);
  }

  PacketStream& get_stream() { return stream_; }

  // Adds what has happened since the previous call.
  void take_results(Measurement& measurement, Observations& observations) {
    result_.set_sent(stream_.get_counters() - taken_counters_, /*unsent_count=*/0);
    taken_counters_ = stream_.get_counters();
    measurement.result.merge(std::exchange(result_, {}));
    measurement.shared_operation_count += std::exchange(operation_count_, 0);
    for (const auto& [role, duration] : std::exchange(durations_, {})) {
      measurement.cluster.cpu_seconds[std::string(role)] += to_seconds(duration);
    }
    visit_logged_events(events_.get_view(),
                        [&](const LoggedEvent& event) { observations.add_event(event); });
    events_.clear();
  }

  void observe_tables(Report& report) {
    report.flow_count += stream_.count_established_flows();
    for (std::size_t function = 0; function < executors_.size(); ++function) {
      report.observations.add_counters(chains_[0]->types[function], *executors_[function]);
    }
  }

 private:
  void run_batch(Time end) {
    step_start_ = get_monotonic_time();
    records_.clear();
    const auto allocate = [this](RecordKind kind, Time time, std::size_t byte_count) {
      time_ = time;
      return append_record(records_, kind, time, byte_count);
    };
    for (std::size_t count = 0; count < kBatchRecordCount && stream_.write_next(end, allocate);) {
      ++count;
    }
    finish_step("generator");
    batch_.parse_records(records_.get_view(), next_sequence_, time_);
    finish_step("packets");
    std::vector<ActionList> actions(1);  // The parser accepts every generated packet.
    for (std::size_t function = 0; function < executors_.size(); ++function) {
      run_function(function);
      batch_.apply_actions(actions.emplace_back(outputs_[function].get_action_list()));
      finish_step(chains_[0]->config.functions[function].name);
    }
    receive_outcomes(actions);
    finish_step("packets");
  }

  void run_function(std::size_t function) {
    FunctionOutput& output = outputs_[function];
    executors_[function]->process_batch(batch_, output);
    execute_operations(function, Phase::kProcess);
    executors_[function]->complete_batch(batch_, result_views_, output);
    execute_operations(function, Phase::kComplete);
    events_.write_bytes(output.events.get_view());
  }

  void execute_operations(std::size_t function, Phase phase) {
    result_views_.clear();
    results_.resize(std::max(results_.size(), shards_[function].size()));
    for (std::size_t index = 0; index < shards_[function].size(); ++index) {
      const ShardOperations& operations = outputs_[function].operations[to_index(phase)][index];
      results_[index].clear();
      if (operations.count != 0) {
        Shard& shard = shards_[function][index];
        const std::scoped_lock lock(shard.mutex);
        shard.executor.execute_operations(operations.bytes.get_view(), std::nullopt,
                                          results_[index]);
      }
      operation_count_ += operations.count;
      result_views_.push_back(results_[index].get_view());
    }
  }

  void receive_outcomes(std::span<const ActionList> actions) {
    visit_outcomes(records_, actions, next_sequence_, [&](const Outcome& outcome) {
      stream_.handle_outcome(outcome);
      result_.traffic.add_outcome(outcome, /*ip_byte_count=*/0, /*packet_latency=*/{});
    });
  }

  void finish_step(std::string_view role) {
    const MonotonicTime now = get_monotonic_time();
    durations_[role] += now - std::exchange(step_start_, now);
  }

  std::array<const LoadedChain*, 1> chains_;
  Shards& shards_;
  PacketStream stream_;
  std::vector<std::unique_ptr<FunctionExecutor>> executors_;
  std::vector<FunctionOutput> outputs_;
  ByteWriter records_;
  ParsedBatch batch_;
  std::vector<ByteWriter> results_;  // By shard.
  std::vector<ByteView> result_views_;
  std::uint64_t next_sequence_ = 0;
  Time time_;

  TrialResult result_;
  StreamCounters taken_counters_;
  ByteWriter events_;
  std::uint64_t operation_count_ = 0;
  std::map<std::string_view, Duration> durations_;
  MonotonicTime step_start_;
};

void run_round(std::deque<PartitionRunner>& runners, std::uint32_t thread_count, Time end) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<void>> threads;
  for (std::size_t count = 0; count < std::min<std::size_t>(thread_count, runners.size());
       ++count) {
    threads.push_back(std::async(std::launch::async, [&] {
      for (std::size_t index = next_index++; index < runners.size(); index = next_index++) {
        runners[index].run_until(end);
      }
    }));
  }
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace

Report run_in_process(const LoadedChain& chain, const TrafficModel& model, const TrialPlan& plan,
                      std::uint32_t thread_count) {
  Shards shards(chain.types.size());
  for (std::size_t function = 0; function < shards.size(); ++function) {
    while (shards[function].size() < chain.config.functions[function].shard_count) {
      shards[function].emplace_back(chain.types[function]);
    }
  }
  std::deque<PartitionRunner> runners;
  for (std::uint32_t partition = 0; partition < model.partition_count; ++partition) {
    runners.emplace_back(chain, model, partition, shards);
  }

  Report report{.measurement = {.plan = plan}};
  run_round(runners, thread_count, kOpeningEndTime);
  for (PartitionRunner& runner : runners) {
    runner.get_stream().set_rate(kOpeningEndTime, plan.packets_per_second);
  }
  Time end = kOpeningEndTime + kWarmUpDuration;
  run_round(runners, thread_count, end);
  Measurement untimed;
  for (PartitionRunner& runner : runners) runner.take_results(untimed, report.observations);

  const auto round_duration = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      std::min(kRoundPacketCount * model.partition_count / plan.packets_per_second, 1.0)));
  TrialResult& result = report.measurement.result;
  const MonotonicTime start = get_monotonic_time();
  while (result.traffic.duration < plan.duration) {
    run_round(runners, thread_count, end += round_duration);
    result.traffic.duration = get_monotonic_time() - start;
  }
  for (PartitionRunner& runner : runners) {
    runner.take_results(report.measurement, report.observations);
    runner.observe_tables(report);
  }
  report.totals.merge(untimed.result);
  report.totals.merge(result);
  return report;
}

}  // namespace chainkeeper::bench
