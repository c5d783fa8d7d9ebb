// Tells event files with the same collector and number apart. A collector that restarts on a backup
// of its directory writes other lines at the offsets, and under the numbers, that it has used
// before.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace chainkeeper {

// These return an empty string if the file lacks those bytes, or cannot be read.
std::string hash_first_line(const std::filesystem::path& path);
// Hashes the last bytes before the offset `end`.
std::string hash_file_tail(const std::filesystem::path& path, std::uint64_t end);

}  // namespace chainkeeper
