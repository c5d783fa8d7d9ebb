// Fills the gaps in a collector's directory with copies of other collectors' sealed files.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "collector/closed_files.h"
#include "collector/event_archive.h"
#include "collector/file_messages.h"
#include "net/node.h"

namespace chainkeeper {

// It sends each peer the ranges that it has or will get from the partitions, and copies the files
// that have any other. One request is in flight at a time. Handlers block on the disk.
class FileExchange final : public Node {
 public:
  FileExchange(Transport& transport, ClosedFiles& files) : transport_(transport), files_(files) {}

  // `is_sealed` says whether every file before the open one is sealed, if it can be.
  void update_state(OpenFileState open_file, bool is_sealed, const std::vector<NodeId>& peers);

  // `ranges` are in damaged or missing files. Each is copied again, once while it stays in the set.
  void set_missing_ranges(const CollectedRanges& ranges);

  // Sends `id` to the peers, unless it is 0.
  void set_collector_id(CollectorId id) { collector_id_ = id; }
  // Returns an ID that this collector must replace because a peer keeps it, or 0.
  CollectorId get_duplicate_id() const { return duplicate_id_; }

  // Returns the number of a file that a peer needs, and that must be closed for that, or 0.
  std::uint32_t get_needed_file_number() const { return needed_file_number_; }
  // Returns whether a peer has, or may have, events that this directory lacks.
  bool is_catching_up() const;
  // Of the last copy that failed, until a peer has no more files.
  const std::string& get_error() const { return error_; }

  void send_export_report(const std::string& report);
  // Returns the latest one of each peer that has sent one since the last call.
  std::map<NodeId, std::string> take_export_reports() { return std::exchange(export_reports_, {}); }

  void handle_message(const NodeId& from, ByteView message, MonotonicTime now) override;
  void handle_datagram(const SocketAddress&, ByteView, MonotonicTime) override {}
  void handle_disconnect(const NodeId& /*peer*/, MonotonicTime /*now*/) override {}
  MonotonicTime poll(MonotonicTime now) override;

 private:
  struct Peer {
    MonotonicTime next_request_time;
    bool may_have_missing_files = true;
  };

  // The copying of one list of files.
  struct Transfer {
    NodeId peer;
    MonotonicTime deadline;  // Of the request in flight.
    std::deque<SealedFileName> names;
    std::uint64_t offset = 0;  // In the first of them.
  };

  void restart_comparison();
  void serve_list(const NodeId& from, const ListMissingFiles& request);
  void serve_part(const NodeId& from, const FetchFilePart& request);
  CollectedRanges get_known_ranges() const;
  void handle_list(const MissingFileList& list, MonotonicTime now);
  void handle_part(const FilePart& part, MonotonicTime now);
  void fetch_next_part(MonotonicTime now);
  void finish_transfer(bool is_complete, Duration delay, MonotonicTime now);

  Transport& transport_;
  ClosedFiles& files_;
  OpenFileState open_file_;
  bool is_sealed_ = false;
  std::uint32_t needed_file_number_ = 0;
  CollectedRanges missing_ranges_;
  CollectorId collector_id_ = 0;
  CollectorId duplicate_id_ = 0;
  std::map<NodeId, Peer> peers_;
  std::optional<Transfer> transfer_;
  std::uint64_t request_id_ = 0;
  std::string error_;
  std::map<NodeId, std::string> export_reports_;
};

}  // namespace chainkeeper
