#pragma once

#include <algorithm>
#include <utility>

#include "edge/cost.h"

namespace chainkeeper {

// Tells an *overload* from the backlog of a stall, which shrinks by itself. It is one if the
// offered load exceeds the earlier load, or if the backlog grows while the partition delivers. That
// decides the order in which the backlog leaves. All amounts are costs.
class OverloadDetector {
 public:
  // A longer time without an outcome is a stall, whatever the load.
  static constexpr Duration kMaxDeliveryGap = 500ms;

  // Call it for each packet that must wait. `earlier_load` is a cost per time. The time of arrival
  // counts, so a pause of the edge is no surge.
  void add_waiting_packet(Duration cost, MonotonicTime arrival_time, double earlier_load) {
    if (arrival_time > arrival_time_) {
      const Duration elapsed = arrival_time - std::exchange(arrival_time_, arrival_time);
      surplus_ -= std::min(surplus_, scale_duration(elapsed, kSurgeFactor * earlier_load));
    }
    surplus_ += cost;
  }

  // A full uplink is the bottleneck of `count` partitions together, which then share the margin.
  void set_sharer_count(std::size_t count) {
    min_margin_ = std::max(kMargin / static_cast<Duration::rep>(count), kMinSharedMargin);
  }

  bool has_surge(Duration backlog) const { return surplus_ > get_margin(backlog); }

  // Outcomes have arrived after `gap`, and `backlog` remains. Returns whether that is an overload.
  bool add_delivery(Duration gap, Duration backlog, MonotonicTime now) {
    if (gap > kMaxDeliveryGap) {
      // An overloaded link may cause one such gap after another, so only the first excuses a surge.
      if (!std::exchange(has_stalled_, true)) surplus_ = {};
      period_end_ = {};
      period_backlog_ = min_backlog_ = Duration::max();
    }
    if (period_end_ == MonotonicTime{}) period_end_ = now + kPeriod;
    // A link may deliver in bursts, so only the lowest backlog of each period counts.
    period_backlog_ = std::min(period_backlog_, backlog);
    if (now < period_end_) return has_surge(backlog);
    period_end_ = now + kPeriod;
    const Duration lowest = std::exchange(period_backlog_, Duration::max());
    min_backlog_ = std::min(min_backlog_, lowest);
    return has_surge(backlog) || lowest - min_backlog_ > get_margin(lowest);
  }

 private:
  static constexpr double kSurgeFactor = 1.25;
  static constexpr Duration kMargin = 1ms;
  static constexpr Duration kMinSharedMargin = 20us;  // About ten packets.
  static constexpr Duration kPeriod = 125ms;

  // Random variation stays below it.
  Duration get_margin(Duration backlog) const { return min_margin_ + backlog / 8; }

  Duration min_margin_ = kMargin;
  Duration surplus_{};  // What has arrived beyond kSurgeFactor times the earlier load.
  MonotonicTime arrival_time_;
  bool has_stalled_ = false;
  MonotonicTime period_end_;
  Duration period_backlog_ = Duration::max();
  Duration min_backlog_ = Duration::max();  // Of the earlier periods.
};

}  // namespace chainkeeper
