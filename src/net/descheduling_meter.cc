#include "net/descheduling_meter.h"

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <utility>

namespace chainkeeper {

DeschedulingMeter::DeschedulingMeter()
    : DeschedulingMeter(StealMeter(), sysconf(_SC_NPROCESSORS_ONLN) == 1) {}

DeschedulingMeter::DeschedulingMeter(StealMeter steal_meter, bool has_one_cpu)
    : steal_meter_(std::move(steal_meter)), has_one_cpu_(has_one_cpu) {}

void DeschedulingMeter::record_iteration(Duration wait_time, MonotonicTime now,
                                         SlowdownTracker& tracker) {
  constexpr Duration kSampleInterval = 1ms;
  constexpr Duration kStealSampleInterval = 100ms;  // Ten of the kernel's ticks.
  wait_time_ += wait_time;
  const Duration interval = now - sample_time_.value_or(now);
  if (sample_time_ && interval < (has_one_cpu_ ? kStealSampleInterval : kSampleInterval)) return;
  sample_time_ = now;
  tracker.record_interval(interval, take_descheduled_time(interval, now), now);
}

Duration DeschedulingMeter::take_descheduled_time(Duration interval, MonotonicTime now) {
  constexpr Duration kManyCpuStealInterval = 500ms;  // The cost of a sample grows with the CPUs.
  const Duration wait_time = std::exchange(wait_time_, {});
  if (has_one_cpu_ || now >= steal_sample_time_ + kManyCpuStealInterval) {
    steal_sample_time_ = now;
    stolen_share_ = steal_meter_.take_stolen_share();
  }
  if (has_one_cpu_) return std::chrono::duration_cast<Duration>(interval * stolen_share_);
  timespec clock{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
  const Duration cpu_time = std::chrono::seconds(clock.tv_sec) + Duration(clock.tv_nsec);
  const Duration explained_time =
      cpu_time - std::exchange(cpu_time_, cpu_time) +
      std::chrono::duration_cast<Duration>(wait_time * (1 - stolen_share_));
  return interval - std::clamp(explained_time, {}, interval);
}

}  // namespace chainkeeper
