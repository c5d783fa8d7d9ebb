// Writes a file of sealed_format.h.
#pragma once

#include <filesystem>
#include <optional>

#include "collector/coverage.h"

namespace chainkeeper {

// Returns the coverage of a plain event file that has line hashes, if that describes this file or
// its first lines. No other file can be sealed. Throws InputError for a damaged coverage file.
std::optional<Coverage> find_sealable_coverage(const std::filesystem::path& plain_path);

// Replaces a plain event file, to which nothing appends any more, and its coverage file by a sealed
// file. Whenever the machine stops, one of the two forms is whole. Throws InputError for a damaged
// file, and std::system_error; the plain file then stays.
void seal_file(const std::filesystem::path& plain_path, Coverage coverage);

// Writes the covered lines to `sealed_path`, and keeps the plain file. It throws as seal_file does.
void write_sealed_file(const std::filesystem::path& plain_path, Coverage coverage,
                       const std::filesystem::path& sealed_path);

}  // namespace chainkeeper
