// The loaded rules. Immutable, and shared by all partitions and threads.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "application/buffer_index.h"
#include "rule.h"
#include "rule_group.h"

namespace chainkeeper::ids {

// The bits of Rule::text_hash that a partial match stores.
inline constexpr std::uint64_t kRuleKeyMask = (std::uint64_t{1} << 48U) - 1;

class RuleSet {
 public:
  RuleSet(std::vector<Rule> rules, const std::vector<Prefix>& subscriber_prefixes);

  const Rule& get_rule(std::uint32_t index) const { return rules_[index]; }

  std::optional<std::uint32_t> find_stream_rule(std::uint64_t rule_key) const;
  const Signature* find_signature(std::uint64_t signature_key) const;

  // `protocol` is kIp for a packet that is not TCP, UDP or ICMP.
  const RuleGroup& get_payload_group(RuleProtocol protocol, bool is_to_server, __uint128_t source,
                                     __uint128_t destination) const {
    return payload_groups_[static_cast<int>(protocol)][is_to_server][subscribers_.contains(source)]
                          [subscribers_.contains(destination)];
  }

  const BufferIndex& get_buffer_index() const { return buffer_index_; }

 private:
  // Indexed by whether the source, then the destination, is a subscriber.
  using NetworkGroups = std::array<std::array<RuleGroup, 2>, 2>;

  void add_payload_rule(std::uint32_t index, RuleProtocol protocol, NetworkGroups& groups);
  bool can_contain(const EndpointSet& endpoint, bool is_subscriber);

  std::vector<Rule> rules_;
  NumberSet subscribers_;
  std::map<std::pair<const NumberSet*, bool>, bool> can_contain_results_;  // By its arguments.
  std::array<std::array<NetworkGroups, 2>, 4> payload_groups_;  // By protocol and is_to_server.
  BufferIndex buffer_index_;
  std::unordered_map<std::uint64_t, std::uint32_t> stream_rule_indexes_;
  std::unordered_map<std::uint64_t, std::uint32_t> signature_indexes_;
};

}  // namespace chainkeeper::ids
