// Events on disk: numbered files of EVE JSON lines, and the position in the cluster's event logs.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "edge/event_reader.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

// The event_type of the line that precedes the first event of each cluster.
inline constexpr std::string_view kClusterStartEvent = "cluster_start";
// The event_type of the first line of each file that does not start with a kClusterStartEvent.
inline constexpr std::string_view kFileStartEvent = "file_start";

// Returns the event files in `directory`, oldest first.
std::vector<std::filesystem::path> list_event_files(const std::filesystem::path& directory);

// Appends each event exactly once, whenever the process or the machine stops.
//
// New lines first go into the checkpoint, together with their file offset and the new cursors, and
// only then into the file. Opening the archive repeats that last write. A file therefore only ever
// grows, and a program that follows it never sees a line that is taken back.
class EventArchive {
 public:
  static constexpr std::uint64_t kDefaultMaxFileBytes = std::uint64_t{256} << 20U;

  // Throws InputError if another process has the directory or its checkpoint is damaged, and
  // otherwise std::system_error. `now` is the timestamp of a kClusterStartEvent.
  EventArchive(std::filesystem::path directory, const ClusterLayout& layout, Time now,
               std::uint64_t max_file_byte_count = kDefaultMaxFileBytes);

  // Empty for a cluster of which nothing has been read.
  const std::vector<EventReader::Cursor>& get_cursors() const { return checkpoint_.cursors; }

  // Returns once `lines` and the `cursors` after them are durable. Throws std::system_error.
  void append_lines(std::string lines, std::vector<EventReader::Cursor> cursors);

 private:
  struct Checkpoint {
    std::uint64_t cluster_id = 0;
    ClockMode clock_mode = ClockMode::kLive;
    std::vector<EventReader::Cursor> cursors;
    std::uint32_t file_number = 0;
    std::uint64_t offset = 0;  // Of `lines` in that file.
    std::string lines;
  };

  bool load_checkpoint();
  void save_checkpoint() const;
  void write_lines() const;
  std::uint64_t get_file_size() const;
  void start_next_file();
  std::string format_header(std::string_view event_type, Time time, std::string_view fields) const;
  std::string format_file_start() const;

  std::filesystem::path directory_;
  std::uint64_t max_file_byte_count_;
  FileDescriptor directory_descriptor_;
  Checkpoint checkpoint_;
};

}  // namespace chainkeeper
