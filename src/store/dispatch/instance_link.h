#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "protocol/data_messages.h"
#include "store/partition/leader_context.h"

namespace chainkeeper {

// Keeps one instance's cache of one partition warm: by a snapshot at first, then by the deltas of
// the committed batches that the instance did not process itself. An active instance differs from a
// standby only in that it is also sent the batches after the checkpoint.
class InstanceLink {
 public:
  InstanceLink(LeaderContext& context, std::size_t function_index, const NodeId& id);

  const NodeId& get_id() const { return id_; }
  bool is_warm() const { return state_ == State::kWarm; }
  // A switch to such an instance delays no packet noticeably.
  bool is_ready_to_take_over() const;
  bool awaits_first_position() const;
  // Returns the last batch whose deltas this link will not need, if it needs any.
  std::optional<BatchIndex> get_followed_batch() const;

  // `accepted_batch` is the last batch for which the leader has this function's result.
  void activate(BatchIndex accepted_batch);
  void deactivate();
  // Keeps a leader from returning to this instance for some time, longer on each repetition.
  void penalize();
  void detach();

  void handle_position(const InstancePosition& position, BatchIndex accepted_batch);
  void handle_result(BatchIndex batch);

  // Sends deltas and probes. Returns the next deadline.
  // `is_urgent` means that packets wait for an instance, so nothing is paced.
  MonotonicTime poll(BatchIndex accepted_batch, bool is_urgent);

  // Returns the batch to dispatch next, or nothing if the instance cannot take one now.
  std::optional<BatchIndex> get_next_batch() const;
  void dispatch(ProcessBatch& message);
  bool is_stalled() const;
  bool has_unfinished_batches() const { return !unfinished_batches_.empty(); }

 private:
  enum class State : std::uint8_t { kUnknown, kLoading, kWarm };

  struct DispatchedBatch {
    BatchIndex batch = 0;
    std::size_t byte_count = 0;
    MonotonicTime time;
  };

  LeaderHeader make_header() const;
  void set_state(State state);
  void note_finished(BatchIndex batch);
  void rewind_dispatch(BatchIndex accepted_batch);
  void send_snapshot();
  void send_deltas();
  MonotonicTime send_probe_if_due(BatchIndex accepted_batch);

  LeaderContext& context_;
  std::uint8_t function_index_;
  NodeId id_;
  State state_ = State::kUnknown;
  bool is_active_ = false;
  bool is_urgent_ = false;
  std::uint32_t epoch_;
  SnapshotHandle snapshot_;          // While it is loading.
  double snapshot_growth_ = 0;       // The state's retained growth when the snapshot was taken.
  BatchIndex paced_checkpoint_ = 0;  // When deltas were last sent.

  // Invariant: finished_ <= followed_, and finished_ <= processed_.
  BatchIndex finished_ = 0;    // Reported by the instance.
  BatchIndex processed_ = 0;   // Reported by the instance.
  BatchIndex followed_ = 0;    // Finished, or its deltas are sent.
  BatchIndex dispatched_ = 0;  // 0 unless active.
  std::deque<DispatchedBatch> unfinished_batches_;
  std::size_t unfinished_byte_count_ = 0;

  MonotonicTime creation_time_;
  bool has_answered_ = false;
  std::optional<MonotonicTime> probe_time_;
  bool awaits_position_ = false;
  BatchIndex probe_checkpoint_ = 0;
  bool is_caught_up_ = false;
  MonotonicTime progress_time_;

  MonotonicTime penalty_end_;
  Duration penalty_{};
};

}  // namespace chainkeeper
