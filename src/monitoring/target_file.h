// The files for Prometheus's file-based service discovery.
#pragma once

#include <filesystem>
#include <string>

#include "base/node_id.h"

namespace chainkeeper {

// The processes of a local cluster inherit it.
inline constexpr const char* kTargetDirectoryVariable = "CHAINKEEPER_METRICS_DIR";

void write_target_file(const std::filesystem::path& directory, const std::string& node_name,
                       const SocketAddress& address);

// Removes the file of a child process that has inherited kTargetDirectoryVariable, if there is one.
void remove_inherited_target_file(const std::string& node_name);

}  // namespace chainkeeper
