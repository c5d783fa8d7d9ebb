// A few ranges of used tokens, as offsets in one cell of positions.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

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
    OffsetRange* target = nullptr;
    for (OffsetRange& entry : entries) {
      if (entry.end <= obsolete_end) {
        if (target == nullptr) target = &entry;
      } else if (entry.begin <= range.end && range.begin <= entry.end) {
        range = {std::min(range.begin, entry.begin), std::max(range.end, entry.end)};
        entry = {};
        target = &entry;
      }
    }
    if (target != nullptr) *target = range;
    return target != nullptr;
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
