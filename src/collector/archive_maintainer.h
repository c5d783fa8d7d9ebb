// The collector's second thread. It does the work that may block for seconds: it seals closed
// files, removes expired ones, and exchanges files with other collectors.
#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "collector/closed_files.h"
#include "collector/event_archive.h"
#include "collector/file_exchange.h"
#include "net/socket_transport.h"

namespace chainkeeper {

class ArchiveMaintainer {
 public:
  struct Input {
    OpenFileState open_file;
    std::vector<NodeId> peers;       // The other collectors' file servers.
    std::string export_report;       // Sent to them once, unless it is empty.
    CollectedRanges missing_ranges;  // See FileExchange::set_missing_ranges.
    CollectorId collector_id = 0;    // See FileExchange::set_collector_id.
  };

  struct Output {
    std::uint32_t needed_file_number = 0;          // The caller closes this file if it is open.
    std::string problem;                           // For `status`; normally empty.
    std::map<NodeId, std::string> export_reports;  // New ones, by peer.
    CollectorId duplicate_id = 0;                  // The caller replaces its ID if it is this one.
  };

  // `directory` is that of an open EventArchive. The file server listens on `address`. Without
  // `retention`, no file expires.
  ArchiveMaintainer(std::filesystem::path directory, const SocketAddress& address,
                    std::optional<Duration> retention, Input input);

  const NodeId& get_file_server() const { return file_server_; }

  // It never waits for the disk.
  Output exchange_state(Input input);

 private:
  void run_loop(const std::stop_token& stop_token);
  void run_step(const Input& input);
  void remove_expired_files(const OpenFileState& open_file);
  std::string find_problem() const;

  std::filesystem::path directory_;
  std::optional<Duration> retention_;
  SocketTransport transport_;
  NodeId file_server_;
  ClosedFiles files_;
  FileExchange exchange_;
  std::uint32_t sealed_before_number_ = 0;  // seal_next_file has nothing to do before this file.
  MonotonicTime next_expiry_time_;
  MonotonicTime next_sealing_time_;
  std::string sealing_error_;
  std::string expiry_error_;

  std::mutex mutex_;  // For the next two.
  Input input_;
  Output output_;
  std::jthread thread_;
};

}  // namespace chainkeeper
