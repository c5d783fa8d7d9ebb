// Finds the literals of a rule group in packets, most of which are encrypted.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "literal_scanner.h"
#include "nibble_matcher.h"
#include "text_filter.h"

namespace chainkeeper::ids {

// Immutable, and safe to share between threads. Two filters handle random bytes several times
// faster than the AnchorTable, and leave text to it (journal/ids-prefilter.md). A TextFilter has
// the long ASCII literals. The *other* ones have a NibbleMatcher, which is selective only for a few
// dozen, so the caller keeps one for each set of ports.
class PayloadScanner {
 public:
  struct Matchers {
    NibbleMatcher other_literals;
    NibbleMatcher short_literals;  // Those of them that the AnchorTable omits.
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
  void add_cut_literals(std::string_view bytes, LiteralHits& hits) const;

  std::vector<Literal> literals_;
  VectorLevel level_;
  KeyIndex prefixes_;  // Literal indexes by make_prefix_key.
  TextFilter text_filter_;
  AnchorTable table_;
};

}  // namespace chainkeeper::ids
