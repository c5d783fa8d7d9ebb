// An event loop is descheduled while it should run and does not: its process is stopped, is over
// its CPU quota, or waits for a CPU. Load alone never has that effect, so it tells slow from busy.
#pragma once

#include <cstdint>

#include "base/penalty.h"

namespace chainkeeper {

// A node is slow if it is descheduled for this share of the time.
inline constexpr int kSlowPercent = 25;

// Among nodes that are usually descheduled for `usual_percent` of the time, one with a lower share
// than this does better with its own work than a neighbor with that of both. Work leaves a node
// only at a share that is at least 10 points higher.
int get_tolerated_percent(int usual_percent);

// What a node tells its peers about itself.
struct Slowdown {
  std::uint8_t descheduled_percent = 0;  // Of the last few hundred milliseconds.
  bool has_penalty = false;              // It is slow, or was so recently.

  // Returns whether work should leave this node for `other`, among nodes that are usually
  // descheduled for `usual_percent` of the time. If all are slow, nothing moves.
  bool should_yield_to(const Slowdown& other, int usual_percent) const;
  // Returns whether `other` may have work back from this node.
  bool may_return_work_to(const Slowdown& other) const {
    return !other.has_penalty || (has_penalty && other.descheduled_percent <= descheduled_percent);
  }
};

// Derives a node's Slowdown from the times for which it was descheduled.
class SlowdownTracker {
 public:
  const Slowdown& get_slowdown() const { return slowdown_; }
  Duration get_descheduled_time() const { return descheduled_time_; }

  // `descheduled_time` is a part of the `interval` that ends at `now`.
  void record_interval(Duration interval, Duration descheduled_time, MonotonicTime now);

 private:
  static constexpr Duration kMaxPenalty = 16s;

  Slowdown slowdown_;
  Duration descheduled_time_{};
  double descheduled_share_ = 0;  // Smoothed.
  Penalty penalty_{kMaxPenalty};
};

}  // namespace chainkeeper
