// Finds which of many literals occur in a buffer.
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

// Immutable, and safe to share between threads. Each literal of 3 or more bytes has a *key*: up to
// 8 of its bytes, without their case. One table lookup for each 3 bytes of the buffer rules out
// nearly every offset as the start of a key. journal/ids-prefilter.md compares this with Hyperscan.
class LiteralScanner {
 public:
  static constexpr std::size_t kMaxLiteralBytes = 32;

  // Requires 1 to kMaxLiteralBytes in each literal.
  explicit LiteralScanner(std::vector<Literal> literals, VectorLevel level = detect_vector_level());

  const std::vector<Literal>& get_literals() const { return literals_; }

  // Appends the indexes of the literals that occur in `bytes`, in any order and with repeats.
  void scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;

  static bool is_database_literal(const Literal& /*literal*/) { return true; }
  void scan_database(std::string_view bytes, std::vector<std::uint32_t>& indexes) const {
    scan(bytes, indexes);
  }

 private:
  void scan_keys(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;
  void scan_keys_with_avx2(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;
  void confirm_key(std::string_view bytes, std::size_t offset, std::size_t tier,
                   std::vector<std::uint32_t>& indexes) const;

  std::vector<Literal> literals_;
  VectorLevel level_;
  std::vector<std::uint32_t> keyless_indexes_;  // These are searched one by one.
  std::vector<std::uint16_t>
      gram_masks_;  // By hash. Each bit stands for one offset in the keys of a tier.
  int hash_shift_ = 0;
  std::array<KeyIndex, 5> keys_;           // By tier: literal indexes.
  std::vector<std::uint8_t> key_offsets_;  // By literal index.
};

// Sorts `indexes`, and removes repeats.
void sort_unique(std::vector<std::uint32_t>& indexes);

}  // namespace chainkeeper::ids
