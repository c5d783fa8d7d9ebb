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

constexpr int kMaxDisturbedAttemptCount = 4;

using RateTrial = std::function<TrialVerdict(double rate)>;

// Returns the highest rate that holds. If none does, it returns the lowest that it tried.
double bisect_rate(double initial_rate, const RateTrial& try_rate) {
  const auto holds = [&](double rate) { return try_rate(rate) == TrialVerdict::kHolds; };
  double low = std::max(initial_rate, kMinSearchRate);
  double high = 2 * low;
  TrialVerdict verdict = try_rate(low);
  if (verdict == TrialVerdict::kHolds) {
    for (; high <= kMaxRate && holds(high); high *= 2) low = high;
  }
  while (verdict == TrialVerdict::kFails) {
    high = low;
    low = std::max(low / 2, kMinSearchRate);
    if (low == kMinSearchRate) break;
    verdict = try_rate(low);
  }
  while (verdict != TrialVerdict::kDisturbed && high / low > kResolution) {
    const double middle = std::round(std::sqrt(low * high));
    (holds(middle) ? low : high) = middle;
  }
  return low;
}

}  // namespace

SearchResult search_rate(double initial_rate, Duration duration,
                         const std::function<TrialVerdict(const TrialPlan&)>& run_trial) {
  const auto repeat_trial = [&](const TrialPlan& plan, int max_failure_count) {
    int failure_count = 0;
    for (int attempt = 0; attempt < kMaxDisturbedAttemptCount; ++attempt) {
      const TrialVerdict verdict = run_trial(plan);
      if (verdict == TrialVerdict::kHolds) return verdict;
      if (verdict == TrialVerdict::kFails && ++failure_count == max_failure_count) break;
    }
    return failure_count > 0 ? TrialVerdict::kFails : TrialVerdict::kDisturbed;
  };
  // One stall of 15 ms fails a probe although a full trial would pass, so a probe has two tries.
  double rate = bisect_rate(initial_rate, [&](double candidate) {
    return repeat_trial({candidate, std::min(kProbeDuration, duration), /*stops_on_failure=*/true},
                        2);
  });
  const auto try_rate = [&](double candidate) {
    return repeat_trial({candidate, duration, /*stops_on_failure=*/candidate > kMinSearchRate}, 1);
  };
  // The steps grow, so that the number of trials stays small however wrong the probes were.
  std::optional<double> failed_rate;
  for (double step = kResolution;; step = std::pow(step, kStepGrowth)) {
    TrialVerdict verdict = try_rate(rate);
    if (verdict == TrialVerdict::kDisturbed) verdict = run_trial({rate, duration});
    if (verdict == TrialVerdict::kHolds) break;
    if (verdict == TrialVerdict::kDisturbed) return {.is_disturbed = true};
    if (rate <= kMinSearchRate) return {};
    failed_rate = rate;
    rate = std::max(std::round(rate / step), kMinSearchRate);
  }
  for (double step = kResolution;
       rate < kMaxRate && (!failed_rate || *failed_rate / rate > kFinalResolution);
       step = std::min(std::pow(step, kStepGrowth), kMaxUpwardStep)) {
    const double candidate = std::round(failed_rate ? std::sqrt(rate * *failed_rate) : rate * step);
    const TrialVerdict verdict = try_rate(candidate);
    if (verdict == TrialVerdict::kDisturbed) return {rate, /*is_disturbed=*/true};
    if (verdict == TrialVerdict::kHolds) {
      rate = candidate;
    } else {
      failed_rate = candidate;
    }
  }
  return {rate};
}

}  // namespace chainkeeper::bench
