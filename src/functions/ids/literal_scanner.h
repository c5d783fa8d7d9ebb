// Finds which of many literals occur in a buffer.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "gram_filter.h"
#include "literal_database.h"

namespace chainkeeper::ids {

// Immutable, and safe to share between threads. With thousands of literals, a gram filter is about
// three times as fast as Vectorscan, so Vectorscan looks for long literals only where the filter
// passes (journal/ids-prefilter.md).
class LiteralScanner {
 public:
  // The long literals come first.
  explicit LiteralScanner(const std::vector<Literal>& literals);

  static bool is_long(const Literal& literal) {
    return literal.bytes.size() >= GramFilter::kMinLiteralBytes;
  }

  // Replaces `indexes` with the sorted indexes of the literals that occur in `bytes`.
  void scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;

 private:
  void scan_long_literals(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;

  std::optional<GramFilter> filter_;
  std::optional<LiteralDatabase> long_literals_;
  std::optional<LiteralDatabase> short_literals_;
  std::size_t max_literal_size_ = 0;
};

}  // namespace chainkeeper::ids
