// Evaluates the options of a rule that test a packet's headers or the state of its flow.
#pragma once

#include <vector>

#include "flow.h"
#include "rule.h"

namespace chainkeeper::ids {

bool passes_tests(const std::vector<NumberTest>& tests, std::int64_t value);

// Covers everything except addresses, ports, payload checks, flowbits and thresholds.
bool matches_conditions(const Rule& rule, const Inspection& inspection);

}  // namespace chainkeeper::ids
