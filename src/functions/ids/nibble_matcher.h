// Finds a few dozen literals of any length and alphabet.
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

// The Teddy algorithm. The literals are divided among 8 buckets. Byte shuffles
// look up the nibbles of 32 offsets at once, and give the buckets whose first 4 bytes may be
// there. With AVX-512 VBMI they look up 7 bits of 64 offsets instead.
class NibbleMatcher {
 public:
  static constexpr std::size_t kBucketCount = 8;

  // Finds `literals[index]` for each of `indexes`.
  NibbleMatcher(const std::vector<Literal>& literals, std::vector<std::uint32_t> indexes,
                VectorLevel level);

  void scan(std::string_view bytes, LiteralHits& hits) const;

  // Estimates the probability that an offset of random bytes is a candidate.
  double get_candidate_rate() const { return candidate_rate_; }

  // Also finds cut literals. Gives up, and returns false, at so many candidates that another
  // algorithm is faster. Requires a vector level.
  bool try_scan(std::string_view bytes, LiteralHits& hits) const;

 private:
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

  class BucketChooser;
  struct BlockTest;
  struct WideBlockTest;
  struct CandidateVisitor;

  template <typename Visitor>
  static void visit_prefix_bytes(const Literal& literal, Visitor visit);
  bool visit_candidates(CandidateVisitor visitor) const;
  std::size_t scan_blocks(const CandidateVisitor& visitor) const;
  std::size_t scan_wide_blocks(const CandidateVisitor& visitor) const;

  // By offset and by the low 7 bits of a byte: one bit for each bucket. Only AVX-512 uses them.
  alignas(64) std::array<std::array<std::uint8_t, 128>, kPrefixBytes> wide_tables_{};
  Tables tables_{};
  VectorLevel level_;
  double candidate_rate_ = 0;
  std::size_t min_literal_size_ = kPrefixBytes;
  std::vector<PrefixGroup> prefix_groups_;  // Those of entries_.
  std::vector<Entry> entries_;              // The shortest first.
};

}  // namespace chainkeeper::ids
