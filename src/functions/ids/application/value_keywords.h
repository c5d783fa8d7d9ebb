// The keywords that test a buffer by their own value, such as `urilen:>100`.
#pragma once

#include <string_view>

#include "../rule.h"
#include "buffer_keywords.h"

namespace chainkeeper::ids {

struct ValueCondition {
  BufferChoice choice;
  ValueTest test_value;
};

// Throws RuleSyntaxError or UnsupportedRule.
using ValueParser = ValueCondition (*)(std::string_view value);

// Returns null for any other keyword.
ValueParser find_value_parser(std::string_view keyword);

}  // namespace chainkeeper::ids
