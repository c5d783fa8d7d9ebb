#include "store/slow_link_detector.h"

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

constexpr Duration kBlameRetention = 60s;
// An idle link shows no overload, so only a return of the work can test it again.
constexpr Duration kSlowLinkPenalty = 15s;
// Suffices to verify the other followers' links, and for the election.
constexpr Duration kChallengeRetention = 300ms;

}  // namespace

bool SlowLinkDetector::should_replace(const NodeId& peer, const Membership& membership,
                                      MonotonicTime now) {
  const bool is_congested = peers_.is_congested(peer);
  const bool is_challenged = now < challenge_end_time_ && peer == challenged_peer_;
  if (!is_congested && !is_challenged) [[likely]]
    return false;
  if (peer != blamed_peer_ && now < verdict_time_ + kBlameRetention) return false;
  const auto is_prompt = [&](const NodeId& voter) {
    return voter == self_ || (voter != peer && peers_.verify_prompt_stream(voter) &&
                              (is_congested || !peers_.is_lossy(voter)));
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

void SlowLinkDetector::record_campaign(const NodeId& candidate, const NodeId& leader,
                                       MonotonicTime now) {
  if (leader.is_empty() || leader == candidate || leader == self_ || !peers_.is_lossy(leader))
    return;
  challenged_peer_ = leader;
  challenge_end_time_ = now + kChallengeRetention;
}

bool SlowLinkDetector::has_penalty(const NodeId& peer, MonotonicTime now) const {
  return peer == blamed_peer_ && now < verdict_time_ + kSlowLinkPenalty;
}

}  // namespace chainkeeper
