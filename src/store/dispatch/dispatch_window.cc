#include "store/dispatch/dispatch_window.h"

#include <algorithm>

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxUnfinishedBytes = std::size_t{4} << 20U;
constexpr std::size_t kMaxUnfinishedBatchCount = 512;
// A batch that waits for a shard is stalled only after this multiple of the stall timeout.
constexpr int kShardWaitFactor = 8;
// A shard that answers the instance's other requests is only busy, and a standby's requests would
// wait in the same queue.
constexpr int kBusyShardWaitFactor = 128;

}  // namespace

bool DispatchWindow::has_capacity_for(BatchIndex batch) const {
  const bool is_resend = !is_empty() && batch <= batches_.back().batch;
  return is_resend ||
         (byte_count_ < kMaxUnfinishedBytes && batches_.size() < kMaxUnfinishedBatchCount);
}

bool DispatchWindow::is_stalled(MonotonicTime now, Duration stall_timeout,
                                MonotonicTime saturation_time, bool gets_shard_replies) const {
  if (is_empty()) return false;
  const Duration age = now - batches_.front().time;
  if (age < stall_timeout) return false;
  if (age >= (gets_shard_replies ? kBusyShardWaitFactor : kShardWaitFactor) * stall_timeout)
    return true;
  const auto unprocessed =
      std::ranges::upper_bound(batches_, processed_, {}, &DispatchedBatch::batch);
  if (unprocessed == batches_.end() || now - stall_timeout < unprocessed->probe_time) return false;
  // While a saturated instance returns results, the batch is only queued. A switch would repeat the
  // backlog, and leave the standby with twice the load for the length of the penalty.
  return unprocessed->was_missed || now - saturation_time >= stall_timeout;
}

void DispatchWindow::add_batch(BatchIndex batch, std::size_t byte_count, BatchIndex finished_batch,
                               MonotonicTime now) {
  dispatched_ = batch;
  if (batch <= (is_empty() ? finished_batch : batches_.back().batch)) return;
  batches_.push_back({batch, byte_count, now});
  byte_count_ += byte_count;
}

void DispatchWindow::record_probe(MonotonicTime now) {
  for (auto batch = batches_.rbegin(); batch != batches_.rend() && batch->probe_time > now; ++batch)
    batch->probe_time = now;
}

void DispatchWindow::record_processed(BatchIndex batch) {
  processed_ = std::max(processed_, batch);
}

void DispatchWindow::record_finished(BatchIndex batch) {
  for (; !is_empty() && batches_.front().batch <= batch; batches_.pop_front()) {
    byte_count_ -= batches_.front().byte_count;
  }
}

void DispatchWindow::rewind(BatchIndex finished_batch, BatchIndex accepted_batch) {
  dispatched_ = std::min(finished_batch, accepted_batch);
  processed_ = finished_batch;
  record_finished(finished_batch);
  for (DispatchedBatch& batch : batches_) batch.was_missed = true;
}

}  // namespace chainkeeper
