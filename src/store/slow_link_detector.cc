#include "store/slow_link_detector.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

// A successor whose link has carried the load for this long shows that the election has helped.
constexpr Duration kMinReliefDuration = 3s;
// An idle link shows no overload, so only a return of the work can test it again. The penalty
// doubles whenever that test fails.
constexpr Duration kMinSlowLinkPenalty = 15s;
constexpr Duration kMaxSlowLinkPenalty = 240s;
constexpr int kMinDelayRatio = 3;

}  // namespace

bool SlowLinkDetector::should_replace(const NodeId& peer, const Membership& membership,
                                      MonotonicTime now) {
  const bool is_congested = peers_.is_congested(peer);
  if (!is_congested && !peers_.is_losing_heartbeats(peer)) [[likely]]
    return false;
  if (peer != blamed_peer_ && now < overload_time_ + kMinReliefDuration) {
    overload_time_ = now;
    return false;
  }
  const auto is_better = [&](const NodeId& voter) {
    if (voter == self_) return true;
    if (voter == peer || !peers_.verify({voter})) return false;
    if (!is_congested) return peers_.is_prompt(voter) && peers_.is_lossless(voter);
    return kMinDelayRatio * peers_.get_stream_delay(voter) < peers_.get_stream_delay(peer);
  };
  if (!membership.has_quorum(is_better)) return false;
  record_verdict(peer, now);
  return true;
}

bool SlowLinkDetector::has_penalty(const NodeId& peer, MonotonicTime now) const {
  const auto found = verdicts_.find(peer);
  return found != verdicts_.end() && now < found->second.time + found->second.penalty;
}

void SlowLinkDetector::record_verdict(const NodeId& peer, MonotonicTime now) {
  if (!has_penalty(peer, now)) {
    spdlog::warn("the link of {} is overloaded, so its followers elect other leaders",
                 to_string(peer));
    std::erase_if(verdicts_, [&](const auto& entry) {
      return now >= entry.second.time + 2 * entry.second.penalty;
    });
    Duration& penalty = verdicts_[peer].penalty;
    penalty = std::clamp(2 * penalty, kMinSlowLinkPenalty, kMaxSlowLinkPenalty);
  }
  verdicts_[peer].time = overload_time_ = now;
  blamed_peer_ = peer;
}

}  // namespace chainkeeper
