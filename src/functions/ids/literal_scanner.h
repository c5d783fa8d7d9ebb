// Finds which of many literals occur in a buffer.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "anchor_table.h"
#include "interval_set.h"
#include "nibble_matcher.h"

namespace chainkeeper::ids {

// Immutable, and safe to share between threads.
class LiteralScanner {
 public:
  static constexpr std::size_t kMaxLiteralBytes = AnchorTable::kMaxLiteralBytes;

  // Requires 1 to kMaxLiteralBytes in each literal.
  explicit LiteralScanner(const std::vector<Literal>& literals,
                          VectorLevel level = detect_vector_level());

  // Replaces `hits`.
  void scan(std::string_view bytes, LiteralHits& hits) const;

 private:
  std::size_t literal_count_;
  AnchorTable table_;
  NibbleMatcher matcher_;  // For the literals that table_ omits.
};

// Returns a long range of `bytes` that repeats 8 bytes, as zero padding does, and has at least
// kMaxLiteralBytes + 8 of such bytes before and after it. Every literal that overlaps it then also
// occurs outside it. Without one, returns an empty range at the end.
Range find_redundant_range(std::string_view bytes);

// Calls `scan(part)` for the parts of `bytes` between such ranges, in which a search would have a
// candidate at every offset.
template <typename Scan>
void scan_distinct_parts(std::string_view bytes, Scan scan) {
  while (!bytes.empty()) {
    const Range redundant = find_redundant_range(bytes);
    scan(bytes.substr(0, redundant.begin));
    bytes.remove_prefix(redundant.end);
  }
}

// Sorts `indexes`, and removes repeats.
inline void sort_unique(std::vector<std::uint32_t>& indexes) {
  if (indexes.size() < 2) return;
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
}

}  // namespace chainkeeper::ids
