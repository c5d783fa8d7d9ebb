// The result of a benchmark, and its summary.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/memory_monitor.h"
#include "bench/observations.h"
#include "bench/random_faults.h"
#include "bench/trial.h"

namespace chainkeeper::bench {

// A trial is disturbed if the host withheld a larger share of the CPU time.
inline constexpr double kMaxStolenShare = 0.005;

// The counters of nodes that a summary adds up.
inline constexpr std::array kSummedCounters{&NodeCounters::refused_record_count,
                                            &NodeCounters::replayed_record_count,
                                            &NodeCounters::instance_failover_count,
                                            &NodeCounters::instance_move_count,
                                            &NodeCounters::moved_record_count,
                                            &NodeCounters::leader_failover_count,
                                            &NodeCounters::hedge_count,
                                            &NodeCounters::offloaded_batch_count,
                                            &NodeCounters::slow_node_switch_count};

// A trial, and what the cluster did during it.
struct Measurement {
  TrialPlan plan;
  TrialResult result;
  ClusterTotals cluster;
  // By role and node. Unlike CPU time, it excludes polling.
  std::map<std::string, std::vector<Duration>> busy_times;
  std::uint64_t shared_operation_count = 0;
  std::uint64_t suppressed_operation_count = 0;
  std::vector<MemorySample> memory_samples;
  // The sums over all store nodes.
  std::uint64_t disk_byte_count = 0;
  std::uint64_t disk_flush_count = 0;
  double stolen_share = 0;  // Of the CPU time, by the host.

  bool is_disturbed() const { return stolen_share > kMaxStolenShare; }
};

// How a search ended, and two figures that noise moves little.
struct SearchReport {
  bool is_disturbed = false;
  double reference_rate = 0;
  Duration busy_time_per_packet{};  // Of all roles, at reference_rate.
  double saturation_rate = 0;
};

struct Report {
  Measurement measurement;  // The timed part.
  TrialResult totals;       // Of everything that was sent.
  Observations observations;
  std::uint64_t flow_count = 0;           // Established at the end.
  std::uint64_t returned_flow_count = 0;  // That `reattach` established.
  std::uint64_t state_byte_count = 0;     // Of one replica of every group, at the end.
  std::optional<double> highest_rate;     // Set by a search that found one.
  std::optional<SearchReport> search;
  std::optional<VerificationResult> verification;  // Absent for a run in one process.
  std::optional<RandomFaultLog> random_faults;     // Of a soak test.
  bool uses_live_clock = false;
};

// Returns a message for each count that differs from what the traffic calls for in the built-in
// chain: alerts for planted signatures, and drops over the throttled plan's limit.
std::vector<std::string> check_expected_counts(const LoadedChain& chain, const Report& report);

// Lists each second of a trial in which late packets were due, with their number and longest delay.
Json describe_late_seconds(const TrialResult& result);

// Returns a message for each reason why a soak test fails although it is verified.
std::vector<std::string> check_soak(const Report& report);

// Returns the keys of a run's summary, for the timed part, and those of a benchmark.
Json make_report_summary(const LoadedChain& chain, const TrafficOptions& traffic,
                         const Report& report);

// Formats the result of make_report_summary for a person.
std::string format_report_summary(const Json& summary);

}  // namespace chainkeeper::bench
