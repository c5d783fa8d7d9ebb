#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Spaces a leader's batches so that about kBatchesPerLatency are in the chain at once. A batch
// costs some 20 messages whatever its size, so larger batches relieve a cluster whose latency
// grows with its load, and add only a fraction to that latency.
class BatchPacer {
 public:
  MonotonicTime get_next_batch_time() const { return batch_time_ + latency_ / kBatchesPerLatency; }

  // `end_sequence` follows the last record of the batch.
  void note_batch(std::uint64_t end_sequence, MonotonicTime now) {
    batch_time_ = now;
    if (!sample_) sample_ = {end_sequence, now};
  }

  void note_checkpoint(std::uint64_t next_sequence, MonotonicTime now) {
    if (!sample_ || next_sequence < sample_->end_sequence) return;
    // A failover is one long sample, which says nothing about the load.
    const Duration latency = std::min({now - sample_->time, 2 * latency_ + 1ms, kMaxLatency});
    latency_ += (latency - latency_) / 4;
    sample_.reset();
  }

 private:
  static constexpr int kBatchesPerLatency = 3;
  static constexpr Duration kMaxLatency = 30ms;

  struct Sample {
    std::uint64_t end_sequence = 0;
    MonotonicTime time;
  };

  MonotonicTime batch_time_;
  std::optional<Sample> sample_;
  Duration latency_{};  // Smoothed, from the proposal of a batch to its commit.
};

}  // namespace chainkeeper
