// The packets that a `reject` rule sends.
#pragma once

#include <cstdint>

#include "chainkeeper/context.h"
#include "chainkeeper/packet_builder.h"
#include "rule.h"

namespace chainkeeper::ids {

// What the complete phase needs of the rejected segment. That is not the packet at hand if a reply
// has decided the match.
struct Rejection {
  std::uint32_t sequence = 0;
  std::uint32_t next_sequence = 0;
  std::uint32_t acknowledgement = 0;
  Direction direction = Direction::kOutbound;
  std::uint8_t tcp_flags = 0;
  std::uint8_t notifies_source = 0;
  std::uint8_t notifies_destination = 0;
};

// Emits `spec` between the endpoints of the flow of `packet`.
void emit_flow_packet(PacketSpec spec, Direction direction, const Packet& packet, Context& context);

Rejection make_rejection(const Rule& rule, const Packet& packet);

// Sends RSTs for TCP, and otherwise an ICMP error to the source. `packet` belongs to the flow.
void send_rejection(const Rejection& rejection, const Packet& packet, Context& context);

}  // namespace chainkeeper::ids
