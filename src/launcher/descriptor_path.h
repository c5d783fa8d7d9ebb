#pragma once

#include <filesystem>

namespace chainkeeper {

// Returns a path that leads to `directory` even after a rename, in this process and its children.
// The directory stays open until the process ends. Throws std::system_error.
std::filesystem::path open_descriptor_path(const std::filesystem::path& directory);

// Returns the absolute path without links that `path` stands for now, as far as that is known.
std::filesystem::path resolve_path(const std::filesystem::path& path);

}  // namespace chainkeeper
