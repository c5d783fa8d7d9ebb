// The file beside each event file that says which part of each partition's log it holds completely.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

#include "protocol/event_messages.h"

namespace chainkeeper {

using PartitionRanges = std::map<std::uint32_t, EventRange>;

// It is written after the lines that it describes, so the event file can be longer.
struct Coverage {
  std::string collector_id;
  std::uint32_t file_number = 0;
  std::uint64_t byte_count = 0;  // Of the event file.
  PartitionRanges ranges;
  // Of the event file; see file_fingerprint.h. Commit 2b51db1 left them empty.
  std::string first_line_hash;
  std::string tail_hash;
};

std::string format_coverage(const Coverage& coverage);

// Throws InputError.
Coverage read_coverage(const std::filesystem::path& path);

}  // namespace chainkeeper
