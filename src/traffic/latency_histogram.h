#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>

#include "chainkeeper/time.h"

namespace chainkeeper {

// Counts durations in buckets whose width is at most their value divided by 2^PrecisionBits.
template <unsigned PrecisionBits>
class DurationHistogram {
 public:
  // A negative `latency` counts as 0.
  void add_sample(Duration latency) {
    const std::uint64_t nanoseconds = std::max<std::int64_t>(latency.count(), 0);
    const unsigned shift = std::bit_width(nanoseconds >> (PrecisionBits + 1));
    ++counts_[(shift << PrecisionBits) + (nanoseconds >> shift)];
    ++sample_count_;
    max_ = std::max(max_, latency);
  }

  void merge(const DurationHistogram& other) {
    for (std::size_t index = 0; index < counts_.size(); ++index)
      counts_[index] += other.counts_[index];
    sample_count_ += other.sample_count_;
    max_ = std::max(max_, other.max_);
  }

  // Returns the upper end of the bucket that holds the quantile `fraction`, at most get_max().
  Duration get_quantile(double fraction) const {
    const double rank = std::max(1.0, std::ceil(fraction * static_cast<double>(sample_count_)));
    std::uint64_t count = 0;
    for (std::uint64_t index = 0; index < counts_.size(); ++index) {
      count += counts_[index];
      if (static_cast<double>(count) < rank) continue;
      const std::uint64_t shift = std::max<std::uint64_t>(index >> PrecisionBits, 1) - 1;
      const std::uint64_t bucket_end = (index - (shift << PrecisionBits) + 1) << shift;
      return std::min(max_, Duration(bucket_end - 1));
    }
    return max_;
  }

  Duration get_max() const { return max_; }

 private:
  std::array<std::uint64_t, (64 - PrecisionBits) << PrecisionBits> counts_{};
  std::uint64_t sample_count_ = 0;
  Duration max_{};
};

using LatencyHistogram = DurationHistogram<7>;

}  // namespace chainkeeper
