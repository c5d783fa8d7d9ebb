// Where a store node keeps its durable state.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "cli/cluster_options.h"
#include "disk/file_system.h"

namespace chainkeeper {

struct DataDirectoryOptions {
  std::filesystem::path path;
  bool is_memory_only = false;
};

void add_data_directory_options(Command& command, DataDirectoryOptions& options,
                                const std::string& description);

// Throws InputError if the options exclude each other.
void check_data_directory_options(const DataDirectoryOptions& options);

// Returns the locked directory, or null for `--memory-only`. The default one follows from
// `node_name`. Throws InputError.
std::unique_ptr<disk::FileSystem> open_data_directory(const DataDirectoryOptions& options,
                                                      const ClusterOptions& cluster,
                                                      std::string node_name);

}  // namespace chainkeeper
