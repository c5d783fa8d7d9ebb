#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/smoothed_delay.h"
#include "protocol/frame_spacer.h"

namespace chainkeeper {

// Spaces a leader's batches so that the chain holds about one for every two of its steps: the
// stamp, each function and the commit. A batch costs some 20 messages whatever its size, so larger
// batches relieve a cluster whose latency grows with its load, and add only a fraction to that
// latency.
//
// One edge spaces its frames itself. Those of several edges arrive at any time, so the leader
// spaces their batches as widely, and more for each run, which costs it two datagrams. The interval
// is at least half the frame spacing.
class BatchPacer {
 public:
  explicit BatchPacer(std::size_t function_count) : step_count_(function_count + 2) {}

  MonotonicTime get_next_batch_time() const {
    const Duration shared_interval =
        edge_change_count_ == 0
            ? Duration::zero()
            : std::max(std::min(kMinSharedInterval + edge_change_count_ * kIntervalPerRun,
                                kMaxSharedInterval),
                       get_frame_spacing() / 2);
    return batch_time_ + std::max(2 * latency_ / step_count_, shared_interval);
  }

  Duration get_frame_spacing() const { return spacer_.get_spacing(); }
  // `send_cost` is that of the store node's frames. The messages of batches are estimated from it,
  // because a connection also carries much that no spacing would save.
  void update_frame_spacing(Duration send_cost, MonotonicTime now) {
    const Duration frame_cost = send_cost - std::exchange(frame_send_cost_, send_cost);
    send_cost_ +=
        std::chrono::duration_cast<Duration>(frame_cost * (1 + kSendsPerBatch / mean_run_count_));
    // An edge's round trip adds a third to the two of the stamp and the commit.
    spacer_.update_spacing(send_cost_, loaded_latency_ * 3 / 2, now);
  }

  // Returns whether only a full batch may follow before an earlier one commits, as in RFC 896. The
  // backlog of an overload then grows in records, but not in batches, which are what a shard pays
  // for. A single stall does not cause this, because the latency is that of a committed batch.
  bool awaits_commit() const { return sample_ && last_latency_ >= kMaxPipelinedLatency; }

  // Call it for each run of the open batch.
  void record_run(std::uint64_t edge) {
    if (last_edge_.value_or(edge) != edge) ++edge_change_count_;
    last_edge_ = edge;
  }

  Duration get_latency() const { return latency_; }

  // `end_sequence` follows the last record of the batch.
  void record_batch(std::uint64_t end_sequence, MonotonicTime now, MonotonicTime host_now) {
    batch_time_ = now;
    mean_run_count_ += (std::exchange(edge_change_count_, 0) + 1 - mean_run_count_) / 8;
    if (!sample_) sample_ = {end_sequence, now, host_now};
  }

  void record_checkpoint(std::uint64_t next_sequence, MonotonicTime now, MonotonicTime host_now) {
    if (!sample_ || next_sequence < sample_->end_sequence) return;
    last_latency_ = host_now - sample_->host_time;
    latency_ = smooth_delay(latency_, std::min(now - sample_->time, kMaxLatency), /*weight=*/4);
    loaded_latency_ = smooth_delay(loaded_latency_,
                                   std::min(now - sample_->time, kMaxLoadedLatency), /*weight=*/4);
    sample_.reset();
  }

 private:
  // To the followers and the standby, and as the follower of other partitions.
  static constexpr double kSendsPerBatch = 6;
  static constexpr Duration kMaxLatency = 30ms;
  static constexpr Duration kMaxLoadedLatency = 400ms;
  static constexpr Duration kMaxPipelinedLatency = 1s;
  static constexpr Duration kMinSharedInterval = 500us;
  static constexpr Duration kIntervalPerRun = 25us;
  static constexpr Duration kMaxSharedInterval = 1ms;

  struct Sample {
    std::uint64_t end_sequence = 0;
    MonotonicTime time;
    MonotonicTime host_time;  // Unlike `time`, it includes long pauses.
  };

  int step_count_;
  MonotonicTime batch_time_;
  std::optional<std::uint64_t> last_edge_;
  int edge_change_count_ = 0;  // Since batch_time_.
  std::optional<Sample> sample_;
  Duration latency_{};         // Smoothed, from the proposal of a batch to its commit.
  Duration loaded_latency_{};  // Likewise, but it also shows the queues of a saturated host.
  Duration last_latency_{};
  FrameSpacer spacer_;
  double mean_run_count_ = 1;  // Of a batch.
  Duration frame_send_cost_{};
  Duration send_cost_{};  // With the estimate for batches.
};

}  // namespace chainkeeper
