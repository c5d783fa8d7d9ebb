#include "block_table.h"

namespace chainkeeper::ids {

void BlockTable::record_block(const Inspection& inspection, const Rule& rule) {
  const Packet& packet = inspection.packet;
  // Without a packet the flow has ended, and another connection may own the row of its key.
  if (!inspection.has_row() || !inspection.has_packet) return;
  if (packet.protocol == kTcp && rule.inspects_payload()) return erase_row(packet.flow);
  const auto row = blocks_.find(packet.flow);
  *(row ? row : blocks_.insert(packet.flow)) = {rule.text_hash, rules_.get_verdict_hash(),
                                                packet.direction};
}

bool BlockTable::needs_review(const FlowKey& key) const {
  const Block* block = blocks_.peek(key);
  return block != nullptr && block->rule_set_hash != rules_.get_verdict_hash();
}

// Matches the rules that act on whole flows against a first packet in the blocked direction.
bool BlockTable::review_block(const Inspection& inspection) {
  const auto row = blocks_.find(inspection.packet.flow);
  Packet packet = inspection.packet;
  packet.direction = row->direction;
  packet.bytes = packet.payload = {};
  Inspection first = inspection.derive(packet);
  first.is_first_in_direction = true;
  matcher_.start_packet(first);
  matcher_.match_headers(/*has_new_payload=*/true);
  const std::optional<std::uint32_t> rule_index = rules_.find_drop_rule(row->rule_hash);
  bool is_blocked = rule_index && matcher_.matches_endpoints(*rule_index);
  bool is_passed = false;
  for (const Match& match : matcher_.get_matches()) {
    const Rule& rule = matcher_.get_rule(match);
    if (!rule.acts_on_flow) continue;
    is_passed |= rule.action == Action::kPass;
    is_blocked |= rule.action == Action::kDrop && !rule.has_shared_condition();
  }
  if (is_passed || !is_blocked) {
    row.erase();
    return false;
  }
  row->rule_set_hash = rules_.get_verdict_hash();
  return true;
}

void BlockTable::erase_row(const FlowKey& key) {
  if (const auto row = blocks_.find(key)) row.erase();
}

}  // namespace chainkeeper::ids
