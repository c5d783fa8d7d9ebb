#include "instance/shard_links.h"

#include <algorithm>

namespace chainkeeper {

bool ShardLinks::is_cut_off(MonotonicTime now) const {
  constexpr Duration kLeaderChangeTimeout = 250ms;
  return std::ranges::any_of(failure_times_, [&](const auto& entry) {
    return now - entry.second >= kLeaderChangeTimeout;
  });
}

void ShardLinks::handle_disconnect(const GroupId& shard, const NodeId& peer, MonotonicTime now) {
  if (locator_.get_location(shard).leader != peer) return;
  failure_times_.try_emplace(shard, now);
  peers_.is_alive(peer);
}

bool ShardLinks::poll(const GroupId& shard, MonotonicTime now) {
  const bool is_stalled = locator_.is_stalled(shard, now);
  if (failure_times_.empty() && !is_stalled) return false;
  const NodeId leader = locator_.get_location(shard).leader;
  // A batch uses its shards in turn, and would otherwise wait for one handover after another.
  const bool has_failed = std::ranges::any_of(failure_times_, [&](const auto& entry) {
    return locator_.get_location(entry.first).leader == leader;
  });
  if (!is_stalled && !has_failed) return false;
  if (!leader.is_empty() && peers_.is_alive(leader)) return failure_times_.erase(shard) > 0;
  failure_times_.try_emplace(shard, now);
  locator_.refresh(shard, now);
  locator_.notify_members(shard, Channel::kStream, failure_times_[shard], now);
  return false;
}

}  // namespace chainkeeper
