#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <optional>

#include "chainkeeper/time.h"

namespace chainkeeper {

// After a stop, one batch would run every timer that has become due, and its result could exceed
// kMaxBatchResultBytes. So ticks advance a large partition's stamp time to its clock in steps.
class ExpiryPacer {
 public:
  static constexpr Duration kMinLag = std::chrono::seconds(10);
  static constexpr std::size_t kMinTableBytes = std::size_t{32} << 20U;

  // Returns whether the last step has not reached the clock.
  bool is_active() const { return start_time_.has_value(); }

  // Returns the next stamp time. Steps grow with the elapsed time, so a stop of any length takes
  // only a few thousand.
  Time advance_time(Time stamp_time, Time clock_time) {
    if (!start_time_) start_time_ = stamp_time;
    const Time next_time =
        stamp_time + std::max(kMinStep, (stamp_time - *start_time_) / kStepDivisor);
    if (next_time < clock_time) return next_time;
    start_time_.reset();
    return std::max(stamp_time, clock_time);
  }

 private:
  static constexpr Duration kMinStep = std::chrono::milliseconds(500);
  static constexpr int kStepDivisor = 512;

  std::optional<Time> start_time_;
};

}  // namespace chainkeeper
