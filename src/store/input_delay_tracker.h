#pragma once

#include <algorithm>
#include <utility>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Bounds the time for which a datagram has waited in this node's socket, from the intervals in
// which the node read no input. It cannot distinguish a pause from idleness, so both count.
class InputDelayTracker {
 public:
  // An idle node must call record_activity this often.
  static constexpr Duration kMaxIdleInterval = 10ms;

  // Takes the host time of an input or a poll.
  void record_activity(MonotonicTime now) {
    const Duration gap = now - std::min(std::exchange(activity_time_, now), now);
    // Reading the backlog of a gap takes at most as long as the gap.
    if (gap >= gap_ || now - gap_end_ >= std::min(gap_, kMaxBacklogReadDuration)) {
      gap_ = gap;
      gap_end_ = now;
    }
  }

  // Returns the bound for the current input. After a long gap it includes the time of reading.
  Duration get_max_delay() const {
    return gap_ < kMaxBacklogReadDuration ? gap_ : gap_ + (activity_time_ - gap_end_);
  }

 private:
  static constexpr Duration kMaxBacklogReadDuration = 100ms;

  MonotonicTime activity_time_ = MonotonicTime::max();
  Duration gap_{};  // The longest whose backlog may be unread.
  MonotonicTime gap_end_;
};

}  // namespace chainkeeper
