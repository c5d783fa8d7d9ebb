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

// Most payload rules are only for HTTP, so the other flows have groups without them.
constexpr bool may_be_http(Application application) {
  return application == Application::kUnknown || has_application(kHttpVersions, application);
}

class RuleSet {
 public:
  RuleSet(std::vector<Rule> rules, const std::vector<Prefix>& subscriber_prefixes);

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

  const Signature* find_signature(std::uint64_t signature_key) const;

  // `protocol` is kIp for a packet that is not TCP, UDP or ICMP.
  const RuleGroup& get_payload_group(RuleProtocol protocol, bool has_http_rules, bool is_to_server,
                                     __uint128_t source, __uint128_t destination) const {
    return payload_groups_[get_group_index(protocol, has_http_rules)][is_to_server]
                          [subscribers_.contains(source)][subscribers_.contains(destination)];
  }

  const BufferIndex& get_buffer_index() const { return buffer_index_; }

 private:
  // Indexed by whether the source, then the destination, is a subscriber.
  using NetworkGroups = std::array<std::array<RuleGroup, 2>, 2>;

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
  void add_payload_groups(RuleProtocol protocol, bool has_http_rules);
  void add_payload_rule(std::uint32_t index, RuleProtocol protocol, NetworkGroups& groups);
  bool is_indexed(const EndpointSet& endpoint);
  bool can_contain(const EndpointSet& endpoint, bool is_subscriber);

  std::vector<Rule> rules_;
  NumberSet subscribers_;
  std::map<const NumberSet*, bool> is_indexed_results_;
  std::map<std::pair<const NumberSet*, bool>, bool> can_contain_results_;  // By its arguments.
  std::array<std::array<NetworkGroups, 2>, 5>
      payload_groups_;  // By get_group_index and is_to_server.
  BufferIndex buffer_index_;
  KeyIndex stream_rule_indexes_;
  KeyIndex polled_stages_;
  std::unordered_map<std::uint64_t, std::uint32_t> signature_indexes_;
};

}  // namespace chainkeeper::ids
