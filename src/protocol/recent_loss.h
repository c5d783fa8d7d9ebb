#pragma once

#include "base/monotonic_time.h"

#include "chainkeeper/edge_loss.h"

namespace chainkeeper {

// The losses of one partition that are still being reported.
class RecentLoss {
 public:
  void record_loss(EdgeLoss loss, MonotonicTime report_end) {
    if (loss >= EdgeLoss::kHairpinPackets) hairpin_report_end_ = report_end;
    if (loss >= EdgeLoss::kAnyPackets) any_report_end_ = report_end;
  }

  EdgeLoss get_loss(MonotonicTime now) const {
    if (now < any_report_end_) return EdgeLoss::kAnyPackets;
    return now < hairpin_report_end_ ? EdgeLoss::kHairpinPackets : EdgeLoss::kNone;
  }

 private:
  MonotonicTime hairpin_report_end_ = MonotonicTime::min();
  MonotonicTime any_report_end_ = MonotonicTime::min();
};

}  // namespace chainkeeper
