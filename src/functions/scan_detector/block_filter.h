// Drops the packets of flows that a block refused, in the complete phase.
#pragma once

#include <array>
#include <cstdint>

#include "chainkeeper/context.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

class BlockFilter {
 public:
  BlockFilter(TableSetup& setup, const Settings& settings);

  // Each of these returns whether `packet` must be dropped. `block_time` is what remains of the
  // source's block.
  bool filter_attempt(const Packet& packet, Duration block_time, Time now);
  bool filter_retransmission(const Packet& packet, Duration block_time, Time now);
  bool filter_packet(const Packet& packet, Time now) {
    return is_subscriber_affected(packet.flow) && filter_affected_packet(packet, now);
  }

  // Removes the refused flows that `subscriber` has started.
  void forget_subscriber(HostId subscriber);

 private:
  struct RefusedFlow {
    Time block_end;
    Direction direction = Direction::kOutbound;  // Of the refused attempt.
    // If not 0, the other end has sent a TCP segment without SYN on these ports.
    std::uint8_t has_older_connection = 0;
    std::array<std::uint8_t, 6> reserved{};
  };

  using FlowRow = Table<FlowKey, RefusedFlow>::Row;

  [[gnu::always_inline]] bool is_subscriber_affected(const FlowKey& key) const {
    return refused_flows_.get_row_count() != 0 &&
           affected_subscribers_.peek(get_host_id(key.local_address)) != nullptr;
  }

  bool filter_affected_packet(const Packet& packet, Time now);
  FlowRow find_flow(const FlowKey& key);
  bool has_capacity(Direction direction) const;
  void refresh_flow(FlowRow flow, Time now);

  const Settings& settings_;
  Table<FlowKey, RefusedFlow> refused_flows_;
  // The local ends of the refused flows. A scanner makes `refused_flows_` large, and this table
  // saves the packets of other subscribers a cache miss there.
  Table<HostId, bool> affected_subscribers_;
};

}  // namespace chainkeeper::scan_detector
