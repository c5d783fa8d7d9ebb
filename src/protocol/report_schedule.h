#pragma once

#include <algorithm>

#include "protocol/node_options.h"

namespace chainkeeper {

inline constexpr Duration kMaxReportInterval = 1s;

// Decides when a node reports to its controller: regularly, and soon after a change.
class ReportSchedule {
 public:
  explicit ReportSchedule(Duration interval) : interval_(interval) {}

  void set_controller(const NodeId& controller) {
    if (std::exchange(controller_, controller) != controller) record_change();
  }
  const NodeId& get_controller() const { return controller_; }

  void set_min_interval(Duration min_interval) {
    min_interval_ = std::clamp(min_interval, Duration::zero(), kMaxReportInterval);
    record_change();
  }
  Duration get_min_interval() const { return min_interval_; }

  void record_change() { has_changed_ = true; }

  // Returns true if the caller must send a report now.
  bool try_start_report(MonotonicTime now) {
    const Duration delay =
        has_changed_ ? std::max(std::min(kChangeDelay, interval_), min_interval_ / kChangeDivisor)
                     : std::max(interval_, min_interval_);
    if (controller_.is_empty() || now - last_time_ < delay) return false;
    has_changed_ = false;
    last_time_ = now;
    return true;
  }

 private:
  static constexpr Duration kChangeDelay = 20ms;
  static constexpr int kChangeDivisor = 4;

  Duration interval_;
  Duration min_interval_{};
  NodeId controller_;
  bool has_changed_ = false;
  MonotonicTime last_time_;
};

}  // namespace chainkeeper
