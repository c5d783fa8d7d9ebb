// The complete phase of the scan detector: drops the packets of flows that a block refused.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "chainkeeper/context.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

class BlockFilter {
 public:
  BlockFilter(TableSetup& setup, const Settings& settings);

  // Each of these returns whether `packet` must be dropped. `block` is the operation's result.
  bool filter_attempt(const Packet& packet, std::optional<BlockStatus> block, Time now);
  bool filter_retransmission(const Packet& packet, std::optional<BlockStatus> block, Time now);
  bool filter_packet(const Packet& packet, Time now);

 private:
  struct RefusedFlow {
    Time block_end;
    Direction direction = Direction::kOutbound;  // Of the refused attempt.
    std::array<std::uint8_t, 7> reserved{};
  };

  bool has_capacity(Direction direction) const;
  Time get_deadline(const FlowKey& key, Time block_end, Time now) const;

  const Settings& settings_;
  Table<FlowKey, RefusedFlow> refused_flows_;
};

}  // namespace chainkeeper::scan_detector
