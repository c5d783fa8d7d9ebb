#include "bench/cluster_benchmark.h"

#include <algorithm>
#include <cmath>
#include <future>

#include <spdlog/spdlog.h>

#include "bench/coordinator.h"
#include "bench/sender.h"
#include "control/cluster_lookup.h"
#include "control/controller_client.h"
#include "control/convergence_tracker.h"
#include "traffic/progress_printer.h"

namespace chainkeeper::bench {
namespace {

constexpr double kLargeStepFactor = 1.25;
constexpr double kSmallStepFactor = 1.06;
// One stall of a machine can fail a trial far below the highest rate.
constexpr int kMaxConsecutiveFailureCount = 2;
constexpr Duration kStatusTimeout = 60s;
// The flows are opened in a burst, so their first timers come due in a burst too.
constexpr Duration kClusterSettlingDuration = 5s;
constexpr Duration kDurationAfterPowerCut = 5s;

bool is_ready(ConvergenceTracker& tracker, const ClusterStatus& status) {
  return std::ranges::none_of(status.segments, &SegmentStatus::lacks_instances) &&
         tracker.record_status(status);
}

// The increase of a node's counter. A node that has died since `before` may be missing.
std::uint64_t sum_increases(const ClusterStatus& before, const ClusterStatus& after,
                            std::uint64_t NodeCounters::*counter) {
  std::uint64_t sum = 0;
  for (const NodeStatus& node : after.nodes) {
    const NodeStatus* earlier = before.find_node(node.id);
    sum += node.counters.*counter - (earlier == nullptr ? 0 : earlier->counters.*counter);
  }
  return sum;
}

std::vector<std::uint64_t> list_group_increases(const ClusterStatus& before,
                                                const ClusterStatus& after,
                                                std::uint64_t GroupStatus::*counter) {
  std::vector<std::uint64_t> counts;
  for (std::size_t index = 0; index < after.groups.size(); ++index) {
    const std::uint64_t count = after.groups[index].*counter;
    counts.push_back(count - std::min(count, before.groups.at(index).*counter));
  }
  return counts;
}

class CoordinatedSession {
 public:
  CoordinatedSession(const LoadedChain& chain, const TrafficModel& model,
                     const ClusterBenchmarkOptions& options)
      : chain_(chain), model_(model), options_(options), coordinator_(options.address) {}

  ClusterReport run() {
    result_.report.uses_live_clock = runs_as_deployed(model_.options.workload);
    create_cluster();
    coordinator_.wait_for_generators(options_.generator_count, options_.start_timeout);
    spdlog::info("opening {} flows", model_.options.flow_count);
    coordinator_.open_flows({access_, pack_bundle(chain_.bundle), model_.options, /*partitions=*/{},
                             options_.flush_interval, options_.expects_power_cut()});
    measure();
    verify();
    coordinator_.disconnect_generators();
    return std::move(result_);
  }

 private:
  void create_cluster() {
    spdlog::info("waiting for {} nodes", options_.node_count);
    ControllerClient(options_.etcd, options_.start_timeout)
        .wait_for_status(
            [&](const ClusterStatus& status) { return status.nodes.size() >= options_.node_count; },
            fmt::format("{} nodes reported to the controller", options_.node_count));
    spdlog::info("creating the cluster");
    const MonotonicTime start_time = get_monotonic_time();
    ControllerClient client(options_.etcd, options_.start_timeout);
    client.send_request(make_init_request(chain_, get_clock_mode(model_.options.workload),
                                          generate_random_id(), model_.options.seed));
    ConvergenceTracker tracker;
    const auto is_usable = [&](const ClusterStatus& status) {
      return is_ready(tracker, status) &&
             can_find_cluster(options_.etcd, status.layout->cluster_id);
    };
    const ClusterStatus status = client.wait_for_status(is_usable, "the new cluster was ready");
    result_.start_duration = get_monotonic_time() - start_time;
    spdlog::info("the cluster was ready after {:.1f} s", to_seconds(result_.start_duration));
    access_ = find_cluster(options_.etcd).access;
    for (const GroupStatus& group : status.groups) {
      GroupRoute& route = access_.routes.emplace_back(GroupRoute{group.group, group.voters});
      std::ranges::partition(route.members, [&](const NodeId& id) { return id == group.leader; });
    }
  }

  ClusterStatus fetch_status() const {
    return ControllerClient(options_.etcd, kStatusTimeout).fetch_status();
  }

  void measure() {
    Report& report = result_.report;
    std::vector<Scenario> scenarios = options_.scenarios;
    scenarios.insert(scenarios.begin(), options_.rates.size() - scenarios.size(), Scenario::kNone);
    coordinator_.run_trial({options_.rates.empty() ? options_.search_start_rate : options_.rates[0],
                            std::min(kClusterSettlingDuration, options_.duration)},
                           options_.latency_limit);
    for (std::size_t index = 0; index < options_.rates.size(); ++index) {
      const double rate = options_.rates[index];
      coordinator_.run_trial({rate, kWarmUpDuration}, options_.latency_limit);
      report.measurement =
          measure_trial({rate, options_.duration}, options_.latency_limit, scenarios[index]);
      if (scenarios[index] == Scenario::kPowerCut) check_restart(rate);
    }
    if (options_.search_start_rate > 0) search_highest_rate();
    report.totals = coordinator_.get_totals();
    report.flow_count = coordinator_.get_established_flow_count();
  }

  // Every group must have restarted from its disks, and must then carry the load without a loss.
  void check_restart(double rate) {
    ConvergenceTracker tracker;
    const ClusterStatus status = ControllerClient(options_.etcd, options_.start_timeout)
                                     .wait_for_status(std::bind_front(is_ready, std::ref(tracker)),
                                                      "the cluster had restarted");
    const auto kept_count = std::ranges::count(status.groups, 0, &GroupStatus::generation);
    if (kept_count > 0) {
      result_.scenario_errors.push_back(fmt::format(
          "{} of {} groups did not restart from their disks", kept_count, status.groups.size()));
    }
    const TrialPlan plan{rate, std::min(kDurationAfterPowerCut, options_.duration)};
    const TrafficTotals traffic =
        measure_trial(plan, options_.latency_limit, Scenario::kNone).result.traffic;
    if (traffic.stamped_count != traffic.offered_count) {
      result_.scenario_errors.push_back(fmt::format("{} of {} packets were lost after the restart",
                                                    traffic.offered_count - traffic.stamped_count,
                                                    traffic.offered_count));
    }
  }

  void search_highest_rate() {
    Report& report = result_.report;
    coordinator_.run_trial({options_.search_start_rate, kWarmUpDuration}, options_.latency_limit);
    climb_rate(options_.search_start_rate, [&](double rate) {
      const Measurement measurement = measure_trial({rate, options_.search_duration},
                                                    options_.search_latency_limit, Scenario::kNone);
      const bool holds = measurement.result.meets_limit();
      if (holds || !report.highest_rate) report.measurement = measurement;
      if (holds) report.highest_rate = rate;
      return holds;
    });
  }

  Measurement measure_trial(const TrialPlan& plan, Duration latency_limit, Scenario scenario) {
    const ClusterStatus before = fetch_status();
    const Time start_time(std::chrono::system_clock::now());
    spdlog::info("starting a trial at {:.0f} packets/s", plan.packets_per_second);
    const std::uint64_t scenario_packet_count =
        options_.scenario_packet_count.value_or(get_default_packet_count(scenario));
    std::future<void> scenario_task;
    if (withholds_commits(scenario)) {
      scenario_task = std::async(std::launch::async, run_scenario, scenario, scenario_packet_count,
                                 options_.etcd, plan.duration,
                                 std::bind_front(&Coordinator::withhold_commits, &coordinator_));
    }
    Measurement measurement{
        plan, coordinator_.run_trial(plan, latency_limit,
                                     /*bypasses_queues=*/withholds_commits(scenario))};
    try {
      if (scenario_task.valid()) scenario_task.get();
    } catch (const std::runtime_error& error) {
      result_.scenario_errors.emplace_back(error.what());
    }
    const TrialResult& result = measurement.result;
    print_trial(plan, result);

    const ClusterStatus after = fetch_status();
    NodeCounters& counters = measurement.cluster.reports.emplace_back().counters;
    for (const auto counter : kSummedCounters) {
      counters.*counter = sum_increases(before, after, counter);
    }
    const auto operation_counts =
        list_group_increases(before, after, &GroupStatus::shared_operation_count);
    for (const std::uint64_t count : operation_counts) measurement.shared_operation_count += count;
    for (const std::uint64_t count :
         list_group_increases(before, after, &GroupStatus::suppressed_operation_count)) {
      measurement.suppressed_operation_count += count;
    }
    const std::string error = check_scenario(scenario, scenario_packet_count, counters,
                                             measurement.suppressed_operation_count);
    if (!error.empty()) result_.scenario_errors.push_back(error);

    Json trial = make_traffic_summary(chain_, result.traffic);
    trial.update({{"start_time", format_time(start_time)},
                  {"offered_packets_per_second", plan.packets_per_second},
                  {"latency_limit_us", latency_limit / 1us},
                  {"meets_limit", result.meets_limit()},
                  {"instance_failovers", counters.instance_failover_count},
                  {"leader_failovers", counters.leader_failover_count},
                  {"instance_moves", counters.instance_move_count},
                  {"moved_packets_in_flight", counters.moved_record_count},
                  {"replayed_packets", counters.replayed_record_count},
                  {"duplicate_operations_suppressed", measurement.suppressed_operation_count},
                  {"shared_operations", measurement.shared_operation_count},
                  {"busiest_shard_operations_per_second",
                   std::ranges::max(operation_counts) / to_seconds(result.traffic.duration)},
                  {"late_seconds", describe_late_seconds(result)},
                  {"phases", result.phases.describe_phases()}});
    options_.handle_trial(trial);
    return measurement;
  }

  // With a live clock, timers issue operations for minutes after the traffic. The generators read
  // their partitions at different moments, so the shards' order would have a gap until then.
  void read_paused_shards() {
    spdlog::info("reading the shards");
    const PauseRevision revision = fetch_status().pause_revision;
    ControllerClient(options_.etcd, kStatusTimeout).send_request(PauseRequest{{}, revision});
    coordinator_.read_shards();
    ControllerClient(options_.etcd, kStatusTimeout)
        .send_request(ResumeRequest{revision + 1, {StateLocation{}}});
  }

  void verify() {
    Report& report = result_.report;
    spdlog::info("reading the final state");
    coordinator_.read_partitions();
    // A power cut loses the tables and most events, so nothing can be re-executed across it.
    if (!options_.expects_power_cut()) read_paused_shards();
    FindingsReply findings = coordinator_.collect_findings();
    report.observations = std::move(findings.observations);
    for (const GroupStatus& group : fetch_status().groups) {
      report.state_byte_count += group.state_byte_count;
    }
    if (options_.expects_power_cut()) {
      report.verification = VerificationResult{.violation = findings.lease_violation};
      result_.checked_block_count = findings.checked_block_count;
      return;
    }
    const std::uint64_t packet_count = report.totals.sent.packet_count;
    spdlog::info("verifying {} packets; the nodes are no longer needed", packet_count);
    ProgressPrinter progress;
    report.verification = coordinator_.verify_history(
        access_.layout, chain_,
        [&](std::uint64_t count) { progress.report_count("verified", count, packet_count); });
  }

  const LoadedChain& chain_;
  const TrafficModel& model_;
  const ClusterBenchmarkOptions& options_;
  Coordinator coordinator_;
  ClusterAccess access_;
  ClusterReport result_;
};

}  // namespace

void climb_rate(double start_rate, const std::function<bool(double)>& holds) {
  double rate = start_rate;
  double failed_rate = start_rate;
  for (; holds(failed_rate); failed_rate = std::ceil(rate * kLargeStepFactor)) rate = failed_rate;
  for (int failure_count = 0; failure_count < kMaxConsecutiveFailureCount;) {
    rate = std::ceil(rate * kSmallStepFactor);
    failure_count = holds(rate) ? 0 : failure_count + 1;
  }
}

ClusterReport run_cluster_benchmark(const LoadedChain& chain, const TrafficModel& model,
                                    const ClusterBenchmarkOptions& options) {
  return CoordinatedSession(chain, model, options).run();
}

}  // namespace chainkeeper::bench
