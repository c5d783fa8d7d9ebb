#include "traffic/reply_table.h"

#include <algorithm>

#include "config/toml_reader.h"
#include "packet/parser.h"

namespace chainkeeper {
namespace {

FlowKey get_endpoint_key(const FlowKey& flow) {
  return {.local_address = flow.local_address,
          .local_port = flow.local_port,
          .protocol = flow.protocol};
}

FlowKey get_datagram_key(const Packet& fragment) {
  return {fragment.flow.local_address, fragment.flow.remote_address,
          static_cast<std::uint16_t>(fragment.ip_id >> 16U),
          static_cast<std::uint16_t>(fragment.ip_id),
          fragment.is_ipv4() ? fragment.protocol : std::uint8_t{0}};
}

constexpr std::uint8_t kOutboundEnd = 1;
constexpr std::uint8_t kInboundEnd = 2;
constexpr std::uint8_t kBothEnds = kOutboundEnd | kInboundEnd;

// Returns the directions of its flow that `packet` ends.
std::uint8_t get_ended_directions(const Packet& packet) {
  if (packet.is_icmp_error) return kBothEnds;
  if (packet.protocol != kTcp) return 0;
  if ((packet.tcp_flags & kTcpRst) != 0) return kBothEnds;
  if ((packet.tcp_flags & kTcpFin) == 0) return 0;
  return packet.is_outbound() ? kOutboundEnd : kInboundEnd;
}

// The NAT can reclaim the mapping of an ended flow or an answered DNS lookup at any time.
bool can_follow_finished_flow(const Packet& packet, std::uint8_t ended_directions) {
  constexpr std::uint16_t kDnsPort = 53;
  if (ended_directions == kBothEnds) return true;
  if (packet.protocol == kTcp) return (packet.tcp_flags & kTcpSyn) != 0;
  return packet.protocol == kUdp && packet.flow.remote_port == kDnsPort;
}

}  // namespace

Duration find_mapping_timeout(const LoadedChain& chain) {
  constexpr Duration kShortestDefault = std::chrono::seconds(15);
  if (chain.config.plan.public_prefixes.empty()) return Duration::max();
  TomlDocument document(chain.bundle.path, chain.bundle.text);
  ConfigReader& nat = *document.get_root().get_tables("function").front();
  Duration timeout = kShortestDefault;
  for (const std::string& key : nat.get_keys()) {
    if (key.ends_with("_timeout")) timeout = std::min(timeout, nat.get_duration(key, timeout));
  }
  return timeout;
}

ReplyTable::FlowReference ReplyTable::resolve_packet(ByteView bytes, Direction direction) {
  Packet packet;
  if (parse_packet(bytes, direction, packet) != ParseError::kNone) return {};
  if (direction == Direction::kOutbound) {
    if (packet.is_icmp_error || packet.fragment_offset != 0) return {};
    const std::uint32_t index = resolve_outbound_flow(packet.flow);
    if (index == kNoBinding) return {};
    std::uint8_t& ended_directions = bindings_[index].ended_directions;
    const bool can_renew_mapping = can_follow_finished_flow(packet, ended_directions);
    ended_directions |= get_ended_directions(packet);
    return {.binding_index = index, .can_renew_mapping = can_renew_mapping};
  }
  if (!plan_.is_subscriber(packet.flow.local_address)) return {};
  FlowReference flow;
  if (packet.fragment_offset == 0) {
    flow = resolve_inbound_flow(packet.flow);
    if (flow.binding_index != kNoBinding) {
      bindings_[flow.binding_index].ended_directions |= get_ended_directions(packet);
    }
  } else if (is_behind_nat(packet.flow)) {
    flow.action = ReplyAction::kLeaveUnsent;  // Unless its first fragment has a decision.
  }
  if (const Prefix* prefix = plan_.find_nat64_prefix(packet.get_source_address())) {
    flow.nat64_prefix_length = prefix->length;
  }
  flow.is_inbound_fragment = packet.is_fragment();
  return flow;
}

void ReplyTable::finish_resolving() {
  flow_indexes_ = FlowMap<std::uint32_t>();
  endpoint_indexes_ = FlowMap<std::uint32_t>();
}

void ReplyTable::add_outbound_packet(const FlowReference& flow, Time time) {
  bool can_renew_mapping = flow.can_renew_mapping;
  for (std::uint32_t index = flow.binding_index; index != kNoBinding;
       index = bindings_[index].endpoint_index) {
    Binding& binding = bindings_[index];
    if (can_renew_mapping || time - binding.last_send_time >= mapping_timeout_) {
      binding.is_current = false;
      binding.outdated_count = binding.pending_count;
    }
    binding.last_send_time = time;
    ++binding.pending_count;
    // A flow whose mapping is unknown can give its endpoint a new one.
    can_renew_mapping = !binding.is_current;
  }
}

void ReplyTable::handle_outcome(const FlowReference& flow, const Outcome& outcome) {
  if (flow.binding_index == kNoBinding) return;
  Packet packet;
  const bool has_left_chain =
      outcome.verdict == Verdict::kForward &&
      parse_packet(outcome.packet, Direction::kOutbound, packet) == ParseError::kNone;
  for (std::uint32_t index = flow.binding_index; index != kNoBinding;
       index = bindings_[index].endpoint_index) {
    Binding& binding = bindings_[index];
    --binding.pending_count;
    if (has_left_chain) {
      binding.has_left_chain = true;
      binding.is_current = binding.outdated_count == 0;
      binding.address = packet.flow.local_address.to_ipv4();
      binding.port = packet.flow.local_port;
    }
    binding.outdated_count -= binding.outdated_count > 0 ? 1 : 0;
  }
}

ReplyDecision ReplyTable::decide_inbound_packet(const FlowReference& flow, ByteView bytes) {
  const ReplyDecision decision = decide_for_flow(flow);
  if (!flow.is_inbound_fragment) return decision;
  Packet packet;
  parse_packet(bytes, Direction::kInbound, packet);
  if (packet.fragment_offset == 0) return datagram_decisions_[get_datagram_key(packet)] = decision;
  const auto found = datagram_decisions_.find(get_datagram_key(packet));
  return found != datagram_decisions_.end() ? found->second : decision;
}

bool ReplyTable::is_behind_nat(const FlowKey& flow) const {
  return !plan_.public_prefixes.empty() &&
         (flow.local_address.is_ipv4() || plan_.find_nat64_prefix(flow.remote_address) != nullptr);
}

std::uint32_t ReplyTable::resolve_outbound_flow(const FlowKey& flow) {
  const auto [entry, is_new] = flow_indexes_.try_emplace(flow, bindings_.size());
  if (!is_new) return entry->second;
  bindings_.emplace_back();
  if (is_behind_nat(flow)) {
    const auto [endpoint, is_new_endpoint] =
        endpoint_indexes_.try_emplace(get_endpoint_key(flow), bindings_.size());
    bindings_.back().endpoint_index = endpoint->second;
    if (is_new_endpoint) bindings_.emplace_back();
  }
  return entry->second;
}

ReplyTable::FlowReference ReplyTable::resolve_inbound_flow(const FlowKey& flow) {
  if (!is_behind_nat(flow)) return {flow_indexes_.try_emplace(flow, kNoBinding).first->second};
  auto entry = flow_indexes_.find(flow);
  if (entry == flow_indexes_.end()) {
    // RFC 4787 REQ-1: any remote host can use the mapping of another flow.
    entry = endpoint_indexes_.find(get_endpoint_key(flow));
    if (entry == endpoint_indexes_.end()) return {.action = ReplyAction::kLeaveUnsent};
  }
  return {entry->second, ReplyAction::kReaddress};
}

ReplyDecision ReplyTable::decide_for_flow(const FlowReference& flow) const {
  if (flow.binding_index == kNoBinding) return {.action = flow.action};
  const Binding& binding = bindings_[flow.binding_index];
  if (!binding.is_current && binding.pending_count > 0) return {.action = ReplyAction::kHold};
  if (!binding.has_left_chain) return {.action = ReplyAction::kLeaveUnsent};
  return {binding.address, binding.port, flow.action, flow.nat64_prefix_length};
}

}  // namespace chainkeeper
