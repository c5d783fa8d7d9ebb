#pragma once

#include <chrono>

#include "chainkeeper/time.h"

namespace chainkeeper {

// A reading of one process's monotonic clock. Protocol code receives it as a parameter.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;

using std::chrono_literals::operator""us;  // NOLINT(misc-unused-using-decls)
using std::chrono_literals::operator""ms;  // NOLINT(misc-unused-using-decls)
using std::chrono_literals::operator""s;   // NOLINT(misc-unused-using-decls)

// Returns the first multiple of `interval` after `time`. Timers that use it expire together, so
// their messages share writes.
inline MonotonicTime get_next_multiple(MonotonicTime time, Duration interval) {
  return time + interval - time.time_since_epoch() % interval;
}

inline double to_microseconds(Duration duration) {
  return std::chrono::duration<double, std::micro>(duration).count();
}

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace chainkeeper
