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
      scanner_(literals_, level) {}

NibbleMatcher PayloadScanner::make_matcher(std::vector<std::uint32_t> indexes) const {
  return {literals_, std::move(indexes), level_};
}

void PayloadScanner::scan(std::string_view bytes, std::span<const NibbleMatcher* const> matchers,
                          std::vector<std::uint32_t>& indexes) const {
  indexes.clear();
  const auto scan_other_literals = [&](const NibbleMatcher* matcher) {
    return matcher->try_scan(bytes, indexes);
  };
  if (text_filter_.may_have_literal(bytes, prefixes_) ||
      !std::ranges::all_of(matchers, scan_other_literals)) {
    indexes.clear();
    scan_distinct_parts(bytes, [&](std::string_view part) {
      scanner_.scan_database(part, indexes);
      for (const NibbleMatcher* matcher : matchers) matcher->search_short_literals(part, indexes);
    });
    append_cut_literals(bytes, indexes);
  }
  sort_unique(indexes);
}

void PayloadScanner::append_cut_literals(std::string_view bytes,
                                         std::vector<std::uint32_t>& indexes) const {
  if (bytes.size() < kMinCutLiteralBytes) return;
  bytes.remove_prefix(bytes.size() - std::min(bytes.size(), kMaxTriggerBytes - 1));
  const std::size_t padding_size = bytes.size() - (bytes.find_last_not_of(bytes.back()) + 1);
  for (auto size = bytes.size(); size >= kMinCutLiteralBytes; --size) {
    // Within padding, the shortest suffix finds all that the longer ones do.
    if (size <= padding_size) size = kMinCutLiteralBytes;
    const std::string_view suffix(bytes.end() - size, size);
    for (const auto& entry : prefixes_.find_entries(make_prefix_key(suffix.data()))) {
      if (starts_with_cut_literal(suffix, literals_[entry.value])) indexes.push_back(entry.value);
    }
  }
}

}  // namespace chainkeeper::ids
