#include "matcher.h"

#include <algorithm>
#include <bitset>
#include <span>
#include <utility>

#include "literal_search.h"
#include "rule_conditions.h"

namespace chainkeeper::ids {
namespace {

// A rule's occurrences in one window beyond this count are a flood.
constexpr std::size_t kMaxOrdinaryOccurrenceCount = 4;
// A packet may list this many matches, and one more for every two bytes, before floods are cut off.
constexpr std::size_t kMinListedMatchCount = 512;
constexpr std::size_t kMaxListedMatchCount = 16'384;

// Returns the literal of a rule that has no other payload keyword, or null.
const Literal* find_plain_literal(const MatchPlan& plan) {
  const std::vector<Stage>& stages = plan.chains[0].stages;
  if (plan.chains.size() != 1 || stages.size() != 1 || stages[0].checks.size() != 1) return nullptr;
  const auto* content = stages[0].checks[0].get_if<Content>();
  return content == nullptr || content->must_end_buffer || plan.is_anchored() ? nullptr
                                                                              : &content->literal;
}

// Returns whether an occurrence after a gap may be part of one that starts earlier, and must then
// not count. A drop without a rate condition takes effect only once anyway.
bool may_continue_occurrence(const Rule& rule) {
  const auto may_grow = [](const Chain& chain) {
    const Stage& stage = chain.stages.back();
    const PayloadCheck& check = stage.checks.back();
    const auto* regex = check.get_if<Regex>();
    return !chain.is_negated && !stage.is_at_start && !check.is_negated && regex != nullptr &&
           regex->has_variable_length();
  };
  return (rule.action == Action::kAlert || rule.has_rate_condition()) &&
         std::ranges::any_of(rule.payload_plan.chains, may_grow);
}

constexpr std::int64_t kSearchSetupStepCount = 12;
constexpr std::int64_t kScannedBytesPerStep = 3;
constexpr std::int64_t kStepsPerHeldRange = 6;
constexpr Position kUnchargedRetainedBytes = 256;

// Most payload rules are only for HTTP, so the other streams have groups without them.
bool may_be_http(const Inspection& inspection) {
  const Application application = inspection.flow.application;
  return application == Application::kUnknown ? !inspection.get_stream().is_unparsed
                                              : has_application(kHttpVersions, application);
}

// A search follows four pointers from its rule, and most rules have left the cache.
void prefetch_plan(const Rule& rule) {
  __builtin_prefetch(&rule.text_hash);
  for (const Chain* chain : {&rule.payload_plan.chains.front(), &rule.payload_plan.chains.back()}) {
    const PayloadCheck& check = chain->stages.front().checks.front();
    __builtin_prefetch(&chain->stages.front().is_at_start);
    __builtin_prefetch(&check.condition);
    __builtin_prefetch(&check.is_relative);
  }
}

std::optional<std::uint32_t> find_polled_rule(const RuleSet& rules, const PartialMatch& item) {
  return item.stage_index == ChainCursor::kGrowingStage
             ? rules.find_stream_rule(item.rule_key)
             : rules.find_polled_rule(item.rule_key, item.chain_index, item.stage_index);
}

auto find_partial_matches(const std::vector<PartialMatch>& partial_matches,
                          std::uint64_t rule_key) {
  return std::ranges::equal_range(
      partial_matches, rule_key, {},
      [](const PartialMatch& item) -> std::uint64_t { return item.rule_key; });
}

}  // namespace

Matcher::Matcher(TableSetup& setup, const RuleSet& rules, const AddressPlan& plan)
    : rules_(rules), step_budget_(setup, plan) {
  hosts_.fill({.is_subscriber = rules.is_subscriber(0)});
}

inline const Matcher::Host& Matcher::classify_host(const IpAddress& address, Host& host) const {
  if (address != host.address) {
    const __uint128_t number = to_number(address);
    host = {address, number, rules_.is_subscriber(number)};
  }
  return host;
}

void Matcher::classify_endpoints() {
  const Packet& packet = inspection_->packet;
  const std::size_t source_index = packet.is_outbound() ? 0 : 1;
  source_ = &classify_host(packet.get_source_address(), hosts_[source_index]);
  destination_ = &classify_host(packet.get_destination_address(), hosts_[1 - source_index]);
  networks_ = 2 * source_->is_subscriber + destination_->is_subscriber;
}

[[gnu::always_inline]] inline void Matcher::select_group() {
  // This packet may have revealed the flow's protocol.
  if (group_ != nullptr && has_http_rules_ == may_be_http(*inspection_)) return;
  if (source_ == nullptr) classify_endpoints();
  has_http_rules_ = may_be_http(*inspection_);
  group_ =
      &rules_.get_payload_group(protocol_, has_http_rules_, inspection_->is_to_server(), networks_);
  if (inspection_->flow.has_ambiguous_roles && protocol_ == RuleProtocol::kTcp) [[unlikely]]
    group_ = &rules_.get_undirected_group(networks_);
  group_->select_ports(source_port_, destination_port_, ports_);
}

void Matcher::match_header_rules(bool has_new_payload) {
  if (group_ == nullptr) select_group();
  header_rules_.clear();
  ports_.select_rules(&PortRules::header_probes, {}, header_rules_);
  group_->select_address_rules(source_->number, destination_->number, header_rules_);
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
  select_group();
  selection_.stages.clear();
  selection_.packet_rules.clear();
  group_->scan(window.bytes, ports_, literal_hits_);
  for (const LiteralHits::Hit& hit : literal_hits_.get_hits())
    __builtin_prefetch(group_->get_stages(hit).data());
  // Whether the scan reports the literals of other ports depends on the CPU.
  for (const LiteralHits::Hit& hit : literal_hits_.get_hits()) {
    for (const StageTrigger& stage : group_->get_stages(hit)) {
      if (applies_to_flow(stage.rule_index) && stage.passes_guard(window.bytes, hit))
        selection_.stages.push_back(stage);
    }
    for (const std::uint32_t index : group_->get_packet_rules(hit))
      selection_.packet_rules.push_back(index);
  }
  stream_rules_.clear();
  ports_.select_rules(&PortRules::stream_probes, window, stream_rules_);
  std::erase_if(stream_rules_, [&](std::uint32_t index) { return !applies_to_flow(index); });
  return !stream_rules_.empty() || !selection_.stages.empty();
}

// A stream follows a rule for another protocol, since detection may restart, but never after TLS.
inline bool Matcher::applies_to_flow(std::uint32_t rule_index) {
  return (inspection_->flow.application != Application::kTls ||
          has_application(rules_.get_summary(rule_index).applications, Application::kTls) ||
          inspection_->is_dns()) &&
         matches_endpoints(rule_index);
}

// Adds the rules that `partial_matches` polls, and those with a chain that awaits a triggered
// stage. Leaves only such stages in the selection, sorted by rule.
void Matcher::select_stream_rules(const std::vector<PartialMatch>& partial_matches) {
  std::bitset<256> key_filter;
  for (const PartialMatch& item : partial_matches)
    key_filter[item.rule_key % key_filter.size()] = true;
  std::erase_if(selection_.stages, [&](const StageTrigger& stage) {
    if (!key_filter[stage.rule_key % key_filter.size()]) return stage.stage_index != 0;
    std::size_t awaited_index = 0;
    for (const PartialMatch& item : find_partial_matches(partial_matches, stage.rule_key)) {
      if (item.chain_index == stage.chain_index) awaited_index = item.stage_index;
    }
    return stage.stage_index != awaited_index;
  });
  std::ranges::sort(selection_.stages, {}, &StageTrigger::rule_index);
  for (const StageTrigger& stage : selection_.stages) stream_rules_.push_back(stage.rule_index);
  for (const PartialMatch& item : partial_matches) {
    const auto index = find_polled_rule(rules_, item);
    if (index && matches_endpoints(*index)) stream_rules_.push_back(*index);
  }
  sort_unique(stream_rules_);
}

Position Matcher::match_stream(const Window& window, std::vector<PartialMatch>& partial_matches) {
  // The window and the list grow with the state that the stream retains.
  charge_search_steps(std::ssize(window.bytes) / kScannedBytesPerStep +
                      std::ssize(partial_matches));
  select_stream_rules(partial_matches);
  drops_at_message_end_ = false;
  const Position resume_position = advance_rules(window, partial_matches);
  // Each later segment would search the retained bytes again.
  const Position min_position = window.get_end() - kUnchargedRetainedBytes;
  if (resume_position >= min_position || charge_search_steps(0)) return resume_position;
  inspection_->record_limit(&Counters::step_limit_hits);
  return min_position;
}

Position Matcher::advance_rules(const Window& window, std::vector<PartialMatch>& partial_matches) {
  Position resume_position = kUnbounded;
  for (const std::uint32_t rule_index : stream_rules_) {
    prefetch_plan(rules_.get_rule(rule_index));
  }
  for (const std::uint32_t rule_index : stream_rules_) {
    resume_position = std::min(resume_position, advance_rule(rule_index, window, partial_matches));
  }
  return resume_position;
}

bool Matcher::prune_partial_matches(std::vector<PartialMatch>& partial_matches,
                                    Position next_window_begin) const {
  // A cursor at stage 0 only keeps the previous occurrence from matching again.
  std::erase_if(partial_matches, [&](const PartialMatch& item) {
    return item.stage_index == 0 && item.position <= next_window_begin;
  });
  return std::ranges::any_of(partial_matches, [&](const PartialMatch& item) {
    return item.stage_index == 0 || find_polled_rule(rules_, item);
  });
}

void Matcher::remove_obsolete_matches(std::vector<PartialMatch>& partial_matches) const {
  std::erase_if(partial_matches, [&](const PartialMatch& item) {
    return !rules_.may_have_stream_rule(item.rule_key);
  });
}

void Matcher::match_isolated(const Window& window, bool defers_ordered_rules) {
  isolated_matches_.clear();
  if (!select_rules(window)) return;
  select_stream_rules(isolated_matches_);
  const auto needs_earlier_bytes = [&](std::uint32_t rule_index) {
    return rules_.get_rule(rule_index).payload_plan.has_negated_chain();
  };
  if (window.is_open && std::erase_if(stream_rules_, needs_earlier_bytes) > 0) {
    inspection_->get_stream().awaits_message_end = true;
  }
  // A pass rule is never deferred, because it must cancel the other matches of this packet.
  const auto needs_stream_order = [&](std::uint32_t rule_index) {
    const Rule& rule = rules_.get_rule(rule_index);
    return (rule.uses_flow_variables() || may_continue_occurrence(rule)) &&
           rule.action != Action::kPass;
  };
  if (defers_ordered_rules && std::erase_if(stream_rules_, needs_stream_order) > 0) {
    inspection_->get_stream().has_deferred_rules = true;
  }
  advance_rules(window, isolated_matches_);
}

void Matcher::match_undetected_bytes(const Window& window, Application previous) {
  isolated_matches_.clear();
  if (!select_rules(window)) return;
  select_stream_rules(isolated_matches_);
  const ApplicationSet matched =
      make_application_set(previous, inspection_->is_dns() ? Application::kDns : previous);
  std::erase_if(stream_rules_, [&](std::uint32_t rule_index) {
    return (rules_.get_rule(rule_index).applications & matched) != 0;
  });
  advance_rules(window, isolated_matches_);
}

bool Matcher::match_payload(const Window& payload, Range new_bytes, bool is_whole_stream) {
  if (selection_.packet_rules.empty() && !group_->has_packet_probes()) return false;
  Window window{.bytes = payload.bytes, .begin = payload.begin, .origin = payload.begin};
  select_payload_rules(window);
  bool is_undecided = false;
  for (const std::uint32_t rule_index : selection_.packet_rules) {
    const Rule& rule = rules_.get_rule(rule_index);
    window.is_open = payload.is_open && rule.matches_streams() && rule.action != Action::kDrop;
    if ((is_whole_stream && window.is_open) || !matches_conditions(rule, *inspection_)) continue;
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
  charge_search();
  return result;
}

bool Matcher::add_parser_steps(std::int64_t step_count) {
  const std::int64_t old_count = std::exchange(parser_step_count_, parser_step_count_ + step_count);
  total_step_count_ += step_count;
  return step_budget_.charge_total(old_count, parser_step_count_);
}

bool Matcher::charge_held_ranges(std::size_t range_count) {
  const std::int64_t step_count = kStepsPerHeldRange * static_cast<std::int64_t>(range_count);
  total_step_count_ += step_count;
  return step_budget_.charge_total(0, step_count);
}

bool Matcher::charge_steps(std::int64_t step_count) {
  if (add_parser_steps(step_count)) return true;
  inspection_->record_limit(&Counters::step_limit_hits);
  return false;
}

bool Matcher::matches_endpoint_sets(const Rule& rule) const {
  const auto matches_pair = [&](const EndpointSet& source, const EndpointSet& destination) {
    return destination.contains(destination_->number, destination_port_) &&
           source.contains(source_->number, source_port_);
  };
  return matches_pair(rule.source, rule.destination) ||
         (rule.is_bidirectional && matches_pair(rule.destination, rule.source));
}

bool Matcher::matches_pattern(const BufferPattern& pattern, std::string_view bytes, bool is_open) {
  start_search(bytes.size());
  const bool is_match = pattern.matches_buffer(bytes, is_open, transform_scratch_, search_state_);
  charge_search();
  return is_match;
}

bool Matcher::has_stream_match(std::uint32_t rule_index) const {
  return std::ranges::any_of(std::span(matches_).subspan(first_segment_match_index_),
                             [&](const Match& match) {
                               return match.rule_index == rule_index && match.segment_number == 0;
                             });
}

void Matcher::start_deferred_segment() {
  first_segment_match_index_ = matches_.size();
  parser_step_count_ = search_step_count_ = 0;
}

// The packet rules have seen the segment at its arrival, but a pass must cancel its other matches.
void Matcher::finish_deferred_segment() {
  const auto first =
      matches_.begin() + static_cast<std::ptrdiff_t>(std::exchange(first_segment_match_index_, 0));
  ++segment_count_;
  for (Match& match : std::span(first, matches_.end())) match.segment_number = segment_count_;
  const auto is_repeated = [&](const Match& match) {
    const Rule& rule = get_rule(match);
    return match.source == MatchSource::kPacket && !rule.matches_streams() &&
           rule.action != Action::kPass;
  };
  matches_.erase(std::remove_if(first, matches_.end(), is_repeated), matches_.end());
}

void Matcher::start_search(std::size_t byte_count) {
  step_limit_ = step_budget_.get_step_limit(search_step_count_, byte_count);
  search_state_.step_budget = step_limit_;
}

bool Matcher::charge_search_steps(std::int64_t step_count) {
  const std::int64_t old_count = std::exchange(search_step_count_, search_step_count_ + step_count);
  total_step_count_ += step_count;
  return step_budget_.charge_total(old_count, search_step_count_);
}

void Matcher::charge_search() {
  charge_search_steps(kSearchSetupStepCount + step_limit_ -
                      std::max<std::int64_t>(search_state_.step_budget, 0));
  if (search_state_.step_budget < 0) inspection_->record_limit(&Counters::step_limit_hits);
}

void Matcher::finish_search(const PlanSearch& search) {
  charge_search();
  is_search_undecided_ = search.awaits_message_end();
  if (is_search_undecided_) inspection_->get_stream().awaits_message_end = true;
}

std::optional<Range> Matcher::find_in_buffer(const MatchPlan& plan, const Window& window) {
  start_search(window.bytes.size());
  PlanSearch search(plan, window, search_state_);
  const auto range = search.find_in_buffer();
  finish_search(search);
  return range;
}

void Matcher::remove_other_rules(RuleIndexes& rule_indexes) {
  std::erase_if(rule_indexes, [&](std::uint32_t index) { return !matches_endpoints(index); });
  sort_unique(rule_indexes);
}

void Matcher::mark_idle_chains(const Rule& rule, std::uint32_t rule_index) {
  for (std::size_t index = 0; index < cursors_.size(); ++index) {
    const Chain& chain = rule.payload_plan.chains[index];
    const std::size_t stage_index = cursors_[index].stage_index;
    cursors_[index].is_idle =
        stage_index < chain.stages.size() && chain.stages[stage_index].may_be_idle;
  }
  for (const StageTrigger& stage :
       std::ranges::equal_range(selection_.stages, rule_index, {}, &StageTrigger::rule_index)) {
    cursors_[stage.chain_index].is_idle = false;
  }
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
  } else if (matches_.size() >=
             std::min(kMinListedMatchCount + window.bytes.size() / 2, kMaxListedMatchCount)) {
    inspection_->record_limit(&Counters::step_limit_hits);
    for (std::size_t index = 0; index < cursors_.size(); ++index) {
      if (!rule.payload_plan.chains[index].is_negated) {
        cursors_[index].position = std::max(cursors_[index].position, window.get_end());
      }
    }
  }
}

// Continues the search at cursors_, without moving those, as if no more bytes followed `window`.
bool Matcher::matches_at_message_end(const Rule& rule, Window window) {
  window.is_open = false;
  final_cursors_ = cursors_;
  start_search(window.bytes.size());
  const bool is_match = PlanSearch(rule.payload_plan, window, search_state_)
                            .find_in_stream(final_cursors_)
                            .has_value();
  charge_search();
  return is_match && matches_conditions(rule, *inspection_);
}

Position Matcher::advance_rule(std::uint32_t rule_index, const Window& window,
                               std::vector<PartialMatch>& partial_matches) {
  const Rule& rule = rules_.get_rule(rule_index);
  const std::uint64_t rule_key = rule.text_hash & kRuleKeyMask;
  const auto stored = find_partial_matches(partial_matches, rule_key);
  cursors_.assign(rule.payload_plan.chains.size(), {});
  for (const PartialMatch& item : stored) {
    cursors_.at(item.chain_index) = {item.position, item.stage_index,
                                     item.position + static_cast<Position>(item.min_end_offset)};
  }
  if (cursors_.size() > 1) mark_idle_chains(rule, rule_index);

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
  finish_search(search);
  if (rule.action == Action::kDrop && search.awaits_message_end() && !drops_at_message_end_) {
    drops_at_message_end_ = matches_at_message_end(rule, window);
  }

  auto next = partial_matches.erase(stored.begin(), stored.end());
  for (std::size_t index = cursors_.size(); index-- > 0;) {
    const ChainCursor& cursor = cursors_[index];
    if (cursor.position == 0) continue;
    const std::uint64_t min_end_offset =
        std::clamp<Position>(cursor.min_end - cursor.position, 0, ChainCursor::kMaxEndOffset);
    next = partial_matches.insert(
        next, {rule_key, index, cursor.stage_index, cursor.position, min_end_offset});
  }
  return search.get_resume_position();
}

}  // namespace chainkeeper::ids
