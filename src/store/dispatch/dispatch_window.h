#pragma once

#include <cstddef>
#include <deque>

#include "protocol/types.h"

namespace chainkeeper {

// The batches that an active instance was sent and has not finished, and the bounds on them.
class DispatchWindow {
 public:
  // The partitions of a leader share its connection to an instance. With a longer queue of work, a
  // batch and its probe would wait behind the other partitions for longer than the stall timeout.
  static constexpr std::size_t kMaxUnprocessedRecordCount = 16'384;

  BatchIndex get_dispatched_batch() const { return dispatched_; }
  bool is_empty() const { return batches_.empty(); }
  bool has_capacity_for(BatchIndex batch) const;
  bool is_stalled(MonotonicTime now, Duration stall_timeout, bool gets_shard_replies) const;

  // `finished_batch` is the last batch that the instance is known to have finished.
  void add_batch(BatchIndex batch, std::size_t byte_count, std::size_t record_count,
                 BatchIndex finished_batch, MonotonicTime now);
  void record_probe(MonotonicTime now);
  // The instance has run the process phase up to `batch`, and may now wait for a shard.
  void record_processed(BatchIndex batch);
  void record_finished(BatchIndex batch);
  // The times are those of a BatchResult. An instance that mostly waits for shards has no queue of
  // work, and needs many records in flight.
  void record_result_times(Duration process_time, Duration shard_time) {
    limits_records_ = shard_time < process_time;
  }
  // The instance needs every batch after `finished_batch` again, and the leader every result after
  // `accepted_batch`.
  void rewind(BatchIndex finished_batch, BatchIndex accepted_batch);

 private:
  struct DispatchedBatch {
    BatchIndex batch = 0;
    std::size_t byte_count = 0;
    std::size_t record_count = 0;
    MonotonicTime time;                               // Of the first dispatch.
    MonotonicTime probe_time = MonotonicTime::max();  // Of the first probe after that.
  };

  bool has_record_capacity() const;

  BatchIndex dispatched_ = 0;
  BatchIndex processed_ = 0;
  std::deque<DispatchedBatch> batches_;
  std::size_t byte_count_ = 0;
  bool limits_records_ = false;
};

}  // namespace chainkeeper
