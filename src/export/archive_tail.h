// Reads the events of a collector's directory that a destination lacks.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <istream>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "collector/collected_ranges.h"
#include "collector/event_archive.h"
#include "collector/event_line.h"

namespace chainkeeper {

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

// It has two cursors: what has been read, and the part of that which the destination has confirmed.
//
// Invariant: a line is skipped only if it precedes its file's offset, or its batch is in `ranges`.
// Methods throw std::system_error.
class ArchiveTail {
 public:
  using LineVisitor = std::function<void(const EventPrefix& prefix, std::string_view line)>;

  // It leaves out the events before `start_time`.
  ArchiveTail(std::filesystem::path directory, ExportCursor confirmed, Time start_time = {});

  const ExportCursor& get_read_cursor() const { return read_; }
  const ExportCursor& get_confirmed_cursor() const { return confirmed_; }
  // `cursor` is an earlier result of get_read_cursor.
  void confirm_cursor(ExportCursor cursor);
  // Adds what the destination has confirmed to another collector.
  void confirm_ranges(const CollectedRanges& ranges);
  // Continues from the confirmed cursor.
  void rewind();

  // With `lists_directory`, or after a new open file, it also looks for new closed files.
  void update_files(const OpenFileState& open_file, bool lists_directory);

  // Visits the lines of about `max_byte_count` bytes. Returns false if none was left.
  bool read_lines(std::size_t max_byte_count, const LineVisitor& visit);

  // Returns about the time of the first event that `cursor` lacks, or nothing if it lacks none.
  std::optional<Time> find_pending_time(const ExportCursor& cursor) const;

 private:
  struct File {
    std::filesystem::path path;
    std::string cluster_id;
    PartitionRanges ranges;
    std::uint64_t byte_count = 0;
    Time start_time;  // The latest of its partitions', like the next.
    Time end_time;
  };
  using Files = std::map<std::string, File>;

  // The lines of a partition that another file has delivered: those below `end_sequence`.
  struct SkippedPrefix {
    std::uint64_t end_sequence = 0;
    std::optional<Generation> awaited_generation;  // Lines before its start have other numbers.
  };

  void list_closed_files();
  void add_closed_file(const std::string& key, const std::filesystem::path& path);
  void set_file(const std::string& key, File file);
  void forget_confirmed_files();
  Files::const_iterator find_pending_file(const ExportCursor& cursor) const;
  void open_stream(const std::string& key, const File& file);
  void read_stream(const File& file, std::size_t max_byte_count, ExportCursor::FileOffset& offset,
                   const LineVisitor& visit);
  bool check_skipped(const EventPrefix& prefix, std::string_view line);

  std::filesystem::path directory_;
  std::string start_timestamp_;
  ExportCursor confirmed_;
  ExportCursor read_;
  std::uint32_t open_number_ = 0;
  Files files_;                        // The open one, and those that are not confirmed.
  std::set<std::string> listed_keys_;  // Of the closed files whose coverage has been read.
  std::string stream_key_;             // Empty without `stream_`.
  std::unique_ptr<std::istream> stream_;
  std::map<std::uint32_t, SkippedPrefix> skipped_prefixes_;  // Of `stream_`, by partition.
};

}  // namespace chainkeeper
