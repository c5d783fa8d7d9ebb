#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "bench/mobile_content.h"
#include "bench/payload_pool.h"
#include "bench/population.h"
#include "bench/workload.h"
#include "chainkeeper/packet.h"

namespace chainkeeper::bench {

// The direction and size of a packet in a train.
struct PacketShape {
  Direction direction = Direction::kOutbound;
  std::uint16_t ip_byte_count = 0;  // 0 for an acknowledgement.
};

// What the streams of all partitions share. Immutable, so any thread may use it.
struct TrafficModel {
  // Throws InputError.
  TrafficModel(const TrafficOptions& traffic_options, const AddressPlan& plan,
               std::optional<StreamLayout> layout = std::nullopt);

  TrafficOptions options;
  std::uint32_t partition_count;
  Population population;
  PayloadPool payloads;
  std::unique_ptr<const MobileContent> mobile_content;  // Null for the other workloads.
  std::array<PacketShape, 1024> shapes;                 // Each is equally likely.
  Exchange overload_download;  // A request and its response, if the overload has payload.
};

}  // namespace chainkeeper::bench
