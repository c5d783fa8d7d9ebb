#include "rule_actions.h"

#include <algorithm>
#include <utility>

namespace chainkeeper::ids {
namespace {

bool acts_on_flow(const Rule& rule, const Match& match, const Packet& packet) {
  return rule.acts_on_flow || match.source != MatchSource::kPacket ||
         (packet.protocol == kTcp && rule.matches_streams());
}

// Returns whether the match includes a prefix that the normalizer removes from a forwarded rest.
bool needs_removed_bytes(const Rule& rule, const Match& match, const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  return inspection.removed_byte_count != 0 &&
         inspection.removed_byte_count < packet.payload.size() &&
         match.source == MatchSource::kPacket && rule.inspects_payload() &&
         match.range.begin < inspection.get_stream().get_position(packet.tcp_sequence +
                                                                  inspection.removed_byte_count);
}

bool contains_ipv4_part(const NumberSet& set, const NumberSet& subset) {
  return std::ranges::all_of(subset.intervals, [&](const auto& addresses) {
    if (!addresses.overlaps(kIpv4Addresses)) return true;
    const auto* enclosing = set.find(addresses.begin);
    return enclosing != nullptr && enclosing->end >= addresses.end;
  });
}

}  // namespace

const Rule* RuleActions::apply_matches(Inspection& inspection, std::vector<Match>& matches) {
  select_matches(inspection, matches);
  apply_pass_rules(inspection);
  collect_runs();
  const Rule* blocking_rule = nullptr;
  const auto get_rank = [](const Rule& rule) {
    return std::pair(!rule.has_shared_condition(), rule.inspects_payload());
  };
  for (const auto& [match, count] : runs_) {
    const Rule& rule = rules_.get_rule(match->rule_index);
    const bool is_hairpin = is_translated_hairpin(inspection) && !rule.uses_shared_state();
    const bool has_matched = has_matched_outbound(inspection, rule);
    if (has_matched && !is_hairpin) continue;
    const bool is_flow_action = acts_on_flow(rule, *match, inspection.packet);
    const bool is_new = match->repetition == Repetition::kNone &&
                        !(inspection.may_be_repeated && rule.inspects_payload());
    inspection.flow.has_payload_match |= rule.inspects_payload() && !rule.is_silent;
    // A repeated match needs only a verdict, and the shared state remembers that of a flow.
    if (!is_new &&
        (rule.action != Action::kDrop || (is_flow_action && rule.has_shared_condition()))) {
      continue;
    }
    if (is_new && rule.action != Action::kPass && !has_matched)
      inspection.counters.matches += count;
    if (reporter_.report_matches(
            inspection, {rule, count, is_flow_action, !is_new, is_hairpin, match->details}) &&
        (blocking_rule == nullptr || get_rank(rule) > get_rank(*blocking_rule))) {
      blocking_rule = &rule;
    }
  }
  return blocking_rule;
}

// Stream matches take effect in stream order, which does not depend on how the stream was cut. Any
// other match comes first or last: within its part of a transaction, or else within the packet.
// Within one position the order is Suricata's: by action, then writers of variables before their
// readers, then by priority.
MatchOrderKey make_order_key(const Rule& rule, const Match& match) {
  const bool is_reader = rule.tests_flow_variables() || rule.tests_host_bits();
  const bool is_writer = rule.changes_flow_variables() || rule.changes_host_bits();
  Position position = match.range.end;
  if (rule.is_address_only) {
    position = 0;
  } else if (match.source != MatchSource::kStream) {
    const bool is_packet_match = match.source == MatchSource::kPacket;
    const Range range =
        is_packet_match || match.range.end == 0 ? Range{0, kUnbounded} : match.range;
    const bool is_early = is_writer || (is_packet_match && rule.action != Action::kAlert);
    position = is_early ? std::min(range.begin + 1, range.end) : range.end;
  }
  return {position, -static_cast<int>(rule.action), is_writer ? static_cast<int>(is_reader) : 2,
          rule.signature.severity, match.rule_index};
}

// Sets selected_ to the matches whose tests of flow variables pass, and applies their changes.
void RuleActions::select_matches(Inspection& inspection, std::vector<Match>& matches) {
  const bool uses_variables = std::ranges::any_of(matches, [&](const Match& match) {
    return rules_.get_rule(match.rule_index).uses_flow_variables();
  });
  if (uses_variables) {
    std::ranges::stable_sort(matches, {}, [&](const Match& match) { return get_order_key(match); });
    variables_.load(buffers_, inspection);
  }
  selected_.clear();
  for (const Match& match : matches) {
    const Rule& rule = rules_.get_rule(match.rule_index);
    if (rule.action == Action::kPass && needs_removed_bytes(rule, match, inspection)) continue;
    if (uses_variables) {
      if (!match.skips_flow_tests && !variables_.passes_tests(rule)) continue;
      if (match.repetition != Repetition::kRetransmitted) variables_.apply_changes(rule);
    }
    selected_.push_back(&match);
  }
  if (uses_variables) variables_.store(buffers_, inspection);
}

void RuleActions::collect_runs() {
  runs_.clear();
  for (const Match* selected : selected_) {
    const Match& match = *selected;
    // Each transaction has its own alert fields.
    const auto first = match.source == MatchSource::kTransaction ? runs_.rend() : runs_.rbegin();
    const auto run = std::find_if(first, runs_.rend(), [&](const MatchRun& item) {
      return item.first->rule_index == match.rule_index &&
             item.first->repetition == match.repetition;
    });
    (run == runs_.rend() ? runs_.emplace_back(MatchRun{&match}) : *run).count += match.count;
  }
  std::ranges::sort(runs_, {}, [&](const MatchRun& run) {
    return std::tuple(get_order_key(*run.first), run.first);
  });
}

// Removes the matches that a pass cancels from selected_: those of its segment, and those of all
// later ones if it acts on the flow.
void RuleActions::apply_pass_rules(const Inspection& inspection) {
  passed_segments_.clear();
  if (inspection.has_held_pass) passed_segments_.push_back(0);
  std::uint16_t last_inspected_segment = UINT16_MAX;
  for (const Match* match : selected_) {
    const Rule& rule = rules_.get_rule(match->rule_index);
    if (rule.action != Action::kPass) continue;
    passed_segments_.push_back(match->segment_number);
    inspection.flow.has_passed_packet = true;
    if (!acts_on_flow(rule, *match, inspection.packet)) continue;
    inspection.flow.is_passed_by_hello =
        (inspection.flow.is_passed_by_hello || !inspection.flow.is_passed) &&
        match->source == MatchSource::kTransaction && inspection.completes_quic_hello &&
        settings_.normalizes(inspection) && !settings_.has_previous_state_version;
    inspection.flow.is_passed = true;
    last_inspected_segment = std::min(last_inspected_segment, match->segment_number);
  }
  if (passed_segments_.empty()) return;
  std::ranges::sort(passed_segments_);
  std::erase_if(selected_, [&](const Match* match) {
    return match->segment_number > last_inspected_segment ||
           (rules_.get_rule(match->rule_index).action != Action::kPass &&
            std::ranges::binary_search(passed_segments_, match->segment_number));
  });
}

// A packet between two subscribers is inspected twice, so that both of their rows follow the whole
// flow. Behind a NAT the two passes see other endpoints, and so may have other matches.
bool RuleActions::is_translated_hairpin(const Inspection& inspection) const {
  const Packet& packet = inspection.packet;
  return packet.is_translated &&
         settings_.public_addresses->contains(to_number(packet.flow.remote_address));
}

// Decides for the matches that CountHairpinMatches does not compare. Such a rule acts on the
// inbound pass only if a NAT has kept its endpoints from matching on the outbound one, which had
// the sender's own address and the receiver's public one.
bool RuleActions::has_matched_outbound(const Inspection& inspection, const Rule& rule) const {
  const Packet& packet = inspection.packet;
  if (packet.is_outbound() || !(packet.is_hairpin || inspection.flow.is_hairpin)) return false;
  if (!packet.is_translated) return true;
  const bool has_ports = packet.protocol == kTcp || packet.protocol == kUdp;
  const auto has_matched = [&](const EndpointSet& source, const EndpointSet& destination) {
    return destination.contains(to_number(IpAddress::from_ipv4(packet.public_address)),
                                has_ports ? packet.public_port : 0) &&
           source.ports->contains(has_ports ? packet.get_source_port() : 0) &&
           contains_ipv4_part(*source.addresses, *settings_.subscribers);
  };
  return has_matched(rule.source, rule.destination) ||
         (rule.is_bidirectional && has_matched(rule.destination, rule.source));
}

}  // namespace chainkeeper::ids
