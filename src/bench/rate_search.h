#pragma once

#include <functional>
#include <optional>

#include "bench/trial.h"

namespace chainkeeper::bench {

// The search tries no rate below this one, in packets per second.
inline constexpr double kMinSearchRate = 1000;

// Returns the highest rate that met the limit for `duration`. Short probes find a candidate. Trials
// of full length lower it until one holds, and then raise it to within 5% of one that fails.
// `run_trial` returns whether a trial met the limit. The answer is the last trial that did. If no
// rate holds, the last trial is a complete one at kMinSearchRate.
std::optional<double> search_rate(double initial_rate, Duration duration,
                                  const std::function<bool(const TrialPlan&)>& run_trial);

}  // namespace chainkeeper::bench
