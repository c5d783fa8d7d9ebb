#include "text_filter.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>

#include "block_search.h"
#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kRunBytes = GramFilter::kMinLiteralBytes;

#ifdef __x86_64__
// More runs than this indicate text, for which the GramFilter's own search is faster.
constexpr int kMaxRunCount = 12;

struct RunTest {
  static constexpr std::size_t kBlockBytes = 64;
  static constexpr std::size_t kStride = kBlockBytes - kRunBytes + 1;

  // Returns the mask of the 32 bytes at `bytes` that are outside the alphabet.
  [[gnu::target("avx2,tune=haswell")]] std::uint64_t find_other_bytes(const char* bytes) const {
    const __m256i input = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(bytes));
    const __m256i high_nibble_bits =
        _mm256_shuffle_epi8(_mm256_set1_epi64x(static_cast<std::int64_t>(0x8040201008040201U)),
                            _mm256_srli_epi16(input, 4) & _mm256_set1_epi8(7));
    // The shuffle returns 0 for a byte that is not ASCII.
    const __m256i members = _mm256_shuffle_epi8(alphabet, input) & high_nibble_bits;
    return static_cast<std::uint32_t>(
        _mm256_movemask_epi8(_mm256_cmpeq_epi8(members, _mm256_setzero_si256())));
  }

  [[gnu::target("avx2,tune=haswell")]] std::uint64_t test_block(const char* block) const {
    std::uint64_t runs = ~(find_other_bytes(block) | find_other_bytes(block + 32) << 32U);
    for (std::size_t length = 1; length < kRunBytes; length *= 2) runs &= runs >> length;
    return runs;
  }

  __m256i alphabet;
};
#endif

}  // namespace

bool TextFilter::accepts_literal(const Literal& literal) {
  return literal.bytes.size() >= kRunBytes &&
         std::all_of(literal.bytes.begin(), literal.bytes.begin() + kRunBytes,
                     [](std::uint8_t byte) { return byte < 0x80; });
}

TextFilter::TextFilter(const std::vector<Literal>& literals) {
  const auto add_byte = [&](std::uint8_t byte) { alphabet_[byte % 16] |= 1U << (byte / 16U); };
  for (const Literal& literal : literals) {
    for (const char byte : literal.bytes.substr(0, kRunBytes)) {
      add_byte(byte);
      if (literal.ignores_case) add_byte(to_upper(byte));
    }
  }
}

std::size_t TextFilter::skip_bytes(std::string_view bytes, const GramFilter& grams) const {
#ifdef __x86_64__
  if (can_search_blocks()) return skip_blocks(bytes, grams);
#endif
  return 0;
}

#ifdef __x86_64__
[[gnu::target("avx2,tune=haswell")]] std::size_t TextFilter::skip_blocks(
    std::string_view bytes, const GramFilter& grams) const {
  const RunTest test{_mm256_broadcastsi128_si256(
      _mm_loadu_si128(reinterpret_cast<const __m128i*>(alphabet_.data())))};
  int run_count = 0;
  return search_blocks(bytes, test, [&](std::size_t offset) {
    return offset + kRunBytes > bytes.size() ||
           (++run_count <= kMaxRunCount && !grams.may_start_literal(bytes, offset));
  });
}
#endif

}  // namespace chainkeeper::ids
