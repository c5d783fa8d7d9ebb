#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Computes IngressHeader::egress_delay_milliseconds for one stream. A gateway that resumes from a
// pause sends the packets whose outcomes it had read or that waited in its socket. No check can
// prevent that, because the pause can begin just before the system call.
class EgressDelayTracker {
 public:
  // Call it for each poll. `oldest_frame_time` is that of the first record without an outcome, or
  // `now`. `received` and `transmitted` count records, and `contact_time` is the leader's last.
  void poll(MonotonicTime oldest_frame_time, std::uint64_t received, std::uint64_t transmitted,
            MonotonicTime contact_time, MonotonicTime now) {
    if (now - poll_time_.value_or(now) >= kMinPauseDuration && received_ < transmitted) {
      delay_start_ = std::min(delay_start_.value_or(now), oldest_frame_time_);
      report_end_ = now + kReportDuration;
    }
    if (contact_time >= report_end_) delay_start_.reset();
    poll_time_ = now;
    oldest_frame_time_ = oldest_frame_time;
    received_ = received;
  }

  bool is_reporting() const { return delay_start_.has_value(); }
  Duration get_delay(MonotonicTime now) const { return now - delay_start_.value_or(now); }

 private:
  // A leader keeps the outcomes of a silent gateway for at least this long, and reports their
  // delay.
  static constexpr Duration kMinPauseDuration = 1s;
  // Covers the reading of the socket's backlog, and a failover.
  static constexpr Duration kReportDuration = 1s;

  // Of the previous poll.
  std::optional<MonotonicTime> poll_time_;
  MonotonicTime oldest_frame_time_;
  std::uint64_t received_ = 0;

  std::optional<MonotonicTime> delay_start_;
  MonotonicTime report_end_;  // The report lasts until the leader's first datagram after this.
};

}  // namespace chainkeeper
