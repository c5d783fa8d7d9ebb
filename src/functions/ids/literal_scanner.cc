#include "literal_scanner.h"

#include <array>
#include <numeric>

namespace chainkeeper::ids {

LiteralScanner::LiteralScanner(const std::vector<Literal>& literals, VectorLevel level)
    : literal_count_(literals.size()) {
  std::vector<std::uint32_t> indexes(literals.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  if (literals.size() <= NibbleMatcher::kBucketCount) {
    few_literals_.emplace(literals, indexes, level);
    return;
  }
  std::erase_if(indexes,
                [&](std::uint32_t index) { return TextFilter::accepts_literal(literals[index]); });
  matchers_ = scanner_.emplace(literals, level).make_matchers(indexes);
}

void LiteralScanner::scan(std::string_view bytes, LiteralHits& hits) const {
  // Shorter buffers are nearly always text.
  constexpr std::size_t kMinFilteredBytes = 512;
  hits.reset(literal_count_);
  if (few_literals_) {
    scan_distinct_parts(bytes, [&](std::string_view part) { few_literals_->scan(part, hits); });
  } else if (matchers_ && scanner_) {
    const std::array matchers{&*matchers_};
    if (bytes.size() < kMinFilteredBytes ||
        !scanner_->try_filters(bytes, matchers, /*accepts_cut_literals=*/false, hits)) {
      scanner_->scan_table(bytes, matchers, hits);
    }
  }
}

}  // namespace chainkeeper::ids
