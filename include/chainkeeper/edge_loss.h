#pragma once

#include <cstdint>

namespace chainkeeper {

// Which packets of a partition the edges may have lost. Each value includes the smaller ones.
enum class EdgeLoss : std::uint8_t {
  kNone,
  kHairpinPackets,  // Only packets between two subscribers, in the other subscriber's partition.
  kAnyPackets,
};

}  // namespace chainkeeper
