// Parses the options of a rule that test a packet's headers or the state of its flow. Each function
// takes the value of one option, and throws RuleSyntaxError or UnsupportedRule.
#pragma once

#include <string_view>

#include "rule.h"

namespace chainkeeper::ids {

// Accepts "5", "<5", ">=5", "!5" and the exclusive range "1<>5".
NumberTest parse_number_test(std::string_view value);

void parse_flow(std::string_view value, Rule& rule);
void parse_flags(std::string_view value, Rule& rule);
void parse_stream_size(std::string_view value, Rule& rule);
void parse_flowbits(std::string_view value, Rule& rule);
void parse_threshold(std::string_view value, Rule& rule);
void parse_detection_filter(std::string_view value, Rule& rule);

}  // namespace chainkeeper::ids
