// Finds which of many literals occur in a buffer.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "gram_filter.h"
#include "literal_database.h"
#include "nibble_matcher.h"
#include "text_filter.h"

namespace chainkeeper::ids {

// Immutable, and safe to share between threads. A LiteralDatabase finds every literal, but runs
// only on the bytes that cheaper filters leave (journal/ids-prefilter.md). The *long* literals have
// a TextFilter and a GramFilter. The *other* ones, which are short or not ASCII, have a
// NibbleMatcher, which is selective only for a few of them, so the caller keeps one for each set of
// ports.
class LiteralScanner {
 public:
  explicit LiteralScanner(std::vector<Literal> literals, VectorLevel level = detect_vector_level());

  bool is_other_literal(std::uint32_t index) const { return !is_long(literals_[index]); }

  // Returns the matcher of the other literals that have these indexes.
  NibbleMatcher make_matcher(std::vector<std::uint32_t> indexes) const;

  // Replaces `indexes` with the sorted indexes of literals that occur in `bytes`: all the long
  // ones, and at least the other ones of `matchers`.
  void scan(std::string_view bytes, std::span<const NibbleMatcher* const> matchers,
            std::vector<std::uint32_t>& indexes) const;

 private:
  bool is_long(const Literal& literal) const;
  void scan_long_literals(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;

  std::vector<Literal> literals_;
  VectorLevel level_;
  bool has_many_binary_literals_;  // Too many for a NibbleMatcher, so they count as long.
  std::optional<TextFilter> text_filter_;
  std::optional<GramFilter> gram_filter_;
  std::optional<LiteralDatabase> long_literals_;
  std::optional<LiteralDatabase> other_literals_;
  std::size_t max_literal_size_ = 0;
};

}  // namespace chainkeeper::ids
