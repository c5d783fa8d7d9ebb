#include "bench/rate_search.h"

#include <algorithm>
#include <cmath>

namespace chainkeeper::bench {
namespace {

constexpr Duration kProbeDuration = std::chrono::seconds{1};
constexpr double kMaxRate = 1e9;
constexpr double kResolution = 1.04;
constexpr double kFinalResolution = 1.05;
constexpr double kStepGrowth = 1.6;
// The cluster takes long to recover from a far higher rate than it can hold.
constexpr double kMaxUpwardStep = 3;

// Returns the highest rate that `holds`, or kMinSearchRate.
double bisect_rate(double initial_rate, const std::function<bool(double)>& holds) {
  double low = std::max(initial_rate, kMinSearchRate);
  double high = 2 * low;
  if (holds(low)) {
    for (; high <= kMaxRate && holds(high); high *= 2) low = high;
  } else {
    do {
      high = low;
      low = std::max(low / 2, kMinSearchRate);
    } while (low > kMinSearchRate && !holds(low));
  }
  while (high / low > kResolution) {
    const double middle = std::round(std::sqrt(low * high));
    (holds(middle) ? low : high) = middle;
  }
  return low;
}

}  // namespace

std::optional<double> search_rate(double initial_rate, Duration duration,
                                  const std::function<bool(const TrialPlan&)>& run_trial) {
  // One stall of 15 ms fails a probe although a full trial would pass, so a probe has two tries.
  double rate = bisect_rate(initial_rate, [&](double candidate) {
    const TrialPlan probe{candidate, std::min(kProbeDuration, duration), /*stops_on_failure=*/true};
    for (int attempt = 0; attempt < 2; ++attempt) {
      if (run_trial(probe)) return true;
    }
    return false;
  });
  const auto holds = [&](double candidate) {
    return run_trial({candidate, duration, /*stops_on_failure=*/candidate > kMinSearchRate});
  };
  // The steps grow, so that the number of trials stays small however wrong the probes were.
  std::optional<double> failed_rate;
  for (double step = kResolution; !holds(rate); step = std::pow(step, kStepGrowth)) {
    if (rate <= kMinSearchRate) return std::nullopt;
    failed_rate = rate;
    rate = std::max(std::round(rate / step), kMinSearchRate);
  }
  for (double step = kResolution;
       rate < kMaxRate && (!failed_rate || *failed_rate / rate > kFinalResolution);
       step = std::min(std::pow(step, kStepGrowth), kMaxUpwardStep)) {
    const double candidate = std::round(failed_rate ? std::sqrt(rate * *failed_rate) : rate * step);
    if (holds(candidate)) {
      rate = candidate;
    } else {
      failed_rate = candidate;
    }
  }
  return rate;
}

}  // namespace chainkeeper::bench
