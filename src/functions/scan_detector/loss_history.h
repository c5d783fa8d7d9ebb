// The intervals in which the cluster may have lost packets.
#pragma once

#include <array>
#include <cstdint>

#include "chainkeeper/table.h"
#include "operations.h"

namespace chainkeeper::scan_detector {

// A lost attempt or late answer is in no table, and a loss can take any number of them. So only a
// window outside these intervals proves a scan.
class LossHistory {
 public:
  explicit LossHistory(TableSetup& setup)
      : rows_(setup, "loss_history", {.phase = Phase::kComplete}) {}

  void record_loss(const RecordLoss& loss);

  // Returns whether a lost packet may have arrived from `start` to `end`.
  bool has_loss(Time start, Time end, bool is_hairpin = false) const;

 private:
  struct Interval {
    Time start = kNever;
    Time end;
  };

  // If more intervals matter, the closest two become one.
  struct Row {
    std::array<Interval, 14> intervals;
    Duration retention{};  // The longest of any RecordLoss.
  };

  Table<bool, Row> rows_;  // By RecordLoss::is_hairpin.
};

}  // namespace chainkeeper::scan_detector
