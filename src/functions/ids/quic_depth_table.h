// Applies stream_depth to QUIC flows, by counting the payload bytes of each direction.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "chainkeeper/flow_key_table.h"
#include "flow.h"
#include "settings.h"

namespace chainkeeper::ids {

class QuicDepthTable {
 public:
  QuicDepthTable(TableSetup& setup, const Settings& settings)
      : settings_(settings), byte_counts_(setup, "quic_depths") {}

  void prefetch_row(const Packet& packet);

  // Counts the datagram of a QUIC flow, and returns how many of its bytes are within the depth.
  std::size_t count_datagram(const Inspection& inspection);

  bool has_reached_depth(const Packet& packet) const;

  void erase_row(const FlowKey& key);

 private:
  const Settings& settings_;
  FlowKeyTable<std::array<std::uint32_t, 2>> byte_counts_;  // By Direction.
};

}  // namespace chainkeeper::ids
