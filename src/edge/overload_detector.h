#pragma once

#include <algorithm>
#include <utility>

#include "base/monotonic_time.h"

namespace chainkeeper {

// A partition is *overloaded* if its backlog has formed while it delivered, and not in a stall.
// That decides the order in which the backlog leaves, and never whether a packet is kept.
class OverloadDetector {
 public:
  static constexpr Duration kMaxDeliveryGap = 500ms;

  // The partition has delivered `cost`, after `gap` with a frame in flight. `backlog` is the base
  // cost in flight and in the queue, and `dropped_cost` that of all drops so far.
  void add_delivery(Duration gap, Duration cost, Duration backlog, Duration dropped_cost,
                    bool has_queue) {
    const Duration previous = std::exchange(undelivered_cost_, backlog + dropped_cost);
    if (gap - cost <= max_gap_) excess_cost_ += undelivered_cost_ - previous;
    max_gap_ = std::clamp(kStallFactor * gap, kMinStallDuration, kMaxDeliveryGap);
    excess_cost_ = std::clamp(excess_cost_, {}, backlog);
    has_excess_ = excess_cost_ > backlog / kExcessDivisor;
    has_queue_ = has_queue;
  }

  // `cost` has been offered late because the edge was paused.
  void excuse_cost(Duration cost) { excess_cost_ -= cost; }

  // `gap` has passed since the last delivery, with a frame in flight.
  bool is_overloaded(Duration gap) const { return has_excess_ && (has_queue_ || gap <= max_gap_); }

 private:
  // A shorter gap than kMaxDeliveryGap is a stall too, if it exceeds this and kStallFactor times
  // the previous one.
  static constexpr Duration kMinStallDuration = 50ms;
  static constexpr int kStallFactor = 8;
  static constexpr int kExcessDivisor = 8;  // Random growth stays below this part of a backlog.

  Duration max_gap_ = kMinStallDuration;
  // The base cost by which the offered packets have exceeded the delivered ones, outside stalls.
  Duration excess_cost_{};
  Duration undelivered_cost_{};
  bool has_excess_ = false;
  bool has_queue_ = false;
};

}  // namespace chainkeeper
