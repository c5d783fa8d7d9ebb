// The files of a collector's directory that no longer grow: its own, and the copies of other
// collectors' files.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "chainkeeper/time.h"
#include "collector/collected_ranges.h"

namespace chainkeeper {

// Names a sealed file within a collector's directory.
struct SealedFileName {
  std::string copy_directory;  // Empty for one of the collector's own files.
  std::uint32_t number = 0;
};

// One thread uses it, beside the one that appends to the open file. Methods throw InputError and
// std::system_error.
class ClosedFiles {
 public:
  explicit ClosedFiles(std::filesystem::path directory);

  // Returns every range that a closed file has had. It outlasts the files, so that those which an
  // operator has moved away, or which have expired, are not copied again.
  const CollectedRanges& get_collected_ranges() const { return collected_; }
  void forget_ranges(const CollectedRanges& ranges) { collected_.remove_set(ranges); }

  // Seals the oldest plain file before `open_file_number` that can be sealed, and returns false if
  // there is none. It tries a damaged file only once.
  bool seal_next_file(std::uint32_t open_file_number);
  // Returns the errors of the damaged files that still exist.
  std::vector<std::string> list_damage() const;

  // Removes the files whose last event precedes `cutoff`, oldest first. Without a live clock, the
  // time of the last write counts.
  void remove_expired_files(std::uint32_t open_file_number, Time cutoff);

  // Returns sealed files that together have every range of such files that `known` lacks.
  std::vector<SealedFileName> list_missing_files(CollectedRanges known) const;
  std::filesystem::path get_path(const SealedFileName& name) const;

  // Where to write a file of another collector before add_copy.
  std::filesystem::path get_download_path() const;
  // Checks the download, and moves it among the copies.
  void add_copy() { move_to_copies(get_download_path()); }

 private:
  void record_ranges(const std::string& cluster_id, const PartitionRanges& ranges);
  void add_plain_file(const std::filesystem::path& path);
  void move_to_copies(const std::filesystem::path& download_path);
  Time find_end_time(const std::filesystem::path& path);

  std::filesystem::path directory_;
  CollectedRanges collected_;
  // The plain files that stay plain, each with its error if it is damaged.
  std::map<std::filesystem::path, std::string> unsealable_files_;
  std::map<std::filesystem::path, Time> end_times_;  // A cache of find_end_time.
};

}  // namespace chainkeeper
