#include "state/row_diff.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>

#include "state/delta.h"

namespace chainkeeper {
namespace {

// `Diff::copy_changed_words(row, row_byte_count, original, output)` copies the words of `row` that
// differ from those of `original` to `output`, and returns their mask. It ignores kOpenedFlag.
template <typename Diff>
[[gnu::always_inline]] inline std::uint8_t* write_changes_with(
    RowStore& rows, std::size_t row_byte_count, std::span<const std::uint32_t> opened_slots,
    const std::uint8_t* originals, std::uint8_t* output) {
  static constexpr std::array<std::uint8_t, detail::kMaxRowBytes> kFreeRow{};
  const std::size_t header_byte_count = count_change_header_bytes(row_byte_count);
  for (const std::uint32_t entry : opened_slots) {
    const std::uint32_t slot = entry & ~kFreeSlotFlag;
    const bool had_row = entry == slot;
    std::uint8_t* row = rows.get_mutable_row(slot, row_byte_count);
    const std::uint64_t header = load_unaligned<std::uint64_t>(row) & ~detail::kOpenedFlag;
    if ((header & detail::kUsedFlag) != 0) {
      const std::uint32_t mask = Diff::copy_changed_words(
          row, row_byte_count, had_row ? originals : kFreeRow.data(), output + header_byte_count);
      store_change_header(output, header_byte_count, slot, mask);
      output += (mask != 0 ? header_byte_count : 0) + std::popcount(mask) * detail::kWordBytes;
    } else if (had_row || (slot != 0 && slot % RowStore::kPageRowCount == 0)) {
      store_change_header(output, header_byte_count, slot, /*word_mask=*/0);
      output += header_byte_count;
    }
    // A store before the comparison would stall its wider load.
    store_unaligned(row, header);
    originals += had_row ? row_byte_count : 0;
  }
  return output;
}

struct ScalarDiff {
  [[gnu::always_inline]] static std::uint32_t copy_changed_words(const std::uint8_t* row,
                                                                 std::size_t row_byte_count,
                                                                 const std::uint8_t* original,
                                                                 std::uint8_t* output) {
    std::uint32_t mask = 0;
    for (std::size_t offset = 0; offset < row_byte_count; offset += detail::kWordBytes) {
      const std::uint64_t word =
          load_unaligned<std::uint64_t>(row + offset) & ~(offset == 0 ? detail::kOpenedFlag : 0);
      const bool has_changed = word != load_unaligned<std::uint64_t>(original + offset);
      store_unaligned(output, word);
      output += has_changed ? detail::kWordBytes : 0;
      mask |= static_cast<std::uint32_t>(has_changed) << (offset / detail::kWordBytes);
    }
    return mask;
  }
};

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

template <std::size_t kRowBytes>
struct VectorDiff {
  [[gnu::target("avx2,bmi2,tune=haswell"), gnu::flatten]] static std::uint8_t* run(
      RowStore& rows, std::span<const std::uint32_t> opened_slots, const std::uint8_t* originals,
      std::uint8_t* output) {
    using Diff = std::conditional_t < kRowBytes<sizeof(__m256i), ScalarDiff, VectorDiff>;
    return write_changes_with<Diff>(rows, kRowBytes, opened_slots, originals, output);
  }

  // The last vector overlaps its predecessor.
  [[gnu::target("avx2,bmi2,tune=haswell")]] static std::uint32_t copy_changed_words(
      const std::uint8_t* row, std::size_t /*row_byte_count*/, const std::uint8_t* original,
      std::uint8_t* output) {
    std::uint32_t mask = 0;
#pragma clang loop unroll(full)
    for (std::size_t begin = 0; begin < kRowBytes; begin += sizeof(__m256i)) {
      const std::size_t offset = std::min(begin, kRowBytes - sizeof(__m256i));
      __m256i words = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(row + offset));
      if (offset == 0) words &= _mm256_setr_epi64x(~detail::kOpenedFlag, -1, -1, -1);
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
    }
    return mask;
  }
};
#endif

}  // namespace

std::uint8_t* write_row_changes(RowStore& rows, std::span<const std::uint32_t> opened_slots,
                                const std::uint8_t* originals, std::uint8_t* output) {
  const std::size_t row_byte_count = rows.get_row_byte_count();
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2"))
    return select_by_row_size<VectorDiff>(row_byte_count)(rows, opened_slots, originals, output);
#endif
  return write_changes_with<ScalarDiff>(rows, row_byte_count, opened_slots, originals, output);
}

}  // namespace chainkeeper
