// What a packet means for the start of its flow.
#pragma once

#include <cstdint>

#include "chainkeeper/packet.h"

namespace chainkeeper {

enum class PacketKind : std::uint8_t {
  kOther,
  kOpen,       // A SYN, a UDP datagram or an echo request: starts a flow, or answers its start.
  kAnswer,     // A SYN-ACK, an echo reply or ICMP Time Exceeded.
  kRejection,  // A RST or ICMP Destination Unreachable.
  kClose,      // A FIN.
};

inline PacketKind classify_segment(std::uint8_t tcp_flags) {
  if ((tcp_flags & (kTcpSyn | kTcpRst | kTcpFin)) == 0) return PacketKind::kOther;
  if ((tcp_flags & kTcpRst) != 0) return PacketKind::kRejection;
  if ((tcp_flags & kTcpSyn) == 0) return PacketKind::kClose;
  return (tcp_flags & kTcpAck) != 0 ? PacketKind::kAnswer : PacketKind::kOpen;
}

// The types are those of RFC 792 and RFC 4443 section 2.1.
inline PacketKind classify_icmp_message(const Packet& packet) {
  const bool is_ipv4 = packet.protocol == kIcmp;
  if (!packet.is_icmp_error) {
    const std::uint8_t echo_request = is_ipv4 ? 8 : 128;
    return packet.icmp_type == echo_request ? PacketKind::kOpen : PacketKind::kAnswer;
  }
  if (packet.has_bad_icmp_checksum) return PacketKind::kOther;
  const std::uint8_t time_exceeded = is_ipv4 ? 11 : 3;
  if (packet.icmp_type == time_exceeded) return PacketKind::kAnswer;
  // Fragmentation Needed only asks for a smaller retransmission (RFC 1191 section 3).
  constexpr std::uint8_t kFragmentationNeeded = 4;
  const bool is_unreachable =
      is_ipv4 ? packet.icmp_type == 3 && packet.icmp_code != kFragmentationNeeded
              : packet.icmp_type == 1;
  return is_unreachable ? PacketKind::kRejection : PacketKind::kOther;
}

inline PacketKind classify_packet(const Packet& packet) {
  if (!packet.has_ports) return PacketKind::kOther;
  if (packet.protocol == kTcp) return classify_segment(packet.tcp_flags);
  return packet.protocol == kUdp ? PacketKind::kOpen : classify_icmp_message(packet);
}

}  // namespace chainkeeper
