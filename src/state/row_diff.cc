#include "state/row_diff.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <array>
#include <bit>

#include "chainkeeper/detail/raw_table.h"

namespace chainkeeper {
namespace {

#ifdef __x86_64__
// By a mask of four words: the permutation of their halves that moves those words to the front.
alignas(__m256i) constexpr auto kWordPermutations = [] {
  std::array<std::array<std::uint32_t, 8>, 16> permutations{};
  for (std::uint32_t mask = 0; mask < permutations.size(); ++mask) {
    for (std::uint32_t half = 0, count = 0; half < 8; ++half) {
      if ((mask >> (half / 2) & 1U) != 0) permutations[mask][count++] = half;
    }
  }
  return permutations;
}();

// Requires at least one vector. The last one overlaps its predecessor.
[[gnu::target("avx2,bmi2,tune=haswell")]] std::uint32_t copy_changed_vectors(
    ByteView row, const std::uint8_t* original, std::uint8_t* output) {
  const std::size_t last_offset = row.size() - sizeof(__m256i);
  std::uint32_t mask = 0;
  for (std::size_t offset = 0;; offset = std::min(offset + sizeof(__m256i), last_offset)) {
    const __m256i words = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&row[offset]));
    const __m256i old_words =
        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(original + offset));
    const std::uint32_t changed = _mm256_movemask_pd(_mm256_castsi256_pd(words != old_words));
    const std::uint32_t first_index = offset / detail::kWordBytes;
    const auto* permutation = reinterpret_cast<const __m256i*>(&kWordPermutations[changed]);
    _mm256_storeu_si256(
        reinterpret_cast<__m256i*>(output + std::popcount(_bzhi_u32(mask, first_index)) *
                                                detail::kWordBytes),
        _mm256_permutevar8x32_epi32(words, *permutation));
    mask |= changed << first_index;
    if (offset == last_offset) return mask;
  }
}
#endif

}  // namespace

std::uint32_t copy_changed_words(ByteView row, const std::uint8_t* original, std::uint8_t* output) {
#ifdef __x86_64__
  if (row.size() >= sizeof(__m256i) && __builtin_cpu_supports("avx2") &&
      __builtin_cpu_supports("bmi2")) {
    return copy_changed_vectors(row, original, output);
  }
#endif
  std::uint32_t mask = 0;
  for (std::size_t offset = 0; offset < row.size(); offset += detail::kWordBytes) {
    const auto word = load_unaligned<std::uint64_t>(&row[offset]);
    const bool has_changed = word != load_unaligned<std::uint64_t>(original + offset);
    store_unaligned(output, word);
    output += has_changed ? detail::kWordBytes : 0;
    mask |= static_cast<std::uint32_t>(has_changed) << (offset / detail::kWordBytes);
  }
  return mask;
}

}  // namespace chainkeeper
