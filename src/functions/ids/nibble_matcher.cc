#include "nibble_matcher.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "block_search.h"
#include "literal_scanner.h"
#include "literal_search.h"
#include "rule_syntax.h"

namespace chainkeeper::ids {

namespace {

std::uint32_t load_prefix_word(std::string_view bytes) {
  std::uint32_t word = 0;
  if (bytes.size() >= sizeof(word)) [[likely]] {
    std::memcpy(&word, bytes.data(), sizeof(word));
  } else {
    std::memcpy(&word, bytes.data(), bytes.size());
  }
  return word;
}

}  // namespace

// Calls `visit(offset, byte)` for each byte that an occurrence may have at each offset of the
// prefix.
template <typename Visitor>
void NibbleMatcher::visit_prefix_bytes(const Literal& literal, Visitor visit) {
  for (std::size_t offset = 0; offset < kPrefixBytes; ++offset) {
    if (offset >= literal.bytes.size()) {
      for (unsigned byte = 0; byte <= UINT8_MAX; ++byte) visit(offset, byte);
      continue;
    }
    visit(offset, literal.bytes[offset]);
    if (literal.ignores_case) visit(offset, to_upper(literal.bytes[offset]));
  }
}

NibbleMatcher::NibbleMatcher(const std::vector<Literal>& literals,
                             std::vector<std::uint32_t> indexes, VectorLevel level)
    : level_(level) {
  // The shortest literals make a bucket least selective, so they get the empty ones.
  std::ranges::stable_sort(indexes, {}, [&](std::uint32_t index) {
    return std::min(literals[index].bytes.size(), kPrefixBytes);
  });
  for (const std::uint32_t index : indexes) {
    const std::size_t bucket = choose_bucket(literals[index]);
    add_prefix(tables_, literals[index], bucket);
    visit_prefix_bytes(literals[index], [&](std::size_t offset, std::uint8_t byte) {
      wide_tables_[offset][byte % 128] |= 1U << bucket;
    });
    const std::size_t size = literals[index].bytes.size();
    const std::uint32_t mask = 0xdfdfdfdf >> (8 * (kPrefixBytes - std::min(size, kPrefixBytes)));
    const std::size_t lane = entries_.size() % PrefixGroup::kSize;
    if (lane == 0) prefix_groups_.emplace_back();
    prefix_groups_.back().masks[lane] = mask;
    prefix_groups_.back().prefixes[lane] = load_prefix_word(literals[index].bytes) & mask;
    entries_.push_back({literals[index], index});
    if (!LiteralScanner::is_database_literal(literals[index]))
      short_entries_.push_back(entries_.back());
    min_literal_size_ = std::min(min_literal_size_, size);
  }
}

void NibbleMatcher::add_prefix(Tables& tables, const Literal& literal, std::size_t bucket) {
  visit_prefix_bytes(literal, [&](std::size_t offset, std::uint8_t byte) {
    tables[offset][0][byte % 16] |= 1U << bucket;
    tables[offset][1][byte / 16] |= 1U << bucket;
  });
}

// Returns the probability that random bytes are a candidate for `bucket`.
double NibbleMatcher::estimate_hit_rate(const Tables& tables, std::size_t bucket) {
  double rate = 1;
  for (const auto& byte_tables : tables) {
    for (const NibbleTable& table : byte_tables) {
      const auto nibble_count =
          std::ranges::count_if(table, [&](unsigned bits) { return (bits >> bucket & 1U) != 0; });
      rate *= static_cast<double>(nibble_count) / 16;
    }
  }
  return rate;
}

// Returns by how much `literal` would raise that probability with wide_tables_.
double NibbleMatcher::estimate_wide_increase(const Literal& literal, std::size_t bucket) const {
  double old_rate = 1;
  double new_rate = 1;
  for (std::size_t offset = 0; offset < kPrefixBytes; ++offset) {
    const auto has_bucket = [&](unsigned bits) { return (bits >> bucket & 1U) != 0; };
    const auto& table = wide_tables_[offset];
    const auto count = static_cast<double>(std::ranges::count_if(table, has_bucket));
    old_rate *= count / 128;
    if (offset >= literal.bytes.size()) continue;
    const bool is_new = !has_bucket(table[literal.bytes[offset] & 127]);
    new_rate *= (count + (is_new ? 1 + literal.ignores_case : 0)) / 128;
  }
  return new_rate - old_rate;
}

std::size_t NibbleMatcher::choose_bucket(const Literal& literal) const {
  std::array<double, kBucketCount> increases{};
  for (std::size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    if (level_ == VectorLevel::kAvx512Vbmi) {
      increases[bucket] = estimate_wide_increase(literal, bucket);
      continue;
    }
    Tables tables = tables_;
    add_prefix(tables, literal, bucket);
    increases[bucket] = estimate_hit_rate(tables, bucket) - estimate_hit_rate(tables_, bucket);
  }
  return std::ranges::min_element(increases) - increases.begin();
}

bool NibbleMatcher::try_scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const {
#ifdef __x86_64__
  std::size_t offset = 0;
  if (level_ == VectorLevel::kAvx2) offset = scan_blocks(bytes, indexes);
  if (level_ == VectorLevel::kAvx512Vbmi) offset = scan_wide_blocks(bytes, indexes);
  if (offset != std::string_view::npos) return false;
  // The blocks leave out the offsets from which no whole prefix follows.
  for (std::size_t size = std::min(bytes.size(), kPrefixBytes - 1); size >= min_literal_size_;
       --size) {
    confirm_candidate(bytes.substr(bytes.size() - size), indexes);
  }
  return true;
#else
  return false;
#endif
}

void NibbleMatcher::search_short_literals(std::string_view bytes,
                                          std::vector<std::uint32_t>& indexes) const {
  for (const Entry& entry : short_entries_) {
    if (find_literal(bytes, entry.literal) != std::string_view::npos)
      indexes.push_back(entry.index);
  }
}

#ifdef __x86_64__
[[gnu::target("avx2,tune=haswell")]] void NibbleMatcher::confirm_candidate(
    std::string_view rest, std::vector<std::uint32_t>& indexes) const {
  const std::uint32_t word = load_prefix_word(rest);
  for (std::size_t first = 0; const auto& [masks, prefixes] : prefix_groups_) {
    const __m256i matches = (masks & word) == prefixes;
    for (unsigned lanes = _mm256_movemask_ps(_mm256_castsi256_ps(matches)); lanes != 0;
         lanes &= lanes - 1) [[unlikely]] {
      const auto& [literal, index] = entries_[first + std::countr_zero(lanes)];
      if (starts_with_cut_literal(rest, literal)) indexes.push_back(index);
    }
    first += PrefixGroup::kSize;
  }
}

struct NibbleMatcher::BlockTest {
  static constexpr std::size_t kStride = 32;

  [[gnu::target("avx2,tune=haswell")]] static __m256i look_up(const NibbleTable& table,
                                                              __m256i nibbles) {
    return _mm256_shuffle_epi8(
        _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(&table))),
        nibbles & _mm256_set1_epi8(0xf));
  }

  [[gnu::target("avx2,tune=haswell")]] std::uint64_t test_block(const char* block) const {
    __m256i buckets = _mm256_set1_epi8(-1);
    for (std::size_t offset = 0; offset < kPrefixBytes; ++offset) {
      const __m256i input = load_vector(block + offset);
      buckets &= look_up(tables[offset][0], input) &
                 look_up(tables[offset][1], _mm256_srli_epi16(input, 4));
    }
    return ~static_cast<std::uint32_t>(
        _mm256_movemask_epi8(_mm256_cmpeq_epi8(buckets, _mm256_setzero_si256())));
  }

  Tables tables;  // A copy, which the compiler can keep in registers.
  std::size_t span_byte_count = kPrefixBytes;
};

// One permutation looks up 7 bits of 64 bytes, which takes a ninth of BlockTest's instructions.
struct NibbleMatcher::WideBlockTest {
  static constexpr std::size_t kStride = 64;

  [[gnu::target("avx512vbmi")]] std::uint64_t test_block(const char* block) const {
    __m512i buckets = _mm512_set1_epi8(-1);
    for (std::size_t offset = 0; offset < kPrefixBytes; ++offset) {
      const std::uint8_t* table = tables[offset].data();
      buckets &=
          _mm512_permutex2var_epi8(_mm512_load_si512(table), _mm512_loadu_si512(block + offset),
                                   _mm512_load_si512(table + 64));
    }
    return _mm512_test_epi8_mask(buckets, buckets);
  }

  const decltype(wide_tables_)& tables;
  std::size_t span_byte_count = kPrefixBytes;
};

struct NibbleMatcher::CandidateVisitor {
  static constexpr int kMaxCandidateCount = 24;

  bool operator()(std::size_t offset) {
    if (++candidate_count > kMaxCandidateCount) return false;
    matcher.confirm_candidate(bytes.substr(offset), indexes);
    return true;
  }

  const NibbleMatcher& matcher;
  std::string_view bytes;
  std::vector<std::uint32_t>& indexes;
  int candidate_count = 0;
};

[[gnu::target("avx2,tune=haswell")]] std::size_t NibbleMatcher::scan_blocks(
    std::string_view bytes, std::vector<std::uint32_t>& indexes) const {
  return search_blocks(bytes, BlockTest{tables_}, CandidateVisitor{*this, bytes, indexes});
}

[[gnu::target("avx512vbmi")]] std::size_t NibbleMatcher::scan_wide_blocks(
    std::string_view bytes, std::vector<std::uint32_t>& indexes) const {
  return search_blocks(bytes, WideBlockTest{wide_tables_}, CandidateVisitor{*this, bytes, indexes});
}
#endif

}  // namespace chainkeeper::ids
