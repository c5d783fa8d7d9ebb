#include "rule_group.h"

#include <algorithm>
#include <span>
#include <utility>

namespace chainkeeper::ids {
namespace {

// A rule for at most this many ports is indexed by each of them.
constexpr std::uint32_t kMaxListedPortCount = 128;

// Longer literals make the database larger and select hardly better.
constexpr std::size_t kMaxScannedBytes = 24;

constexpr std::uint8_t kCaseMask = 0xdf;

bool is_narrow(const EndpointSet& endpoint) {
  return endpoint.ports->count_values() <= kMaxListedPortCount;
}

bool has_narrow_ports(const Rule& rule) {
  return is_narrow(rule.source) || is_narrow(rule.destination);
}

bool is_selective(const Literal& literal) { return literal.bytes.size() >= kMinSelectiveBytes; }

Literal truncate_literal(Literal literal) {
  literal.bytes.resize(std::min(literal.bytes.size(), kMaxScannedBytes));
  return literal;
}

std::uint8_t fold_case(std::uint8_t byte) { return byte & kCaseMask; }
std::uint8_t get_folded_guard(const Probe& probe) { return fold_case(probe.guard_byte); }

// Takes the guard from a content whose position is fixed.
Probe make_probe(const MatchPlan& plan, std::uint32_t rule_index) {
  Probe probe{.rule_index = rule_index};
  for (const Chain& chain : plan.chains) {
    const PayloadCheck& lead = chain.stages.front().checks.front();
    const auto* content = lead.get_if<Content>();
    if (chain.is_negated || lead.is_negated || content == nullptr || !content->depth ||
        std::cmp_not_equal(content->depth->constant, content->literal.bytes.size()) ||
        !std::in_range<std::uint16_t>(lead.offset.constant)) {
      continue;
    }
    probe.guard_offset = lead.offset.constant;
    probe.guard_mask = content->literal.ignores_case ? kCaseMask : 0xff;
    probe.guard_byte = content->literal.bytes[0] & probe.guard_mask;
    break;
  }
  return probe;
}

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

bool needs_packet_probe(const Rule& rule, const Probe& probe, const Content* content) {
  if (content == nullptr || probe.tests_first_byte()) return true;
  if (probe.guard_mask != 0) return !is_selective(content->literal);
  return content->literal.bytes.size() == 1 && has_narrow_ports(rule);
}

}  // namespace

void ProbeIndex::ProbeList::add(const Probe& probe) {
  start_limit = std::max(start_limit, probe.start_limit);
  // A probe that also applies after the first byte cannot be found by that byte.
  if (!probe.tests_first_byte() || probe.start_limit > 1) return other_probes.push_back(probe);
  const auto next = std::ranges::upper_bound(first_byte_probes, fold_case(probe.guard_byte), {},
                                             get_folded_guard);
  first_byte_probes.insert(next, probe);
  first_bytes.set(fold_case(probe.guard_byte));
}

void ProbeIndex::ProbeList::select(const Window& window, RuleIndexes& rule_indexes) const {
  const Position window_offset = window.begin - window.origin;
  if (window_offset >= start_limit) return;
  const auto select_from = [&](std::span<const Probe> probes) {
    for (const Probe& probe : probes) {
      const auto index = static_cast<std::size_t>(probe.guard_offset - window_offset);
      if (index < window.bytes.size() &&
          (window.bytes[index] & probe.guard_mask) != probe.guard_byte)
        continue;
      if (window_offset < probe.start_limit) rule_indexes.push_back(probe.rule_index);
    }
  };
  select_from(other_probes);
  if (window_offset > 0 || window.get_end() <= window.origin) return;
  const std::uint8_t first_byte = fold_case(window.bytes[-window_offset]);
  if (!first_bytes[first_byte]) return;
  select_from(std::ranges::equal_range(first_byte_probes, first_byte, {}, get_folded_guard));
}

void ProbeIndex::add(const Rule& rule, const Probe& probe) {
  if (!has_narrow_ports(rule)) return any_port_.add(probe);
  const bool is_by_source = !is_narrow(rule.destination);
  is_port_listed_.resize(kPortLimit);
  for (const auto& ports : (is_by_source ? rule.source : rule.destination).ports->intervals) {
    for (auto port = static_cast<std::uint32_t>(ports.begin); port < ports.end; ++port) {
      is_port_listed_[port] = true;
      if (is_by_source || rule.is_bidirectional) by_source_port_[port].add(probe);
      if (!is_by_source || rule.is_bidirectional) by_destination_port_[port].add(probe);
    }
  }
}

void ProbeIndex::select(const Window& window, std::uint16_t source_port,
                        std::uint16_t destination_port, RuleIndexes& rule_indexes) const {
  any_port_.select(window, rule_indexes);
  if (is_port_listed_.empty()) return;
  const auto select_by_port = [&](const auto& lists, std::uint16_t port) {
    if (!is_port_listed_[port]) return;
    if (const auto list = lists.find(port); list != lists.end())
      list->second.select(window, rule_indexes);
  };
  select_by_port(by_source_port_, source_port);
  select_by_port(by_destination_port_, destination_port);
}

void RuleGroup::add_stream_rule(const Rule& rule, std::uint32_t rule_index) {
  is_empty_ = false;
  Probe probe = make_probe(rule.payload_plan, rule_index);
  probe.start_limit = 0;
  for (const Chain& chain : rule.payload_plan.chains) {
    for (const Stage& stage : chain.stages) {
      if (&stage == chain.stages.data() && needs_stream_probe(rule, chain)) {
        probe.start_limit = std::max(probe.start_limit, chain.get_start_limit());
        continue;
      }
      for (const Literal& trigger : stage.triggers) {
        pending_selections_[trigger].stream_rules.push_back(rule_index);
      }
    }
  }
  if (probe.start_limit > 0) stream_probes_.add(rule, probe);
}

void RuleGroup::add_packet_rule(const Rule& rule, std::uint32_t rule_index) {
  is_empty_ = false;
  const Probe probe = make_probe(rule.payload_plan, rule_index);
  if (rule.payload_plan.chains.empty()) return header_probes_.add(rule, probe);
  const Content* content = rule.payload_plan.find_best_content();
  if (needs_packet_probe(rule, probe, content)) return packet_probes_.add(rule, probe);
  pending_selections_[truncate_literal(content->literal)].packet_rules.push_back(rule_index);
}

void RuleGroup::add_name_rule(const Rule& rule, std::uint32_t rule_index) {
  is_empty_ = false;
  for (const NameSection& section : rule.name_sections) {
    if (const Content* content = section.plan.find_best_content()) {
      pending_selections_[truncate_literal(content->literal)].packet_rules.push_back(rule_index);
      return;
    }
  }
  packet_probes_.add(rule, {.rule_index = rule_index});
}

void RuleGroup::compile(ScannerCache& cache) {
  if (pending_selections_.empty()) return;
  std::vector<Literal> literals;
  literals.reserve(pending_selections_.size());
  for (const auto& [literal, selection] : pending_selections_) literals.push_back(literal);
  std::ranges::stable_partition(literals, LiteralScanner::is_long);
  for (const Literal& literal : literals)
    selections_.push_back(std::move(pending_selections_[literal]));
  pending_selections_.clear();
  auto& scanner = cache[literals];
  if (!scanner) scanner = std::make_shared<LiteralScanner>(literals);
  scanner_ = scanner;
}

void RuleGroup::scan(std::string_view bytes, std::vector<std::uint32_t>& scratch,
                     Selection& selection) const {
  if (!scanner_) return;
  scanner_->scan(bytes, scratch);
  for (const std::uint32_t literal_index : scratch) {
    const Selection& found = selections_[literal_index];
    selection.stream_rules.insert(selection.stream_rules.end(), found.stream_rules.begin(),
                                  found.stream_rules.end());
    selection.packet_rules.insert(selection.packet_rules.end(), found.packet_rules.begin(),
                                  found.packet_rules.end());
  }
}

}  // namespace chainkeeper::ids
