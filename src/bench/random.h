#pragma once

#include <cstdint>
#include <string>

#include "chainkeeper/bytes.h"

namespace chainkeeper::bench {

// A seeded generator whose output is equal on every machine and standard library.
class Random {
 public:
  // Generators with different `stream` values are independent.
  Random(std::uint64_t seed, std::uint64_t stream) : state_(mix_hash(mix_hash(0, seed), stream)) {}

  std::uint64_t generate() {
    state_ += 0xa0761d6478bd642fU;
    const __uint128_t product = static_cast<__uint128_t>(state_) * (state_ ^ 0xe7037ed1a0b428dbU);
    return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U);
  }

  // Returns a value in [0, bound).
  std::uint32_t generate_below(std::uint32_t bound) {
    return static_cast<std::uint32_t>(((generate() >> 32U) * bound) >> 32U);
  }

  // Returns a value in [minimum, maximum].
  std::uint32_t generate_between(std::uint32_t minimum, std::uint32_t maximum) {
    return minimum + generate_below(maximum - minimum + 1);
  }

  // Returns a value in [0, 1).
  double generate_fraction() { return static_cast<double>(generate() >> 11U) * 0x1p-53; }

  std::string generate_bytes(std::size_t byte_count) {
    std::string bytes(byte_count, '\0');
    for (char& byte : bytes) byte = static_cast<char>(generate());
    return bytes;
  }

 private:
  std::uint64_t state_;
};

// The `stream` values of one seed. Partition p uses kFirstPartitionStream + p.
inline constexpr std::uint64_t kPopulationStream = 0;
inline constexpr std::uint64_t kPayloadStream = 1;
inline constexpr std::uint64_t kRuleStream = 2;
inline constexpr std::uint64_t kFirstPartitionStream = 3;
inline constexpr std::uint64_t kFaultStream = UINT64_MAX;
inline constexpr std::uint64_t kMobileContentStream = UINT64_MAX - 1;
inline constexpr std::uint64_t kOverloadStream = UINT64_MAX - 2;
inline constexpr std::uint64_t kReattachStream = UINT64_MAX - 3;

}  // namespace chainkeeper::bench
