// Converts the saved state of versions 0 and 1.
#pragma once

#include <string>
#include <vector>

#include "chainkeeper/migration.h"

namespace chainkeeper::rate_limiter {

void migrate_saved_state(const SavedFunctionState& state);

std::vector<std::string> list_retired_tables();

}  // namespace chainkeeper::rate_limiter
