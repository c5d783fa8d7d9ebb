#pragma once

#include <algorithm>
#include <optional>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Continues a group's time with this process's monotonic clock, so that neither a new leader nor a
// step of any wall clock makes it jump.
class GroupClock {
 public:
  // Notes that the group's time was at least `time` at `now`.
  void observe(Time time, MonotonicTime now) {
    const Duration offset = time.time_since_epoch() - now.time_since_epoch();
    offset_ = std::max(offset_.value_or(offset), offset);
  }

  bool is_set() const { return offset_.has_value(); }
  Time get_time(MonotonicTime now) const { return Time{now.time_since_epoch() + *offset_}; }

 private:
  std::optional<Duration> offset_;
};

}  // namespace chainkeeper
