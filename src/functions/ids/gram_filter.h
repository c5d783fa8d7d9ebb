// Rules out most positions of a buffer as the start of a long literal, reading every fifth one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "payload_check.h"

namespace chainkeeper::ids {

// A blocked Bloom filter of the 4-byte substrings (grams) of each literal's first 8 bytes, and of
// those 8 bytes together. Wherever a literal occurs, one of its five grams starts at a multiple of
// five.
class GramFilter {
 public:
  static constexpr std::size_t kMinLiteralBytes = 8;
  static constexpr std::size_t kStride = kMinLiteralBytes - sizeof(std::uint32_t) + 1;

  // Each literal has at least kMinLiteralBytes.
  explicit GramFilter(const std::vector<Literal>& literals);

  // Returns the first of `offset`, `offset + kStride` and so on at which `bytes` may have a gram of
  // a literal that occurs there, or npos.
  std::size_t find_candidate(std::string_view bytes, std::size_t offset) const;

  // Whether the kMinLiteralBytes at `offset` may be the start of a literal.
  bool may_start_literal(std::string_view bytes, std::size_t offset) const;

 private:
  bool may_contain(std::uint32_t key) const;
  bool may_have_prefix(std::string_view bytes, std::size_t gram_offset) const;
  std::size_t find_candidate_with_avx2(std::string_view bytes, std::size_t offset) const;

  std::vector<std::uint32_t> words_;  // A key clears its bits. The size is a power of two.
  int index_shift_;                   // Reduces a 32-bit hash to an index of words_.
};

}  // namespace chainkeeper::ids
