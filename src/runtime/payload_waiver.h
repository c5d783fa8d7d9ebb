// Payload waivers: the functions' statement that they need no more payload of a flow.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "chainkeeper/function.h"
#include "runtime/action.h"
#include "runtime/record.h"

namespace chainkeeper {

// A smaller payload costs less than the action that would waive it.
inline constexpr std::size_t kMinOmittedPayloadBytes = 32;

// The kWaivePayload actions of one packet.
struct PayloadWaiver {
  FlowKey flow;  // As the packet arrived.
  // The addresses of `flow` on the other side of any translation.
  IpAddress translated_address;
  IpAddress translated_remote_address;
  std::uint32_t tcp_sequence = 0;
  Direction direction = Direction::kOutbound;
  std::uint32_t stage_mask = 0;
  Duration lifetime = Duration::max();  // The shortest. Zero withdraws an earlier waiver.
};

// The controller assigns IDs so that no two functions of a chain have the same bit.
constexpr std::uint32_t get_stage_bit(std::size_t stage) { return 1U << (stage % 32U); }

// Returns the stages that must waive a payload.
inline std::uint32_t get_payload_stage_mask(std::span<const FunctionConfig> functions) {
  std::uint32_t mask = 0;
  for (const FunctionConfig& function : functions) {
    if (function.needs_payload) mask |= get_stage_bit(to_stage(function.id));
  }
  return mask;
}

// RFC 8999 section 5.1. `payload` is not empty.
inline bool has_quic_long_header(ByteView payload) { return (payload[0] & 0x80U) != 0; }

// Returns whether the headers of `packet` can stand for it, and are worth sending alone.
inline bool has_separable_payload(const Packet& packet) {
  if (packet.payload.size() < kMinOmittedPayloadBytes || packet.is_fragment() ||
      packet.ip_byte_count > kMaxPacketBytes - sizeof(Resumption)) {
    return false;
  }
  return packet.protocol == kTcp ||
         (packet.protocol == kUdp && &packet.payload.back() == &packet.bytes.back());
}

// Returns whether a function's waiver can apply to `packet`, provided that its checksum is valid.
inline bool is_omittable(const Packet& packet) {
  if (!has_separable_payload(packet)) return false;
  if (packet.protocol == kUdp) return !has_quic_long_header(packet.payload);
  return (packet.tcp_flags & (kTcpAck | kTcpSyn | kTcpFin | kTcpRst | kTcpUrg)) == kTcpAck;
}

}  // namespace chainkeeper
