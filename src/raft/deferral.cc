// Thrifty replication. A leader sends new entries at once only to as many followers as a quorum
// needs. The others get committed entries at intervals, in fewer messages and after the host has
// shortened them. A late follower ends the deferral until it has caught up.
#include <algorithm>

#include "base/smoothed_delay.h"
#include "raft/raft.h"

namespace chainkeeper {
namespace {

// Both are multiples of the shortest round trip to a follower.
constexpr int kHedgeFactor = 3;
constexpr int kDeferralFactor = 16;

}  // namespace

void Raft::record_round_trip(Follower& follower, MonotonicTime now) {
  if (!follower.sample || follower.match_index < follower.sample->index) return;
  const Duration elapsed = now - follower.sample->time;
  follower.round_trip_time =
      smooth_delay(follower.round_trip_time.value_or(elapsed), elapsed, /*weight=*/8);
  follower.sample.reset();
  if (follower.match_index < follower.sent_index) {
    follower.sample = {follower.sent_index, follower.last_send_time};
  }
}

Duration Raft::get_shortest_round_trip() const {
  Duration shortest = options_.heartbeat_interval;
  for (const Follower& follower : leadership_->followers) {
    shortest = std::min(shortest, follower.round_trip_time.value_or(shortest));
  }
  return shortest;
}

Duration Raft::get_deferral_interval() const {
  const Duration round_trip_time = get_shortest_round_trip();
  const bool is_measured = round_trip_time < options_.heartbeat_interval;
  if (!is_measured || options_.min_deferral_interval == 0s) return options_.min_deferral_interval;
  return std::max(options_.min_deferral_interval,
                  std::min(kDeferralFactor * round_trip_time, options_.heartbeat_interval / 2));
}

// Returns the time at which the choice may change without any input.
MonotonicTime Raft::select_deferred_followers(MonotonicTime now) {
  const bool may_defer =
      options_.min_deferral_interval > 0s && can_propose() && is_membership_stable();
  const Duration round_trip_time = get_shortest_round_trip();
  const Duration hedge_delay = std::max(options_.min_hedge_delay, kHedgeFactor * round_trip_time);
  std::size_t needed_count = get_membership().voters.size() / 2;
  MonotonicTime deadline = MonotonicTime::max();
  bool has_backlog = false;
  const auto select_role = [&](Follower& follower) {
    follower.is_deferred = may_defer && needed_count == 0;
    has_backlog |= follower.is_deferred && follower.sent_index < get_last_index();
    const MonotonicTime late_time =
        follower.sample ? follower.sample->time + hedge_delay : MonotonicTime::max();
    follower.is_late = may_defer && now >= late_time;
    if (needed_count > 0 && follower.is_alive && follower.match_index >= commit_index_ &&
        !follower.is_late) {
      --needed_count;
      deadline = std::min(deadline, follower.sample ? late_time : now + hedge_delay);
    }
  };
  for (const bool is_slow : {false, true}) {
    for (Follower& follower : leadership_->followers) {
      if (follower.is_slow == is_slow) select_role(follower);
    }
  }
  if (!has_backlog) return MonotonicTime::max();
  if (now >= leadership_->next_deferred_time) {
    advance_deferred_index();
    leadership_->next_deferred_time = now + get_deferral_interval();
  }
  return std::min(deadline, leadership_->next_deferred_time);
}

// A deferred follower waits for the host's replacements, but only within a bounded time and size:
// the next leader needs it to catch up before anything commits.
void Raft::advance_deferred_index() {
  LogIndex& index = leadership_->deferred_index;
  const LogIndex settled_index =
      std::max(host_.get_first_replaceable_index() - 1, leadership_->expired_index);
  index = std::max({index, log_.get_compacted_index(), std::min(settled_index, applied_index_)});
  while (index < applied_index_ &&
         log_.get_byte_count_after(index) > options_.max_in_flight_byte_count) {
    ++index;
  }
}

}  // namespace chainkeeper
