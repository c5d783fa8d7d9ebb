// Remembers which rule has blocked a flow, so that the block ends with that rule.
//
// A TCP flow that its payload has blocked has no row: its dropped bytes would be retransmitted, and
// could no longer be inspected.
#pragma once

#include <array>
#include <cstdint>

#include "chainkeeper/flow_key_table.h"
#include "matcher.h"

namespace chainkeeper::ids {

class BlockTable {
 public:
  BlockTable(TableSetup& setup, const RuleSet& rules, Matcher& matcher)
      : rules_(rules), matcher_(matcher), blocks_(setup, "blocking_rules") {}

  // `rule` has blocked the inspected flow, or the shared state decides whether it has.
  void record_block(const Inspection& inspection, const Rule& rule);

  // Returns whether the rules have changed since the block was recorded or reviewed.
  bool needs_review(const FlowKey& key) const;

  // Returns false, and erases the row, if the current rules would not have blocked the flow.
  // Requires needs_review.
  bool review_block(const Inspection& inspection);

  void erase_row(const FlowKey& key);

 private:
  struct Block {
    std::uint64_t rule_hash = 0;
    std::uint64_t rule_set_hash = 0;
    Direction direction = Direction::kOutbound;  // Of the packet that matched.
    std::array<std::uint8_t, 7> reserved{};
  };

  const RuleSet& rules_;
  Matcher& matcher_;
  FlowKeyTable<Block> blocks_;
};

}  // namespace chainkeeper::ids
