#include "store/partition/retained_batches.h"

#include "protocol/data_messages.h"
#include "store/partition/deployment.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxRetainedBytes = std::size_t{64} << 20U;
constexpr std::size_t kRetainedBatchOverheadBytes = 1024;

std::size_t count_bytes(const RetainedBatch& batch) {
  std::size_t byte_count = kRetainedBatchOverheadBytes;
  for (const SharedBytes& result : batch.results) byte_count += result.size();
  return byte_count;
}

}  // namespace

double RetainedBatches::get_growth() const {
  return static_cast<double>(total_byte_count_) / kMaxRetainedBytes;
}

void RetainedBatches::add_batch(const CommitEntry& entry, Time end_time) {
  batches_.push_back({end_time, entry.results});
  const std::size_t byte_count = count_bytes(batches_.back());
  byte_count_ += byte_count;
  total_byte_count_ += byte_count;
  while (!batches_.empty() && (entry.batch - batches_.size() < entry.followed_batch ||
                               byte_count_ > kMaxRetainedBytes)) {
    byte_count_ -= count_bytes(batches_.front());
    batches_.pop_front();
  }
}

void RetainedBatches::change_chain(const Chain& previous, const Chain& next) {
  for (RetainedBatch& batch : batches_) {
    byte_count_ -= count_bytes(batch);
    reorder_by_function(batch.results, previous, next,
                        [] { return encode_to_bytes(FunctionResult{}); });
    byte_count_ += count_bytes(batch);
  }
}

}  // namespace chainkeeper
