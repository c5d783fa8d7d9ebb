// Events on disk: numbered files of EVE JSON lines, and the position in the cluster's event logs.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "collector/coverage.h"
#include "collector/event_files.h"
#include "collector/repeat_filter.h"
#include "edge/event_reader.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

// The event_type of the line that precedes the first event of each cluster.
inline constexpr std::string_view kClusterStartEvent = "cluster_start";
// The event_type of the first line of each file that does not start with a kClusterStartEvent.
inline constexpr std::string_view kFileStartEvent = "file_start";
// The fields of a first line with the prefixes of the AddressPlan. Version 0.2.0 wrote neither.
inline constexpr const char* kPublicPrefixesKey = "public_prefixes";
inline constexpr const char* kSubscriberPrefixesKey = "subscriber_prefixes";

// The file to which an EventArchive appends.
struct OpenFileState {
  std::string cluster_id;  // As in its first line.
  ClockMode clock_mode = ClockMode::kLive;
  std::uint32_t number = 0;
  PartitionRanges ranges;
  std::vector<EventReader::Cursor> cursors;
  std::uint64_t gap_count = 0;   // Increases with each gap and each recovery.
  std::uint64_t byte_count = 0;  // Of the lines of `ranges`.

  // Returns the latest stamp time of the archive.
  Time get_end_time() const;
};

// Appends each event exactly once, whenever the process or the machine stops.
//
// New lines first go into the checkpoint, together with their file offset and the new cursors, and
// only then into the file. Opening the archive repeats that last write. A file therefore only ever
// grows, and a program that follows it never sees a line that is taken back.
//
// A file has one range of each partition's log, without a gap.
class EventArchive {
 public:
  static constexpr std::uint64_t kDefaultMaxFileBytes = std::uint64_t{256} << 20U;

  // Throws InputError if another process has the directory or its checkpoint is damaged. Every
  // method throws std::system_error, and takes `now` as the timestamp of a file's first line.
  EventArchive(std::filesystem::path directory, const ClusterLayout& layout, Time now,
               std::uint64_t max_file_byte_count = kDefaultMaxFileBytes,
               const AddressPlan& plan = {});

  CollectorId get_collector_id() const { return progress_.collector_id; }
  // Continues in a new file with a new ID, which a copy of another collector's directory needs. It
  // requires that all added events are committed.
  void replace_collector_id(Time now);
  // Of the committed events, by partition.
  const std::vector<EventReader::Cursor>& get_cursors() const { return progress_.cursors; }

  // Adds the `lines` of all events of `range`, except those that a recovery repeats.
  void add_events(std::uint32_t partition, const EventRange& range, std::string_view lines,
                  Time now);

  // Returns once the added events are durable.
  void commit_events(Time now);

  // These four require that all added events are committed.
  OpenFileState get_open_file() const;
  // Returns the stamp time that the open file spans.
  Duration get_open_duration() const;
  // Continues in a new file.
  void close_file(Time now);
  // Continues in a new file if `plan` has other prefixes.
  void set_address_plan(const AddressPlan& plan, Time now);

  // Covers the whole directory. Version 3 adds line hashes, and version 4 sealed files.
  static constexpr std::uint32_t kFormatVersion = 4;

  struct Checkpoint {
    std::uint64_t cluster_id = 0;
    ClockMode clock_mode = ClockMode::kLive;
    std::vector<std::pair<Generation, std::optional<std::uint64_t>>> format_1_cursors;
    std::uint32_t file_number = 0;
    std::uint64_t offset = 0;  // Of `lines` in that file.
    std::string lines;
  };

  // Follows the Checkpoint in its file, except in format 1.
  struct Progress {
    std::uint32_t format_version = kFormatVersion;
    CollectorId collector_id = 0;
    std::vector<EventReader::Cursor> cursors;
    PartitionRanges file_ranges;  // Of the current file.
  };

 private:
  bool load_checkpoint(Time now);
  void save_checkpoint() const;
  void append_lines(std::string_view lines);
  void write_files();
  std::filesystem::path get_file_path() const;
  std::uint64_t get_file_size() const;
  void start_next_file();
  std::string format_header(std::string_view event_type, Time time, std::string_view fields) const;
  void start_continuation(Time now, bool follows_gap);

  std::filesystem::path directory_;
  std::uint64_t max_file_byte_count_;
  std::string plan_fields_;  // Of each first line.
  FileDescriptor directory_descriptor_;
  Checkpoint checkpoint_;
  Progress progress_;
  std::string
      tail_hash_;  // Of the current file; empty if it was moved before this process started.
  // Whether the current file has no line hashes. A file has them in all lines or in none.
  bool is_unhashed_file_ = false;
  std::uint64_t gap_count_ = 0;
  RepeatFilter repeats_;
  std::string added_lines_;
  PartitionRanges added_ranges_;
};

}  // namespace chainkeeper
