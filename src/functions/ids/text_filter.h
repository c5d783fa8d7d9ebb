// Skips the bytes that cannot hold a long ASCII literal, as nearly all of encrypted payload.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "key_index.h"
#include "payload_check.h"
#include "vector_level.h"

namespace chainkeeper::ids {

// Looks for runs of 8 bytes that are all in the alphabet of the literals' first 8 bytes. That reads
// no table in memory.
class TextFilter {
 public:
  static bool accepts_literal(const Literal& literal);

  // Takes the literals for which accepts_literal holds.
  TextFilter(const std::vector<Literal>& literals, VectorLevel level);

  // Returns false only if the first 8 bytes of no literal occur. `prefixes` has their
  // make_prefix_key, and tests the first few runs.
  bool may_have_literal(std::string_view bytes, const KeyIndex& prefixes) const;

 private:
  bool test_blocks(std::string_view bytes, const KeyIndex& prefixes) const;
  bool test_wide_blocks(std::string_view bytes, const KeyIndex& prefixes) const;

  alignas(64) std::array<std::uint8_t, 128> wide_alphabet_{};  // By byte: the top bit. For AVX-512.
  VectorLevel level_;
  std::array<std::uint8_t, 16> alphabet_{};  // By low nibble: one bit for each high nibble.
};

}  // namespace chainkeeper::ids
