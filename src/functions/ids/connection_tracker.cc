#include "connection_tracker.h"

#include <algorithm>
#include <span>
#include <vector>

#include "application/application_inspector.h"
#include "application/protocol_detection.h"

namespace chainkeeper::ids {
namespace {

// RFC 1035 section 4.1.1: a standard query with one question and no answer.
bool is_dns_query(const Packet& packet) {
  constexpr std::size_t kDnsHeaderBytes = 12;
  const ByteView header = packet.payload;
  return packet.protocol == kUdp && packet.get_destination_port() == kDnsPort &&
         packet.get_source_port() != kDnsPort && header.size() > kDnsHeaderBytes &&
         header[2] >> 3U == 0 && load_big_endian32(&header[4]) == 1U << 16U;
}

// Returns whether `sequence` is in the delivered bytes or at most 64 KiB after them.
bool is_near_stream(const Stream& stream, std::uint32_t sequence) {
  const Position position = stream.get_position(sequence);
  return stream.has_origin && position >= kOrigin &&
         position <= stream.get_next_position() + kOrigin;
}

// RFC 5961 section 3.2: only a RST with exactly the next sequence number ends a connection.
bool is_valid_reset(const Flow& flow, const Packet& packet) {
  const Stream& stream = flow.get_stream(packet.direction);
  if (stream.has_origin) {
    return stream.get_position(packet.tcp_sequence) == stream.get_next_position() + stream.has_fin;
  }
  const Stream& peer = flow.get_stream(reverse_direction(packet.direction));
  return !peer.has_origin ||
         (has_tcp_flags(packet, kTcpAck) &&
          peer.get_position(packet.tcp_acknowledgement) == peer.get_next_position());
}

// A FIN counts after a gap too, since the flow closes only when the peer has sent one as well.
bool is_valid_fin(const Stream& stream, const Packet& packet) {
  return !stream.has_origin ||
         stream.get_position(packet.tcp_sequence) + std::ssize(packet.payload) >=
             stream.get_next_position();
}

// A SYN that gets its answer has arrived with a valid checksum, whatever checksum it had here.
void detect_checksum_offload(Flow& flow, const Packet& packet) {
  Stream& peer = flow.get_stream(reverse_direction(packet.direction));
  const bool is_answer = packet.direction == flow.client_direction
                             ? flow.get_stream(packet.direction).has_sent
                             : has_tcp_flags(packet, kTcpSyn);
  peer.has_offloaded_checksums |= is_answer && has_tcp_flags(packet, kTcpAck) && peer.has_sent &&
                                  !peer.has_sent_valid_checksum &&
                                  peer.starts_at(packet.tcp_acknowledgement);
}

bool has_one_service_port(const FlowKey& key) {
  return (key.local_port < kFirstUnprivilegedPort) != (key.remote_port < kFirstUnprivilegedPort);
}

// Returns whether the segment has the first bytes of its stream, and they start no message of its
// sender's role.
bool starts_stream_outside_role(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Stream& stream = inspection.get_stream();
  return !inspection.flow.is_opening && !inspection.is_payload_discarded &&
         !packet.payload.empty() && stream.get_next_position() == kOrigin &&
         stream.starts_at(packet.tcp_sequence) &&
         !matches_protocol_signature(packet, inspection.is_to_server(), get_text(packet.payload));
}

// Both endpoints have sent a SYN, and either may have forged what else the row has seen. So the
// ports decide if they can. Otherwise the sender of the first SYN, or the previous client, keeps
// its role.
Direction choose_split_client(const Inspection& inspection) {
  const Flow& flow = inspection.flow;
  const FlowKey& key = inspection.packet.flow;
  if (flow.is_normalized && has_one_service_port(key))
    return key.local_port < kFirstUnprivilegedPort ? Direction::kInbound : Direction::kOutbound;
  return flow.is_opening || flow.is_normalized ? flow.client_direction : Direction::kOutbound;
}

}  // namespace

bool ConnectionTracker::Handshake::has_answer(std::uint32_t origin_sequence) const {
  return std::ranges::count(std::span(answers).first(answer_count), origin_sequence) != 0;
}

void ConnectionTracker::Handshake::add_answer(std::uint32_t origin_sequence) {
  if (has_answer(origin_sequence)) return;
  std::shift_right(answers.begin(), answers.end(), 1);
  answers[0] = origin_sequence;
  answer_count = std::min<std::size_t>(answer_count + 1, answers.size());
}

ConnectionTracker::Handshake ConnectionTracker::derive_handshake(const Flow& flow) {
  Handshake handshake;
  if (!flow.is_opening) return handshake;
  handshake.opener = flow.client_direction;
  handshake.proposals[static_cast<int>(handshake.opener)] = {
      flow.get_stream(handshake.opener).origin_sequence, 1};
  if (flow.has_server_syn)
    handshake.add_answer(flow.get_stream(reverse_direction(handshake.opener)).origin_sequence);
  return handshake;
}

// Includes the sequence number after the stream's end.
ConnectionTracker::SequenceRange ConnectionTracker::get_recent_range(const Stream& stream) {
  if (!stream.has_origin) return {};
  const auto byte_count = static_cast<std::uint32_t>(
      std::clamp<Position>(stream.get_next_position() - kOrigin, 0, kMaxUnseenBytes));
  return {stream.get_next_sequence() - byte_count, byte_count + stream.has_fin + 1};
}

Membership ConnectionTracker::update_handshake(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Flow& flow = inspection.flow;
  if (has_tcp_flags(packet, kTcpRst) || flow.is_blocked) return Membership::kMember;
  Handshake handshake =
      flow.has_handshake_row ? *handshakes_.peek(packet.flow) : derive_handshake(flow);
  Membership membership = Membership::kMember;
  if (has_tcp_flags(packet, kTcpSyn | kTcpAck)) {
    membership = apply_syn_ack(inspection, handshake);
  } else if (has_tcp_flags(packet, kTcpSyn)) {
    membership = apply_syn(inspection, handshake);
  } else {
    if (!settings_.normalizes(inspection)) infer_missing_syn_ack(inspection, handshake);
    if (flow.is_opening) membership = apply_opening_segment(inspection, handshake);
  }
  store_handshake(inspection, handshake);
  return membership;
}

// One endpoint can forge a close, so a closed connection lasts until the SYN-ACK too. Only data in
// the SYN cannot wait for that, and the normalizer removes it.
Membership ConnectionTracker::apply_syn(Inspection& inspection, Handshake& handshake) {
  const Packet& packet = inspection.packet;
  const Flow& flow = inspection.flow;
  const std::uint32_t origin_sequence = get_payload_sequence(packet);
  // A SYN-ACK without a SYN may be a stray one, whose roles and positions mean nothing.
  const bool has_only_syn_ack = flow.has_server_syn && !flow.is_established &&
                                !flow.is_normalized &&
                                (flow.is_reset || !flow.get_stream(handshake.opener).has_sent);
  const bool is_copy = inspection.get_stream().starts_at(origin_sequence) &&
                       !(has_only_syn_ack && packet.direction != handshake.opener);
  const bool is_simultaneous = flow.is_opening && !inspection.is_to_server();
  const bool has_data = !packet.payload.empty() && !inspection.is_payload_discarded;
  // The RST may be lost behind the detector, so only the SYN-ACK tells who is the client.
  const bool follows_refusal = is_simultaneous && flow.is_closed() && flow.is_normalized;
  const bool is_in_use =
      flow.is_closed()
          ? (flow.is_established && !has_data) || follows_refusal
          : flow.is_established || ((flow.has_server_syn || is_simultaneous) && !has_only_syn_ack);
  if (!is_copy && !is_in_use) {
    handshake.has_conflicting_syns = flow.awaits_server_syn();
    start_connection(inspection, handshake, packet.direction, origin_sequence);
  }
  SequenceRange& proposal = handshake.proposals[static_cast<int>(packet.direction)];
  if (proposal.begin != origin_sequence) proposal = {origin_sequence};
  proposal.size =
      std::max<std::uint32_t>(proposal.size, 1 + (has_data ? packet.payload.size() : 0));
  return is_copy || !is_in_use || (is_simultaneous && !follows_refusal) ? Membership::kMember
                                                                        : Membership::kForeign;
}

Membership ConnectionTracker::apply_syn_ack(Inspection& inspection, Handshake& handshake) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  const Direction opener = reverse_direction(packet.direction);
  const Stream& stream = inspection.get_stream();
  const Stream& peer = flow.get_stream(opener);
  const std::uint32_t origin_sequence = get_payload_sequence(packet);
  // In a simultaneous open, the second SYN-ACK stands for the ACK (RFC 9293 section 3.5).
  if (flow.is_opening && handshake.opener == packet.direction && flow.has_server_syn &&
      apply_opening_segment(inspection, handshake) == Membership::kMember && !flow.is_opening) {
    return Membership::kMember;
  }
  const SequenceRange proposal = handshake.proposals[static_cast<int>(opener)];
  const bool is_proposed = proposal.contains(packet.tcp_acknowledgement);
  const bool answers_peer = is_proposed
                                ? peer.starts_at(proposal.begin)
                                : get_recent_range(peer).contains(packet.tcp_acknowledgement);
  const SequenceRange own_proposal = handshake.proposals[static_cast<int>(packet.direction)];
  const bool is_split =
      (own_proposal.size != 0 && own_proposal.begin == origin_sequence) ||
      (flow.is_opening && inspection.is_to_server() && stream.starts_at(origin_sequence));
  const Direction split_client = is_split ? choose_split_client(inspection) : opener;
  if (!answers_peer || !flow.is_opening || handshake.opener != opener) {
    if (answers_peer && stream.starts_at(origin_sequence)) return Membership::kMember;
    const bool needs_proposal =
        flow.is_normalized || (proposal.size != 0 && settings_.normalizes(inspection));
    // Filters against SYN floods expect the RST with which a client answers a wrong acknowledgement
    // (RFC 9293 section 3.10.7.3). After a late SYN it may be the right one, and the client must
    // repeat its SYN.
    if (!is_proposed && needs_proposal) {
      return inspection.is_origin_pending() && !handshake.has_conflicting_syns
                 ? Membership::kForeign
                 : Membership::kInvalid;
    }
    // The remaining SYN-ACKs without a proposal have lost their SYN, or follow the first data.
    if (!is_proposed && answers_peer && !stream.has_origin) {
      inspection.get_stream().set_origin(origin_sequence);
      return Membership::kMember;
    }
    if (!is_proposed && (stream.has_origin || peer.has_origin) && !flow.is_closed() &&
        !(flow.awaits_server_syn() && handshake.has_conflicting_syns)) {
      return Membership::kInvalid;
    }
    start_connection(inspection, handshake, opener,
                     is_proposed ? proposal.begin : packet.tcp_acknowledgement);
    flow.is_normalized &= is_proposed && proposal.begin == packet.tcp_acknowledgement;
  }
  if (is_split) {
    flow.client_direction = split_client;
    flow.has_ambiguous_roles = flow.is_normalized && !has_one_service_port(packet.flow) &&
                               !settings_.has_previous_state_version;
  }
  handshake.add_answer(origin_sequence);
  if (!flow.has_server_syn && !stream.starts_at(origin_sequence))
    flows_.restart_stream(flow, packet.flow, packet.direction, origin_sequence);
  flow.has_server_syn = true;
  flow.is_reset = false;
  return stream.starts_at(origin_sequence) ? Membership::kMember : Membership::kForeign;
}

// Starts the proposed connection if the segment continues its SYN, and fits no stream of the
// current one. A capture may lack the SYN-ACK, or all packets of the server.
void ConnectionTracker::infer_missing_syn_ack(Inspection& inspection, Handshake& handshake) {
  const Packet& packet = inspection.packet;
  const SequenceRange proposal = handshake.proposals[static_cast<int>(packet.direction)];
  const Stream& peer = inspection.flow.get_stream(reverse_direction(packet.direction));
  if (!proposal.contains(packet.tcp_sequence) ||
      get_recent_range(inspection.get_stream()).contains(packet.tcp_sequence) ||
      get_recent_range(peer).contains(packet.tcp_acknowledgement)) {
    return;
  }
  start_connection(inspection, handshake, packet.direction, proposal.begin);
}

Membership ConnectionTracker::apply_opening_segment(Inspection& inspection, Handshake& handshake) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  const Direction answerer = reverse_direction(packet.direction);
  const Stream& stream = inspection.get_stream();
  const Stream& peer = flow.get_stream(answerer);
  const bool is_from_opener =
      handshake.opener == packet.direction && has_tcp_flags(packet, kTcpAck);
  const bool selects_answer = is_from_opener && handshake.has_answer(packet.tcp_acknowledgement);
  if (flow.is_normalized && !flow.is_passed) {
    // An endpoint that still has the previous connection answers a SYN with an ACK, which must
    // pass (RFC 5961 section 4.2). It answers a SYN-ACK likewise, which must not end the handshake.
    if (!flow.has_server_syn)
      return packet.payload.empty() ? Membership::kForeign : Membership::kInvalid;
    const std::uint32_t sequence = get_payload_sequence(packet);
    if (!selects_answer || !stream.starts_at(sequence) ||
        (handshake.replaced[static_cast<int>(packet.direction)].contains(sequence) &&
         handshake.replaced[static_cast<int>(answerer)].contains(packet.tcp_acknowledgement))) {
      return Membership::kInvalid;
    }
  } else if (!selects_answer &&
             !(is_from_opener &&
               (flow.has_server_syn ? is_near_stream(peer, packet.tcp_acknowledgement)
                                    : is_near_stream(stream, packet.tcp_sequence)))) {
    return Membership::kMember;
  }
  if (selects_answer && !peer.starts_at(packet.tcp_acknowledgement))
    flows_.restart_stream(flow, packet.flow, answerer, packet.tcp_acknowledgement);
  flow.is_opening = flow.is_reset = false;
  // The answerer of a split handshake may have given it up, and sent another SYN.
  const SequenceRange proposal = handshake.proposals[static_cast<int>(answerer)];
  handshake = {};
  if (flow.is_normalized && !peer.starts_at(proposal.begin))
    handshake.proposals[static_cast<int>(answerer)] = proposal;
  return Membership::kMember;
}

void ConnectionTracker::start_connection(Inspection& inspection, Handshake& handshake,
                                         Direction opener, std::uint32_t origin_sequence) {
  Flow& flow = inspection.flow;
  if (!flow.is_opening)
    handshake.replaced = {get_recent_range(flow.streams[0]), get_recent_range(flow.streams[1])};
  handshake.answers = {};
  handshake.answer_count = 0;
  handshake.opener = opener;
  flows_.replace_connection(inspection);
  flow.client_direction = opener;
  flow.get_stream(opener).set_origin(origin_sequence);
  flow.is_opening = true;
  flow.is_normalized = inspection.has_row() && settings_.normalizes(inspection);
}

void ConnectionTracker::store_handshake(const Inspection& inspection, const Handshake& handshake) {
  const FlowKey& key = inspection.packet.flow;
  Flow& flow = inspection.flow;
  if (!inspection.has_row() || handshake == derive_handshake(flow)) return erase_row(key, flow);
  *(flow.has_handshake_row ? handshakes_.find(key) : handshakes_.insert(key)) = handshake;
  flow.has_handshake_row = true;
}

void ConnectionTracker::erase_row(const FlowKey& key, Flow& flow) {
  if (flow.has_handshake_row) handshakes_.find(key).erase();
  flow.has_handshake_row = false;
}

bool ConnectionTracker::contradicts_roles(const Inspection& inspection) {
  const Flow& flow = inspection.flow;
  if (!flow.has_detected_application()) return false;
  if (inspection.get_stream().has_undecided_role) return !inspection.packet.payload.empty();
  if (!starts_stream_outside_role(inspection)) return false;
  // A possible prefix counts too, because the peer's window can cut the first segment.
  return detect_application({.bytes = get_text(inspection.packet.payload),
                             .is_to_server = !inspection.is_to_server(),
                             .is_midway = true,
                             .accepts_any_method = flow.application == Application::kHttp}) !=
         Application::kFailed;
}

void ConnectionTracker::record_packet(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  Stream& stream = inspection.get_stream();
  inspection.is_first_in_direction = !stream.has_sent;
  if (packet.protocol != kTcp) {
    // The row may have started with a late reply.
    if (!inspection.is_to_server() && !flow.is_blocked && !flow.is_passed && is_dns_query(packet)) {
      flow.client_direction = packet.direction;
    }
    stream.has_sent = true;
    flow.is_established = flow.is_answered();
    return;
  }
  if (!flow.is_established) detect_checksum_offload(flow, packet);
  stream.has_sent = true;
  flow.is_hairpin |= packet.is_hairpin;
  if ((packet.tcp_flags & (kTcpSyn | kTcpRst)) != 0) return;
  inspection.ends_handshake = !flow.is_established && packet.payload.empty();
  flow.is_established |= has_tcp_flags(packet, kTcpAck) || !packet.payload.empty();
  if (packet.payload.empty()) return;
  flow.is_reset = false;  // An endpoint that still sends data has not accepted the RST.
  if (stream.get_next_position() == 0) [[unlikely]] {
    join_stream(inspection);
  }
}

// The first segment seen of a stream may have overtaken earlier ones, so it is held like any other
// out-of-order segment. One that starts a message is not: it must be parsed before it is forwarded.
void ConnectionTracker::join_stream(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Stream& stream = inspection.get_stream();
  if (stream.has_origin) {
    if (!follows_keepalive(inspection)) return;
    flows_.restart_stream(inspection.flow, packet.flow, packet.direction, packet.tcp_sequence);
  }
  stream.set_origin(packet.tcp_sequence);
  stream.has_unseen_start = starts_application_message(packet, inspection.is_to_server());
  if (!stream.has_unseen_start) stream.set_next_position(0);
}

// Returns whether the packet starts a message, in a stream that was joined at the byte before it.
// That was probably the garbage byte of a keepalive (RFC 9293 section 3.8.4).
bool ConnectionTracker::follows_keepalive(const Inspection& inspection) const {
  const Packet& packet = inspection.packet;
  if (packet.payload.size() <= 1 || !inspection.get_stream().starts_at(packet.tcp_sequence - 1))
    return false;
  std::vector<Range> held;
  buffers_.load(inspection.get_owner(), BlobKind::kHeldRanges, held);
  return held.size() == 1 && held[0].get_size() == 1 &&
         starts_application_message(packet, inspection.is_to_server());
}

void ConnectionTracker::record_close(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  if (has_tcp_flags(packet, kTcpRst)) {
    inspection.flow.is_reset |= is_valid_reset(inspection.flow, packet);
  } else if (!inspection.is_payload_discarded &&
             (inspection.flow.is_normalized || is_valid_fin(inspection.get_stream(), packet))) {
    // A receiver that lacks the later bytes of a normalized stream accepts an early FIN.
    inspection.get_stream().has_fin = true;
  }
}

}  // namespace chainkeeper::ids
