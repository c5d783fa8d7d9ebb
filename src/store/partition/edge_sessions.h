#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <span>

#include "base/added_field.h"
#include "runtime/action.h"
#include "store/partition/stamped_batch.h"

namespace chainkeeper {

// What a run counts for in the window beyond its records.
inline constexpr std::size_t kRunOverheadBytes = 1024;

// The outcomes of committed records of one run that fit one egress frame. They share no buffer with
// the batch, so an edge that does not acknowledge them retains nothing of other edges.
struct OutcomeFrame {
  EdgeSequence first = 0;
  EdgeSequence end = 0;
  BatchStamps stamps;
  std::uint64_t window_byte_count = 0;  // That of the run in its last frame, and else 0.
  SharedBytes actions;                  // From merge_actions.
};

// An edge's monotonic time plus `offset` was the functions' steady time, as of the steady `time`.
struct SteadyMapping {
  Duration offset{};
  Time time;
};

struct EdgeSession {
  SocketAddress address;
  EdgeSequence stamped = 0;
  EdgeSequence acknowledged = 0;
  Time last_time;
  bool has_packets = false;  // Otherwise it is of a command, whose process has probably exited.
  std::deque<OutcomeFrame> frames;       // Not completely acknowledged.
  EdgeSequence second_pass_end = 0;      // That of its last run with a second pass.
  std::uint64_t outcome_byte_count = 0;  // The sum of `window_byte_count` in `frames`.
  SteadyMapping steady_mapping;          // Of its last run with packets.
  // The edge has the outcomes before this one, and may still hold their packets for a flush. At
  // most two of `frames` stand for them, with only their first stamps.
  AddedField<8, EdgeSequence> received;
};

// The replicated end of the edge streams, and the window that they share. An aggregate, so that
// snapshots can encode it.
struct EdgeSessions {
  // `clock_step_sum` is that of the progress records before `entry`.
  void add_stamped_runs(const StampEntry& entry, Duration clock_step_sum);
  void add_stamped_run(const RecordRun& run, Duration clock_step_sum);
  // For a run that a recovery has discarded.
  void free_run(const RecordRun& run);
  // `scratch` is overwritten.
  void store_outcomes(const StampedBatch& batch, std::span<const ActionList> stages,
                      ByteWriter& scratch);
  void acknowledge_outcomes(EdgeId edge, EdgeSequence sequence);
  void free_received_outcomes(EdgeId edge, EdgeSequence received);
  void evict_idle_session();

  std::map<EdgeId, EdgeSession> by_edge;
  // The window size of all runs that were ever stamped, and of those that are gone again.
  std::uint64_t stamped_byte_count = 0;
  std::uint64_t freed_byte_count = 0;
  std::uint64_t outcome_byte_count = 0;  // Of all sessions.
};

}  // namespace chainkeeper
