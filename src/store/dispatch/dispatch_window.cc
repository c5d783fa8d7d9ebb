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
  return is_resend || (byte_count_ < kMaxUnfinishedBytes &&
                       batches_.size() < kMaxUnfinishedBatchCount && has_record_capacity());
}

bool DispatchWindow::has_record_capacity() const {
  if (!limits_records_) return true;
  std::size_t record_count = 0;
  for (auto batch = batches_.rbegin(); batch != batches_.rend() && batch->batch > processed_;
       ++batch)
    record_count += batch->record_count;
  return record_count < kMaxUnprocessedRecordCount;
}

bool DispatchWindow::is_stalled(MonotonicTime now, Duration stall_timeout,
                                bool gets_shard_replies) const {
  if (is_empty()) return false;
  const Duration age = now - batches_.front().time;
  if (age < stall_timeout) return false;
  if (age >= (gets_shard_replies ? kBusyShardWaitFactor : kShardWaitFactor) * stall_timeout)
    return true;
  // Only an instance that returns no results is probed, so one with a backlog is not stalled.
  const auto unprocessed =
      std::ranges::upper_bound(batches_, processed_, {}, &DispatchedBatch::batch);
  return unprocessed != batches_.end() && now - stall_timeout >= unprocessed->probe_time;
}

void DispatchWindow::add_batch(BatchIndex batch, std::size_t byte_count, std::size_t record_count,
                               BatchIndex finished_batch, MonotonicTime now) {
  dispatched_ = batch;
  if (batch <= (is_empty() ? finished_batch : batches_.back().batch)) return;
  batches_.push_back({batch, byte_count, record_count, now});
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
}

}  // namespace chainkeeper
