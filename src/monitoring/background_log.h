// The log of a long-running process, which never waits for its reader.
#pragma once

#include <cstdint>

#include "base/monotonic_time.h"

namespace chainkeeper {

// How long a process that ends waits for the reader of its log or output.
inline constexpr Duration kFinalOutputTimeout = 2s;

// From now on a thread writes the default logger's lines to standard error, and they are dropped
// while 1 MiB waits. Call it before other threads log, and not before a fork.
void start_background_log();

// Counts the lines that were dropped, or that could not be written.
std::uint64_t get_dropped_log_line_count();

}  // namespace chainkeeper
