#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "store/partition/partition_entries.h"

namespace chainkeeper {

struct RetainedBatch {
  Time end_time;
  std::vector<SharedBytes> results;
};

// The results of the last committed batches, whose deltas standbys need. No snapshot has them.
class RetainedBatches {
 public:
  const std::deque<RetainedBatch>& get_batches() const { return batches_; }
  // Returns the size of all batches that were ever retained, as a multiple of the limit.
  double get_growth() const;

  // Also removes the batches that every instance has followed, and the oldest beyond the limit.
  void add_batch(const CommitEntry& entry, Time end_time);
  // A function that only `next` has gets empty results.
  void change_chain(const Chain& previous, const Chain& next);

 private:
  std::deque<RetainedBatch> batches_;
  std::size_t byte_count_ = 0;
  std::uint64_t total_byte_count_ = 0;
};

}  // namespace chainkeeper
