#pragma once

#include <ctime>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Converts the timestamps of sockets, which are on the wall clock. All objects of a process use one
// offset until that clock steps, so the results of several threads keep their order.
class KernelTimeConverter {
 public:
  // Call it after the packets are read.
  void read_clocks();

  // The result lies between the previous one and the time of read_clocks, which limits the effect
  // of a step.
  MonotonicTime convert_timestamp(const timespec& timestamp);

 private:
  Duration offset_{};  // The wall clock less the monotonic one.
  MonotonicTime read_time_;
  MonotonicTime previous_result_;
};

}  // namespace chainkeeper
