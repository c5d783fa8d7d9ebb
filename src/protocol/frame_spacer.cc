#include "protocol/frame_spacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace chainkeeper {
namespace {

constexpr Duration kMinSampleDuration = 50ms;
// A send stands for a message in each direction, and for the wake-ups that those cause.
constexpr double kRoundCostPerSendCost = 3;
// A spacing that is too long costs less than one that is too short.
constexpr double kRiseWeight = 0.5;
constexpr Duration kFallPeriod = 400ms;

}  // namespace

void FrameSpacer::update_spacing(Duration send_cost, Duration latency, MonotonicTime now) {
  const Duration elapsed = now - sample_time_;
  if (elapsed < std::max(kMinSampleDuration, 2 * spacing_)) return;
  const Duration cost = send_cost - std::exchange(send_cost_, send_cost);
  if (std::exchange(sample_time_, now) == MonotonicTime{}) return;
  const double share =
      std::min(kRoundCostPerSendCost * to_seconds(cost) / to_seconds(elapsed), 1.0);
  const double round_cost = share * to_seconds(std::max(spacing_, kMinSpacing));
  const std::chrono::duration<double> target{round_cost +
                                             2 * std::sqrt(to_seconds(latency) * round_cost)};
  const double weight =
      target > spacing_ ? kRiseWeight : to_seconds(elapsed) / to_seconds(elapsed + kFallPeriod);
  spacing_ = std::min(spacing_ + std::chrono::duration_cast<Duration>((target - spacing_) * weight),
                      kMaxSpacing);
}

}  // namespace chainkeeper
