// What a packet means for the attempt of its flow, besides its PacketKind.
#pragma once

#include "chainkeeper/packet_kind.h"

namespace chainkeeper::scan_detector {

inline bool is_nat64(const FlowKey& flow) {
  return flow.remote_address.is_ipv4() && !flow.local_address.is_ipv4();
}

// Requires a packet of kind kRejection. Returns whether the target itself has sent it: a RST, or
// Protocol or Port Unreachable.
inline bool is_rejection_by_target(const Packet& packet) {
  if (packet.protocol == kTcp) return true;
  return packet.protocol == kIcmp ? packet.icmp_code == 2 || packet.icmp_code == 3
                                  : packet.icmp_code == 4;
}

}  // namespace chainkeeper::scan_detector
