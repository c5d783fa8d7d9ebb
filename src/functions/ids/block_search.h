// Runs a vector test over a buffer of any size.
#pragma once

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace chainkeeper::ids {

#ifdef __x86_64__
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
    for (std::uint64_t mask = test.test_block(block); mask != 0; mask &= mask - 1) [[unlikely]] {
      const std::size_t candidate = offset + std::countr_zero(mask);
      if (candidate < bytes.size() && !visit(candidate)) return candidate;
    }
  }
  return std::string_view::npos;
}
#endif

}  // namespace chainkeeper::ids
