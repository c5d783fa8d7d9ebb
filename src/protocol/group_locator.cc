#include "protocol/group_locator.h"

#include <algorithm>
#include <set>
#include <span>
#include <tuple>

namespace chainkeeper {
namespace {

// Each client of a group beyond this count lengthens the intervals of all.
constexpr int kSmallClientCount = 8;
constexpr Duration kQueryIntervalPerClient = 5ms;
constexpr Duration kMaxSharedInterval = 1s;
constexpr Duration kMaxQueryInterval = 100ms;
// Callers ask whenever a reply takes a few milliseconds, which on a slow network is always. Each
// answer that confirms the known leader therefore lengthens the interval by a small share, and the
// same share of the time in which no reply is overdue shortens it.
constexpr int kConfirmationDivisor = 32;
// Replies that stay overdue for this long wait in a queue, which the queries lengthen.
constexpr Duration kMinOverloadDuration = 20ms;
constexpr int kOverloadConfirmationDivisor = 4;
constexpr Duration kMaxConfirmedInterval = 40ms;
constexpr Duration kMinFollowerInterval = kMaxConfirmedInterval / 2;
// Seeds are asked only once the known members have named no leader for this long. Otherwise every
// client would soon exchange datagrams with every store node.
constexpr Duration kSeedDelay = 500ms;
constexpr std::size_t kMaxSeedCount = 4096;
// Longer than an election takes.
constexpr Duration kMinStallDuration = 100ms;
constexpr Duration kMaxNoticeInterval = 400ms;
constexpr Duration kMaxNoticeLag = 500ms;
// A notice causes several times as many messages as a query.
constexpr int kNoticeIntervalFactor = 4;

}  // namespace

std::set<NodeId> GroupLocator::Group::list_members() const {
  std::set<NodeId> members(location.members.begin(), location.members.end());
  members.insert(hinted_members.begin(), hinted_members.end());
  return members;
}

void GroupLocator::set_client_count(std::size_t client_count) {
  min_interval_ =
      std::clamp((static_cast<int>(client_count) - kSmallClientCount) * kQueryIntervalPerClient,
                 kMinQueryInterval, kMaxSharedInterval);
}

void GroupLocator::add_seeds(const std::vector<SocketAddress>& seeds) {
  for (const SocketAddress& seed : seeds) {
    if (seeds_.size() < kMaxSeedCount && std::ranges::find(seeds_, seed) == seeds_.end()) {
      seeds_.push_back(seed);
    }
  }
}

void GroupLocator::set_seeds(const std::vector<SocketAddress>& seeds) {
  if (!seeds.empty()) seeds_ = seeds;
}

void GroupLocator::add_routes(const std::vector<GroupRoute>& routes) {
  for (const GroupRoute& route : routes) {
    groups_[route.group].hinted_members = route.members;
    for (const NodeId& member : route.members) add_seeds({member.address});
  }
}

void GroupLocator::refresh(const GroupId& group_id, MonotonicTime now) {
  Group& group = groups_[group_id];
  if (now < group.next_query_time || group.queued_query_count > 0) return;
  if (now < group.stall_end &&
      now - group.query_time < get_probe_interval(0s, now - group.stall_start)) {
    return;
  }
  group.query_time = now;
  if (now - group.next_query_time > kMaxQueryInterval) group.first_query_time = now;
  group.confirmed_interval -=
      std::min(group.confirmed_interval, (now - group.next_query_time) / kConfirmationDivisor);
  if (!group.unresolved_time) group.unresolved_time = now;
  const bool is_confirmed = std::exchange(group.is_confirmed, false);
  if (is_confirmed && group.confirmed_interval >= kMinFollowerInterval) {
    group.first_query_time = now;
    group.next_query_time = now + std::max(group.confirmed_interval, min_interval_);
    if (query_next_follower(group)) return;
  }
  group.next_query_time =
      now + std::clamp(std::max((now - group.first_query_time) / 16, group.confirmed_interval),
                       min_interval_, std::max(min_interval_, kMaxQueryInterval));

  std::set<SocketAddress> addresses;
  for (const NodeId& member : group.list_members()) addresses.insert(member.address);
  if (!seeds_.empty() && (addresses.empty() || now - *group.unresolved_time >= kSeedDelay)) {
    addresses.insert(seeds_[next_seed_++ % seeds_.size()]);
  }
  for (const SocketAddress& address : addresses) queries_.request_probe(address, group_id);
  group.queued_query_count = static_cast<int>(addresses.size());
}

void GroupLocator::record_wait(const GroupId& group_id, Channel channel,
                               MonotonicTime progress_time, MonotonicTime now) {
  if (now - progress_time < std::max(kMinStallDuration, min_interval_)) return;
  Group& group = groups_[group_id];
  group.channel = channel;
  group.stall_start = progress_time;
  group.stall_end = now + kMinStallDuration;
  notify_members(group_id, channel, progress_time, now);
}

void GroupLocator::notify_members(const GroupId& group_id, Channel channel,
                                  MonotonicTime progress_time, MonotonicTime now) {
  Group& group = groups_[group_id];
  if (now < group.next_notice_time) return;
  group.next_notice_time =
      now + std::max({std::min((now - progress_time) / 2, kMaxNoticeInterval),
                      kMinStallDuration / 2, kNoticeIntervalFactor * min_interval_});
  group.notice_channel = channel;
  for (const NodeId& member : group.list_members())
    notices_.request_probe(member.address, group_id);
}

MonotonicTime GroupLocator::poll(MonotonicTime now) {
  const auto send_queries = [&](const SocketAddress& peer, std::span<const GroupId> groups) {
    for (const GroupId& group : groups) {
      --groups_.at(group).queued_query_count;
      transport_.send_datagram(peer, LocateGroup{cluster_id_, group});
    }
  };
  const auto send_notices = [&](const SocketAddress& peer, std::span<const GroupId> groups) {
    for (const GroupId& group : groups) send_notice(peer, group, now);
  };
  const MonotonicTime deadline = queries_.poll(now, send_queries);
  return std::min(deadline, notices_.poll(now, send_notices));
}

void GroupLocator::send_notice(const SocketAddress& peer, const GroupId& group_id,
                               MonotonicTime now) {
  const Group& group = groups_.at(group_id);
  // The wait has ended while the notice was queued, or notify_members would have repeated it.
  if (now > group.next_notice_time + kMaxNoticeLag) return;
  transport_.send_datagram(
      peer,
      ClientWaiting{cluster_id_, group_id, transport_.get_id().incarnation, group.notice_channel});
  const bool is_unresolved = now - group.unresolved_time.value_or(now) >= kMinStallDuration / 2;
  if (!is_unresolved || group.notice_channel != Channel::kStream) return;
  for (const NodeId& member : group.list_members()) {
    if (member.address == peer) send_stream_query(member, group_id);
  }
}

bool GroupLocator::is_stalled(const GroupId& group, MonotonicTime now) const {
  const auto found = groups_.find(group);
  return found != groups_.end() && now < found->second.stall_end;
}

std::vector<StalledGroup> GroupLocator::list_stalled_groups(MonotonicTime now) const {
  std::vector<StalledGroup> stalled;
  for (const auto& [id, group] : groups_) {
    if (now >= group.stall_end) continue;
    stalled.push_back({id, {transport_.get_id(), group.channel}, now - group.stall_start});
  }
  return stalled;
}

// A follower learns of a new leader as soon as anyone, and the leader may have many clients.
// Returns false if the group has no follower.
bool GroupLocator::query_next_follower(Group& group) {
  const std::vector<NodeId>& members = group.location.members;
  for (std::size_t count = 0; count < members.size(); ++count) {
    const NodeId& member = members[group.next_member++ % members.size()];
    if (member == group.location.leader) continue;
    queries_.request_probe(member.address, group.location.group);
    group.queued_query_count = 1;
    return true;
  }
  return false;
}

bool GroupLocator::handle_location(const GroupLocation& location) {
  const auto found = groups_.find(location.group);
  if (location.cluster_id != cluster_id_ || found == groups_.end()) return false;
  Group& group = found->second;
  const auto order = std::tie(location.generation, location.term) <=>
                     std::tie(group.location.generation, group.location.term);
  if (std::is_eq(order) && (location.is_following || !location.leader.is_empty())) {
    confirm_leader(group);
    if (!location.members.empty()) group.location.members = location.members;
    return false;
  }
  if (location.leader.is_empty() || std::is_lt(order)) {
    if (!location.members.empty()) add_routes({{location.group, location.members}});
    // An election is under way or has just ended, so the next query is urgent.
    if (std::is_gteq(order) && std::exchange(group.confirmed_interval, {}) >= min_interval_) {
      group.next_query_time = {};
    }
    return false;
  }
  group.unresolved_time.reset();
  group.is_confirmed = false;
  group.confirmed_interval = {};
  group.location = location;
  return true;
}

void GroupLocator::confirm_leader(Group& group) {
  group.unresolved_time.reset();
  group.is_confirmed = true;
  const int divisor = group.query_time - group.first_query_time >= kMinOverloadDuration ||
                              group.confirmed_interval >= kMinFollowerInterval
                          ? kOverloadConfirmationDivisor
                          : kConfirmationDivisor;
  const Duration interval = std::max(group.confirmed_interval, kMinQueryInterval);
  group.confirmed_interval = std::min(interval + interval / divisor, kMaxConfirmedInterval);
}

}  // namespace chainkeeper
