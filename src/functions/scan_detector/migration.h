#pragma once

#include <string>
#include <vector>

#include "chainkeeper/migration.h"

namespace chainkeeper::scan_detector {

// State version 0 kept the subscribers' sources in the shards. Moves them to their partitions.
// Versions 0 and 1 lack the row that tells a restored detector from one that a reload has added.
void migrate_state(const SavedFunctionState& state);

// The flows that are newer than the saved state are unknown, as to a detector that has just
// started.
void discard_outdated_state(const SavedFunctionState& state);

void repartition_state(const SavedFunctionState& saved, const SavedFunctionState& next);

// Returns the value of FunctionType::retired_tables.
std::vector<std::string> list_retired_tables();

}  // namespace chainkeeper::scan_detector
