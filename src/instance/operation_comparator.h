#pragma once

#include <array>
#include <optional>
#include <vector>

#include "protocol/data_messages.h"

namespace chainkeeper {

// After a lost build, decides which of a function's requests only repeat executed ones, and finds
// the differences that no shard can see: a missing request, and one that blocks an executed one.
class OperationComparator {
 public:
  explicit OperationComparator(std::size_t shard_count);

  // Returns the last batch for which `shard` has executed operations, or nothing before its answer.
  std::optional<BatchIndex> get_executed_batch(Phase phase, std::size_t shard) const {
    return executed_batches_[to_index(phase)][shard];
  }
  // Requires a reply with ShardStatus::kQueried.
  void record_answer(const ShardReply& reply);
  bool has_all_answers() const { return unanswered_count_ == 0; }

  // The others require has_all_answers().

  bool is_withheld(Phase phase, std::size_t shard, BatchIndex batch) const {
    return batch > *get_executed_batch(phase, shard);
  }
  // The function has run `phase` of `batch`.
  void record_phase(Phase phase, std::size_t shard, BatchIndex batch, bool has_operations);

  // Returns the first batch whose complete phase waits for a withheld request.
  BatchIndex get_first_blocked_batch() const {
    return withheld_batches_[to_index(Phase::kProcess)];
  }
  // The function has run its phases up to the two batches. `awaits_reply` means that a request that
  // is not withheld has no result.
  OperationComparison get_comparison(BatchIndex processed_batch, BatchIndex completed_batch,
                                     bool awaits_reply) const;

 private:
  std::array<std::vector<std::optional<BatchIndex>>, kPhaseCount> executed_batches_;
  std::array<BatchIndex, kPhaseCount> last_executed_batches_{};                   // Of all shards.
  std::array<BatchIndex, kPhaseCount> withheld_batches_{UINT64_MAX, UINT64_MAX};  // The first ones.
  std::size_t unanswered_count_;
  bool has_missing_request_ = false;
};

}  // namespace chainkeeper
