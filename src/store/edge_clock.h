#pragma once

#include <algorithm>
#include <utility>

#include "store/host_clocks.h"

namespace chainkeeper {

// Converts an edge's monotonic times to this host's. The offset is the least difference between a
// datagram's send time and its reception, so a result is late by the shortest trip, and not early.
class EdgeClock {
 public:
  // `now` excludes this node's pauses, so that the backlog of one cannot fill a period.
  void record_datagram(MonotonicTime send_time, MonotonicTime host_now, MonotonicTime now) {
    const Duration sample = host_now - std::clamp(send_time, MonotonicTime{}, kMaxTime);
    const Duration drift = (host_now - std::exchange(sample_time_, host_now)) / kMaxDriftDivisor;
    offset_ = std::min(offset_ + drift, sample);
    period_offset_ = std::min(period_offset_ + drift, sample);
    if (now < period_end_) return;
    offset_ = std::exchange(period_offset_, sample);
    period_end_ = now + kPeriod;
  }

  // Both require a recorded datagram.
  Duration get_offset() const { return offset_; }
  MonotonicTime to_host_time(MonotonicTime time) const {
    return std::clamp(time, MonotonicTime{}, kMaxTime) + offset_;
  }

 private:
  static constexpr MonotonicTime kMaxTime{Duration::max() / 4};
  // Older samples are forgotten, because the clock of a suspended host stops.
  static constexpr Duration kPeriod = 10s;

  Duration offset_{};
  Duration period_offset_ = Duration::max() / 2;
  MonotonicTime period_end_ = MonotonicTime::min();
  MonotonicTime sample_time_;
};

}  // namespace chainkeeper
