#include "literal_search.h"

#include "block_search.h"

namespace chainkeeper::ids {
namespace {

#ifdef __x86_64__
// In text the first byte alone is frequent, so three bytes of the literal are tested.
struct ThreeByteTest {
  static constexpr std::size_t kStride = 64;

  [[gnu::target("avx2,tune=haswell")]] explicit ThreeByteTest(const Literal& literal)
      : span_byte_count(std::min(literal.bytes.size(), kStride)),
        case_bit(_mm256_set1_epi8(literal.ignores_case ? 0x20 : 0)),
        first(_mm256_set1_epi8(literal.bytes[0]) | case_bit),
        middle(_mm256_set1_epi8(literal.bytes[span_byte_count / 2]) | case_bit),
        last(_mm256_set1_epi8(literal.bytes[span_byte_count - 1]) | case_bit) {}

  [[gnu::target("avx2,tune=haswell")]] std::uint64_t test_half(const char* half) const {
    return static_cast<std::uint32_t>(_mm256_movemask_epi8(
        _mm256_cmpeq_epi8(load_vector(half) | case_bit, first) &
        _mm256_cmpeq_epi8(load_vector(half + span_byte_count / 2) | case_bit, middle) &
        _mm256_cmpeq_epi8(load_vector(half + span_byte_count - 1) | case_bit, last)));
  }

  [[gnu::target("avx2,tune=haswell")]] std::uint64_t test_block(const char* block) const {
    return test_half(block) | test_half(block + 32) << 32U;
  }

  std::size_t span_byte_count;
  __m256i case_bit;
  __m256i first;
  __m256i middle;
  __m256i last;
};

[[gnu::target("avx2,tune=haswell")]] std::size_t find_in_blocks(std::string_view text,
                                                                const Literal& literal) {
  return search_blocks(text, ThreeByteTest{literal}, [&](std::size_t offset) {
    return !starts_with_literal({text.data() + offset, text.size() - offset}, literal);
  });
}
#endif

}  // namespace

std::size_t find_literal(std::string_view text, const Literal& literal,
                         [[maybe_unused]] VectorLevel level) {
#ifdef __x86_64__
  // Many searches have a fixed position.
  if (text.size() > literal.bytes.size() && level != VectorLevel::kNone)
    return find_in_blocks(text, literal);
#endif
  for (std::size_t offset = 0; offset + literal.bytes.size() <= text.size(); ++offset) {
    if (starts_with_literal(text.substr(offset), literal)) return offset;
  }
  return std::string_view::npos;
}

}  // namespace chainkeeper::ids
