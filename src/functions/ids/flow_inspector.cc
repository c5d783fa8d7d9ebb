#include "flow_inspector.h"

#include <array>

#include "message_end.h"

namespace chainkeeper::ids {
namespace {

// A TCP stream has already consumed the segment, and would not inspect its retransmission.
void drop_at_limit(const Inspection& inspection) {
  inspection.context.drop(DropReason::kInspectionLimit);
  if (inspection.packet.protocol != kTcp || inspection.flow.is_blocked) return;
  inspection.flow.is_blocked = true;
  inspection.get_stream().is_blocked_by_limit = true;
}

}  // namespace

FlowInspector::FlowInspector(TableSetup& setup, const Settings& settings, const RuleSet& rules,
                             BufferStore& buffers, FlowTable& flows, Matcher& matcher,
                             Reporter& reporter)
    : settings_(settings),
      buffers_(buffers),
      flows_(flows),
      matcher_(matcher),
      reporter_(reporter),
      timestamps_(setup),
      quic_depths_(setup, settings),
      unconfirmed_(buffers),
      ambiguous_(buffers),
      applications_(setup, settings, rules, buffers, matcher),
      reassembler_(settings, buffers, matcher, applications_),
      actions_(settings, rules, buffers, reporter) {}

void FlowInspector::inspect_packet(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  flows_.update_state(inspection);
  if (packet.protocol == kTcp &&
      (flow.has_rare_blobs || flow.is_undecided(reverse_direction(packet.direction)))) {
    inspect_acknowledgement(inspection);
  }
  if (reporter_.enforce_block(packet, flow, inspection.context)) return;
  if (flow.is_passed) return flows_.skip_payload(flow, packet);
  if (packet.protocol == kTcp && !accept_segment(inspection)) return;
  match_packet(inspection);
}

bool FlowInspector::ignores_payload(const Packet& packet, const Flow& flow) const {
  const bool is_decided = flow.is_blocked || flow.is_passed;
  if (packet.protocol != kTcp) {
    return is_decided || (flow.application == Application::kQuic && !is_dns_flow(packet.flow) &&
                          quic_depths_.has_reached_depth(packet));
  }
  // See FlowTable::accept_valid_checksum and FlowTable::resolve_disputed_origin.
  const auto can_restart = [&](const Stream& stream) {
    return stream.is_origin_disputed ||
           !(stream.has_sent_valid_checksum || stream.has_offloaded_checksums || flow.is_blocked ||
             settings_.checksum_policy == ChecksumPolicy::kIgnore);
  };
  const Stream& stream = flow.get_stream(packet.direction);
  if (!stream.has_origin || (packet.tcp_flags & (kTcpSyn | kTcpRst)) != 0 ||
      std::ranges::any_of(flow.streams, can_restart)) {
    return false;
  }
  const Position position =
      std::min(stream.get_next_position(), stream.get_position(packet.tcp_sequence));
  return is_decided || position - kOrigin >= settings_.stream_depth;
}

void FlowInspector::inspect_fragment(const Packet& fragment, Context& context, Counters& counters) {
  Flow temporary_flow = make_flow(fragment);
  Inspection inspection{fragment, context, counters, temporary_flow, find_headers(fragment)};
  matcher_.start_packet(inspection);
  matcher_.match_headers(/*has_new_payload=*/true);
  apply_matches(inspection);
}

void FlowInspector::inspect_unconfirmed(Inspection& inspection, bool has_bad_checksum) {
  // The copy has no row, so that a pass rule or a flowbit has no lasting effect.
  Flow temporary_flow = inspection.flow;
  temporary_flow.allocation = {};
  temporary_flow.has_rare_blobs = false;
  for (Stream& stream : temporary_flow.streams) {
    stream.awaits_message_end = false;
    stream.has_partial_message = false;
    stream.is_unparsed = true;
  }
  Inspection alone{inspection.packet, inspection.context, inspection.counters, temporary_flow,
                   inspection.headers};
  flows_.update_state(alone);
  match_packet(alone);
  rule_hashes_.clear();
  if (!matcher_.get_matches().empty()) actions_.append_rule_hashes(rule_hashes_);
  unconfirmed_.add_segment(inspection, has_bad_checksum, rule_hashes_);
  update_public_endpoint(inspection);
}

// Returns false, having handled the segment, if its receiver may discard its data.
[[gnu::always_inline]] inline bool FlowInspector::accept_segment(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  if (inspection.get_stream().get_next_position() - kOrigin >= settings_.stream_depth) return true;
  if (inspection.flow.has_rare_blobs && ambiguous_.conflicts_with_segment(inspection))
      [[unlikely]] {
    inspection.context.drop(DropReason::kAmbiguousTimestamp);
    return false;
  }
  const TimestampAge age = timestamps_.check_segment(inspection);
  // RFC 9293 section 3.10.7.4.
  const bool lacks_ack = (packet.tcp_flags & (kTcpAck | kTcpSyn | kTcpRst)) == 0;
  if ((age == TimestampAge::kCurrent && !lacks_ack) || packet.payload.empty() ||
      !inspection.has_row()) [[likely]] {
    return true;
  }
  if (age == TimestampAge::kAmbiguous) {
    // The retransmission that filled a gap may have overtaken this segment.
    if (inspection.flow.has_had_gap && !lacks_ack && ambiguous_.add_segment(inspection))
      return true;
    inspection.context.drop(DropReason::kAmbiguousTimestamp);
  } else {
    inspect_unconfirmed(inspection, /*has_bad_checksum=*/false);
  }
  return false;
}

[[gnu::always_inline]] inline void FlowInspector::match_packet(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  matcher_.start_packet(inspection);
  matcher_.match_headers(packet.protocol == kTcp ? reassembler_.inspect_segment(inspection)
                                                 : inspect_payload(inspection));
  if (inspection.has_overlap_conflict) [[unlikely]] {
    reporter_.report_overlap(packet, inspection.context, inspection.counters,
                             "stream.overlap_different_data");
  }
  apply_matches(inspection);
  if (inspection.flow.is_undecided(packet.direction)) [[unlikely]] {
    if (closes_stream(packet)) {
      finish_message(inspection, packet.direction, get_end_sequence(packet), /*is_closed=*/true);
    } else {
      update_public_endpoint(inspection);
    }
  }
  if (inspection.is_over_limit && settings_.drops_at_limit) drop_at_limit(inspection);
}

// Inspects a payload that is not part of a stream. Returns whether there is one.
bool FlowInspector::inspect_payload(Inspection& inspection) {
  Window window{.bytes = get_text(inspection.packet.payload)};
  if (window.bytes.empty()) return false;
  applications_.inspect_datagram(inspection);
  if (inspection.flow.application == Application::kQuic) {
    window.bytes = window.bytes.substr(0, quic_depths_.count_datagram(inspection));
    if (window.bytes.empty()) return false;
  }
  inspection.counters.inspected_bytes += window.bytes.size();
  matcher_.select_rules(window);
  matcher_.match_payload(window, {0, window.get_end()});
  return true;
}

void FlowInspector::apply_matches(Inspection& inspection) {
  if (!matcher_.get_matches().empty()) actions_.apply_matches(inspection, matcher_.get_matches());
}

// A reply ends the peer's message, whose matches therefore precede those of the reply.
void FlowInspector::inspect_acknowledgement(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Direction direction = reverse_direction(packet.direction);
  const Stream& peer = inspection.flow.get_stream(direction);
  if (inspection.flow.has_rare_blobs && (packet.tcp_flags & kTcpAck) != 0) {
    ambiguous_.release_acknowledged(inspection);
    if (peer.get_position(packet.tcp_acknowledgement) > peer.get_next_position() + peer.has_fin) {
      confirm_bytes(inspection, direction);
    }
  }
  reassembler_.record_acknowledgement(inspection);
  if (!inspection.flow.is_undecided(direction)) return;
  if (const auto sequence = find_replied_sequence(packet, peer)) {
    finish_message(inspection, direction, *sequence, peer.has_fin);
  }
}

void FlowInspector::confirm_bytes(Inspection& cause, Direction direction) {
  if (cause.flow.is_blocked || cause.flow.is_passed) return;
  Packet segment = make_empty_segment(cause.packet, direction,
                                      cause.flow.get_stream(direction).get_next_sequence());
  Inspection inspection = cause.derive(segment);
  segment.payload = get_text_bytes(unconfirmed_.take_bytes(inspection));
  if (segment.payload.empty()) return;
  matcher_.start_packet(inspection);
  reassembler_.inspect_segment(inspection);
  unconfirmed_.mark_reported_matches(matcher_);
  // The receiver has these bytes, so a RST for it must follow them.
  segment = make_empty_segment(segment, direction, get_end_sequence(segment));
  apply_matches(inspection);
  cause.is_over_limit |= inspection.is_over_limit;
}

// Applies the matches that hold if the message in `direction` ends before `sequence`.
void FlowInspector::finish_message(Inspection& cause, Direction direction, std::uint32_t sequence,
                                   bool is_closed) {
  if (cause.flow.is_blocked || cause.flow.is_passed) return;
  const Packet segment = make_empty_segment(cause.packet, direction, sequence);
  Inspection inspection = cause.derive(segment);
  matcher_.start_packet(inspection);
  const Stream& stream = inspection.get_stream();
  if (stream.awaits_message_end || is_closed || has_parsed_protocol(inspection)) {
    reassembler_.finish_message(inspection, sequence);
  }
  if (is_closed && stream.has_partial_message &&
      (!cause.has_packet || stream.get_next_sequence() == sequence)) {
    applications_.close_stream(inspection);
  }
  apply_matches(inspection);
  update_public_endpoint(inspection);
  cause.is_over_limit |= inspection.is_over_limit;
}

void FlowInspector::finish_matches(const FlowKey& key, Flow& flow, Context& context,
                                   Counters& counters) {
  if (!flow.may_match_at_expiry()) return;
  Packet packet{.flow = key, .time = context.get_time()};
  buffers_.load({key, flow.allocation, Direction::kInbound}, BlobKind::kPublicEndpoint,
                public_endpoint_);
  if (!public_endpoint_.empty()) {
    packet.is_translated = true;
    packet.public_address = public_endpoint_[0].address;
    packet.public_port = public_endpoint_[0].port;
  }
  Inspection inspection{packet, context, counters, flow, {}, /*has_packet=*/false};
  for (const Direction direction :
       {flow.client_direction, reverse_direction(flow.client_direction)}) {
    const Stream& stream = flow.get_stream(direction);
    if (flow.has_rare_blobs) confirm_bytes(inspection, direction);
    if (flow.is_undecided(direction)) {
      finish_message(inspection, direction, stream.get_next_sequence(), /*is_closed=*/true);
    }
  }
}

void FlowInspector::erase_rows(const FlowKey& key, Flow& flow) {
  timestamps_.erase_row(key, flow);
  if (flow.application == Application::kQuic) quic_depths_.erase_row(key);
}

// Keeps the translation while the flow's expiry may raise an alert. If the quota has no room,
// that alert only lacks the public endpoint, so no limit applies.
void FlowInspector::update_public_endpoint(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  if (!packet.is_translated) return;
  const BufferOwner owner = inspection.get_owner(Direction::kInbound);
  if (inspection.flow.may_match_at_expiry()) {
    buffers_.store(owner, BlobKind::kPublicEndpoint,
                   std::array{PublicEndpoint{packet.public_address, packet.public_port}});
  } else {
    buffers_.erase(owner, BlobKind::kPublicEndpoint);
  }
}

}  // namespace chainkeeper::ids
