#include "condition_options.h"

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <fmt/format.h>

#include "chainkeeper/packet.h"
#include "payload_options.h"
#include "rule_syntax.h"
#include "state_options.h"

namespace chainkeeper::ids {
namespace {

std::int64_t parse_number_with_unit(std::string_view text) {
  const std::string number = to_lowercase(trim_spaces(text));
  using Unit = std::pair<std::string_view, std::int64_t>;
  for (const auto& [unit, factor] : {Unit{"kb", 1 << 10}, {"mb", 1 << 20}, {"gb", 1 << 30}}) {
    if (!number.ends_with(unit)) continue;
    return factor * parse_integer(number.substr(0, number.size() - 2), 0, UINT32_MAX / factor);
  }
  return parse_integer(text, 0, UINT32_MAX);
}

// The letter at index i of `alphabet` names bit i.
std::uint8_t parse_flag_letters(std::string_view letters, std::string_view alphabet) {
  std::uint8_t flags = 0;
  for (const char letter : letters) {
    if (letter == '0') continue;
    // "1" and "2" are the old names of CWR and ECE.
    const char name = letter == '1' ? 'C' : (letter == '2' ? 'E' : to_upper(letter));
    const std::size_t bit = alphabet.find(name);
    if (bit == std::string_view::npos)
      throw_unexpected(fmt::format("flags from {}", alphabet), letters);
    flags |= 1U << bit;
  }
  return flags;
}

FlagsTest parse_flags_test(std::string_view value, std::string_view alphabet) {
  const std::vector<std::string_view> items = split_items(value, ",");
  if (items.empty() || items.size() > 2)
    throw_unexpected("'flags' or 'flags,ignored_flags'", value);
  FlagsTest test;
  std::string letters(items[0]);
  if (std::erase(letters, '+') > 0) test.mode = FlagsTest::Mode::kAll;
  if (std::erase(letters, '*') > 0) test.mode = FlagsTest::Mode::kAny;
  if (std::erase(letters, '!') > 0) test.mode = FlagsTest::Mode::kNotAll;
  test.flags = parse_flag_letters(trim_spaces(letters), alphabet);
  // "0" means that no flag is set, and "!0" that some flag is, whatever the mask.
  if (test.flags == 0) {
    return test.mode == FlagsTest::Mode::kNotAll ? FlagsTest{FlagsTest::Mode::kAny, UINT8_MAX}
                                                 : FlagsTest{};
  }
  if (items.size() == 2) test.ignored_flags = parse_flag_letters(items[1], alphabet);
  return test;
}

void parse_tcp_flags(std::string_view value, Rule& rule) {
  rule.flags_tests.push_back(parse_flags_test(value, "FSRPAUEC"));
  rule.sees_only_packets = true;
}

void parse_fragment_flags(std::string_view value, Rule& rule) {
  rule.fragment_flags_tests.push_back(parse_flags_test(value, "MDR"));
  rule.sees_only_packets = rule.sees_fragments = true;
}

template <std::vector<NumberTest> Rule::*kTests>
void parse_packet_number(std::string_view value, Rule& rule) {
  (rule.*kTests).push_back(parse_number_test(value));
  rule.sees_only_packets = true;
}

void add_header_test(HeaderField field, const NumberTest& test, Rule& rule) {
  rule.header_tests.push_back({field, test});
  rule.sees_only_packets = true;
  rule.sees_fragments |= field == HeaderField::kFragmentOffset;
}

template <HeaderField kField>
void parse_header_field(std::string_view value, Rule& rule) {
  if (value.starts_with('"')) value = trim_spaces(remove_quotes(value));
  add_header_test(kField, parse_number_test(value), rule);
}

void parse_type_of_service(std::string_view value, Rule& rule) {
  std::string text = to_lowercase(value);
  if (const std::size_t index = text.find('x'); index < text.find('0')) text.insert(index, "0");
  add_header_test(HeaderField::kTypeOfService, parse_number_test(text), rule);
}

// The names are fixed, because /etc/protocols may differ among the hosts of a cluster.
void parse_ip_protocol(std::string_view value, Rule& rule) {
  static const std::map<std::string, int> numbers{
      {"icmp", 1},  {"igmp", 2},       {"ggp", 3},    {"ipencap", 4}, {"tcp", 6},      {"egp", 8},
      {"igp", 9},   {"udp", 17},       {"dccp", 33},  {"ipv6", 41},   {"rsvp", 46},    {"gre", 47},
      {"esp", 50},  {"ipv6-icmp", 58}, {"ah", 51},    {"eigrp", 88},  {"ospf", 89},    {"ipip", 94},
      {"pim", 103}, {"vrrp", 112},     {"l2tp", 115}, {"sctp", 132},  {"udplite", 136}};
  const std::size_t length = std::min(value.find_first_not_of("<>! "), value.size());
  std::string text(value);
  if (const auto found = numbers.find(to_lowercase(value.substr(length))); found != numbers.end()) {
    text = fmt::format("{}{}", value.substr(0, length), found->second);
  }
  add_header_test(HeaderField::kProtocol, parse_number_test(text), rule);
}

void parse_ip_option(std::string_view value, Rule& rule) {
  static const std::map<std::string, int> types{{"eol", 0},    {"nop", 1},     {"rr", 7},
                                                {"ts", 68},    {"sec", 130},   {"lsrr", 131},
                                                {"esec", 133}, {"satid", 136}, {"ssrr", 137}};
  const std::string name = to_lowercase(value);
  if (name != "any" && !types.contains(name)) throw_unexpected("the name of an IP option", value);
  add_header_test(HeaderField::kIpOption,
                  name == "any" ? NumberTest{Comparison::kGreaterOrEqual, 0}
                                : NumberTest{Comparison::kEqual, types.at(name)},
                  rule);
}

void parse_same_ip(std::string_view value, Rule& rule) {
  if (!value.empty()) throw_unexpected("no value", value);
  add_header_test(HeaderField::kHasEqualAddresses, {.value = 1}, rule);
}

void parse_flow(std::string_view value, Rule& rule) {
  const auto set_once = [&](std::optional<bool>& option, bool setting) {
    if (option == !setting) throw_unexpected("arguments that do not contradict each other", value);
    option = setting;
  };
  if (value.empty()) throw_unexpected("at least one argument", value);
  const std::string arguments = to_lowercase(value);
  for (const std::string_view item : split_items(arguments, ",")) {
    const bool is_to_server = item == "to_server" || item == "from_client";
    if (is_to_server || item == "to_client" || item == "from_server") {
      set_once(rule.is_to_server, is_to_server);
      continue;
    }
    rule.has_flow_state_option = true;
    if (item == "established" || item == "not_established") {
      set_once(rule.is_established, item == "established");
    } else if (item == "only_stream") {
      rule.sees_only_stream = true;
    } else if (item == "no_stream") {
      rule.sees_only_packets = true;
    } else if (item == "only_frag" || item == "no_frag") {
      rule.header_tests.push_back({HeaderField::kIsReassembled, {.value = item == "only_frag"}});
    } else if (item != "stateless") {
      throw UnsupportedRule("flow",
                            fmt::format("the argument {} is not supported", quote_text(item)));
    }
  }
}

void parse_stream_size(std::string_view value, Rule& rule) {
  const std::vector<std::string_view> items = split_items(value, ",");
  if (items.size() != 3) throw_unexpected("'stream,operator,size'", value);
  rule.stream_size_tests.push_back(
      {parse_choice<StreamSizeTest::Streams>(items[0], {"client", "server", "both", "either"}),
       {parse_comparison(items[1]), parse_number_with_unit(items[2])}});
}

// `tag` selects further packets for a packet log. There is none, so it changes no result.
void parse_tag(std::string_view value, Rule& /*rule*/) {
  parse_choice<int>(trim_spaces(value.substr(0, value.find(','))), {"session", "host"});
}

bool has_packet_tests(const Rule& rule) {
  return rule.has_flow_state_option || !rule.payload_size_tests.empty() ||
         !rule.icmp_type_tests.empty() || !rule.icmp_code_tests.empty() ||
         !rule.flags_tests.empty() || !rule.fragment_flags_tests.empty() ||
         std::ranges::any_of(rule.header_tests, &HeaderTest::is_option) ||
         !rule.stream_size_tests.empty();
}

}  // namespace

NumberTest parse_number_test(std::string_view value) {
  for (const std::string_view separator : {"<>", "-"}) {
    const std::size_t index = value.find(separator);
    if (index == std::string_view::npos || index == 0) continue;
    const NumberTest range{Comparison::kGreater, parse_number_with_unit(value.substr(0, index)),
                           parse_number_with_unit(value.substr(index + separator.size()))};
    if (range.upper_bound <= range.value + 1) {
      throw_unexpected("a range with a value between its exclusive bounds", value);
    }
    return range;
  }
  const std::size_t length = std::min(value.find_first_not_of("<>=!"), value.size());
  const std::string_view operation = value.substr(0, length);
  return {parse_comparison(operation.empty() ? "=" : (operation == "!" ? "!=" : operation)),
          parse_number_with_unit(value.substr(length))};
}

bool parse_network_protocol(std::string_view text, Rule& rule) {
  using enum HeaderField;
  static const std::map<std::string_view, std::pair<HeaderField, int>> fields{
      {"ip4", {kIpVersion, 4}},  {"ipv4", {kIpVersion, 4}},      {"ip6", {kIpVersion, 6}},
      {"ipv6", {kIpVersion, 6}}, {"icmpv4", {kProtocol, kIcmp}}, {"icmpv6", {kProtocol, kIcmpV6}},
      {"sctp", {kProtocol, 132}}};
  const auto found = fields.find(text);
  if (found == fields.end()) return text == "pkthdr";
  const auto [field, value] = found->second;
  rule.header_tests.push_back({field, {.value = value}, /*is_option=*/false});
  return true;
}

ConditionParser find_condition_parser(std::string_view keyword) {
  using enum HeaderField;
  static const std::map<std::string_view, ConditionParser> parsers{
      {"ack", parse_header_field<kTcpAcknowledgement>},
      {"detection_filter", parse_detection_filter},
      {"dsize", parse_packet_number<&Rule::payload_size_tests>},
      {"flags", parse_tcp_flags},
      {"flow", parse_flow},
      {"flowbits", parse_flowbits},
      {"flowint", parse_flowint},
      {"fragbits", parse_fragment_flags},
      {"fragoffset", parse_header_field<kFragmentOffset>},
      {"hostbits", parse_hostbits},
      {"icmp_id", parse_header_field<kIcmpId>},
      {"icmp_seq", parse_header_field<kIcmpSequence>},
      {"icode", parse_packet_number<&Rule::icmp_code_tests>},
      {"id", parse_header_field<kIpId>},
      {"ip_proto", parse_ip_protocol},
      {"ipopts", parse_ip_option},
      {"itype", parse_packet_number<&Rule::icmp_type_tests>},
      {"sameip", parse_same_ip},
      {"seq", parse_header_field<kTcpSequence>},
      {"stream_size", parse_stream_size},
      {"tag", parse_tag},
      {"tcp.ack", parse_header_field<kTcpAcknowledgement>},
      {"tcp.flags", parse_tcp_flags},
      {"tcp.mss", parse_header_field<kTcpMaxSegmentSize>},
      {"tcp.seq", parse_header_field<kTcpSequence>},
      {"tcp.window", parse_header_field<kTcpWindow>},
      {"threshold", parse_threshold},
      {"tos", parse_type_of_service},
      {"ttl", parse_header_field<kTimeToLive>},
      {"window", parse_header_field<kTcpWindow>},
      {"xbits", parse_xbits},
  };
  const auto found = parsers.find(keyword);
  return found == parsers.end() ? nullptr : found->second;
}

// Follows "Rule Types and Categorization" in Suricata's user guide.
void classify_rule(Rule& rule, bool has_negated_address) {
  // Shared state answers only after the flow's later packets have been matched.
  if (rule.action == Action::kPass && rule.has_shared_condition()) {
    throw UnsupportedRule("pass", "the action cannot depend on a count of matches or on xbits");
  }
  if (rule.tests_host_bits() && rule.changes_flow_variables()) {
    throw UnsupportedRule("xbits", "a rule that tests xbits cannot change flowbits or a flowint");
  }
  const bool needs_ports = !rule.source.ports->contains(0) || !rule.destination.ports->contains(0);
  if (needs_ports && std::ranges::any_of(rule.header_tests, [](const HeaderTest& test) {
        return !test.is_option && test.field == HeaderField::kProtocol;
      })) {
    throw UnsupportedRule("ports", "the rule can never match: only TCP and UDP ports are read");
  }
  const auto is_set = [](const Flowbit& bit) { return bit.operation == BitOperation::kSet; };
  const bool has_no_tests =
      rule.payload_plan.chains.empty() && !has_packet_tests(rule) && !rule.tests_flow_variables();
  const bool has_application = rule.applications != kAllApplications || !rule.sections.empty();
  const bool only_sets_flowbits =
      rule.flow_integers.empty() && std::ranges::all_of(rule.flowbits, is_set);
  if (has_application) {
    rule.acts_on_flow = has_no_tests && !rule.tests_host_bits();
    rule.is_detection_only &= rule.acts_on_flow && only_sets_flowbits;
  } else {
    rule.acts_on_flow = has_no_tests && !rule.is_to_server && only_sets_flowbits;
    rule.is_address_only = rule.acts_on_flow && !has_negated_address;
  }
}

}  // namespace chainkeeper::ids
