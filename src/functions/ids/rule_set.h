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

// 2 if the source is a subscriber, plus 1 if the destination is.
using NetworkPair = std::uint8_t;

class RuleSet {
 public:
  RuleSet(std::vector<Rule> rules, const std::vector<Prefix>& subscriber_prefixes);

  std::size_t get_rule_count() const { return rules_.size(); }
  const Rule& get_rule(std::uint32_t index) const { return rules_[index]; }

  std::optional<std::uint32_t> find_stream_rule(std::uint64_t rule_key) const;

  // Returns the rule, if a stream that has reached this stage must try it on each segment: the
  // stage has no trigger, or is the end of a chain and a negated one may remain to be decided.
  std::optional<std::uint32_t> find_polled_rule(std::uint64_t rule_key, std::size_t chain_index,
                                                std::size_t stage_index) const {
    const auto entries =
        polled_stages_.find_entries(make_stage_key(rule_key, chain_index, stage_index));
    return entries.empty() ? std::nullopt : std::optional(entries[0].value);
  }

  std::optional<std::uint32_t> find_drop_rule(std::uint64_t text_hash) const;

  // Changes with any `drop` or `pass` rule, and with the values of its variables.
  std::uint64_t get_verdict_hash() const { return verdict_hash_; }

  const Signature* find_signature(std::uint64_t signature_key) const;

  // `protocol` is kIp for a packet that is not TCP, UDP or ICMP.
  const RuleGroup& get_payload_group(RuleProtocol protocol, bool has_http_rules, bool is_to_server,
                                     NetworkPair networks) const {
    return payload_groups_[get_group_index(protocol, has_http_rules)][is_to_server][networks];
  }

  bool is_subscriber(__uint128_t address) const { return subscribers_.contains(address); }

  // Returns whether the rule's addresses and ports match, if `networks` alone decides that.
  std::optional<bool> match_networks(std::uint32_t index, NetworkPair networks) const {
    const auto& [possible, certain] = network_matches_[index];
    if ((((possible ^ certain) >> networks) & 1U) != 0) return std::nullopt;
    return ((certain >> networks) & 1U) != 0;
  }

  const BufferIndex& get_buffer_index() const { return buffer_index_; }

 private:
  using NetworkGroups = std::array<RuleGroup, 4>;  // By NetworkPair.

  // Each has a bit for each NetworkPair.
  struct NetworkMatches {
    std::uint8_t possible = 0;
    std::uint8_t certain = 0;
  };

  // How a set of addresses relates to the subscribers. The arrays are by whether an address is one.
  struct AddressSummary {
    std::array<bool, 2> has_some{};
    std::array<bool, 2> has_all{};
    bool is_indexed = false;  // By an AddressIndex.
  };

  static std::size_t get_group_index(RuleProtocol protocol, bool has_http_rules) {
    return protocol == RuleProtocol::kTcp && has_http_rules ? 4
                                                            : static_cast<std::size_t>(protocol);
  }

  static std::uint64_t make_stage_key(std::uint64_t rule_key, std::size_t chain_index,
                                      std::size_t stage_index) {
    return (rule_key << 16U) | (chain_index << 8U) | stage_index;
  }

  static void compile_groups(NetworkGroups& groups);
  void index_stream_rules();
  void index_verdict_rules();
  void add_payload_groups(RuleProtocol protocol, bool has_http_rules);
  void add_payload_rule(std::uint32_t index, RuleProtocol protocol, NetworkGroups& groups);
  const AddressSummary& summarize_addresses(const EndpointSet& endpoint);
  NetworkMatches compute_network_matches(const Rule& rule);

  std::vector<Rule> rules_;
  NumberSet subscribers_;
  __uint128_t subscriber_count_ = subscribers_.count_values();
  std::map<const NumberSet*, AddressSummary> address_summaries_;
  std::vector<NetworkMatches> network_matches_;  // By rule index.
  std::array<std::array<NetworkGroups, 2>, 5>
      payload_groups_;  // By get_group_index and is_to_server.
  BufferIndex buffer_index_;
  KeyIndex stream_rule_indexes_;
  KeyIndex polled_stages_;
  KeyIndex drop_rule_indexes_;
  std::uint64_t verdict_hash_ = 0;
  std::unordered_map<std::uint64_t, std::uint32_t> signature_indexes_;
};

}  // namespace chainkeeper::ids
