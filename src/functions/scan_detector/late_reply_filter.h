// Recognizes the UDP replies that arrive after a NAT has removed their mapping.
#pragma once

#include <chrono>
#include <cstdint>

#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

// Remembers the public side of each translated UDP flow that a subscriber started, for `window`
// longer than the flow itself.
class LateReplyFilter {
 public:
  LateReplyFilter(TableSetup& setup, const Settings& settings)
      : settings_(settings),
        flows_(setup, "translated_flows", {.max_row_count = settings.max_subscriber_flow_count}) {}

  // Call it at least four times per idle timeout for an active flow.
  void record_flow(const Packet& packet) {
    if (packet.protocol != kUdp || !packet.is_translated) return;
    const Time deadline = get_deadline(packet);
    if (const auto flow = flows_.find_or_insert(get_key(packet), deadline))
      flow.set_deadline(deadline);
  }

  // Returns whether `packet`, which belongs to no tracked flow, may be such a reply.
  bool match_reply(const Packet& packet) {
    if (packet.protocol != kUdp || packet.is_outbound() || !packet.is_ipv4()) return false;
    const auto flow = flows_.find(get_key(packet));
    if (flow) flow.set_deadline(get_deadline(packet));
    return flow || flows_.is_full();
  }

 private:
  struct PublicFlow {
    std::uint32_t public_address = 0;
    std::uint32_t remote_address = 0;
    std::uint16_t public_port = 0;
    std::uint16_t remote_port = 0;
  };

  static PublicFlow get_key(const Packet& packet) {
    const FlowKey& flow = packet.flow;
    return {packet.is_translated ? packet.public_address : flow.local_address.to_ipv4(),
            flow.remote_address.to_ipv4(),
            packet.is_translated ? packet.public_port : flow.local_port, flow.remote_port};
  }

  Time get_deadline(const Packet& packet) const {
    return std::chrono::ceil<std::chrono::seconds>(
        packet.time + settings_.get_idle_timeout(packet.flow) / 4 * 5 + settings_.window);
  }

  const Settings& settings_;
  Table<PublicFlow, bool> flows_;
};

}  // namespace chainkeeper::scan_detector
