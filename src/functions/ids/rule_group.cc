#include "rule_group.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace chainkeeper::ids {
namespace {

// A rule for at most this many ports is indexed by each of them.
constexpr std::uint32_t kMaxListedPortCount = 128;

// Longer literals make the database larger and select hardly better.
constexpr std::size_t kMaxScannedBytes = 24;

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
    // Zero is the most frequent byte in protocol headers.
    if (probe.guard_mask != 0 && probe.guard_byte != 0) break;
    probe.guard_offset = lead.offset.constant;
    probe.guard_mask = content->literal.ignores_case ? 0xdf : 0xff;
    probe.guard_byte = content->literal.bytes[0] & probe.guard_mask;
  }
  return probe;
}

}  // namespace

void ProbeIndex::ProbeList::add(const Probe& probe) {
  probes.push_back(probe);
  start_limit = std::max(start_limit, probe.start_limit);
}

void ProbeIndex::ProbeList::select(const Window& window, RuleIndexes& rule_indexes) const {
  const Position window_offset = window.begin - window.origin;
  if (window_offset >= start_limit) return;
  for (const Probe& probe : probes) {
    const auto index = static_cast<std::size_t>(probe.guard_offset - window_offset);
    if (index < window.bytes.size() &&
        (window.bytes[index] & probe.guard_mask) != probe.guard_byte) {
      continue;
    }
    if (window_offset < probe.start_limit) rule_indexes.push_back(probe.rule_index);
  }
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
      // A short trigger slows the scan of every packet, so a probe replaces it where the ports or
      // the position restrict the probe.
      const bool is_probed = &stage == chain.stages.data() &&
                             (stage.triggers.empty() ||
                              (!std::ranges::all_of(stage.triggers, is_selective) &&
                               (has_narrow_ports(rule) || chain.get_start_limit() != kUnbounded)));
      if (is_probed) {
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
  if (content == nullptr ||
      (!is_selective(content->literal) && (probe.guard_mask != 0 || has_narrow_ports(rule)))) {
    return packet_probes_.add(rule, probe);
  }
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
  for (auto& [literal, selection] : std::exchange(pending_selections_, {})) {
    literals.push_back(literal);
    selections_.push_back(std::move(selection));
  }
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
