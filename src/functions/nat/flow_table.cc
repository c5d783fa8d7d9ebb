#include "flow_table.h"

#include <algorithm>
#include <bit>
#include <string>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "idle_deadline.h"

namespace chainkeeper::nat {
namespace {

constexpr std::uint16_t kDnsPort = 53;
constexpr std::uint8_t kIcmpEchoRequest = 8;

// Flows are grouped by ranges of this many public ports, so that a port block's flows can be found.
constexpr std::uint32_t kGroupPortCount = 64;

std::uint64_t get_port_group(std::uint32_t public_address, std::uint16_t port) {
  return (std::uint64_t{public_address} << 16U) | (port / kGroupPortCount);
}

std::uint64_t get_socket_group(const TransportAddress& end) {
  return std::bit_cast<std::uint64_t>(end);
}

TransportAddress get_local_end(const Packet& packet) {
  return {packet.flow.local_address.to_ipv4(), packet.flow.local_port, packet.flow.protocol};
}

bool has_tcp_flag(const Packet& packet, std::uint8_t flag) {
  return packet.protocol == kTcp && (packet.tcp_flags & flag) != 0;
}

// RFC 7857 section 7: the RST or ICMP error that answers an unsolicited packet must not keep a
// mapping alive. Any other TCP segment starts a flow, which picks up a connection in mid-stream.
bool can_start_flow(const Packet& packet) {
  if (packet.protocol == kIcmp) return packet.icmp_type == kIcmpEchoRequest;
  return !has_tcp_flag(packet, kTcpRst);
}

std::string format_end(std::uint32_t address, std::uint32_t port) {
  return fmt::format("{}:{}", format_ipv4(address), port);
}

std::string_view get_protocol_name(std::uint8_t protocol) {
  return protocol == kTcp ? "TCP" : protocol == kUdp ? "UDP" : "ICMP";
}

}  // namespace

FlowTable::FlowTable(TableSetup& setup, const NatConfig& config, SubscriberTable& subscribers,
                     AliasTable& aliases, DeliveryTable& deliveries, TimeoutHistory& timeouts)
    : config_(config),
      subscribers_(subscribers),
      aliases_(aliases),
      deliveries_(deliveries),
      timeouts_(timeouts),
      flows_(setup, "flows",
             {.max_row_count = config.max_flows_per_partition, .expiry = Expiry::kDeferred}),
      mappings_(setup, "mappings"),
      reverse_mappings_(setup, "reverse_mappings"),
      peers_(setup, "peers"),
      moved_mappings_(setup, "moved_mappings") {
  flows_.set_expiry_handler(
      [this](const FlowRow& flow, Context& context) { expire_flow(flow, context); });
  flows_.set_expiry_prefetcher(
      [this](const PublicFlowKey& key, const Flow& flow) { prefetch_for_expiry(key, flow); });
  flows_.set_group_function([](const PublicFlowKey& key) {
    return get_port_group(key.public_end.address, key.public_end.port);
  });
  moved_mappings_.set_group_function(
      [](const MovedMappingKey& key) { return get_socket_group(key.inside); });
  subscribers_.set_drain_handler(std::bind_front(&FlowTable::end_block_flows, this));
  set_describers();
}

void FlowTable::set_describers() {
  mappings_.set_describer(
      [this](const TransportAddress& inside, const Mapping& mapping, Time, Json& key, Json& value) {
        key = fmt::format("{} {}:{}", get_protocol_name(inside.protocol),
                          aliases_.format_host(inside.address, /*has_brackets=*/true), inside.port);
        value = {{"public_ip", format_ipv4(mapping.public_address)},
                 {"public_port", mapping.public_port}};
      });
  flows_.set_describer(
      [this](const PublicFlowKey& flow_key, const Flow& flow, Time, Json& key, Json& value) {
        key = fmt::format("{} {} {}", get_protocol_name(flow_key.public_end.protocol),
                          format_end(flow_key.public_end.address, flow_key.public_end.port),
                          format_end(flow_key.remote_address, flow_key.remote_port));
        value = {{"subscriber_ip", aliases_.format_host(flow.inside_address)},
                 {"subscriber_port", flow.inside_port}};
        if (flow_key.public_end.protocol == kTcp) value["state"] = flow.state.get_tcp_state_name();
      });
}

PublicFlowKey FlowTable::make_inbound_key(const Packet& packet) {
  return {get_local_end(packet), packet.flow.remote_address.to_ipv4(), packet.flow.remote_port};
}

PublicFlowKey FlowTable::make_outbound_key(const Packet& packet, const Mapping& mapping) {
  return {{mapping.public_address, mapping.public_port, packet.flow.protocol},
          packet.flow.remote_address.to_ipv4(),
          packet.flow.remote_port};
}

Translation FlowTable::translate_outbound(const Packet& packet, Context& context) {
  // The error must quote the public end to which the remote host has sent.
  if (packet.is_icmp_error && !has_flow(packet)) [[unlikely]] {
    if (const FlowRow flow = find_predecessor(packet))
      return {flow.get_key().public_end.address, flow.get_key().public_end.port};
  }
  // RFC 4787 REQ-1: the key has no destination, so the mapping is endpoint-independent.
  const Mapping* existing_mapping = mappings_.peek(get_local_end(packet));
  if (existing_mapping == nullptr) return create_mapping(packet, context);
  const Mapping mapping = *existing_mapping;
  if (must_leave_address(get_local_end(packet), mapping.public_address)) {
    moved_mappings_.find_or_insert(
        {get_local_end(packet), make_outbound_key(packet, mapping).public_end});
    const Translation translation = create_mapping(packet, context);
    if (!translation.is_dropped()) return translation;
  }
  return use_mapping(packet, mapping);
}

Translation FlowTable::translate_inbound(const Packet& packet) {
  const PublicFlowKey key = make_inbound_key(packet);
  if (const FlowRow flow = flows_.find(key)) {
    // RFC 5508 REQ-6: an ICMP error neither refreshes nor ends a flow.
    if (!packet.is_icmp_error && !flow->state.is_superseded()) refresh_flow(flow, packet);
    return {flow->inside_address, flow->inside_port};
  }
  // An unsolicited packet changes no state (RFC 7857 section 7).
  const ReverseMapping* mapping = reverse_mappings_.peek(key.public_end);
  if (mapping != nullptr &&
      (!config_.has_address_dependent_filtering || peers_.peek(key.get_peer_key()) != nullptr)) {
    return {mapping->inside_address, mapping->inside_port};
  }
  return Translation::from_drop(mapping == nullptr ? DropReason::kNoMapping
                                                   : DropReason::kFiltered);
}

bool FlowTable::has_flow(const Packet& packet) const {
  const Mapping* mapping = mappings_.peek(get_local_end(packet));
  return mapping != nullptr && flows_.peek(make_outbound_key(packet, *mapping)) != nullptr;
}

// Keepalives would hold a UDP mapping on a drained address, or in another pool, forever, and UDP
// applications survive a new mapping. A TCP connection does not, so it stays until it ends, or
// until `drain_timeout`.
bool FlowTable::must_leave_address(const TransportAddress& inside,
                                   std::uint32_t public_address) const {
  return inside.protocol != kTcp && !subscribers_.may_use_address(inside.address, public_address);
}

// Returns the flow of a moved mapping that a new flow for the outbound `packet` would supersede.
FlowTable::FlowRow FlowTable::find_predecessor(const Packet& packet) {
  FlowRow predecessor;
  if (moved_mappings_.get_row_count() == 0) return predecessor;
  moved_mappings_.visit_group(get_socket_group(get_local_end(packet)), [&](const auto& mapping) {
    const FlowRow flow =
        flows_.find({mapping.get_key().public_end, packet.flow.remote_address.to_ipv4(),
                     packet.flow.remote_port});
    if (flow && !flow->state.is_superseded()) predecessor = flow;
  });
  return predecessor;
}

// RFC 6888 REQ-11: at a limit, the new flow is refused and no existing one is evicted.
// REQ-5: a mapping grows only while it has fewer flows than its subscriber has left. So one socket
// takes at most half of the quota, and n sockets that grow together leave 1 / (n + 1) of it.
DropReason FlowTable::check_flow_limits(std::uint32_t inside_address, const Packet& packet,
                                        std::uint32_t mapping_flow_count) {
  if (mapping_flow_count >= config_.max_flows_per_mapping ||
      (mapping_flow_count >= subscribers_.get_unused_flow_quota(inside_address) &&
       !find_predecessor(packet))) {
    return DropReason::kFlowQuota;
  }
  return flows_.is_full() ? DropReason::kTableFull : DropReason::kNone;
}

Translation FlowTable::create_mapping(const Packet& packet, Context& context) {
  if (!can_start_flow(packet)) return Translation::from_drop(DropReason::kNoMapping);
  const TransportAddress inside = get_local_end(packet);
  if (const DropReason limit = check_flow_limits(inside.address, packet);
      limit != DropReason::kNone) {
    return Translation::from_drop(limit);
  }
  const Translation translation = subscribers_.allocate_port(inside, packet.arrival_time, context);
  if (translation.is_dropped()) return translation;

  const Mapping mapping{translation.address, translation.port,
                        inside.protocol == kUdp && packet.flow.remote_port == kDnsPort};
  const PublicFlowKey key = make_outbound_key(packet, mapping);
  // The port was unknown until now. Overlap the cache misses of the two rows that it selects.
  flows_.prepare_insert(key);
  reverse_mappings_.prepare_insert(key.public_end);
  aliases_.change_mapping_count(inside.address, +1, packet.time);
  insert_flow(key, insert_mapping(inside, mapping), packet, mapping.is_dns_only);
  return translation;
}

FlowTable::ReverseMapping& FlowTable::insert_mapping(const TransportAddress& inside,
                                                     const Mapping& mapping) {
  *mappings_.find_or_insert(inside) = mapping;
  return *reverse_mappings_.insert({mapping.public_address, mapping.public_port,
                                    inside.protocol}) = {inside.address, inside.port};
}

Translation FlowTable::use_mapping(const Packet& packet, Mapping mapping) {
  const Translation translation{mapping.public_address, mapping.public_port};
  if (packet.is_icmp_error) return translation;
  if (packet.protocol == kIcmp && !can_start_flow(packet)) {
    return Translation::from_drop(DropReason::kNoMapping);
  }
  const PublicFlowKey key = make_outbound_key(packet, mapping);
  if (const FlowRow flow = flows_.find(key)) {
    if (packet.protocol == kUdp) flow->state.set_dns_only(mapping.is_dns_only);
    refresh_flow(flow, packet);
    count_flow_in_peer(key, *flow);
    return translation;
  }
  if (!can_start_flow(packet)) return translation;

  ReverseMapping& reverse_mapping = *reverse_mappings_.find(key.public_end);
  const DropReason limit =
      check_flow_limits(reverse_mapping.inside_address, packet, reverse_mapping.flow_count);
  if (limit != DropReason::kNone) return Translation::from_drop(limit);
  if (mapping.is_dns_only && packet.flow.remote_port != kDnsPort) {
    mapping.is_dns_only = false;
    *mappings_.find(get_local_end(packet)) = mapping;
  }
  insert_flow(key, reverse_mapping, packet, mapping.is_dns_only);
  return translation;
}

void FlowTable::insert_flow(const PublicFlowKey& key, ReverseMapping& reverse_mapping,
                            const Packet& packet, bool is_dns_only) {
  Flow flow{.inside_address = reverse_mapping.inside_address,
            .inside_port = reverse_mapping.inside_port};
  flow.state.set_dns_only(is_dns_only);
  flow.state.add_packet(packet);
  const Duration timeout = flow.state.get_timeout(packet.protocol, config_.timeouts);
  flow.timeout_generation = timeouts_.find_or_start_generation();
  // A first SYN would only look for a row that cannot exist, at the cost of a cache miss.
  if (has_tcp_flag(packet, kTcpAck)) deliveries_.add_segment(key, packet);
  count_flow_in_peer(key, flow);
  ++reverse_mapping.flow_count;
  // A superseded flow passes its share of the subscriber's quota to its successor.
  if (const FlowRow predecessor = find_predecessor(packet)) {
    predecessor->state.mark_superseded();
  } else {
    subscribers_.change_flow_count(flow.inside_address, +1);
  }
  *flows_.insert(key, get_idle_deadline(packet.time, timeout)) = flow;
}

// A reload cannot visit every row, so a flow that precedes address-dependent filtering is counted
// at its next outbound packet.
inline void FlowTable::count_flow_in_peer(const PublicFlowKey& key, Flow& flow) {
  if (!config_.has_address_dependent_filtering || flow.is_counted_in_peer != 0) return;
  flow.is_counted_in_peer = 1;
  ++*peers_.find_or_insert(key.get_peer_key());
}

void FlowTable::refresh_flow(const FlowRow& flow, const Packet& packet) const {
  if (packet.protocol == kTcp && (packet.tcp_flags & (kTcpSyn | kTcpRst)) != 0 &&
      !packet.is_outbound() && flow->state.is_established()) [[unlikely]] {
    // RFC 5961 sections 3.2 and 4.2: the subscriber keeps its connection after a blind RST or SYN.
    if (!has_tcp_flag(packet, kTcpRst | kTcpAck)) return refresh_timeout(flow, packet);
    if (has_tcp_flag(packet, kTcpRst) &&
        !deliveries_.accepts_reset(flow.get_key(), packet, flow->state.has_inbound_fin())) {
      return;
    }
  }
  flow->state.add_packet(packet);
  if (packet.protocol == kTcp) deliveries_.add_segment(flow.get_key(), packet);
  refresh_timeout(flow, packet);
}

inline void FlowTable::refresh_timeout(const FlowRow& flow, const Packet& packet) const {
  const Duration timeout = flow->state.get_timeout(packet.protocol, config_.timeouts);
  if (has_tcp_flag(packet, kTcpRst)) {
    // RFC 7857 section 2.2: a RST only shortens the timer.
    const Time deadline = get_idle_deadline(packet.time, timeout);
    if (deadline > flow.get_deadline()) return;
    flow.set_deadline(deadline);
  } else {
    refresh_deadline(flow, packet.time, timeout);
  }
  flow->timeout_generation = timeouts_.find_or_start_generation();
}

void FlowTable::visit_block_flows(const PortBlock& block,
                                  const std::function<void(const FlowRow&)>& visit) {
  const std::uint64_t last_group = get_port_group(block.address, block.get_last_port());
  for (auto group = get_port_group(block.address, block.first_port); group <= last_group; ++group) {
    flows_.visit_group(group, [&](const FlowRow& flow) {
      const std::uint16_t port = flow.get_key().public_end.port;
      if (port >= block.first_port && port <= block.get_last_port()) visit(flow);
    });
  }
}

void FlowTable::visit_subscriber_flows(std::uint32_t subscriber_address,
                                       const std::function<void(const FlowRow&)>& visit) {
  for (const PortBlock& block : subscribers_.list_blocks(subscriber_address))
    visit_block_flows(block, visit);
}

void FlowTable::release_subscriber(std::uint32_t subscriber_address, Context& context) {
  visit_subscriber_flows(subscriber_address,
                         [&](const FlowRow& flow) { end_flow(flow.get_key(), context); });
}

void FlowTable::end_block_flows(const PortBlock& block, Context& context) {
  visit_block_flows(block, [&](const FlowRow& flow) { end_flow(flow.get_key(), context); });
}

std::optional<TransportAddress> FlowTable::find_public_end(const Packet& packet) const {
  const TransportAddress local_end = get_local_end(packet);
  if (!packet.is_outbound())
    return reverse_mappings_.peek(local_end) ? std::optional(local_end) : std::nullopt;
  const Mapping* mapping = mappings_.peek(local_end);
  if (mapping == nullptr) return std::nullopt;
  return make_outbound_key(packet, *mapping).public_end;
}

void FlowTable::end_flow(const PublicFlowKey& key, Context& context) {
  const FlowRow flow = flows_.find(key);
  expire_flow(flow, context);
  flow.erase();
}

void FlowTable::expire_flow(const FlowRow& flow, Context& context) {
  const PublicFlowKey key = flow.get_key();
  const TransportAddress inside{flow->inside_address, flow->inside_port, key.public_end.protocol};
  if (!flow->state.is_superseded()) subscribers_.change_flow_count(inside.address, -1);
  if (inside.protocol == kTcp) deliveries_.erase_connection(key);
  if (flow->is_counted_in_peer != 0) {
    const auto peer = peers_.find(key.get_peer_key());
    if (--*peer == 0) peer.erase();
  }
  const auto reverse_mapping = reverse_mappings_.find(key.public_end);
  if (--reverse_mapping->flow_count != 0) return;
  reverse_mapping.erase();
  aliases_.change_mapping_count(inside.address, -1, context.get_time());
  if (const auto moved = moved_mappings_.find({inside, key.public_end})) moved.erase();
  // After a drain, `inside` may have a newer mapping or none.
  const auto mapping = mappings_.find(inside);
  if (mapping && mapping->public_address == key.public_end.address &&
      mapping->public_port == key.public_end.port) {
    mapping.erase();
  }
  subscribers_.release_port(key.public_end, context);
}

void FlowTable::prefetch_for_expiry(const PublicFlowKey& key, const Flow& flow) {
  reverse_mappings_.prefetch(key.public_end);
  if (key.public_end.protocol == kTcp) deliveries_.prefetch_connection(key);
  mappings_.prefetch({flow.inside_address, flow.inside_port, key.public_end.protocol});
  subscribers_.prefetch_subscriber(flow.inside_address);
  subscribers_.prefetch_port(key.public_end);
  if (is_alias(flow.inside_address)) aliases_.prefetch_host(flow.inside_address);
}

// An outbound packet needs its mapping, and then its flow, or else its subscriber and that one's
// newest block.
bool FlowTable::prefetch_rows(const Packet& packet, int round) {
  const auto prefetch_flow = [&](const PublicFlowKey& key) {
    flows_.prefetch(key);
    if (packet.protocol == kTcp) deliveries_.prefetch_connection(key);
  };
  if (!packet.is_outbound()) {
    prefetch_flow(make_inbound_key(packet));
    return false;
  }
  const TransportAddress inside = get_local_end(packet);
  if (round == 0) {
    mappings_.prefetch(inside);
  } else if (round == 2) {
    subscribers_.prefetch_first_block(inside);
  } else if (const Mapping* mapping = mappings_.peek(inside)) {
    prefetch_flow(make_outbound_key(packet, *mapping));
    return false;
  } else {
    subscribers_.prefetch_subscriber(inside.address);
  }
  return true;
}

}  // namespace chainkeeper::nat
