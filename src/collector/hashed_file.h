// A small binary file of a collector: a hash of the content, and the content.
#pragma once

#include <filesystem>
#include <optional>

#include "base/shared_bytes.h"

namespace chainkeeper {

// Returns nothing if the file is missing or damaged.
std::optional<SharedBytes> read_hashed_file(const std::filesystem::path& path);

// Replaces the file durably. Throws std::system_error.
void write_hashed_file(const std::filesystem::path& path, ByteView content);

}  // namespace chainkeeper
