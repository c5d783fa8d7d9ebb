// The row of a flow, and the packet that is being inspected.
#pragma once

#include <array>
#include <cstdint>

#include "application/protocols.h"
#include "buffer_store.h"
#include "chainkeeper/context.h"
#include "counters.h"
#include "match_plan.h"
#include "packet_headers.h"

namespace chainkeeper::ids {

// The position of a stream's first byte. In a stream that was joined midway, it is that of the
// first byte seen, and earlier bytes that arrive late have lower positions.
inline constexpr Position kOrigin = 1 << 16;

// A connection's sequence and acknowledgement numbers are at most this far from those last seen.
inline constexpr Position kMaxUnseenBytes = 16 << 20;

inline constexpr std::uint16_t kDnsPort = 53;
inline constexpr std::uint16_t kFirstUnprivilegedPort = 1024;

// One direction of a flow. An in-order segment changes only the first two words.
struct Stream {
  std::array<char, kTailBytes> tail{};  // The bytes before the next position.
  std::uint8_t tail_size : 3 = 0;
  std::uint8_t parser : 4 = 0;               // A Parser (application/parser_stream.h).
  std::uint8_t has_partial_message : 1 = 0;  // The parser must learn that the stream has closed.

  std::uint32_t next_position_low = 0;
  // Describe the latest in-order segment, to detect a retransmission with other bytes.
  std::uint16_t last_segment_size = 0;
  std::uint16_t last_segment_hash = 0;

  std::uint32_t origin_sequence = 0;  // The sequence number at kOrigin.
  std::uint16_t next_position_high = 0;
  std::uint16_t has_sent : 1 = 0;
  std::uint16_t has_origin : 1 = 0;
  std::uint16_t has_fin : 1 = 0;
  // The partial matches must be examined on the next segment even if it contains no trigger.
  std::uint16_t needs_polling : 1 = 0;
  std::uint16_t is_unparsed : 1 = 0;  // No protocol parser reads the next bytes.
  // With Flow::has_ambiguous_roles: its first bytes may yet start a message of the other role.
  std::uint16_t has_undecided_role : 1 = 0;
  // The stream was joined midway, and delivery began at once with the first segment seen.
  std::uint16_t has_unseen_start : 1 = 0;
  // A rule may match if the sender's message ends with the bytes that have arrived.
  std::uint16_t awaits_message_end : 1 = 0;
  // Such a rule is anchored at the latest in-order segment, which is therefore retained.
  std::uint16_t is_last_segment_undecided : 1 = 0;
  std::uint16_t has_sent_valid_checksum : 1 = 0;
  // Rules with flowbits may match the held bytes once those are delivered.
  std::uint16_t has_deferred_rules : 1 = 0;
  // The flow is blocked because limit_action dropped a segment of this stream.
  std::uint16_t is_blocked_by_limit : 1 = 0;
  // Protocol detection has ended, and the rules on its result have not seen a packet since.
  std::uint16_t has_new_protocol : 1 = 0;
  std::uint16_t reserved_bits : 2 = 0;
  // The receiver has acknowledged a segment whose checksum is bad here.
  std::uint16_t has_offloaded_checksums : 1 = 0;

  // Whether the end of the sender's message or stream may cause a match.
  bool is_undecided() const { return awaits_message_end || has_partial_message; }

  // The position of the first byte that was not delivered in order. With QUIC, the number of
  // inspected bytes.
  Position get_next_position() const {
    return (Position{next_position_high} << 32U) | next_position_low;
  }

  void set_next_position(Position position) {
    next_position_low = static_cast<std::uint32_t>(position);
    next_position_high = static_cast<std::uint16_t>(position >> 32U);
  }

  void set_origin(std::uint32_t sequence) {
    has_origin = true;
    origin_sequence = sequence;
    set_next_position(kOrigin);
  }

  bool starts_at(std::uint32_t sequence) const { return has_origin && origin_sequence == sequence; }

  std::uint32_t get_next_sequence() const { return origin_sequence + next_position_low - kOrigin; }

  // Returns the nearest position with this sequence number (RFC 9293 section 3.4).
  Position get_position(std::uint32_t sequence) const {
    return get_next_position() + static_cast<std::int32_t>(sequence - get_next_sequence());
  }
};

// The row of a TCP flow. A field that other flows use must also be in ConnectionlessFlow.
struct Flow {
  std::array<Stream, 2> streams;  // By Direction.
  Allocation allocation;
  Direction client_direction = Direction::kOutbound;
  bool is_established : 1 = false;
  bool is_blocked : 1 = false;
  bool is_passed : 1 = false;
  bool may_be_blocked : 1 = false;  // The shared state knows whether a drop rule has applied.
  // A RST may have ended the connection. Unlike is_reset, this lasts.
  bool has_seen_reset : 1 = false;
  bool reserved_bit : 1 = false;
  bool is_server_signing : 1 = false;   // Its SYN-ACK had a signature option.
  bool is_passed_by_hello : 1 = false;  // With QUIC. The pass then exempts no later ClientHello.
  std::uint8_t is_reset : 1 = 0;
  std::uint8_t is_opening : 1 = 0;  // The client has sent its SYN, and acknowledged no answer.
  std::uint8_t has_server_syn : 1 = 0;
  std::uint8_t has_lost_buffers : 1 = 0;  // BufferReclaimer has freed them since the last data.
  // Has a bit for each Direction whose stream has UnacknowledgedBytes.
  std::uint8_t unacknowledged_mask : 2 = 0;
  // The connection began with a normalized handshake, and the Normalizer's invariant holds.
  std::uint8_t is_normalized : 1 = 0;
  std::uint8_t has_left_invariant : 1 = 0;  // An anomaly has reported why it does not.
  Application application = Application::kUnknown;
  InternedIndexes interned_indexes{};
  std::uint8_t has_passed_packet : 1 = 0;
  std::uint8_t has_dropped_packet : 1 = 0;  // Or it may have, as above.
  std::uint8_t is_hairpin : 1 = 0;
  std::uint8_t has_handshake_row : 1 = 0;
  std::uint8_t has_rare_blobs : 1 = 0;      // It has had a blob of a RareBlobKind.
  std::uint8_t is_one_directional : 1 = 0;  // An anomaly has reported that.
  // A payload rule has matched in this or an earlier connection of the row.
  std::uint8_t has_payload_match : 1 = 0;
  // Both ends have sent a SYN, and the ports do not tell which one is the client.
  std::uint8_t has_ambiguous_roles : 1 = 0;

  Stream& get_stream(Direction direction) { return streams[static_cast<int>(direction)]; }
  const Stream& get_stream(Direction direction) const {
    return streams[static_cast<int>(direction)];
  }
  bool is_answered() const { return streams[0].has_sent && streams[1].has_sent; }
  bool has_detected_application() const {
    return application != Application::kUnknown && application != Application::kFailed;
  }
  bool awaits_server_syn() const { return is_opening && !has_server_syn; }
  // A passed flow keeps its copies until their acknowledgement: the bytes that matched must arrive.
  bool is_exempt() const { return is_passed && unacknowledged_mask == 0 && !is_passed_by_hello; }
  bool is_closed() const { return is_reset || (streams[0].has_fin && streams[1].has_fin); }

  // Held bytes count too, since the protocol parsers have not read them.
  bool is_undecided(Direction direction) const {
    return get_stream(direction).is_undecided() ||
           ((allocation.blob_mask >> get_blob_slot(BlobKind::kHeldRanges, direction)) & 1U) != 0;
  }

  BufferOwner get_owner(const FlowKey& key, Direction direction) {
    const bool has_tcp_row = key.protocol == kTcp && allocation.id != 0;
    return {key, allocation, direction, Resource::kBufferBytes,
            has_tcp_row ? &interned_indexes : nullptr};
  }

  // Returns whether FlowTable::free_buffers returns any of `resource`. It keeps the flowbits.
  bool has_reclaimable_buffers(Resource resource) const {
    if (resource == Resource::kUnacknowledgedBytes) return unacknowledged_mask != 0;
    constexpr unsigned kMask = (1U << get_blob_slot(BlobKind::kFlowbits, Direction::kOutbound)) - 1;
    const unsigned interned_mask = (interned_indexes[0] != InternedBlobs::kNoIndex ? 1U : 0U) |
                                   (interned_indexes[1] != InternedBlobs::kNoIndex ? 2U : 0U);
    return (allocation.blob_mask & kMask &
            ~(interned_mask << get_blob_slot(BlobKind::kPartialMatches, Direction::kOutbound))) !=
               0 ||
           has_rare_blobs;
  }

  bool has_reclaimable_buffers() const {
    return has_reclaimable_buffers(Resource::kBufferBytes) ||
           has_reclaimable_buffers(Resource::kUnacknowledgedBytes);
  }

  bool has_large_buffers() const {
    constexpr unsigned kMask = 3U << get_blob_slot(BlobKind::kRetainedBytes, Direction::kOutbound);
    return may_match_at_expiry() || (allocation.blob_mask & kMask) != 0;
  }

  bool may_match_at_expiry() const {
    return is_undecided(Direction::kOutbound) || is_undecided(Direction::kInbound);
  }
};

inline Direction reverse_direction(Direction direction) {
  return static_cast<Direction>(static_cast<unsigned>(direction) ^ 1U);
}

inline unsigned get_direction_bit(Direction direction) {
  return 1U << static_cast<unsigned>(direction);
}

inline bool has_tcp_flags(const Packet& packet, std::uint8_t flags) {
  return (packet.tcp_flags & flags) == flags;
}

// A SYN takes the sequence number before its data (RFC 7413 section 3).
inline std::uint32_t get_payload_sequence(const Packet& packet) {
  return packet.tcp_sequence + ((packet.tcp_flags & kTcpSyn) != 0 ? 1 : 0);
}

// The sender of an outbound ICMP error may differ from the local end of the quoted flow.
inline IpAddress get_subscriber(const Packet& packet) {
  return get_host_key(packet.is_outbound() ? packet.get_source_address()
                                           : packet.flow.local_address);
}

inline bool is_dns_flow(const FlowKey& key) {
  return (key.protocol == kUdp || key.protocol == kTcp) &&
         (key.local_port == kDnsPort || key.remote_port == kDnsPort);
}

// The indexes of FunctionType::drop_reasons.
enum class DropReason : std::uint8_t {
  kDropRule,
  kFragmentOverlap,
  kInspectionLimit,
  kStreamDepth,
  kInvalidSegment,
  kStreamOverlap,
  kOneDirectional,
  kMidstream
};

// `flow` is blocked.
inline DropReason get_block_reason(const Flow& flow) {
  return flow.streams[0].is_blocked_by_limit || flow.streams[1].is_blocked_by_limit
             ? DropReason::kInspectionLimit
             : DropReason::kDropRule;
}

struct Inspection {
  const Packet& packet;
  Context& context;
  Counters& counters;
  Flow& flow;  // A temporary if the packet has no row.
  PacketHeaders headers;
  // Shared by all inspections of one packet. It is also set if the shared state decides.
  bool& may_be_dropped;
  bool has_packet = true;  // False when the flow expires: `packet` then only names the stream.
  bool has_forwarded_bytes = false;  // The matched bytes are in earlier packets only.
  bool is_first_in_direction = false;
  bool ends_handshake = false;  // The packet has no data, and made the flow established.
  bool has_overlap_conflict = false;
  bool may_be_repeated = false;  // The payload may repeat one that has had its alerts.
  bool is_unordered = false;     // Its matches are compared with those of held bytes.
  bool is_over_limit = false;
  bool has_lost_state = false;    // A limit other than that of steps has cost bytes or matches.
  bool has_skipped_work = false;  // Because of the limit of steps, or one of a protocol parser.
  // The payload does not reach the receiver, so only packet rules see it.
  bool is_payload_discarded = false;
  // The segment is held, and has or follows the match of a pass that an earlier gap still delays.
  bool has_held_pass = false;
  bool has_identified_greeting = false;  // The client's command has told SMTP from FTP.
  bool completes_quic_hello = false;
  std::uint16_t removed_byte_count = 0;  // The acknowledged bytes at the start of the payload.

  // Returns the inspection of `segment`, which stands for earlier bytes of the same flow.
  Inspection derive(const Packet& segment) const {
    const bool has_same_bytes = segment.direction == packet.direction && !packet.payload.empty();
    return {segment, context, counters, flow, {}, may_be_dropped, has_packet, !has_same_bytes};
  }

  void drop_packet(DropReason reason) const {
    context.drop(reason);
    may_be_dropped = true;
  }

  bool is_established() const { return flow.is_established && !ends_handshake; }
  bool has_row() const { return flow.allocation.id != 0; }
  bool is_to_server() const { return packet.direction == flow.client_direction; }
  bool is_origin_pending() const { return flow.awaits_server_syn() && !is_to_server(); }

  // DNS is known by its port, on which TLS may be detected as well.
  bool is_dns() const { return is_dns_flow(packet.flow) && !packet.is_icmp_error; }

  Application get_application() const {
    return !flow.has_detected_application() && is_dns() ? Application::kDns : flow.application;
  }

  Stream& get_stream() const { return flow.get_stream(packet.direction); }
  BufferOwner get_owner() const { return get_owner(packet.direction); }
  BufferOwner get_owner(Direction direction) const {
    return flow.get_owner(packet.flow, direction);
  }

  void record_limit(std::uint64_t Counters::*counter) {
    ++(counters.*counter);
    is_over_limit = true;
    (counter == &Counters::step_limit_hits ? has_skipped_work : has_lost_state) = true;
  }
};

}  // namespace chainkeeper::ids
