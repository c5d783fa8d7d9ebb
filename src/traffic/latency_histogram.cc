#include "traffic/latency_histogram.h"

#include <cmath>

namespace chainkeeper {

void LatencyHistogram::merge(const LatencyHistogram& other) {
  for (std::size_t index = 0; index < counts_.size(); ++index)
    counts_[index] += other.counts_[index];
  sample_count_ += other.sample_count_;
  max_ = std::max(max_, other.max_);
}

Duration LatencyHistogram::get_quantile(double fraction) const {
  const double rank = std::max(1.0, std::ceil(fraction * static_cast<double>(sample_count_)));
  std::uint64_t count = 0;
  for (std::uint64_t index = 0; index < counts_.size(); ++index) {
    count += counts_[index];
    if (static_cast<double>(count) < rank) continue;
    const std::uint64_t shift = std::max<std::uint64_t>(index >> kPrecisionBits, 1) - 1;
    const std::uint64_t bucket_end = (index - (shift << kPrecisionBits) + 1) << shift;
    return std::min(max_, Duration(bucket_end - 1));
  }
  return max_;
}

}  // namespace chainkeeper
