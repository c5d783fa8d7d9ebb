#include "bench/benchmark.h"

#include <algorithm>
#include <array>
#include <ctime>
#include <future>
#include <numeric>
#include <stdexcept>

#include <fmt/format.h>

#include "base/parallel.h"
#include "bench/node_reports.h"
#include "bench/rate_search.h"
#include "bench/reloads.h"
#include "launcher/fault_injector.h"
#include "launcher/packet_thread.h"
#include "net/steal_meter.h"
#include "verify/verifier.h"

namespace chainkeeper::bench {
namespace {

// The flows are opened in a burst. Their first timers come due in a burst too, and the nodes need
// some seconds to prefault their heaps after that growth.
constexpr Duration kSettlingDuration = 8s;
constexpr double kInitialRatePerCore = 25'000;
constexpr double kReferenceRatePerCore = 100'000;
constexpr Duration kBriefTrialDuration = 2s;
constexpr double kFaultLoad = 0.7;
constexpr Duration kProgressInterval = std::chrono::seconds{5};

// Returns a report whose counters are the increases of all nodes together.
NodeReport subtract_counters(const std::vector<NodeReport>& after,
                             const std::vector<NodeReport>& before) {
  NodeReport difference;
  for (const auto counter : kSummedCounters) {
    std::uint64_t& sum = difference.counters.*counter;
    for (const NodeReport& node : after) sum += node.counters.*counter;
    for (const NodeReport& node : before) sum -= std::min(sum, node.counters.*counter);
  }
  return difference;
}

std::uint64_t count_disk_increase(const std::vector<NodeReport>& after,
                                  const std::vector<NodeReport>& before,
                                  std::uint64_t DiskCondition::*count) {
  std::uint64_t sum = 0;
  for (const NodeReport& node : after) sum += node.disk.condition.*count;
  for (const NodeReport& node : before) sum -= std::min(sum, node.disk.condition.*count);
  return sum;
}

// Returns, by role, the time that each node did work.
std::map<std::string, std::vector<Duration>> subtract_busy_times(
    const std::vector<NodeReport>& after, const std::vector<NodeReport>& before) {
  std::map<std::string, std::vector<Duration>> busy_times;
  for (const NodeReport& node : after) {
    const auto earlier = std::ranges::find(before, node.name, &NodeReport::name);
    if (earlier == before.end() || earlier->busy_time > node.busy_time) continue;
    busy_times[get_role(node)].push_back(node.busy_time - earlier->busy_time);
  }
  return busy_times;
}

// A node that has lost its work as slow or stalled gets it back only after a penalty, so an earlier
// trial's switch can be the cause.
void print_failure_cause(const TrialResult& result, const std::vector<NodeReport>& reports) {
  const NodeCounters totals = subtract_counters(reports, {}).counters;
  fmt::print(stderr, "{:>12} {}; so far {} failovers, {} slow-node switches, {} moves\n", "",
             describe_late_packets(result),
             totals.instance_failover_count + totals.leader_failover_count,
             totals.slow_node_switch_count, totals.instance_move_count);
}

// Gives each generator thread the CPU of its partitions' leader, if the CpuPlan asks for that.
GeneratorOptions choose_generator_cpus(const BenchmarkOptions& options, LocalCluster& cluster) {
  GeneratorOptions generator = options.generator;
  if (!options.cluster.shares_store_cpus) return generator;
  const std::vector<LocalProcess> processes = cluster.list_processes();
  std::map<std::uint32_t, std::optional<std::uint32_t>> cpus_by_partition;
  for (const NodeReport& node : cluster.collect_reports()) {
    for (const ReplicaReport& replica : node.replicas) {
      if (!replica.partition) continue;
      cpus_by_partition[replica.group.index] =
          std::ranges::find(processes, replica.leader, &LocalProcess::id)->cpu;
    }
  }
  const std::vector<std::uint32_t> order = order_by_leader(cluster.get_access());
  for (std::size_t thread = 0; thread < generator.thread_count; ++thread) {
    const std::uint32_t partition = order[thread * order.size() / generator.thread_count];
    // A partition in an election has no leader.
    generator.cpus.push_back(cpus_by_partition[partition].value_or(options.cluster.cpus[thread]));
  }
  return generator;
}

// A cluster and its load.
class Session {
 public:
  Session(const LoadedChain& chain, const TrafficModel& model, const BenchmarkOptions& options)
      : config_(chain.config),
        options_(options),
        reloaded_chains_(make_chain_versions(chain, options.reload_count)),
        cluster_(std::in_place, chain, options.cluster),
        access_(cluster_->get_access()),
        generator_(model, access_, choose_generator_cpus(options, *cluster_),
                   [this] { check_processes(); }) {}

  void measure(Report& report) {
    generator_.open_flows();
    const double initial_rate = kInitialRatePerCore * options_.core_count;
    generator_.run_trial(
        {options_.rates.empty() ? initial_rate : std::min(initial_rate, options_.rates.front()),
         std::min(kSettlingDuration, options_.duration)});
    for (const double& rate : options_.rates) {
      measure_at_rate(rate, /*has_faults=*/&rate == &options_.rates.back(), report);
    }
    if (options_.rates.empty()) {
      SearchReport& search = report.search.emplace();
      measure_busy_time(search);
      const SearchResult result =
          search_rate(initial_rate, options_.duration,
                      [&](const TrialPlan& plan) { return run_search_trial(plan, report); });
      report.highest_rate = result.highest_rate;
      search.is_disturbed = result.is_disturbed;
      const double rate = report.measurement.plan.packets_per_second;
      search.saturation_rate = measure_saturation_rate(rate);
      if (!options_.faults.empty() || options_.overload) {
        measure_at_rate(kFaultLoad * rate, /*has_faults=*/true, report);
      }
    }
    report.totals = generator_.get_totals();
    report.flow_count = generator_.count_established_flows();
    report.returned_flow_count = generator_.count_returned_flows();
  }

  // Stops the cluster, whose memory the verifier then uses.
  void verify(const LoadedChain& chain, Report& report) {
    const StoreHistory& history = generator_.read_history();
    report.state_byte_count =
        sum_groups(cluster_->collect_reports(), &ReplicaReport::state_byte_count);
    check_processes();
    cluster_.reset();
    std::vector chains{&chain};
    for (const LoadedChain& reloaded : reloaded_chains_) chains.push_back(&reloaded);
    const MonotonicTime start_time = get_monotonic_time();
    const std::clock_t start_clock = std::clock();
    MonotonicTime print_time = start_time;
    const auto print_progress = [&](std::uint64_t record_count) {
      if (get_monotonic_time() - print_time < kProgressInterval) return;
      print_time = get_monotonic_time();
      fmt::print(stderr, "{:>12} packets verified\n", record_count);
    };
    report.verification = verify_history(access_.layout, chains, generator_.rewind_sources(),
                                         history, {options_.core_count, print_progress});
    fmt::print(stderr, "The verification took {:.1f} s, and {:.1f} s of CPU time\n",
               to_seconds(get_monotonic_time() - start_time),
               static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC);
    report.observations.add_history(chain, history);
  }

 private:
  void check_processes() const {
    const std::vector<std::string> crashes = cluster_->get_crashes();
    if (!crashes.empty()) throw std::runtime_error(fmt::format("{}", fmt::join(crashes, "\n")));
  }

  TrialVerdict run_search_trial(const TrialPlan& plan, Report& report) {
    Measurement measurement = measure_trial(plan, /*injector=*/nullptr);
    const bool holds = measurement.result.meets_limit();
    const bool is_disturbed = measurement.is_disturbed();
    if (holds || !plan.stops_on_failure) report.measurement = std::move(measurement);
    // A failed trial can end within milliseconds. Without a recovery, one stall would fail the next
    // ones too.
    if (!holds)
      generator_.run_trial(
          {plan.packets_per_second / 2, std::min(kWarmUpDuration, options_.duration)});
    if (holds) return TrialVerdict::kHolds;
    return is_disturbed ? TrialVerdict::kDisturbed : TrialVerdict::kFails;
  }

  Measurement measure_briefly(double packets_per_second) {
    return measure_trial({packets_per_second, std::min(kBriefTrialDuration, options_.duration)},
                         /*injector=*/nullptr);
  }

  void measure_busy_time(SearchReport& search) {
    search.reference_rate = kReferenceRatePerCore * options_.core_count;
    const Measurement measurement = measure_briefly(search.reference_rate);
    Duration busy_time{};
    for (const auto& [role, times] : measurement.busy_times) {
      busy_time = std::reduce(times.begin(), times.end(), busy_time);
    }
    search.busy_time_per_packet =
        busy_time / std::max<std::int64_t>(measurement.result.sent.packet_count, 1);
  }

  // Raises the offered rate until the cluster falls behind, and lets it recover. The steps start
  // small, because a deep backlog lowers the rate that the cluster carries.
  double measure_saturation_rate(double held_rate) {
    double carried_rate = held_rate;
    double step = 1.1;
    double highest_rate = 0;
    for (double rate = held_rate; carried_rate > 0.95 * rate;) {
      rate *= step;
      step = std::min(step + 0.05, 2.0);
      const TrialResult result = measure_briefly(rate).result;
      carried_rate = result.traffic.stamped_count / to_seconds(result.traffic.duration);
      highest_rate = std::max(highest_rate, carried_rate);
    }
    generator_.run_trial({held_rate / 2, std::min(kBriefTrialDuration, options_.duration)});
    return highest_rate;
  }

  void measure_at_rate(double packets_per_second, bool has_faults, Report& report) {
    generator_.run_trial({packets_per_second, kWarmUpDuration});
    const std::optional<OverloadPlan> overload = has_faults ? options_.overload : std::nullopt;
    const Duration duration =
        overload && overload->flow_lifetime ? overload->get_reattach_duration() : options_.duration;
    MemoryMonitor monitor(*cluster_, duration);
    FaultInjector injector(*cluster_, has_faults ? options_.faults : FaultSchedule{});
    std::optional<RandomFaultInjector> random_injector;
    if (has_faults && options_.is_soak) {
      random_injector.emplace(*cluster_, config_, options_.cluster.random_seed, duration);
    }
    std::future<void> reloads;
    if (has_faults) {
      reloads = std::async(std::launch::async, run_reloads, cluster_->get_etcd_endpoints(),
                           std::cref(reloaded_chains_));
    }
    report.measurement = measure_trial(
        {.packets_per_second = packets_per_second, .duration = duration, .overload = overload},
        &injector);
    if (reloads.valid()) reloads.get();
    report.measurement.memory_samples = monitor.finish();
    report.measurement.cluster.injected_fault_count = injector.get_injected_count();
    if (!random_injector) return;
    report.random_faults = random_injector->finish();
    report.measurement.cluster.injected_fault_count = report.random_faults->faults.size();
  }

  Measurement measure_trial(const TrialPlan& plan, FaultInjector* injector) {
    const std::vector<NodeReport> before = cluster_->collect_reports();
    const std::map<std::string, double> cpu_seconds_before = get_cpu_seconds();
    StealMeter steal_meter;
    Measurement measurement{plan, generator_.run_trial(plan, [injector](double fraction) {
                              if (injector != nullptr) injector->report_progress(fraction);
                            })};
    std::map<std::string, double> cpu_seconds = get_cpu_seconds();
    for (const auto& [role, seconds] : cpu_seconds_before) cpu_seconds[role] -= seconds;
    measurement.stolen_share = steal_meter.take_stolen_share();
    print_trial(plan, measurement.result,
                fmt::format(", {:.1f}% of the CPU time withheld{}", 100 * measurement.stolen_share,
                            measurement.is_disturbed() ? ": disturbed" : ""));
    if (injector != nullptr) injector->finish();
    const std::vector<NodeReport> after = cluster_->collect_reports();
    const auto count_increase = [&](std::uint64_t ReplicaReport::*count) {
      return sum_groups(after, count) -
             std::min(sum_groups(before, count), sum_groups(after, count));
    };
    if (!measurement.result.meets_limit()) print_failure_cause(measurement.result, after);
    measurement.cluster = {{subtract_counters(after, before)}, std::move(cpu_seconds)};
    measurement.busy_times = subtract_busy_times(after, before);
    measurement.disk_byte_count =
        count_disk_increase(after, before, &DiskCondition::written_byte_count);
    measurement.disk_flush_count = count_disk_increase(after, before, &DiskCondition::flush_count);
    measurement.busy_times["generator"] = generator_.list_busy_times();
    measurement.shared_operation_count = count_increase(&ReplicaReport::shared_operation_count);
    measurement.suppressed_operation_count =
        count_increase(&ReplicaReport::suppressed_operation_count);
    return measurement;
  }

  std::map<std::string, double> get_cpu_seconds() const {
    std::map<std::string, double> cpu_seconds = cluster_->get_cpu_seconds();
    cpu_seconds["generator"] = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
    return cpu_seconds;
  }

  const ChainConfig& config_;
  const BenchmarkOptions& options_;
  std::vector<LoadedChain> reloaded_chains_;
  std::optional<LocalCluster> cluster_;
  ClusterAccess access_;
  LoadGenerator generator_;
};

}  // namespace

Report run_benchmark(const LoadedChain& chain, const TrafficModel& model,
                     const BenchmarkOptions& options) {
  Report report{.uses_live_clock = runs_as_deployed(model.options.workload)};
  fmt::print(stderr, "Starting {} store nodes with {} partitions\n",
             chain.config.cluster.store_node_count, chain.config.cluster.partition_count);
  const std::vector<std::uint32_t> all_cpus = list_usable_cpus();
  if (!options.service_cpus.empty()) pin_thread(options.service_cpus);
  Session session(chain, model, options);
  fmt::print(stderr, "Opening {} flows of {} subscribers\n", model.options.flow_count,
             get_subscriber_count(model.options));
  session.measure(report);
  pin_thread(all_cpus);
  fmt::print(stderr, "Verifying {} packets\n", report.totals.sent.packet_count);
  session.verify(chain, report);
  return report;
}

}  // namespace chainkeeper::bench
