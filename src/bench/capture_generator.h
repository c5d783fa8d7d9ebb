#pragma once

#include <cstdint>
#include <functional>

#include "bench/packet_stream.h"

namespace chainkeeper::bench {

using PacketVisitor = std::function<void(Time time, ByteView packet)>;

// Passes the first `packet_count` packets of all partitions to `visit` in time order, as a tap on
// the inside would see them. They start with the opening of the flows.
StreamCounters generate_capture(const TrafficModel& model, double packets_per_second,
                                std::uint64_t packet_count, const PacketVisitor& visit);

}  // namespace chainkeeper::bench
