#include "text_filter.h"

#include <algorithm>

#include "block_search.h"
#include "literal_scanner.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kRunBytes = kMinCutLiteralBytes;

#ifdef __x86_64__
constexpr auto kNibbleBits = static_cast<std::int64_t>(0x8040201008040201U);

// Returns the mask of the offsets at which kRunBytes bits of `members` are set.
std::uint64_t find_runs(std::uint64_t members) {
  for (std::size_t length = 1; length < kRunBytes; length *= 2) members &= members >> length;
  return members;
}

// Returns a visitor that stops at a run that may be a literal.
auto make_run_visitor(std::string_view bytes, const KeyIndex& prefixes) {
  // More runs than this indicate text.
  constexpr int kMaxRunCount = 12;
  return [bytes, &prefixes, run_count = 0](std::size_t offset) mutable {
    return ++run_count <= kMaxRunCount && !prefixes.may_contain(make_prefix_key(&bytes[offset]));
  };
}

struct RunTest {
  static constexpr std::size_t kStride = 64 - kRunBytes + 1;

  // Returns the mask of the 32 bytes at `bytes` that are outside the alphabet.
  [[gnu::target("avx2,tune=haswell")]] std::uint64_t find_other_bytes(const char* bytes) const {
    const __m256i input = load_vector(bytes);
    const __m256i high_nibble_bits = _mm256_shuffle_epi8(
        _mm256_set1_epi64x(kNibbleBits), _mm256_srli_epi16(input, 4) & _mm256_set1_epi8(7));
    // The shuffle returns 0 for a byte that is not ASCII.
    const __m256i members = _mm256_shuffle_epi8(alphabet, input) & high_nibble_bits;
    return static_cast<std::uint32_t>(
        _mm256_movemask_epi8(_mm256_cmpeq_epi8(members, _mm256_setzero_si256())));
  }

  [[gnu::target("avx2,tune=haswell")]] std::uint64_t test_block(const char* block) const {
    return find_runs(~(find_other_bytes(block) | find_other_bytes(block + 32) << 32U));
  }

  __m256i alphabet;
  std::size_t span_byte_count = kRunBytes;
};

struct WideRunTest {
  static constexpr std::size_t kStride = RunTest::kStride;

  [[gnu::target("avx512vbmi")]] std::uint64_t test_block(const char* block) const {
    const __m512i input = _mm512_loadu_si512(block);
    const __m512i members = _mm512_permutex2var_epi8(_mm512_load_si512(alphabet), input,
                                                     _mm512_load_si512(alphabet + 64));
    return find_runs(_mm512_movepi8_mask(members & ~input));
  }

  const std::uint8_t* alphabet;
  std::size_t span_byte_count = kRunBytes;
};
#endif

}  // namespace

bool TextFilter::accepts_literal(const Literal& literal) {
  return literal.bytes.size() >= kRunBytes && LiteralScanner::is_database_literal(literal) &&
         std::all_of(literal.bytes.begin(), literal.bytes.begin() + kRunBytes,
                     [](std::uint8_t byte) { return byte < 0x80; });
}

TextFilter::TextFilter(const std::vector<Literal>& literals, VectorLevel level) : level_(level) {
  const auto add_byte = [&](std::uint8_t byte) {
    alphabet_[byte % 16] |= 1U << (byte / 16U);
    wide_alphabet_[byte] = 0x80;
  };
  for (const Literal& literal : literals) {
    if (!accepts_literal(literal)) continue;
    for (const char byte : literal.bytes.substr(0, kRunBytes)) {
      add_byte(byte);
      if (literal.ignores_case) add_byte(to_upper(byte));
    }
  }
}

bool TextFilter::may_have_literal(std::string_view bytes, const KeyIndex& prefixes) const {
#ifdef __x86_64__
  if (level_ == VectorLevel::kAvx512Vbmi) return test_wide_blocks(bytes, prefixes);
  if (level_ == VectorLevel::kAvx2) return test_blocks(bytes, prefixes);
#endif
  return true;
}

#ifdef __x86_64__
[[gnu::target("avx2,tune=haswell")]] bool TextFilter::test_blocks(std::string_view bytes,
                                                                  const KeyIndex& prefixes) const {
  const RunTest test{_mm256_broadcastsi128_si256(
      _mm_loadu_si128(reinterpret_cast<const __m128i*>(alphabet_.data())))};
  return search_blocks(bytes, test, make_run_visitor(bytes, prefixes)) != std::string_view::npos;
}

[[gnu::target("avx512vbmi")]] bool TextFilter::test_wide_blocks(std::string_view bytes,
                                                                const KeyIndex& prefixes) const {
  return search_blocks(bytes, WideRunTest{wide_alphabet_.data()},
                       make_run_visitor(bytes, prefixes)) != std::string_view::npos;
}
#endif

}  // namespace chainkeeper::ids
