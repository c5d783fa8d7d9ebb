#include "fast_path.h"

#include <cstdint>

#include "application/parser_stream.h"

namespace chainkeeper::ids {
namespace {

// Returns whether the flow has no verdict, and neither a handshake nor a match awaits a packet.
bool is_steady(const Flow& flow, Direction direction) {
  constexpr unsigned kEndpointSlot = get_blob_slot(BlobKind::kPublicEndpoint, Direction::kInbound);
  const Stream& stream = flow.get_stream(direction);
  return flow.is_established && !flow.is_blocked && !flow.is_passed && !flow.may_be_blocked &&
         !flow.is_reset && !flow.is_opening && !flow.has_handshake_row && stream.has_sent &&
         stream.has_sent_valid_checksum && !stream.has_new_protocol &&
         !flow.may_match_at_expiry() && ((flow.allocation.blob_mask >> kEndpointSlot) & 1U) == 0 &&
         static_cast<Parser>(flow.get_stream(reverse_direction(direction)).parser) !=
             Parser::kClosed;
}

}  // namespace

[[gnu::always_inline]] inline bool FastPath::process_segment(const Packet& packet, Context& context,
                                                             Counters& counters) {
  constexpr std::uint8_t kControlFlags = kTcpSyn | kTcpFin | kTcpRst | kTcpUrg | kTcpAck;
  if ((packet.tcp_flags & kControlFlags) != kTcpAck || packet.is_hairpin) return false;
  const FlowTable::TcpRow row = flows_.find_tcp_row(packet.flow);
  if (!row || !is_steady(*row, packet.direction)) return false;
  bool may_be_dropped = false;
  Inspection inspection{packet, context, counters, *row, {}, may_be_dropped};
  const Stream& stream = inspection.get_stream();
  // A parser that the depth stops may report matches.
  if (!(packet.is_payload_omitted ? stream.is_unparsed : has_valid_checksum(packet)) ||
      !normalizer_.accepts_without_change(inspection)) {
    return false;
  }
  normalizer_.release_acknowledged(inspection);
  if (packet.payload_byte_count != 0) {
    counters.payload_bytes += packet.payload_byte_count;
    const Position begin = stream.get_position(packet.tcp_sequence);
    reassembler_.pass_depth(inspection, {begin, begin + packet.payload_byte_count});
  }
  flows_.restart_timeout(row, *row, packet);
  return true;
}

// Without a verdict, only a QUIC flow beyond stream_depth has a waiver.
[[gnu::always_inline]] inline bool FastPath::process_datagram(const Packet& packet,
                                                              Counters& counters) {
  if (!packet.is_payload_omitted || settings_.drops_beyond_depth) return false;
  const FlowTable::ConnectionlessRow row = flows_.find_connectionless_row(packet.flow);
  if (!row || row->is_blocked || row->is_passed || row->may_be_blocked) return false;
  counters.payload_bytes += packet.payload_byte_count;
  counters.beyond_depth_bytes += packet.payload_byte_count;
  flows_.restart_timeout(row, row->to_flow(), packet);
  return true;
}

bool FastPath::process_packet(const Packet& packet, Context& context, Counters& counters) {
  const bool is_tcp = packet.protocol == kTcp;
  if ((!is_tcp && packet.protocol != kUdp) || packet.is_fragment() ||
      rules_.may_have_header_rules(is_tcp ? RuleProtocol::kTcp : RuleProtocol::kUdp,
                                   packet.get_source_port(), packet.get_destination_port())) {
    return false;
  }
  return is_tcp ? process_segment(packet, context, counters) : process_datagram(packet, counters);
}

}  // namespace chainkeeper::ids
