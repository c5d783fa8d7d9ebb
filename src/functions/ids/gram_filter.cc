#include "gram_filter.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <bit>

#include "chainkeeper/bytes.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMinWordCount = 2048;
constexpr std::size_t kWordsPerLiteral = 8;
constexpr std::size_t kGramBytes = sizeof(std::uint32_t);

constexpr std::uint32_t kCaseBits = 0x20202020;  // Distinguish upper from lower case.
constexpr std::uint32_t kIndexMultiplier = 0x9e3779b1;
constexpr std::uint32_t kPatternMultiplier = 0x2c1b3c6d;

// The AVX2 search tests 8 grams at once.
constexpr std::size_t kBlockStride = 8 * GramFilter::kStride;
constexpr std::size_t kBlockBytes = kBlockStride - GramFilter::kStride + kGramBytes;

std::uint32_t load_gram(std::string_view bytes, std::size_t offset) {
  return load_unaligned<std::uint32_t>(get_text_bytes(bytes).data() + offset) | kCaseBits;
}

std::uint32_t hash_prefix(std::string_view bytes, std::size_t offset) {
  return mix_hash(load_gram(bytes, offset),
                  std::uint64_t{load_gram(bytes, offset + kGramBytes)} << 32U);
}

// One bit in each byte, selected by the top 3 bits of the same byte of a hash.
std::uint32_t get_bit_pattern(std::uint32_t key) {
  const std::uint32_t hash = key * kPatternMultiplier;
  return (0x1U << ((hash >> 5U) & 7U)) | (0x100U << ((hash >> 13U) & 7U)) |
         (0x10000U << ((hash >> 21U) & 7U)) | (0x1000000U << (hash >> 29U));
}

#ifdef __x86_64__
// Returns GramFilter::may_contain of each of the 8 grams in the kBlockBytes at `block`, as a mask.
[[gnu::target("avx2,tune=haswell")]] unsigned test_block(const char* block,
                                                         const std::uint32_t* words,
                                                         int index_shift) {
  // A shuffle cannot cross a 16-byte lane, so the grams come from two overlapping loads.
  const __m256i front = _mm256_shuffle_epi8(
      _mm256_loadu_si256(reinterpret_cast<const __m256i*>(block)),
      _mm256_setr_epi32(0x03020100, 0x08070605, 0x0d0c0b0a, -1, 0x07060504, 0x0c0b0a09, -1, -1));
  const __m256i back = _mm256_shuffle_epi8(
      _mm256_loadu_si256(reinterpret_cast<const __m256i*>(block + kBlockBytes - sizeof(__m256i))),
      _mm256_setr_epi32(-1, -1, -1, 0x0b0a0908, -1, -1, 0x0a090807, 0x0f0e0d0c));
  const __m256i grams = front | back | _mm256_set1_epi32(kCaseBits);
  const __m256i indexes = _mm256_srlv_epi32(
      _mm256_mullo_epi32(grams, _mm256_set1_epi32(static_cast<int>(kIndexMultiplier))),
      _mm256_set1_epi32(index_shift));
  const __m256i hashes = _mm256_mullo_epi32(grams, _mm256_set1_epi32(kPatternMultiplier));
  const __m256i patterns =
      _mm256_shuffle_epi8(_mm256_set1_epi64x(static_cast<std::int64_t>(0x8040201008040201U)),
                          _mm256_srli_epi32(hashes, 5) & _mm256_set1_epi8(7));
  const __m256i found =
      _mm256_i32gather_epi32(reinterpret_cast<const int*>(words), indexes, sizeof(*words));
  return _mm256_movemask_ps(
      _mm256_castsi256_ps(_mm256_cmpeq_epi32(found & patterns, _mm256_setzero_si256())));
}
#endif

}  // namespace

GramFilter::GramFilter(const std::vector<Literal>& literals)
    : words_(std::bit_ceil(std::max(kMinWordCount, literals.size() * kWordsPerLiteral)), ~0U),
      index_shift_(32 - std::countr_zero(words_.size())) {
  const auto insert = [&](std::uint32_t key) {
    words_[(key * kIndexMultiplier) >> index_shift_] &= ~get_bit_pattern(key);
  };
  for (const Literal& literal : literals) {
    insert(hash_prefix(literal.bytes, 0));
    for (std::size_t offset = 0; offset < kStride; ++offset)
      insert(load_gram(literal.bytes, offset));
  }
}

std::size_t GramFilter::find_candidate(std::string_view bytes, std::size_t offset) const {
#ifdef __x86_64__
  if (offset + kBlockBytes <= bytes.size() && __builtin_cpu_supports("avx2")) {
    return find_candidate_with_avx2(bytes, offset);
  }
#endif
  for (; offset + kGramBytes <= bytes.size(); offset += kStride) {
    if (may_contain(load_gram(bytes, offset)) && may_have_prefix(bytes, offset)) return offset;
  }
  return std::string_view::npos;
}

#ifdef __x86_64__
// Requires kBlockBytes at `offset`. The last block overlaps its predecessor.
[[gnu::target("avx2,tune=haswell")]] std::size_t GramFilter::find_candidate_with_avx2(
    std::string_view bytes, std::size_t offset) const {
  const std::uint32_t* const words = words_.data();
  const int index_shift = index_shift_;
  const std::size_t last_offset =
      offset + (bytes.size() - kBlockBytes - offset) / kStride * kStride;
  for (;; offset = std::min(offset + kBlockStride, last_offset)) {
    for (unsigned mask = test_block(bytes.data() + offset, words, index_shift); mask != 0;
         mask &= mask - 1) [[unlikely]] {
      const std::size_t gram_offset = offset + std::countr_zero(mask) * kStride;
      if (may_have_prefix(bytes, gram_offset)) return gram_offset;
    }
    if (offset == last_offset) return std::string_view::npos;
  }
}
#endif

bool GramFilter::may_contain(std::uint32_t key) const {
  return (words_[(key * kIndexMultiplier) >> index_shift_] & get_bit_pattern(key)) == 0;
}

bool GramFilter::may_start_literal(std::string_view bytes, std::size_t offset) const {
  return may_contain(hash_prefix(bytes, offset));
}

// Tests the first 8 bytes of each literal that could include the gram at `gram_offset`.
[[gnu::noinline]] bool GramFilter::may_have_prefix(std::string_view bytes,
                                                   std::size_t gram_offset) const {
  for (std::size_t start = gram_offset - std::min(gram_offset, kStride - 1);
       start <= gram_offset && start + kMinLiteralBytes <= bytes.size(); ++start) {
    if (may_start_literal(bytes, start)) return true;
  }
  return false;
}

}  // namespace chainkeeper::ids
