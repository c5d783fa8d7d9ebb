// What a cluster did, as its clients saw it: the input of the verifier.
#pragma once

#include <cstdint>
#include <map>
#include <stdexcept>
#include <string>
#include <vector>

#include "protocol/snapshot.h"
#include "runtime/outcome.h"
#include "verify/order_stream.h"

namespace chainkeeper {

// The history differs from every failure-free run.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The stamped records of one partition and their received outcomes, in stamp order. Ticks change
// no result, so they are left out. Progress records are among the events. The verifier reads ahead
// of the outcomes that it checks, and may do the two at once in two threads.
class PartitionSource {
 public:
  virtual ~PartitionSource() = default;

  // Appends at most `max_record_count` records with their stamp times, and none only at the end.
  virtual void read_records(ByteWriter& records, std::size_t max_record_count) = 0;

  // Throws Violation unless the next received outcome equals `expected`.
  virtual void check_outcome(const Outcome& expected) = 0;

  // Throws Violation if a received outcome is left.
  virtual void check_end() = 0;
};

using SnapshotMap = std::map<GroupId, Snapshot>;

// The number of rows by function ID and table name.
using RowCounts = std::map<std::pair<std::size_t, std::string>, std::uint64_t>;

// A point in the history of a partition: after the stamps before `next_sequence`, and after the
// timers that are due at `time`.
struct StampPosition {
  std::uint64_t next_sequence = 0;
  Time time;

  void advance(const Outcome& outcome) {
    if (outcome.verdict == Verdict::kLost) return;
    next_sequence = outcome.sequence + (outcome.kind == RecordKind::kTick ? 0 : 1);
    time = outcome.time;
  }

  friend auto operator<=>(const StampPosition&, const StampPosition&) = default;
};

struct PartitionEvents {
  std::vector<FunctionEvent> events;  // In log order.
  std::vector<OrderStream> order_streams;
  std::vector<ReloadStamp> reloads;
  std::vector<ProgressStamp> progress;
  // With a live clock, timers keep firing after the final snapshot. If this is later than that
  // snapshot, it is the time of the checkpoint at which `events` ends.
  Time end_time;

  // Ignores a StoreEvent, which is no result of the functions.
  void add_event(LoggedEvent event);
};

// What was read from the store.
struct StoreHistory {
  std::vector<PartitionEvents> partitions;
  SnapshotMap final_snapshots;    // Of every group, after the last record.
  SnapshotMap initial_snapshots;  // One cut before the first record; empty for a new cluster.
  bool has_live_clock = false;
};

// Returns the PartitionSummary or ShardSummary of `snapshot`. Throws DecodeError.
template <typename Summary>
Summary read_summary(const Snapshot& snapshot) {
  if (snapshot.empty() || snapshot.front().kind != PieceKind::kSummary) {
    throw DecodeError("snapshot does not start with a summary");
  }
  ByteReader reader(snapshot.front().bytes.get_view());
  return decode<Summary>(reader);
}

}  // namespace chainkeeper
