// Finds the literals of a rule group in packets, most of which are encrypted.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "anchor_table.h"
#include "nibble_matcher.h"
#include "text_filter.h"

namespace chainkeeper::ids {

// Immutable, and safe to share between threads. Two filters handle random bytes several times
// faster than the AnchorTable, and leave text to it (journal/ids-prefilter.md). A TextFilter has
// the long ASCII literals. The *other* ones have NibbleMatchers, which are selective only for
// a few dozen each, so the caller keeps those for each set of ports.
class PayloadScanner {
 public:
  // For some of the other literals.
  struct Matchers {
    NibbleMatcher single_bytes;           // Those that the AnchorTable omits.
    std::optional<NibbleMatcher> filter;  // All of them, unless the AnchorTable is faster.
  };

  explicit PayloadScanner(std::vector<Literal> literals, VectorLevel level = detect_vector_level());

  const std::vector<Literal>& get_literals() const { return literals_; }

  // `indexes` are those of some other literals.
  Matchers make_matchers(const std::vector<std::uint32_t>& indexes) const;

  // Replaces `hits` with the literals that occur in `bytes`, or of which at least the first
  // kMinCutLiteralBytes end it: the long ASCII ones, and at least those of `matchers`.
  void scan(std::string_view bytes, std::span<const Matchers* const> matchers,
            LiteralHits& hits) const;

 private:
  // Returns false if it has given up.
  bool try_filters(std::string_view bytes, std::span<const Matchers* const> matchers,
                   LiteralHits& hits) const;
  void add_cut_literals(std::string_view bytes, LiteralHits& hits) const;

  std::vector<Literal> literals_;
  VectorLevel level_;
  KeyIndex prefixes_;  // Literal indexes by make_prefix_key.
  // One bit for each hash of make_prefix_key: whether a cut literal may end with those bytes.
  std::vector<std::bitset<64>> cut_ends_;
  TextFilter text_filter_;
  AnchorTable table_;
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

}  // namespace chainkeeper::ids
