#include "literal_scanner.h"

#include <algorithm>

namespace chainkeeper::ids {
namespace {

// After this many candidates, as in text that resembles the literals, one scan of the rest is
// cheaper than a scan for each further candidate.
constexpr std::size_t kMaxCandidateCount = 6;

}  // namespace

LiteralScanner::LiteralScanner(const std::vector<Literal>& literals) {
  const auto first_short = std::ranges::partition_point(literals, is_long);
  const std::vector<Literal> long_literals(literals.begin(), first_short);
  if (!long_literals.empty()) {
    filter_.emplace(long_literals);
    long_literals_.emplace(long_literals, 0);
  }
  if (first_short != literals.end())
    short_literals_.emplace(std::vector(first_short, literals.end()), long_literals.size());
  for (const Literal& literal : literals)
    max_literal_size_ = std::max(max_literal_size_, literal.bytes.size());
}

void LiteralScanner::scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const {
  indexes.clear();
  if (long_literals_) scan_long_literals(bytes, indexes);
  if (short_literals_) short_literals_->scan(bytes, indexes);
  if (indexes.size() < 2) return;
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
}

void LiteralScanner::scan_long_literals(std::string_view bytes,
                                        std::vector<std::uint32_t>& indexes) const {
  std::size_t offset = filter_->find_candidate(bytes, 0);
  for (std::size_t count = 0; offset != std::string_view::npos; ++count) {
    const std::size_t begin = offset - std::min(offset, GramFilter::kStride - 1);
    if (count == kMaxCandidateCount) return long_literals_->scan(bytes.substr(begin), indexes);
    long_literals_->scan(bytes.substr(begin, offset - begin + max_literal_size_), indexes);
    offset = filter_->find_candidate(bytes, offset + GramFilter::kStride);
  }
}

}  // namespace chainkeeper::ids
