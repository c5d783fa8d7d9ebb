#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/monotonic_time.h"

namespace chainkeeper {

// The times that records took from their frame's flush to its last outcome.
class DelaySummary {
 public:
  void add_delay(Duration delay, std::uint64_t record_count) {
    record_count_ += record_count;
    total_ += delay * static_cast<double>(record_count);
    max_ = std::max(max_, delay);
  }

  void add_summary(const DelaySummary& other) {
    record_count_ += other.record_count_;
    total_ += other.total_;
    max_ = std::max(max_, other.max_);
  }

  Duration get_mean() const {
    return std::chrono::duration_cast<Duration>(total_ / std::max<std::uint64_t>(record_count_, 1));
  }
  Duration get_max() const { return max_; }

 private:
  std::uint64_t record_count_ = 0;
  std::chrono::duration<double, std::nano> total_{};
  Duration max_{};
};

}  // namespace chainkeeper
