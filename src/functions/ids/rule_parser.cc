#include "rule_parser.h"

#include <functional>
#include <limits>
#include <map>
#include <string>
#include <unordered_map>
#include <utility>

#include <fmt/format.h>
#include <xxhash.h>

#include "application/section_options.h"
#include "classification.h"
#include "condition_options.h"
#include "payload_options.h"
#include "rule_requirements.h"
#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

// A rule whose options are being read.
struct Draft {
  Rule rule;
  SectionOptions sections;
  std::optional<std::uint32_t> priority;
};

struct Keyword {
  std::function<void(std::string_view value, Draft&)> parse;
  bool allows_value = true;
};

Keyword make_condition_keyword(void (*parse)(std::string_view, Rule&)) {
  return {[parse](auto value, Draft& draft) { parse(value, draft.rule); }};
}

Keyword make_identifier_keyword(std::uint32_t Signature::*member, std::uint32_t minimum) {
  return {[member, minimum](auto value, Draft& draft) {
    draft.rule.signature.*member =
        parse_integer(value, minimum, std::numeric_limits<std::uint32_t>::max());
  }};
}

Keyword make_flag_keyword(void (*apply)(Draft&)) {
  return {[apply](auto /*value*/, Draft& draft) { apply(draft); }, false};
}

void parse_message(std::string_view value, Rule& rule) {
  rule.signature.message = decode_string(value, /*allows_hex=*/false);
}

void parse_class_type(std::string_view value, Rule& rule) {
  const Classification classification = get_classification(value);
  rule.signature.category = classification.category;
  rule.signature.severity = classification.severity;
}

void parse_target(std::string_view value, Draft& draft) {
  if (value != "src_ip" && value != "dest_ip") throw_unexpected("src_ip or dest_ip", value);
  draft.rule.signature.is_target_source = value == "src_ip";
}

const std::map<std::string_view, Keyword>& get_keywords() {
  const auto ignore = [](std::string_view /*value*/, Draft& /*draft*/) {};
  static const std::map<std::string_view, Keyword> keywords{
      {"msg", make_condition_keyword(parse_message)},
      {"classtype", make_condition_keyword(parse_class_type)},
      {"noalert", make_flag_keyword([](Draft& draft) { draft.rule.is_silent = true; })},
      {"sid", make_identifier_keyword(&Signature::id, 1)},
      {"gid", make_identifier_keyword(&Signature::generator_id, 0)},
      {"rev", make_identifier_keyword(&Signature::revision, 0)},
      {"priority",
       {[](auto value, Draft& draft) { draft.priority = parse_integer(value, 1, 255); }}},
      {"requires", {[](auto value, Draft& /*draft*/) { check_requirements(value); }}},
      {"reference", {ignore}},
      {"metadata",
       {[](auto value, Draft& draft) { draft.rule.signature.metadata.append(value) += ','; }}},
      {"target", {parse_target}},
  };
  return keywords;
}

Action parse_action(std::string_view text, Rule& rule) {
  rule.rejects_source = text == "reject" || text == "rejectsrc" || text == "rejectboth";
  rule.rejects_destination = text == "rejectdst" || text == "rejectboth";
  if (text == "alert") return Action::kAlert;
  if (text == "drop" || rule.rejects_source || rule.rejects_destination) return Action::kDrop;
  if (text == "pass") return Action::kPass;
  if (text == "log" || text == "sdrop" || text == "config") {
    throw UnsupportedRule(text, "the action is not supported");
  }
  throw_unexpected("the action alert, drop, reject or pass", text);
}

void parse_protocol(std::string_view text, Rule& rule) {
  if (text == "tcp" || text == "tcp-pkt" || text == "tcp-stream") {
    rule.protocol = RuleProtocol::kTcp;
  } else if (text == "udp") {
    rule.protocol = RuleProtocol::kUdp;
  } else if (text == "icmp") {
    rule.protocol = RuleProtocol::kIcmp;
  } else if (text != "ip" && !parse_network_protocol(text, rule) &&
             !parse_application(text, rule)) {
    throw UnsupportedRule(text, "the protocol is not supported");
  }
  rule.sees_only_packets = text == "tcp-pkt";
  rule.sees_only_stream = text == "tcp-stream";
}

// Returns null if the keyword is not supported. A rule set repeats a few dozen keywords, each of
// which would else be searched in seven lists.
const Keyword* find_keyword(const std::string& name) {
  thread_local std::unordered_map<std::string, Keyword> known_keywords;
  if (const auto known = known_keywords.find(name); known != known_keywords.end())
    return &known->second;
  Keyword keyword;
  if (SectionOptions::has_keyword(name)) {
    keyword.parse = [name](auto value, Draft& draft) { draft.sections.add_option(name, value); };
  } else if (const ConditionParser parse = find_condition_parser(name)) {
    keyword = make_condition_keyword(parse);
  } else if (get_keywords().contains(name)) {
    keyword = get_keywords().at(name);
  } else {
    return nullptr;
  }
  return &known_keywords.emplace(name, std::move(keyword)).first->second;
}

void parse_option(const RuleOption& option, Draft& draft) {
  try {
    const Keyword& keyword = *find_keyword(option.keyword);
    if (!keyword.allows_value && !option.value.empty()) throw_unexpected("no value", option.value);
    keyword.parse(option.value, draft);
  } catch (const RuleSyntaxError& error) {
    throw RuleSyntaxError(fmt::format("{}: {}", option.keyword, error.what()));
  }
}

Rule finish_rule(Draft& draft) {
  Rule& rule = draft.rule;
  if (rule.signature.id == 0) throw RuleSyntaxError("the rule has no 'sid'");
  if (rule.sees_only_stream && rule.sees_only_packets) {
    throw UnsupportedRule("flow", "the rule needs both the stream and single packets");
  }
  if (draft.priority) rule.signature.severity = *draft.priority;
  draft.sections.finish_rule(rule);
  check_size_tests("dsize", rule.payload_size_tests, rule.payload_plan);
  return std::move(rule);
}

void parse_endpoints(const std::vector<std::string_view>& header, EndpointParser& endpoints,
                     Rule& rule) {
  rule.source = endpoints.parse_endpoint(header[2], header[3]);
  rule.is_bidirectional = header[4] == "<>";
  rule.destination = endpoints.parse_endpoint(header[5], header[6]);
  check_address_families(rule.source, rule.destination);
  if (rule.protocol == RuleProtocol::kIcmp &&
      !(rule.source.ports->contains(0) && rule.destination.ports->contains(0))) {
    throw UnsupportedRule("icmp", "the rule can never match: the protocol has no ports");
  }
}

}  // namespace

Rule parse_rule(std::string_view text, EndpointParser& endpoints) {
  text = trim_spaces(remove_trailing_comment(text));
  const std::size_t open = text.find('(');
  if (open == std::string_view::npos) throw_unexpected("a rule with options in parentheses", text);
  if (!text.ends_with(')')) throw RuleSyntaxError("the rule does not end with ')'");
  const std::vector<std::string_view> header = split_items(text.substr(0, open), " \t");
  if (header.size() != 7 || (header[4] != "->" && header[4] != "<>" && header[4] != "=>")) {
    throw_unexpected("'action protocol addresses ports -> addresses ports'", text.substr(0, open));
  }
  const std::vector<RuleOption> options =
      split_options(text.substr(open + 1, text.size() - open - 2));

  Draft draft;
  draft.rule.action = parse_action(to_lowercase(header[0]), draft.rule);
  // An unsupported keyword may change the meaning of the others, so they are not parsed.
  for (const RuleOption& option : options) {
    if (find_keyword(option.keyword) == nullptr) {
      throw UnsupportedRule(option.keyword, "the keyword is not supported");
    }
  }
  parse_protocol(to_lowercase(header[1]), draft.rule);
  parse_endpoints(header, endpoints, draft.rule);
  draft.rule.text_hash = XXH3_64bits(text.data(), text.size());
  for (const RuleOption& option : options) parse_option(option, draft);
  Rule rule = finish_rule(draft);
  // Its buffers are those of a request and its response, but a rule is matched in one message.
  if (header[4] == "=>" && !rule.sections.empty()) {
    throw UnsupportedRule("=>", "a rule on both a request and its response is not supported");
  }
  classify_rule(rule, endpoints.has_negation(header[2]) || endpoints.has_negation(header[5]));
  return rule;
}

}  // namespace chainkeeper::ids
