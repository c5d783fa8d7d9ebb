#pragma once

#include <vector>

#include "chainkeeper/config.h"
#include "rule.h"

namespace chainkeeper::ids {

// Reads the keys `rules` and `variables`. Warns about each skipped rule, and then states their
// causes and the totals. Throws InputError for a file that holds something other than rules, and if
// some rule is malformed and none loads.
std::vector<Rule> load_rules(ConfigReader& config, const std::vector<Prefix>& subscriber_prefixes,
                             Position match_span);

}  // namespace chainkeeper::ids
