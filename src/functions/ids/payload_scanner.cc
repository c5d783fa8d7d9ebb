#include "payload_scanner.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "chainkeeper/bytes.h"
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

// Returns the index of a bit. `word_count` is a power of two.
std::size_t hash_cut_end(const char* bytes, std::size_t word_count) {
  return (make_prefix_key(bytes) * 0x9e3779b97f4a7c15U) >> (64 - std::countr_zero(64 * word_count));
}

std::vector<std::bitset<64>> list_cut_ends(const std::vector<Literal>& literals) {
  std::vector<std::bitset<64>> ends(std::bit_ceil(2 * literals.size() + 1));
  for (const Literal& literal : literals) {
    for (std::size_t offset = 0; offset + kMinCutLiteralBytes < literal.bytes.size(); ++offset) {
      const std::size_t bit = hash_cut_end(&literal.bytes[offset], ends.size());
      ends[bit / 64].set(bit % 64);
    }
  }
  return ends;
}

}  // namespace

Range find_redundant_range(std::string_view bytes) {
  constexpr Position kPeriod = 8;
  constexpr Position kMargin = AnchorTable::kMaxLiteralBytes + kPeriod;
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

PayloadScanner::PayloadScanner(std::vector<Literal> literals, VectorLevel level)
    : literals_(std::move(literals)),
      level_(level),
      prefixes_(index_prefixes(literals_)),
      cut_ends_(list_cut_ends(literals_)),
      text_filter_(literals_, level),
      table_(literals_, level) {}

PayloadScanner::Matchers PayloadScanner::make_matchers(
    const std::vector<std::uint32_t>& indexes) const {
  // At this rate the candidates cost about as much as the filters save.
  constexpr double kMaxCandidateRate = 1.0 / 150;
  constexpr std::size_t kMaxFilterLiteralCount = 160;
  std::vector<std::uint32_t> single_byte_indexes = indexes;
  std::erase_if(single_byte_indexes, [&](std::uint32_t index) {
    return AnchorTable::accepts_literal(literals_[index]);
  });
  Matchers matchers{.single_bytes = {literals_, std::move(single_byte_indexes), level_}};
  if (level_ != VectorLevel::kNone && indexes.size() < kMaxFilterLiteralCount &&
      matchers.filter.emplace(literals_, indexes, level_).get_candidate_rate() >=
          kMaxCandidateRate) {
    matchers.filter.reset();
  }
  return matchers;
}

bool PayloadScanner::try_filters(std::string_view bytes, std::span<const Matchers* const> matchers,
                                 LiteralHits& hits) const {
  return std::ranges::all_of(matchers, [](auto* item) { return item->filter.has_value(); }) &&
         !text_filter_.may_have_literal(bytes, prefixes_) &&
         std::ranges::all_of(matchers, [&](auto* item) {
           return item->filter && item->filter->try_scan(bytes, hits);
         });
}

void PayloadScanner::scan(std::string_view bytes, std::span<const Matchers* const> matchers,
                          LiteralHits& hits) const {
  hits.reset(literals_.size());
  if (try_filters(bytes, matchers, hits)) return;
  const bool may_be_cut = bytes.size() >= kMinCutLiteralBytes;
  const std::size_t bit =
      may_be_cut ? hash_cut_end(bytes.end() - kMinCutLiteralBytes, cut_ends_.size()) : 0;
  __builtin_prefetch(&cut_ends_[bit / 64]);
  scan_distinct_parts(bytes, [&](std::string_view part) {
    table_.scan(part, hits);
    for (const Matchers* item : matchers) item->single_bytes.scan(part, hits);
  });
  if (may_be_cut && cut_ends_[bit / 64][bit % 64]) add_cut_literals(bytes, hits);
}

void PayloadScanner::add_cut_literals(std::string_view bytes, LiteralHits& hits) const {
  bytes.remove_prefix(bytes.size() - std::min(bytes.size(), kMaxTriggerBytes - 1));
  const std::uint64_t end_key = make_prefix_key(bytes.end() - kMinCutLiteralBytes);
  for (auto size = bytes.size(); size >= kMinCutLiteralBytes; --size) {
    const std::string_view suffix(bytes.end() - size, size);
    for (const auto& entry : prefixes_.find_entries(make_prefix_key(suffix.data()))) {
      // Many literals have equal prefixes, so their ends are compared first.
      const Literal& literal = literals_[entry.value];
      if (size < literal.bytes.size() &&
          make_prefix_key(&literal.bytes[size - kMinCutLiteralBytes]) == end_key &&
          is_prefix_of(suffix, literal)) {
        hits.add_occurrence(entry.value, suffix.data());
      }
    }
  }
}

}  // namespace chainkeeper::ids
