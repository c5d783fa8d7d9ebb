#include "literal_scanner.h"

#include <cstring>

#include "chainkeeper/bytes.h"

namespace chainkeeper::ids {
namespace {

// Each of so few literals has its own bucket in a NibbleMatcher, which is then the faster one.
bool needs_anchor_table(const std::vector<Literal>& literals) { return literals.size() > 8; }

std::vector<std::uint32_t> list_omitted_literals(const std::vector<Literal>& literals) {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < literals.size(); ++index) {
    if (!needs_anchor_table(literals) || !AnchorTable::accepts_literal(literals[index]))
      indexes.push_back(index);
  }
  return indexes;
}

}  // namespace

Range find_redundant_range(std::string_view bytes) {
  constexpr Position kPeriod = 8;
  constexpr Position kMargin = LiteralScanner::kMaxLiteralBytes + kPeriod;
  constexpr Position kBlockBytes = 128;
  const std::uint8_t* const data = get_text_bytes(bytes).data();
  const Position size = std::ssize(bytes);
  const auto is_periodic = [&](Position offset) {
    return offset + kPeriod + kBlockBytes <= size &&
           load_unaligned<std::uint64_t>(data + offset) ==
               load_unaligned<std::uint64_t>(data + offset + kPeriod) &&
           std::memcmp(data + offset, data + offset + kPeriod, kBlockBytes) == 0;
  };
  for (Position begin = 0; begin < size; begin += kBlockBytes) {
    Position end = begin;
    while (is_periodic(end)) end += kBlockBytes;
    if (end > begin) return {begin + kMargin, end + kPeriod - kMargin};
  }
  return {size, size};
}

LiteralScanner::LiteralScanner(const std::vector<Literal>& literals, VectorLevel level)
    : literal_count_(literals.size()),
      table_(needs_anchor_table(literals) ? literals : std::vector<Literal>(), level),
      matcher_(literals, list_omitted_literals(literals), level) {}

void LiteralScanner::scan(std::string_view bytes, LiteralHits& hits) const {
  hits.reset(literal_count_);
  scan_distinct_parts(bytes, [&](std::string_view part) {
    table_.scan(part, hits);
    matcher_.scan(part, hits);
  });
}

}  // namespace chainkeeper::ids
