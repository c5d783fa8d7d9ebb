// What a port look-up needs from each event file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "collector/archive_catalog.h"
#include "collector/event_line.h"
#include "collector/port_history.h"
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
  // Without `start`: the time of the first event, and the first time that is no overdue timer's.
  Time first_time = kNever;
  Time stamp_time = kNever;
  // Without `end`: the sequence number and the time up to which the events are complete.
  std::optional<EventPosition> last_event;
  // The nat_block events of the port, and the store's events. They can extend past `end`. A block's
  // event from a file without line hashes has the added field "verified": false.
  std::vector<LogLine> lines;
};

// A session that ended at some time of the interval, according to a late report.
struct LateSessionEnd : TimeInterval {
  std::string subscriber;
  std::string identity;  // A JSON object. It has no attribute if any session may have ended.
};

// One file, or a series of sealed files without a gap or a recovery between them.
struct FileSummary {
  Json header;
  std::string collector_id;
  std::uint32_t number = 0;
  // These four are of its last file.
  std::uint32_t last_number = 0;
  std::filesystem::path path;
  std::uint64_t byte_count = 0;                  // Of its whole lines.
  std::string sealed_tail_hash;                  // As in Coverage; empty for a plain file.
  std::map<std::uint32_t, LogSegment> segments;  // By partition.
  Time last_header_time;                         // Only of a series.
  std::vector<LateSessionEnd> late_session_ends;
  std::set<std::uint32_t> address_partitions;  // Those with a block of the address.
  Duration edge_timeout{};                     // The longest of its kPacketsDelayedEvent lines.
  Duration clock_offset{};  // The largest magnitude of its kClockOffsetEvent lines.
  bool is_hashed = false;
  bool follows_missing_file = false;
  // The first of the collector's files from which every partition's events continue into this one.
  // The coverage of two files can show that too.
  const FileSummary* first_of_series = nullptr;
  const FileSummary* next = nullptr;  // Of the same collector, if any.

  // A collector of format 1 recorded no coverage and no gaps.
  bool is_format_1() const { return !header.contains("collector_id"); }
};

// By collector and first file number.
using FileSummaries = std::multimap<std::pair<std::string, std::uint32_t>, FileSummary>;

// Reads the files that concern `window`, which contains `range`. Without `ports`, keeps the blocks
// of every port. Of the events of time_reports.h it keeps only those that concern `range`. Throws
// InputError for a damaged file.
FileSummaries summarize_files(const ArchiveCatalog& catalog, const TimeInterval& window,
                              const IpAddress& public_address, const std::set<std::uint16_t>& ports,
                              const TimeInterval& range);

// The same without any block, delay or clock offset.
FileSummaries summarize_history(const ArchiveCatalog& catalog, const TimeInterval& window);

// Returns the longest time for which a gateway may send packets after a leader's last answer.
Duration find_max_edge_timeout(const FileSummaries& files);

}  // namespace chainkeeper
