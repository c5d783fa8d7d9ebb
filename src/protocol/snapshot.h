// Snapshots: the state of a group as of one log index, in pieces that share the live pages.
// The receiver pulls the pieces, so it sets the pace.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "net/node.h"
#include "protocol/types.h"
#include "state/table_set.h"

namespace chainkeeper {

enum class PieceKind : std::uint8_t {
  kSummary,   // Always first: a PartitionSummary or a ShardSummary.
  kPage,      // The next page of a table.
  kInternal,  // Needed only by replicas.
  kRecovery,  // A RecoveryScope, for the first record of a restored partition. No file has it.
  // Protocol 8. The DurableTables of a function, for a restored partition's first image. No file
  // has it.
  kDurableTables,
  kReload,  // Likewise. The summary's configuration is not the one that the functions last had.
};

struct SnapshotPiece {
  PieceKind kind = PieceKind::kSummary;
  std::uint8_t function_id = 0;
  std::uint8_t table_index = 0;
  SharedBytes bytes;
};

using Snapshot = std::vector<SnapshotPiece>;

// The checkpoint that a partition's tables are at.
struct PartitionSummary {
  BatchIndex batch = 0;
  std::uint64_t next_sequence = 0;
  Time time;
  ConfigVersion config_version{};
};

struct ShardSummary {
  std::uint64_t operation_count = 0;
  std::uint64_t suppressed_operation_count = 0;
  Time time;
};

// Appends the pages of one table.
void append_pages(Snapshot& snapshot, std::size_t function_id, std::size_t table_index,
                  const std::vector<SharedBytes>& pages);

// Loads the pages of one function into empty tables. Throws DecodeError.
void load_pages(const Snapshot& snapshot, std::size_t function_id, TableSet& tables);

// Names a snapshot that a node offers.
struct SnapshotHandle {
  std::uint64_t id = 0;
  std::uint32_t piece_count = 0;

  friend bool operator==(const SnapshotHandle&, const SnapshotHandle&) = default;
};

// A `first_piece` at the end releases the snapshot.
struct FetchPieces {
  static constexpr MessageType kType = MessageType::kFetchPieces;
  std::uint64_t snapshot_id = 0;
  std::uint32_t first_piece = 0;
  // If not 0, this is a probe, which keeps the snapshot offered and is answered without pieces.
  std::uint32_t probed_attempt = 0;
};

struct Pieces {
  static constexpr MessageType kType = MessageType::kPieces;
  std::uint64_t snapshot_id = 0;
  std::uint32_t first_piece = 0;
  std::vector<SnapshotPiece> pieces;  // Empty if the snapshot is no longer offered.
  bool is_overdue = false;  // The transfer is behind the changes, so the receiver must not pause.
  std::uint32_t probed_attempt = 0;  // In the answer to a probe, if the snapshot is still offered.
};

// Asks the leader of a group for its summary and tables.
struct RequestSnapshot {
  static constexpr MessageType kType = MessageType::kRequestSnapshot;
  GroupId group;
  std::uint64_t request_id = 0;
  // If not 0, only a flushed state at this revision will do, which excludes that of a replaced
  // leader.
  PauseRevision pause_revision = 0;
};

struct SnapshotOffer {
  static constexpr MessageType kType = MessageType::kSnapshotOffer;
  GroupId group;
  std::uint64_t request_id = 0;
  SnapshotHandle snapshot;
};

// Holds the snapshots that a node offers, until they are fetched or abandoned.
class SnapshotServer {
 public:
  explicit SnapshotServer(Transport& transport) : transport_(transport) {}

  SnapshotHandle offer(Snapshot snapshot, MonotonicTime now);
  bool is_offered(const SnapshotHandle& handle) const { return offers_.contains(handle.id); }
  std::size_t get_offer_count() const { return offers_.size(); }
  // The changes after a snapshot are kept only up to a limit, and a transfer that outlasts them
  // must start again. Their `limit_share` so far therefore sets the pace of the transfer.
  void report_changes(const SnapshotHandle& handle, double limit_share);
  void handle_fetch(const NodeId& from, const FetchPieces& fetch, MonotonicTime now);
  void expire_offers(MonotonicTime now);

 private:
  struct Offer {
    Snapshot snapshot;
    MonotonicTime last_use;
    double due_share = 0;  // Of the pieces.
  };

  Transport& transport_;
  std::map<std::uint64_t, Offer> offers_;
  std::uint64_t last_id_ = 0;
};

enum class FetchPriority : std::uint8_t {
  kUrgent,
  kBackground,  // No packet waits for the snapshot, so it leaves most of a slow link to traffic.
};

// Pulls one snapshot, with one request in flight. On a slow link a late reply is still queued, and
// a copy would delay everything behind it. The fetcher therefore sends probes instead, and repeats
// the request only if a probe's answer overtakes the reply.
class SnapshotFetcher {
 public:
  SnapshotFetcher(Transport& transport, const NodeId& source, const SnapshotHandle& handle,
                  FetchPriority priority, MonotonicTime now);

  bool is_fetching(const NodeId& source, const SnapshotHandle& handle) const {
    return source == source_ && handle == handle_;
  }

  // Passes the pieces to `consume` if they are the next ones of this snapshot.
  void handle_pieces(const NodeId& from, Pieces& pieces, MonotonicTime now,
                     const std::function<void(SnapshotPiece&&)>& consume);

  void end_pause(MonotonicTime now) {
    if (!first_request_time_) next_request_time_ = now;
  }

  // Sends a request that is due, or a probe for one that got no answer. Returns the next deadline.
  MonotonicTime poll(MonotonicTime now);

  bool is_complete() const { return next_piece_ == handle_.piece_count; }
  bool has_failed(MonotonicTime now) const;

 private:
  void send_request(MonotonicTime now);
  void send_probe(MonotonicTime now);
  void schedule_probe(MonotonicTime now);
  void check_connection(MonotonicTime now);

  Transport* transport_;
  NodeId source_;
  SnapshotHandle handle_;
  FetchPriority priority_;
  std::uint32_t next_piece_ = 0;
  std::optional<MonotonicTime> first_request_time_;  // For `next_piece_`.
  MonotonicTime next_request_time_;
  MonotonicTime progress_time_;  // When a reply, or any byte from the source, last arrived.
  std::uint32_t attempt_ = 0;    // Counts the requests.
  MonotonicTime check_time_;
  std::uint64_t received_byte_count_ = 0;  // At `check_time_`.
  bool is_withdrawn_ = false;
};

}  // namespace chainkeeper
