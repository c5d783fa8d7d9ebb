#pragma once

#include <cstdint>
#include <vector>

#include "base/monotonic_time.h"
#include "state/row_store.h"

namespace chainkeeper {

// After a stop, one batch would run every exact timer that has become due, and its result could
// exceed kMaxBatchResultBytes. This samples the deadlines of a partition's rows, to find how far
// one batch may advance the time.
class ExpiryPacer {
 public:
  static constexpr int kTimersPerStep = 32'768;
  // Any handler may set its timer again, so each due row counts as a timer with this period.
  static constexpr Duration kMinPeriod = 500ms;

  explicit ExpiryPacer(Time stamp_time) : stamp_time_(stamp_time) {}

  void sample_rows(const RowStore& rows);

  // Returns the time by which about kTimersPerStep timers can have run, or kNever without a timer.
  // No stamp time separates the timers of one deadline. Call it once.
  Time find_step_end();

  // Returns up to `max_count` ascending deadlines, with about equally many timers between them.
  std::vector<Time> list_deadlines(Time end_time, std::size_t max_count) const;

 private:
  struct Sample {
    Time deadline;
    std::uint32_t row_count = 0;  // That it stands for.
  };

  Time stamp_time_;
  std::vector<Sample> samples_;
};

}  // namespace chainkeeper
