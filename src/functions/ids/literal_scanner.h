// Finds which of many literals occur in a buffer.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "payload_scanner.h"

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
  NibbleMatcher matcher_;  // Has all of a few literals, or else those that the table omits.
  AnchorTable table_;
  std::size_t literal_count_;
};

// Sorts `indexes`, and removes repeats.
inline void sort_unique(std::vector<std::uint32_t>& indexes) {
  if (indexes.size() < 2) return;
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
}

}  // namespace chainkeeper::ids
