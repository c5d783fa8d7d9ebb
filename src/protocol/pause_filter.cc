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
  const Duration counted = elapsed - std::max(delay - kMaxCountedPause, Duration::zero());
  removed_ += elapsed - (dilation_ > 1 ? scale_duration(counted, 1 / dilation_) : counted);
  if (measures_delay_ || dilation_ > 1) update_dilation(elapsed, delay);
  return host_time - removed_;
}

MonotonicTime PauseFilter::restore_deadline(MonotonicTime deadline, bool is_descheduled) {
  if (deadline != MonotonicTime::max()) {
    deadline += removed_;
    if (dilation_ > 1 && deadline > time_)
      deadline = time_ + scale_duration(deadline - time_, dilation_);
  }
  due_time_ = std::max(time_, deadline);
  measures_delay_ = is_descheduled;
  return deadline;
}

// A sample counts for little more than the estimate, so single pauses cause no dilation.
void PauseFilter::update_dilation(Duration elapsed, Duration delay) {
  wake_delay_ = scale_duration(wake_delay_, 1.0 * kWakeDelayMemory / (kWakeDelayMemory + elapsed));
  if (std::exchange(measures_delay_, false) && delay > 0s) {
    const Duration sample = std::min(delay, 2 * (wake_delay_ + kToleratedWakeDelay));
    wake_delay_ += (sample - wake_delay_) / kWakeDelayWeight;
  }
  dilation_ = std::clamp(1.0 * wake_delay_ / kToleratedWakeDelay, 1.0, kMaxDilation);
}

}  // namespace chainkeeper
