#pragma once

#include <cstddef>
#include <vector>

#include "state/row_store.h"

#include "chainkeeper/time.h"

namespace chainkeeper {

// After a stop, one batch would run every exact timer that has become due, and its result could
// exceed kMaxBatchResultBytes. This samples the deadlines of a partition's rows, to find how far
// one batch may advance the time.
class ExpiryPacer {
 public:
  static constexpr std::size_t kRowsPerStep = 32'768;

  // The timers up to `stamp_time` belong to earlier batches.
  explicit ExpiryPacer(Time stamp_time) : stamp_time_(stamp_time) {}

  void sample_rows(const RowStore& rows);

  // Returns the time at which about kRowsPerStep rows are due, or kNever if there are fewer.
  Time find_step_end();

 private:
  Time stamp_time_;
  std::vector<Time> deadlines_;  // At most one of each page.
};

}  // namespace chainkeeper
