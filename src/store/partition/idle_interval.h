#pragma once

#include <optional>
#include <utility>

#include "base/monotonic_time.h"

namespace chainkeeper {

// The interval since a gateway's last outcome in which it is known to have had no packet for the
// partition. Its replies to the leader's probes show that. The end can precede the start.
class IdleInterval {
 public:
  void record_probe(MonotonicTime now) {
    if (!probe_time_) probe_time_ = now;
  }

  // A reply may have waited while the leader was paused, and a gateway may reply before it reads
  // its input. So each reply confirms only the time of the previous reply's probe.
  void record_idle_reply(MonotonicTime now) {
    if (start_ == MonotonicTime::max()) start_ = now;
    if (!probe_time_) return;
    end_ = std::exchange(answered_probe_time_, *probe_time_);
    probe_time_.reset();
  }

  MonotonicTime get_start() const { return start_; }
  MonotonicTime get_end() const { return end_; }

 private:
  MonotonicTime start_ = MonotonicTime::max();
  MonotonicTime end_ = MonotonicTime::min();
  MonotonicTime answered_probe_time_ = MonotonicTime::min();
  std::optional<MonotonicTime> probe_time_;  // Of the first probe since the last reply.
};

}  // namespace chainkeeper
