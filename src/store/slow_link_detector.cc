#include "store/slow_link_detector.h"

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

constexpr Duration kBlameRetention = 60s;
// An idle link shows no overload, so only a return of the work can test it again.
constexpr Duration kSlowLinkPenalty = 15s;

}  // namespace

bool SlowLinkDetector::should_replace(const NodeId& peer, const Membership& membership,
                                      MonotonicTime now) {
  const bool is_congested = peers_.is_congested(peer);
  if (!is_congested && !peers_.is_losing_heartbeats(peer)) [[likely]]
    return false;
  if (peer != blamed_peer_ && now < verdict_time_ + kBlameRetention) return false;
  const auto is_prompt = [&](const NodeId& voter) {
    return voter == self_ || (voter != peer && peers_.verify_prompt_stream(voter) &&
                              (is_congested || peers_.is_lossless(voter)));
  };
  if (!membership.has_quorum(is_prompt)) return false;
  if (!has_penalty(peer, now)) {
    spdlog::warn("the link of {} is overloaded, so its followers elect other leaders",
                 to_string(peer));
  }
  blamed_peer_ = peer;
  verdict_time_ = now;
  return true;
}

bool SlowLinkDetector::has_penalty(const NodeId& peer, MonotonicTime now) const {
  return peer == blamed_peer_ && now < verdict_time_ + kSlowLinkPenalty;
}

}  // namespace chainkeeper
