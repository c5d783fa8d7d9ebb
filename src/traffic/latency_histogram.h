#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "chainkeeper/time.h"

namespace chainkeeper {

// Counts durations in buckets whose width is under 1% of their value.
class LatencyHistogram {
 public:
  // A negative `latency` counts as 0.
  void add_sample(Duration latency) {
    const std::uint64_t nanoseconds = std::max<std::int64_t>(latency.count(), 0);
    const unsigned shift = std::bit_width(nanoseconds >> (kPrecisionBits + 1));
    ++counts_[(shift << kPrecisionBits) + (nanoseconds >> shift)];
    ++sample_count_;
    max_ = std::max(max_, latency);
  }

  void merge(const LatencyHistogram& other);

  // Returns the upper end of the bucket that holds the quantile `fraction`, at most get_max().
  Duration get_quantile(double fraction) const;
  Duration get_max() const { return max_; }

 private:
  static constexpr unsigned kPrecisionBits = 7;

  std::array<std::uint64_t, (64 - kPrecisionBits) << kPrecisionBits> counts_{};
  std::uint64_t sample_count_ = 0;
  Duration max_{};
};

}  // namespace chainkeeper
