#include "rule_set.h"

#include <algorithm>
#include <span>
#include <utility>

#include <xxhash.h>

#include "rule_conditions.h"

namespace chainkeeper::ids {
namespace {

constexpr std::array kProtocols{RuleProtocol::kTcp, RuleProtocol::kUdp, RuleProtocol::kIcmp,
                                RuleProtocol::kIp};

bool applies_to(const Rule& rule, RuleProtocol protocol) {
  if (rule.protocol != RuleProtocol::kIp && rule.protocol != protocol) return false;
  const bool has_icmp_tests = !rule.icmp_type_tests.empty() || !rule.icmp_code_tests.empty();
  for (const HeaderTest& test : rule.header_tests) {
    if (test.field == HeaderField::kProtocol && protocol <= RuleProtocol::kUdp &&
        !passes_tests({test.test}, protocol == RuleProtocol::kTcp ? kTcp : kUdp)) {
      return false;
    }
  }
  if (protocol != RuleProtocol::kIcmp && has_icmp_tests) return false;
  return protocol == RuleProtocol::kTcp ||
         (rule.flags_tests.empty() && rule.stream_size_tests.empty() && !rule.sees_only_stream);
}

RuleSummary::PortBounds find_port_bounds(const NumberSet& ports) {
  return {static_cast<std::uint16_t>(ports.intervals.front().begin),
          static_cast<std::uint16_t>(ports.intervals.back().end - 1)};
}

bool fills_bounds(const NumberSet& ports, RuleSummary::PortBounds bounds) {
  return ports.count_values() == bounds.last - bounds.first + 1U;
}

}  // namespace

RuleSet::RuleSet(std::vector<Rule> rules, const std::vector<Prefix>& subscriber_prefixes)
    : rules_(std::move(rules)), subscribers_(make_address_set(subscriber_prefixes)) {
  for (std::uint32_t index = 0; index < rules_.size(); ++index) {
    Rule& rule = rules_[index];
    prepare_triggers(rule);
    summaries_.push_back(summarize_rule(rule));
    signature_indexes_.emplace(rule.signature.get_key(), index);
    if (!rule.sections.empty()) buffer_index_.add_rule(rule, index);
  }
  index_stream_rules();
  index_verdict_rules();
  for (const RuleProtocol protocol : kProtocols)
    add_payload_groups(protocol, /*has_http_rules=*/false);
  add_payload_groups(RuleProtocol::kTcp, /*has_http_rules=*/true);
  for (auto& by_role : payload_groups_) {
    for (NetworkGroups& groups : by_role) compile_groups(groups);
  }
  for (std::uint32_t index = 0; index < rules_.size(); ++index)
    add_payload_rule(index, RuleProtocol::kTcp, undirected_groups_);
  compile_groups(undirected_groups_);
  buffer_index_.compile();
}

// The groups share one scanner, so that their tables take less of the cache.
void RuleSet::compile_groups(NetworkGroups& groups) {
  std::set<Literal> literals;
  for (const RuleGroup& group : groups) group.collect_literals(literals);
  const auto scanner =
      std::make_shared<const PayloadScanner>(std::vector(literals.begin(), literals.end()));
  for (RuleGroup& group : groups) group.compile(scanner);
}

void RuleSet::index_stream_rules() {
  std::vector<KeyIndex::Entry> stream_rules;
  std::vector<KeyIndex::Entry> polled_stages;
  for (std::uint32_t index = 0; index < rules_.size(); ++index) {
    const Rule& rule = rules_[index];
    const std::uint64_t rule_key = rule.text_hash & kRuleKeyMask;
    if (!rule.matches_streams() && rule.progress < Progress::kBody) continue;
    stream_rules.push_back({rule_key, index});
    for (std::size_t chain_index = 0; const Chain& chain : rule.payload_plan.chains) {
      for (std::size_t stage_index = 1; stage_index <= chain.stages.size(); ++stage_index) {
        const bool is_polled = stage_index < chain.stages.size()
                                   ? chain.stages[stage_index].triggers.empty()
                                   : !chain.is_negated && rule.payload_plan.has_negated_chain();
        if (is_polled)
          polled_stages.push_back({make_stage_key(rule_key, chain_index, stage_index), index});
      }
      ++chain_index;
    }
  }
  stream_rule_indexes_ = KeyIndex(std::move(stream_rules));
  polled_stages_ = KeyIndex(std::move(polled_stages));
}

void RuleSet::index_verdict_rules() {
  std::map<const NumberSet*, std::uint64_t> set_hashes;  // Many rules share a set.
  std::vector<std::uint64_t> hashes;
  std::vector<KeyIndex::Entry> drop_rules;
  for (std::uint32_t index = 0; index < rules_.size(); ++index) {
    const Rule& rule = rules_[index];
    if (rule.action == Action::kAlert) continue;
    if (rule.action == Action::kDrop) drop_rules.push_back({rule.text_hash, index});
    hashes.push_back(rule.text_hash);
    for (const NumberSet* set : {rule.source.addresses.get(), rule.source.ports.get(),
                                 rule.destination.addresses.get(), rule.destination.ports.get()}) {
      const auto [entry, is_new] = set_hashes.try_emplace(set);
      if (is_new) {
        entry->second = XXH3_64bits(set->intervals.data(), std::span(set->intervals).size_bytes());
      }
      hashes.push_back(entry->second);
    }
  }
  drop_rule_indexes_ = KeyIndex(std::move(drop_rules));
  verdict_hash_ = XXH3_64bits(hashes.data(), std::span(hashes).size_bytes());
}

std::optional<std::uint32_t> RuleSet::find_drop_rule(std::uint64_t text_hash) const {
  const auto entries = drop_rule_indexes_.find_entries(text_hash);
  return entries.empty() ? std::nullopt : std::optional(entries[0].value);
}

void RuleSet::add_payload_groups(RuleProtocol protocol, bool has_http_rules) {
  for (const bool is_to_server : {false, true}) {
    NetworkGroups& groups =
        payload_groups_[get_group_index(protocol, has_http_rules)][is_to_server];
    for (std::uint32_t index = 0; index < rules_.size(); ++index) {
      const Rule& rule = rules_[index];
      if (rule.is_to_server != !is_to_server &&
          (has_http_rules || (rule.applications & ~kHttpVersions) != 0)) {
        add_payload_rule(index, protocol, groups);
      }
    }
  }
}

std::optional<std::uint32_t> RuleSet::find_stream_rule(std::uint64_t rule_key) const {
  const auto entries = stream_rule_indexes_.find_entries(rule_key);
  return entries.empty() ? std::nullopt : std::optional(entries[0].value);
}

const Signature* RuleSet::find_signature(std::uint64_t signature_key) const {
  const auto found = signature_indexes_.find(signature_key);
  return found == signature_indexes_.end() ? nullptr : &rules_[found->second].signature;
}

void RuleSet::add_header_rule_ports(const Rule& rule, PortFilter& filter) {
  const NumberSet& ports =
      rule.source.ports->count_values() < rule.destination.ports->count_values()
          ? *rule.source.ports
          : *rule.destination.ports;
  if (ports.count_values() >= filter.size()) filter.set();
  if (filter.all()) return;
  for (const auto& interval : ports.intervals) {
    for (auto port = interval.begin; port < interval.end; ++port) filter.set(port % filter.size());
  }
}

void RuleSet::add_payload_rule(std::uint32_t index, RuleProtocol protocol, NetworkGroups& groups) {
  const Rule& rule = rules_[index];
  if (!rule.sections.empty() || !applies_to(rule, protocol)) return;
  const bool sees_stream = protocol == RuleProtocol::kTcp && rule.matches_streams();
  const bool sees_packets =
      !sees_stream || (rule.payload_plan.is_anchored() && !rule.sees_only_stream);
  const bool has_no_payload = rule.payload_plan.chains.empty();
  if (has_no_payload)
    add_header_rule_ports(rule, header_rule_ports_[static_cast<std::size_t>(protocol)]);
  const bool is_by_source =
      has_no_payload && summarize_addresses(rule.source).is_indexed &&
      (!summarize_addresses(rule.destination).is_indexed ||
       rule.source.addresses->count_values() <= rule.destination.addresses->count_values());
  const bool is_by_address =
      is_by_source || (has_no_payload && summarize_addresses(rule.destination).is_indexed);
  for (std::size_t networks = 0; networks < groups.size(); ++networks) {
    if (!summaries_[index].may_match(networks)) continue;
    RuleGroup& group = groups[networks];
    if (sees_stream) group.add_stream_rule(rule, index);
    if (is_by_address) group.add_address_rule(rule, index, is_by_source);
    if (sees_packets && !is_by_address) group.add_packet_rule(rule, index);
  }
}

const RuleSet::AddressSummary& RuleSet::summarize_addresses(const EndpointSet& endpoint) {
  const auto [entry, is_new] = address_summaries_.try_emplace(endpoint.addresses.get());
  if (!is_new) return entry->second;
  __uint128_t subscriber_count = 0;
  for (const auto& addresses : endpoint.addresses->intervals) {
    auto subscribers = std::ranges::upper_bound(subscribers_.intervals, addresses.begin, {},
                                                &Interval<__uint128_t>::end);
    for (; subscribers != subscribers_.intervals.end() && subscribers->begin < addresses.end;
         ++subscribers) {
      subscriber_count += subscribers->intersect(addresses).get_size();
    }
  }
  const __uint128_t other_count = endpoint.addresses->count_values() - subscriber_count;
  // A set with most subscribers, such as $HOME_NET, would select its rules for most packets.
  return entry->second = {{other_count > 0, subscriber_count > 0},
                          {other_count == kAddressLimit - subscriber_count_,
                           subscriber_count == subscriber_count_},
                          subscriber_count <= subscriber_count_ / 2 &&
                              AddressIndex::is_selective(*endpoint.addresses)};
}

RuleSummary RuleSet::summarize_rule(const Rule& rule) {
  const AddressSummary& source = summarize_addresses(rule.source);
  const AddressSummary& destination = summarize_addresses(rule.destination);
  RuleSummary summary{.applications = rule.applications};
  if (!rule.is_bidirectional) {
    summary.source_ports = find_port_bounds(*rule.source.ports);
    summary.destination_ports = find_port_bounds(*rule.destination.ports);
  }
  const bool has_all_ports = fills_bounds(*rule.source.ports, summary.source_ports) &&
                             fills_bounds(*rule.destination.ports, summary.destination_ports);
  for (const unsigned first : {0, 1}) {
    for (const unsigned second : {0, 1}) {
      const unsigned bits =
          (1U << (2 * first + second)) | (rule.is_bidirectional ? 1U << (2 * second + first) : 0);
      if (source.has_some[first] && destination.has_some[second]) summary.possible_networks |= bits;
      if (source.has_all[first] && destination.has_all[second] && has_all_ports)
        summary.certain_networks |= bits;
    }
  }
  return summary;
}

}  // namespace chainkeeper::ids
