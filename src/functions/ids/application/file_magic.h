// Describes the type of a file as file(1) does, for `file.magic`.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace chainkeeper::ids {

// What one description costs its subscriber. Text takes about a millisecond.
inline constexpr std::int64_t kStepsPerFileDescription = 100'000;

// Appends a description such as "PDF document, version 1.4". Throws InputError if the host lacks
// the database of libmagic.
void append_file_description(std::string_view data, std::string& text);

}  // namespace chainkeeper::ids
