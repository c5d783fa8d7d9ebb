#pragma once

#include <string_view>

#include "endpoint_set.h"
#include "rule.h"

namespace chainkeeper::ids {

// Parses one rule in Suricata's syntax. Throws RuleSyntaxError, or UnsupportedRule if the rule
// cannot be matched in full.
Rule parse_rule(std::string_view text, EndpointParser& endpoints);

}  // namespace chainkeeper::ids
