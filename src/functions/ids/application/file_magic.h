// Describes the type of a file as file(1) does, for `file.magic`.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace chainkeeper::ids {

// Later bytes do not change a description.
inline constexpr std::uint32_t kDescribedFileBytes = 1024;

// Returns what `description` has cost its subscriber. libmagic stops at the first signature that
// matches, after about 70 microseconds. All of them take 300, and those for text up to 700 more.
inline std::int64_t count_description_steps(std::string_view description) {
  if (description.find(" text") != std::string_view::npos) return 100'000;
  return description == "data" ? 30'000 : 7'000;
}

// Of the database as it was at the first call. It is 0 if the host has none.
std::uint64_t hash_magic_database();

// Appends a description such as "PDF document, version 1.4". Throws InputError if the host lacks
// the database of libmagic.
void append_file_description(std::string_view data, std::string& text);

}  // namespace chainkeeper::ids
