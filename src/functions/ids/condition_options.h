// Parses the options of a rule that test a packet's headers or the state of its connection. Every
// parser throws RuleSyntaxError or UnsupportedRule.
#pragma once

#include <string_view>

#include "rule.h"

namespace chainkeeper::ids {

// Accepts "5", "<5", ">=5kb", "!5", and the exclusive ranges "1<>5" and "1-5".
NumberTest parse_number_test(std::string_view value);

// Applies a rule's protocol such as "ipv6" or "icmpv4". Returns false for any other kind.
bool parse_network_protocol(std::string_view text, Rule& rule);

using ConditionParser = void (*)(std::string_view value, Rule& rule);

// Returns null for any other kind of keyword. It also covers those of state_options.h.
ConditionParser find_condition_parser(std::string_view keyword);

// Sets the members of `rule` that say when it is matched and what its action covers. All options
// must have been parsed.
void classify_rule(Rule& rule, bool has_negated_address);

}  // namespace chainkeeper::ids
