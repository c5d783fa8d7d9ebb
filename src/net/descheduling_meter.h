#pragma once

#include <optional>

#include "net/slowdown.h"

namespace chainkeeper {

// Measures for how long the calling thread is descheduled: the time in which it neither used a CPU
// nor waited of its own accord.
class DeschedulingMeter {
 public:
  // `wait_time` is for how long the iteration waited for input, before its deadline. This makes at
  // most one system call per millisecond.
  void record_iteration(Duration wait_time, MonotonicTime now, SlowdownTracker& tracker);

 private:
  std::optional<MonotonicTime> sample_time_;
  Duration cpu_time_{};   // At `sample_time_`.
  Duration wait_time_{};  // Since then.
};

}  // namespace chainkeeper
