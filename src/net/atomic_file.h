#pragma once

#include <filesystem>
#include <string_view>

namespace chainkeeper {

// Replaces the file at `path`, so that a reader sees the old or the new content in full. Unlike
// replace_file_durably, it does not wait for the disk. Throws std::system_error.
void write_file_atomically(const std::filesystem::path& path, std::string_view content);

}  // namespace chainkeeper
