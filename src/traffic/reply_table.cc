#include "traffic/reply_table.h"

#include <algorithm>

#include "config/toml_reader.h"
#include "packet/parser.h"

namespace chainkeeper {
namespace {

// Returns a lower bound on the time for which the NAT keeps an idle mapping.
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

}  // namespace

ReplyTable::ReplyTable(const LoadedChain& chain)
    : plan_(chain.config.plan), mapping_timeout_(find_mapping_timeout(chain)) {}

ReplyTable::FlowIndex ReplyTable::add_outbound_packet(ByteView bytes, Time time) {
  Packet packet;
  if (parse_packet(bytes, Direction::kOutbound, packet) != ParseError::kNone ||
      packet.is_icmp_error || packet.fragment_offset != 0) {
    return kNoFlow;
  }
  const FlowIndex flow_index = find_or_add_binding(flow_indexes_, packet.flow);
  if (bindings_[flow_index].endpoint_index == kNoFlow && is_behind_nat(packet.flow)) {
    const FlowIndex index = find_or_add_binding(endpoint_indexes_, get_endpoint_key(packet.flow));
    bindings_[flow_index].endpoint_index = index;
  }
  for (FlowIndex index = flow_index; index != kNoFlow; index = bindings_[index].endpoint_index) {
    Binding& binding = bindings_[index];
    if (time - binding.last_send_time >= mapping_timeout_) {
      binding.is_current = false;
      binding.outdated_count = binding.pending_count;
    }
    binding.last_send_time = time;
    ++binding.pending_count;
  }
  return flow_index;
}

void ReplyTable::handle_outcome(FlowIndex flow_index, const Outcome& outcome) {
  if (flow_index == kNoFlow) return;
  Packet packet;
  const bool has_left_chain =
      outcome.verdict == Verdict::kForward &&
      parse_packet(outcome.packet, Direction::kOutbound, packet) == ParseError::kNone;
  for (FlowIndex index = flow_index; index != kNoFlow; index = bindings_[index].endpoint_index) {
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

ReplyDecision ReplyTable::decide_inbound_packet(ByteView bytes) {
  Packet packet;
  if (parse_packet(bytes, Direction::kInbound, packet) != ParseError::kNone ||
      !plan_.is_subscriber(packet.flow.local_address)) {
    return {};
  }
  if (packet.fragment_offset != 0) {
    const auto found = datagram_decisions_.find(get_datagram_key(packet));
    if (found != datagram_decisions_.end()) return found->second;
    return {.action = is_behind_nat(packet.flow) ? ReplyAction::kLeaveUnsent : ReplyAction::kSend};
  }
  const ReplyDecision decision = decide_for_flow(packet.flow);
  if (packet.has_more_fragments) datagram_decisions_[get_datagram_key(packet)] = decision;
  return decision;
}

bool ReplyTable::is_behind_nat(const FlowKey& flow) const {
  return !plan_.public_prefixes.empty() && flow.local_address.is_ipv4();
}

ReplyTable::FlowIndex ReplyTable::find_or_add_binding(FlowMap<FlowIndex>& indexes,
                                                      const FlowKey& key) {
  const auto [entry, is_new] = indexes.try_emplace(key, bindings_.size());
  if (is_new) bindings_.emplace_back();
  return entry->second;
}

ReplyDecision ReplyTable::decide_for_flow(const FlowKey& flow) {
  const bool needs_translation = is_behind_nat(flow);
  auto entry = flow_indexes_.find(flow);
  if (entry == flow_indexes_.end()) {
    if (!needs_translation) {
      bindings_[find_or_add_binding(flow_indexes_, flow)].is_remote_initiated = true;
      return {};
    }
    // RFC 4787 REQ-1: any remote host can use the mapping of another flow.
    entry = endpoint_indexes_.find(get_endpoint_key(flow));
    if (entry == endpoint_indexes_.end()) return {.action = ReplyAction::kLeaveUnsent};
  }
  const Binding& binding = bindings_[entry->second];
  if (binding.is_remote_initiated) return {};
  if (!binding.is_current && binding.pending_count > 0) return {.action = ReplyAction::kHold};
  if (!binding.has_left_chain) return {.action = ReplyAction::kLeaveUnsent};
  return {binding.address, binding.port,
          needs_translation ? ReplyAction::kReaddress : ReplyAction::kSend};
}

}  // namespace chainkeeper
