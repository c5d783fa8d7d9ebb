#include "nibble_matcher.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <utility>

#include "block_search.h"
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

// Puts each literal where it adds the fewest candidates in random bytes and in lowercase text.
class NibbleMatcher::BucketChooser {
 public:
  explicit BucketChooser(VectorLevel level) : is_wide_(level == VectorLevel::kAvx512Vbmi) {}

  // Returns the literal's bucket.
  std::size_t add_prefix(const Literal& literal) {
    Bucket added;
    visit_prefix_bytes(
        literal, [&](std::size_t offset, std::uint8_t byte) { added[offset].add_byte(byte); });
    std::pair<double, std::size_t> best{std::numeric_limits<double>::infinity(), 0};
    for (std::size_t index = 0; index < kBucketCount; ++index) {
      const double rate = estimate_hit_rate(merge_buckets(buckets_[index], added));
      best = std::min(best, {rate - rates_[index], index});
    }
    buckets_[best.second] = merge_buckets(buckets_[best.second], added);
    rates_[best.second] += best.first;
    return best.second;
  }

  // Returns the probability that an offset of random bytes is a candidate.
  double estimate_random_rate() const {
    double rate = 0;
    for (const Bucket& bucket : buckets_) rate += estimate_hit_rate(bucket, /*text_weight=*/0);
    return rate;
  }

 private:
  // The values of one byte, as each kind of table distinguishes them.
  struct ByteSet {
    void add_byte(std::uint8_t byte) {
      low_bits[byte / 64 % 2] |= std::uint64_t{1} << (byte % 64U);
      low_nibbles |= 1U << (byte % 16U);
      high_nibbles |= 1U << (byte / 16U);
    }

    std::array<std::uint64_t, 2> low_bits{};
    unsigned low_nibbles = 0;
    unsigned high_nibbles = 0;
  };

  using Bucket = std::array<ByteSet, kPrefixBytes>;

  static Bucket merge_buckets(Bucket bucket, const Bucket& other) {
    for (std::size_t offset = 0; offset < kPrefixBytes; ++offset) {
      bucket[offset].low_bits[0] |= other[offset].low_bits[0];
      bucket[offset].low_bits[1] |= other[offset].low_bits[1];
      bucket[offset].low_nibbles |= other[offset].low_nibbles;
      bucket[offset].high_nibbles |= other[offset].high_nibbles;
    }
    return bucket;
  }

  // Text counts as three quarters from 0x60 to 0x7f, and one quarter from 0x20 to 0x3f.
  double estimate_hit_rate(const Bucket& bucket, double text_weight = 1) const {
    double random_rate = 1;
    double text_rate = text_weight;
    for (const auto& [low_bits, low_nibbles, high_nibbles] : bucket) {
      const auto count_values = [low = low_nibbles, high = high_nibbles](unsigned high_mask) {
        return std::popcount(low) * std::popcount(high & high_mask);
      };
      random_rate *= is_wide_ ? (std::popcount(low_bits[0]) + std::popcount(low_bits[1])) / 128.0
                              : count_values(0xffff) / 256.0;
      text_rate *=
          (is_wide_ ? 3 * std::popcount(low_bits[1] >> 32U) + std::popcount(low_bits[0] >> 32U)
                    : 3 * count_values(0xc0) + count_values(0x0c)) /
          128.0;
    }
    return random_rate + text_rate;
  }

  bool is_wide_;
  std::array<Bucket, kBucketCount> buckets_{};
  std::array<double, kBucketCount> rates_{};  // Those of buckets_.
};

NibbleMatcher::NibbleMatcher(const std::vector<Literal>& literals,
                             std::vector<std::uint32_t> indexes, VectorLevel level)
    : level_(level) {
  // The shortest literals make a bucket least selective, so they get the empty ones.
  std::ranges::stable_sort(indexes, {}, [&](std::uint32_t index) {
    return std::min(literals[index].bytes.size(), kPrefixBytes);
  });
  BucketChooser buckets(level);
  for (const std::uint32_t index : indexes) {
    const std::size_t bucket = buckets.add_prefix(literals[index]);
    visit_prefix_bytes(literals[index], [&](std::size_t offset, std::uint8_t byte) {
      tables_[offset][0][byte % 16] |= 1U << bucket;
      tables_[offset][1][byte / 16] |= 1U << bucket;
      wide_tables_[offset][byte % 128] |= 1U << bucket;
    });
    const std::size_t size = literals[index].bytes.size();
    const std::uint32_t mask = 0xdfdfdfdf >> (8 * (kPrefixBytes - std::min(size, kPrefixBytes)));
    const std::size_t lane = entries_.size() % PrefixGroup::kSize;
    if (lane == 0) prefix_groups_.emplace_back();
    prefix_groups_.back().masks[lane] = mask;
    prefix_groups_.back().prefixes[lane] = load_prefix_word(literals[index].bytes) & mask;
    entries_.push_back({literals[index], index});
    min_literal_size_ = std::min(min_literal_size_, size);
  }
  candidate_rate_ = buckets.estimate_random_rate();
}

#ifdef __x86_64__
struct NibbleMatcher::CandidateVisitor {
  [[gnu::target("avx2,tune=haswell")]] bool operator()(std::size_t offset) {
    if (remaining_count-- == 0) return false;
    const std::string_view rest = bytes.substr(offset);
    const std::uint32_t word = load_prefix_word(rest);
    for (std::size_t first = 0; const auto& [masks, prefixes] : matcher.prefix_groups_) {
      const __m256i matches = (masks & word) == prefixes;
      for (unsigned lanes = _mm256_movemask_ps(_mm256_castsi256_ps(matches)); lanes != 0;
           lanes &= lanes - 1) {
        const auto& [literal, index] = matcher.entries_[first + std::countr_zero(lanes)];
        if (accepts_cut_literals ? starts_with_cut_literal(rest, literal)
                                 : starts_with_literal(rest, literal)) {
          hits.add_occurrence(index, rest.data());
        }
      }
      first += PrefixGroup::kSize;
    }
    return true;
  }

  const NibbleMatcher& matcher;
  std::string_view bytes;
  LiteralHits& hits;
  std::size_t remaining_count = SIZE_MAX;
  bool accepts_cut_literals = false;
};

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

[[gnu::target("avx2,tune=haswell")]] std::size_t NibbleMatcher::scan_blocks(
    const CandidateVisitor& visitor) const {
  return search_blocks(visitor.bytes, BlockTest{tables_}, visitor);
}

[[gnu::target("avx512vbmi")]] std::size_t NibbleMatcher::scan_wide_blocks(
    const CandidateVisitor& visitor) const {
  return search_blocks(visitor.bytes, WideBlockTest{wide_tables_}, visitor);
}

// Returns false if `visitor` has given up.
bool NibbleMatcher::visit_candidates(CandidateVisitor visitor) const {
  if ((level_ == VectorLevel::kAvx2 ? scan_blocks(visitor) : scan_wide_blocks(visitor)) !=
      std::string_view::npos) {
    return false;
  }
  // The blocks leave out the offsets from which no whole prefix follows.
  for (std::size_t size = std::min(visitor.bytes.size(), kPrefixBytes - 1);
       size >= min_literal_size_; --size) {
    const std::size_t offset = visitor.bytes.size() - size;
    const auto first_byte = static_cast<std::uint8_t>(visitor.bytes[offset]);
    if (wide_tables_[0][first_byte % 128] != 0) visitor(offset);
  }
  return true;
}
#endif

void NibbleMatcher::scan(std::string_view bytes, LiteralHits& hits) const {
  if (entries_.empty()) return;
#ifdef __x86_64__
  if (level_ != VectorLevel::kNone)
    return static_cast<void>(visit_candidates({*this, bytes, hits}));
#endif
  for (const auto& [literal, index] : entries_) {
    for (std::string_view rest = bytes;; rest.remove_prefix(1)) {
      const std::size_t offset = find_literal(rest, literal);
      if (offset == std::string_view::npos) break;
      rest.remove_prefix(offset);
      hits.add_occurrence(index, rest.data());
    }
  }
}

bool NibbleMatcher::try_scan([[maybe_unused]] std::string_view bytes,
                             [[maybe_unused]] LiteralHits& hits) const {
#ifdef __x86_64__
  const std::size_t max_candidate_count = 12 + bytes.size() / 128;
  return visit_candidates({*this, bytes, hits, max_candidate_count, /*accepts_cut_literals=*/true});
#else
  return false;
#endif
}

}  // namespace chainkeeper::ids
