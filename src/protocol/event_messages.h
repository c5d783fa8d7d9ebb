// Messages between a reader of events and a store node that leads partitions.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/shared_bytes.h"
#include "protocol/disk_report.h"
#include "protocol/types.h"

namespace chainkeeper {

// Names a collector's directory, so it outlasts a restart. Never 0.
using CollectorId = std::uint64_t;

// The end of a batch in a partition's event log. A batch that survives a recovery keeps its
// position, and the lost ones lie before the next generation, so a reader never goes back.
struct EventPosition {
  Generation generation = 0;  // That stamped the batch.
  BatchIndex batch = 0;       // 0 for the start of the cluster, also of a restored one.
  std::uint64_t next_sequence = 0;
  Time time;  // For the start of the cluster, that of its first batch.

  friend auto operator<=>(const EventPosition& left, const EventPosition& right) {
    return std::tie(left.generation, left.batch) <=> std::tie(right.generation, right.batch);
  }
  friend bool operator==(const EventPosition& left, const EventPosition& right) {
    return std::is_eq(left <=> right);
  }
};

// The batches after `start`, up to and including `end`.
struct EventRange {
  EventPosition start;
  EventPosition end;
};

struct EventBatch {
  EventPosition position;
  SharedBytes events;  // Encoded LoggedEvent values.
};

struct CollectorInfo {
  CollectorId id = 0;      // 0 for any other reader.
  std::string name;        // For operators.
  NodeId file_server;      // From which other collectors copy the files that they lack.
  bool is_single = false;  // The cluster has no other collector any more.
  std::string problem;     // For `status`; normally empty.
};

// What a partition's replicas know of a collector.
struct RegisteredCollector {
  CollectorId id = 0;
  std::string name;
  bool is_lagging = false;  // The partition does not wait for it; see CollectorSet.

  friend bool operator==(const RegisteredCollector&, const RegisteredCollector&) = default;
};

struct LogRequest {
  std::uint16_t partition = 0;
  std::optional<EventPosition> start;  // Absent: the last acknowledged position.
  EventPosition acknowledged;          // The reader no longer needs the events up to here.
};

// For all partitions that the recipient leads.
struct ReadEvents {
  static constexpr MessageType kType = MessageType::kReadEvents;
  std::uint32_t request_id = 0;
  // Empty in a probe. If the reply to that precedes the one to `request_id`, the latter was lost.
  std::vector<LogRequest> logs;
  CollectorInfo collector;
};

struct EventChunk {
  std::uint16_t partition = 0;
  // It starts after the requested position if the partition has forgotten the events before it.
  EventRange range;
  std::vector<EventBatch> batches;  // Those of `range` that have events.
  bool has_more = false;            // Otherwise `range` ends at the checkpoint.
  ImagePosition flushed_position;   // The disks of a quorum have reached it.
};

struct EventReply {
  static constexpr MessageType kType = MessageType::kEventChunk;
  std::uint32_t request_id = 0;
  std::vector<EventChunk> chunks;    // Of the requested partitions that the sender still leads.
  std::vector<NodeId> file_servers;  // Of their collectors. Only a collector gets them.
};

}  // namespace chainkeeper
