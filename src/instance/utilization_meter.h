#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Smooths the busy share of an event loop over a few batches.
class UtilizationMeter {
 public:
  // `busy_time` is Transport::get_busy_time at `now`. Returns the utilization, from 0 to 100.
  std::uint8_t measure_percent(Duration busy_time, MonotonicTime now) {
    const Duration interval = now - sample_time_;
    if (interval >= kMinSampleInterval) {
      sample_time_ = now;
      const Duration increase = busy_time - std::exchange(busy_time_, busy_time);
      busy_share_ = (busy_share_ * kSmoothingTime + increase) / (kSmoothingTime + interval);
    }
    return static_cast<std::uint8_t>(100 * std::min(busy_share_, 1.0));
  }

 private:
  static constexpr Duration kMinSampleInterval = 4ms;
  static constexpr Duration kSmoothingTime = 30ms;

  MonotonicTime sample_time_;
  Duration busy_time_{};
  double busy_share_ = 0;
};

}  // namespace chainkeeper
