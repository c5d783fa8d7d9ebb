#include "literal_scanner.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <numeric>

#include "block_search.h"
#include "chainkeeper/bytes.h"
#include "literal_search.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kHashedBytes = 3;
constexpr std::size_t kHashCount = 1U << 16U;
constexpr std::size_t kMinBucketCount = 128;
// A filter covers the last hashed byte too, or a literal of three bytes would accept any input.
constexpr std::size_t kFilterOffset = kHashedBytes - 1;
constexpr std::size_t kAnchoredBytes = kFilterOffset + sizeof(std::uint64_t);

constexpr std::uint16_t kCaselessPairBits = 0xdfdf;
constexpr std::array<std::uint16_t, 2> kPairFactors{0x9e37, 0x6a09};

std::uint16_t hash_trigram(const char* bytes) {
  const auto hash_pair = [&](std::size_t offset) -> std::uint16_t {
    const unsigned pair = load_unaligned<std::uint16_t>(get_text_bytes({bytes + offset, 2}).data());
    return (pair & kCaselessPairBits) * kPairFactors[offset];
  };
  return hash_pair(0) + hash_pair(1);
}

// Both cases of a letter have the same class.
std::uint8_t get_class_bit(char byte) { return 1U << (byte & 7U); }

// Returns the classes that the input may have at an anchor. `rest` is the literal from there on.
std::uint64_t get_accepted_classes(std::string_view rest) {
  std::array<std::uint8_t, sizeof(std::uint64_t)> classes{};
  for (std::size_t offset = kFilterOffset; offset < kAnchoredBytes; ++offset) {
    classes[offset - kFilterOffset] = offset < rest.size() ? get_class_bit(rest[offset]) : 0xff;
  }
  return load_unaligned<std::uint64_t>(classes.data());
}

// Returns the probability that random bytes pass `filter`.
double compute_pass_rate(std::uint64_t filter) {
  double rate = 1;
  for (const std::uint8_t refused : get_bytes(filter)) rate *= 1 - std::popcount(refused) / 8.0;
  return rate;
}

// Prefers bytes that are rare in the other literals, and therefore probably in text, and a bucket
// whose filter stays selective. `trigram_counts` is by hash_trigram.
std::size_t choose_anchor(std::string_view literal, const std::vector<std::uint64_t>& filters,
                          int hash_shift, const std::vector<std::uint32_t>& trigram_counts) {
  constexpr double kCommonTrigramCount = 16;
  std::pair<double, std::size_t> best{std::numeric_limits<double>::infinity(), 0};
  for (std::size_t offset = 0; offset + kHashedBytes <= literal.size(); ++offset) {
    const std::string_view bytes = literal.substr(offset, kAnchoredBytes);
    double text_rate = 1;
    for (std::size_t index = 0; index + kHashedBytes <= bytes.size(); ++index) {
      const double count = trigram_counts[hash_trigram(&bytes[index])];
      // Runs and alternations are common in padding and in UTF-16.
      if (bytes[index] != bytes[index + 2]) text_rate *= count / (count + kCommonTrigramCount);
    }
    const std::uint64_t filter = filters[hash_trigram(bytes.data()) >> hash_shift];
    const double random_rate =
        compute_pass_rate(filter & ~get_accepted_classes(bytes)) - compute_pass_rate(filter);
    best = std::min(best, {text_rate + random_rate, offset});
  }
  return best.second;
}

#ifdef __x86_64__
// Tests the filters of 32 offsets without a branch. Separate loads are faster than a gather.
struct AnchorTest {
  static constexpr std::size_t kStride = 32;

  // Returns the buckets of the even offsets of `block`.
  [[gnu::target("avx2,tune=haswell")]] __m256i find_buckets(const char* block) const {
    const __m256i mask = _mm256_set1_epi16(static_cast<std::int16_t>(kCaselessPairBits));
    __m256i hashes = _mm256_setzero_si256();
    for (std::size_t offset = 0; offset < kPairFactors.size(); ++offset) {
      const __m256i factor = _mm256_set1_epi16(static_cast<std::int16_t>(kPairFactors[offset]));
      hashes =
          _mm256_add_epi16(hashes, _mm256_mullo_epi16(load_vector(block + offset) & mask, factor));
    }
    return _mm256_srli_epi16(hashes, hash_shift);
  }

  [[gnu::target("avx2,tune=haswell"), gnu::always_inline]] std::uint64_t test_block(
      const char* block) const {
    // By the parity of the offset. A load from memory is cheaper than an extraction from a
    // register.
    alignas(__m256i) std::array<std::array<std::uint16_t, kStride / 2>, 2> buckets;
    for (std::size_t parity = 0; parity < 2; ++parity) {
      _mm256_store_si256(reinterpret_cast<__m256i*>(&buckets[parity]),
                         find_buckets(block + parity));
    }
    asm("" : "+m"(buckets));
    const __m256i class_bits = _mm256_set1_epi64x(static_cast<std::int64_t>(0x8040201008040201U));
    __m256i candidates = _mm256_setzero_si256();
#pragma clang loop unroll(full)
    for (std::size_t offset = 0; offset < 8; ++offset) {
      // Each 64-bit lane has one of the offsets `offset`, `offset` + 8, and so on.
      const auto load_filter = [&](std::size_t lane) {
        return static_cast<std::int64_t>(filters[buckets[offset % 2][offset / 2 + 4 * lane]]);
      };
      const __m256i classes = _mm256_shuffle_epi8(
          class_bits, load_vector(block + offset + kFilterOffset) & _mm256_set1_epi8(7));
      const __m256i refused = classes & _mm256_setr_epi64x(load_filter(0), load_filter(1),
                                                           load_filter(2), load_filter(3));
      candidates |= _mm256_cmpeq_epi64(refused, _mm256_setzero_si256()) &
                    _mm256_slli_epi64(_mm256_set1_epi64x(0xff), static_cast<int>(8 * offset));
    }
    return static_cast<std::uint32_t>(_mm256_movemask_epi8(candidates));
  }

  const std::uint64_t* filters;
  int hash_shift;
};
#endif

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

bool LiteralScanner::is_database_literal(const Literal& literal) {
  return literal.bytes.size() >= kHashedBytes &&
         literal.bytes.find_first_not_of(literal.bytes[0]) != std::string::npos;
}

LiteralScanner::LiteralScanner(const std::vector<Literal>& literals, VectorLevel level)
    : level_(level),
      filters_(std::clamp(std::bit_ceil(literals.size()), kMinBucketCount, kHashCount), UINT64_MAX),
      entry_offsets_(filters_.size() + 1) {
  hash_shift_ = std::countr_zero(kHashCount / filters_.size());
  std::vector<std::uint32_t> trigram_counts(kHashCount);
  std::vector<Entry> entries;
  for (std::uint32_t index = 0; index < literals.size(); ++index) {
    const auto& [bytes, ignores_case] = literals[index];
    if (!is_database_literal(literals[index])) {
      short_literals_.emplace_back(literals[index], index);
      continue;
    }
    Entry& entry = entries.emplace_back(Entry{.index = index, .ignores_case = ignores_case});
    entry.size = bytes.copy(entry.bytes.data(), kMaxLiteralBytes);
    for (std::size_t offset = 0; offset + kHashedBytes <= bytes.size(); ++offset) {
      ++trigram_counts[hash_trigram(&bytes[offset])];
    }
  }
  const auto get_bucket = [&](const Entry& entry) {
    return hash_trigram(&entry.bytes[entry.anchor_offset]) >> hash_shift_;
  };
  // The shortest literals have the fewest choices, so they choose first.
  std::ranges::stable_sort(entries, {}, &Entry::size);
  for (Entry& entry : entries) {
    const std::string_view bytes(entry.bytes.data(), entry.size);
    entry.anchor_offset = choose_anchor(bytes, filters_, hash_shift_, trigram_counts);
    filters_[get_bucket(entry)] &= ~get_accepted_classes(bytes.substr(entry.anchor_offset));
    ++entry_offsets_[get_bucket(entry)];
  }
  std::partial_sum(entry_offsets_.begin(), entry_offsets_.end(), entry_offsets_.begin());
  entries_.resize(entries.size());
  for (const Entry& entry : entries) entries_[--entry_offsets_[get_bucket(entry)]] = entry;
}

void LiteralScanner::scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const {
  scan_distinct_parts(bytes, [&](std::string_view part) {
    for (const auto& [literal, index] : short_literals_) {
      if (find_literal(part, literal) != std::string_view::npos) indexes.push_back(index);
    }
    scan_database(part, indexes);
  });
}

void LiteralScanner::scan_database(std::string_view bytes,
                                   std::vector<std::uint32_t>& indexes) const {
  if (entries_.empty()) return;
#ifdef __x86_64__
  if (level_ >= VectorLevel::kAvx2) return scan_blocks(bytes, indexes);
#endif
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    confirm_candidate(bytes, offset, indexes);
  }
}

#ifdef __x86_64__
[[gnu::target("avx2,tune=haswell")]] void LiteralScanner::scan_blocks(
    std::string_view bytes, std::vector<std::uint32_t>& indexes) const {
  constexpr std::size_t kBlockBytes = AnchorTest::kStride + kAnchoredBytes - 1;
  const AnchorTest test{filters_.data(), hash_shift_};
  // A short literal may end `bytes`, so the last blocks read a padded copy.
  const std::size_t tail_offset = bytes.size() - std::min(bytes.size(), kBlockBytes);
  std::array<char, 2 * kBlockBytes> tail{};
  bytes.copy(tail.data(), kBlockBytes, tail_offset);
  // The entries of these offsets are loading while the scan continues.
  std::array<std::size_t, 2 * AnchorTest::kStride> candidates;
  std::size_t candidate_count = 0;
  const auto confirm_candidates = [&] {
    for (const std::size_t offset :
         std::span(candidates).first(std::exchange(candidate_count, 0))) {
      confirm_candidate(bytes, offset, indexes);
    }
  };
  for (std::size_t offset = 0; offset + kHashedBytes <= bytes.size();
       offset += AnchorTest::kStride) {
    const char* block = offset < tail_offset ? &bytes[offset] : &tail[offset - tail_offset];
    for (std::uint64_t mask = test.test_block(block); mask != 0; mask &= mask - 1) [[unlikely]] {
      const std::size_t bucket = hash_trigram(block + std::countr_zero(mask)) >> hash_shift_;
      __builtin_prefetch(&entries_[entry_offsets_[bucket]]);
      candidates[candidate_count++] = offset + std::countr_zero(mask);
    }
    if (candidate_count > AnchorTest::kStride) [[unlikely]] {
      confirm_candidates();
    }
  }
  confirm_candidates();
}
#endif

[[gnu::noinline]] void LiteralScanner::confirm_candidate(
    std::string_view bytes, std::size_t offset, std::vector<std::uint32_t>& indexes) const {
  if (offset + kHashedBytes > bytes.size()) return;
  const std::size_t bucket = hash_trigram(&bytes[offset]) >> hash_shift_;
  for (std::uint32_t index = entry_offsets_[bucket]; index < entry_offsets_[bucket + 1]; ++index) {
    const Entry& entry = entries_[index];
    const std::size_t begin = offset - entry.anchor_offset;
    if (offset >= entry.anchor_offset && begin + entry.size <= bytes.size() &&
        equals_literal_bytes({&bytes[begin], entry.size}, entry.bytes.data(), entry.ignores_case)) {
      indexes.push_back(entry.index);
    }
  }
}

}  // namespace chainkeeper::ids
