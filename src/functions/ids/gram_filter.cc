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
template <typename Gram>
std::uint64_t hash_gram(std::string_view bytes, std::size_t offset) {
  const Gram gram = load_unaligned<Gram>(get_text_bytes(bytes).data() + offset) |
                    static_cast<Gram>(0x2020202020202020U);
  return (gram ^ (std::uint64_t{gram} >> 32U)) * 0x9e3779b97f4a7c15U;
}

std::uint32_t get_bit_pattern(std::uint64_t hash) { return kBitPatterns[hash >> 56U]; }

}  // namespace

GramFilter::GramFilter(const std::vector<Literal>& literals)
    : words_(std::bit_ceil(std::max(kMinWordCount, literals.size() * kWordsPerLiteral)), ~0U) {
  const auto insert = [&](std::uint64_t hash) {
    words_[get_word_index(hash)] &= ~get_bit_pattern(hash);
  };
  for (const Literal& literal : literals) {
    insert(hash_gram<std::uint64_t>(literal.bytes, 0));
    for (std::size_t offset = 0; offset < kStride; ++offset)
      insert(hash_gram<std::uint32_t>(literal.bytes, offset));
  }
}

std::size_t GramFilter::find_candidate(std::string_view bytes, std::size_t offset) const {
  const auto is_candidate = [&](std::size_t gram_offset) {
    if (!may_contain(hash_gram<std::uint32_t>(bytes, gram_offset))) [[likely]]
      return false;
    return may_have_prefix(bytes, gram_offset);
  };
  // Tests the bound once for several grams.
  constexpr std::size_t kBlockBytes = 8 * kStride;
  for (; offset + kBlockBytes <= bytes.size(); offset += kBlockBytes) {
#pragma GCC unroll 8
    for (std::size_t step = 0; step < kBlockBytes; step += kStride) {
      if (is_candidate(offset + step)) return offset + step;
    }
  }
  for (; offset + sizeof(std::uint32_t) <= bytes.size(); offset += kStride) {
    if (is_candidate(offset)) return offset;
  }
  return std::string_view::npos;
}

bool GramFilter::may_contain(std::uint64_t hash) const {
  return (words_[get_word_index(hash)] & get_bit_pattern(hash)) == 0;
}

// Tests the first 8 bytes of each literal that could include the gram at `gram_offset`.
[[gnu::noinline]] bool GramFilter::may_have_prefix(std::string_view bytes,
                                                   std::size_t gram_offset) const {
  for (std::size_t start = gram_offset - std::min(gram_offset, kStride - 1);
       start <= gram_offset && start + kMinLiteralBytes <= bytes.size(); ++start) {
    if (may_contain(hash_gram<std::uint64_t>(bytes, start))) return true;
  }
  return false;
}

}  // namespace chainkeeper::ids
