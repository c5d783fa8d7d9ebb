#include "store/partition/event_log.h"

#include <algorithm>

#include "base/invariant.h"

namespace chainkeeper {

void EventLog::append(LoggedBatch batch) {
  CHECK_INVARIANT(batch.position > acknowledged, "batch {} has events, but {} is acknowledged",
                  batch.position.batch, acknowledged.batch);
  unacknowledged_byte_count += batch.count_bytes();
  batches.push_back(std::move(batch));
}

void EventLog::acknowledge(const EventPosition& position) {
  for (auto batch = std::ranges::upper_bound(batches, acknowledged, {}, &LoggedBatch::position);
       batch != batches.end() && batch->position <= position; ++batch) {
    unacknowledged_byte_count -= batch->count_bytes();
    acknowledged_byte_count += batch->count_bytes();
  }
  acknowledged = std::max(acknowledged, position);
  for (; acknowledged_byte_count > kMaxAcknowledgedBytes; batches.pop_front()) {
    acknowledged_byte_count -= batches.front().count_bytes();
    start = batches.front().position;
  }
}

}  // namespace chainkeeper
