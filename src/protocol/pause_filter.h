#pragma once

#include <algorithm>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Removes a node's own long pauses from its monotonic time. A node that is stopped, or busy in one
// handler, reads no input, so that time says nothing about its peers and must end no timeout.
class PauseFilter {
 public:
  // A pause counts for at most this long, which is less than any timeout that discards something.
  static constexpr Duration kMaxCountedPause = 500ms;

  // Converts the time of an input or a poll.
  MonotonicTime filter_time(MonotonicTime host_time) {
    if (host_time > due_time_) {
      removed_ += std::max(host_time - due_time_ - kMaxCountedPause, Duration::zero());
    }
    due_time_ = host_time;
    return host_time - removed_;
  }

  // Converts the result of a poll back. Sleeping until then is no pause.
  MonotonicTime restore_deadline(MonotonicTime deadline) {
    if (deadline != MonotonicTime::max()) deadline += removed_;
    due_time_ = std::max(due_time_, deadline);
    return deadline;
  }

 private:
  MonotonicTime due_time_ = MonotonicTime::max();  // In host time.
  Duration removed_{};
};

}  // namespace chainkeeper
