#include "edge/packet_classifier.h"

#include <algorithm>
#include <utility>

#include "packet/datagram_hash.h"
#include "packet/parser.h"

namespace chainkeeper {

PacketClassifier::Classification PacketClassifier::classify_packet(const Packet& packet) const {
  const FlowKey& flow = packet.flow;
  if (packet.is_outbound()) return {{hash_account(AccountKind::kSubscriber, flow.local_address)}};
  if (const FlowOwner* owner = find_owner(packet))
    return {{owner->account}, owner->awaits_reply != 0};
  const auto is_unwanted = [this](AccountKey account) {
    return drop_scores_[account % kDropScoreCount] >= kUnwantedScore;
  };
  const auto [pair_account, address_account] = hash_unwanted_accounts(flow);
  if (is_unwanted(pair_account)) return {{pair_account, /*is_unowned=*/true}};
  if (is_unwanted(address_account) && !port_reports_.was_open(packet))
    return {{address_account, /*is_unowned=*/true}};
  const std::uint16_t range = packet.is_ipv4() ? flow.local_port / kPortRangeSize : 0;
  return {{hash_account(AccountKind::kPortRange, flow.local_address, range), /*is_unowned=*/true},
          /*may_be_reply=*/true};
}

OrderKey PacketClassifier::assign_order_key(const Packet& packet) {
  const OrderKey flow_key =
      mix_hash(hash_value(packet.flow, hash_seed_), static_cast<std::uint64_t>(packet.direction));
  if (!packet.is_fragment()) [[likely]]
    return flow_key;
  const std::uint64_t datagram_hash = hash_datagram(packet, hash_seed_);
  if (packet.fragment_offset == 0) {
    if (datagram_flows_.size() >= kMaxDatagramCount)
      older_datagram_flows_ = std::exchange(datagram_flows_, {});
    return datagram_flows_[datagram_hash] = flow_key;
  }
  for (const auto* flows : {&datagram_flows_, &older_datagram_flows_}) {
    if (const auto found = flows->find(datagram_hash); found != flows->end()) return found->second;
  }
  return flow_key;
}

std::optional<AccountKey> PacketClassifier::record_outcome(const Packet& received,
                                                           ByteView forwarded) {
  Packet translated;
  if (!received.has_ports ||
      parse_packet(forwarded, received.direction, translated) != ParseError::kNone) {
    return std::nullopt;
  }
  const auto& [inside, outside] = received.is_outbound()
                                      ? std::pair(&received, &std::as_const(translated))
                                      : std::pair(&std::as_const(translated), &received);
  const std::uint64_t hash = hash_value(outside->flow, hash_seed_);
  __builtin_prefetch(&flow_owners_[hash % kOwnerSetCount]);
  learned_owners_.push_back({hash,
                             hash_account(AccountKind::kSubscriber, inside->flow.local_address),
                             received.is_outbound()});
  return learned_owners_.back().account;
}

void PacketClassifier::commit_outcomes() {
  for (const auto& [hash, account, is_outbound] : learned_owners_) {
    OwnerSet& owners = flow_owners_[hash % kOwnerSetCount];
    const auto flow_tag = static_cast<std::uint32_t>(hash >> kFlowTagShift);
    if (owners[0].flow_tag != flow_tag) std::swap(owners[0], owners[1]);
    const bool is_new = owners[0].flow_tag != flow_tag;
    owners[0] = {flow_tag, is_outbound && (is_new || owners[0].awaits_reply != 0), account};
  }
  learned_owners_.clear();
}

AccountKey PacketClassifier::hash_account(AccountKind kind, const IpAddress& address,
                                          std::uint16_t port) const {
  return hash_value(plan_.get_subscriber_key(address),
                    mix_hash(hash_seed_, static_cast<std::uint64_t>(kind) << 16U | port));
}

const PacketClassifier::FlowOwner* PacketClassifier::find_owner(const Packet& inbound) const {
  const std::uint64_t hash = hash_value(inbound.flow, hash_seed_);
  for (const FlowOwner& owner : flow_owners_[hash % kOwnerSetCount]) {
    if (owner.flow_tag == hash >> kFlowTagShift) return &owner;
  }
  return nullptr;
}

std::array<AccountKey, 2> PacketClassifier::hash_unwanted_accounts(const FlowKey& flow) const {
  const AccountKey address_account = hash_account(AccountKind::kAddress, flow.local_address);
  return {static_cast<AccountKey>(hash_value(get_host_key(flow.remote_address), address_account)),
          address_account};
}

void PacketClassifier::update_drop_scores(const Packet& received, bool is_dropped) {
  if (received.is_outbound() || find_owner(received) != nullptr) return;
  for (const AccountKey account : hash_unwanted_accounts(received.flow)) {
    std::uint8_t& score = drop_scores_[account % kDropScoreCount];
    score = std::clamp(score + (is_dropped ? 1 : -1), 0, 2 * kUnwantedScore);
  }
}

}  // namespace chainkeeper
