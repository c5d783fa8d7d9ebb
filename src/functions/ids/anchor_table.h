// Finds thousands of literals with one table load for every two bytes.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "literal_hits.h"
#include "literal_search.h"
#include "vector_level.h"

namespace chainkeeper::ids {

// Immutable, and safe to share between threads.
//
// The input is tested in *frames* of 8 bytes, which start at the even offsets from -2 on. The hash
// of a frame's bytes 2 to 4 selects a bucket, whose filter has one bit for each of 8 classes of
// values of each byte. A literal has two *anchors*, for its even and odd occurrences, each of which
// is the part of it in one frame. So every occurrence passes the filter in some frame. Cache misses
// take much of the time, so the tables are small (journal/ids-inspection-cost.md).
class AnchorTable {
 public:
  static constexpr std::size_t kMinLiteralBytes = 2;
  static constexpr std::size_t kMaxLiteralBytes = 32;

  static bool accepts_literal(const Literal& literal) {
    return literal.bytes.size() >= kMinLiteralBytes;
  }

  // Takes the literals for which accepts_literal holds. Requires at most kMaxLiteralBytes.
  AnchorTable(const std::vector<Literal>& literals, VectorLevel level);

  void scan(std::string_view bytes, LiteralHits& hits) const;

 private:
  struct Anchor {
    std::uint64_t filter = 0;  // As a bucket's, for this anchor alone.
    std::uint32_t index = 0;
    std::int16_t frame_offset = 0;  // From the start of the literal.
    std::uint16_t literal_size = 0;
  };

  // An occurrence equals `bytes` once it has `case_bits`.
  struct alignas(2 * kMaxLiteralBytes) Pattern {
    std::array<char, kMaxLiteralBytes> bytes{};
    std::array<char, kMaxLiteralBytes> case_bits{};
  };

  class Builder;
  class BlockScan;

  void scan_frames(std::string_view bytes, LiteralHits& hits) const;

  VectorLevel level_;
  int hash_shift_ = 0;
  std::vector<std::uint64_t> filters_;  // By bucket: the classes that none of its anchors has.
  std::vector<std::uint32_t> anchor_offsets_;  // By bucket, and one more for the end.
  std::vector<Anchor> anchors_;                // Some padding follows the last.
  std::vector<Pattern> patterns_;              // By literal index.
};

}  // namespace chainkeeper::ids
