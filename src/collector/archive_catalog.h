// The files that one look-up reads, and the times that each concerns.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "collector/event_scanner.h"
#include "collector/port_history.h"

namespace chainkeeper {

struct CatalogFile {
  std::filesystem::path path;
  // It has the file's coverage, its events' timestamps, and the times that those report on.
  TimeInterval interval;
  // Whether the file's absence is sure to show as a gap, and to hide nothing about other times.
  // That needs a live clock and line hashes.
  bool can_be_omitted = false;
  std::string cluster_id;
  bool has_recovery = true;          // False only if it has no kPartitionRecoveredEvent.
  bool has_late_session_end = true;  // Likewise for is_late_session_end.
};

// The event files of one directory, oldest first.
using FileSeries = std::vector<std::filesystem::path>;

class ArchiveCatalog {
 public:
  // `directories` are those of collectors. Throws InputError for a missing directory or a damaged
  // file.
  explicit ArchiveCatalog(const std::vector<std::filesystem::path>& directories);

  const std::vector<std::filesystem::path>& get_coverage_paths() const { return coverage_paths_; }

  // Returns the files that concern a time in `range`, by directory. The first file of each cluster
  // connects that to the others.
  std::vector<FileSeries> select_files(const TimeInterval& range,
                                       bool includes_cluster_starts) const;

  std::vector<FileSeries> select_files_with_recoveries() const;

  // Like scan_event_lines for a plain file, but it may skip the events without any of `keys`.
  std::uint64_t scan_keyed_lines(const std::filesystem::path& path,
                                 const std::vector<EventKey>& keys, const LineFilter& is_selected,
                                 const LineVisitor& visit) const;

  // Returns whether what the files of `window` prove, all files prove too.
  bool is_self_contained(const TimeInterval& window) const;
  bool has_late_session_ends() const { return has_late_session_ends_; }
  // These return whether `window` leaves out a file.
  bool has_earlier_file(const TimeInterval& window) const;
  bool has_later_file(const TimeInterval& window) const;

 private:
  std::vector<std::vector<CatalogFile>> directories_;
  std::vector<std::filesystem::path> coverage_paths_;
  bool has_late_session_ends_ = false;  // In a plain file.
  // Of the last file of each directory, which a look-up of the present reads many times.
  std::map<std::filesystem::path, LineIndex> indexes_;
};

}  // namespace chainkeeper
