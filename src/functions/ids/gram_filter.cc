#include "gram_filter.h"

#include <algorithm>
#include <array>
#include <bit>

#include "chainkeeper/bytes.h"

namespace chainkeeper::ids {
namespace {

constexpr int kBitsPerGram = 4;
constexpr std::size_t kMinWordCount = 2048;
constexpr std::size_t kWordsPerLiteral = 8;

// Looking up a gram's bits is faster than computing them.
constexpr std::array<std::uint32_t, 256> kBitPatterns = [] {
  std::array<std::uint32_t, 256> patterns{};
  std::uint64_t state = 0;
  for (std::uint32_t& pattern : patterns) {
    while (std::popcount(pattern) < kBitsPerGram) pattern |= 1U << (mix_hash(0, ++state) % 32);
  }
  return patterns;
}();

// Ignores the bit that distinguishes upper from lower case.
std::uint64_t hash_gram(const std::uint8_t* gram) {
  return (load_unaligned<std::uint32_t>(gram) | 0x20202020U) * 0x9e3779b97f4a7c15U;
}

std::uint32_t get_bit_pattern(std::uint64_t hash) { return kBitPatterns[hash >> 56U]; }

std::size_t get_word_index(std::uint64_t hash, std::size_t word_count) {
  return (hash >> 32U) & (word_count - 1);
}

}  // namespace

GramFilter::GramFilter(const std::vector<Literal>& literals)
    : words_(std::bit_ceil(std::max(kMinWordCount, literals.size() * kWordsPerLiteral)), ~0U) {
  for (const Literal& literal : literals) {
    for (std::size_t offset = 0; offset < kStride; ++offset) {
      const std::uint64_t hash = hash_gram(&get_text_bytes(literal.bytes)[offset]);
      words_[get_word_index(hash, words_.size())] &= ~get_bit_pattern(hash);
    }
  }
}

std::size_t GramFilter::find_candidate(std::string_view bytes, std::size_t offset) const {
  const auto may_have_gram = [&](std::size_t gram_offset) {
    const std::uint64_t hash = hash_gram(&get_text_bytes(bytes)[gram_offset]);
    return (words_[get_word_index(hash, words_.size())] & get_bit_pattern(hash)) == 0;
  };
  // Tests the bound once for several grams.
  constexpr std::size_t kBlockBytes = 8 * kStride;
  for (; offset + kBlockBytes <= bytes.size(); offset += kBlockBytes) {
#pragma GCC unroll 8
    for (std::size_t step = 0; step < kBlockBytes; step += kStride) {
      if (may_have_gram(offset + step)) [[unlikely]] return offset + step;
    }
  }
  for (; offset + sizeof(std::uint32_t) <= bytes.size(); offset += kStride) {
    if (may_have_gram(offset)) return offset;
  }
  return std::string_view::npos;
}

}  // namespace chainkeeper::ids
