#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "store/partition/stamped_batch.h"

namespace chainkeeper {

// The results of a batch, as far as it has passed the chain.
struct ResultOverflow {
  std::uint8_t segment_count = 0;  // That have run it.
  std::uint64_t byte_count = 0;    // At least what their timers count for in a TimerStep.
  std::uint64_t max_byte_count = 0;
};

// Returns at least two pieces that have the effect of `batch`, or none if it is indivisible. A
// piece can be too large again, and each further split makes it smaller in records or in time.
// `deadlines` are likely to have many timers.
std::vector<BatchPiece> split_batch(const StampedBatch& batch, const ResultOverflow& overflow,
                                    std::span<const Time> deadlines);

}  // namespace chainkeeper
