#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/monotonic_time.h"

namespace chainkeeper {

// A Bloom filter of flow hashes, which keeps each for at least `period`. With a million flows per
// period, up to 11% of the other hashes are false positives.
class RecentFlows {
 public:
  explicit RecentFlows(Duration period) : period_(period) {}

  void insert(std::uint64_t hash, MonotonicTime now) {
    if (now >= period_end_) [[unlikely]] {
      period_end_ = now + period_;
      std::swap(current_, previous_);
      std::ranges::fill(current_, 0);
    }
    current_[get_index(hash)] |= get_mask(hash);
  }

  bool contains(std::uint64_t hash) const {
    return ((current_[get_index(hash)] | previous_[get_index(hash)]) & get_mask(hash)) != 0;
  }

 private:
  static constexpr std::size_t kWordCount = 1U << 18U;

  static std::size_t get_index(std::uint64_t hash) { return hash / 64 % kWordCount; }
  static std::uint64_t get_mask(std::uint64_t hash) { return std::uint64_t{1} << hash % 64; }

  Duration period_;
  MonotonicTime period_end_;
  std::vector<std::uint64_t> current_ = std::vector<std::uint64_t>(kWordCount);
  std::vector<std::uint64_t> previous_ = std::vector<std::uint64_t>(kWordCount);
};

}  // namespace chainkeeper
