// The executables that a host keeps, so that it can still run a build after an upgrade has replaced
// the installed file. Each is named after its build.
#pragma once

#include <filesystem>
#include <set>

#include "protocol/types.h"

namespace chainkeeper {

// Copies the running executable, which is `build`, unless `directory` has it. Removes all but the
// few that were kept most recently. Throws std::system_error.
void keep_running_program(const std::filesystem::path& directory, BuildId build);

// Returns none if `directory` is unreadable.
std::set<BuildId> list_kept_programs(const std::filesystem::path& directory);

}  // namespace chainkeeper
