#include "net/descheduling_meter.h"

#include <algorithm>
#include <ctime>
#include <fstream>
#include <utility>

namespace chainkeeper {

DeschedulingMeter::DeschedulingMeter() : DeschedulingMeter(StealMeter(), has_one_cpu()) {}

DeschedulingMeter::DeschedulingMeter(StealMeter steal_meter, bool has_one_cpu,
                                     std::filesystem::path schedstat_path)
    : steal_meter_(std::move(steal_meter)),
      has_one_cpu_(has_one_cpu),
      schedstat_path_(std::move(schedstat_path)) {}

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
  timespec clock{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
  const Duration cpu_time = std::chrono::seconds(clock.tv_sec) + Duration(clock.tv_nsec);
  const Duration explained_time =
      cpu_time - std::exchange(cpu_time_, cpu_time) +
      std::chrono::duration_cast<Duration>(wait_time * (1 - stolen_share_));
  const Duration descheduled_time = interval - std::clamp(explained_time, {}, interval);
  if (!has_one_cpu_) return descheduled_time;
  const auto stolen_time = std::chrono::duration_cast<Duration>(interval * stolen_share_);
  // The kernel's sched-stats.rst: the nanoseconds on a CPU, and then those in a run queue.
  Duration::rep run_time = 0;
  Duration::rep queue_time = 0;
  if (!(std::ifstream(schedstat_path_) >> run_time >> queue_time) || run_time == 0)
    return stolen_time;
  const Duration queue_wait =
      Duration(queue_time) - std::exchange(run_queue_time_, Duration(queue_time));
  return std::clamp(descheduled_time - queue_wait, stolen_time, interval);
}

}  // namespace chainkeeper
