// Reads a file of an EventArchive on every CPU.
#pragma once

#include <cstdint>
#include <cstring>
#include <filesystem>
#include <functional>
#include <string_view>

namespace chainkeeper {

// Faster than std::string_view::find for JSON, in which the first character of `part` is frequent.
inline bool contains_text(std::string_view text, std::string_view part) {
  return memmem(text.data(), text.size(), part.data(), part.size()) != nullptr;
}

// Calls `visit` in this thread, in the order of collection, with each line that `is_selected`
// accepts. That runs in several threads at once. A last line without a newline is left out, because
// the collector may be writing it. Throws InputError, with the file and the line number, for an
// exception of either function, other than std::system_error. Returns the size of the whole lines.
// A NUL byte or a wrong line hash is an InputError too. The functions get lines without that field.
std::uint64_t scan_event_lines(const std::filesystem::path& path,
                               const std::function<bool(std::string_view line)>& is_selected,
                               const std::function<void(std::string_view line)>& visit);

// Calls `read`, and ignores its exception if `path` no longer exists: an operator may remove old
// files at any time.
void read_unless_removed(const std::filesystem::path& path, const std::function<void()>& read);

}  // namespace chainkeeper
