#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "bench/workload.h"

namespace chainkeeper::bench {

// High-entropy bytes that packets take their payload from. Every offset and size is even, and every
// size is at most kFullPacketBytes.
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

  // Returns the offset of the copy of `bytes`, to which the limits above do not apply.
  std::uint32_t append_bytes(std::string_view bytes);

  const std::uint8_t* get_data(std::uint32_t offset) const { return bytes_.data() + offset; }

 private:
  // Small enough to stay in the second-level cache.
  static constexpr std::uint32_t kRandomOffsetCount = 1U << 16U;

  std::vector<std::uint8_t> bytes_;
};

}  // namespace chainkeeper::bench
