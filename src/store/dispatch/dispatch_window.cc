#include "store/dispatch/dispatch_window.h"

#include <algorithm>

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxUnfinishedBytes = std::size_t{4} << 20U;
constexpr std::size_t kMaxUnfinishedBatchCount = 512;
// A batch that waits for a shard is stalled only after this multiple of the stall timeout.
constexpr int kShardWaitFactor = 8;

}  // namespace

bool DispatchWindow::has_capacity_for(BatchIndex batch) const {
  const bool is_resend = !is_empty() && batch <= batches_.back().batch;
  return is_resend ||
         (byte_count_ < kMaxUnfinishedBytes && batches_.size() < kMaxUnfinishedBatchCount);
}

bool DispatchWindow::is_stalled(MonotonicTime now, Duration stall_timeout) const {
  if (is_empty()) return false;
  const Duration age = now - batches_.front().time;
  if (age < stall_timeout) return false;
  if (age >= kShardWaitFactor * stall_timeout) return true;
  const auto unprocessed =
      std::ranges::upper_bound(batches_, processed_, {}, &DispatchedBatch::batch);
  return unprocessed != batches_.end() && now - unprocessed->time >= stall_timeout;
}

void DispatchWindow::add_batch(BatchIndex batch, std::size_t byte_count, BatchIndex finished_batch,
                               MonotonicTime now) {
  dispatched_ = batch;
  if (batch <= (is_empty() ? finished_batch : batches_.back().batch)) return;
  batches_.push_back({batch, byte_count, now});
  byte_count_ += byte_count;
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
}

}  // namespace chainkeeper
