// Finds many literals in one pass, by a hash of their first bytes.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "payload_check.h"

namespace chainkeeper::ids {

// Immutable, and safe to share between threads. It tests every offset, so it is for the bytes that
// the filters of a LiteralScanner leave.
class LiteralDatabase {
 public:
  // Finds `literals[index]` for each of `indexes`.
  LiteralDatabase(const std::vector<Literal>& literals, const std::vector<std::uint32_t>& indexes);

  // Appends the indexes of the literals that occur in `bytes`, in any order and with repeats.
  void scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;

 private:
  struct Entry {
    std::uint64_t key = 0;
    std::uint32_t index = 0;
    Literal literal;
  };

  // The literals whose key is their first `key_byte_count` bytes, without the case bits.
  struct Tier {
    std::size_t key_byte_count = 0;
    std::vector<std::uint64_t> filter;        // One bit for each hash. The size is a power of two.
    std::vector<std::vector<Entry>> buckets;  // One for each word of `filter`.

    std::uint64_t make_key(std::uint64_t first_bytes) const;
    std::size_t hash_key(std::uint64_t key) const;
    void scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;
    void match_start(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;
  };

  std::vector<Tier> tiers_;
};

}  // namespace chainkeeper::ids
