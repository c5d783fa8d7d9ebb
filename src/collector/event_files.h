// The names of the files in a collector's directory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <vector>

namespace chainkeeper {

// The subdirectory that has one directory of copied files for each other collector.
inline constexpr const char* kCopiesDirectory = "copies";

std::filesystem::path get_plain_path(const std::filesystem::path& directory, std::uint32_t number);
// These take the path of an event file, whether plain or sealed.
std::uint32_t get_file_number(const std::filesystem::path& event_path);
bool is_sealed_path(const std::filesystem::path& event_path);
std::filesystem::path get_sealed_path(const std::filesystem::path& event_path);
std::filesystem::path get_coverage_path(const std::filesystem::path& event_path);

// These throw InputError if a directory does not exist.

// Returns the files of `directory`, oldest first. A sealed file hides the plain one of its number.
std::vector<std::filesystem::path> list_event_files(const std::filesystem::path& directory);
std::vector<std::filesystem::path> list_coverage_files(const std::filesystem::path& directory);
// Returns the highest number of any file, or 0.
std::uint32_t find_last_file_number(const std::filesystem::path& directory);
// Returns each of `directories`, followed by its directories of copies.
std::vector<std::filesystem::path> add_copy_directories(
    const std::vector<std::filesystem::path>& directories);

// Calls `read` with a listed path, and ignores its exception if that no longer exists: old files
// can be removed at any time. If the collector has sealed the file instead, it calls `read` again
// with the new path.
void read_unless_removed(const std::filesystem::path& path,
                         const std::function<void(const std::filesystem::path&)>& read);

}  // namespace chainkeeper
