// Decides which matches of a packet take effect: it orders them, and applies the flow's variables
// and the pass rules.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "flow_variables.h"
#include "matcher.h"
#include "reporter.h"

namespace chainkeeper::ids {

// A packet's matches test and change the flow's variables in the order of these keys.
using MatchOrderKey = std::tuple<Position, int, int, std::uint32_t, std::uint32_t>;
MatchOrderKey make_order_key(const Rule& rule, const Match& match);

class RuleActions {
 public:
  RuleActions(const Settings& settings, const RuleSet& rules, BufferStore& buffers,
              Reporter& reporter)
      : settings_(settings), rules_(rules), buffers_(buffers), reporter_(reporter) {}

  // Reorders `matches`. Returns a rule that may have blocked the flow, or null. It prefers one that
  // has certainly done so, and then one that inspects the payload.
  const Rule* apply_matches(Inspection& inspection, std::vector<Match>& matches);

 private:
  // Matches that differ only in their positions.
  struct MatchRun {
    const Match* first = nullptr;
    std::uint32_t count = 0;
  };

  MatchOrderKey get_order_key(const Match& match) const {
    return make_order_key(rules_.get_rule(match.rule_index), match);
  }

  void select_matches(Inspection& inspection, std::vector<Match>& matches);
  void apply_pass_rules(const Inspection& inspection);
  void collect_runs();
  bool is_translated_hairpin(const Inspection& inspection) const;
  bool has_matched_outbound(const Inspection& inspection, const Rule& rule) const;

  const Settings& settings_;
  const RuleSet& rules_;
  BufferStore& buffers_;
  Reporter& reporter_;
  // For the current packet.
  FlowVariables variables_;
  std::vector<const Match*> selected_;
  std::vector<std::uint16_t> passed_segments_;  // Values of Match::segment_number.
  std::vector<MatchRun> runs_;
};

}  // namespace chainkeeper::ids
