// What a port look-up needs from each event file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "protocol/event_messages.h"

namespace chainkeeper {

struct LogLine {
  std::string text;
  // The ports that it concerns.
  std::uint16_t first_port = 0;
  std::uint16_t last_port = UINT16_MAX;
};

// A part of one partition's log, without a gap.
struct LogSegment {
  std::optional<EventPosition> start;  // Known only from a Coverage, as is `end`.
  std::optional<EventPosition> end;
  // Without `end`: the sequence number and the time of the last event of any type.
  std::optional<EventPosition> last_event;
  // The nat_block events of the port, and the store's events. They can extend past `end`.
  std::vector<LogLine> lines;
};

struct FileSummary {
  Json header;
  std::uint32_t number = 0;
  std::map<std::uint32_t, LogSegment> segments;  // By partition.
  std::optional<std::uint32_t> address_partition;
  bool is_truncated = false;
  // Of the same collector. Null if that file is missing, or is the first or the last.
  const FileSummary* previous = nullptr;
  const FileSummary* next = nullptr;

  // A collector of format 1 recorded no coverage and no gaps.
  bool is_format_1() const { return !header.contains("collector_id"); }
  bool follows_missing_file() const { return number > 1 && previous == nullptr; }
  // Returns whether every partition's events continue those of the collector's earlier files.
  bool continues_previous_file() const;
};

// By collector and file number.
using FileSummaries = std::multimap<std::pair<std::string, std::uint32_t>, FileSummary>;

// Without `port`, keeps the blocks of every port. Throws InputError for a missing directory or a
// damaged file.
FileSummaries summarize_files(const std::vector<std::filesystem::path>& directories,
                              const IpAddress& public_address, std::optional<std::uint16_t> port);

}  // namespace chainkeeper
