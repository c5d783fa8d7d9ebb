#include "flow_inspector.h"

#include <algorithm>
#include <array>
#include <cstdlib>

#include "application/parser_stream.h"
#include "message_end.h"

namespace chainkeeper::ids {
namespace {

// A TCP stream has already consumed the segment, and would not inspect its retransmission.
void drop_at_limit(const Inspection& inspection) {
  inspection.drop_packet(DropReason::kInspectionLimit);
  if (inspection.packet.protocol != kTcp || inspection.flow.is_blocked) return;
  inspection.flow.is_blocked = true;
  inspection.get_stream().is_blocked_by_limit = true;
}

// Returns whether the segment lies outside any window that its receiver can have. Forged segments
// and those of earlier connections do.
bool is_outside_window(const Packet& packet, const Flow& flow) {
  const Stream& stream = flow.get_stream(packet.direction);
  const Stream& peer = flow.get_stream(reverse_direction(packet.direction));
  const Position begin = stream.get_position(get_payload_sequence(packet));
  if (!stream.has_origin) return false;
  return begin < 0 || (begin > stream.get_next_position() + kMaxUnseenBytes && peer.has_origin &&
                       std::abs(peer.get_position(packet.tcp_acknowledgement) -
                                peer.get_next_position()) > kMaxUnseenBytes);
}

bool has_unconfirmed_close(const Stream& stream) {
  return static_cast<Parser>(stream.parser) == Parser::kClosed;
}

}  // namespace

FlowInspector::FlowInspector(TableSetup& setup, const Settings& settings, const RuleSet& rules,
                             QuotaTable& quotas, BufferStore& buffers, FlowTable& flows,
                             Matcher& matcher, Reporter& reporter, EditCounterTable& edits)
    : settings_(settings),
      buffers_(buffers),
      flows_(flows),
      matcher_(matcher),
      reporter_(reporter),
      connections_(setup, settings, buffers, flows),
      applications_(setup, settings, rules, quotas, buffers, flows, matcher),
      reassembler_(settings, buffers, matcher, applications_),
      actions_(settings, rules, buffers, reporter),
      blocks_(setup, rules, matcher),
      reclaimer_(setup, quotas, flows),
      normalizer_(settings, buffers, reclaimer_, reporter, edits),
      fast_path_(settings, rules, flows, normalizer_, reassembler_) {}

void FlowInspector::release_subscriber(const HostRange& hosts) {
  applications_.release_subscriber(hosts);
}

bool FlowInspector::inspect_packet(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  if (flow.is_blocked || flow.may_be_blocked) [[unlikely]] {
    review_block(inspection);
  }
  if (packet.protocol != kTcp) {
    inspect_member(inspection);
    if (flow.is_blocked) [[unlikely]]
      buffers_.erase(inspection.get_owner(Direction::kOutbound), BlobKind::kParserState);
    return true;
  }
  const bool is_editable = normalizer_.edit_segment(inspection);
  const Membership membership =
      is_editable ? connections_.apply_handshake(inspection) : Membership::kInvalid;
  std::optional<DropReason> drop_reason =
      is_editable ? normalizer_.check_segment(inspection, membership) : DropReason::kInvalidSegment;
  if (flow.has_ambiguous_roles && !drop_reason && ConnectionTracker::contradicts_roles(inspection))
      [[unlikely]]
    drop_reason = DropReason::kInvalidSegment;
  if (drop_reason || membership != Membership::kMember) [[unlikely]] {
    if (!drop_reason && membership == Membership::kInvalid)
      reporter_.report_anomaly(packet, inspection.context, "stream.unexpected_syn_ack");
    inspection.is_payload_discarded |= drop_reason.has_value();
    inspect_foreign_segment(inspection);
    if (drop_reason) inspection.drop_packet(*drop_reason);
    return !drop_reason;
  }
  inspect_member(inspection);
  if (closes_stream(packet)) ConnectionTracker::record_close(inspection);
  if (inspection.has_lost_state && !flow.is_blocked) [[unlikely]] {
    normalizer_.report_limit(inspection);
  }
  return true;
}

[[gnu::always_inline]] inline void FlowInspector::inspect_member(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  connections_.record_packet(inspection);
  normalizer_.release_acknowledged(inspection);
  const Direction peer = reverse_direction(packet.direction);
  if (packet.protocol == kTcp &&
      (flow.is_undecided(peer) || has_unconfirmed_close(flow.get_stream(peer)))) {
    inspect_acknowledgement(inspection);
  }
  inspection.may_be_dropped |= flow.is_blocked;
  if (reporter_.enforce_block(packet, flow, inspection.context)) return;
  const bool has_stream_data = packet.protocol == kTcp && !packet.payload.empty() &&
                               !has_tcp_flags(packet, kTcpRst) && !inspection.is_payload_discarded;
  if (flow.is_passed_by_hello) [[unlikely]] {
    inspect_later_hello(inspection);
  } else if (flow.is_passed) {
    skip_passed_payload(inspection, has_stream_data);
  } else if (!has_stream_data || !inspection.has_row() || accept_payload(inspection)) {
    match_packet(inspection);
    if (flow.is_passed && !flow.is_passed_by_hello) [[unlikely]]
      skip_passed_payload(inspection, /*has_stream_data=*/false);
  }
  if (inspection.removed_byte_count != 0 && inspection.headers.is_reassembled) [[unlikely]]
    Normalizer::replace_fragments(inspection);
}

// The bytes that matched the pass rule may be lost behind the detector, and no others may then take
// their positions.
void FlowInspector::skip_passed_payload(Inspection& inspection, bool has_stream_data) {
  if (inspection.is_payload_discarded) return;
  Flow& flow = inspection.flow;
  const bool keeps_copies = settings_.normalizes(inspection);
  if (has_stream_data && keeps_copies) {
    if (flow.has_lost_buffers) {
      flow.has_lost_buffers = false;
      if (settings_.drops_at_limit) return drop_at_limit(inspection);
      inspection.has_lost_state = true;
    } else if (normalizer_.conflicts_with_copies(inspection)) {
      reporter_.report_overlap(inspection);
      return inspection.drop_packet(DropReason::kStreamOverlap);
    } else {
      normalizer_.remove_acknowledged_start(inspection);
    }
  }
  flows_.skip_payload(flow, inspection.packet, keeps_copies);
}

// The hello that earned the pass may be lost behind the detector, and connections may share a flow.
// So each ClientHello must earn it again.
void FlowInspector::inspect_later_hello(Inspection& inspection) {
  Flow& flow = inspection.flow;
  Stream& stream = inspection.get_stream();
  if (stream.get_next_position() >= settings_.stream_depth) return;
  stream.set_next_position(std::min<Position>(
      stream.get_next_position() + std::ssize(inspection.packet.payload), UINT32_MAX));
  matcher_.start_packet(inspection);
  applications_.inspect_datagram(inspection);
  if (inspection.has_overlap_conflict) reporter_.report_overlap(inspection);
  if (inspection.completes_quic_hello || inspection.is_over_limit) {
    flow.is_passed = flow.is_passed_by_hello = false;
    matcher_.match_headers(/*has_new_payload=*/true);
    apply_matches(inspection);
  }
  if (inspection.is_over_limit && settings_.drops_at_limit) drop_at_limit(inspection);
}

// A rule for a flow's first packets matches when the segment's connection replaces the row's.
void FlowInspector::inspect_foreign_segment(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Flow& flow = inspection.flow;
  if (reporter_.enforce_block(packet, flow, inspection.context) || flow.is_passed) return;
  Flow temporary_flow = has_tcp_flags(packet, kTcpSyn) ? make_flow(packet) : flow;
  if (flow.is_answered()) temporary_flow.get_stream(packet.direction).has_sent = true;
  inspect_alone(inspection, temporary_flow);
}

void FlowInspector::review_block(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  if (get_block_reason(flow) != DropReason::kDropRule || !blocks_.needs_review(packet.flow) ||
      blocks_.review_block(inspection)) {
    return;
  }
  // The streams have not followed the dropped segments.
  if (flow.is_blocked && packet.protocol == kTcp) flows_.restart_flow(flow, packet);
  flow.is_blocked = flow.may_be_blocked = false;
}

bool FlowInspector::ignores_payload(const Packet& packet, const Flow& flow) const {
  if (flow.is_blocked && blocks_.needs_review(packet.flow)) return false;
  const bool is_decided = flow.is_blocked || flow.is_exempt();
  if (packet.protocol != kTcp) {
    return is_decided ||
           (flow.application == Application::kQuic && !is_dns_flow(packet.flow) &&
            flow.get_stream(packet.direction).get_next_position() >= settings_.stream_depth);
  }
  // See FlowTable::accept_valid_checksum.
  const auto can_restart = [&](const Stream& stream) {
    return !(stream.has_sent_valid_checksum || stream.has_offloaded_checksums || flow.is_blocked ||
             settings_.checksum_policy == ChecksumPolicy::kIgnore);
  };
  const Stream& stream = flow.get_stream(packet.direction);
  if (!stream.has_origin || (packet.tcp_flags & (kTcpSyn | kTcpRst)) != 0 ||
      (flow.is_opening && !is_decided) || std::ranges::any_of(flow.streams, can_restart)) {
    return false;
  }
  const Position position =
      std::min(stream.get_next_position(), stream.get_position(packet.tcp_sequence));
  return is_decided || position - kOrigin >= settings_.stream_depth;
}

bool FlowInspector::inspect_fragment(const Packet& fragment, Context& context, Counters& counters) {
  Flow temporary_flow = make_flow(fragment);
  bool may_be_dropped = false;
  Inspection inspection{fragment,      context, counters, temporary_flow, find_headers(fragment),
                        may_be_dropped};
  matcher_.start_packet(inspection);
  matcher_.match_headers(/*has_new_payload=*/true);
  apply_matches(inspection);
  return may_be_dropped;
}

void FlowInspector::inspect_alone(const Inspection& inspection, Flow temporary_flow) {
  temporary_flow.unacknowledged_mask = 0;
  temporary_flow.allocation = {};
  temporary_flow.interned_indexes = {};
  temporary_flow.has_rare_blobs = temporary_flow.has_handshake_row = false;
  for (Stream& stream : temporary_flow.streams) {
    stream.awaits_message_end = false;
    stream.has_partial_message = false;
    stream.is_unparsed = true;
  }
  Inspection alone{inspection.packet, inspection.context, inspection.counters,
                   temporary_flow,    inspection.headers, inspection.may_be_dropped};
  alone.may_be_repeated = inspection.may_be_repeated;
  alone.is_payload_discarded = inspection.is_payload_discarded;
  connections_.record_packet(alone);
  match_packet(alone);
}

// Returns false, having handled the segment, if its data must not join the stream.
[[gnu::always_inline]] inline bool FlowInspector::accept_payload(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  const Stream& stream = inspection.get_stream();
  const Position begin = stream.get_position(packet.tcp_sequence);
  if (std::min(begin, stream.get_next_position()) - kOrigin >= settings_.stream_depth) return true;
  if (!flow.is_normalized && is_outside_window(packet, flow)) [[unlikely]] {
    if (begin - kOrigin >= settings_.stream_depth) return true;
    inspection.may_be_repeated = flow.has_payload_match;
    inspect_alone(inspection, flow);
    return false;
  }
  // The sender can retransmit this segment once it has steps again. Each one also rewrites the
  // lists of held and copied ranges.
  if ((flow.is_normalized && !matcher_.get_budget().admit_packet()) ||
      (inspection.get_owner().has_blob(BlobKind::kHeldRanges) && settings_.normalizes(inspection) &&
       !matcher_.charge_held_ranges(buffers_.count_held_ranges(inspection.get_owner()))))
      [[unlikely]] {
    ++inspection.counters.step_limit_hits;
    inspection.drop_packet(DropReason::kInspectionLimit);
    return false;
  }
  // The FIN was lost behind the detector, and the parser cannot continue the message.
  const bool follows_close =
      has_unconfirmed_close(stream) && settings_.keeps_first_bytes(inspection) &&
      stream.get_position(get_end_sequence(packet)) > stream.get_next_position();
  if (follows_close || normalizer_.conflicts_with_copies(inspection)) [[unlikely]] {
    drop_conflicting_segment(inspection);
    return false;
  }
  if (flow.has_lost_buffers) [[unlikely]] {
    flow.has_lost_buffers = false;
    inspection.is_over_limit = true;
    // The flow is blocked now, also if its segment has no room for a copy.
    if (settings_.drops_at_limit) return true;
  }
  reclaimer_.reclaim_buffers(inspection, Resource::kBufferBytes);
  return normalizer_.copy_payload(inspection);
}

void FlowInspector::drop_conflicting_segment(const Inspection& inspection) {
  reporter_.report_overlap(inspection);
  inspect_alone(inspection, inspection.flow);
  inspection.drop_packet(DropReason::kStreamOverlap);
}

[[gnu::always_inline]] inline void FlowInspector::match_packet(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  matcher_.start_packet(inspection);
  matcher_.match_headers(packet.protocol == kTcp ? reassembler_.inspect_segment(inspection)
                                                 : inspect_payload(inspection));
  if (Stream& stream = inspection.get_stream(); stream.has_new_protocol) [[unlikely]] {
    // After a server's greeting, only the client's bytes may identify the protocol.
    stream.has_new_protocol = inspection.get_application() == Application::kUnknown;
  }
  if (inspection.has_overlap_conflict) [[unlikely]] {
    reporter_.report_overlap(inspection);
  }
  apply_matches(inspection);
  if (inspection.has_identified_greeting) [[unlikely]]
    match_greeting(inspection);
  if (inspection.flow.is_undecided(packet.direction)) [[unlikely]] {
    if (closes_stream(packet)) {
      // Data may follow a RST that has overtaken it or is lost behind the detector. The parser
      // must see that data, so it runs until the flow expires.
      const bool stops_parser =
          (packet.tcp_flags & kTcpRst) == 0 || !settings_.keeps_first_bytes(inspection);
      finish_message(inspection, packet.direction, get_end_sequence(packet), stops_parser);
    } else {
      update_public_endpoint(inspection);
    }
  } else if (inspection.get_owner(Direction::kInbound).has_blob(BlobKind::kPublicEndpoint)) {
    update_public_endpoint(inspection);
  }
  if (inspection.is_over_limit && settings_.drops_at_limit) drop_at_limit(inspection);
}

// Inspects a payload that is not part of a stream. Returns whether there is one.
bool FlowInspector::inspect_payload(Inspection& inspection) {
  Window window{.bytes = get_text(inspection.packet.payload)};
  if (window.bytes.empty()) return false;
  applications_.inspect_datagram(inspection);
  if (inspection.flow.application == Application::kQuic) {
    window.bytes = window.bytes.substr(0, count_quic_bytes(inspection));
    if (window.bytes.empty()) return false;
  }
  inspection.counters.inspected_bytes += window.bytes.size();
  matcher_.select_rules(window);
  matcher_.match_payload(window, {0, window.get_end()});
  return true;
}

// Counts the datagram of a QUIC flow, and returns how many of its bytes are within the depth.
std::size_t FlowInspector::count_quic_bytes(const Inspection& inspection) const {
  constexpr Position kMaxQuicDepth = UINT32_MAX;  // A greater one is unlimited.
  const Position size = std::ssize(inspection.packet.payload);
  if (settings_.stream_depth > kMaxQuicDepth || !inspection.has_row()) return size;
  Stream& stream = inspection.get_stream();
  const Position byte_count =
      std::clamp<Position>(settings_.stream_depth - stream.get_next_position(), 0, size);
  stream.set_next_position(stream.get_next_position() + byte_count);
  inspection.counters.beyond_depth_bytes += size - byte_count;
  if (byte_count < size && settings_.drops_beyond_depth)
    inspection.context.drop(DropReason::kStreamDepth);
  return byte_count;
}

void FlowInspector::apply_matches(Inspection& inspection) {
  if (inspection.has_skipped_work && !(settings_.drops_at_limit && inspection.has_packet))
      [[unlikely]]
    reporter_.report_state_anomaly(inspection.packet, inspection.context, "inspection.limit");
  if (matcher_.get_matches().empty()) return;
  if (const Rule* rule = actions_.apply_matches(inspection, matcher_.get_matches())) {
    blocks_.record_block(inspection, *rule);
  }
}

// The server may never send again.
void FlowInspector::match_greeting(Inspection& cause) {
  const Direction direction = reverse_direction(cause.packet.direction);
  const Stream& stream = cause.flow.get_stream(direction);
  if (cause.flow.is_passed || static_cast<Parser>(stream.parser) != Parser::kDetection) return;
  const Packet segment = make_empty_segment(cause.packet, direction, stream.get_next_sequence());
  Inspection inspection = cause.derive(segment);
  matcher_.start_packet(inspection);
  applications_.match_greeting(inspection);
  apply_matches(inspection);
  cause.is_over_limit |= inspection.is_over_limit;
}

// A reply ends the peer's message, whose matches therefore precede those of the reply.
void FlowInspector::inspect_acknowledgement(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Direction direction = reverse_direction(packet.direction);
  Stream& peer = inspection.flow.get_stream(direction);
  reassembler_.record_acknowledgement(inspection);
  if (inspection.flow.is_undecided(direction)) {
    if (const auto sequence = find_replied_sequence(packet, peer)) {
      // A FIN may follow a gap, so only its acknowledgement shows that the stream ends here.
      finish_message(inspection, direction, *sequence, acknowledges_fin(packet, peer));
    }
  }
  // A keepalive may follow an acknowledged FIN, with a garbage byte at its position.
  if (has_unconfirmed_close(peer) && acknowledges_fin(packet, peer)) {
    peer.parser = static_cast<std::uint8_t>(Parser::kNone);
  }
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
    // Otherwise later data passes, and may restart the parser.
    if (settings_.keeps_first_bytes(cause))
      inspection.get_stream().parser = static_cast<std::uint8_t>(Parser::kClosed);
  }
  apply_matches(inspection);
  update_public_endpoint(inspection);
  cause.is_over_limit |= inspection.is_over_limit;
  cause.has_lost_state |= inspection.has_lost_state;
}

void FlowInspector::finish_matches(const FlowKey& key, Flow& flow, Context& context,
                                   Counters& counters) {
  if (!flow.may_match_at_expiry()) return;
  Packet packet{.flow = key, .time = context.get_time()};
  buffers_.load(flow.get_owner(key, Direction::kInbound), BlobKind::kPublicEndpoint,
                public_endpoint_);
  if (!public_endpoint_.empty()) {
    packet.is_translated = true;
    packet.public_address = public_endpoint_[0].address;
    packet.public_port = public_endpoint_[0].port;
  }
  bool may_be_dropped = false;
  Inspection inspection{packet, context, counters, flow, {}, may_be_dropped, /*has_packet=*/false};
  for (const Direction direction :
       {flow.client_direction, reverse_direction(flow.client_direction)}) {
    const Stream& stream = flow.get_stream(direction);
    if (!flow.is_undecided(direction)) continue;
    packet.direction = direction;  // The stream's sender pays.
    matcher_.get_budget().run_charged(packet, [&] {
      finish_message(inspection, direction, stream.get_next_sequence(), /*is_closed=*/true);
    });
  }
}

void FlowInspector::erase_rows(const FlowKey& key, Flow& flow) {
  connections_.erase_row(key, flow);
  if (flow.is_blocked || flow.may_be_blocked) blocks_.erase_row(key);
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
