#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Bounds the age of the packets that the kernel has queued while a thread was paused or
// descheduled.
class InputBacklog {
 public:
  // The thread read nothing from `start` to `end`.
  void add_pause(MonotonicTime start, MonotonicTime end) {
    paused_duration_ += end - start;
    pauses_.push_back({start, end - paused_duration_ + std::min(end - start, kMaxReadDuration)});
  }

  // Returns the earliest arrival time of a packet that is read at `now`, if that may have waited.
  std::optional<MonotonicTime> find_start_time(MonotonicTime now) {
    while (!pauses_.empty() && pauses_.front().expiry <= now - paused_duration_)
      pauses_.pop_front();
    return pauses_.empty() ? std::nullopt : std::optional(pauses_.front().start);
  }

  // Call it when the kernel's queues are empty.
  void clear() { pauses_.clear(); }

 private:
  // Under load the queues may never be empty, but their sizes bound the backlog.
  static constexpr Duration kMaxReadDuration = 1s;

  struct Pause {
    MonotonicTime start;
    MonotonicTime expiry;  // On a clock that stops during pauses.
  };

  std::deque<Pause> pauses_;
  Duration paused_duration_{};
};

}  // namespace chainkeeper
