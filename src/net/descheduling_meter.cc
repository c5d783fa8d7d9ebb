#include "net/descheduling_meter.h"

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <utility>

namespace chainkeeper {

void DeschedulingMeter::record_iteration(Duration wait_time, MonotonicTime now,
                                         SlowdownTracker& tracker) {
  constexpr Duration kSampleInterval = 1ms;
  // With one CPU, a host's nodes and its kernel deschedule each other whenever they are busy, and
  // the work would only move on from host to host; see journal/slow-nodes.md.
  static const bool has_one_cpu = sysconf(_SC_NPROCESSORS_ONLN) == 1;
  if (has_one_cpu) return;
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
