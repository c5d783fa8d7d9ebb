#pragma once

#include <cstdint>
#include <vector>

#include "bench/workload.h"

namespace chainkeeper::bench {

// High-entropy bytes that packets take their payload from, with precomputed checksums. Every offset
// and size is even, and every size is at most kFullPacketBytes.
class PayloadPool {
 public:
  explicit PayloadPool(std::uint64_t seed);

  // Returns the offset of a payload that contains no part of a signature.
  static std::uint32_t choose_offset(std::uint64_t random_bits) {
    return random_bits & (kRandomOffsetCount - 2);
  }

  // Returns the offset of the middle of a planted signature: one segment ends there, and the next
  // one starts there.
  static std::uint32_t get_signature_middle(std::uint32_t signature_index);

  const std::uint8_t* get_data(std::uint32_t offset) const { return bytes_.data() + offset; }

  // Returns the sum of the 16-bit words of a payload (RFC 1071).
  std::uint32_t get_word_sum(std::uint32_t offset, std::uint32_t byte_count) const {
    return prefix_sums_[(offset + byte_count) / 2] - prefix_sums_[offset / 2];
  }

 private:
  // Small enough to stay in the second-level cache with its sums.
  static constexpr std::uint32_t kRandomOffsetCount = 1U << 16U;

  std::vector<std::uint8_t> bytes_;
  std::vector<std::uint32_t> prefix_sums_;  // Modulo 2^32, which the sum of a payload is below.
};

}  // namespace chainkeeper::bench
