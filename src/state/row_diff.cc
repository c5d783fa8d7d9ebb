#include "state/row_diff.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>

#include "chainkeeper/detail/raw_table.h"

namespace chainkeeper {
namespace {

std::uint32_t copy_changed_scalars(ByteView row, const std::uint8_t* original,
                                   std::uint8_t* output) {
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

void store_changed_scalars(std::uint8_t* row, std::uint32_t mask, const std::uint8_t* words) {
  for (; mask != 0; mask &= mask - 1, words += detail::kWordBytes)
    std::memcpy(row + std::countr_zero(mask) * detail::kWordBytes, words, detail::kWordBytes);
}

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

// The last vector overlaps its predecessor.
[[gnu::target("avx2,bmi2,tune=haswell")]] std::uint32_t copy_changed_with_avx2(
    ByteView row, const std::uint8_t* original, std::uint8_t* output) {
  if (row.size() < sizeof(__m256i)) return copy_changed_scalars(row, original, output);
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

// Each store is within one cache line, and only the lines from the first to the last change count.
[[gnu::target("avx512f,bmi,bmi2")]] void store_changed_with_avx512(std::uint8_t* row,
                                                                   std::uint32_t mask,
                                                                   const std::uint8_t* words) {
  const unsigned first_index = std::countr_zero(mask);
  const std::uintptr_t first =
      reinterpret_cast<std::uintptr_t>(row) / detail::kWordBytes + first_index;
  std::uint64_t line_mask = std::uint64_t{mask} >> first_index << (first % 8);
  for (std::uintptr_t line = first / 8 * sizeof(__m512i); line_mask != 0;
       line += sizeof(__m512i), line_mask >>= 8U) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    _mm512_mask_store_epi64(reinterpret_cast<void*>(line), line_mask,
                            _mm512_maskz_expandloadu_epi64(line_mask, words));
    words += std::popcount(line_mask & 0xffU) * detail::kWordBytes;
  }
}
#endif

}  // namespace

std::vector<RowDiffFunctions> list_row_diff_functions() {
  std::vector<RowDiffFunctions> functions{{copy_changed_scalars, store_changed_scalars}};
#ifdef __x86_64__
  __builtin_cpu_init();  // This runs before main.
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2"))
    functions.push_back({copy_changed_with_avx2, store_changed_scalars});
  if (__builtin_cpu_supports("avx512f") && !getenv("NO512"))
    functions.push_back({copy_changed_with_avx2, store_changed_with_avx512});
#endif
  return functions;
}

}  // namespace chainkeeper
