// Reads the events of a collector's directory that a destination lacks.
#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <functional>
#include <istream>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "collector/event_archive.h"
#include "export/export_filter.h"
#include "export/export_progress.h"
#include "export/lost_leases.h"

namespace chainkeeper {

// The events that a destination needs, and that no readable file has.
struct ExportHoles {
  CollectedRanges ranges;
  std::string cause;                      // Of one hole; empty if there is none.
  std::size_t file_count = 0;             // Of the damaged, unreadable and removed files.
  std::uint32_t damaged_open_number = 0;  // Of the open file if it is damaged, or 0.
};

// It has two cursors: what has been read, and the part of that which the destination has confirmed.
//
// Invariant: a selected line is skipped only if it precedes its file's offset, or its batch is in
// the ranges of a selection that has it. A file that cannot be read delays no other.
// update_files throws if it cannot list the directory.
class ArchiveTail {
 public:
  using LineVisitor = std::function<void(const EventPrefix& prefix, std::string_view line)>;

  ArchiveTail(std::filesystem::path directory, ExportProgress confirmed);

  const ExportCursor& get_read_cursor() const { return read_; }
  const ExportProgress& get_progress() const { return progress_; }
  // `cursor` is an earlier result of get_read_cursor.
  void confirm_cursor(ExportCursor cursor);
  // Adds what the destination has confirmed to another collector.
  void add_delivery(ExportDelivery delivery);
  // Continues from the confirmed cursor.
  void rewind() { rewind_to(progress_.cursor); }
  // Continues from an earlier result of get_read_cursor.
  void rewind_to(const ExportCursor& cursor);

  // With `lists_directory`, or after a new open file, it also looks for new closed files, and
  // retries those with errors.
  void update_files(const OpenFileState& open_file, bool lists_directory);

  // Forgets the removed files whose events precede `expiry_time`.
  void forget_expired_files(Time expiry_time);

  // Visits the needed lines among about `max_byte_count` bytes. Returns false if none was left.
  // After a `recover` or a restore it also visits the releases of LostLeases.
  bool read_lines(std::size_t max_byte_count, const LineVisitor& visit);

  // Returns about the time of the first event that `cursor` lacks, or nothing if it lacks none.
  std::optional<Time> find_pending_time(const ExportCursor& cursor) const;
  // It leaves out the events before `expiry_time`.
  ExportHoles find_holes(Time expiry_time) const;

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

  // An earlier state of an open file. It gives ranges to a cursor within that file.
  struct CommitPoint {
    std::uint64_t byte_count = 0;
    PartitionRanges ranges;
  };

  struct FileError {
    std::string text;
    // Only for damaged lines: the file's ctime. Its other lines are sent, and it is read again once
    // that changes. Any other error ends at the next listing.
    std::optional<Duration> change_time;
  };

  void list_closed_files();
  void add_closed_file(const std::string& key, const std::filesystem::path& path);
  void set_file(const std::string& key, File file);
  void add_commit_point(const std::string& key, const OpenFileState& open_file);
  void set_error(const std::string& key, FileError error);
  void forget_confirmed_files();
  Files::const_iterator find_pending_file(const ExportCursor& cursor) const;
  void open_stream(const std::string& key, const File& file);
  void read_stream(const std::string& key, const File& file, std::size_t max_byte_count,
                   const LineVisitor& visit);
  void visit_repeated_block(const EventPrefix& prefix, std::string_view line,
                            const LineVisitor& visit);
  void visit_restore_releases(const std::string& cluster_id, const LineVisitor& visit);
  void visit_releases(const Rollback& rollback, const LineVisitor& visit);

  std::filesystem::path directory_;
  LostLeases lost_leases_{directory_};
  ExportProgress progress_;
  ExportCursor read_;
  std::uint32_t open_number_ = 0;
  Files files_;                        // The open one, and those that are not confirmed.
  std::set<std::string> listed_keys_;  // Of the closed files in the last listing.
  // Also of the files whose ranges are unknown, which `files_` lacks.
  std::map<std::string, FileError> errors_;
  std::map<std::string, std::deque<CommitPoint>> commit_points_;  // That are not confirmed.
  std::string stream_key_;                                        // Empty without `stream_`.
  std::unique_ptr<std::istream> stream_;
  ExportFilter filter_;  // Of `stream_`.
};

}  // namespace chainkeeper
