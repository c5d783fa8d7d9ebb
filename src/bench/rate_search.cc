#include "bench/rate_search.h"

#include <algorithm>
#include <cmath>

namespace chainkeeper::bench {
namespace {

constexpr Duration kProbeDuration = std::chrono::seconds{1};
constexpr double kMaxRate = 1e9;
constexpr double kResolution = 1.04;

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

void search_rate(double initial_rate, Duration duration,
                 const std::function<bool(const TrialPlan&)>& run_trial) {
  // One stall of 15 ms fails a probe although a full trial would pass, so a probe has two tries.
  double rate = bisect_rate(initial_rate, [&](double candidate) {
    const TrialPlan probe{candidate, std::min(kProbeDuration, duration), /*stops_on_failure=*/true};
    for (int attempt = 0; attempt < 2; ++attempt) {
      if (run_trial(probe)) return true;
    }
    return false;
  });
  // The steps grow, so that the number of trials stays small however wrong the probes were.
  for (double factor = 1 / kResolution; rate > kMinSearchRate; factor = std::pow(factor, 1.6)) {
    if (run_trial({rate, duration, /*stops_on_failure=*/true})) return;
    rate = std::max(std::round(rate * factor), kMinSearchRate);
  }
  run_trial({kMinSearchRate, duration});
}

}  // namespace chainkeeper::bench
