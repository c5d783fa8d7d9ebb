#pragma once

#include <cmath>
#include <cstddef>
#include <utility>

#include "base/penalty.h"

namespace chainkeeper {

// Bounds the work that a store node repeats because it suspects instances that still run. A switch
// repeats a backlog, and in an overload that would lengthen the waits that cause further switches.
//
// Invariant: a hedge or a switch that no failed link forces starts only while the repeated work is
// at most kReplayShare of the new work, both weighted by their age. Otherwise one starts after 1 s,
// the next 2 s later, and so on, so that a partition whose instances hang still tries the others.
class ReplayBudget {
 public:
  void record_dispatch(std::size_t record_count, bool is_replay, MonotonicTime now) {
    const auto work = static_cast<double>(kRecordsPerBatchCost + record_count);
    balance_ = balance_ * std::exp(-1.0 * (now - std::exchange(balance_time_, now)) / kMemory) +
               (is_replay ? -work : kReplayShare * work);
  }

  // The caller must switch if this returns true.
  bool try_start_switch(MonotonicTime now) {
    if (balance_ >= 0) return true;
    if (backoff_.is_active(now)) return false;
    backoff_.record_fault(now);
    return true;
  }

 private:
  static constexpr double kReplayShare = 1.0 / 8;
  // The messages of a batch cost about as much as this many records.
  static constexpr std::size_t kRecordsPerBatchCost = 64;
  static constexpr Duration kMemory = 8s;

  double balance_ = 0;  // In records.
  MonotonicTime balance_time_;
  Penalty backoff_{/*max_duration=*/16s};
};

}  // namespace chainkeeper
