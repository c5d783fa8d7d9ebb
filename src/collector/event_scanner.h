// Reads the files of an EventArchive on every CPU.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

namespace chainkeeper {

// Calls `visit` in this thread, in the order of collection, with each line that `is_selected`
// accepts. That runs in several threads at once. A last line without a newline is left out, because
// the collector may be writing it. Throws InputError for a missing directory, and with the file and
// the line number for an exception of either function, other than std::system_error.
void scan_event_lines(const std::filesystem::path& directory,
                      const std::function<bool(std::string_view line)>& is_selected,
                      const std::function<void(std::string_view line)>& visit);

}  // namespace chainkeeper
