#include "endpoint_set.h"

#include <algorithm>
#include <bit>
#include <utility>

#include <fmt/format.h>

#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

constexpr int kMaxNestingDepth = 32;

EndpointParser::Variables make_default_variables(const std::vector<Prefix>& subscriber_prefixes) {
  std::string home;
  for (const Prefix& prefix : subscriber_prefixes) home += to_string(prefix) + ",";
  EndpointParser::Variables variables{{"HOME_NET", "[" + home + "]"},
                                      {"EXTERNAL_NET", "!$HOME_NET"},
                                      {"AIM_SERVERS", "$EXTERNAL_NET"},
                                      {"HTTP_PORTS", "80"},
                                      {"SHELLCODE_PORTS", "!80"},
                                      {"ORACLE_PORTS", "1521"},
                                      {"SSH_PORTS", "22"},
                                      {"FTP_PORTS", "21"},
                                      {"DNP3_PORTS", "20000"},
                                      {"MODBUS_PORTS", "502"},
                                      {"GENEVE_PORTS", "6081"},
                                      {"VXLAN_PORTS", "4789"},
                                      {"TEREDO_PORTS", "3544"},
                                      {"SIP_PORTS", "[5060,5061]"},
                                      {"FILE_DATA_PORTS", "[$HTTP_PORTS,110,143]"}};
  for (const char* name : {"HTTP_SERVERS", "SQL_SERVERS", "SMTP_SERVERS", "DNS_SERVERS",
                           "TELNET_SERVERS", "DC_SERVERS", "DNP3_SERVER", "DNP3_CLIENT",
                           "MODBUS_SERVER", "MODBUS_CLIENT", "ENIP_SERVER", "ENIP_CLIENT"}) {
    variables.emplace(name, "$HOME_NET");
  }
  return variables;
}

using NumberIntervals = std::vector<Interval<__uint128_t>>;

void append_intervals(const NumberSet& set, NumberIntervals& intervals) {
  intervals.insert(intervals.end(), set.intervals.begin(), set.intervals.end());
}

// Parses a prefix such as "10.0.0.0/255.0.0.0".
std::optional<Prefix> parse_netmask_prefix(std::string_view text) {
  const std::size_t slash = text.find('/');
  const auto mask = parse_address(text.substr(slash + 1));
  if (slash == std::string_view::npos || !mask || !mask->is_ipv4()) return std::nullopt;
  const auto bits = static_cast<std::uint32_t>(to_number(*mask));
  if (std::countl_one(bits) != std::popcount(bits)) return std::nullopt;
  return parse_prefix(fmt::format("{}/{}", text.substr(0, slash), std::popcount(bits)));
}

NumberSet parse_addresses(std::string_view text) {
  if (const auto prefix = parse_prefix(text)) return make_address_set({*prefix});
  if (const auto prefix = parse_netmask_prefix(text)) return make_address_set({*prefix});
  const std::vector<std::string_view> ends = split_items(text, "-");
  const auto first = ends.size() == 2 ? parse_address(ends[0]) : std::nullopt;
  const auto last = ends.size() == 2 ? parse_address(ends[1]) : std::nullopt;
  if (!first || !last || *last < *first || first->is_ipv4() != last->is_ipv4()) {
    throw_unexpected("an address, a prefix or a range 'first-last'", text);
  }
  return {{{to_number(*first), to_number(*last) + 1}}};
}

NumberSet parse_ports(std::string_view text) {
  const std::size_t colon = text.find(':');
  const std::string_view first_text = text.substr(0, colon);
  const std::string_view last_text =
      colon == std::string_view::npos ? text : text.substr(colon + 1);
  const std::uint32_t first = colon == 0 ? 0 : parse_integer(first_text, 0, kPortLimit - 1);
  const std::uint32_t last =
      last_text.empty() ? kPortLimit - 1 : parse_integer(last_text, first, kPortLimit - 1);
  return {{{first, last + 1}}};
}

std::vector<std::string_view> split_list(std::string_view list) {
  return split_items(list.substr(1, list.size() - 2), ",");
}

// Whether `text` is a negation, or a list of only such items. Requires that `text` has been parsed,
// which bounds the recursion.
bool has_only_negations(std::string_view text) {
  return text.starts_with('!') ||
         (text.starts_with('[') && std::ranges::all_of(split_list(text), has_only_negations));
}

}  // namespace

NumberSet make_address_set(const std::vector<Prefix>& prefixes) {
  NumberIntervals addresses;
  for (const Prefix& prefix : prefixes) {
    const __uint128_t first = to_number(prefix.address);
    const __uint128_t host_mask = prefix.length == 128 ? 0 : kAddressLimit >> prefix.length;
    NumberSet members{{{first, std::min(first | host_mask, kAddressLimit - 1) + 1}}};
    if (prefix.length < 96) members.remove(kIpv4Addresses);
    append_intervals(members, addresses);
  }
  return NumberSet::make_union(std::move(addresses));
}

void check_address_families(const EndpointSet& source, const EndpointSet& destination) {
  const auto has_ipv6 = [](const NumberSet& set) {
    return set.overlaps({0, kIpv4Addresses.begin}) ||
           set.overlaps({kIpv4Addresses.end, kAddressLimit});
  };
  if ((source.addresses->overlaps(kIpv4Addresses) &&
       destination.addresses->overlaps(kIpv4Addresses)) ||
      (has_ipv6(*source.addresses) && has_ipv6(*destination.addresses))) {
    return;
  }
  throw UnsupportedRule("->", "the rule can never match: one side is IPv4 and the other IPv6");
}

EndpointParser::EndpointParser(const std::vector<Prefix>& subscriber_prefixes, Variables variables)
    : variables_(std::move(variables)) {
  variables_.merge(make_default_variables(subscriber_prefixes));
}

EndpointSet EndpointParser::parse_endpoint(std::string_view addresses, std::string_view ports) {
  const auto parse_set = [&](std::string_view text, Domain domain) {
    auto set = parse_cached(text, domain, 0);
    if (set->is_empty()) throw UnsupportedRule(text, "the rule can never match: this set is empty");
    return set;
  };
  return {parse_set(addresses, Domain::kAddress), parse_set(ports, Domain::kPort)};
}

bool EndpointParser::has_negation(std::string_view text) {
  text = trim_spaces(text);
  if (text.starts_with('[')) {
    return std::ranges::any_of(split_list(text), [&](auto item) { return has_negation(item); });
  }
  if (!text.starts_with('$')) return text.starts_with('!');
  auto cached = has_negation_by_variable_.find(text);
  if (cached == has_negation_by_variable_.end()) {
    cached = has_negation_by_variable_.emplace(text, has_negation(expand_variable(text))).first;
  }
  return cached->second;
}

void EndpointParser::check_variable(const std::string& name) {
  try {
    parse_cached("$" + name, Domain::kAddress, 0);
  } catch (const RuleSyntaxError& address_error) {
    try {
      parse_cached("$" + name, Domain::kPort, 0);
    } catch (const RuleSyntaxError& port_error) {
      throw RuleSyntaxError(
          fmt::format("as addresses: {}; as ports: {}", address_error.what(), port_error.what()));
    }
  }
}

std::shared_ptr<const NumberSet> EndpointParser::parse_cached(std::string_view text, Domain domain,
                                                              int depth) {
  if (depth > kMaxNestingDepth) {
    throw_unexpected(fmt::format("at most {} nested lists and variables", kMaxNestingDepth), text);
  }
  auto& cached = cache_[{domain, std::string(text)}];
  if (!cached) cached = std::make_shared<NumberSet>(parse_expression(text, domain, depth + 1));
  return cached;
}

NumberSet EndpointParser::parse_expression(std::string_view text, Domain domain, int depth) {
  text = trim_spaces(text);
  if (text.size() == 3 && to_lowercase(text) == "any")
    return {{{0, domain == Domain::kAddress ? kAddressLimit : kPortLimit}}};
  if (text.starts_with('$')) return *parse_cached(expand_variable(text), domain, depth);
  if (consume_prefix(text, "!")) {
    NumberSet values = *parse_cached("any", domain, depth);
    values.remove(*parse_cached(text, domain, depth));
    return values;
  }
  if (text.starts_with('[') && text.ends_with(']')) return parse_list(text, domain, depth);
  return domain == Domain::kAddress ? parse_addresses(text) : parse_ports(text);
}

// A negated item is an exception to the other items, or to "any" if all are negated. So are the
// items of a nested list that has only negated items.
NumberSet EndpointParser::parse_list(std::string_view text, Domain domain, int depth) {
  const std::vector<std::string_view> items = split_list(text);
  if (items.empty()) throw_unexpected("a list with at least one item", text);
  NumberIntervals included;
  NumberIntervals excluded;
  bool has_positive_item = false;
  for (std::string_view item : items) {
    const bool is_negated = consume_prefix(item, "!");
    const auto values = parse_cached(item, domain, depth);
    if (is_negated) {
      append_intervals(*values, excluded);
    } else if (has_only_negations(item)) {
      append_intervals(parse_expression(fmt::format("!{}", item), domain, depth), excluded);
    } else {
      append_intervals(*values, included);
      has_positive_item = true;
    }
  }
  NumberSet values = has_positive_item ? NumberSet::make_union(std::move(included))
                                       : *parse_cached("any", domain, depth);
  values.remove(NumberSet::make_union(std::move(excluded)));
  return values;
}

std::string_view EndpointParser::expand_variable(std::string_view text) const {
  const auto variable = variables_.find(text.substr(1));
  if (variable == variables_.end()) {
    throw RuleSyntaxError(fmt::format(
        "variable {} is not defined; define it in the table 'variables'", quote_text(text)));
  }
  return variable->second;
}

}  // namespace chainkeeper::ids
