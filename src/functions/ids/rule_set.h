// The loaded rules. Immutable, and shared by all partitions and threads.
#pragma once

#include <array>
#include <bitset>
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

// Decides the header of most rules without a load of the Rule.
struct RuleSummary {
  // The lowest and the highest port.
  struct PortBounds {
    std::uint16_t first = 0;
    std::uint16_t last = UINT16_MAX;

    bool contains(std::uint16_t port) const { return port >= first && port <= last; }
  };

  // Returns whether the rule's addresses and ports match, if these values decide that.
  std::optional<bool> match_endpoints(NetworkPair networks, std::uint16_t source_port,
                                      std::uint16_t destination_port) const {
    if (!may_match(networks) || !source_ports.contains(source_port) ||
        !destination_ports.contains(destination_port)) {
      return false;
    }
    return ((certain_networks >> networks) & 1U) != 0 ? std::optional(true) : std::nullopt;
  }

  bool may_match(NetworkPair networks) const { return ((possible_networks >> networks) & 1U) != 0; }

  // These two have a bit for each NetworkPair.
  std::uint8_t possible_networks = 0;
  std::uint8_t certain_networks = 0;  // With all ports within the bounds.
  ApplicationSet applications = kAllApplications;
  PortBounds source_ports;
  PortBounds destination_ports;
};

class RuleSet {
 public:
  RuleSet(std::vector<Rule> rules, const std::vector<Prefix>& subscriber_prefixes);

  std::size_t get_rule_count() const { return rules_.size(); }
  const Rule& get_rule(std::uint32_t index) const { return rules_[index]; }

  std::optional<std::uint32_t> find_stream_rule(std::uint64_t rule_key) const;
  bool may_have_stream_rule(std::uint64_t rule_key) const {
    return stream_rule_indexes_.may_contain(rule_key);
  }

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

  // Returns the TCP rules of both directions, for Flow::has_ambiguous_roles.
  const RuleGroup& get_undirected_group(NetworkPair networks) const {
    return undirected_groups_[networks];
  }

  // Returns false only if no rule without payload keywords applies to these ports.
  bool may_have_header_rules(RuleProtocol protocol, std::uint16_t source_port,
                             std::uint16_t destination_port) const {
    const PortFilter& ports = header_rule_ports_[static_cast<std::size_t>(protocol)];
    return ports[source_port % ports.size()] || ports[destination_port % ports.size()];
  }

  bool is_subscriber(__uint128_t address) const { return subscribers_.contains(address); }

  const RuleSummary& get_summary(std::uint32_t index) const { return summaries_[index]; }

  const BufferIndex& get_buffer_index() const { return buffer_index_; }

 private:
  using NetworkGroups = std::array<RuleGroup, 4>;  // By NetworkPair.

  using PortFilter = std::bitset<4096>;  // By the low bits of a port.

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
  static void add_header_rule_ports(const Rule& rule, PortFilter& filter);
  void add_payload_groups(RuleProtocol protocol, bool has_http_rules);
  void add_payload_rule(std::uint32_t index, RuleProtocol protocol, NetworkGroups& groups);
  const AddressSummary& summarize_addresses(const EndpointSet& endpoint);
  RuleSummary summarize_rule(const Rule& rule);

  std::vector<Rule> rules_;
  NumberSet subscribers_;
  __uint128_t subscriber_count_ = subscribers_.count_values();
  std::map<const NumberSet*, AddressSummary> address_summaries_;
  std::vector<RuleSummary> summaries_;  // By rule index.
  std::array<std::array<NetworkGroups, 2>, 5>
      payload_groups_;                           // By get_group_index and is_to_server.
  std::array<PortFilter, 4> header_rule_ports_;  // By RuleProtocol.
  NetworkGroups undirected_groups_;
  BufferIndex buffer_index_;
  KeyIndex stream_rule_indexes_;
  KeyIndex polled_stages_;
  KeyIndex drop_rule_indexes_;
  std::uint64_t verdict_hash_ = 0;
  std::unordered_map<std::uint64_t, std::uint32_t> signature_indexes_;
};

}  // namespace chainkeeper::ids
