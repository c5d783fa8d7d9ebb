// Rule feeds are published as tar archives.
#pragma once

#include <optional>
#include <vector>

#include "chainkeeper/config.h"

namespace chainkeeper::ids {

// Returns the `*.rules` members of `file`, or nothing if it is no tar archive. Rejects the key
// `rules` if the archive is damaged or has no such member.
std::optional<std::vector<ConfigFile>> extract_rule_files(const ConfigFile& file,
                                                          ConfigReader& config);

}  // namespace chainkeeper::ids
