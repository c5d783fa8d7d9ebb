// The bound on all functions' results for one batch. A batch commits atomically, so each node
// holds its whole result in memory, in several copies. Beyond the bound the partition halts.
#pragma once

#include <algorithm>
#include <cstdint>

namespace chainkeeper {

inline constexpr std::uint64_t kMinResultLimitBytes = std::uint64_t{240} << 20U;
inline constexpr std::uint64_t kMaxResultLimitBytes = std::uint64_t{4080} << 20U;  // 32-bit sizes.

// A leader has up to eight copies for its followers and collectors; they may take half the memory.
constexpr std::uint64_t get_result_limit(std::uint64_t memory_byte_count) {
  return std::clamp(memory_byte_count / 16, kMinResultLimitBytes, kMaxResultLimitBytes);
}

// Returns the limit for $CHAINKEEPER_MEMORY_MIB, or else for the host's memory. Throws InputError.
std::uint64_t read_result_limit();

}  // namespace chainkeeper
