#pragma once

#include <algorithm>

#include "base/monotonic_time.h"

namespace chainkeeper {

// The time for which a node gets no work back after a fault. It doubles whenever the fault returns
// within `max_duration` of its end.
class Penalty {
 public:
  explicit Penalty(Duration max_duration) : max_duration_(max_duration) {}

  bool is_active(MonotonicTime now) const { return now < end_time_; }
  bool was_imposed() const { return duration_ > 0s; }

  // While the penalty is active, a fault only restarts it.
  void record_fault(MonotonicTime now) {
    if (!is_active(now)) {
      duration_ = now - end_time_ < max_duration_
                      ? std::clamp(2 * duration_, kMinDuration, max_duration_)
                      : kMinDuration;
    }
    end_time_ = now + duration_;
  }

 private:
  static constexpr Duration kMinDuration = 1s;

  Duration max_duration_;
  Duration duration_{};
  MonotonicTime end_time_;
};

}  // namespace chainkeeper
