#include "rule_group.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace chainkeeper::ids {
namespace {

// A rule for at most this many ports is indexed by each of them.
constexpr std::uint32_t kMaxListedPortCount = 256;

bool is_narrow(const EndpointSet& endpoint) {
  return endpoint.ports->count_values() <= kMaxListedPortCount;
}

bool has_narrow_ports(const Rule& rule) {
  return is_narrow(rule.source) || is_narrow(rule.destination);
}

bool is_selective(const Literal& literal) { return literal.bytes.size() >= kMinSelectiveBytes; }

// Padding at the end of a literal makes it hardly more selective.
Literal truncate_literal(Literal literal) {
  literal.bytes.resize(std::min(literal.bytes.size(), kMaxTriggerBytes));
  const std::size_t run_offset = literal.bytes.find_last_not_of(literal.bytes.back()) + 1;
  literal.bytes.resize(
      std::min(literal.bytes.size(), std::max(run_offset + 2, kMinCutLiteralBytes)));
  return literal;
}

bool needs_packet_probe(const Rule& rule, const Probe& probe, const Content* content) {
  if (content == nullptr) return true;
  // A short guard, such as the type of a TLS record, is often the same in every flow.
  if (probe.tests_first_byte())
    return probe.guard_mask > UINT32_MAX >> 8U || !TextFilter::accepts_literal(content->literal);
  if (probe.guard_mask != 0) return !is_selective(content->literal);
  return content->literal.bytes.size() == 1 && has_narrow_ports(rule);
}

bool has_trigger_below(const Stage& stage, std::size_t byte_count) {
  return std::ranges::any_of(
      stage.triggers, [&](const Literal& trigger) { return trigger.bytes.size() < byte_count; });
}

// Whether a probe selects the first stage of `chain`, rather than its triggers.
// A short literal slows the scan of every packet, so a probe replaces it where the position or the
// ports make the probe rare.
bool needs_stream_probe(const Rule& rule, const Chain& chain) {
  const std::vector<Literal>& triggers = chain.stages.front().triggers;
  if (triggers.empty()) return true;
  const auto shortest =
      std::ranges::min_element(triggers, {}, [](const Literal& item) { return item.bytes.size(); });
  const Position start_limit = chain.get_start_limit();
  if (start_limit == 1) return true;
  if (start_limit != kUnbounded) return !is_selective(*shortest);
  return shortest->bytes.size() == 1 && has_narrow_ports(rule);
}

}  // namespace

bool StageTrigger::passes_guard(std::string_view bytes, const LiteralHits::Hit& hit) const {
  if (guard == nullptr || guard->offsets.end > bytes.data() + bytes.size() - hit.last) return true;
  return find_literal({hit.first + guard->offsets.begin, hit.last + guard->offsets.end},
                      guard->literal) != std::string_view::npos;
}

// A trigger that is too short for the TextFilter slows the scan of ciphertext, and few flows reach
// a stage after a selective one. In web pages, however, long first stages such as "<script" are
// common.
void prepare_triggers(Rule& rule) {
  const bool sees_most_flows = !has_narrow_ports(rule) && (rule.applications & ~kHttpVersions) != 0;
  for (Chain& chain : rule.payload_plan.chains) {
    const bool is_rarely_reached =
        sees_most_flows && !has_trigger_below(chain.stages.front(), kMinSelectiveBytes);
    for (Stage& stage : std::span(chain.stages).subspan(1)) {
      if (has_trigger_below(stage, is_rarely_reached ? kMinCutLiteralBytes : kMinSelectiveBytes))
        stage.triggers.clear();
      stage.may_be_idle = !chain.is_negated && !stage.triggers.empty();
    }
    // The search of a negated or anchored chain can also show that the chain never matches.
    chain.stages.front().may_be_idle = !chain.is_negated && chain.get_start_limit() == kUnbounded &&
                                       !needs_stream_probe(rule, chain);
  }
}

std::vector<PortRules*> RuleGroup::get_port_rules(const Rule& rule) {
  if (!has_narrow_ports(rule)) return {&most_ports_};
  const bool is_by_source = !is_narrow(rule.destination);
  std::vector<PortRules*> port_rules;
  for (const auto& ports : (is_by_source ? rule.source : rule.destination).ports->intervals) {
    for (auto port = static_cast<std::uint32_t>(ports.begin); port < ports.end; ++port) {
      if (is_by_source || rule.is_bidirectional) {
        port_rules.push_back(&by_source_port_.find_or_insert(port));
      }
      if (!is_by_source || rule.is_bidirectional) {
        port_rules.push_back(&by_destination_port_.find_or_insert(port));
      }
    }
  }
  return port_rules;
}

void RuleGroup::add_probe(const Rule& rule, ProbeList PortRules::*list, const Probe& probe) {
  for (PortRules* rules : get_port_rules(rule)) (rules->*list).add_probe(probe);
}

RuleGroup::Selection& RuleGroup::add_literal(const Rule& rule, const Literal& literal) {
  PendingLiteral& pending = pending_literals_[truncate_literal(literal)];
  // The long ASCII literals are scanned on every port.
  if (!TextFilter::accepts_literal(literal)) {
    for (PortRules* rules : get_port_rules(rule)) pending.users.insert(rules);
  }
  return pending.selection;
}

void RuleGroup::add_stream_rule(const Rule& rule, std::uint32_t rule_index) {
  Probe probe = make_probe(rule.payload_plan, rule_index);
  probe.start_limit = 0;
  std::vector<const Chain*> probed_chains;
  for (const Chain& chain : rule.payload_plan.chains) {
    for (const Stage& stage : chain.stages) {
      if (&stage == chain.stages.data() && needs_stream_probe(rule, chain)) {
        probe.start_limit = std::max(probe.start_limit, chain.get_start_limit());
        probed_chains.push_back(&chain);
        continue;
      }
      for (const Literal& trigger : stage.triggers) {
        add_literal(rule, trigger)
            .stages.push_back({rule.text_hash & kRuleKeyMask, rule_index,
                               static_cast<std::uint8_t>(&chain - rule.payload_plan.chains.data()),
                               static_cast<std::uint8_t>(&stage - chain.stages.data()),
                               stage.guard ? &*stage.guard : nullptr});
      }
    }
  }
  // A negated chain changes the stream's state only if it matches.
  if (probe.guard_mask == 0 && probed_chains.size() == 1) probe.set_guard(*probed_chains.front());
  if (probe.start_limit > 0) add_probe(rule, &PortRules::stream_probes, probe);
}

void RuleGroup::add_packet_rule(const Rule& rule, std::uint32_t rule_index) {
  const Probe probe = make_probe(rule.payload_plan, rule_index);
  if (rule.payload_plan.chains.empty()) return add_probe(rule, &PortRules::header_probes, probe);
  const Content* content = rule.payload_plan.find_best_content();
  if (needs_packet_probe(rule, probe, content)) {
    has_packet_probes_ = true;
    return add_probe(rule, &PortRules::packet_probes, probe);
  }
  add_literal(rule, content->literal).packet_rules.push_back(rule_index);
}

void RuleGroup::add_address_rule(const Rule& rule, std::uint32_t rule_index, bool is_by_source) {
  const NumberSet& addresses = *(is_by_source ? rule.source : rule.destination).addresses;
  if (is_by_source || rule.is_bidirectional) by_source_address_.add_rule(addresses, rule_index);
  if (!is_by_source || rule.is_bidirectional)
    by_destination_address_.add_rule(addresses, rule_index);
}

void RuleGroup::collect_literals(std::set<Literal>& literals) const {
  for (const auto& [literal, pending] : pending_literals_) literals.insert(literal);
}

void RuleGroup::compile(std::shared_ptr<const PayloadScanner> scanner) {
  by_source_address_.compile();
  by_destination_address_.compile();
  if (pending_literals_.empty()) return;
  scanner_ = std::move(scanner);
  const std::vector<Literal>& literals = scanner_->get_literals();
  std::map<PortRules*, std::vector<std::uint32_t>> literal_indexes{{&most_ports_, {}}};
  offsets_.emplace_back();
  auto next = pending_literals_.begin();
  for (std::uint32_t index = 0; index < literals.size(); ++index) {
    if (next != pending_literals_.end() && next->first == literals[index]) {
      const auto& [selection, users] = (next++)->second;
      for (PortRules* user : users) literal_indexes[user].push_back(index);
      std::ranges::copy(selection.stages, std::back_inserter(stages_));
      std::ranges::copy(selection.packet_rules, std::back_inserter(packet_rules_));
    }
    offsets_.push_back({static_cast<std::uint32_t>(stages_.size()),
                        static_cast<std::uint32_t>(packet_rules_.size())});
  }
  pending_literals_.clear();
  assign_matchers(literal_indexes);
}

void RuleGroup::assign_matchers(
    const std::map<PortRules*, std::vector<std::uint32_t>>& literal_indexes) {
  for (const auto& [rules, own_indexes] : literal_indexes) {
    std::vector<std::uint32_t> indexes;
    std::ranges::set_union(own_indexes, literal_indexes.at(&most_ports_),
                           std::back_inserter(indexes));
    if (indexes.empty()) continue;
    if (!matchers_.contains(indexes)) matchers_.emplace(indexes, scanner_->make_matchers(indexes));
    rules->matchers = &matchers_.at(indexes);
  }
}

void RuleGroup::scan(std::string_view bytes, const PortSelection& ports, LiteralHits& hits) const {
  if (!scanner_) return hits.reset(0);
  std::array<const PayloadScanner::Matchers*, 2> matchers{};
  std::size_t matcher_count = 0;
  for (const PortRules* rules : ports.get_rules().subspan(1)) {
    if (rules->matchers != nullptr) matchers[matcher_count++] = rules->matchers;
  }
  if (matcher_count == 0 && most_ports_.matchers != nullptr)
    matchers[matcher_count++] = most_ports_.matchers;
  scanner_->scan(bytes, {matchers.data(), matcher_count}, hits);
}

}  // namespace chainkeeper::ids
