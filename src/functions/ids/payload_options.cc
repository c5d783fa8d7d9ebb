#include "payload_options.h"

#include <algorithm>
#include <memory>
#include <utility>

#include <fmt/format.h>

#include "condition_options.h"
#include "rule_conditions.h"
#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

// Bounds the recursion of the matcher, and fits the chain and stage indexes of a partial match.
constexpr std::size_t kMaxCheckCount = 255;

// "B" (rawbytes) and "O" (no match limit) change nothing. The others select a buffer.
constexpr std::string_view kIgnoredPcreFlags = "BOUIPQHDMCSYVWZ";

struct PcreValue {
  std::string_view pattern;
  std::string_view flags;
  bool is_negated = false;
};

// Removes a list such as ", flow:name, pkt:name", which names the captures for Suricata's logs.
std::string_view remove_capture_names(std::string_view text) {
  for (auto comma = text.find(','); comma != std::string_view::npos;
       comma = text.find(',', comma + 1)) {
    const std::string_view rest = trim_spaces(text.substr(comma + 1));
    if (!rest.starts_with("flow:") && !rest.starts_with("pkt:") && !rest.starts_with("alert:")) {
      continue;
    }
    const std::string_view head = trim_spaces(text.substr(0, comma));
    const auto last = std::find_if(head.rbegin(), head.rend(), [](char character) {
      return to_lower(character) == to_upper(character);
    });
    if (head.rend() - last > 1 && *last == '/') return head;
  }
  return text;
}

PcreValue split_pcre_value(std::string_view value) {
  const bool is_negated = consume_prefix(value, "!");
  const std::string_view text =
      remove_capture_names(trim_spaces(value.starts_with('"') ? remove_quotes(value) : value));
  const std::size_t end = text.rfind('/');
  if (!text.starts_with('/') || end == 0) throw_unexpected("\"/pattern/flags\"", value);
  return {text.substr(1, end - 1), text.substr(end + 1), is_negated};
}

}  // namespace

std::string_view get_pcre_flags(std::string_view value) { return split_pcre_value(value).flags; }

void check_size_tests(std::string_view keyword, const std::vector<NumberTest>& tests,
                      const MatchPlan& plan) {
  const Position min_size = plan.get_min_size();
  const auto is_possible = [&](Position size) {
    return size >= min_size && passes_tests(tests, size);
  };
  // The smallest size that passes is `min_size`, or is at a bound of some test.
  if (is_possible(min_size) || std::ranges::any_of(tests, [&](const NumberTest& test) {
        return is_possible(test.value) || is_possible(test.value + 1) ||
               is_possible(test.upper_bound);
      })) {
    return;
  }
  throw UnsupportedRule(
      keyword, fmt::format("the rule can never match: its contents need {} bytes", min_size));
}

const std::map<std::string_view, PayloadOptions::Keyword>& PayloadOptions::get_keywords() {
  const auto make_modifier = [](Method parse) { return Keyword{parse, true}; };
  const auto make_flag_modifier = [](Method parse) { return Keyword{parse, true, false}; };
  static const std::map<std::string_view, Keyword> keywords{
      {"content", {&PayloadOptions::add_content}},
      {"pcre", {&PayloadOptions::add_pcre}},
      {"isdataat", {&PayloadOptions::add_isdataat}},
      {"byte_test", {&PayloadOptions::add_number_check<parse_byte_test>}},
      {"byte_jump", {&PayloadOptions::add_number_check<parse_byte_jump>}},
      {"byte_extract", {&PayloadOptions::add_number_check<parse_byte_extract>}},
      {"byte_math", {&PayloadOptions::add_number_check<parse_byte_math>}},
      {"base64_decode", {&PayloadOptions::add_base64_decode}},
      {"base64_data", {.parse = &PayloadOptions::select_base64_data, .allows_value = false}},
      {"bsize", {&PayloadOptions::add_size_test}},
      {"absent", {&PayloadOptions::set_absence}},
      {"offset", make_modifier(&PayloadOptions::set_offset)},
      {"depth", make_modifier(&PayloadOptions::set_depth)},
      {"distance", make_modifier(&PayloadOptions::set_distance)},
      {"within", make_modifier(&PayloadOptions::set_within)},
      {"fast_pattern", make_modifier(&PayloadOptions::set_fast_pattern)},
      {"nocase", make_flag_modifier(&PayloadOptions::set_nocase)},
      {"startswith", make_flag_modifier(&PayloadOptions::set_startswith)},
      {"endswith", make_flag_modifier(&PayloadOptions::set_endswith)},
      {"rawbytes", {.allows_value = false}},
      {"prefilter", {.allows_value = false}},
  };
  return keywords;
}

bool PayloadOptions::has_keyword(std::string_view keyword) {
  return get_keywords().contains(keyword) || TransformList::has_keyword(keyword);
}

bool PayloadOptions::is_content_modifier(std::string_view keyword) {
  const auto entry = get_keywords().find(keyword);
  return entry != get_keywords().end() && entry->second.modifies_content;
}

void PayloadOptions::add_option(std::string_view keyword, std::string_view value) {
  const auto entry = get_keywords().find(keyword);
  const bool is_transform = entry == get_keywords().end();
  if (is_transform || keyword == "bsize" || keyword == "absent") buffer_keyword_ = keyword;
  if (is_transform) {
    finish_part();
    return part_.transforms.add_transform(keyword, value, *variables_);
  }
  if (!entry->second.allows_value && !value.empty()) throw_unexpected("no value", value);
  if (entry->second.parse != nullptr) (this->*entry->second.parse)(value);
}

void PayloadOptions::move_last_content(PayloadOptions& destination) {
  const auto check = checks_.begin() + (&get_content_check() - checks_.data());
  if (&destination == this) return;
  destination.add_check(std::move(*check));
  destination.is_content_positioned_ = is_content_positioned_;
  checks_.erase(check);
}

BufferPattern PayloadOptions::take_pattern() {
  finish_part();
  // Transforms that no check follows apply to the checks before them.
  if (!part_.transforms.is_empty() && !pattern_.parts.empty()) {
    TransformList& transforms = pattern_.parts.back().transforms;
    if (!transforms.is_empty()) throw RuleSyntaxError("no keyword follows the last transform");
    transforms = std::move(part_.transforms);
  }
  if (pattern_.absence == BufferPattern::Absence::kRequired && !pattern_.parts.empty()) {
    throw UnsupportedRule("absent", "the rule can never match: it also tests that buffer");
  }
  return std::move(pattern_);
}

MatchPlan PayloadOptions::take_payload_plan() {
  if (buffer_keyword_) {
    throw UnsupportedRule(*buffer_keyword_, "supported only after the keyword of a buffer");
  }
  finish_part();
  if (pattern_.parts.empty()) return {};
  if (pattern_.parts.front().plan.imports_variables) {
    throw UnsupportedRule("byte_extract", "the payload cannot use a variable of another buffer");
  }
  return std::move(pattern_.parts.front().plan);
}

void PayloadOptions::add_content(std::string_view value) {
  const bool is_negated = consume_prefix(value, "!");
  Content content{.literal = {decode_string(value, /*allows_hex=*/true)}};
  if (content.literal.bytes.empty()) throw_unexpected("at least one byte", value);
  add_check({.condition = std::move(content), .is_negated = is_negated});
  is_content_positioned_ = false;
}

void PayloadOptions::add_pcre(std::string_view value) {
  const PcreValue pcre = split_pcre_value(value);
  std::string flags(pcre.flags);
  std::erase_if(flags, [](char flag) { return std::ranges::count(kIgnoredPcreFlags, flag) > 0; });
  const bool is_relative = std::erase(flags, 'R') > 0;
  add_check({.condition = Regex(pcre.pattern, flags),
             .is_relative = is_relative,
             .is_negated = pcre.is_negated});
}

void PayloadOptions::add_isdataat(std::string_view value) {
  const bool is_negated = consume_prefix(value, "!");
  std::vector<std::string_view> items = split_items(value, ",");
  const bool is_relative = std::erase(items, "relative") > 0;
  std::erase(items, "rawbytes");
  if (items.empty()) throw_unexpected("an offset", value);
  if (items.size() > 1) throw_unsupported_argument("isdataat", items[1]);
  const Operand offset = variables_->parse_operand(items[0], 0);
  // Suricata reads "isdataat:!1,relative" as `endswith`, which differs after a negated content.
  if (is_negated && is_relative && offset.constant == 1 && !checks_.empty() &&
      checks_.back().is_negated && checks_.back().get_if<Content>() != nullptr) {
    return set_endswith({});
  }
  add_check({DataAt{.is_byte_count = is_relative}, offset, is_relative, is_negated});
}

template <PayloadCheck (*parse)(std::string_view, VariableList&)>
void PayloadOptions::add_number_check(std::string_view value) {
  add_check(parse(value, *variables_));
}

void PayloadOptions::add_base64_decode(std::string_view value) {
  Base64Decode decode;
  PayloadCheck check;
  for (std::string_view item : split_items(value, ",")) {
    if (item == "relative") {
      check.is_relative = true;
    } else if (consume_prefix(item, "offset")) {
      check.offset.constant = parse_integer(item, 0, kMaxOffset);
    } else if (!consume_prefix(item, "bytes")) {
      throw_unsupported_argument("base64_decode", item);
    } else if (const Position count = parse_integer(item, 0, kMaxOffset); count > 0) {
      decode.max_byte_count = count;
    }
  }
  check.condition = decode;
  add_check(std::move(check));
}

void PayloadOptions::select_base64_data(std::string_view /*value*/) {
  if (!encoded_checks_.empty()) throw UnsupportedRule("base64_data", "may occur only once");
  if (checks_.empty() || checks_.back().get_if<Base64Decode>() == nullptr) {
    throw RuleSyntaxError("expected directly after 'base64_decode'");
  }
  encoded_checks_ = std::exchange(checks_, {});
}

void PayloadOptions::add_size_test(std::string_view value) {
  if (!encoded_checks_.empty()) throw UnsupportedRule("bsize", "not supported after base64_data");
  part_.size_tests.push_back(parse_number_test(value));
}

void PayloadOptions::set_absence(std::string_view value) {
  if (!value.empty() && value != "or_else") throw_unsupported_argument("absent", value);
  pattern_.absence =
      value.empty() ? BufferPattern::Absence::kRequired : BufferPattern::Absence::kAlsoMatches;
}

void PayloadOptions::set_nocase(std::string_view /*value*/) {
  Literal& literal = get_content().literal;
  literal = {to_lowercase(literal.bytes), true};
}

void PayloadOptions::set_offset(std::string_view value) {
  position_content("offset", false).offset = variables_->parse_operand(value, 0);
}

void PayloadOptions::set_depth(std::string_view value) {
  limit_content("depth", false, variables_->parse_operand(value, 0));
}

void PayloadOptions::set_distance(std::string_view value) {
  position_content("distance", true).offset = variables_->parse_operand(value);
}

void PayloadOptions::set_within(std::string_view value) {
  limit_content("within", true, variables_->parse_operand(value, 0));
}

void PayloadOptions::set_startswith(std::string_view /*value*/) {
  limit_content("startswith", false,
                {static_cast<std::int64_t>(get_content().literal.bytes.size())});
}

void PayloadOptions::set_endswith(std::string_view /*value*/) {
  get_content().must_end_buffer = true;
}

void PayloadOptions::set_fast_pattern(std::string_view /*value*/) {
  get_content().is_fast_pattern = true;
}

void PayloadOptions::add_check(PayloadCheck check) {
  if (checks_.size() == kMaxCheckCount) {
    throw UnsupportedRule("content", fmt::format("more than {} payload keywords", kMaxCheckCount));
  }
  checks_.push_back(std::move(check));
}

void PayloadOptions::finish_part() {
  if (std::ranges::any_of(checks_, &PayloadCheck::get_if<Base64Decode>)) {
    throw UnsupportedRule("base64_decode", "the rule can never match without base64_data");
  }
  if (!encoded_checks_.empty()) {
    std::get<Base64Decode>(encoded_checks_.back().condition).plan =
        std::make_shared<MatchPlan>(make_match_plan(std::move(checks_)));
    checks_ = std::exchange(encoded_checks_, {});
  }
  if (checks_.empty() && part_.size_tests.empty()) return;
  part_.plan = make_match_plan(std::exchange(checks_, {}));
  check_size_tests("bsize", part_.size_tests, part_.plan);
  pattern_.parts.push_back(std::exchange(part_, {}));
}

PayloadCheck& PayloadOptions::get_content_check() {
  const auto check = std::find_if(checks_.rbegin(), checks_.rend(), [](const PayloadCheck& item) {
    return item.get_if<Content>() != nullptr;
  });
  if (check == checks_.rend()) throw RuleSyntaxError("expected an earlier 'content'");
  return *check;
}

Content& PayloadOptions::get_content() { return std::get<Content>(get_content_check().condition); }

PayloadCheck& PayloadOptions::position_content(std::string_view keyword, bool is_relative) {
  PayloadCheck& check = get_content_check();
  if (is_content_positioned_ && check.is_relative != is_relative) {
    throw UnsupportedRule(keyword, "a content has both an absolute and a relative position");
  }
  is_content_positioned_ = true;
  check.is_relative = is_relative;
  return check;
}

void PayloadOptions::limit_content(std::string_view keyword, bool is_relative, Operand depth) {
  auto& content = std::get<Content>(position_content(keyword, is_relative).condition);
  if (!depth.variable_index && std::cmp_less(depth.constant, content.literal.bytes.size())) {
    throw UnsupportedRule(keyword, fmt::format("{} is less than the {} bytes of the content",
                                               depth.constant, content.literal.bytes.size()));
  }
  content.depth = depth;
}

}  // namespace chainkeeper::ids
