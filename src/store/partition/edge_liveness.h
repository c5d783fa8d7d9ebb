#pragma once

#include <utility>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Tells an idle edge from one that has crashed, is paused or is cut off. Such an edge cannot report
// the packets that it loses, so the leader reports them with the packets of the other edges.
class EdgeLiveness {
 public:
  // Any datagram counts. An edge that is back reports its own wait and losses.
  void record_contact(MonotonicTime now) {
    contact_time_ = now;
    next_probe_time_ = now + kProbeInterval;
    probe_count_ = 0;
    has_unreported_loss_ = has_successor_ = false;
  }

  // A new edge has appeared. Unless this one answers again, the new one has taken its traffic.
  void record_successor() { has_successor_ = true; }

  // Returns whether the caller must send a probe. Probes are counted instead of timed, so that a
  // pause of the leader is no failure of the edge.
  bool poll(MonotonicTime now) {
    if (now < next_probe_time_) return false;
    has_unreported_loss_ |= probe_count_ == kMaxProbeCount;
    ++probe_count_;
    next_probe_time_ = now + (has_failed() ? kProbeInterval : kRetryInterval);
    return true;
  }

  // Returns whether a packet that is stamped at `now` must report a loss.
  bool take_loss(MonotonicTime now) {
    return std::exchange(has_unreported_loss_, false) ||
           (has_failed() && !has_successor_ && now < contact_time_ + kMaxRerouteDuration);
  }

  bool awaits_reply() const { return probe_count_ > 0; }
  MonotonicTime get_contact_time() const { return contact_time_; }
  MonotonicTime get_next_probe_time() const { return next_probe_time_; }

 private:
  static constexpr Duration kProbeInterval = 400ms;
  static constexpr Duration kRetryInterval = 100ms;
  static constexpr int kMaxProbeCount = 6;
  // Routers may send packets to a failed edge for this long.
  static constexpr Duration kMaxRerouteDuration = 10s;

  bool has_failed() const { return probe_count_ > kMaxProbeCount; }

  MonotonicTime contact_time_;
  MonotonicTime next_probe_time_;
  int probe_count_ = 0;  // Since `contact_time_`.
  bool has_unreported_loss_ = false;
  bool has_successor_ = false;
};

}  // namespace chainkeeper
