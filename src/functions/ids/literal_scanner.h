// Finds which of many literals occur in a buffer.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "payload_check.h"
#include "vector_level.h"

namespace chainkeeper::ids {

// Immutable, and safe to share between threads.
//
// Each literal has an *anchor*: one of its offsets. The hash of the three bytes there selects a
// bucket. The bucket's filter has one byte for each of the eight bytes from the third on, with one
// bit for each of eight classes of values. So one load and one test check ten bytes at an offset of
// the input, and text has few false candidates (journal/ids-literal-scanner.md).
class LiteralScanner {
 public:
  static constexpr std::size_t kMaxLiteralBytes = 32;

  // False for a literal that is searched by itself: one of under 3 bytes, or one that repeats a
  // byte, and so would be a candidate at every offset of padding.
  static bool is_database_literal(const Literal& literal);

  // Requires 1 to kMaxLiteralBytes in each literal.
  explicit LiteralScanner(const std::vector<Literal>& literals,
                          VectorLevel level = detect_vector_level());

  // Appends the indexes of the literals that occur in `bytes`, in any order and with repeats.
  void scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;

  // As scan, in one of scan_distinct_parts, and for the literals for which is_database_literal
  // holds.
  void scan_database(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;

 private:
  // Holds the literal's bytes, so that a comparison follows no pointer.
  struct Entry {
    std::uint32_t index = 0;
    std::uint8_t anchor_offset = 0;
    std::uint8_t size = 0;
    bool ignores_case = false;
    std::array<char, kMaxLiteralBytes> bytes{};
  };

  void scan_blocks(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;
  void confirm_candidate(std::string_view bytes, std::size_t offset,
                         std::vector<std::uint32_t>& indexes) const;

  VectorLevel level_;
  int hash_shift_ = 0;
  std::vector<std::uint64_t> filters_;  // By bucket: the classes that none of its literals has.
  std::vector<std::uint32_t> entry_offsets_;  // By bucket, and one more for the end.
  std::vector<Entry> entries_;
  std::vector<std::pair<Literal, std::uint32_t>> short_literals_;  // With their indexes.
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
