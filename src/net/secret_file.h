#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace chainkeeper {

// Returns at most the first 4,096 bytes, without a byte-order mark. Throws InputError, which starts
// with `description` and never has the content, if the file is unreadable or others can access it.
std::string read_secret_file(const std::filesystem::path& path, std::string_view description);

}  // namespace chainkeeper
