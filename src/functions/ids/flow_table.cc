#include "flow_table.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "message_end.h"

namespace chainkeeper::ids {
namespace {

bool is_from_server(const Packet& packet) {
  if (packet.protocol != kTcp) return false;
  if (has_tcp_flags(packet, kTcpSyn)) return has_tcp_flags(packet, kTcpAck);
  if (get_text(packet.payload).starts_with("HTTP/1.")) return true;
  return packet.get_source_port() < kFirstUnprivilegedPort &&
         packet.get_destination_port() >= kFirstUnprivilegedPort;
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
      tcp_flows_(setup, "flows", {.expiry = Expiry::kDeferred}),
      connectionless_flows_(setup, "flows", {.expiry = Expiry::kDeferred}) {
  tcp_flows_.set_expiry_handler(
      [this](const TcpRow& row, Context& context) { release_flow(row.get_key(), *row, context); });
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

// A new flow also needs its quotas, and a segment those and the blobs of its stream.
bool FlowTable::prefetch_rows(const Packet& packet, int round) {
  const FlowKey& key = packet.flow;
  if (round != 0) {
    prefetch_dependent_rows(packet);
    return false;
  }
  key.protocol == kTcp ? tcp_flows_.prefetch(key) : connectionless_flows_.prefetch(key);
  return !packet.is_payload_omitted;
}

[[gnu::noinline]] void FlowTable::prefetch_dependent_rows(const Packet& packet) {
  const FlowKey& key = packet.flow;
  const Flow* row = key.protocol == kTcp ? tcp_flows_.peek(key) : nullptr;
  if (row == nullptr) {
    if (key.protocol == kTcp || connectionless_flows_.peek(key) == nullptr)
      quotas_.prefetch_accounts(key, packet.direction);
    return;
  }
  if (packet.payload.empty() && row->unacknowledged_mask == 0) return;
  quotas_.prefetch_accounts(key, row->allocation.get_pool(), Resource::kUnacknowledgedBytes);
  unacknowledged_.prefetch_rows(packet, *row);
  if (row->has_reclaimable_buffers(Resource::kBufferBytes))
    buffers_.prefetch_stream(Flow(*row).get_owner(key, packet.direction));
}

std::optional<Flow> FlowTable::read_flow(const FlowKey& key) const {
  if (key.protocol == kTcp) {
    if (const Flow* flow = tcp_flows_.peek(key)) return *flow;
  } else if (const ConnectionlessFlow* flow = connectionless_flows_.peek(key)) {
    return flow->to_flow();
  }
  return std::nullopt;
}

void FlowTable::release_subscriber(const HostRange& hosts, Context& context) {
  tcp_flows_.visit_subscriber_rows(hosts, [&](const TcpRow& row) {
    release_flow(row.get_key(), *row, context);
    row.erase();
  });
  connectionless_flows_.visit_subscriber_rows(hosts, [&](const ConnectionlessRow& row) {
    release_flow(row.get_key(), row->to_flow(), context);
    row.erase();
  });
}

void FlowTable::visit_undecided_flows(const std::function<void(const FlowKey&, Flow&)>& visit) {
  tcp_flows_.visit_rows_if([](const Flow& flow) { return flow.may_match_at_expiry(); },
                           [&](const TcpRow& row) { visit(row.get_key(), *row); });
}

void FlowTable::visit_tcp_flows(const IpAddress& subscriber,
                                const std::function<void(const FlowKey&, const Flow&)>& visit) {
  tcp_flows_.visit_subscriber_rows(subscriber,
                                   [&](const TcpRow& row) { visit(row.get_key(), *row); });
}

void FlowTable::visit_buffered_flows(const IpAddress& subscriber, Time now,
                                     const BufferedFlowVisitor& visit) {
  tcp_flows_.visit_subscriber_rows(subscriber, [&](const TcpRow& row) {
    if (!row->has_reclaimable_buffers()) return;
    visit(row.get_key(), *row, get_idle_time(*row, row.get_key(), row.get_deadline(), now));
  });
}

std::uint32_t FlowTable::scan_buffered_flows(std::uint32_t first_slot, std::uint32_t slot_count,
                                             Time now, const BufferedFlowVisitor& visit) const {
  return tcp_flows_.scan_slots(first_slot, slot_count,
                               [&](const FlowKey& key, const Flow& flow, Time deadline) {
                                 if (flow.has_reclaimable_buffers())
                                   visit(key, flow, get_idle_time(flow, key, deadline, now));
                               });
}

void FlowTable::free_buffers(const FlowKey& key, Resource resource) {
  Flow& flow = *tcp_flows_.find(key);
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    if (resource == Resource::kUnacknowledgedBytes) {
      unacknowledged_.erase_stream(key, flow, direction);
      continue;
    }
    const BufferOwner owner = flow.get_owner(key, direction);
    Stream& stream = flow.get_stream(direction);
    if (owner.has_blob(BlobKind::kParserState)) {
      stream.parser = 0;
      stream.is_unparsed = true;
    }
    stream.has_partial_message = stream.needs_polling = stream.awaits_message_end = false;
    stream.is_last_segment_undecided = stream.has_deferred_rules = false;
    buffers_.erase_all(owner, flow.has_rare_blobs, BlobKind::kParserState);
  }
  flow.has_rare_blobs &= resource == Resource::kUnacknowledgedBytes;
  flow.has_lost_buffers = true;
}

FlowTable::TcpRow FlowTable::find_or_create_tcp_row(const Packet& packet, Counters& counters) {
  if (const TcpRow row = tcp_flows_.find(packet.flow)) return row;
  if (!quotas_.charge(packet.flow, packet.direction, Resource::kFlows, 1)) return {};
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

void FlowTable::release_flow(const FlowKey& key, Flow flow, Context& context) {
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

void FlowTable::skip_payload(Flow& flow, const Packet& packet, bool keeps_copies) {
  // The held bytes have been forwarded, so their acknowledgement must fit the stream.
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    std::vector<Range> held;
    buffers_.load(flow.get_owner(packet.flow, direction), BlobKind::kHeldRanges, held);
    if (!held.empty()) flow.get_stream(direction).set_next_position(held.back().end);
  }
  erase_buffers(packet.flow, flow, keeps_copies);
  Stream& stream = flow.get_stream(packet.direction);
  if (!stream.has_origin || packet.payload.empty()) return;
  stream.set_next_position(
      std::max(stream.get_next_position(), stream.get_position(get_end_sequence(packet))));
}

// A block that only the shared state knows belongs to the flow's ID, so it lasts.
void FlowTable::replace_connection(Inspection& inspection) {
  Flow& flow = inspection.flow;
  const bool needs_new_id = inspection.has_row() && flow.is_established && !flow.may_be_blocked;
  if (needs_new_id) {
    // The messages that were cut end here. Their verdicts do not apply to the new connection.
    handle_expiry_(inspection.packet.flow, flow, inspection.context);
    flow.may_be_blocked = false;
  }
  restart_flow(flow, inspection.packet);
  if (needs_new_id) flow.allocation.id = allocate_flow_id(inspection.counters);
}

void FlowTable::restart_stream(Flow& flow, const FlowKey& key, Direction direction,
                               std::uint32_t origin_sequence) {
  unacknowledged_.erase_stream(key, flow, direction);
  Stream& stream = flow.get_stream(direction);
  // The SYN may have set flowbits, which are stored under one of the directions.
  buffers_.erase_all(flow.get_owner(key, direction), flow.has_rare_blobs, BlobKind::kParserState);
  stream = {.has_sent = stream.has_sent, .has_sent_valid_checksum = stream.has_sent_valid_checksum};
  stream.set_origin(origin_sequence);
}

void FlowTable::restart_flow(Flow& flow, const Packet& packet) {
  erase_buffers(packet.flow, flow);
  Flow new_flow = make_flow(packet);
  new_flow.allocation = flow.allocation;
  new_flow.may_be_blocked = flow.may_be_blocked;
  new_flow.has_payload_match = flow.has_payload_match;
  new_flow.has_handshake_row = flow.has_handshake_row;
  for (std::size_t index = 0; index < flow.streams.size(); ++index) {
    new_flow.streams[index].has_sent_valid_checksum = flow.streams[index].has_sent_valid_checksum;
  }
  flow = new_flow;
}

void FlowTable::finish_packet(const RowHandle& row, Flow& flow, const Packet& packet) {
  if (flow.is_blocked && packet.protocol == kTcp) erase_buffers(packet.flow, flow);
  restart_timeout(row, flow, packet);
}

void FlowTable::erase_buffers(const FlowKey& key, Flow& flow, bool keeps_copies) {
  if (flow.allocation.blob_mask == 0 && !flow.has_reclaimable_buffers()) return;
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    buffers_.erase_all(flow.get_owner(key, direction), flow.has_rare_blobs);
    if (!keeps_copies) unacknowledged_.erase_stream(key, flow, direction);
  }
  flow.has_rare_blobs = false;
}

Duration FlowTable::get_idle_time(const Flow& flow, const FlowKey& key, Time deadline,
                                  Time now) const {
  const Duration timeout = get_timeout(flow, key);
  return now + timeout + timeout / 8 - deadline;
}

}  // namespace chainkeeper::ids
