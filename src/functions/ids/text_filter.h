// Skips the bytes that cannot hold a long ASCII literal, as nearly all of encrypted payload.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "gram_filter.h"
#include "vector_level.h"

namespace chainkeeper::ids {

// Looks for runs of 8 bytes that are all in the alphabet of the literals' first 8 bytes. That reads
// no table in memory, unlike a GramFilter.
class TextFilter {
 public:
  static bool accepts_literal(const Literal& literal);

  // Each literal is one that accepts_literal.
  TextFilter(const std::vector<Literal>& literals, VectorLevel level);

  // Returns an offset before which no literal starts, or npos if none occurs. `grams` has the same
  // literals, and tests the first few runs.
  std::size_t skip_bytes(std::string_view bytes, const GramFilter& grams) const;

 private:
  std::size_t skip_blocks(std::string_view bytes, const GramFilter& grams) const;

  VectorLevel level_;
  std::array<std::uint8_t, 16> alphabet_{};  // By low nibble: one bit for each high nibble.
};

}  // namespace chainkeeper::ids
