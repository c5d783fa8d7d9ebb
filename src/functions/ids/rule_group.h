// Selects the few rules that a packet may match.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "address_index.h"
#include "payload_scanner.h"
#include "port_map.h"
#include "probe_list.h"
#include "rule.h"

namespace chainkeeper::ids {

// The bits of Rule::text_hash that a partial match stores.
inline constexpr std::uint64_t kRuleKeyMask = (std::uint64_t{1} << 48U) - 1;

// A stage of a stream rule whose matches start with some literal.
struct StageTrigger {
  std::uint64_t rule_key = 0;
  std::uint32_t rule_index = 0;
  std::uint8_t chain_index = 0;
  std::uint8_t stage_index = 0;
  const LiteralGuard* guard = nullptr;

  // Returns false only if no match starts at an occurrence of `hit`, whatever follows `bytes`.
  bool passes_guard(std::string_view bytes, const LiteralHits::Hit& hit) const;
};

// Leaves some later stages without triggers, so that a stream which has reached them polls them,
// and sets Stage::may_be_idle.
void prepare_triggers(Rule& rule);

// The rules of a group that are for one port, or for most ports.
struct PortRules {
  ProbeList stream_probes;
  ProbeList packet_probes;
  ProbeList header_probes;  // The rules that can match a packet without payload.
  // For the literals of these rules, and of those for most ports.
  const PayloadScanner::Matchers* matchers = nullptr;
};

// The parts of a group that apply to one packet.
class PortSelection {
 public:
  // The last two may be null.
  void set_rules(const PortRules& most_ports, const PortRules* source_port,
                 const PortRules* destination_port) {
    rules_ = {&most_ports, source_port != nullptr ? source_port : destination_port,
              destination_port};
    count_ = 1 + (source_port != nullptr) + (destination_port != nullptr);
  }

  std::span<const PortRules* const> get_rules() const { return {rules_.data(), count_}; }

  // Appends the rules of the probes in `list` that apply to `window`.
  void select_rules(ProbeList PortRules::*list, const Window& window,
                    RuleIndexes& rule_indexes) const {
    for (const PortRules* rules : get_rules()) (rules->*list).select_rules(window, rule_indexes);
  }

 private:
  std::array<const PortRules*, 3> rules_{};  // Those for most ports come first.
  std::size_t count_ = 0;
};

// The rules for one protocol, role and pair of networks.
class RuleGroup {
 public:
  // The rules that one literal selects.
  struct Selection {
    std::vector<StageTrigger> stages;
    RuleIndexes packet_rules;
  };

  void add_stream_rule(const Rule& rule, std::uint32_t rule_index);
  void add_packet_rule(const Rule& rule, std::uint32_t rule_index);

  // For a rule without payload keywords. `is_by_source` names a side that AddressIndex accepts.
  void add_address_rule(const Rule& rule, std::uint32_t rule_index, bool is_by_source);

  void collect_literals(std::set<Literal>& literals) const;

  // Call once, after the last rule was added. `scanner` has at least the group's literals, sorted.
  void compile(std::shared_ptr<const PayloadScanner> scanner);

  void select_ports(std::uint16_t source_port, std::uint16_t destination_port,
                    PortSelection& selection) const {
    selection.set_rules(most_ports_, by_source_port_.find(source_port),
                        by_destination_port_.find(destination_port));
  }

  bool has_packet_probes() const { return has_packet_probes_; }

  void select_address_rules(__uint128_t source, __uint128_t destination,
                            RuleIndexes& rule_indexes) const {
    by_source_address_.select_rules(source, rule_indexes);
    by_destination_address_.select_rules(destination, rule_indexes);
  }

  // Replaces `hits` with at least the literals of the rules for `ports` that occur in `bytes`.
  void scan(std::string_view bytes, const PortSelection& ports, LiteralHits& hits) const;

  std::span<const StageTrigger> get_stages(const LiteralHits::Hit& hit) const {
    return {stages_.begin() + offsets_[hit.index].stage,
            stages_.begin() + offsets_[hit.index + 1].stage};
  }

  std::span<const std::uint32_t> get_packet_rules(const LiteralHits::Hit& hit) const {
    return {packet_rules_.begin() + offsets_[hit.index].packet_rule,
            packet_rules_.begin() + offsets_[hit.index + 1].packet_rule};
  }

 private:
  // Where the selection of one literal starts in stages_ and packet_rules_.
  struct Offsets {
    std::uint32_t stage = 0;
    std::uint32_t packet_rule = 0;
  };

  struct PendingLiteral {
    Selection selection;
    std::set<PortRules*> users;
  };

  std::vector<PortRules*> get_port_rules(const Rule& rule);
  void add_probe(const Rule& rule, ProbeList PortRules::*list, const Probe& probe);
  Selection& add_literal(const Rule& rule, const Literal& literal);
  void assign_matchers(const std::map<PortRules*, std::vector<std::uint32_t>>& literal_indexes);

  std::shared_ptr<const PayloadScanner> scanner_;
  bool has_packet_probes_ = false;
  PortRules most_ports_;
  AddressIndex by_source_address_;
  AddressIndex by_destination_address_;
  PortMap<PortRules> by_source_port_;
  PortMap<PortRules> by_destination_port_;
  std::map<std::vector<std::uint32_t>, PayloadScanner::Matchers>
      matchers_;  // By their literal indexes.
  std::vector<StageTrigger> stages_;
  RuleIndexes packet_rules_;
  std::vector<Offsets> offsets_;  // By literal index, and one more for the end.
  std::map<Literal, PendingLiteral> pending_literals_;  // Empty after compile().
};

}  // namespace chainkeeper::ids
