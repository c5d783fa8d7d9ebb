// Runs a vector test over a buffer of any size.
#pragma once

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace chainkeeper::ids {

#ifdef __x86_64__
// The tuning keeps the compiler from splitting unaligned loads.
[[gnu::target("avx2,tune=haswell")]] inline __m256i load_vector(const char* bytes) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(bytes));
}

// `test.test_block(block)` returns a mask of the candidates among the first Test::kStride offsets,
// and reads `test.span_byte_count` bytes from each of them, at most 128 in all. Calls
// `visit(offset)` in order for each candidate whose span is within `bytes`. Returns the offset for
// which that returned false, or npos.
template <typename Test, typename Visitor>
[[gnu::target("avx2,tune=haswell"), gnu::always_inline]] inline std::size_t search_blocks(
    std::string_view bytes, const Test& test, Visitor visit) {
  if (bytes.size() < test.span_byte_count) return std::string_view::npos;
  const std::size_t offset_count = bytes.size() - test.span_byte_count + 1;
  const char* data = bytes.data();
  std::array<char, 128> padded_bytes;
  if (offset_count < Test::kStride) {
    padded_bytes = {};
    data = static_cast<const char*>(std::memcpy(padded_bytes.data(), data, bytes.size()));
  }
  // The last block overlaps the one before it, which is cheaper than padding it.
  const std::size_t last_block_offset = std::max(offset_count, Test::kStride) - Test::kStride;
  std::size_t min_candidate = 0;
  for (std::size_t offset = 0;; offset = std::min(offset + Test::kStride, last_block_offset)) {
    for (std::uint64_t mask = test.test_block(data + offset); mask != 0; mask &= mask - 1)
        [[unlikely]] {
      const std::size_t candidate = offset + std::countr_zero(mask);
      if (candidate < min_candidate || candidate >= offset_count) continue;
      if (!visit(candidate)) return candidate;
      min_candidate = candidate + 1;
    }
    if (offset == last_block_offset) return std::string_view::npos;
  }
}
#endif

}  // namespace chainkeeper::ids
