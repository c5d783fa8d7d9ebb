#include "payload_options.h"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include <fmt/format.h>

#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

constexpr std::int64_t kMaxOffset = std::numeric_limits<std::int32_t>::max();
constexpr std::int64_t kMaxTextNumberBytes = 20;

// Bounds the recursion of the matcher, and fits the chain and stage indexes of a partial match.
constexpr std::size_t kMaxCheckCount = 255;

// The arguments that byte_test, byte_jump and byte_extract have in common.
struct NumberArguments {
  std::vector<std::string_view> positional;
  NumberField field;
  bool is_relative = false;
  bool is_from_beginning = false;
  std::int64_t post_offset = 0;
};

void apply_number_modifier(std::string_view keyword, std::string_view item,
                           NumberArguments& arguments) {
  NumberField& field = arguments.field;
  const auto [name, value] = split_first_word(item);
  const bool is_jump = keyword == "byte_jump";
  if (item == "relative") {
    arguments.is_relative = true;
  } else if (item == "big" || item == "little") {
    field.is_little_endian = item == "little";
  } else if (item == "string") {
    if (field.text_base == 0) field.text_base = 10;
  } else if (item == "dec" || item == "hex" || item == "oct") {
    field.text_base = item == "dec" ? 10 : (item == "hex" ? 16 : 8);
  } else if (name == "bitmask") {
    field.bitmask = parse_integer(value, 1, std::numeric_limits<std::uint32_t>::max());
  } else if (name == "multiplier") {
    field.multiplier = parse_integer(value, 1, 65535);
  } else if (name == "align") {
    field.alignment = value.empty() ? 4 : parse_integer(value, 1, 8);
  } else if (is_jump && item == "from_beginning") {
    arguments.is_from_beginning = true;
  } else if (is_jump && name == "post_offset") {
    arguments.post_offset = parse_integer(value, -kMaxOffset, kMaxOffset);
  } else {
    throw UnsupportedRule(keyword,
                          fmt::format("the argument {} is not supported", quote_text(item)));
  }
}

NumberArguments parse_number_arguments(std::string_view keyword, std::string_view value,
                                       std::size_t positional_count) {
  NumberArguments arguments{.positional = split_items(value, ",")};
  if (arguments.positional.size() < positional_count) {
    throw_unexpected(fmt::format("at least {} arguments", positional_count), value);
  }
  for (std::size_t index = positional_count; index < arguments.positional.size(); ++index) {
    apply_number_modifier(keyword, arguments.positional[index], arguments);
  }
  arguments.field.byte_count = parse_integer(
      arguments.positional[0], 0, arguments.field.text_base != 0 ? kMaxTextNumberBytes : 8);
  if (arguments.field.text_base != 0 && arguments.field.byte_count == 0) {
    throw UnsupportedRule(keyword, "a byte count of 0 is not supported with 'string'");
  }
  return arguments;
}

}  // namespace

Comparison parse_comparison(std::string_view text) {
  constexpr std::array<std::string_view, 8> kOperators{"=", "!=", "<", "<=", ">", ">=", "&", "^"};
  const auto* found = std::ranges::find(kOperators, text);
  if (found == kOperators.end()) throw_unexpected("a comparison operator", text);
  return static_cast<Comparison>(found - kOperators.begin());
}

void PayloadOptions::add_content(std::string_view value) {
  const bool is_negated = consume_prefix(value, "!");
  Content content{.literal = {decode_string(value, /*allows_hex=*/true)}};
  if (content.literal.bytes.empty()) throw_unexpected("at least one byte", value);
  checks_.push_back({.condition = std::move(content), .is_negated = is_negated});
  is_content_positioned_ = false;
}

void PayloadOptions::add_pcre(std::string_view value) {
  const bool is_negated = consume_prefix(value, "!");
  const std::string_view text = remove_quotes(value);
  const std::size_t end = text.rfind('/');
  if (!text.starts_with('/') || end == 0) throw_unexpected("\"/pattern/flags\"", value);
  std::string flags(text.substr(end + 1));
  const bool is_relative = std::erase(flags, 'R') > 0;
  checks_.push_back({.condition = Regex(text.substr(1, end - 1), flags),
                     .is_relative = is_relative,
                     .is_negated = is_negated});
}

void PayloadOptions::add_isdataat(std::string_view value) {
  const bool is_negated = consume_prefix(value, "!");
  const std::vector<std::string_view> items = split_items(value, ",");
  if (items.empty()) throw_unexpected("an offset", value);
  if (items.size() > 2 || (items.size() == 2 && items[1] != "relative")) {
    throw UnsupportedRule("isdataat", "only the argument 'relative' is supported");
  }
  checks_.push_back(
      {DataAt{}, parse_operand(items[0], 0, kMaxOffset), items.size() == 2, is_negated});
}

void PayloadOptions::add_byte_test(std::string_view value) {
  NumberArguments arguments = parse_number_arguments("byte_test", value, 4);
  std::string_view operation = arguments.positional[1];
  const bool is_negated = consume_prefix(operation, "!");
  const ByteTest test{
      arguments.field, operation.empty() ? Comparison::kEqual : parse_comparison(operation),
      parse_operand(arguments.positional[2], 0, std::numeric_limits<std::int64_t>::max())};
  checks_.push_back(
      {test, parse_offset(arguments.positional[3]), arguments.is_relative, is_negated});
}

void PayloadOptions::add_byte_jump(std::string_view value) {
  NumberArguments arguments = parse_number_arguments("byte_jump", value, 2);
  checks_.push_back({ByteJump{arguments.field, arguments.post_offset, arguments.is_from_beginning},
                     parse_offset(arguments.positional[1]), arguments.is_relative});
}

void PayloadOptions::add_byte_extract(std::string_view value) {
  NumberArguments arguments = parse_number_arguments("byte_extract", value, 3);
  if (variable_names_.size() == kMaxVariableCount) {
    throw UnsupportedRule("byte_extract", fmt::format("more than {} variables", kMaxVariableCount));
  }
  checks_.push_back(
      {ByteExtract{arguments.field, static_cast<std::uint8_t>(variable_names_.size())},
       parse_offset(arguments.positional[1]), arguments.is_relative});
  variable_names_.push_back(arguments.positional[2]);
}

void PayloadOptions::set_nocase(std::string_view /*value*/) {
  Literal& literal = get_content().literal;
  literal.ignores_case = true;
  std::ranges::transform(literal.bytes, literal.bytes.begin(), to_lower);
}

void PayloadOptions::set_offset(std::string_view value) {
  position_content("offset", false).offset = parse_operand(value, 0, kMaxOffset);
}

void PayloadOptions::set_depth(std::string_view value) {
  limit_content("depth", false, parse_operand(value, 0, kMaxOffset));
}

void PayloadOptions::set_distance(std::string_view value) {
  position_content("distance", true).offset = parse_offset(value);
}

void PayloadOptions::set_within(std::string_view value) {
  limit_content("within", true, parse_operand(value, 0, kMaxOffset));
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

std::vector<PayloadCheck> PayloadOptions::take_checks() {
  if (checks_.size() > kMaxCheckCount) {
    throw UnsupportedRule("content", fmt::format("more than {} payload keywords", kMaxCheckCount));
  }
  return std::move(checks_);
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

Operand PayloadOptions::parse_operand(std::string_view text, std::int64_t minimum,
                                      std::int64_t maximum) const {
  const auto name = std::ranges::find(variable_names_, text);
  if (name == variable_names_.end()) return {.constant = parse_integer(text, minimum, maximum)};
  return {.variable_index = static_cast<std::uint8_t>(name - variable_names_.begin())};
}

Operand PayloadOptions::parse_offset(std::string_view text) const {
  return parse_operand(text, -kMaxOffset, kMaxOffset);
}

}  // namespace chainkeeper::ids
