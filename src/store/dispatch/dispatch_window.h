#pragma once

#include <cstddef>
#include <deque>

#include "protocol/types.h"

namespace chainkeeper {

// The batches that an active instance was sent and has not finished, and the bound on them.
class DispatchWindow {
 public:
  BatchIndex get_dispatched_batch() const { return dispatched_; }
  bool is_empty() const { return batches_.empty(); }
  bool has_capacity_for(BatchIndex batch) const;
  // `saturation_time` is as in PeerMonitor.
  bool is_stalled(MonotonicTime now, Duration stall_timeout, MonotonicTime saturation_time,
                  bool gets_shard_replies) const;

  // `finished_batch` is the last batch that the instance is known to have finished.
  void add_batch(BatchIndex batch, std::size_t byte_count, BatchIndex finished_batch,
                 MonotonicTime now);
  void record_probe(MonotonicTime now);
  // The instance has run the process phase up to `batch`, and may now wait for a shard.
  void record_processed(BatchIndex batch);
  void record_finished(BatchIndex batch);
  // The instance needs every batch after `finished_batch` again, and the leader every result after
  // `accepted_batch`.
  void rewind(BatchIndex finished_batch, BatchIndex accepted_batch);

 private:
  struct DispatchedBatch {
    BatchIndex batch = 0;
    std::size_t byte_count = 0;
    MonotonicTime time;                               // Of the first dispatch.
    MonotonicTime probe_time = MonotonicTime::max();  // Of the first probe after that.
    bool was_missed = false;                          // The instance has asked for it again.
  };

  BatchIndex dispatched_ = 0;
  BatchIndex processed_ = 0;
  std::deque<DispatchedBatch> batches_;
  std::size_t byte_count_ = 0;
};

}  // namespace chainkeeper
