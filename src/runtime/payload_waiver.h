// Payload waivers: the functions' statement that they need no more payload of a flow.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "chainkeeper/function.h"

namespace chainkeeper {

// A smaller payload costs less than the action that would waive it.
inline constexpr std::size_t kMinOmittedPayloadBytes = 32;

// The kWaivePayload actions of one packet.
struct PayloadWaiver {
  FlowKey flow;                  // As the packet arrived.
  IpAddress translated_address;  // Equals `flow.local_address` without a translation.
  std::uint32_t tcp_sequence = 0;
  Direction direction = Direction::kOutbound;
  std::uint32_t stage_mask = 0;
  Duration lifetime = Duration::max();  // The shortest. Zero withdraws an earlier waiver.
};

// Returns the stages that must waive a payload. `types` has each FunctionType, or a pointer to it.
std::uint32_t get_payload_stage_mask(const auto& types) {
  std::uint32_t mask = 0;
  for (std::size_t index = 0; index < types.size(); ++index) {
    if (std::invoke(&FunctionType::needs_payload, types[index])) mask |= 2U << index;
  }
  return mask;
}

// RFC 8999 section 5.1. `payload` is not empty.
inline bool has_quic_long_header(ByteView payload) { return (payload[0] & 0x80U) != 0; }

// Returns whether a waiver can apply to `packet`, provided that its checksum is valid.
inline bool is_omittable(const Packet& packet) {
  if (packet.payload.size() < kMinOmittedPayloadBytes || packet.is_fragment()) return false;
  if (packet.protocol == kTcp) {
    return (packet.tcp_flags & (kTcpAck | kTcpSyn | kTcpFin | kTcpRst | kTcpUrg)) == kTcpAck;
  }
  return packet.protocol == kUdp && !has_quic_long_header(packet.payload) &&
         &packet.payload.back() == &packet.bytes.back();
}

}  // namespace chainkeeper
