#include "rule_parser.h"

#include <functional>
#include <limits>
#include <map>
#include <utility>

#include <fmt/format.h>
#include <xxhash.h>

#include "classification.h"
#include "condition_options.h"
#include "payload_options.h"
#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

// A rule whose options are being read.
struct Draft {
  Rule rule;
  PayloadOptions payload_options;
  std::vector<PayloadOptions> name_options;  // One for each of rule.name_sections.
  std::optional<std::uint32_t> priority;

  PayloadOptions& get_current_options() {
    return name_options.empty() ? payload_options : name_options.back();
  }

  NameSection& get_name_section(std::string_view keyword) {
    if (name_options.empty())
      throw UnsupportedRule(keyword, "supported only after dns.query or tls.sni");
    return rule.name_sections.back();
  }

  void select_buffer(std::string_view keyword, Buffer buffer, Application application) {
    if (rule.application != Application::kAny && rule.application != application) {
      throw UnsupportedRule(keyword, "the rule is for another protocol");
    }
    rule.buffer = buffer;
    rule.application = application;
    rule.name_sections.emplace_back();
    name_options.emplace_back();
  }
};

struct Keyword {
  std::function<void(std::string_view value, Draft&)> parse;
  bool allows_value = true;
};

Keyword make_payload_keyword(void (PayloadOptions::*method)(std::string_view),
                             bool allows_value = true) {
  return {[method](auto value, Draft& draft) { (draft.get_current_options().*method)(value); },
          allows_value};
}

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

void parse_payload_size(std::string_view value, Rule& rule) {
  rule.payload_size_tests.push_back(parse_number_test(value));
  rule.sees_only_packets = true;
}

const std::map<std::string_view, Keyword>& get_keywords() {
  const auto ignore = [](std::string_view /*value*/, Draft& /*draft*/) {};
  const auto select_query = [](Draft& draft) {
    draft.select_buffer("dns.query", Buffer::kDnsQuery, Application::kDns);
  };
  const auto select_server_name = [](Draft& draft) {
    draft.select_buffer("tls.sni", Buffer::kTlsServerName, Application::kTls);
  };
  static const std::map<std::string_view, Keyword> keywords{
      {"content", make_payload_keyword(&PayloadOptions::add_content)},
      {"pcre", make_payload_keyword(&PayloadOptions::add_pcre)},
      {"isdataat", make_payload_keyword(&PayloadOptions::add_isdataat)},
      {"byte_test", make_payload_keyword(&PayloadOptions::add_byte_test)},
      {"byte_jump", make_payload_keyword(&PayloadOptions::add_byte_jump)},
      {"byte_extract", make_payload_keyword(&PayloadOptions::add_byte_extract)},
      {"offset", make_payload_keyword(&PayloadOptions::set_offset)},
      {"depth", make_payload_keyword(&PayloadOptions::set_depth)},
      {"distance", make_payload_keyword(&PayloadOptions::set_distance)},
      {"within", make_payload_keyword(&PayloadOptions::set_within)},
      {"fast_pattern", make_payload_keyword(&PayloadOptions::set_fast_pattern)},
      {"nocase", make_payload_keyword(&PayloadOptions::set_nocase, false)},
      {"startswith", make_payload_keyword(&PayloadOptions::set_startswith, false)},
      {"endswith", make_payload_keyword(&PayloadOptions::set_endswith, false)},
      {"flow", make_condition_keyword(parse_flow)},
      {"flags", make_condition_keyword(parse_flags)},
      {"dsize", make_condition_keyword(parse_payload_size)},
      {"stream_size", make_condition_keyword(parse_stream_size)},
      {"flowbits", make_condition_keyword(parse_flowbits)},
      {"threshold", make_condition_keyword(parse_threshold)},
      {"detection_filter", make_condition_keyword(parse_detection_filter)},
      {"msg", make_condition_keyword(parse_message)},
      {"classtype", make_condition_keyword(parse_class_type)},
      {"itype", {[](auto value, Draft& draft) {
         draft.rule.icmp_type_tests.push_back(parse_number_test(value));
       }}},
      {"icode", {[](auto value, Draft& draft) {
         draft.rule.icmp_code_tests.push_back(parse_number_test(value));
       }}},
      {"noalert", make_flag_keyword([](Draft& draft) { draft.rule.is_silent = true; })},
      {"dns.query", make_flag_keyword(select_query)},
      {"dns_query", make_flag_keyword(select_query)},
      {"tls.sni", make_flag_keyword(select_server_name)},
      {"tls_sni", make_flag_keyword(select_server_name)},
      {"dotprefix", make_flag_keyword([](Draft& draft) {
         draft.get_name_section("dotprefix").has_dot_prefix = true;
       })},
      {"bsize", {[](auto value, Draft& draft) {
         draft.get_name_section("bsize").size_tests.push_back(parse_number_test(value));
       }}},
      {"sid", make_identifier_keyword(&Signature::id, 1)},
      {"gid", make_identifier_keyword(&Signature::generator_id, 0)},
      {"rev", make_identifier_keyword(&Signature::revision, 0)},
      {"priority",
       {[](auto value, Draft& draft) { draft.priority = parse_integer(value, 1, 255); }}},
      {"reference", {ignore}},
      {"metadata", {ignore}},
      {"target", {ignore}},
  };
  return keywords;
}

Action parse_action(std::string_view text) {
  if (text == "alert") return Action::kAlert;
  if (text == "drop") return Action::kDrop;
  if (text == "pass") return Action::kPass;
  if (text.starts_with("reject") || text == "log" || text == "sdrop" || text == "config") {
    throw UnsupportedRule(text, "the action is not supported");
  }
  throw_unexpected("the action alert, drop or pass", text);
}

void parse_protocol(std::string_view text, Rule& rule) {
  if (text == "tcp" || text == "tcp-pkt" || text == "tcp-stream" || text == "tls") {
    rule.protocol = RuleProtocol::kTcp;
  } else if (text == "udp") {
    rule.protocol = RuleProtocol::kUdp;
  } else if (text == "icmp") {
    rule.protocol = RuleProtocol::kIcmp;
  } else if (text != "ip" && text != "dns") {
    throw UnsupportedRule(text, "the protocol is not supported");
  }
  rule.sees_only_packets = text == "tcp-pkt";
  rule.sees_only_stream = text == "tcp-stream";
  if (text == "dns") rule.application = Application::kDns;
  if (text == "tls") rule.application = Application::kTls;
}

void parse_option(const RuleOption& option, Draft& draft) {
  const Keyword& keyword = get_keywords().at(option.keyword);
  try {
    if (!keyword.allows_value && !option.value.empty()) throw_unexpected("no value", option.value);
    keyword.parse(option.value, draft);
  } catch (const RuleSyntaxError& error) {
    throw RuleSyntaxError(fmt::format("{}: {}", option.keyword, error.what()));
  }
}

void check_match_span(const Rule& rule, Position match_span) {
  if (!rule.matches_streams()) return;
  for (const Chain& chain : rule.payload_plan.chains) {
    for (const Stage& stage : chain.stages) {
      const Position byte_count = stage.retained_lookbehind + stage.span;
      if (byte_count <= match_span) continue;
      throw UnsupportedRule(
          "content", fmt::format("a match needs {} stream bytes, and match_span is {}", byte_count,
                                 match_span));
    }
  }
}

Rule finish_rule(Draft draft, Position match_span) {
  Rule& rule = draft.rule;
  if (rule.signature.id == 0) throw RuleSyntaxError("the rule has no 'sid'");
  if (rule.sees_only_stream && rule.sees_only_packets) {
    throw UnsupportedRule("flow", "the rule needs both the stream and single packets");
  }
  if (draft.priority) rule.signature.severity = *draft.priority;
  rule.payload_plan = make_match_plan(draft.payload_options.take_checks());
  for (std::size_t index = 0; index < rule.name_sections.size(); ++index) {
    rule.name_sections[index].plan = make_match_plan(draft.name_options[index].take_checks());
  }
  check_match_span(rule, match_span);
  return std::move(rule);
}

}  // namespace

Rule parse_rule(std::string_view text, EndpointParser& endpoints, Position match_span) {
  text = trim_spaces(text);
  const std::size_t open = text.find('(');
  if (open == std::string_view::npos) throw_unexpected("a rule with options in parentheses", text);
  if (!text.ends_with(')')) throw RuleSyntaxError("the rule does not end with ')'");
  const std::vector<std::string_view> header = split_items(text.substr(0, open), " \t");
  if (header.size() != 7 || (header[4] != "->" && header[4] != "<>")) {
    throw_unexpected("'action protocol addresses ports -> addresses ports'", text.substr(0, open));
  }
  const std::vector<RuleOption> options =
      split_options(text.substr(open + 1, text.size() - open - 2));

  Draft draft;
  draft.rule.action = parse_action(header[0]);
  // An unsupported keyword may change the meaning of the others, so they are not parsed.
  for (const RuleOption& option : options) {
    if (!get_keywords().contains(option.keyword)) {
      throw UnsupportedRule(option.keyword, "the keyword is not supported");
    }
  }
  parse_protocol(header[1], draft.rule);
  draft.rule.source = endpoints.parse_endpoint(header[2], header[3]);
  draft.rule.is_bidirectional = header[4] == "<>";
  draft.rule.destination = endpoints.parse_endpoint(header[5], header[6]);
  draft.rule.text_hash = XXH3_64bits(text.data(), text.size());
  for (const RuleOption& option : options) parse_option(option, draft);
  return finish_rule(std::move(draft), match_span);
}

}  // namespace chainkeeper::ids
