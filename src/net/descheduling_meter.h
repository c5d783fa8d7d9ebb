#pragma once

#include <filesystem>
#include <optional>

#include "net/slowdown.h"
#include "net/steal_meter.h"

namespace chainkeeper {

// Measures for how long the calling thread is descheduled: the time in which it neither used a CPU
// nor waited of its own accord.
class DeschedulingMeter {
 public:
  // With one CPU, a host's nodes and its kernel deschedule each other whenever they are busy, and
  // the work would only move on from host to host (journal/slow-nodes.md). Such a machine
  // does not count the wait in the run queue, which `schedstat_path` has. It counts the time that
  // its hypervisor withholds, which `steal_meter` measures, or that in which the thread is stopped.
  // Other machines add the withheld share of the time in which the loop waited, since their
  // wake-ups are as late.
  DeschedulingMeter();
  DeschedulingMeter(StealMeter steal_meter, bool has_one_cpu,
                    std::filesystem::path schedstat_path = "/proc/thread-self/schedstat");

  // `wait_time` is for how long the iteration waited for input, before its deadline. This takes at
  // most one sample per millisecond.
  void record_iteration(Duration wait_time, MonotonicTime now, SlowdownTracker& tracker);

 private:
  Duration take_descheduled_time(Duration interval, MonotonicTime now);

  StealMeter steal_meter_;
  bool has_one_cpu_;
  std::filesystem::path schedstat_path_;
  double stolen_share_ = 0;
  MonotonicTime steal_sample_time_;
  std::optional<MonotonicTime> sample_time_;
  Duration cpu_time_{};        // At `sample_time_`.
  Duration run_queue_time_{};  // Likewise, and only with one CPU.
  Duration wait_time_{};       // Since then.
};

}  // namespace chainkeeper
