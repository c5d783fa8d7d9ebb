// Turns the matches of a packet into flowbit changes, verdicts and alerts.
#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "matcher.h"
#include "settings.h"

namespace chainkeeper::ids {

class RuleActions {
 public:
  RuleActions(const Settings& settings, const RuleSet& rules, BufferStore& buffers)
      : settings_(settings), rules_(rules), buffers_(buffers) {}

  // Process phase. Drops a packet of a blocked flow, and returns whether it did. If only the shared
  // state knows, the packet is dropped in the complete phase.
  bool enforce_block(const Packet& packet, const Flow& flow, Context& context) const;

  // Process phase. Reorders `matches`.
  void apply_matches(Inspection& inspection, std::vector<Match>& matches);

  // Complete phase. Emits the alerts, and returns whether the packet must be dropped.
  bool apply_results(std::span<const OperationResult> results, Context& context) const;

 private:
  void sort_matches(std::vector<Match>& matches) const;
  bool apply_pass_rules(Inspection& inspection, const std::vector<Match>& matches);
  std::size_t count_match(const Rule& rule);
  void apply_rule(Inspection& inspection, const Rule& rule) const;
  void change_flowbits(const Rule& rule);
  std::uint32_t get_block_seconds() const;

  const Settings& settings_;
  const RuleSet& rules_;
  BufferStore& buffers_;
  std::vector<std::pair<const Rule*, std::size_t>> match_counts_;  // For the current packet.
  std::vector<std::uint64_t> flowbits_;                            // Those of the current flow.
};

}  // namespace chainkeeper::ids
