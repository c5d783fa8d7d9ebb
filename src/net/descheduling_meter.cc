#include "net/descheduling_meter.h"

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <utility>

namespace chainkeeper {

DeschedulingMeter::DeschedulingMeter() {
  if (sysconf(_SC_NPROCESSORS_ONLN) == 1) steal_meter_.emplace();
}

DeschedulingMeter::DeschedulingMeter(std::optional<StealMeter> steal_meter)
    : steal_meter_(std::move(steal_meter)) {}

void DeschedulingMeter::record_iteration(Duration wait_time, MonotonicTime now,
                                         SlowdownTracker& tracker) {
  constexpr Duration kSampleInterval = 1ms;
  constexpr Duration kStealSampleInterval = 100ms;  // Ten of the kernel's ticks.
  wait_time_ += wait_time;
  const Duration interval = now - sample_time_.value_or(now);
  if (sample_time_ && interval < (steal_meter_ ? kStealSampleInterval : kSampleInterval)) return;
  sample_time_ = now;
  tracker.record_interval(interval, take_descheduled_time(interval), now);
}

Duration DeschedulingMeter::take_descheduled_time(Duration interval) {
  const Duration wait_time = std::exchange(wait_time_, {});
  if (steal_meter_) {
    return std::chrono::duration_cast<Duration>(interval * steal_meter_->take_stolen_share());
  }
  timespec clock{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
  const Duration cpu_time = std::chrono::seconds(clock.tv_sec) + Duration(clock.tv_nsec);
  const Duration explained_time = cpu_time - std::exchange(cpu_time_, cpu_time) + wait_time;
  return interval - std::clamp(explained_time, {}, interval);
}

}  // namespace chainkeeper
