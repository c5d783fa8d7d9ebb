#pragma once

#include "base/monotonic_time.h"
#include "protocol/edge_frames.h"

#include "chainkeeper/context.h"

namespace chainkeeper {

// Tells an idle gateway from one that has crashed, is paused or is cut off. Such a gateway cannot
// report the packets that it loses, so the leader reports them with the packets of the other edges.
class EdgeLiveness {
 public:
  // A gateway that is back reports its own wait and losses.
  void record_contact(MonotonicTime now) {
    contact_time_ = now;
    next_probe_time_ = now + kProbeInterval;
    probe_count_ = 0;
    has_successor_ = false;
  }

  // Continues the watch of an earlier leader. The first probe is due at once.
  void resume_watch(bool has_failed, MonotonicTime contact_time) {
    contact_time_ = contact_time;
    next_probe_time_ = contact_time_;
    probe_count_ = has_failed ? kMaxProbeCount + 1 : 0;
  }

  // A new gateway has appeared on the same host. Unless this one answers again, the new one has
  // taken its traffic.
  void record_successor() { has_successor_ = true; }
  bool has_successor() const { return has_successor_; }

  // Returns whether the caller must send a probe. Probes are counted instead of timed, so that a
  // pause of the leader is no failure of the gateway.
  bool poll(MonotonicTime now) {
    if (now < next_probe_time_) return false;
    if (!has_failed()) ++probe_count_;
    next_probe_time_ = now + (has_failed() ? kProbeInterval : kRetryInterval);
    return true;
  }

  bool has_failed() const { return probe_count_ > kMaxProbeCount; }

  // Returns whether a gateway with `role` has failed, and routers no longer send packets to it.
  bool has_lost_routes(EdgeRole role, MonotonicTime now) const {
    return has_failed() && (has_successor_ || (role == EdgeRole::kAnnouncingGateway &&
                                               now >= contact_time_ + kMaxWithdrawalDuration));
  }

  MonotonicTime get_next_probe_time() const { return next_probe_time_; }

 private:
  static constexpr Duration kProbeInterval = 400ms;
  static constexpr Duration kRetryInterval = 100ms;
  static constexpr int kMaxProbeCount = 6;
  static_assert(kProbeInterval + kMaxProbeCount * kRetryInterval < kMaxEdgeLossReportDelay);
  static constexpr Duration kMaxWithdrawalDuration = 10s;

  MonotonicTime contact_time_;
  MonotonicTime next_probe_time_;
  int probe_count_ = 0;  // Since `contact_time_`.
  bool has_successor_ = false;
};

}  // namespace chainkeeper
