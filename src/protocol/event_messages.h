// Messages between a reader of events and the leader of a partition.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "base/shared_bytes.h"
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

struct ReadEvents {
  static constexpr MessageType kType = MessageType::kReadEvents;
  std::uint16_t partition = 0;
  std::optional<EventPosition> start;  // Absent: the last acknowledged position.
  EventPosition acknowledged;          // The events up to here may be discarded.
  CollectorId collector = 0;           // 0 for any other reader.
  std::uint32_t request_id = 0;
  // Asks for an empty reply. If that precedes the chunk of `request_id`, the chunk was lost.
  bool is_probe = false;
};

struct EventChunk {
  static constexpr MessageType kType = MessageType::kEventChunk;
  std::uint16_t partition = 0;
  // It starts after the requested position if another reader has taken the events before it. Absent
  // for a standby collector.
  std::optional<EventRange> range;
  std::vector<EventBatch> batches;  // Those of `range` that have events.
  bool has_more = false;            // Otherwise `range` ends at the checkpoint.
  // These two are those of the request.
  std::uint32_t request_id = 0;
  bool is_probe = false;
};

}  // namespace chainkeeper
