// The thread that sends the archive to one destination, and stores its cursor.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "config/export_config.h"
#include "export/archive_tail.h"

namespace chainkeeper {

// After any failure, it continues from the last cursor that the destination has confirmed.
class DestinationSender {
 public:
  struct Status {
    std::uint64_t record_count = 0;   // With repeats.
    std::uint64_t skipped_count = 0;  // Of the events that the format cannot represent.
    std::size_t damaged_file_count = 0;
    Time sent_until;    // The destination has the events up to about this stamp time.
    std::string error;  // Empty unless the last connection has failed.
  };

  // `directory` is that of the open EventArchive.
  DestinationSender(ExportConfig config, const std::filesystem::path& directory,
                    std::string host_name, OpenFileState open_file);

  const ExportConfig& get_config() const { return config_; }

  // None of these waits for the disk or the network.
  void set_input(const OpenFileState& open_file, bool is_sender);
  void add_peer_ranges(const CollectedRanges& ranges);
  CollectedRanges get_confirmed_ranges() const;
  Status get_status() const;

 private:
  class Session;

  void run_loop(const std::stop_token& stop_token);
  void run_session(const std::stop_token& stop_token);
  bool read_input();
  void publish_progress(bool is_stalled);
  void save_cursor();

  const ExportConfig config_;
  const std::string host_name_;
  const std::filesystem::path cursor_path_;

  // Only the thread uses these.
  ArchiveTail tail_;
  Time archive_end_time_;
  MonotonicTime next_listing_time_;
  MonotonicTime next_saving_time_;
  SharedBytes saved_bytes_;
  Status status_;

  mutable std::mutex mutex_;  // For the rest.
  OpenFileState open_file_;
  bool is_sender_ = false;
  CollectedRanges peer_ranges_;
  CollectedRanges confirmed_ranges_;
  Status published_status_;
  std::jthread thread_;
};

}  // namespace chainkeeper
