#include "literal_scanner.h"

#include <algorithm>

namespace chainkeeper::ids {
namespace {

// After this many candidates, as in text that resembles the literals, one scan of the rest is
// cheaper than a scan for each further candidate.
constexpr std::size_t kMaxCandidateCount = 24;

constexpr std::ptrdiff_t kMaxOtherBinaryLiteralCount = 48;

bool is_long_binary(const Literal& literal) {
  return literal.bytes.size() >= GramFilter::kMinLiteralBytes &&
         !TextFilter::accepts_literal(literal);
}

}  // namespace

LiteralScanner::LiteralScanner(std::vector<Literal> literals, VectorLevel level)
    : literals_(std::move(literals)),
      level_(level),
      has_many_binary_literals_(std::ranges::count_if(literals_, is_long_binary) >
                                kMaxOtherBinaryLiteralCount) {
  std::vector<Literal> long_literals;
  std::vector<std::uint32_t> long_indexes;
  std::vector<std::uint32_t> other_indexes;
  for (std::uint32_t index = 0; const Literal& literal : literals_) {
    (is_long(literal) ? long_indexes : other_indexes).push_back(index++);
    if (is_long(literal)) long_literals.push_back(literal);
    max_literal_size_ = std::max(max_literal_size_, literal.bytes.size());
  }
  if (!other_indexes.empty()) other_literals_.emplace(literals_, other_indexes);
  if (long_indexes.empty()) return;
  long_literals_.emplace(literals_, long_indexes);
  gram_filter_.emplace(long_literals);
  if (!has_many_binary_literals_) text_filter_.emplace(long_literals, level);
}

bool LiteralScanner::is_long(const Literal& literal) const {
  return has_many_binary_literals_ ? literal.bytes.size() >= GramFilter::kMinLiteralBytes
                                   : TextFilter::accepts_literal(literal);
}

NibbleMatcher LiteralScanner::make_matcher(std::vector<std::uint32_t> indexes) const {
  return {literals_, std::move(indexes), level_};
}

void LiteralScanner::scan(std::string_view bytes, std::span<const NibbleMatcher* const> matchers,
                          std::vector<std::uint32_t>& indexes) const {
  indexes.clear();
  if (long_literals_) {
    const std::size_t offset = text_filter_ ? text_filter_->skip_bytes(bytes, *gram_filter_) : 0;
    if (offset != std::string_view::npos) scan_long_literals(bytes.substr(offset), indexes);
  }
  for (const NibbleMatcher* matcher : matchers) {
    const std::size_t offset = matcher->scan(bytes, indexes);
    if (offset != std::string_view::npos) other_literals_->scan(bytes.substr(offset), indexes);
  }
  if (indexes.size() < 2) return;
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
}

void LiteralScanner::scan_long_literals(std::string_view bytes,
                                        std::vector<std::uint32_t>& indexes) const {
  std::size_t offset = gram_filter_->find_candidate(bytes, 0);
  for (std::size_t count = 0; offset != std::string_view::npos; ++count) {
    const std::size_t begin = offset - std::min(offset, GramFilter::kStride - 1);
    if (count == kMaxCandidateCount) return long_literals_->scan(bytes.substr(begin), indexes);
    long_literals_->scan(bytes.substr(begin, offset - begin + max_literal_size_), indexes);
    offset = gram_filter_->find_candidate(bytes, offset + GramFilter::kStride);
  }
}

}  // namespace chainkeeper::ids
