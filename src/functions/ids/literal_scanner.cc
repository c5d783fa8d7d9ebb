#include "literal_scanner.h"

namespace chainkeeper::ids {
namespace {

bool needs_table(const std::vector<Literal>& literals) {
  return literals.size() > NibbleMatcher::kBucketCount;
}

std::vector<std::uint32_t> list_matcher_indexes(const std::vector<Literal>& literals) {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < literals.size(); ++index) {
    if (!needs_table(literals) || !AnchorTable::accepts_literal(literals[index]))
      indexes.push_back(index);
  }
  return indexes;
}

}  // namespace

LiteralScanner::LiteralScanner(const std::vector<Literal>& literals, VectorLevel level)
    : matcher_(literals, list_matcher_indexes(literals), level),
      table_(needs_table(literals) ? literals : std::vector<Literal>{}, level),
      literal_count_(literals.size()) {}

void LiteralScanner::scan(std::string_view bytes, LiteralHits& hits) const {
  hits.reset(literal_count_);
  scan_distinct_parts(bytes, [&](std::string_view part) {
    table_.scan(part, hits);
    matcher_.scan(part, hits);
  });
}

}  // namespace chainkeeper::ids
