#pragma once

#include "base/monotonic_time.h"

namespace chainkeeper {

// Removes a node's own long pauses from its monotonic time. A node that is stopped, or busy in one
// handler, reads no input, so that time says nothing about its peers and must end no timeout.
//
// A node that keeps waiting for a CPU also sleeps for at least as long as it usually waits. Its
// timers would otherwise make it runnable all the time, and a node with real work, such as a
// shard's leader, would get no larger share of the CPUs than an idle one. No timeout is scaled.
class PauseFilter {
 public:
  // A pause counts for at most this long, which is less than any timeout that discards something.
  static constexpr Duration kMaxCountedPause = 500ms;
  // A shorter usual delay of a wake-up lengthens no sleep, and none grows beyond kMaxExtendedSleep.
  static constexpr Duration kToleratedWakeDelay = 5ms;
  static constexpr Duration kMaxExtendedSleep = 100ms;

  // Converts the time of an input or a poll.
  MonotonicTime filter_time(MonotonicTime host_time);

  // Converts the result of a poll back. Sleeping until then is no pause. `is_descheduled` is from
  // the node's Slowdown; without it, a delay comes from the node's own work, and has no effect.
  MonotonicTime restore_deadline(MonotonicTime deadline, bool is_descheduled);

 private:
  void update_wake_delay(Duration elapsed, Duration delay);

  MonotonicTime time_;                             // The latest host time.
  MonotonicTime due_time_ = MonotonicTime::max();  // In host time.
  Duration removed_{};
  bool measures_delay_ = false;  // At the next input or poll.
  Duration wake_delay_{};        // Smoothed.
};

}  // namespace chainkeeper
