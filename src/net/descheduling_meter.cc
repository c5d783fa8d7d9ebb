#include "net/descheduling_meter.h"

#include <algorithm>
#include <ctime>
#include <utility>

namespace chainkeeper {

void DeschedulingMeter::record_iteration(Duration wait_time, MonotonicTime now,
                                         SlowdownTracker& tracker) {
  constexpr Duration kSampleInterval = 1ms;
  wait_time_ += wait_time;
  const Duration interval = now - sample_time_.value_or(now);
  if (sample_time_ && interval < kSampleInterval) return;
  sample_time_ = now;
  timespec clock{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
  const Duration cpu_time = std::chrono::seconds(clock.tv_sec) + Duration(clock.tv_nsec);
  const Duration explained_time =
      cpu_time - std::exchange(cpu_time_, cpu_time) + std::exchange(wait_time_, {});
  tracker.record_interval(interval, interval - std::clamp(explained_time, {}, interval), now);
}

}  // namespace chainkeeper
