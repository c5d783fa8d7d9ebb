#pragma once

#include "base/monotonic_time.h"

namespace chainkeeper {

// Decides which batches of a partition the standby runs for a busier instance, their owner. Each
// batch is run once and followed once either way, so only the distribution of the work changes.
//
// The offloaded share is an integral controller. It rests where the two utilizations are about
// equal, where the owner is half idle, or where the standby is saturated
// (journal/offloading-batches.md).
class OffloadPolicy {
 public:
  // Returns whether the standby should run the next batch.
  bool prefers_standby() const { return credit_ >= 0.5; }
  // Returns whether a switch is worth a wait of the next batch for the commit of the earlier ones.
  bool is_switch_urgent(bool is_offloading) const;

  // The percentages are utilizations.
  void record_batch(bool is_offloaded, int owner_percent, int standby_percent, MonotonicTime now);

 private:
  double share_ = 0;
  double credit_ = 0;       // The number of batches that the standby is owed.
  int excess_percent_ = 0;  // Of the owner's utilization over the standby's.
  MonotonicTime batch_time_;
};

}  // namespace chainkeeper
