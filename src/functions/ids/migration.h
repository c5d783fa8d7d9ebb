// Converts the saved state of earlier releases.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "chainkeeper/migration.h"

namespace chainkeeper::ids {

// Version 2 adds ReleaseHostRange, deferred segments, Context::remove_tcp_prefix and
// TcpEdit::kRemoveMultipath.
inline constexpr std::uint32_t kStateVersion = 2;

// Version 0 has no normalizer. Its flows continue as midstream ones, each with the connection of
// its latest segment. The rows of version 1 need no change.
void migrate_state(const SavedFunctionState& state);

std::vector<std::string> list_retired_tables();

}  // namespace chainkeeper::ids
