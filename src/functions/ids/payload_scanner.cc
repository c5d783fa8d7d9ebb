#include "payload_scanner.h"

#include <algorithm>
#include <utility>

#include "literal_search.h"
#include "match_plan.h"

namespace chainkeeper::ids {
namespace {

KeyIndex index_prefixes(const std::vector<Literal>& literals) {
  std::vector<KeyIndex::Entry> entries;
  for (std::uint32_t index = 0; index < literals.size(); ++index) {
    const std::string& bytes = literals[index].bytes;
    if (bytes.size() >= kMinCutLiteralBytes)
      entries.push_back({make_prefix_key(bytes.data()), index});
  }
  return KeyIndex(std::move(entries));
}

}  // namespace

PayloadScanner::PayloadScanner(std::vector<Literal> literals, VectorLevel level)
    : literals_(std::move(literals)),
      level_(level),
      prefixes_(index_prefixes(literals_)),
      text_filter_(literals_, level),
      table_(literals_, level) {}

PayloadScanner::Matchers PayloadScanner::make_matchers(
    const std::vector<std::uint32_t>& indexes) const {
  std::vector<std::uint32_t> short_indexes = indexes;
  std::erase_if(short_indexes, [&](std::uint32_t index) {
    return AnchorTable::accepts_literal(literals_[index]);
  });
  return {{literals_, indexes, level_}, {literals_, std::move(short_indexes), level_}};
}

void PayloadScanner::scan(std::string_view bytes, std::span<const Matchers* const> matchers,
                          LiteralHits& hits) const {
  hits.reset(literals_.size());
  const auto scan_other_literals = [&](const Matchers* item) {
    return item->other_literals.try_scan(bytes, hits);
  };
  const auto is_selective = [](const Matchers* item) {
    return item->other_literals.is_selective();
  };
  if (std::ranges::all_of(matchers, is_selective) &&
      !text_filter_.may_have_literal(bytes, prefixes_) &&
      std::ranges::all_of(matchers, scan_other_literals)) {
    return;
  }
  scan_distinct_parts(bytes, [&](std::string_view part) {
    table_.scan(part, hits);
    for (const Matchers* item : matchers) item->short_literals.scan(part, hits);
  });
  add_cut_literals(bytes, hits);
}

void PayloadScanner::add_cut_literals(std::string_view bytes, LiteralHits& hits) const {
  if (bytes.size() < kMinCutLiteralBytes) return;
  bytes.remove_prefix(bytes.size() - std::min(bytes.size(), kMaxTriggerBytes - 1));
  const std::size_t padding_size = bytes.size() - (bytes.find_last_not_of(bytes.back()) + 1);
  for (auto size = bytes.size(); size >= kMinCutLiteralBytes; --size) {
    // Within padding, the shortest suffix finds all that the longer ones do.
    if (size <= padding_size) size = kMinCutLiteralBytes;
    const std::string_view suffix(bytes.end() - size, size);
    for (const auto& entry : prefixes_.find_entries(make_prefix_key(suffix.data()))) {
      if (starts_with_cut_literal(suffix, literals_[entry.value]))
        hits.add_occurrence(entry.value, suffix.data());
    }
  }
}

}  // namespace chainkeeper::ids
