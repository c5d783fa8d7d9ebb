// Parses the options of a rule that use variables or count matches. Each function takes the value
// of one option, and throws RuleSyntaxError or UnsupportedRule.
#pragma once

#include <algorithm>
#include <initializer_list>
#include <string_view>

#include <fmt/format.h>

#include "rule.h"
#include "rule_syntax.h"

namespace chainkeeper::ids {

// Returns the enumerator whose value is the index of `text`, in any case, in `names`.
template <typename Enum>
Enum parse_choice(std::string_view text, std::initializer_list<std::string_view> names) {
  const auto* found = std::ranges::find(names, to_lowercase(text));
  if (found == names.end())
    throw_unexpected(fmt::format("one of {}", fmt::join(names, ", ")), text);
  return static_cast<Enum>(found - names.begin());
}

void parse_flowbits(std::string_view value, Rule& rule);
void parse_flowint(std::string_view value, Rule& rule);
void parse_xbits(std::string_view value, Rule& rule);
void parse_hostbits(std::string_view value, Rule& rule);
void parse_threshold(std::string_view value, Rule& rule);
void parse_detection_filter(std::string_view value, Rule& rule);

// Parses the arguments of `threshold`, or of `detection_filter` if `is_filter`.
Threshold parse_rate(std::string_view value, bool is_filter);

}  // namespace chainkeeper::ids
