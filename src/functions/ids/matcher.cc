#include "matcher.h"

#include <algorithm>
#include <utility>

#include "literal_search.h"
#include "rule_conditions.h"

namespace chainkeeper::ids {
namespace {

// A rule's occurrences in one window beyond this count are a flood.
constexpr std::size_t kMaxOrdinaryOccurrenceCount = 4;
// A packet may list this many matches, and one more for every two bytes, before floods are cut off.
constexpr std::size_t kMinListedMatchCount = 512;

// Returns the literal of a rule that has no other payload keyword, or null.
const Literal* find_plain_literal(const MatchPlan& plan) {
  const std::vector<Stage>& stages = plan.chains[0].stages;
  if (plan.chains.size() != 1 || stages.size() != 1 || stages[0].checks.size() != 1) return nullptr;
  const auto* content = stages[0].checks[0].get_if<Content>();
  return content == nullptr || content->must_end_buffer || plan.is_anchored() ? nullptr
                                                                              : &content->literal;
}

RuleProtocol get_rule_protocol(const Packet& packet) {
  if (packet.protocol == kTcp) return RuleProtocol::kTcp;
  if (packet.protocol == kUdp) return RuleProtocol::kUdp;
  return packet.protocol == kIcmp || packet.protocol == kIcmpV6 ? RuleProtocol::kIcmp
                                                                : RuleProtocol::kIp;
}

}  // namespace

void Matcher::start_packet(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const bool has_ports = packet.protocol == kTcp || packet.protocol == kUdp;
  inspection_ = &inspection;
  source_address_ = to_number(packet.get_source_address());
  destination_address_ = to_number(packet.get_destination_address());
  source_port_ = has_ports ? packet.get_source_port() : 0;
  destination_port_ = has_ports ? packet.get_destination_port() : 0;
  group_ = &rules_.get_payload_group(get_rule_protocol(packet), inspection.is_to_server(),
                                     source_address_, destination_address_);
  ports_ = group_->select_ports(source_port_, destination_port_);
  matches_.clear();
  parser_step_count_ = 0;
  search_state_ = {};
}

void Matcher::match_headers(bool has_new_payload) {
  header_rules_.clear();
  ports_.select_rules(&PortRules::header_probes, {}, header_rules_);
  filter_rules(header_rules_);
  const bool is_repeat = !has_new_payload && !inspection_->packet.payload.empty();
  for (const std::uint32_t rule_index : header_rules_) {
    const Rule& rule = rules_.get_rule(rule_index);
    if (!matches_conditions(rule, *inspection_)) continue;
    Match& match = matches_.emplace_back(Match{.rule_index = rule_index});
    if (is_repeat && !rule.payload_size_tests.empty())
      match.repetition = Repetition::kRetransmitted;
  }
}

bool Matcher::select_rules(const Window& window) {
  selection_.stream_rules.clear();
  selection_.packet_rules.clear();
  group_->scan(window.bytes, ports_, literal_indexes_, selection_);
  ports_.select_rules(&PortRules::stream_probes, window, selection_.stream_rules);
  filter_rules(selection_.stream_rules);
  return !selection_.stream_rules.empty();
}

Position Matcher::match_stream(const Window& window, std::vector<PartialMatch>& partial_matches) {
  for (const PartialMatch& partial_match : partial_matches) {
    if (const auto index = find_polled_rule(partial_match))
      selection_.stream_rules.push_back(*index);
  }
  if (!partial_matches.empty()) filter_rules(selection_.stream_rules);
  Position resume_position = kUnbounded;
  for (const std::uint32_t rule_index : selection_.stream_rules) {
    resume_position = std::min(resume_position, advance_rule(rule_index, window, partial_matches));
  }
  return resume_position;
}

bool Matcher::prune_partial_matches(std::vector<PartialMatch>& partial_matches,
                                    Position next_window_begin) const {
  // A cursor at stage 0 only keeps the previous occurrence from matching again.
  std::erase_if(partial_matches, [&](const PartialMatch& item) {
    return (item.stage_index == 0 && item.position <= next_window_begin) ||
           !rules_.find_stream_rule(item.rule_key);
  });
  return std::ranges::any_of(partial_matches, [&](const PartialMatch& item) {
    return item.stage_index == 0 || find_polled_rule(item);
  });
}

void Matcher::match_isolated(const Window& window, bool defers_flowbit_rules) {
  isolated_matches_.clear();
  if (!select_rules(window)) return;
  const auto needs_earlier_bytes = [&](std::uint32_t rule_index) {
    return rules_.get_rule(rule_index).payload_plan.has_negated_chain();
  };
  if (window.is_open && std::erase_if(selection_.stream_rules, needs_earlier_bytes) > 0) {
    inspection_->get_stream().awaits_message_end = true;
  }
  // A pass rule is never deferred, because it must cancel the other matches of this packet.
  const auto needs_stream_order = [&](std::uint32_t rule_index) {
    const Rule& rule = rules_.get_rule(rule_index);
    return rule.uses_flow_variables() && rule.action != Action::kPass;
  };
  if (defers_flowbit_rules && std::erase_if(selection_.stream_rules, needs_stream_order) > 0) {
    inspection_->get_stream().has_deferred_rules = true;
  }
  match_stream(window, isolated_matches_);
}

bool Matcher::match_payload(const Window& payload, Range new_bytes) {
  Window window{.bytes = payload.bytes, .begin = payload.begin, .origin = payload.begin};
  select_payload_rules(window);
  bool is_undecided = false;
  for (const std::uint32_t rule_index : selection_.packet_rules) {
    const Rule& rule = rules_.get_rule(rule_index);
    if (!matches_conditions(rule, *inspection_)) continue;
    window.is_open = payload.is_open && rule.matches_streams();
    const auto range = find_in_buffer(rule.payload_plan, window);
    is_undecided |= is_search_undecided_;
    if (!range ||
        (rule.matches_streams() && (!range->overlaps(new_bytes) || has_stream_match(rule_index))))
      continue;
    matches_.push_back({rule_index, MatchSource::kPacket, *range});
  }
  return is_undecided;
}

void Matcher::match_final_payload(const Window& payload) {
  Window window{.bytes = payload.bytes, .begin = payload.begin, .origin = payload.begin};
  select_payload_rules(window);
  for (const std::uint32_t rule_index : selection_.packet_rules) {
    const Rule& rule = rules_.get_rule(rule_index);
    if (!rule.matches_streams() || !matches_conditions(rule, *inspection_) ||
        has_stream_match(rule_index)) {
      continue;
    }
    window.is_open = true;
    if (find_in_buffer(rule.payload_plan, window) || !is_search_undecided_) continue;
    window.is_open = false;
    if (const auto range = find_in_buffer(rule.payload_plan, window)) {
      matches_.push_back({rule_index, MatchSource::kPacket, *range});
    }
  }
}

void Matcher::select_payload_rules(const Window& window) {
  ports_.select_rules(&PortRules::packet_probes, window, selection_.packet_rules);
  filter_rules(selection_.packet_rules);
}

StageResult Matcher::find_stage(const Stage& stage, const Window& window, Position cursor) {
  start_search(window.bytes.size());
  const StageResult result = search_stage(stage, window, cursor, search_state_);
  charge_search(window.bytes.size());
  return result;
}

bool Matcher::charge_steps(std::int64_t step_count) {
  const Packet& packet = inspection_->packet;
  const std::int64_t old_count = std::exchange(parser_step_count_, parser_step_count_ + step_count);
  if (step_budget_.charge_total(packet, old_count, parser_step_count_)) return true;
  inspection_->record_limit(&Counters::step_limit_hits);
  return false;
}

bool Matcher::matches_endpoints(const Rule& rule) const {
  const auto matches_pair = [&](const EndpointSet& source, const EndpointSet& destination) {
    return destination.contains(destination_address_, destination_port_) &&
           source.contains(source_address_, source_port_);
  };
  return matches_pair(rule.source, rule.destination) ||
         (rule.is_bidirectional && matches_pair(rule.destination, rule.source));
}

bool Matcher::matches_pattern(const BufferPattern& pattern, std::string_view bytes, bool is_open) {
  start_search(bytes.size());
  const bool is_match = pattern.matches_buffer(bytes, is_open, transform_scratch_, search_state_);
  charge_search(bytes.size());
  return is_match;
}

bool Matcher::has_stream_match(std::uint32_t rule_index) const {
  return std::ranges::any_of(matches_,
                             [&](const Match& match) { return match.rule_index == rule_index; });
}

void Matcher::start_search(std::size_t byte_count) {
  step_limit_ = step_budget_.get_step_limit(inspection_->packet, byte_count);
  search_state_.step_budget = step_limit_;
}

void Matcher::charge_search(std::size_t byte_count) {
  step_budget_.charge(inspection_->packet, byte_count,
                      step_limit_ - std::max<std::int64_t>(search_state_.step_budget, 0));
  if (search_state_.step_budget < 0) inspection_->record_limit(&Counters::step_limit_hits);
}

void Matcher::finish_search(const PlanSearch& search, const Window& window) {
  charge_search(window.bytes.size());
  is_search_undecided_ = search.awaits_message_end();
  if (is_search_undecided_) inspection_->get_stream().awaits_message_end = true;
}

std::optional<Range> Matcher::find_in_buffer(const MatchPlan& plan, const Window& window) {
  start_search(window.bytes.size());
  PlanSearch search(plan, window, search_state_);
  const auto range = search.find_in_buffer();
  finish_search(search, window);
  return range;
}

void Matcher::filter_rules(RuleIndexes& rule_indexes) const {
  if (rule_indexes.empty()) return;
  std::erase_if(rule_indexes,
                [&](std::uint32_t index) { return !matches_endpoints(rules_.get_rule(index)); });
  std::ranges::sort(rule_indexes);
  rule_indexes.erase(std::unique(rule_indexes.begin(), rule_indexes.end()), rule_indexes.end());
}

// Returns the rule of `partial_match` if its next stage has no trigger, or if only a negated chain
// may remain to be decided.
std::optional<std::uint32_t> Matcher::find_polled_rule(const PartialMatch& partial_match) const {
  const auto rule_index = rules_.find_stream_rule(partial_match.rule_key);
  if (!rule_index || partial_match.stage_index == 0) return std::nullopt;
  const MatchPlan& plan = rules_.get_rule(*rule_index).payload_plan;
  const Chain& chain = plan.chains.at(partial_match.chain_index);
  const bool is_polled = partial_match.stage_index < chain.stages.size()
                             ? chain.stages[partial_match.stage_index].triggers.empty()
                             : !chain.is_negated && plan.has_negated_chain();
  return is_polled ? rule_index : std::nullopt;
}

// Bounds the time that the further occurrences of the latest match take, by moving cursors_. Those
// of a plain literal are only counted. Others are skipped once the packet has too many.
void Matcher::skip_flood(const Rule& rule, const Window& window) {
  const bool needs_positions =
      rule.uses_flow_variables() || inspection_->is_unordered || inspection_->flow.has_rare_blobs;
  if (const Literal* literal = needs_positions ? nullptr : find_plain_literal(rule.payload_plan)) {
    std::string_view rest = window.get_bytes({cursors_[0].position, window.get_end()});
    std::uint32_t count = 1;
    for (;; ++count) {
      const std::size_t offset =
          starts_with_literal(rest, *literal) ? 0 : find_literal(rest, *literal);
      if (offset == std::string_view::npos) break;
      rest.remove_prefix(offset + literal->bytes.size());
    }
    matches_.back().count = count;
    cursors_[0].position = window.get_end() - std::ssize(rest);
  } else if (matches_.size() >= kMinListedMatchCount + window.bytes.size() / 2) {
    inspection_->record_limit(&Counters::step_limit_hits);
    for (std::size_t index = 0; index < cursors_.size(); ++index) {
      if (!rule.payload_plan.chains[index].is_negated) {
        cursors_[index].position = std::max(cursors_[index].position, window.get_end());
      }
    }
  }
}

Position Matcher::advance_rule(std::uint32_t rule_index, const Window& window,
                               std::vector<PartialMatch>& partial_matches) {
  const Rule& rule = rules_.get_rule(rule_index);
  const std::uint64_t rule_key = rule.text_hash & kRuleKeyMask;
  const auto stored = std::ranges::equal_range(
      partial_matches, rule_key, {},
      [](const PartialMatch& item) -> std::uint64_t { return item.rule_key; });
  cursors_.assign(rule.payload_plan.chains.size(), {});
  for (const PartialMatch& item : stored) {
    cursors_.at(item.chain_index) = {item.position, item.stage_index,
                                     item.position + static_cast<Position>(item.min_end_offset)};
  }

  start_search(window.bytes.size());
  PlanSearch search(rule.payload_plan, window, search_state_);
  const std::size_t first_index = matches_.size();
  while (const auto range = search.find_in_stream(cursors_)) {
    matches_.push_back({rule_index, MatchSource::kStream, *range});
    if (matches_.size() - first_index > kMaxOrdinaryOccurrenceCount) skip_flood(rule, window);
  }
  if (matches_.size() > first_index && !matches_conditions(rule, *inspection_)) {
    matches_.resize(first_index);
  }
  finish_search(search, window);

  auto next = partial_matches.erase(stored.begin(), stored.end());
  for (std::size_t index = cursors_.size(); index-- > 0;) {
    const ChainCursor& cursor = cursors_[index];
    if (cursor.position == 0) continue;
    const std::uint64_t min_end_offset =
        std::clamp<Position>(cursor.min_end - cursor.position, 0, PartialMatch::kMaxEndOffset);
    next = partial_matches.insert(
        next, {rule_key, index, cursor.stage_index, cursor.position, min_end_offset});
  }
  return search.get_resume_position();
}

}  // namespace chainkeeper::ids
