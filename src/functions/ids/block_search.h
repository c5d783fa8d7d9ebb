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
// Calls `visit` for `offset` plus each bit index of `mask`, below `size`. Returns the candidate for
// which it returned false, or npos.
template <typename Visitor>
std::size_t visit_candidates(std::uint64_t mask, std::size_t offset, std::size_t size,
                             Visitor& visit) {
  for (; mask != 0; mask &= mask - 1) {
    const std::size_t candidate = offset + std::countr_zero(mask);
    if (candidate < size && !visit(candidate)) return candidate;
  }
  return std::string_view::npos;
}

// The tuning keeps the compiler from splitting unaligned loads.
//
// `test.test_block(block)` reads Test::kBlockBytes, and returns a mask of the candidates among the
// first Test::kStride offsets. Calls `visit(offset)` for each candidate in order. Returns the
// offset for which that returned false, or npos.
template <typename Test, typename Visitor>
[[gnu::target("avx2,tune=haswell"), gnu::always_inline]] inline std::size_t search_blocks(
    std::string_view bytes, const Test& test, Visitor visit) {
  std::array<char, 2 * Test::kBlockBytes> padded_tail{};
  const char* block = bytes.data();
  std::size_t readable_end = bytes.size();
  for (std::size_t offset = 0; offset < bytes.size();
       offset += Test::kStride, block += Test::kStride) {
    if (offset + Test::kBlockBytes > readable_end) {
      std::memcpy(padded_tail.data(), block, bytes.size() - offset);
      block = padded_tail.data();
      readable_end = offset + padded_tail.size();
    }
    const std::uint64_t mask = test.test_block(block);
    if (mask == 0) [[likely]]
      continue;
    const std::size_t end = visit_candidates(mask, offset, bytes.size(), visit);
    if (end != std::string_view::npos) return end;
  }
  return std::string_view::npos;
}

// Returns the 64 bytes at `offset`, with zeros for those beyond the end.
[[gnu::target("avx512vbmi"), gnu::always_inline]] inline __m512i load_wide_block(
    std::string_view bytes, std::size_t offset) {
  if (offset + sizeof(__m512i) <= bytes.size()) [[likely]] {
    return _mm512_loadu_si512(bytes.data() + offset);
  }
  offset = std::min(offset, bytes.size());
  return _mm512_maskz_loadu_epi8((std::uint64_t{1} << (bytes.size() - offset)) - 1,
                                 bytes.data() + offset);
}

// As search_blocks, with `test.test_block(bytes, offset)`, which uses load_wide_block.
template <typename Test, typename Visitor>
[[gnu::target("avx512vbmi"), gnu::always_inline]] inline std::size_t search_wide_blocks(
    std::string_view bytes, const Test& test, Visitor visit) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += Test::kStride) {
    const std::uint64_t mask = test.test_block(bytes, offset);
    if (mask == 0) [[likely]]
      continue;
    const std::size_t end = visit_candidates(mask, offset, bytes.size(), visit);
    if (end != std::string_view::npos) return end;
  }
  return std::string_view::npos;
}
#endif

}  // namespace chainkeeper::ids
