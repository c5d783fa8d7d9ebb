#pragma once

#include <cstdint>
#include <optional>

#include "protocol/data_messages.h"
#include "store/partition/leader_context.h"

namespace chainkeeper {

// Keeps one instance's cache of one partition warm: by a snapshot at first, then by the deltas of
// the committed batches that the instance did not process itself.
//
// `is_urgent` means that packets wait for an instance, so nothing is paced.
class CacheReplicator {
 public:
  CacheReplicator(LeaderContext& context, std::size_t segment_index, const NodeId& instance);

  bool is_warm() const { return state_ == State::kWarm; }
  std::uint32_t get_attempt() const { return attempt_; }
  BatchIndex get_finished_batch() const { return finished_; }
  BatchIndex get_followed_batch() const { return followed_; }
  // Returns when the state last changed, or the instance last finished a batch.
  MonotonicTime get_progress_time() const { return progress_time_; }
  // Returns whether the deltas after get_followed_batch() must be retained.
  bool needs_deltas() const;
  LeaderHeader make_header() const;

  // Returns whether the cache can continue from `position`. If not, it is loaded again.
  bool check_position(const InstancePosition& position, bool is_urgent);
  // Starts an attempt in which the cache is warm, and all after `finished_batch` is sent again.
  void rewind(BatchIndex finished_batch);
  void record_finished(BatchIndex batch);
  // Messages may be lost, so the cache's position is unknown.
  void forget_position();

  void send_deltas(bool is_paced);
  void poll(bool is_active, bool is_urgent);

 private:
  enum class State : std::uint8_t { kUnknown, kLoading, kWarm };

  void set_state(State state);
  void send_snapshot(bool is_urgent);

  LeaderContext& context_;
  const SegmentConfig& segment_;
  NodeId instance_;
  State state_ = State::kUnknown;
  std::uint32_t attempt_;
  MonotonicTime progress_time_;
  SnapshotHandle snapshot_;          // While it is loading.
  double snapshot_growth_ = 0;       // The state's retained growth when the snapshot was taken.
  BatchIndex paced_checkpoint_ = 0;  // When deltas were last sent.

  // Invariant: finished_ <= followed_.
  BatchIndex finished_ = 0;  // Reported by the instance.
  BatchIndex followed_ = 0;  // Finished, or its deltas are sent.
};

}  // namespace chainkeeper
