#include "instance/shard_links.h"

#include <algorithm>

namespace chainkeeper {
namespace {

constexpr Duration kCheckDuration = 500ms;  // PeerMonitor finds any fault within this time.

}  // namespace

bool ShardLinks::is_cut_off(MonotonicTime now) const {
  constexpr Duration kLeaderChangeTimeout = 250ms;
  const auto has_failed = [&](const auto& entry) {
    return now - entry.second >= kLeaderChangeTimeout;
  };
  return std::ranges::any_of(failure_times_, has_failed) ||
         has_unconfirmed_probe(timeouts_.stall_timeout + timeouts_.failure_timeout, now);
}

bool ShardLinks::has_unconfirmed_probe(Duration timeout, MonotonicTime now) const {
  return std::ranges::any_of(
      probers_, [&](const auto& entry) { return entry.second.has_timed_out(timeout, now); });
}

ShardProber& ShardLinks::get_prober(const GroupId& shard) {
  return probers_.try_emplace(shard, transport_, locator_, shard).first->second;
}

void ShardLinks::forget_shard(const GroupId& shard) {
  failure_times_.erase(shard);
  probers_.erase(shard);
}

void ShardLinks::handle_disconnect(const GroupId& shard, const NodeId& peer, MonotonicTime now) {
  if (locator_.get_location(shard).leader != peer) return;
  failure_times_.try_emplace(shard, now);
  peers_.is_alive(peer);
}

void ShardLinks::check_all_links(MonotonicTime now) {
  if (now >= check_end_) {
    check_start_ = now;
    probed_leaders_.clear();
  }
  check_end_ = now + kCheckDuration;
}

void ShardLinks::poll_members(const std::vector<GroupId>& shards, MonotonicTime now) {
  // A standby then knows the leaders before a failover, and the network keeps its state for the
  // paths to all members, such as neighbor entries and tunnels.
  constexpr Duration kRefreshInterval = 10s;
  if (now >= next_refresh_time_ && !shards.empty()) {
    // The jitter separates instances that started together.
    next_refresh_time_ =
        now + kRefreshInterval / 2 +
        Duration(hash_value(now.time_since_epoch().count()) % kRefreshInterval.count());
    for (const GroupId& shard : shards) locator_.refresh(shard, now);
  }
  // PeerMonitor counts its timeouts in heartbeats, so they grow with this interval.
  if (now < next_heartbeat_time_) return;
  next_heartbeat_time_ = now + locator_.get_min_interval();
  peers_.poll(now);
}

void ShardLinks::monitor_link(const GroupId& shard) {
  const NodeId& leader = locator_.get_location(shard).leader;
  if (!leader.is_empty()) peers_.is_alive(leader);
}

bool ShardLinks::poll(const GroupId& shard, MonotonicTime now) {
  if (locator_.is_stalled(shard, now)) check_all_links(now);
  ShardProber& prober = get_prober(shard);
  // A batch uses its shards in turn, and would else wait for one probe after another.
  if (has_unconfirmed_probe(ShardProber::kProbeInterval, now))
    prober.request_probe(now - kCheckDuration);
  prober.poll(now);
  if (now >= check_end_ && !failure_times_.contains(shard)) return false;
  const NodeId leader = locator_.get_location(shard).leader;
  if (!leader.is_empty() && peers_.is_alive(leader)) {
    if (probed_leaders_.insert(leader).second) peers_.verify({leader});
    // The leader hands over only on its own verdict, so it must start its check now too.
    locator_.notify_members(shard, Channel::kStream, check_start_, now);
    return failure_times_.erase(shard) > 0;
  }
  locator_.refresh(shard, now);
  if (leader.is_empty() && !locator_.is_stalled(shard, now)) return false;
  failure_times_.try_emplace(shard, now);
  locator_.notify_members(shard, Channel::kStream, failure_times_[shard], now);
  return false;
}

}  // namespace chainkeeper
