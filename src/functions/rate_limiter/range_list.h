// A few ranges of used tokens, as offsets in one cell of positions.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <utility>

namespace chainkeeper::rate_limiter {

struct OffsetRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;  // 0 in an unused entry.
};

// It is unordered, so that an insertion changes one word.
template <std::size_t kCapacity>
struct RangeList {
  // Joins `range` with those that it touches, or replaces one that ends by `obsolete_end`. Returns
  // false if there is neither.
  bool try_insert(OffsetRange range, std::uint32_t obsolete_end) {
    // Branches would be unpredictable here.
    std::uint32_t free_mask = 0;
    std::uint32_t touched_mask = 0;
    for (std::uint32_t index = 0; index < kCapacity; ++index) {
      const auto [begin, end] = entries[index];
      free_mask |= std::uint32_t{end <= obsolete_end} << index;
      touched_mask |= (std::uint32_t{begin <= range.end} & (range.begin <= end)) << index;
    }
    touched_mask &= ~free_mask;
    const std::uint32_t target_mask = touched_mask != 0 ? touched_mask : free_mask;
    for (; touched_mask != 0; touched_mask &= touched_mask - 1) {
      const auto [begin, end] = std::exchange(entries[std::countr_zero(touched_mask)], {});
      range = {std::min(range.begin, begin), std::max(range.end, end)};
    }
    if (target_mask != 0) entries[std::countr_zero(target_mask)] = range;
    return target_mask != 0;
  }

  // Returns the first of `bound` and the ranges that end after `offset`.
  OffsetRange find_next(std::uint32_t offset, OffsetRange bound) const {
    for (const OffsetRange& entry : entries) {
      if (entry.end > offset && entry.begin < bound.begin) bound = entry;
    }
    return bound;
  }

  std::array<OffsetRange, kCapacity> entries{};
};

}  // namespace chainkeeper::rate_limiter
