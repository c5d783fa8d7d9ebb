#include "protocol/pause_filter.h"

#include <algorithm>
#include <utility>

namespace chainkeeper {
namespace {

// An input that ends a sleep shows no delay, so the estimate also decays with time.
constexpr Duration kWakeDelayMemory = 2s;
constexpr int kWakeDelayWeight = 8;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::ceil<Duration>(duration * factor);
}

}  // namespace

MonotonicTime PauseFilter::filter_time(MonotonicTime host_time) {
  if (host_time <= time_) return host_time - removed_;
  const Duration elapsed = host_time - std::exchange(time_, host_time);
  const Duration delay = host_time - std::min(std::exchange(due_time_, host_time), host_time);
  removed_ += std::max(delay - kMaxCountedPause, Duration::zero());
  if (measures_delay_ || wake_delay_ > kToleratedWakeDelay) update_wake_delay(elapsed, delay);
  return host_time - removed_;
}

MonotonicTime PauseFilter::restore_deadline(MonotonicTime deadline, bool is_descheduled) {
  if (deadline != MonotonicTime::max()) {
    deadline += removed_;
    const Duration min_sleep = std::min(2 * (wake_delay_ - kToleratedWakeDelay), kMaxExtendedSleep);
    if (deadline > time_) deadline = std::max(deadline, time_ + min_sleep);
  }
  due_time_ = std::max(time_, deadline);
  measures_delay_ = is_descheduled;
  return deadline;
}

// A sample counts for little more than the estimate, so single pauses lengthen no sleep.
void PauseFilter::update_wake_delay(Duration elapsed, Duration delay) {
  wake_delay_ = scale_duration(wake_delay_, 1.0 * kWakeDelayMemory / (kWakeDelayMemory + elapsed));
  if (std::exchange(measures_delay_, false) && delay > 0s) {
    const Duration sample = std::min(delay, 2 * (wake_delay_ + kToleratedWakeDelay));
    wake_delay_ += (sample - wake_delay_) / kWakeDelayWeight;
  }
}

}  // namespace chainkeeper
