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
  if (!failure_times_.contains(shard) && !locator_.is_stalled(shard, now)) return false;
  const NodeId leader = locator_.get_location(shard).leader;
  if (!leader.is_empty() && peers_.is_alive(leader)) return failure_times_.erase(shard) > 0;
  failure_times_.try_emplace(shard, now);
  locator_.refresh(shard, now);
  return false;
}

}  // namespace chainkeeper
