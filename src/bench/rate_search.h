#pragma once

#include <functional>

#include "bench/trial.h"

namespace chainkeeper::bench {

// The search tries no rate below this one, in packets per second.
inline constexpr double kMinSearchRate = 1000;

// Searches for the highest rate that meets the limit for `duration`: short probes find a candidate
// within 4%, and trials of full length lower it until one holds. `run_trial` returns whether a
// trial met the limit. The last trial is a complete one of full length, and is the answer; it has
// failed only if no rate held.
void search_rate(double initial_rate, Duration duration,
                 const std::function<bool(const TrialPlan&)>& run_trial);

}  // namespace chainkeeper::bench
