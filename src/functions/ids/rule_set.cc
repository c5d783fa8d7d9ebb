#include "rule_set.h"

#include <algorithm>
#include <utility>

namespace chainkeeper::ids {
namespace {

constexpr std::array kProtocols{RuleProtocol::kTcp, RuleProtocol::kUdp, RuleProtocol::kIcmp,
                                RuleProtocol::kIp};

bool applies_to(const Rule& rule, RuleProtocol protocol) {
  if (rule.protocol != RuleProtocol::kIp && rule.protocol != protocol) return false;
  const bool has_icmp_tests = !rule.icmp_type_tests.empty() || !rule.icmp_code_tests.empty();
  if (protocol != RuleProtocol::kIcmp && has_icmp_tests) return false;
  return protocol == RuleProtocol::kTcp ||
         (rule.flags_tests.empty() && rule.stream_size_tests.empty() && !rule.sees_only_stream);
}

}  // namespace

RuleSet::RuleSet(std::vector<Rule> rules, const std::vector<Prefix>& subscriber_prefixes)
    : rules_(std::move(rules)), subscribers_(make_address_set(subscriber_prefixes)) {
  for (std::uint32_t index = 0; index < rules_.size(); ++index) {
    const Rule& rule = rules_[index];
    signature_indexes_.emplace(rule.signature.get_key(), index);
    if (rule.matches_streams() || rule.progress >= Progress::kBody) {
      stream_rule_indexes_.emplace(rule.text_hash & kRuleKeyMask, index);
    }
    if (!rule.sections.empty()) buffer_index_.add_rule(rule, index);
  }
  buffer_index_.compile();
  ScannerCache cache;
  for (const RuleProtocol protocol : kProtocols) {
    for (const bool is_to_server : {false, true}) {
      NetworkGroups& groups = payload_groups_[static_cast<int>(protocol)][is_to_server];
      for (std::uint32_t index = 0; index < rules_.size(); ++index) {
        if (rules_[index].is_to_server != !is_to_server) add_payload_rule(index, protocol, groups);
      }
      for (auto& by_destination : groups) {
        for (RuleGroup& group : by_destination) group.compile(cache);
      }
    }
  }
}

std::optional<std::uint32_t> RuleSet::find_stream_rule(std::uint64_t rule_key) const {
  const auto found = stream_rule_indexes_.find(rule_key);
  return found == stream_rule_indexes_.end() ? std::nullopt : std::optional(found->second);
}

const Signature* RuleSet::find_signature(std::uint64_t signature_key) const {
  const auto found = signature_indexes_.find(signature_key);
  return found == signature_indexes_.end() ? nullptr : &rules_[found->second].signature;
}

void RuleSet::add_payload_rule(std::uint32_t index, RuleProtocol protocol, NetworkGroups& groups) {
  const Rule& rule = rules_[index];
  if (!rule.sections.empty() || !applies_to(rule, protocol)) return;
  const bool sees_stream = protocol == RuleProtocol::kTcp && rule.matches_streams();
  const bool sees_packets =
      !sees_stream || (rule.payload_plan.is_anchored() && !rule.sees_only_stream);
  const auto can_match = [&](bool is_first_subscriber, bool is_second_subscriber) {
    return can_contain(rule.source, is_first_subscriber) &&
           can_contain(rule.destination, is_second_subscriber);
  };
  for (const bool is_from_subscriber : {false, true}) {
    for (const bool is_to_subscriber : {false, true}) {
      if (!can_match(is_from_subscriber, is_to_subscriber) &&
          !(rule.is_bidirectional && can_match(is_to_subscriber, is_from_subscriber))) {
        continue;
      }
      RuleGroup& group = groups[is_from_subscriber][is_to_subscriber];
      if (sees_stream) group.add_stream_rule(rule, index);
      if (sees_packets) group.add_packet_rule(rule, index);
    }
  }
}

bool RuleSet::can_contain(const EndpointSet& endpoint, bool is_subscriber) {
  const auto [result, is_new] =
      can_contain_results_.try_emplace({endpoint.addresses.get(), is_subscriber});
  if (!is_new) return result->second;
  return result->second =
             std::ranges::any_of(endpoint.addresses->intervals, [&](const auto& addresses) {
               if (is_subscriber) return subscribers_.overlaps(addresses);
               const auto* enclosing = subscribers_.find(addresses.begin);
               return enclosing == nullptr || enclosing->end < addresses.end;
             });
}

}  // namespace chainkeeper::ids
