#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "bench/trial.h"

namespace chainkeeper::bench {

// The search tries no rate below this one, in packets per second.
inline constexpr double kMinSearchRate = 1000;

enum class TrialVerdict : std::uint8_t {
  kHolds,
  kFails,
  kDisturbed,  // It failed while the host withheld CPU time, which says nothing about the rate.
};

struct SearchResult {
  std::optional<double> highest_rate;
  bool is_disturbed = false;  // It ended at a rate for which it got no undisturbed trial.
};

// Finds the highest rate that meets the limit for `duration`. Short probes find a candidate. Trials
// of full length lower it until one holds, and then raise it to within 5% of one that fails. A
// disturbed trial is repeated, and never lowers the rate. The answer is the last trial that held.
// If none did, the last trial is a complete one.
SearchResult search_rate(double initial_rate, Duration duration,
                         const std::function<TrialVerdict(const TrialPlan&)>& run_trial);

}  // namespace chainkeeper::bench
