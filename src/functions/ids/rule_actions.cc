#include "rule_actions.h"

#include <algorithm>
#include <utility>

#include "events.h"
#include "thresholds.h"

namespace chainkeeper::ids {
namespace {

// Bounds the events that one packet can cause.
constexpr std::size_t kMaxMatchesPerRule = 256;

}  // namespace

bool RuleActions::enforce_block(const Packet& packet, const Flow& flow, Context& context) const {
  if (flow.is_blocked) {
    context.drop(get_block_reason(flow));
  } else if (flow.may_be_blocked) [[unlikely]] {
    context.call(
        TestFlowBlock{make_event_subject(packet, flow.allocation.id).flow_id, get_block_seconds()});
  }
  return flow.is_blocked;
}

void RuleActions::apply_matches(Inspection& inspection, std::vector<Match>& matches) {
  const BufferOwner owner = inspection.get_owner(Direction::kOutbound);
  buffers_.load(owner, BlobKind::kFlowbits, flowbits_);
  match_counts_.clear();
  sort_matches(matches);
  if (!apply_pass_rules(inspection, matches)) {
    for (const Match& match : matches) {
      const Rule& rule = rules_.get_rule(match.rule_index);
      if (rule.action == Action::kPass || !rule.test_flowbits(flowbits_)) continue;
      change_flowbits(rule);
      if (count_match(rule) <= kMaxMatchesPerRule) {
        apply_rule(inspection, rule);
      } else {
        ++inspection.counters.suppressed_matches;
      }
    }
  }
  if (inspection.has_row() && !buffers_.store(owner, BlobKind::kFlowbits, flowbits_)) {
    inspection.note_limit(&Counters::buffer_limit_hits);
  }
}

bool RuleActions::apply_results(std::span<const OperationResult> results, Context& context) const {
  bool was_blocked = false;
  bool must_drop = false;
  for (const OperationResult& result : results) {
    was_blocked |= result.get_result<TestFlowBlock>().value_or(0) != 0;
    if (result.get_result<CountMatch>().value_or(0) == 0) continue;
    const auto operation = result.get_operation<CountMatch>();
    must_drop |= operation.block_seconds != 0;
    if (operation.is_silent != 0) continue;
    // A threshold has already spent one of its alerts on this match, so the alert is emitted even
    // in a blocked flow. A detection_filter has no such limit.
    if (was_blocked && operation.type == Threshold::Type::kDetectionFilter) continue;
    // A reload between the two phases may have removed the rule.
    const Signature removed{
        .generator_id = static_cast<std::uint32_t>(operation.key.signature_key >> 32U),
        .id = static_cast<std::uint32_t>(operation.key.signature_key)};
    const Signature* signature = rules_.find_signature(operation.key.signature_key);
    emit_alert(context, operation.subject, signature != nullptr ? *signature : removed,
               operation.is_drop_rule != 0);
  }
  return was_blocked || must_drop;
}

// Stream matches take effect in stream order, which does not depend on how the stream was cut. Any
// other match comes first if it changes flowbits, and last if it does not: within its part of a
// transaction, or else within the packet.
void RuleActions::sort_matches(std::vector<Match>& matches) const {
  std::ranges::sort(matches, {}, [&](const Match& match) {
    if (match.source == MatchSource::kStream) return std::pair(match.range.end, match.rule_index);
    const bool is_ordered = match.source == MatchSource::kTransaction && match.range.end != 0;
    const Range range = is_ordered ? match.range : Range{0, kUnbounded};
    return std::pair(rules_.get_rule(match.rule_index).changes_flowbits()
                         ? std::min(range.begin + 1, range.end)
                         : range.end,
                     match.rule_index);
  });
}

bool RuleActions::apply_pass_rules(Inspection& inspection, const std::vector<Match>& matches) {
  bool is_passed = false;
  for (const Match& match : matches) {
    const Rule& rule = rules_.get_rule(match.rule_index);
    if (rule.action != Action::kPass || !rule.test_flowbits(flowbits_)) continue;
    change_flowbits(rule);
    is_passed = true;
    // One DNS flow may carry queries for unrelated names.
    inspection.flow.is_passed |=
        inspection.packet.protocol == kTcp &&
        (rule.matches_streams() ||
         (!rule.sections.empty() && !has_application(rule.applications, Application::kDns)));
  }
  return is_passed;
}

// Returns the number of the rule's matches in this packet so far.
std::size_t RuleActions::count_match(const Rule& rule) {
  for (auto& [counted_rule, count] : match_counts_) {
    if (counted_rule == &rule) return ++count;
  }
  return match_counts_.emplace_back(&rule, 1).second;
}

void RuleActions::apply_rule(Inspection& inspection, const Rule& rule) const {
  ++inspection.counters.matches;
  const bool is_drop_rule = rule.action == Action::kDrop;
  // A threshold limits only the alerts of a rule. A detection_filter also limits its drops.
  const bool is_filtered_drop =
      is_drop_rule && rule.threshold && rule.threshold->type == Threshold::Type::kDetectionFilter;
  if (is_drop_rule && !is_filtered_drop) {
    inspection.flow.is_blocked = true;
    if (inspection.has_packet) inspection.context.drop(DropReason::kDropRule);
  }
  if (rule.is_silent && !is_filtered_drop) return;
  const EventSubject subject = make_event_subject(inspection.packet, inspection.flow.allocation.id);
  if (!rule.threshold) return emit_alert(inspection.context, subject, rule.signature, is_drop_rule);
  CountMatch operation = make_count_match(rule, subject, inspection.packet.time);
  if (is_filtered_drop) {
    inspection.flow.may_be_blocked = true;
    operation.block_seconds = get_block_seconds();
  }
  inspection.context.call(operation);
}

void RuleActions::change_flowbits(const Rule& rule) {
  for (const Flowbit& flowbit : rule.flowbits) {
    if (flowbit.is_test()) continue;
    for (const std::uint64_t name_hash : flowbit.name_hashes) {
      const auto found = std::ranges::find(flowbits_, name_hash);
      if (found == flowbits_.end()) {
        if (flowbit.operation != Flowbit::Operation::kUnset) flowbits_.push_back(name_hash);
      } else if (flowbit.operation != Flowbit::Operation::kSet) {
        flowbits_.erase(found);
      }
    }
  }
}

// A block lasts at least as long as the row of its flow.
std::uint32_t RuleActions::get_block_seconds() const {
  const Duration timeout =
      std::max({settings_.tcp_timeout, settings_.udp_timeout, settings_.unanswered_timeout});
  return 2 * std::chrono::ceil<std::chrono::seconds>(timeout).count();
}

}  // namespace chainkeeper::ids
