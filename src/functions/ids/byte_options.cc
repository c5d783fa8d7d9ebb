#include "byte_options.h"

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include <fmt/format.h>

#include "number_field.h"
#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

// The arguments that the four keywords have in common.
struct NumberArguments {
  std::vector<std::string_view> positional;  // The first is the byte count.
  NumberField field;
  bool is_relative = false;
  ByteJump::Base jump_base = ByteJump::Base::kField;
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
    field.is_text = true;
  } else if ((name == "string" || name == "endian") && split_first_word(value).second.empty()) {
    apply_number_modifier(keyword, value, arguments);
  } else if (item == "dec" || item == "hex" || item == "oct") {
    field.is_text = true;
    field.text_base = item == "dec" ? 10 : (item == "hex" ? 16 : 8);
  } else if (name == "bitmask") {
    field.bitmask = parse_c_integer(value, 1, UINT32_MAX);
  } else if (name == "multiplier") {
    field.multiplier = parse_integer(value, 1, UINT16_MAX);
  } else if (name == "align") {
    field.alignment = value.empty() ? 4 : parse_integer(value, 1, 8);
  } else if (is_jump && (item == "from_beginning" || item == "from_end")) {
    arguments.jump_base = item == "from_end" ? ByteJump::Base::kEnd : ByteJump::Base::kBeginning;
  } else if (is_jump && name == "post_offset") {
    arguments.post_offset = parse_integer(value, -kMaxOffset, kMaxOffset);
  } else {
    throw_unsupported_argument(keyword, item);
  }
}

NumberArguments parse_number_arguments(std::string_view keyword,
                                       const std::vector<std::string_view>& items,
                                       std::size_t positional_count,
                                       const VariableList& variables) {
  if (items.size() < positional_count) {
    throw RuleSyntaxError(
        fmt::format("expected at least {} arguments, found {}", positional_count, items.size()));
  }
  NumberArguments arguments{.positional = items};
  // Suricata takes the base from the number's prefix only in the other two keywords.
  if (keyword == "byte_extract" || keyword == "byte_math") arguments.field.text_base = 10;
  for (const std::string_view item : std::span(items).subspan(positional_count)) {
    apply_number_modifier(keyword, to_lowercase(item), arguments);
  }
  arguments.field.byte_count =
      variables.parse_operand(items[0], 0, arguments.field.get_max_byte_count());
  return arguments;
}

// Also accepts the constants from 2^63 to 2^64 - 1.
Operand parse_unsigned_operand(std::string_view text, const VariableList& variables) {
  const auto number = read_number(text, {.is_text = true});
  if (number && number->byte_count == text.size()) {
    return {static_cast<std::int64_t>(number->value)};
  }
  return variables.parse_operand(text, 0, INT64_MAX);
}

Arithmetic::Operator parse_arithmetic_operator(std::string_view text) {
  constexpr std::array<std::string_view, 6> kOperators{"+", "-", "*", "/", "<<", ">>"};
  const auto* found = std::ranges::find(kOperators, text);
  if (found == kOperators.end()) throw_unexpected("one of + - * / << >>", text);
  return static_cast<Arithmetic::Operator>(found - kOperators.begin());
}

}  // namespace

std::uint8_t VariableList::add_variable(std::string_view name, std::int64_t byte_count) {
  if (variables_.size() == kMaxVariableCount) {
    throw UnsupportedRule("byte_extract", fmt::format("more than {} variables", kMaxVariableCount));
  }
  variables_.push_back({std::string(name), byte_count});
  return variables_.size() - 1;
}

Operand VariableList::parse_operand(std::string_view text, std::int64_t minimum,
                                    std::int64_t maximum) const {
  const auto variable = std::ranges::find(variables_, text, &Variable::name);
  if (variable == variables_.end()) return {.constant = parse_c_integer(text, minimum, maximum)};
  return {.variable_index = static_cast<std::uint8_t>(variable - variables_.begin())};
}

PayloadCheck parse_byte_test(std::string_view value, VariableList& variables) {
  const auto arguments = parse_number_arguments("byte_test", split_items(value, ","), 4, variables);
  std::string_view operation = arguments.positional[1];
  const bool is_negated = consume_prefix(operation, "!");
  const ByteTest test{arguments.field,
                      operation.empty() ? Comparison::kEqual : parse_comparison(operation),
                      parse_unsigned_operand(arguments.positional[2], variables)};
  return {test, variables.parse_operand(arguments.positional[3]), arguments.is_relative,
          is_negated};
}

PayloadCheck parse_byte_jump(std::string_view value, VariableList& variables) {
  const auto arguments = parse_number_arguments("byte_jump", split_items(value, ","), 2, variables);
  return {ByteJump{arguments.field, arguments.post_offset, arguments.jump_base},
          variables.parse_operand(arguments.positional[1]), arguments.is_relative};
}

PayloadCheck parse_byte_extract(std::string_view value, VariableList& variables) {
  const auto arguments =
      parse_number_arguments("byte_extract", split_items(value, ","), 3, variables);
  const NumberField& field = arguments.field;
  const Operand offset = variables.parse_operand(arguments.positional[1]);
  const std::int64_t byte_count = field.is_text ? 0 : field.byte_count.constant;
  return {ByteExtract{field, variables.add_variable(arguments.positional[2], byte_count)}, offset,
          arguments.is_relative};
}

PayloadCheck parse_byte_math(std::string_view value, VariableList& variables) {
  // The required arguments have names and any order. Their values move to the front of `items`.
  constexpr std::array<std::string_view, 5> kNames{"bytes", "offset", "oper", "rvalue", "result"};
  std::vector<std::string_view> items = split_items(value, ",");
  for (auto next = items.begin(); const std::string_view name : kNames) {
    const auto item = std::find_if(next, items.end(), [&](std::string_view text) {
      return split_first_word(text).first == name;
    });
    if (item == items.end()) throw_unexpected(fmt::format("the argument '{}'", name), value);
    *item = split_first_word(*item).second;
    std::iter_swap(next++, item);
  }
  auto arguments = parse_number_arguments("byte_math", items, kNames.size(), variables);
  const Operand offset = variables.parse_operand(items[1]);
  const Arithmetic arithmetic{parse_arithmetic_operator(items[2]),
                              variables.parse_operand(items[3], 0, UINT32_MAX),
                              std::exchange(arguments.field.bitmask, 0)};
  return {ByteExtract{arguments.field, variables.add_variable(items[4], 0), arithmetic}, offset,
          arguments.is_relative};
}

Comparison parse_comparison(std::string_view text) {
  constexpr std::array<std::string_view, 8> kOperators{"=", "!=", "<", "<=", ">", ">=", "&", "^"};
  const auto* found = std::ranges::find(kOperators, text);
  if (found == kOperators.end()) throw_unexpected("a comparison operator", text);
  return static_cast<Comparison>(found - kOperators.begin());
}

}  // namespace chainkeeper::ids
