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
#include "export/export_session.h"

namespace chainkeeper {

// After any failure, it continues from the last cursor that the destination has confirmed.
class DestinationSender {
 public:
  struct Status {
    ExportCounts counts;
    Time sent_until;            // The destination has the events up to about this stamp time.
    std::string error;          // Empty unless the last connection has failed.
    bool is_host_down = false;  // See UdpHost::is_down.
  };

  // `directory` is that of the open EventArchive, whose files expire after `retention`.
  DestinationSender(ExportConfig config, const std::filesystem::path& directory,
                    std::optional<Duration> retention, std::string host_name,
                    UdpHostTable& udp_hosts, OpenFileState open_file);

  const ExportConfig& get_config() const { return config_; }
  ExportSelection get_selection() const { return {config_.event_types, config_.start_time}; }

  // None of these waits for the disk or the network.
  void set_input(const OpenFileState& open_file, bool is_sender);
  void add_peer_delivery(ExportDelivery delivery);
  CollectedRanges get_confirmed_ranges() const;
  Status get_status() const;
  // The result is never null, and is empty unless this collector is the sender.
  std::shared_ptr<const ExportHoles> get_holes() const;

 private:
  void run_loop(const std::stop_token& stop_token);
  void run_session(const std::stop_token& stop_token);
  bool read_input();
  void publish_holes(bool is_sender);
  void publish_progress(bool is_stalled);
  void save_cursor();

  const ExportConfig config_;
  const std::optional<Duration> retention_;
  const std::string host_name_;
  const std::filesystem::path cursor_path_;

  // Only the thread uses these.
  ArchiveTail tail_;
  UdpHostTable& udp_hosts_;
  std::shared_ptr<UdpHost> udp_host_;  // Of the last session. Its evidence outlasts that.
  Time archive_end_time_;
  MonotonicTime next_listing_time_;
  MonotonicTime next_saving_time_;
  SharedBytes saved_bytes_;
  Status status_;

  mutable std::mutex mutex_;  // For the rest.
  OpenFileState open_file_;
  bool is_sender_ = false;
  ExportProgress peer_progress_;  // Since the last read_input.
  CollectedRanges confirmed_ranges_;
  Status published_status_;
  std::shared_ptr<const ExportHoles> holes_ = std::make_shared<ExportHoles>();
  std::jthread thread_;
};

}  // namespace chainkeeper
