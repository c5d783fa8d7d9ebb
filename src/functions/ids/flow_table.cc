#include "flow_table.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "application/application_inspector.h"
#include "message_end.h"
#include "proposed_syns.h"

namespace chainkeeper::ids {
namespace {

constexpr std::uint16_t kFirstUnprivilegedPort = 1024;

// The deadline of a flow with buffers tells its idle time to within this step.
constexpr Duration kBufferedDeadlineStep = std::chrono::milliseconds(250);

bool has_flags(const Packet& packet, std::uint8_t flags) {
  return (packet.tcp_flags & flags) == flags;
}

bool is_from_server(const Packet& packet) {
  if (packet.protocol != kTcp) return false;
  if (has_flags(packet, kTcpSyn)) return has_flags(packet, kTcpAck);
  if (get_text(packet.payload).starts_with("HTTP/1.")) return true;
  return packet.get_source_port() < kFirstUnprivilegedPort &&
         packet.get_destination_port() >= kFirstUnprivilegedPort;
}

// RFC 1035 section 4.1.1: a standard query with one question and no answer.
bool is_dns_query(const Packet& packet) {
  constexpr std::size_t kDnsHeaderBytes = 12;
  const ByteView header = packet.payload;
  return packet.protocol == kUdp && packet.get_destination_port() == kDnsPort &&
         packet.get_source_port() != kDnsPort && header.size() > kDnsHeaderBytes &&
         header[2] >> 3U == 0 && load_big_endian32(&header[4]) == 1U << 16U;
}

void set_origin(Stream& stream, std::uint32_t sequence) {
  stream.has_origin = true;
  stream.origin_sequence = sequence;
  stream.set_next_position(kOrigin);
}

// Returns whether `sequence` is in the delivered bytes or at most 64 KiB after them.
bool is_near_stream(const Stream& stream, std::uint32_t sequence) {
  const Position position = stream.get_position(sequence);
  return position >= kOrigin && position <= stream.get_next_position() + kOrigin;
}

// Returns whether `stream` is being delivered from the sequence number after this SYN.
bool repeats_syn(const Stream& stream, const Packet& packet) {
  return stream.has_origin && stream.origin_sequence == packet.tcp_sequence + 1 &&
         stream.get_next_position() >= kOrigin;
}

// A client discards a SYN-ACK for any SYN but its own (RFC 9293 section 3.10.7.3). One for an
// earlier SYN of the client has already been through FlowTable::accept_syn.
bool answers_other_syn(const Inspection& inspection) {
  const Stream& client = inspection.flow.get_stream(inspection.flow.client_direction);
  return inspection.flow.is_opening && !inspection.is_to_server() && !client.is_reopening &&
         has_flags(inspection.packet, kTcpSyn | kTcpAck) &&
         !is_near_stream(client, inspection.packet.tcp_acknowledgement);
}

// The first segment seen of a stream may have overtaken earlier ones, so it is held like any other
// out-of-order segment. One that starts a message is not: it must be parsed before it is forwarded.
void join_stream(Stream& stream, const Packet& packet, bool is_to_server) {
  set_origin(stream, packet.tcp_sequence);
  stream.has_unseen_start = starts_application_message(packet, is_to_server);
  if (!stream.has_unseen_start) stream.set_next_position(0);
}

// RFC 5961 section 3.2: only a RST with exactly the next sequence number ends a connection.
bool is_valid_reset(Flow& flow, const Packet& packet) {
  const Stream& stream = flow.get_stream(packet.direction);
  if (stream.has_origin) {
    return stream.get_position(packet.tcp_sequence) == stream.get_next_position() + stream.has_fin;
  }
  const Stream& peer = flow.get_stream(reverse_direction(packet.direction));
  return !peer.has_origin ||
         (has_flags(packet, kTcpAck) &&
          peer.get_position(packet.tcp_acknowledgement) == peer.get_next_position());
}

// A FIN counts after a gap too, since the flow closes only when the peer has sent one as well.
bool is_valid_fin(const Stream& stream, const Packet& packet) {
  return !stream.has_origin ||
         stream.get_position(packet.tcp_sequence) + static_cast<Position>(packet.payload.size()) >=
             stream.get_next_position();
}

// A SYN that gets its answer has arrived with a valid checksum, whatever checksum it had here.
void detect_checksum_offload(Flow& flow, const Packet& packet) {
  Stream& peer = flow.get_stream(reverse_direction(packet.direction));
  const bool is_answer = packet.direction == flow.client_direction
                             ? flow.get_stream(packet.direction).has_sent
                             : has_flags(packet, kTcpSyn);
  peer.has_offloaded_checksums |= is_answer && has_flags(packet, kTcpAck) && peer.has_sent &&
                                  peer.has_origin && !peer.has_sent_valid_checksum &&
                                  packet.tcp_acknowledgement == peer.origin_sequence;
}

// Returns how far `sequence` is from the latest bytes of `stream`.
Position measure_distance(const Stream& stream, std::uint32_t sequence) {
  if (!stream.has_origin) return kMaxUnseenBytes;
  const Position next = std::max(stream.get_next_position(), kOrigin);
  const Position position = stream.get_position(sequence);
  return std::abs(position - std::clamp(position, std::max(kOrigin, next - kMaxUnseenBytes),
                                        next + stream.has_fin));
}

Position measure_distance(const Flow& flow, const Packet& packet) {
  const Stream& stream = flow.get_stream(packet.direction);
  const Stream& peer = flow.get_stream(reverse_direction(packet.direction));
  // A server's data may overtake its SYN-ACK. Only a connection that it fits exactly is nearer.
  return (stream.has_origin ? measure_distance(stream, get_payload_sequence(packet)) : 1) +
         (has_flags(packet, kTcpAck) ? measure_distance(peer, packet.tcp_acknowledgement) : 0);
}

bool fits_acknowledgement(const Flow& flow, const Packet& packet) {
  return has_flags(packet, kTcpAck) &&
         measure_distance(flow.get_stream(reverse_direction(packet.direction)),
                          packet.tcp_acknowledgement) == 0;
}

bool have_same_origin(const Stream& left, const Stream& right) {
  return left.has_origin && right.has_origin && left.origin_sequence == right.origin_sequence;
}

// One endpoint can fake a close, but not a later handshake in which both take part.
bool is_later_handshake(const Flow& flow, const Flow& other) {
  return flow.has_server_syn && flow.allocation.id > other.allocation.id;
}

bool has_exchanged_data(const Flow& flow) {
  return std::ranges::all_of(
      flow.streams, [](const Stream& stream) { return stream.get_next_position() > kOrigin; });
}

// Returns whether `successor` shows that the connection of `flow` has ended.
bool is_superseded(const Flow& flow, const Flow& successor) {
  return is_later_handshake(successor, flow) && (flow.is_closed() || has_exchanged_data(successor));
}

std::uint64_t allocate_flow_id(Counters& counters) { return ++counters.flows + counters.datagrams; }

Flow make_tracked_flow(const Packet& packet, Counters& counters) {
  Flow flow = make_flow(packet);
  flow.allocation = {.id = allocate_flow_id(counters), .is_inbound_pool = !packet.is_outbound()};
  return flow;
}

}  // namespace

Flow make_flow(const Packet& packet) {
  return {.client_direction =
              is_from_server(packet) ? reverse_direction(packet.direction) : packet.direction};
}

FlowTable::FlowTable(TableSetup& setup, const Settings& settings, QuotaTable& quotas,
                     BufferStore& buffers, ExpiryHandler handle_expiry)
    : settings_(settings),
      quotas_(quotas),
      buffers_(buffers),
      handle_expiry_(std::move(handle_expiry)),
      tcp_flows_(setup, "flows"),
      connectionless_flows_(setup, "flows") {
  tcp_flows_.set_expiry_handler(
      [this](const TcpRow& row, Context& context) { expire_tcp_row(row, context); });
  tcp_flows_.set_expiry_prefetcher([this](const FlowKey& key, const Flow& flow) {
    quotas_.prefetch_accounts(key, flow.allocation.get_pool());
  });
  connectionless_flows_.set_expiry_handler([this](const ConnectionlessRow& row, Context& context) {
    release_flow(row.get_key(), row->to_flow(), context);
  });
  connectionless_flows_.set_expiry_prefetcher([this](const FlowKey& key, ConnectionlessFlow flow) {
    quotas_.prefetch_accounts(key, flow.to_flow().allocation.get_pool());
  });
}

void FlowTable::declare_displaced_table(TableSetup& setup) {
  displaced_flows_.emplace(setup, "displaced_flows");
  displaced_flows_->set_expiry_handler([this](const TcpRow& row, Context& context) {
    tcp_flows_.find(row.get_key())->has_displaced_connection = row->has_displaced_connection;
    erase_displaced_row(row, context);
  });
}

// A new flow also needs its quotas. Only a SYN or a datagram is likely to start one. The payload of
// a segment may need the blobs of its stream.
bool FlowTable::prefetch_rows(const Packet& packet, int round) {
  const FlowKey& key = packet.flow;
  if (round != 0) {
    prefetch_dependent_rows(packet);
    return false;
  }
  if (key.protocol != kTcp) {
    connectionless_flows_.prefetch(key);
    return !packet.is_payload_omitted;
  }
  tcp_flows_.prefetch(key);
  return packet.tcp_flags == kTcpSyn || (buffers_.has_many_blobs() && !packet.payload.empty());
}

[[gnu::noinline]] void FlowTable::prefetch_dependent_rows(const Packet& packet) {
  const FlowKey& key = packet.flow;
  const Flow* flow = key.protocol == kTcp ? tcp_flows_.peek(key) : nullptr;
  if (flow != nullptr) {
    Allocation allocation = flow->allocation;
    if (allocation.blob_mask != 0 || !flow->get_stream(packet.direction).is_unparsed) {
      buffers_.prefetch_stream({key, allocation, packet.direction});
    }
  } else if (key.protocol == kTcp || connectionless_flows_.peek(key) == nullptr) {
    quotas_.prefetch_accounts(key, packet.direction);
  }
}

std::optional<Flow> FlowTable::read_flow(const FlowKey& key) const {
  if (key.protocol == kTcp) {
    if (const Flow* flow = tcp_flows_.peek(key)) return *flow;
  } else if (const ConnectionlessFlow* flow = connectionless_flows_.peek(key)) {
    return flow->to_flow();
  }
  return std::nullopt;
}

Flow* FlowTable::find_tcp_flow(const FlowKey& key) {
  const TcpRow row = tcp_flows_.find(key);
  return row ? &*row : nullptr;
}

void FlowTable::release_subscriber(const IpAddress& subscriber, Context& context) {
  tcp_flows_.visit_subscriber_rows(subscriber, [&](const TcpRow& row) {
    release_flow(row.get_key(), *row, context);
    row.erase();
  });
  connectionless_flows_.visit_subscriber_rows(subscriber, [&](const ConnectionlessRow& row) {
    release_flow(row.get_key(), row->to_flow(), context);
    row.erase();
  });
}

void FlowTable::visit_undecided_flows(const std::function<void(const FlowKey&, Flow&)>& visit) {
  for (FlowKeyTable<Flow>* table : {&*displaced_flows_, &tcp_flows_}) {
    table->visit_rows_if([](const Flow& flow) { return flow.may_match_at_expiry(); },
                         [&](const TcpRow& row) { visit(row.get_key(), *row); });
  }
}

void FlowTable::visit_tcp_flows(const IpAddress& subscriber,
                                const std::function<void(const FlowKey&, Flow&)>& visit) {
  tcp_flows_.visit_subscriber_rows(subscriber,
                                   [&](const TcpRow& row) { visit(row.get_key(), *row); });
}

void FlowTable::visit_buffered_flows(
    const IpAddress* subscriber, Time now,
    const std::function<void(const FlowKey&, Flow&, Duration)>& visit) {
  const auto visit_row = [&](const TcpRow& row) {
    if (!row->has_buffers()) return;
    const Duration timeout = get_timeout(*row, row.get_key());
    visit(row.get_key(), *row, now + timeout + timeout / 8 - row.get_deadline());
  };
  if (subscriber != nullptr) return tcp_flows_.visit_subscriber_rows(*subscriber, visit_row);
  tcp_flows_.visit_rows_if([](const Flow& flow) { return flow.has_buffers(); }, visit_row);
}

bool FlowTable::free_buffers(const FlowKey& key, Resource resource, Context& context) {
  Flow& flow = *tcp_flows_.find(key);
  const Flow old_flow = flow;
  const TcpRow displaced = displaced_flows_->find(key);
  if (displaced) erase_displaced_row(displaced, context);
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    if (resource == Resource::kUnacknowledgedBytes) {
      unacknowledged_.erase_stream(key, flow, direction);
      continue;
    }
    const BufferOwner owner{key, flow.allocation, direction};
    Stream& stream = flow.get_stream(direction);
    if (owner.has_blob(BlobKind::kParserState)) {
      stream.parser = 0;
      stream.is_unparsed = true;
    }
    stream.has_partial_message = stream.needs_polling = stream.awaits_message_end = false;
    stream.is_last_segment_undecided = stream.has_deferred_rules = false;
    buffers_.erase_all(owner, old_flow.has_rare_blobs, BlobKind::kParserState);
    flow.has_rare_blobs = false;
  }
  const bool has_freed = flow.allocation.blob_mask != old_flow.allocation.blob_mask ||
                         flow.has_rare_blobs != old_flow.has_rare_blobs ||
                         flow.unacknowledged_mask != old_flow.unacknowledged_mask;
  flow.has_lost_buffers |= has_freed;
  return has_freed || displaced;
}

FlowTable::TcpRow FlowTable::find_or_create_tcp_row(const Packet& packet, Counters& counters) {
  if (const TcpRow row = tcp_flows_.find(packet.flow)) return row;
  if (!quotas_.charge(packet.flow, packet.direction, Resource::kFlows, 1)) return {};
  if (tcp_flows_.get_row_count() == 0) idle_index_->mark_complete();
  const TcpRow row = tcp_flows_.insert(packet.flow, packet.time + settings_.unanswered_timeout);
  *row = make_tracked_flow(packet, counters);
  return row;
}

FlowTable::ConnectionlessRow FlowTable::find_or_create_connectionless_row(const Packet& packet,
                                                                          Counters& counters) {
  if (const ConnectionlessRow row = connectionless_flows_.find(packet.flow)) return row;
  if (!quotas_.charge(packet.flow, packet.direction, Resource::kFlows, 1)) return {};
  const ConnectionlessRow row =
      connectionless_flows_.insert(packet.flow, packet.time + settings_.unanswered_timeout);
  *row = ConnectionlessFlow::from_flow(make_tracked_flow(packet, counters));
  return row;
}

// A late segment may have displaced the open connection, which then takes over the row.
void FlowTable::expire_tcp_row(const TcpRow& row, Context& context) {
  const FlowKey key = row.get_key();
  const TcpRow displaced = row->has_displaced_connection ? displaced_flows_->find(key) : TcpRow{};
  if (!displaced || displaced.get_deadline() <= context.get_time() ||
      is_superseded(*displaced, *row)) {
    return release_flow(key, *row, context);
  }
  row->has_displaced_connection = false;
  release_flow(key, *row, context);
  *row = *displaced;
  row.set_deadline(displaced.get_deadline());
  displaced.erase();
  idle_index_->record_activity(key, context.get_time());
}

// Also erases the rows that are stored by `key`, so `flow` must not be a displaced one.
void FlowTable::release_flow(const FlowKey& key, Flow flow, Context& context) {
  if (flow.has_displaced_connection) [[unlikely]] {
    if (const TcpRow displaced = displaced_flows_->find(key))
      erase_displaced_row(displaced, context);
  }
  if (key.protocol == kTcp) idle_index_->erase_flow(key);
  handle_expiry_(key, flow, context);
  erase_buffers(key, flow);
  quotas_.charge(key, flow.allocation.get_pool(), Resource::kFlows, -1);
}

void FlowTable::accept_valid_checksum(Flow& flow, const Packet& packet) {
  Stream& stream = flow.get_stream(packet.direction);
  if (stream.has_sent && !stream.has_offloaded_checksums && !flow.is_blocked) {
    restart_flow(flow, packet);
  }
  stream.has_sent_valid_checksum = true;
}

void FlowTable::update_state(Inspection& inspection) {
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
  // Most segments change nothing.
  const Stream& peer = flow.get_stream(reverse_direction(packet.direction));
  if (!flow.is_established || flow.is_reset || flow.is_opening || !stream.has_sent ||
      stream.get_next_position() == 0 || !stream.has_origin || peer.is_origin_disputed ||
      has_flags(packet, kTcpSyn) || packet.is_hairpin) {
    update_connection(inspection);
  }
}

[[gnu::noinline]] void FlowTable::update_connection(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  Stream& stream = inspection.get_stream();
  if (answers_other_syn(inspection)) return;
  if (!flow.is_established) detect_checksum_offload(flow, packet);
  if (has_flags(packet, kTcpSyn)) {
    handle_syn(inspection);
  } else if (!has_flags(packet, kTcpRst)) {
    inspection.ends_handshake = !flow.is_established && packet.payload.empty();
    flow.is_established |= has_flags(packet, kTcpAck) || !packet.payload.empty();
    // An endpoint that still sends data has not accepted the RST.
    if (!packet.payload.empty()) flow.is_reset = false;
    if (follows_keepalive(inspection)) {
      restart_stream(flow, packet.flow, packet.direction, packet.tcp_sequence);
      stream.has_origin = false;
    }
    if (!stream.has_origin && !packet.payload.empty()) {
      join_stream(stream, packet, packet.direction == flow.client_direction);
    }
  }
  if (flow.get_stream(reverse_direction(packet.direction)).is_origin_disputed &&
      has_flags(packet, kTcpAck) && !has_flags(packet, kTcpRst)) [[unlikely]] {
    resolve_disputed_origin(flow, packet);
  }
  const Stream& peer = flow.get_stream(reverse_direction(packet.direction));
  if (inspection.is_to_server() && (packet.tcp_flags & (kTcpSyn | kTcpRst | kTcpAck)) == kTcpAck &&
      peer.has_origin && is_near_stream(peer, packet.tcp_acknowledgement) &&
      (flow.has_server_syn || is_near_stream(stream, packet.tcp_sequence))) {
    flow.is_opening = false;
  }
  stream.has_sent = true;
  flow.is_hairpin |= packet.is_hairpin;
}

// Returns whether the packet starts a message, in a stream that was joined at the byte before it.
// That was probably the garbage byte of a keepalive (RFC 9293 section 3.8.4).
bool FlowTable::follows_keepalive(const Inspection& inspection) const {
  const Packet& packet = inspection.packet;
  const Stream& stream = inspection.get_stream();
  if (!stream.has_origin || stream.get_next_position() != 0 || packet.payload.size() <= 1 ||
      packet.tcp_sequence != stream.origin_sequence + 1) {
    return false;
  }
  std::vector<Range> held;
  buffers_.load(inspection.get_owner(), BlobKind::kHeldRanges, held);
  return held.size() == 1 && held[0].get_size() == 1 &&
         starts_application_message(packet, inspection.is_to_server());
}

void FlowTable::skip_payload(Flow& flow, const Packet& packet) {
  erase_buffers(packet.flow, flow);
  Stream& stream = flow.get_stream(packet.direction);
  if (!stream.has_origin || packet.payload.empty()) return;
  stream.set_next_position(
      std::max(stream.get_next_position(), stream.get_position(get_end_sequence(packet))));
}

void FlowTable::replace_connection(Inspection& inspection) {
  Flow& flow = inspection.flow;
  const bool is_displaced =
      inspection.has_row() && displace_connection(flow, inspection.packet, inspection.context);
  // A block is known by the flow's ID, and a flow without a row has none.
  const bool needs_new_id =
      is_displaced || (inspection.has_row() && flow.is_established && !flow.may_be_blocked);
  if (needs_new_id && !is_displaced && flow.is_reset) {
    // The message that the RST has cut ends here. Its verdict does not apply to the new connection.
    handle_expiry_(inspection.packet.flow, flow, inspection.context);
    flow.may_be_blocked = false;
  }
  restart_flow(flow, inspection.packet);
  if (needs_new_id) flow.allocation.id = allocate_flow_id(inspection.counters);
}

// Moves the state and the buffers of `flow` to displaced_flows_, if its endpoints may still use the
// connection. Returns whether it did.
bool FlowTable::displace_connection(Flow& flow, const Packet& packet, Context& context) {
  if (flow.has_displaced_connection && has_exchanged_data(flow)) {
    const Flow* other = displaced_flows_->peek(packet.flow);
    if (other != nullptr && is_superseded(*other, flow))
      discard_older_connection(flow, packet.flow, context);
  }
  const auto& [outbound, inbound] = flow.streams;
  const bool is_accepted = flow.has_server_syn || (flow.is_established && !flow.is_opening);
  // A stream that is still undecided has its FIN behind a gap.
  const bool has_ended = outbound.has_fin && inbound.has_fin &&
                         !flow.is_undecided(Direction::kOutbound) &&
                         !flow.is_undecided(Direction::kInbound);
  if (!is_accepted || !outbound.has_origin || !inbound.has_origin || has_ended) return false;
  bool is_lost = has_lost_connection(flow, packet.flow);
  flow.has_displaced_connection = true;
  if (const TcpRow other = displaced_flows_->find(packet.flow)) {
    // A late copy of this connection's SYN-ACK must not evict the newer connection.
    const bool is_syn_ack_copy = has_flags(packet, kTcpSyn | kTcpAck) &&
                                 repeats_syn(flow.get_stream(packet.direction), packet);
    const bool is_abandoned = flow.is_reset || (other->has_server_syn && !other->is_opening);
    const bool prefers_other = (is_abandoned || is_syn_ack_copy) && !other->is_closed() &&
                               other->allocation.id > flow.allocation.id;
    if (flow.may_be_blocked || prefers_other) {
      other->has_displaced_connection |= !is_superseded(flow, *other);
      return false;
    }
    is_lost |= !is_superseded(*other, flow);
    erase_displaced_row(other, context);
  }
  if (flow.may_be_blocked) return false;
  if (!quotas_.charge(packet.flow, flow.allocation.get_pool(), Resource::kFlows, 1)) return false;
  const TcpRow row =
      displaced_flows_->insert(packet.flow, packet.time + get_timeout(flow, packet.flow));
  *row = flow;
  row->has_timestamp_row = false;
  row->has_displaced_connection = is_lost;
  flow.allocation.blob_mask = flow.unacknowledged_mask = flow.has_rare_blobs = 0;
  return true;
}

bool FlowTable::has_lost_connection(const Flow& flow, const FlowKey& key) const {
  if (!flow.has_displaced_connection) return false;
  const Flow* displaced = displaced_flows_->peek(key);
  return displaced == nullptr ||
         (displaced->has_displaced_connection &&
          !(is_later_handshake(flow, *displaced) && has_exchanged_data(flow)));
}

bool FlowTable::answers_proposed_syn(const Flow& flow, const Packet& packet) const {
  const Direction direction = reverse_direction(packet.direction);
  if (!flow.has_rare_blobs || !flow.get_stream(direction).is_reopening ||
      (packet.tcp_flags & (kTcpAck | kTcpRst)) != kTcpAck) {
    return false;
  }
  Allocation allocation = flow.allocation;
  ProposedSyns syns(buffers_);
  syns.load_syns({packet.flow, allocation, direction});
  // A copy of the connection's own SYN may follow the proposal.
  const auto latest = syns.find_latest_syn(flow.get_stream(direction).origin_sequence);
  return latest && latest->is_answered_by(packet.tcp_acknowledgement);
}

bool FlowTable::has_overtaken_syn_ack(const Flow& flow, const Packet& packet) const {
  // A newer connection has already answered the proposal.
  const Flow* displaced =
      flow.has_displaced_connection ? displaced_flows_->peek(packet.flow) : nullptr;
  if (displaced != nullptr && displaced->allocation.id > flow.allocation.id) return false;
  return packet.direction != flow.client_direction && !packet.payload.empty() &&
         !has_flags(packet, kTcpSyn) && !fits_acknowledgement(flow, packet) &&
         measure_distance(flow.get_stream(packet.direction), packet.tcp_sequence) != 0 &&
         answers_proposed_syn(flow, packet);
}

// The receiver of such a segment discards it (RFC 9293 section 3.10.7.4).
bool FlowTable::acknowledges_unsent_data(const Flow& flow, const Packet& packet) const {
  const Direction direction = reverse_direction(packet.direction);
  const Stream& peer = flow.get_stream(direction);
  if (!peer.has_origin || (packet.tcp_flags & (kTcpSyn | kTcpRst | kTcpAck)) != kTcpAck) {
    return false;
  }
  Allocation allocation = flow.allocation;
  std::vector<Range> held;
  buffers_.load({packet.flow, allocation, direction}, BlobKind::kHeldRanges, held);
  const Position end = held.empty() ? peer.get_next_position() : held.back().end;
  return peer.get_position(packet.tcp_acknowledgement) > end + peer.has_fin;
}

// Returns whether the client's `packet` follows the SYN of `flow`, whose SYN-ACK has not passed
// here, and cannot belong to `other`.
bool FlowTable::continues_own_syn(const Flow& flow, const Flow& other, const Packet& packet) const {
  return flow.awaits_server_syn() && packet.direction == flow.client_direction &&
         is_near_stream(flow.get_stream(packet.direction), packet.tcp_sequence) &&
         measure_distance(other.get_stream(packet.direction), packet.tcp_sequence) != 0 &&
         acknowledges_unsent_data(other, packet);
}

std::optional<std::uint32_t> FlowTable::find_continued_syn(const Flow& flow,
                                                           const Packet& packet) const {
  const Stream& client = flow.get_stream(packet.direction);
  if (!client.is_reopening || packet.direction != flow.client_direction ||
      !acknowledges_unsent_data(flow, packet)) {
    return std::nullopt;
  }
  Allocation allocation = flow.allocation;
  ProposedSyns syns(buffers_);
  syns.load_syns({packet.flow, allocation, packet.direction});
  const auto latest = syns.find_latest_syn(client.origin_sequence);
  if (!latest || packet.tcp_sequence - latest->origin_sequence >= kMaxEarlyDataOffset ||
      measure_distance(client, packet.tcp_sequence) == 0) {
    return std::nullopt;
  }
  return latest->origin_sequence;
}

bool FlowTable::may_precede_syn_ack(const Flow& flow, const Packet& packet) const {
  if ((packet.tcp_flags & (kTcpSyn | kTcpRst)) != 0) return false;
  bool is_awaited = false;
  for (const Flow* connection :
       {&flow, flow.has_displaced_connection ? displaced_flows_->peek(packet.flow) : nullptr}) {
    if (connection == nullptr) continue;
    if (connection->has_server_syn && measure_distance(*connection, packet) == 0) return false;
    is_awaited |= connection->is_opening && packet.direction != connection->client_direction;
    if (!connection->has_rare_blobs) continue;
    Allocation allocation = connection->allocation;
    ProposedSyns syns(buffers_);
    syns.load_syns({packet.flow, allocation, reverse_direction(packet.direction)});
    is_awaited |= syns.find_answered_syn(packet.tcp_acknowledgement).has_value();
  }
  return is_awaited;
}

bool FlowTable::belongs_to_displaced_connection(const Flow& flow, const Packet& packet) const {
  if (!flow.has_displaced_connection || flow.is_blocked || flow.may_be_blocked) return false;
  const Flow* displaced = displaced_flows_->peek(packet.flow);
  if (displaced == nullptr) return false;
  // Some endpoints repeat their initial sequence numbers.
  const bool repeats_outbound = have_same_origin(flow.streams[0], displaced->streams[0]);
  const bool repeats_inbound = have_same_origin(flow.streams[1], displaced->streams[1]);
  if (repeats_outbound && repeats_inbound) return false;
  const bool is_nearer = measure_distance(*displaced, packet) <
                         std::min(measure_distance(flow, packet), kMaxUnseenBytes);
  const bool is_newer = displaced->allocation.id > flow.allocation.id;
  if (!has_flags(packet, kTcpSyn)) {
    // The server's stream has no known origin before the SYN-ACK, so the acknowledgement decides.
    if (!fits_acknowledgement(*displaced, packet) &&
        ((flow.awaits_server_syn() && packet.direction != flow.client_direction &&
          fits_acknowledgement(flow, packet)) ||
         has_overtaken_syn_ack(flow, packet))) {
      return false;
    }
    if (continues_own_syn(flow, *displaced, packet)) return false;
    if (continues_own_syn(*displaced, flow, packet)) return true;
    return is_nearer || (is_newer && !fits_acknowledgement(flow, packet) &&
                         has_overtaken_syn_ack(*displaced, packet));
  }
  if (has_flags(packet, kTcpAck) && measure_distance(flow, packet) == 0) return false;
  if (!has_flags(packet, kTcpAck)) {
    // A new SYN proposes to succeed the newer connection, whichever one had the latest segment.
    const bool is_copy = repeats_syn(flow.get_stream(packet.direction), packet);
    if (!is_copy && is_newer) return true;
    if (is_copy && !flow.is_closed() && !repeats_outbound && !repeats_inbound) return false;
  }
  // A late segment may have interrupted the handshake. A server that has discarded its half-open
  // connection answers the repeated SYN with another sequence number.
  const bool answers_syn = (displaced->is_opening && fits_acknowledgement(*displaced, packet)) ||
                           answers_proposed_syn(*displaced, packet);
  return displaced->awaits_server_syn() || (is_newer && answers_syn) ||
         (is_nearer && (has_flags(packet, kTcpAck) || !displaced->is_closed()) &&
          !repeats_outbound && !repeats_inbound &&
          repeats_syn(displaced->get_stream(packet.direction), packet));
}

void FlowTable::swap_connections(Flow& flow, const Packet& packet) {
  const TcpRow row = displaced_flows_->find(packet.flow);
  std::swap(flow, *row);
  row->has_displaced_connection = flow.has_displaced_connection;
  flow.has_displaced_connection = true;
  flow.has_timestamp_row = row->has_timestamp_row;
  flow.obsolete_timestamp_mask = flow.has_timestamp_row ? 3 : 0;
  row->has_timestamp_row = false;
  row.set_deadline(packet.time + get_timeout(*row, packet.flow));
}

void FlowTable::discard_older_connection(Flow& flow, const FlowKey& key, Context& context) {
  if (const TcpRow row = displaced_flows_->find(key)) {
    if (row->allocation.id > flow.allocation.id && !flow.is_blocked) return;
    erase_displaced_row(row, context);
  }
  flow.has_displaced_connection = false;
}

void FlowTable::erase_displaced_row(const TcpRow& row, Context& context) {
  const FlowKey key = row.get_key();
  handle_expiry_(key, *row, context);
  erase_buffers(key, *row);
  quotas_.charge(key, row->allocation.get_pool(), Resource::kFlows, -1);
  row.erase();
}

bool FlowTable::accept_syn(Inspection& inspection, Direction client_direction,
                           std::uint32_t origin_sequence, Position byte_count) {
  Stream& client = inspection.flow.get_stream(client_direction);
  // A client repeats its SYN without the data.
  const bool lacks_data =
      inspection.flow.is_opening && client.get_next_position() < kOrigin + byte_count;
  if (client.has_origin && client.origin_sequence == origin_sequence && !lacks_data &&
      (!client.is_reopening || repeats_syn(inspection.get_stream(), inspection.packet))) {
    return false;
  }
  replace_connection(inspection);
  inspection.flow.client_direction = client_direction;
  set_origin(client, origin_sequence);
  inspection.flow.is_opening = true;
  return true;
}

// The stream's UnacknowledgedBytes stay, so a forged segment hides none of them from the SYN-ACK.
void FlowTable::discard_stale_origin(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Stream& stream = inspection.get_stream();
  if (packet.payload.empty() || (packet.tcp_flags & (kTcpSyn | kTcpAck | kTcpRst)) != kTcpAck ||
      !stream.has_origin || measure_distance(stream, packet.tcp_sequence) <= kMaxEarlyDataOffset) {
    return;
  }
  reset_stream(inspection.flow, packet.flow, packet.direction);
}

// Only a new connection changes the roles, so after a split handshake the sender of the first SYN
// is still the client.
void FlowTable::handle_syn(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  if (has_flags(packet, kTcpRst) || flow.is_blocked) return;
  Stream& stream = flow.get_stream(packet.direction);
  Stream& peer = flow.get_stream(reverse_direction(packet.direction));
  const bool has_ack = has_flags(packet, kTcpAck);
  const std::uint32_t origin_sequence = packet.tcp_sequence + 1;
  const bool accepts_reopening = has_ack && peer.is_reopening;
  if (flow.is_opening && !inspection.is_to_server() && !accepts_reopening) {
    return handle_server_syn(inspection);
  }
  const bool is_open = (flow.is_established || flow.has_server_syn) && !flow.is_closed();
  bool is_new = false;
  if (has_ack) {
    is_new = stream.has_origin ? !repeats_syn(stream, packet) : accepts_reopening;
    // The repeated handshake of this connection proposes no other.
    if (!is_new && packet.tcp_acknowledgement == peer.origin_sequence) peer.is_reopening = false;
  } else {
    // The earlier packets may be stray ones, whose roles and positions mean nothing.
    is_new = (stream.has_sent || peer.has_sent) &&
             (!repeats_syn(stream, packet) || !inspection.is_to_server() ||
              (flow.is_established && !flow.is_opening));
  }
  if (is_new) {
    // An open connection is replaced only when the other endpoint accepts the new one.
    if (is_open && !accepts_reopening) {
      stream.is_reopening |= !has_ack;
      return;
    }
    if (flow.is_established || !has_ack) replace_connection(inspection);
    inspection.is_first_in_direction = !stream.has_sent;
    restart_stream(flow, packet.flow, packet.direction, origin_sequence);
    stream.is_origin_disputed = true;
  }
  if (!stream.has_origin) set_origin(stream, origin_sequence);
  if (has_ack && !peer.has_origin) set_origin(peer, packet.tcp_acknowledgement);
  if (flow.is_established) return;
  flow.is_opening |= !has_ack || accepts_reopening;
  flow.has_server_syn |= accepts_reopening;
}

// A client discards all data before the server's SYN (RFC 9293 section 3.10.7.3).
void FlowTable::handle_server_syn(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  Stream& stream = inspection.get_stream();
  const bool is_first = !flow.has_server_syn;
  flow.has_server_syn = true;
  if (repeats_syn(stream, packet)) return;
  if (!stream.has_origin) {
    set_origin(stream, packet.tcp_sequence + 1);
    if (flow.has_timestamp_row) flow.obsolete_timestamp_mask |= get_direction_bit(packet.direction);
    return;
  }
  // The client may have the data that followed the earlier SYN, so its inspection must continue.
  inspection.has_overlap_conflict =
      !is_first && (stream.get_next_position() > kOrigin ||
                    inspection.get_owner().has_blob(BlobKind::kHeldRanges));
  if (!inspection.has_overlap_conflict) {
    restart_stream(flow, packet.flow, packet.direction, packet.tcp_sequence + 1);
  }
  stream.is_origin_disputed = !is_first;
}

// The receiver's acknowledgement tells which of several SYNs it accepted. One without a SYN may be
// a delayed segment of the previous connection, so the handshake can still correct it.
void FlowTable::resolve_disputed_origin(Flow& flow, const Packet& packet) {
  const Direction direction = reverse_direction(packet.direction);
  Stream& stream = flow.get_stream(direction);
  const bool has_syn = has_flags(packet, kTcpSyn);
  // Before the server's first data, the acknowledgement is that of the accepted SYN-ACK.
  const bool answers_other_syn_ack =
      flow.is_opening && direction != flow.client_direction && !stream.has_fin &&
      stream.get_next_position() == kOrigin &&
      !BufferOwner{packet.flow, flow.allocation, direction}.has_blob(BlobKind::kHeldRanges) &&
      packet.tcp_acknowledgement != stream.origin_sequence;
  if (answers_other_syn_ack || !is_near_stream(stream, packet.tcp_acknowledgement)) {
    restart_stream(flow, packet.flow, direction, packet.tcp_acknowledgement);
    stream.is_reopening |= !has_syn && direction == flow.client_direction;
  }
  const Stream& sender = flow.get_stream(packet.direction);
  stream.is_origin_disputed =
      !has_syn && sender.has_origin && !is_near_stream(sender, packet.tcp_sequence);
}

void FlowTable::restart_stream(Flow& flow, const FlowKey& key, Direction direction,
                               std::uint32_t origin_sequence) {
  unacknowledged_.erase_stream(key, flow, direction);
  reset_stream(flow, key, direction);
  set_origin(flow.get_stream(direction), origin_sequence);
}

// Leaves the stream without an origin, and with no buffers but its UnacknowledgedBytes.
void FlowTable::reset_stream(Flow& flow, const FlowKey& key, Direction direction) {
  buffers_.erase_all({key, flow.allocation, direction}, flow.has_rare_blobs);
  if (flow.has_timestamp_row) flow.obsolete_timestamp_mask |= get_direction_bit(direction);
  Stream& stream = flow.get_stream(direction);
  stream = {.has_sent = true,
            .has_sent_valid_checksum = stream.has_sent_valid_checksum,
            .is_reopening = stream.is_reopening};
}

void FlowTable::restart_flow(Flow& flow, const Packet& packet) {
  erase_buffers(packet.flow, flow);
  Flow new_flow = make_flow(packet);
  new_flow.allocation = flow.allocation;
  new_flow.may_be_blocked = flow.may_be_blocked;
  new_flow.has_payload_match = flow.has_payload_match;
  new_flow.has_displaced_connection = flow.has_displaced_connection;
  new_flow.has_timestamp_row = flow.has_timestamp_row;
  new_flow.obsolete_timestamp_mask = flow.has_timestamp_row ? 3 : 0;
  for (std::size_t index = 0; index < flow.streams.size(); ++index) {
    new_flow.streams[index].has_sent_valid_checksum = flow.streams[index].has_sent_valid_checksum;
  }
  flow = new_flow;
}

void FlowTable::finish_packet(const RowHandle& row, Flow& flow, const Packet& packet) {
  if (packet.protocol == kTcp && (packet.tcp_flags & (kTcpFin | kTcpRst)) != 0) {
    Stream& stream = flow.get_stream(packet.direction);
    if (has_flags(packet, kTcpRst)) {
      flow.is_reset |= is_valid_reset(flow, packet);
    } else if (is_valid_fin(stream, packet)) {
      stream.has_fin = true;
    }
  }
  if (flow.is_blocked && packet.protocol == kTcp) erase_buffers(packet.flow, flow);
  // The deadline moves in steps, so that most packets do not change it.
  const Duration timeout = get_timeout(flow, packet.flow);
  const Time latest_deadline = packet.time + timeout + timeout / 8;
  const Duration step = packet.protocol == kTcp && flow.has_buffers()
                            ? std::min(kBufferedDeadlineStep, timeout / 8)
                            : timeout / 8;
  if (row.get_deadline() < latest_deadline - step || row.get_deadline() > latest_deadline) {
    row.set_deadline(latest_deadline);
  }
}

void FlowTable::erase_buffers(const FlowKey& key, Flow& flow) {
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    buffers_.erase_all({key, flow.allocation, direction}, flow.has_rare_blobs);
    unacknowledged_.erase_stream(key, flow, direction);
  }
  flow.has_rare_blobs = false;
}

Duration FlowTable::get_timeout(const Flow& flow, const FlowKey& key) const {
  const bool is_stopped = flow.is_blocked || flow.may_be_blocked;
  if (!is_stopped && (key.protocol == kTcp ? flow.is_closed() : is_dns_flow(key))) {
    // Without its row, the late retransmission of a FIN would meet the rules that it was spared,
    // and that of data would match again.
    const bool needs_row =
        key.protocol == kTcp && (flow.has_passed_packet || flow.has_payload_match);
    return std::max(settings_.closed_timeout,
                    needs_row ? settings_.unanswered_timeout : Duration{});
  }
  if (!flow.is_answered() || !flow.is_established) return settings_.unanswered_timeout;
  return key.protocol == kTcp ? settings_.tcp_timeout : settings_.udp_timeout;
}

}  // namespace chainkeeper::ids
