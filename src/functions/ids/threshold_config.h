// Applies files in the format of Suricata's threshold.config to the loaded rules.
#pragma once

#include <vector>

#include "chainkeeper/config.h"
#include "endpoint_set.h"
#include "rule.h"

namespace chainkeeper::ids {

// Reads the key `threshold_files`. A line that cannot be applied is skipped with a warning.
void apply_threshold_files(ConfigReader& config, EndpointParser& endpoints,
                           std::vector<Rule>& rules);

}  // namespace chainkeeper::ids
