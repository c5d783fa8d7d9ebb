// Finds a few dozen literals of any length and alphabet.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "payload_check.h"
#include "vector_level.h"

namespace chainkeeper::ids {

// The Teddy algorithm. The literals are divided among 8 buckets. Byte shuffles
// look up the nibbles of 32 offsets at once, and give the buckets whose first 4 bytes may be
// there. With AVX-512 VBMI they look up 7 bits of 64 offsets instead.
class NibbleMatcher {
 public:
  // Finds `literals[index]` for each of `indexes`.
  NibbleMatcher(const std::vector<Literal>& literals, std::vector<std::uint32_t> indexes,
                VectorLevel level);

  // Appends the indexes of the literals that occur, or are cut by the end of `bytes`. Gives up, and
  // returns false, at so many candidates that another algorithm is faster.
  bool try_scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;

  // Searches for each literal that LiteralScanner::scan_database omits.
  void search_short_literals(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;

 private:
  static constexpr std::size_t kBucketCount = 8;
  static constexpr std::size_t kPrefixBytes = 4;

  using NibbleTable = std::array<std::uint8_t, 16>;                     // One bit for each bucket.
  using Tables = std::array<std::array<NibbleTable, 2>, kPrefixBytes>;  // Low nibble, then high.

  struct Entry {
    Literal literal;
    std::uint32_t index = 0;
  };

  // The prefixes of consecutive entries, which are compared at once.
  struct PrefixGroup {
    static constexpr std::size_t kSize = 8;
    using Words [[gnu::vector_size(kSize * kPrefixBytes)]] = std::uint32_t;

    Words masks{};  // They leave out the case.
    Words prefixes = ~masks;
  };

  struct BlockTest;
  struct WideBlockTest;
  struct CandidateVisitor;

  template <typename Visitor>
  static void visit_prefix_bytes(const Literal& literal, Visitor visit);
  static void add_prefix(Tables& tables, const Literal& literal, std::size_t bucket);
  static double estimate_hit_rate(const Tables& tables, std::size_t bucket);
  double estimate_wide_increase(const Literal& literal, std::size_t bucket) const;
  std::size_t choose_bucket(const Literal& literal) const;
  std::size_t scan_blocks(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;
  std::size_t scan_wide_blocks(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;
  void confirm_candidate(std::string_view rest, std::vector<std::uint32_t>& indexes) const;

  // By offset and by the low 7 bits of a byte: one bit for each bucket. Only AVX-512 uses them.
  alignas(64) std::array<std::array<std::uint8_t, 128>, kPrefixBytes> wide_tables_{};
  Tables tables_{};
  VectorLevel level_;
  std::size_t min_literal_size_ = kPrefixBytes;
  std::vector<PrefixGroup> prefix_groups_;  // Those of entries_.
  std::vector<Entry> entries_;              // The shortest first.
  std::vector<Entry> short_entries_;
};

}  // namespace chainkeeper::ids
