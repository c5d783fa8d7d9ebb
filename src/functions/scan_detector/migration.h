#pragma once

#include "chainkeeper/migration.h"

namespace chainkeeper::scan_detector {

// State version 0 kept the subscribers' sources in the shards. Moves them to their partitions.
// Version 1 differs only in its shared operations, so its rows stay.
void migrate_state(const SavedFunctionState& state);

}  // namespace chainkeeper::scan_detector
