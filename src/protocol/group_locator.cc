#include "protocol/group_locator.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace chainkeeper {
namespace {

constexpr Duration kMinQueryInterval = 4ms;
constexpr Duration kMaxQueryInterval = 100ms;
constexpr std::size_t kMaxSeedCount = 4096;

}  // namespace

void GroupLocator::add_seeds(const std::vector<SocketAddress>& seeds) {
  for (const SocketAddress& seed : seeds) {
    if (seeds_.size() < kMaxSeedCount && std::ranges::find(seeds_, seed) == seeds_.end()) {
      seeds_.push_back(seed);
    }
  }
}

void GroupLocator::add_routes(const std::vector<GroupRoute>& routes) {
  for (const GroupRoute& route : routes) {
    groups_[route.group].hinted_members = route.members;
    for (const NodeId& member : route.members) add_seeds({member.address});
  }
}

void GroupLocator::refresh(const GroupId& group_id, MonotonicTime now) {
  Group& group = groups_[group_id];
  if (now < group.next_query_time) return;
  if (now - group.next_query_time > kMaxQueryInterval) group.first_query_time = now;
  group.next_query_time =
      now + std::clamp((now - group.first_query_time) / 16, kMinQueryInterval, kMaxQueryInterval);

  std::set<SocketAddress> addresses;
  for (const NodeId& member : group.location.members) addresses.insert(member.address);
  for (const NodeId& member : group.hinted_members) addresses.insert(member.address);
  if (!seeds_.empty()) addresses.insert(seeds_[next_seed_++ % seeds_.size()]);
  for (const SocketAddress& address : addresses) {
    transport_.send_datagram(address, LocateGroup{cluster_id_, group_id});
  }
}

bool GroupLocator::handle_location(const GroupLocation& location) {
  const auto found = groups_.find(location.group);
  if (location.cluster_id != cluster_id_ || found == groups_.end()) return false;
  Group& group = found->second;
  const auto order = std::tie(location.generation, location.term) <=>
                     std::tie(group.location.generation, group.location.term);
  if (location.leader.is_empty() || std::is_lt(order)) {
    if (!location.members.empty()) add_routes({{location.group, location.members}});
    return false;
  }
  group.location = location;
  return std::is_gt(order);
}

}  // namespace chainkeeper
