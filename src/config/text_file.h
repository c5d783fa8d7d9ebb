#pragma once

#include <filesystem>
#include <string>

namespace chainkeeper {

// Returns the content of a plain or gzip file, without a UTF-8 byte-order mark. Throws InputError
// if the file is unreadable, damaged, UTF-16, or larger than `max_byte_count` when decompressed.
std::string read_text_file(const std::filesystem::path& path, std::size_t max_byte_count);

}  // namespace chainkeeper
