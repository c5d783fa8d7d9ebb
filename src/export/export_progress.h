// What one destination has confirmed, and the file that stores it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/shared_bytes.h"
#include "collector/collected_ranges.h"

namespace chainkeeper {

// The events that a destination gets.
struct ExportSelection {
  std::set<std::string, std::less<>> event_types;
  Time start_time;

  bool includes(const ExportSelection& other) const;

  friend bool operator==(const ExportSelection&, const ExportSelection&) = default;
};

// The destination has every event of `ranges` that is in `selection`.
struct ExportDelivery {
  ExportSelection selection;
  CollectedRanges ranges;
};

// A position in the archive. It is valid only for one selection.
struct ExportCursor {
  struct FileOffset {
    std::uint64_t byte_count = 0;
    std::string last_bytes;   // They show that the file has not been replaced.
    Time time;                // How far its events have been read.
    bool has_damage = false;  // Some lines were unreadable, so its ranges do not count.
    bool is_hashed = true;    // Commit 2b51db1 wrote no line hashes.
  };

  // The parts of the logs. They mean the same to every collector.
  CollectedRanges ranges;
  // The files of this directory that are partly read, by their plain path within it.
  std::map<std::string, FileOffset> offsets;
};

// Invariant: the destination has every event of `selection` that `cursor` has passed.
struct ExportProgress {
  // Forgetting the oldest one only repeats records.
  static constexpr std::size_t kMaxOtherDeliveryCount = 8;

  ExportCursor cursor;
  ExportSelection selection;
  std::vector<ExportDelivery> other_deliveries;  // Of other selections, oldest first.

  void add_delivery(ExportDelivery delivery);
  void change_selection(const ExportSelection& new_selection);
};

SharedBytes encode_export_progress(const ExportProgress& progress);
// Returns the progress in the hashed file at `path` for `selection`, or an empty one.
ExportProgress load_export_progress(const std::filesystem::path& path,
                                    const ExportSelection& selection);

}  // namespace chainkeeper
