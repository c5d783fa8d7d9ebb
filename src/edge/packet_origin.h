#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/monotonic_time.h"

namespace chainkeeper {

// What an edge keeps with a packet until it has left.
struct PacketOrigin {
  MonotonicTime get_earliest_time() const { return std::min(arrival_time, input_start); }

  MonotonicTime arrival_time;  // At the gateway, before any earlier pass.
  // A packet between two subscribers passes the sender's partition, and then the receiver's. Each
  // pass is one record, and this is the partition of the other one.
  std::optional<std::uint16_t> other_partition;
  // Since when it may have waited in the kernel; see EdgeClient::record_input_delay.
  MonotonicTime input_start = MonotonicTime::max();
};

}  // namespace chainkeeper
