// Finds where a TCP sender's message ends: at its FIN or RST, or where the receiver replies. Unlike
// the end of a segment, that does not depend on how the stream was cut.
#pragma once

#include <cstdint>
#include <optional>

#include "flow.h"

namespace chainkeeper::ids {

inline bool closes_stream(const Packet& packet) {
  return (packet.tcp_flags & (kTcpFin | kTcpRst)) != 0;
}

// The data of a RST is not part of the stream (RFC 9293 section 3.5.3).
inline std::uint32_t get_end_sequence(const Packet& packet) {
  return get_payload_sequence(packet) +
         ((packet.tcp_flags & kTcpRst) != 0 ? 0 : packet.payload.size());
}

inline bool acknowledges_fin(const Packet& packet, const Stream& peer) {
  return peer.has_fin && (packet.tcp_flags & kTcpAck) != 0 &&
         peer.get_position(packet.tcp_acknowledgement) > peer.get_next_position();
}

// Returns the sequence number after the message of `peer` that `packet` replies to, if any.
inline std::optional<std::uint32_t> find_replied_sequence(const Packet& packet,
                                                          const Stream& peer) {
  if ((packet.tcp_flags & kTcpAck) == 0) return std::nullopt;
  // The FIN may have overtaken the last data, and then it is its acknowledgement that tells.
  if (acknowledges_fin(packet, peer)) return packet.tcp_acknowledgement - 1;
  if (packet.payload.empty() && !closes_stream(packet)) return std::nullopt;
  return packet.tcp_acknowledgement;
}

// Returns an empty segment at `sequence` of the stream in `direction`, with the flow and the
// translation of `packet`. The matches that the end of a message decides are attributed to it.
inline Packet make_empty_segment(Packet packet, Direction direction, std::uint32_t sequence) {
  if (direction != packet.direction) packet.tcp_acknowledgement = packet.tcp_sequence;
  packet.protocol = kTcp;
  packet.direction = direction;
  packet.tcp_flags = kTcpAck;
  packet.tcp_sequence = sequence;
  packet.bytes = {};
  packet.payload = {};
  return packet;
}

}  // namespace chainkeeper::ids
