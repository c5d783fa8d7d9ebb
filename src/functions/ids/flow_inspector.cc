#include "flow_inspector.h"

#include <array>
#include <cstdlib>
#include <utility>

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
  if (!stream.has_origin || stream.is_origin_disputed) return false;
  return begin < 0 || (begin > stream.get_next_position() + kMaxUnseenBytes && peer.has_origin &&
                       std::abs(peer.get_position(packet.tcp_acknowledgement) -
                                peer.get_next_position()) > kMaxUnseenBytes);
}

// Returns whether the segment is the server's, after SYN-ACKs among which the client has not
// chosen.
bool awaits_origin_choice(const Inspection& inspection) {
  return inspection.flow.is_opening && inspection.flow.has_server_syn &&
         inspection.get_stream().is_origin_disputed && !inspection.is_to_server();
}

// Returns whether the segment may be the server's for a SYN-ACK that the client does not use. Its
// acknowledgement is then that of a connection which the server has forgotten.
bool may_be_of_other_handshake(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Position begin = inspection.get_stream().get_position(get_payload_sequence(packet));
  if (awaits_origin_choice(inspection)) return true;
  if ((packet.tcp_flags & kTcpSyn) != 0)
    return get_payload_sequence(packet) != inspection.get_stream().origin_sequence;
  // A keepalive has the sequence number of the SYN-ACK.
  return inspection.flow.has_server_syn && !inspection.is_to_server() && begin < kOrigin - 1;
}

// Returns whether the payload is within the window that follows the SYN-ACK of `stream`.
bool is_in_initial_window(const Packet& packet, const Stream& stream) {
  const Position begin = stream.get_position(get_payload_sequence(packet));
  return begin >= kOrigin && begin + std::ssize(packet.payload) <= kOrigin + kMaxEarlyDataOffset;
}

// Returns whether the segment is a further SYN-ACK whose window has no position in common with the
// server's stream. accept_payload can then drop its data until the client has chosen it.
bool proposes_distant_origin(const Inspection& inspection) {
  const Stream& stream = inspection.get_stream();
  const Position origin = stream.get_position(get_payload_sequence(inspection.packet));
  const Position end = std::max(stream.get_next_position(), kOrigin + kMaxEarlyDataOffset);
  return awaits_origin_choice(inspection) &&
         (origin < kOrigin - kMaxEarlyDataOffset || origin > end + kMaxEarlyDataOffset);
}

bool has_unconfirmed_close(const Stream& stream) {
  return static_cast<Parser>(stream.parser) == Parser::kClosed;
}

bool has_syn_flags(const Packet& packet, std::uint8_t flags) {
  return (packet.tcp_flags & (kTcpSyn | kTcpAck | kTcpRst)) == flags;
}

// Returns whether the client may be choosing a SYN-ACK other than that of the server's stream.
bool acknowledges_other_origin(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Stream& peer = inspection.flow.get_stream(reverse_direction(packet.direction));
  return inspection.flow.is_opening && peer.is_origin_disputed && inspection.is_to_server() &&
         has_syn_flags(packet, kTcpAck) && packet.tcp_acknowledgement != peer.origin_sequence;
}

// Returns false for each packet of an ordinary connection.
bool may_replace_syn(const Packet& packet, const Flow& flow) {
  if (flow.is_blocked) return false;
  const bool has_syn = (packet.tcp_flags & kTcpSyn) != 0;
  if (flow.has_rare_blobs && (has_syn || flow.is_opening)) return true;
  return flow.get_stream(flow.client_direction).is_origin_disputed ||
         (has_syn && (flow.is_established || flow.get_stream(packet.direction).has_sent));
}

}  // namespace

FlowInspector::FlowInspector(TableSetup& setup, const Settings& settings, const RuleSet& rules,
                             QuotaTable& quotas, BufferStore& buffers, FlowTable& flows,
                             Matcher& matcher, Reporter& reporter)
    : settings_(settings),
      buffers_(buffers),
      flows_(flows),
      matcher_(matcher),
      reporter_(reporter),
      timestamps_(setup),
      quic_depths_(setup, settings),
      unconfirmed_(buffers),
      proposed_syns_(buffers),
      applications_(setup, settings, rules, quotas, buffers, matcher),
      reassembler_(settings, buffers, matcher, applications_),
      actions_(settings, rules, buffers, reporter),
      unacknowledged_(buffers),
      blocks_(setup, rules, matcher),
      reclaimer_(setup, quotas, flows) {}

void FlowInspector::declare_appended_tables(TableSetup& setup) {
  early_segments_.emplace(setup, settings_, buffers_);
  flows_.declare_idle_index(setup);
}

void FlowInspector::release_subscriber(const IpAddress& subscriber) {
  early_segments_->release_subscriber(subscriber);
  applications_.release_subscriber(subscriber);
}

void FlowInspector::inspect_packet(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  if (flow.is_blocked || flow.may_be_blocked) [[unlikely]] {
    review_block(inspection);
  }
  if ((flow.is_opening || flow.has_rare_blobs || flow.has_displaced_connection) &&
      inspection.has_row() && flows_.may_precede_syn_ack(flow, packet)) [[unlikely]] {
    return inspect_early_segment(inspection);
  }
  if (flow.unacknowledged_mask != 0 && inspection.is_origin_pending()) [[unlikely]] {
    adopt_early_copies(inspection);
  }
  inspect_in_flow(inspection);
}

// A saved state without the table of EarlySegments has their bytes only as UnacknowledgedBytes,
// which the SYN-ACK erases.
void FlowInspector::adopt_early_copies(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  if (!has_syn_flags(packet, kTcpSyn | kTcpAck) || early_segments_->has_bytes(packet)) return;
  unacknowledged_.visit_runs(inspection, [&](std::uint32_t sequence, std::string_view bytes) {
    if (sequence - get_payload_sequence(packet) >= kMaxEarlyDataOffset) return;
    Packet segment = make_empty_segment(packet, packet.direction, sequence);
    segment.payload = get_text_bytes(bytes);
    early_segments_->add_segment(inspection.derive(segment), {});
  });
}

void FlowInspector::inspect_early_segment(Inspection& inspection) {
  const bool is_ignored = ignores_payload(inspection.packet, inspection.flow);
  if (settings_.has_payload_drop_rules && !is_ignored &&
      early_segments_->conflicts_with_segment(inspection)) {
    return drop_conflicting_segment(inspection);
  }
  early_rule_hashes_.emplace();
  const bool is_dropped = !inspect_in_flow(inspection) && inspection.may_be_dropped;
  const std::vector<std::uint64_t> rule_hashes = *std::exchange(early_rule_hashes_, std::nullopt);
  if (is_ignored || is_dropped || inspection.flow.is_blocked ||
      early_segments_->add_segment(inspection, rule_hashes)) {
    return;
  }
  inspection.record_limit(&Counters::buffer_limit_hits);
  if (settings_.drops_at_limit) drop_at_limit(inspection);
}

// Returns whether the packet was matched with the state of its flow.
[[gnu::always_inline]] inline bool FlowInspector::inspect_in_flow(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  const bool may_move_origin = acknowledges_other_origin(inspection);
  if (packet.protocol == kTcp &&
      (may_replace_syn(packet, flow) || (flow.has_rare_blobs && find_implied_answer(inspection))) &&
      inspection.has_row()) [[unlikely]] {
    update_handshake(inspection);
  } else {
    flows_.update_state(inspection);
  }
  if (packet.protocol == kTcp && has_syn_flags(packet, kTcpSyn | kTcpAck) && flow.is_opening) {
    restore_early_data(inspection, packet.direction, get_payload_sequence(packet));
  } else if (may_move_origin) [[unlikely]] {
    restore_early_data(inspection, reverse_direction(packet.direction), packet.tcp_acknowledgement);
  }
  if (flow.unacknowledged_mask != 0 && !may_be_of_other_handshake(inspection))
    unacknowledged_.release_acknowledged(inspection);
  if (packet.protocol == kTcp &&
      (flow.has_rare_blobs || flow.is_undecided(reverse_direction(packet.direction)) ||
       has_unconfirmed_close(flow.get_stream(reverse_direction(packet.direction))))) {
    inspect_acknowledgement(inspection);
  }
  inspection.may_be_dropped |= flow.is_blocked;
  if (reporter_.enforce_block(packet, flow, inspection.context)) return false;
  if (flow.is_passed) {
    flows_.skip_payload(flow, packet);
    return false;
  }
  if (packet.protocol == kTcp && !accept_segment(inspection)) return false;
  match_packet(inspection);
  return true;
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

// `temporary_flow` gets no row, so that no verdict or flowbit has a lasting effect.
void FlowInspector::inspect_alone(const Inspection& inspection, Flow temporary_flow) {
  temporary_flow.unacknowledged_mask = 0;
  temporary_flow.allocation = {};
  temporary_flow.has_rare_blobs = false;
  for (Stream& stream : temporary_flow.streams) {
    stream.awaits_message_end = false;
    stream.has_partial_message = false;
    stream.is_unparsed = true;
  }
  Inspection alone{inspection.packet, inspection.context, inspection.counters,
                   temporary_flow,    inspection.headers, inspection.may_be_dropped};
  alone.may_be_repeated = inspection.may_be_repeated;
  flows_.update_state(alone);
  match_packet(alone);
}

void FlowInspector::inspect_unconfirmed(Inspection& inspection, bool has_bad_checksum) {
  inspect_alone(inspection, inspection.flow);
  rule_hashes_.clear();
  if (!matcher_.get_matches().empty() && !inspection.may_be_repeated)
    actions_.append_rule_hashes(rule_hashes_);
  unconfirmed_.add_segment(inspection, has_bad_checksum, rule_hashes_);
  // Such a segment bypasses FlowTable::update_flow.
  if (has_bad_checksum)
    flows_.get_idle_index().record_activity(inspection.packet.flow, inspection.packet.time);
  update_public_endpoint(inspection);
}

// Returns false, having handled the segment, if its receiver may discard its data.
[[gnu::always_inline]] inline bool FlowInspector::accept_segment(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  if (inspection.get_stream().get_next_position() - kOrigin >= settings_.stream_depth) return true;
  // A further SYN-ACK would also make the client read the unparsed data that has overtaken it. Data
  // after a gap is not read before the client's ACK has restored it.
  if (inspection.has_overlap_conflict && settings_.has_payload_drop_rules) [[unlikely]] {
    if (!proposes_distant_origin(inspection) || early_segments_->has_first_byte(packet)) {
      drop_conflicting_segment(inspection);
      return false;
    }
    early_segments_->extend_timeout(packet);
  }
  const bool has_data =
      !packet.payload.empty() && (packet.tcp_flags & kTcpRst) == 0 && inspection.has_row();
  if (has_data && !accept_payload(inspection)) return false;
  const TimestampAge age = timestamps_.check_segment(inspection);
  // RFC 9293 section 3.10.7.4.
  const bool lacks_ack = (packet.tcp_flags & (kTcpAck | kTcpSyn | kTcpRst)) == 0;
  const bool is_doubtful =
      age != TimestampAge::kCurrent || lacks_ack || inspection.headers.has_unknown_checksum;
  if (!has_data || (!is_doubtful && !settings_.has_payload_drop_rules)) [[likely]] {
    return true;
  }
  // A drop cannot wait for the acknowledgement, and many receivers accept an ambiguous timestamp.
  // Such data joins the stream, and its copy keeps other bytes from taking its positions.
  if (settings_.has_payload_drop_rules || (age != TimestampAge::kStale && !lacks_ack)) {
    return copy_payload(inspection, is_doubtful);
  }
  inspection.may_be_repeated |= unconfirmed_.repeats_bytes(inspection);
  inspect_unconfirmed(inspection, /*has_bad_checksum=*/false);
  return false;
}

void FlowInspector::inspect_proposed_syn(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Stream& stream = inspection.get_stream();
  inspection.may_be_repeated |= inspection.flow.has_payload_match && stream.has_origin &&
                                get_payload_sequence(packet) == stream.origin_sequence;
  inspect_alone(inspection, make_flow(packet));
  // The client then repeats its SYN without data.
  if (!record_syn(inspection) && settings_.has_payload_drop_rules) {
    inspection.drop_packet(DropReason::kStreamOverlap);
  }
}

bool FlowInspector::record_syn(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  proposed_syns_.load_syns(inspection, packet.direction);
  return proposed_syns_.add_syn({get_payload_sequence(packet), get_text(packet.payload)}) &&
         proposed_syns_.store_syns(inspection);
}

// Data that acknowledges a proposed SYN shows that the server has accepted it, as the SYN-ACK does.
// So does a client's segment that continues it. Returns an acknowledgement number for that SYN.
std::optional<std::uint32_t> FlowInspector::find_implied_answer(
    const Inspection& inspection) const {
  const Packet& packet = inspection.packet;
  const Flow& flow = inspection.flow;
  if (flow.is_blocked) return std::nullopt;
  // Only a SYN-ACK withdraws the waiver of the server's payload.
  const Stream& server = flow.get_stream(reverse_direction(flow.client_direction));
  if (inspection.is_to_server() &&
      (flow.is_passed || server.get_next_position() - kOrigin >= settings_.stream_depth)) {
    return std::nullopt;
  }
  const auto answer = flows_.has_overtaken_syn_ack(flow, packet)
                          ? packet.tcp_acknowledgement
                          : flows_.find_continued_syn(flow, packet);
  return answer && !ignores_payload(packet, flow) ? answer : std::nullopt;
}

// Updates the connection's state. Late packets of an earlier connection may restart the flow, so
// each SYN of the client is kept until its handshake ends, and a SYN-ACK restores the one that it
// answers.
void FlowInspector::update_handshake(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  const bool is_syn = has_syn_flags(packet, kTcpSyn);
  const bool is_syn_ack = has_syn_flags(packet, kTcpSyn | kTcpAck);
  Direction direction = flow.client_direction;
  if (!flow.is_opening && is_syn) direction = packet.direction;
  if (!flow.is_opening && is_syn_ack) direction = reverse_direction(packet.direction);
  const bool is_from_client = packet.direction == direction;
  Stream& client = flow.get_stream(direction);
  const bool was_opening = flow.is_opening;
  const bool was_reopening = client.is_reopening;
  const std::uint32_t earlier_origin = client.origin_sequence;
  const bool is_first_answer = is_syn_ack && !is_from_client && flow.awaits_server_syn();
  if (is_syn && !was_opening && flow.has_server_syn &&
      get_payload_sequence(packet) != earlier_origin) {
    // The next connection may repeat the server's sequence number, and must not get this one's
    // data.
    const Direction server = reverse_direction(flow.client_direction);
    early_segments_->take_runs(
        make_empty_segment(packet, server, flow.get_stream(server).origin_sequence), rule_hashes_);
  }
  proposed_syns_.load_syns(inspection, direction);
  const auto answer =
      is_syn_ack && !is_from_client ? packet.tcp_acknowledgement : find_implied_answer(inspection);
  auto answered = answer ? proposed_syns_.find_answered_syn(*answer) : std::nullopt;
  if (answered && !flows_.accept_syn(inspection, direction, answered->origin_sequence,
                                     std::ssize(answered->payload))) {
    answered.reset();
  }
  if (flow.awaits_server_syn() && !is_from_client) {
    const auto syn = proposed_syns_.find_answered_syn(packet.tcp_acknowledgement);
    if (syn && syn->origin_sequence == client.origin_sequence)
      flows_.discard_stale_origin(inspection);
  }
  flows_.update_state(inspection);
  if (answered && !answered->payload.empty()) {
    inspect_forwarded_data(inspection, direction, answered->origin_sequence, answered->payload,
                           /*reported_hashes=*/nullptr);
  }
  if (was_opening && flow.has_server_syn && client.origin_sequence == earlier_origin &&
      (is_syn_ack || (is_syn && !packet.payload.empty()))) {
    restore_syn_copies(inspection, direction);
  }
  // A copy of this connection's SYN-ACK withdraws no proposal of another one.
  if (was_reopening && is_syn_ack && !is_first_answer && client.origin_sequence == earlier_origin &&
      !answered && proposed_syns_.find_latest_syn(earlier_origin)) {
    client.is_reopening = true;
  }

  bool is_recorded = true;
  if (was_opening && client.origin_sequence != earlier_origin) {
    is_recorded = proposed_syns_.add_syn({earlier_origin});
  } else if (was_opening && !flow.is_opening && flow.has_server_syn && !client.is_reopening) {
    proposed_syns_.remove_accepted_syns(client.origin_sequence);
  }
  if (is_syn && is_from_client && client.is_reopening) {
    is_recorded &= proposed_syns_.add_syn({get_payload_sequence(packet)});
  }
  // Without its record, any SYN-ACK may be the answer to a SYN.
  if (!proposed_syns_.store_syns(inspection) || !is_recorded) client.is_reopening = true;
}

// A server may acknowledge a SYN's data, forget the connection, and then accept other bytes for the
// same sequence numbers. So each further SYN or SYN-ACK revokes the earlier acknowledgement.
void FlowInspector::restore_syn_copies(const Inspection& inspection, Direction client_direction) {
  const Stream& client = inspection.flow.get_stream(client_direction);
  const auto syn = proposed_syns_.find_answered_syn(client.origin_sequence);
  if (!settings_.has_payload_drop_rules || !syn || syn->origin_sequence != client.origin_sequence)
    return;
  Packet segment = make_empty_segment(inspection.packet, client_direction, syn->origin_sequence);
  segment.payload = get_text_bytes(syn->payload);
  const Position end = std::min(client.get_next_position(), kOrigin + settings_.stream_depth);
  if (!unacknowledged_.add_segment(inspection.derive(segment), {kOrigin, end}))
    ++inspection.counters.buffer_limit_hits;
}

// A Fast Open server's data may pass here before its SYN-ACK, and still reach the client after it.
// So it joins the stream that the inspected SYN-ACK has restarted. Without a drop rule no segment
// that contradicts it is dropped, so it joins only as unconfirmed bytes.
void FlowInspector::restore_early_data(Inspection& inspection, Direction direction,
                                       std::uint32_t origin_sequence) {
  const Flow& flow = inspection.flow;
  if (!flow.has_server_syn || !inspection.has_row() ||
      flow.get_stream(direction).origin_sequence != origin_sequence) {
    return;
  }
  const Packet packet = make_empty_segment(inspection.packet, direction, origin_sequence);
  std::vector<std::uint64_t> reported_hashes;
  for (const auto& [sequence, bytes] : early_segments_->take_runs(packet, reported_hashes)) {
    if (flow.is_blocked || flow.is_passed) return;
    if (settings_.has_payload_drop_rules) {
      inspect_forwarded_data(inspection, packet.direction, sequence, bytes, &reported_hashes);
      continue;
    }
    Packet segment = make_empty_segment(packet, packet.direction, sequence);
    segment.payload = get_text_bytes(bytes);
    Inspection data = inspection.derive(segment);
    unconfirmed_.add_segment(data, /*has_bad_checksum=*/false, std::exchange(reported_hashes, {}));
  }
}

// Joins `bytes`, which an earlier packet has carried, to the restarted stream in `direction`. They
// have had the alerts in `reported_hashes`, or all of their alerts if that is null.
void FlowInspector::inspect_forwarded_data(Inspection& inspection, Direction direction,
                                           std::uint32_t sequence, std::string_view bytes,
                                           std::vector<std::uint64_t>* reported_hashes) {
  Packet segment = make_empty_segment(inspection.packet, direction, sequence);
  segment.payload = get_text_bytes(bytes);
  Inspection data = inspection.derive(segment);
  // The receiver may have refused the data, and would then accept other bytes.
  if (settings_.has_payload_drop_rules &&
      !unacknowledged_.add_segment(data, {kOrigin, kOrigin + settings_.stream_depth})) {
    data.record_limit(&Counters::buffer_limit_hits);
  }
  matcher_.start_packet(data);
  reassembler_.inspect_segment(data);
  if (reported_hashes != nullptr) {
    matcher_.mark_reported_matches(*reported_hashes);
  } else {
    for (Match& match : matcher_.get_matches()) match.repetition = Repetition::kReported;
  }
  apply_matches(data);
  inspection.is_over_limit |= data.is_over_limit;
}

// Returns false, having handled the segment, if its data must not join the stream.
bool FlowInspector::accept_payload(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  const Stream& stream = inspection.get_stream();
  if (has_syn_flags(packet, kTcpSyn)) [[unlikely]] {
    proposed_syns_.load_syns(inspection, packet.direction);
    inspection.may_be_repeated =
        proposed_syns_.contains_syn({get_payload_sequence(packet), get_text(packet.payload)});
  }
  if ((packet.tcp_flags & kTcpSyn) != 0 && stream.is_reopening) [[unlikely]] {
    inspect_proposed_syn(inspection);
    return false;
  }
  // The client may have accepted another SYN-ACK. The server repeats the data after the client's
  // ACK.
  if (settings_.has_payload_drop_rules && awaits_origin_choice(inspection) &&
      !is_in_initial_window(packet, stream)) [[unlikely]] {
    inspection.drop_packet(DropReason::kStreamOverlap);
    return false;
  }
  if (is_outside_window(packet, flow)) [[unlikely]] {
    const Position position = stream.get_position(packet.tcp_sequence);
    const bool has_lost_connection = flows_.has_lost_connection(flow, packet.flow);
    if (position - kOrigin >= settings_.stream_depth && !has_lost_connection) return true;
    inspection.may_be_repeated = flow.has_payload_match;
    inspect_alone(inspection, flow);
    // A receiver with a larger window, which ignores the acknowledgement, could keep the bytes. So
    // could one whose connection was displaced, and whose state is lost.
    if (settings_.has_payload_drop_rules && (position > 0 || has_lost_connection)) {
      inspection.drop_packet(DropReason::kStreamOverlap);
    }
    return false;
  }
  // The FIN was lost behind the detector, and the parser cannot continue the message.
  if (has_unconfirmed_close(stream) && settings_.has_payload_drop_rules &&
      stream.get_position(get_end_sequence(packet)) > stream.get_next_position()) [[unlikely]] {
    drop_conflicting_segment(inspection);
    return false;
  }
  // If only one direction passes here, a keepalive's garbage byte meets a copy.
  const bool may_be_keepalive = packet.payload.size() == 1 &&
                                !flow.get_stream(reverse_direction(packet.direction)).has_sent &&
                                (packet.tcp_flags & kTcpSyn) == 0;
  if (flow.unacknowledged_mask != 0 && !may_be_keepalive &&
      unacknowledged_.conflicts_with_segment(inspection, {0, kOrigin + settings_.stream_depth})) {
    drop_conflicting_segment(inspection);
    return false;
  }
  if (has_syn_flags(packet, kTcpSyn) && inspection.is_to_server()) [[unlikely]] {
    record_syn(inspection);
  }
  if (flow.has_lost_buffers) [[unlikely]] {
    flow.has_lost_buffers = false;
    inspection.is_over_limit = true;
  }
  reclaimer_.reclaim_buffers(inspection, Resource::kBufferBytes);
  return true;
}

// Keeps the new bytes until their acknowledgement. Returns false if the segment was dropped.
bool FlowInspector::copy_payload(Inspection& inspection, bool is_doubtful) {
  const Packet& packet = inspection.packet;
  const Stream& stream = inspection.get_stream();
  // The SYN-ACK may move the origin before the bytes that the stream has delivered.
  const bool is_early = inspection.is_origin_pending() && (packet.tcp_flags & kTcpSyn) == 0;
  if (!is_early && !belongs_to_stream(packet, stream)) return true;
  // The intact retransmission of a corrupted segment must pass.
  if (settings_.checksum_policy == ChecksumPolicy::kIgnore && !inspection.headers.is_reassembled &&
      !has_valid_checksum(packet)) {
    return true;
  }
  reclaimer_.reclaim_buffers(inspection, Resource::kUnacknowledgedBytes);
  const Position begin = is_early ? 0 : stream.get_next_position();
  if (unacknowledged_.add_segment(inspection, {begin, kOrigin + settings_.stream_depth}))
    return true;
  ++inspection.counters.buffer_limit_hits;
  // The stream is unchanged and will inspect the retransmission, so the flow is not blocked.
  if (!settings_.drops_at_limit && !is_doubtful) return true;
  inspection.drop_packet(is_doubtful ? DropReason::kAmbiguousTimestamp
                                     : DropReason::kInspectionLimit);
  return false;
}

void FlowInspector::drop_conflicting_segment(const Inspection& inspection) {
  reporter_.report_overlap(inspection.packet, inspection.context, inspection.counters,
                           "stream.overlap_different_data");
  if (!inspection.packet.payload.empty()) inspect_alone(inspection, inspection.flow);
  inspection.drop_packet(DropReason::kStreamOverlap);
}

[[gnu::always_inline]] inline void FlowInspector::match_packet(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const bool retransmits_matches =
      inspection.flow.has_rare_blobs && unconfirmed_.retransmits_matches(inspection);
  matcher_.start_packet(inspection);
  matcher_.match_headers(packet.protocol == kTcp ? reassembler_.inspect_segment(inspection)
                                                 : inspect_payload(inspection));
  if (retransmits_matches) [[unlikely]] {
    unconfirmed_.mark_retransmitted_matches(inspection, matcher_);
  }
  if (inspection.has_overlap_conflict) [[unlikely]] {
    reporter_.report_overlap(packet, inspection.context, inspection.counters,
                             "stream.overlap_different_data");
  }
  apply_matches(inspection);
  if (inspection.flow.is_undecided(packet.direction)) [[unlikely]] {
    if (closes_stream(packet)) {
      // Data may follow a RST that has overtaken it or is lost behind the detector. A drop rule
      // must see that data, so the parser runs until the flow expires.
      const bool stops_parser =
          (packet.tcp_flags & kTcpRst) == 0 || !settings_.has_payload_drop_rules;
      finish_message(inspection, packet.direction, get_end_sequence(packet), stops_parser);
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
  if (matcher_.get_matches().empty()) return;
  if (const Rule* rule = actions_.apply_matches(inspection, matcher_.get_matches())) {
    blocks_.record_block(inspection, *rule);
  }
  if (early_rule_hashes_) actions_.append_rule_hashes(*early_rule_hashes_);
}

// A reply ends the peer's message, whose matches therefore precede those of the reply.
void FlowInspector::inspect_acknowledgement(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Direction direction = reverse_direction(packet.direction);
  Stream& peer = inspection.flow.get_stream(direction);
  if (inspection.flow.has_rare_blobs && (packet.tcp_flags & kTcpAck) != 0) {
    const Position end = peer.get_position(packet.tcp_acknowledgement);
    if (end > peer.get_next_position() + peer.has_fin) confirm_bytes(inspection, direction, end);
  }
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

// Joins the unconfirmed segments that start before `end` to the stream in `direction`.
void FlowInspector::confirm_bytes(Inspection& cause, Direction direction, Position end) {
  const Stream& stream = cause.flow.get_stream(direction);
  while (!cause.flow.is_blocked && !cause.flow.is_passed) {
    Packet segment = make_empty_segment(cause.packet, direction, 0);
    Inspection inspection = cause.derive(segment);
    const Window bytes = unconfirmed_.take_bytes(inspection, end);
    if (bytes.bytes.empty()) return;
    segment.tcp_sequence =
        stream.origin_sequence + static_cast<std::uint32_t>(bytes.begin - kOrigin);
    segment.payload = get_text_bytes(bytes.bytes);
    matcher_.start_packet(inspection);
    reassembler_.inspect_segment(inspection);
    unconfirmed_.mark_reported_matches(inspection, matcher_);
    // The receiver has these bytes, so a RST for it must follow them.
    segment = make_empty_segment(segment, direction, get_end_sequence(segment));
    apply_matches(inspection);
    cause.is_over_limit |= inspection.is_over_limit;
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
    // Without such a rule, later data passes and may restart the parser.
    if (settings_.has_payload_drop_rules)
      inspection.get_stream().parser = static_cast<std::uint8_t>(Parser::kClosed);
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
  bool may_be_dropped = false;
  Inspection inspection{packet, context, counters, flow, {}, may_be_dropped, /*has_packet=*/false};
  for (const Direction direction :
       {flow.client_direction, reverse_direction(flow.client_direction)}) {
    const Stream& stream = flow.get_stream(direction);
    if (flow.has_rare_blobs) confirm_bytes(inspection, direction, kUnbounded);
    if (flow.is_undecided(direction)) {
      finish_message(inspection, direction, stream.get_next_sequence(), /*is_closed=*/true);
    }
  }
}

void FlowInspector::erase_rows(const FlowKey& key, Flow& flow) {
  timestamps_.erase_row(key, flow);
  if (flow.is_blocked || flow.may_be_blocked) blocks_.erase_row(key);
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
