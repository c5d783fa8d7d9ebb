#include "text_filter.h"

#include <algorithm>

#include "block_search.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kRunBytes = kMinCutLiteralBytes;

#ifdef __x86_64__
constexpr auto kNibbleBits = static_cast<std::int64_t>(0x8040201008040201U);

constexpr std::size_t kMaskBytes = 64;  // Each has one bit of a mask.

using MaskVector [[gnu::vector_size(32)]] = std::uint64_t;

// Returns the masks of the offsets from which kRunBytes bits of `members` are set.
[[gnu::target("avx2,tune=haswell")]] MaskVector find_runs(MaskVector members) {
  for (std::size_t length = 1; length < kRunBytes; length *= 2) members &= members >> length;
  return members;
}

// `test.find_members(block)` returns the mask of the kMaskBytes at `block` that are in the
// alphabet.
template <typename Test>
[[gnu::target("avx2,tune=haswell"), gnu::always_inline]] inline bool has_literal_run(
    std::string_view bytes, const KeyIndex& prefixes, const Test& test) {
  constexpr int kMaxRunCount = 12;  // More runs indicate text.
  constexpr std::size_t kMaxPartBytes = 32 * kMaskBytes;
  constexpr std::size_t kLaneCount = sizeof(MaskVector) / sizeof(std::uint64_t);
  int run_count = 0;
  for (std::size_t begin = 0; begin + kRunBytes <= bytes.size();
       begin += kMaxPartBytes - kRunBytes + 1) {
    const std::string_view part = bytes.substr(begin, kMaxPartBytes);
    const std::size_t last_index = (part.size() - 1) / kMaskBytes;
    std::array<std::uint64_t, kMaxPartBytes / kMaskBytes + kLaneCount> members;
    std::array<char, kMaskBytes> padded_block{};
    const bool is_short = part.size() < kMaskBytes;
    if (is_short) part.copy(padded_block.end() - part.size(), part.size());
    members[last_index] =
        test.find_members(is_short ? padded_block.data() : part.end() - kMaskBytes) >>
        -part.size() % kMaskBytes;
    std::fill_n(&members[last_index + 1], kLaneCount, 0);
#pragma clang loop unroll(disable)
    for (std::size_t index = 0; index < last_index; ++index) {
      members[index] = test.find_members(&part[index * kMaskBytes]);
    }
    for (std::size_t index = 0; index <= last_index; index += kLaneCount) {
      // The second load, half a mask later, has the runs that continue in the next mask.
      const auto* masks = reinterpret_cast<const char*>(&members[index]);
      const MaskVector runs = find_runs(load_vector(masks)) | find_runs(load_vector(masks + 4))
                                                                  << 32U;
      if (_mm256_testz_si256(runs, runs) != 0) continue;
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
        for (std::uint64_t mask = runs[lane]; mask != 0; mask &= mask - 1) {
          const char* run = &part[(index + lane) * kMaskBytes + std::countr_zero(mask)];
          if (++run_count > kMaxRunCount || prefixes.may_contain(make_prefix_key(run))) return true;
        }
      }
    }
  }
  return false;
}

struct AlphabetTest {
  [[gnu::target("avx2,tune=haswell")]] std::uint64_t test_half(const char* half) const {
    const __m256i input = load_vector(half);
    const __m256i high_nibble_bits = _mm256_shuffle_epi8(
        _mm256_set1_epi64x(kNibbleBits), _mm256_srli_epi16(input, 4) & _mm256_set1_epi8(7));
    // The shuffle returns 0 for a byte that is not ASCII.
    const __m256i members = _mm256_shuffle_epi8(alphabet, input) & high_nibble_bits;
    return static_cast<std::uint32_t>(
        _mm256_movemask_epi8(_mm256_cmpeq_epi8(members, high_nibble_bits)));
  }

  [[gnu::target("avx2,tune=haswell")]] std::uint64_t find_members(const char* block) const {
    return test_half(block) | test_half(block + 32) << 32U;
  }

  __m256i alphabet;
};

struct WideAlphabetTest {
  [[gnu::target("avx512vbmi")]] std::uint64_t find_members(const char* block) const {
    const __m512i input = _mm512_loadu_si512(block);
    const __m512i members = _mm512_permutex2var_epi8(_mm512_load_si512(alphabet), input,
                                                     _mm512_load_si512(alphabet + 64));
    return _mm512_movepi8_mask(members & ~input);
  }

  const std::uint8_t* alphabet;
};
#endif

}  // namespace

bool TextFilter::accepts_literal(const Literal& literal) {
  return literal.bytes.size() >= kRunBytes && !is_run(literal.bytes) &&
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
  const AlphabetTest test{_mm256_broadcastsi128_si256(
      _mm_loadu_si128(reinterpret_cast<const __m128i*>(alphabet_.data())))};
  return has_literal_run(bytes, prefixes, test);
}

[[gnu::target("avx512vbmi")]] bool TextFilter::test_wide_blocks(std::string_view bytes,
                                                                const KeyIndex& prefixes) const {
  return has_literal_run(bytes, prefixes, WideAlphabetTest{wide_alphabet_.data()});
}
#endif

}  // namespace chainkeeper::ids
