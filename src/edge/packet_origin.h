#pragma once

#include <cstdint>
#include <optional>

#include "base/monotonic_time.h"

namespace chainkeeper {

// What an edge keeps with a packet until it has left.
struct PacketOrigin {
  MonotonicTime arrival_time;  // At the gateway, before any earlier pass.
  // A packet between two subscribers passes the sender's partition, and then the receiver's. Each
  // pass is one record, and this is the partition of the other one.
  std::optional<std::uint16_t> other_partition;
};

}  // namespace chainkeeper
