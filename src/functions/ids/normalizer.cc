#include "normalizer.h"

#include <algorithm>

#include "reassembler.h"
#include "rejection.h"

namespace chainkeeper::ids {
namespace {

// RFC 7323 section 2.3.
constexpr Position kMaxWindowBytes = Position{1} << 30U;

// A SYN cookie of Linux before 7.3 is the sum of a hash, the client's sequence number and an index
// up to this. So it stays valid if both numbers of an ACK move equally, to within this distance.
constexpr Position kMaxCookieShift = 3;

// A stream with fewer unacknowledged bytes may use the last eighth of its subscriber's quota.
constexpr Position kSmallFlightBytes = 16 << 10;

// Returns whether a segment without SYN may complete its server's handshake.
bool may_complete_handshake(const Inspection& inspection) {
  const Stream& stream = inspection.get_stream();
  return inspection.is_to_server() && stream.has_origin &&
         stream.get_position(inspection.packet.tcp_sequence) <= kOrigin + kMaxCookieShift;
}

// For a RST. Linux accepts that of a client at the end of selectively acknowledged bytes too.
bool may_end_connection(const Inspection& inspection) {
  constexpr Position kMaxLostBytes = 64 << 10;  // Before the detector.
  const Stream& stream = inspection.get_stream();
  const Position position = stream.get_position(inspection.packet.tcp_sequence);
  const Position distance = position - stream.get_next_position();
  if (inspection.is_to_server()) return position >= kOrigin && distance <= kMaxUnseenBytes;
  // A server with SYN cookies answers so to a segment that overtakes the first one.
  const bool precedes_connection =
      position == kOrigin && !has_tcp_flags(inspection.packet, kTcpAck) && !stream.has_fin;
  return position >= kOrigin && distance <= kMaxLostBytes && !precedes_connection;
}

bool may_be_forgotten(const Flow& flow) {
  return flow.has_seen_reset || (flow.streams[0].has_fin && flow.streams[1].has_fin);
}

// Returns whether data or a FIN follows the first `byte_count` sequence numbers.
bool has_rest(const Packet& packet, Position byte_count) {
  return byte_count < packet.payload_byte_count + (has_tcp_flags(packet, kTcpFin) ? 1 : 0);
}

}  // namespace

inline Position Normalizer::get_normalized_end(const Context& context) const {
  return settings_.normalizes_live_traffic(context) ? kOrigin + settings_.copied_depth : 0;
}

// The bytes of a replayed segment are not compared or copied.
inline bool Normalizer::must_demote(const Inspection& inspection) const {
  return inspection.flow.allocation.id <= inspection.counters.last_midstream_id ||
         !settings_.normalizes(inspection);
}

bool Normalizer::accepts_without_change(const Inspection& inspection) {
  const Flow& flow = inspection.flow;
  if (inspection.counters.normalized_end != get_normalized_end(inspection.context)) return false;
  if (flow.is_normalized) {
    return !must_demote(inspection) && !flow.has_lost_buffers &&
           !may_complete_handshake(inspection) && fits_streams(inspection);
  }
  return inspection.packet.payload_byte_count == 0 || flow.has_left_invariant ||
         !settings_.normalizes(inspection);
}

// Bytes that have passed under a lower end have no copies.
void Normalizer::apply_settings(const Context& context, Counters& counters) const {
  const Position end = get_normalized_end(context);
  if (counters.normalized_end == end) [[likely]] {
    return;
  }
  if (end > counters.normalized_end) demote_flows(counters);
  counters.normalized_end = end;
}

bool Normalizer::edit_segment(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  if (flow.is_normalized && must_demote(inspection)) flow.is_normalized = false;
  const bool may_open =
      has_tcp_flags(packet, kTcpSyn) || (flow.is_normalized && may_complete_handshake(inspection));
  if ((!may_open && !has_tcp_flags(packet, kTcpUrg)) || has_tcp_flags(packet, kTcpRst) ||
      !settings_.normalizes(inspection)) [[likely]] {
    return true;
  }
  const bool has_syn = has_tcp_flags(packet, kTcpSyn);
  const bool is_urgent = has_tcp_flags(packet, kTcpUrg) && !flow.is_exempt();
  inspection.is_payload_discarded = has_syn;
  const bool has_syn_data = has_syn && (!packet.payload.empty() || has_tcp_flags(packet, kTcpFin));
  // Subflows would split the stream. With a SYN cookie, the option of the ACK is enough for them.
  const bool is_multipath = may_open && settings_.copied_depth != 0 &&
                            !settings_.has_previous_state_version &&
                            has_multipath_handshake_option(inspection.headers.transport);
  if (inspection.headers.is_reassembled) return !has_syn_data && !is_urgent && !is_multipath;
  if (is_multipath) {
    inspection.context.edit_tcp_segment(TcpEdit::kRemoveMultipath);
    ++edits_.get_counters().removed_multipath_options;
  }
  // Without a cookie, a client sends no data in its next SYN.
  if (has_syn_data || (has_syn && has_fast_open_option(inspection.headers.transport))) {
    inspection.context.edit_tcp_segment(TcpEdit::kRemoveData);
    ++edits_.get_counters().shortened_segments;
  }
  if (is_urgent) {
    inspection.context.edit_tcp_segment(TcpEdit::kClearUrgent);
    ++edits_.get_counters().cleared_urgent_flags;
  }
  return true;
}

std::optional<DropReason> Normalizer::check_segment(const Inspection& inspection,
                                                    Membership membership) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  if (!settings_.normalizes(inspection) || flow.is_blocked) return std::nullopt;
  if (has_tcp_flags(packet, kTcpRst)) {
    flow.has_seen_reset |= flow.is_normalized && !flow.is_opening && may_end_connection(inspection);
    return std::nullopt;
  }
  if (flow.is_opening && has_tcp_flags(packet, kTcpSyn | kTcpAck) && !inspection.is_to_server())
    flow.is_server_signing = has_signature_option(inspection.headers.transport);
  // A pass that payload has earned covers no other connection on these ports.
  const bool needs_check = has_tcp_flags(packet, kTcpSyn) || flow.unacknowledged_mask != 0 ||
                           ((flow.streams[0].tail_size != 0 || flow.streams[1].tail_size != 0) &&
                            !settings_.has_previous_state_version);
  if (flow.is_passed && !(flow.is_normalized && needs_check)) return std::nullopt;
  const bool is_invalid = membership == Membership::kInvalid;
  if (has_tcp_flags(packet, kTcpSyn))
    return is_invalid ? std::optional(DropReason::kInvalidSegment) : std::nullopt;
  // RFC 9293 section 3.10.7.4.
  if (!has_tcp_flags(packet, kTcpAck)) return DropReason::kInvalidSegment;
  if (flow.is_opening && report_one_direction(inspection) && is_invalid)
    return DropReason::kOneDirectional;
  if (flow.is_normalized && flow.has_lost_buffers && !settings_.drops_at_limit)
    report_limit(inspection);
  if (flow.is_normalized) [[likely]] {
    if (is_invalid || (membership == Membership::kMember && !fits_streams(inspection)))
      return DropReason::kInvalidSegment;
  } else if (!packet.payload.empty() && !flow.has_left_invariant && inspection.has_row()) {
    if (settings_.drops_midstream) return DropReason::kMidstream;
    ++inspection.counters.midstream_flows;
    leave_invariant(inspection, "stream.midstream");
  }
  return std::nullopt;
}

// A receiver that has another connection on these ports accepts no segment that fits this one.
// Beyond the copied bytes, the detector does not know which ones have passed.
bool Normalizer::fits_streams(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Stream& peer = inspection.flow.get_stream(reverse_direction(packet.direction));
  const Position acknowledged = peer.get_position(packet.tcp_acknowledgement);
  const Position peer_end = peer.get_next_position();
  const bool has_exact_end = peer_end < kOrigin + settings_.copied_depth;
  if (acknowledged < kOrigin ||
      acknowledged > peer_end + (has_exact_end ? peer.has_fin : kMaxWindowBytes)) {
    return false;
  }
  const Stream& stream = inspection.get_stream();
  const Position begin = stream.get_position(packet.tcp_sequence);
  const Position end = begin + packet.payload_byte_count;
  // A keepalive has the sequence number before the next one.
  if (begin < kOrigin - 1 || end > stream.get_next_position() + kMaxUnseenBytes) return false;
  // The sequence numbers must not wrap around to bytes that the receiver still lacks.
  return end <= kOrigin + kMaxWindowBytes || end == begin ||
         copies_.count_bytes_in_flight(inspection) <= kMaxWindowBytes;
}

// Returns whether the sender continues a handshake of which no packet of its peer has passed here.
bool Normalizer::report_one_direction(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  if (flow.get_stream(reverse_direction(packet.direction)).has_sent || packet.payload.empty() ||
      !inspection.get_stream().starts_at(packet.tcp_sequence) ||
      (flow.is_normalized && flow.has_server_syn)) {
    return false;
  }
  if (flow.is_one_directional) return true;
  flow.is_one_directional = true;
  ++inspection.counters.one_directional_flows;
  reporter_.report_anomaly(packet, inspection.context, "stream.one_directional");
  return true;
}

bool Normalizer::conflicts_with_copies(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Flow& flow = inspection.flow;
  // If only one direction passes here, a keepalive's garbage byte meets a copy.
  const bool may_be_keepalive = packet.payload.size() == 1 && !flow.is_answered() &&
                                !flow.is_normalized && !has_tcp_flags(packet, kTcpSyn);
  return (flow.unacknowledged_mask & get_direction_bit(packet.direction)) != 0 &&
         !may_be_keepalive &&
         copies_.conflicts_with_segment(inspection, {0, kOrigin + settings_.stream_depth});
}

bool Normalizer::copy_payload(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Flow& flow = inspection.flow;
  const Stream& stream = inspection.get_stream();
  if (!settings_.keeps_first_bytes(inspection) || !belongs_to_stream(packet, stream)) return true;
  const Range range{stream.get_next_position(), kOrigin + settings_.copied_depth};
  const Position begin = stream.get_position(packet.tcp_sequence);
  if (begin >= range.end) return true;
  if (flow.is_normalized && begin < range.begin) [[unlikely]] {
    const Position acknowledged_count = get_acknowledged_end(inspection) - begin;
    if (acknowledged_count > 0) remove_prefix(inspection, acknowledged_count);
  }
  if (range.is_empty()) return true;
  // The intact retransmission of a corrupted segment must pass.
  if (settings_.checksum_policy == ChecksumPolicy::kIgnore && !inspection.headers.is_reassembled &&
      !has_valid_checksum(packet)) {
    leave_invariant(inspection, "stream.bad_checksum");
    return true;
  }
  if (!must_yield_quota(inspection, begin)) [[likely]] {
    // A flow that loses its copies leaves the invariant, so a subscriber's search waits until its
    // quota is full. A clock hand must start sooner, since it may need several packets.
    reclaimer_.reclaim_buffers(inspection, Resource::kUnacknowledgedBytes,
                               /*skips_subscriber=*/true);
    if (copies_.add_segment(inspection, range)) [[likely]] {
      return true;
    }
    reclaimer_.reclaim_buffers(inspection, Resource::kUnacknowledgedBytes);
    if (copies_.add_segment(inspection, range)) return true;
    if (!settings_.drops_at_limit && !follows_unacknowledged(inspection, begin, 1)) {
      ++inspection.counters.buffer_limit_hits;
      report_limit(inspection);
      return true;
    }
  }
  ++inspection.counters.buffer_limit_hits;
  // The stream is unchanged and will inspect the retransmission, so the flow is not blocked.
  inspection.drop_packet(DropReason::kInspectionLimit);
  return false;
}

// Returns whether the segment at `begin` follows a gap, or that many unacknowledged bytes of a
// normalized stream. A drop then cannot stall the stream: the retransmission of its first
// unacknowledged byte never has this result.
bool Normalizer::follows_unacknowledged(const Inspection& inspection, Position begin,
                                        Position min_byte_count) {
  const Position next = inspection.get_stream().get_next_position();
  return inspection.flow.is_normalized &&
         (begin > next ||
          (begin == next && copies_.count_bytes_in_flight(inspection) >= min_byte_count));
}

// Leaves the end of the subscriber's quotas to the segments that cannot wait, and to the state of
// its other flows.
bool Normalizer::must_yield_quota(const Inspection& inspection, Position begin) {
  if (begin > inspection.get_stream().get_next_position() && inspection.flow.is_normalized &&
      reclaimer_.is_near_eviction(inspection, Resource::kBufferBytes) &&
      !reclaimer_.reclaim_abandoned_gaps(inspection)) {
    return true;
  }
  return reclaimer_.is_nearly_full(inspection, Resource::kUnacknowledgedBytes) &&
         follows_unacknowledged(inspection, begin, kSmallFlightBytes) &&
         !reclaimer_.reclaim_abandoned_buffers(inspection, Resource::kUnacknowledgedBytes);
}

// A server with SYN cookies would accept another first byte as the start of a new connection, which
// the pass would cover. Stream::tail_size tells whether the first byte had a copy.
void Normalizer::remove_acknowledged_start(Inspection& inspection) {
  const Stream& stream = inspection.get_stream();
  const Position begin = stream.get_position(inspection.packet.tcp_sequence);
  if (inspection.flow.is_normalized && stream.tail_size != 0 && begin <= kOrigin &&
      !settings_.has_previous_state_version && get_acknowledged_end(inspection) > kOrigin) {
    remove_prefix(inspection, kOrigin + 1 - begin);
  }
}

// The copies of a normalized stream reach from its acknowledgement to its next position.
Position Normalizer::get_acknowledged_end(const Inspection& inspection) {
  return std::min(
      inspection.get_stream().get_next_position() - copies_.count_bytes_in_flight(inspection),
      kOrigin + settings_.copied_depth);
}

// Acknowledged bytes can no longer be compared, and a server with SYN cookies would accept them as
// the start of a new connection. The rest must pass, since a sender need not trim a segment (RFC
// 9293 section 3.10.8). Without a rest, the old sequence number makes the receiver repeat its
// acknowledgement.
void Normalizer::remove_prefix(Inspection& inspection, Position byte_count) {
  const Packet& packet = inspection.packet;
  inspection.removed_byte_count = std::min<Position>(byte_count, packet.payload_byte_count);
  if (keeps_signature(inspection)) return;
  ++edits_.get_counters().shortened_segments;
  if (inspection.headers.is_reassembled) return;
  if (has_rest(packet, byte_count) && !settings_.has_previous_state_version) {
    inspection.context.remove_tcp_prefix(byte_count);
  } else {
    inspection.context.edit_tcp_segment(TcpEdit::kRemoveData);
  }
}

// An edit would invalidate each retransmission. A receiver that has the connection ignores the
// acknowledged bytes.
bool Normalizer::keeps_signature(const Inspection& inspection) {
  const Flow& flow = inspection.flow;
  return flow.is_server_signing &&
         (!inspection.is_to_server() ||
          (!may_be_forgotten(flow) &&
           inspection.get_stream().get_position(inspection.packet.tcp_sequence) >= kOrigin)) &&
         has_signature_option(inspection.headers.transport);
}

// The earlier fragments have left, so the last one is dropped, and a new segment has the start of
// the rest. No verdict of the complete phase could stop that one, and no router fragments it.
void Normalizer::replace_fragments(const Inspection& inspection) {
  constexpr std::size_t kMaxPayloadBytes = 536;
  const Packet& packet = inspection.packet;
  const Flow& flow = inspection.flow;
  if (keeps_signature(inspection)) return;
  const bool is_dropped = inspection.may_be_dropped;
  inspection.drop_packet(DropReason::kInvalidSegment);
  if (is_dropped) return;
  PacketSpec spec{.protocol = kTcp,
                  .tcp_sequence = packet.tcp_sequence,
                  .tcp_acknowledgement = packet.tcp_acknowledgement,
                  .tcp_window = packet.tcp_window};
  if (has_rest(packet, inspection.removed_byte_count) && !flow.has_dropped_packet &&
      !flow.may_be_blocked) {
    const std::string_view rest = get_text(packet.payload).substr(inspection.removed_byte_count);
    spec.payload = rest.substr(0, kMaxPayloadBytes);
    spec.tcp_sequence += inspection.removed_byte_count;
    if (rest.size() <= kMaxPayloadBytes) spec.tcp_flags |= packet.tcp_flags & (kTcpFin | kTcpPsh);
  }
  emit_flow_packet(spec, packet.direction, packet, inspection.context);
}

void Normalizer::report_limit(const Inspection& inspection) {
  leave_invariant(inspection, "stream.limit");
}

void Normalizer::leave_invariant(const Inspection& inspection, std::string_view event_name) {
  Flow& flow = inspection.flow;
  if (flow.has_left_invariant || !settings_.normalizes(inspection)) return;
  flow.is_normalized = false;
  flow.has_left_invariant = true;
  reporter_.report_state_anomaly(inspection.packet, inspection.context, event_name);
}

}  // namespace chainkeeper::ids
