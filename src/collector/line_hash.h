// The last field of each line that a collector writes. It is a hash of the line and of its offset
// in the file, so a changed, removed or moved line shows without the help of another file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

namespace chainkeeper {

// What the field adds to a line.
inline constexpr std::size_t kLineHashBytes = 23;

// Each of `lines` is a JSON object and a newline. The first one will be at `offset` of its file.
std::string add_line_hashes(std::string_view lines, std::uint64_t offset);

// The inverse of add_line_hashes. It keeps lines without a valid hash as they are.
std::string remove_line_hashes(std::string lines, std::uint64_t offset);

// These take one line without its newline.
bool has_line_hash(std::string_view line);
bool is_line_hash_valid(std::string_view line, std::uint64_t offset);
// Requires has_line_hash. Changes `line`, and returns its part that is the original line.
std::string_view remove_line_hash(std::span<char> line);

// Returns whether the file's first line has the field. Commits 8ec9552 and 2b51db1 wrote none.
bool is_hashed_file(const std::filesystem::path& path);

}  // namespace chainkeeper
