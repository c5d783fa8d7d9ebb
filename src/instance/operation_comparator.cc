#include "instance/operation_comparator.h"

#include <algorithm>

namespace chainkeeper {

OperationComparator::OperationComparator(std::size_t shard_count)
    : unanswered_count_(kPhaseCount * shard_count) {
  for (auto& batches : executed_batches_) batches.resize(shard_count);
}

void OperationComparator::record_answer(const ShardReply& reply) {
  const std::size_t phase = to_index(reply.id.phase);
  if (phase >= kPhaseCount || reply.id.shard.index >= executed_batches_[phase].size()) return;
  std::optional<BatchIndex>& batch = executed_batches_[phase][reply.id.shard.index];
  if (batch) return;
  batch = reply.last_executed_batch;
  last_executed_batches_[phase] = std::max(last_executed_batches_[phase], *batch);
  --unanswered_count_;
}

// If an earlier request is missing, that of the last batch has another first_index.
void OperationComparator::record_phase(Phase phase, std::size_t shard, BatchIndex batch,
                                       bool has_operations) {
  if (!has_operations) {
    has_missing_request_ |= batch == get_executed_batch(phase, shard);
  } else if (is_withheld(phase, shard, batch)) {
    withheld_batches_[to_index(phase)] = std::min(withheld_batches_[to_index(phase)], batch);
  }
}

OperationComparison OperationComparator::get_comparison(BatchIndex processed_batch,
                                                        BatchIndex completed_batch,
                                                        bool awaits_reply) const {
  const auto [process_batch, complete_batch] = last_executed_batches_;
  return {.has_conflict = has_missing_request_ || complete_batch >= get_first_blocked_batch(),
          .is_complete = !awaits_reply && processed_batch >= process_batch &&
                         completed_batch >= complete_batch,
          .last_executed_batch = std::max(process_batch, complete_batch),
          .first_withheld_batch = std::ranges::min(withheld_batches_)};
}

}  // namespace chainkeeper
