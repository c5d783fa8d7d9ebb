#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "store/dispatch/cache_replicator.h"
#include "store/dispatch/dispatch_window.h"
#include "store/dispatch/instance_health.h"
#include "store/dispatch/pause_detector.h"

namespace chainkeeper {

// The leader's end of its exchange with one instance. An active instance differs from a standby
// only in that it is also sent the batches after the checkpoint.
class InstanceLink {
 public:
  InstanceLink(LeaderContext& context, std::size_t segment_index, const NodeId& id);

  const NodeId& get_id() const { return id_; }
  BuildId get_build() const { return build_; }  // 0 until its first position.
  Utilization get_utilization() const { return utilization_; }
  bool is_warm() const { return cache_.is_warm(); }
  // A switch to such an instance delays no packet noticeably.
  bool is_ready_to_hedge() const;
  bool is_ready_to_take_over() const {
    return is_ready_to_hedge() && !health_.has_penalty(context_.store.now);
  }
  bool awaits_first_position() const;
  // Returns the last batch whose deltas this link will not need, if it needs any.
  std::optional<BatchIndex> get_followed_batch() const;

  // `accepted_batch` is the last batch for which the leader has this segment's result.
  void activate(BatchIndex accepted_batch);
  void deactivate();
  void penalize() { health_.penalize(context_.store.now); }
  bool has_lost_work() const { return health_.was_penalized(); }
  void detach();

  void handle_position(const InstancePosition& position, BatchIndex accepted_batch);
  void handle_result(const BatchResult& result);

  // Sends deltas and probes. Returns the next deadline.
  // `is_urgent` means that packets wait for an instance, so nothing is paced.
  MonotonicTime poll(BatchIndex accepted_batch, bool is_urgent);

  // Returns the batch to dispatch next, or nothing if the instance cannot take one now.
  std::optional<BatchIndex> get_next_batch() const;
  void dispatch(ProcessBatch& message);
  bool is_paused() const { return pauses_.is_paused(); }
  bool is_stalled() const;
  bool is_cut_from_shard() const { return health_.is_cut_from_shard(); }
  bool has_unfinished_batches() const { return !window_.is_empty(); }

 private:
  void send_deltas() { cache_.send_deltas(/*is_paced=*/!is_active_ && !is_urgent_); }
  MonotonicTime get_wait_start() const {
    return std::max(work_start_time_, cache_.get_progress_time());
  }
  void record_finished(BatchIndex batch);
  bool has_lost_result(BatchIndex finished_batch, BatchIndex accepted_batch) const;
  MonotonicTime detect_pause();
  MonotonicTime get_next_probe_time(BatchIndex accepted_batch) const;
  void send_probe();

  LeaderContext& context_;
  std::uint8_t segment_index_;
  NodeId id_;
  BuildId build_{};
  Utilization utilization_;
  bool is_active_ = false;
  bool is_urgent_ = false;
  bool gets_shard_replies_ = false;  // As in its last position.
  LogIndex probed_membership_index_ = 0;
  MonotonicTime work_start_time_;  // Of the activation, or the last dispatch to an empty window.
  CacheReplicator cache_;
  DispatchWindow window_;  // Empty unless active.
  InstanceHealth health_;
  PauseDetector pauses_;
};

}  // namespace chainkeeper
