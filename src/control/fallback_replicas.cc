#include "control/fallback_replicas.h"

#include <algorithm>
#include <set>

#include <spdlog/spdlog.h>

#include "protocol/group_locator.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

// By then a replica or a standby would have taken over.
constexpr Duration kLocalRecoveryTimeout = 1s;
// It spans several rounds of a large cluster.
constexpr Duration kSearchStepDuration = 600ms;
constexpr std::size_t kNodesPerSearchStep = 8;
// One set of nodes verifies the links of all groups, unless there are more than this.
constexpr std::size_t kMaxSharedLinkCount = 64;
// Otherwise the groups search on different nodes, and on so few that each node gets about this
// many.
constexpr std::size_t kLinksPerSearchedNode = 16;
// After a cut heals, any node can answer before the leader has noticed that its own links work.
constexpr Duration kConfirmationDelay = 400ms;
constexpr Duration kFallbackRetention = 2s;

// Returns, by their position in ClusterView::groups, the shards that stalled partitions cannot use,
// with the instances that are cut off. A later segment gets no batch, so it reports no wait itself.
std::set<std::pair<std::size_t, NodeId>> list_blocking_shard_links(const ClusterView& view) {
  std::set<std::pair<std::size_t, NodeId>> links;
  if (!view.links.has_failed_links()) return links;
  const ClusterLayout& layout = view.spec.layout;
  for (std::size_t partition = 0; partition < layout.partition_count; ++partition) {
    const PartitionReport* report = view.groups[partition].find_partition_report();
    if (report == nullptr || report->assignment.size() != layout.segments.size() ||
        view.groups[partition].stall_duration < kLocalRecoveryTimeout) {
      continue;
    }
    for (std::size_t segment = 0; segment < layout.segments.size(); ++segment) {
      const std::vector<NodeId>& instances = report->assignment[segment];
      const std::vector<GroupId> shards = layout.list_shards(layout.segments[segment]);
      for (std::size_t position = layout.partition_count; position < view.groups.size();
           ++position) {
        const GroupView& shard = view.groups[position];
        const auto is_cut = [&](const NodeId& id) {
          return view.links.is_cut(id, shard.leader.node);
        };
        if (std::ranges::count(shards, shard.group) == 0 || !std::ranges::all_of(instances, is_cut))
          continue;
        for (const NodeId& instance : instances) links.emplace(position, instance);
      }
    }
  }
  return links;
}

std::set<NodeId> list_stalled_clients(const ClusterView& view) {
  std::set<NodeId> clients;
  for (const auto& [position, instance] : list_blocking_shard_links(view)) clients.insert(instance);
  for (const GroupView& group : view.groups) {
    for (const WaitingClient& client : group.waiting_clients) {
      if (client.stall->duration >= kLocalRecoveryTimeout) clients.insert(client.node);
    }
  }
  return clients;
}

// Returns the groups that a client of `group` needs. A batch uses its segment's shards in turn, so
// an instance waits for only one at a time.
std::vector<const GroupView*> list_needed_groups(const ClusterView& view, const GroupView& group) {
  std::vector<const GroupView*> groups{&group};
  // A shard without a failed link is only busy.
  if (group.group.is_partition() || group.leader.report == nullptr ||
      group.leader.report->missing_links.empty()) {
    return groups;
  }
  for (const SegmentConfig& segment : view.spec.layout.segments) {
    const std::vector<GroupId> shards = view.spec.layout.list_shards(segment);
    if (std::ranges::count(shards, group.group) == 0) continue;
    for (const GroupView& other :
         std::span(view.groups).subspan(view.spec.layout.partition_count)) {
      if (&other != &group && std::ranges::count(shards, other.group) > 0) groups.push_back(&other);
    }
  }
  return groups;
}

bool needs_fallback(const GroupView& group, const std::set<NodeId>& stalled_clients) {
  return group.leader.report != nullptr &&
         std::ranges::any_of(group.leader.report->missing_links, [&](const PeerLink& link) {
           return group.stall_duration >= kLocalRecoveryTimeout ||
                  (!group.group.is_partition() && stalled_clients.contains(link.peer));
         });
}

// Returns the number of nodes on which each group searches in one step, or nothing if all groups
// share the same ones. A node's probes must not grow with the number of stalled groups.
std::optional<std::size_t> compute_search_width(const ClusterView& view,
                                                const std::set<NodeId>& stalled_clients) {
  std::set<PeerLink> distinct_links;
  std::size_t link_count = 0;
  for (const GroupView& group : view.groups) {
    if (!needs_fallback(group, stalled_clients)) continue;
    const std::vector<PeerLink>& links = group.leader.report->missing_links;
    distinct_links.insert(links.begin(), links.end());
    distinct_links.insert({group.leader.node});
    link_count += links.size() + 1;
  }
  if (distinct_links.size() <= kMaxSharedLinkCount) return std::nullopt;
  return std::clamp<std::size_t>(kLinksPerSearchedNode * view.stores.size() / link_count, 1,
                                 kNodesPerSearchStep);
}

}  // namespace

FallbackReplicas::FallbackReplicas(Transport& transport)
    : remote_links_(transport, kSearchStepDuration) {}

std::map<std::size_t, NodeId> FallbackReplicas::select_nodes(const ClusterView& view,
                                                             MonotonicTime now) {
  std::erase_if(fallbacks_, [&](const auto& entry) {
    return !view.is_candidate(entry.second.node) ||
           now - entry.second.need_time > kFallbackRetention;
  });
  const std::set<NodeId> stalled_clients = list_stalled_clients(view);
  search_width_ = compute_search_width(view, stalled_clients);
  std::map<std::size_t, NodeId> nodes;
  for (std::size_t position = 0; position < view.groups.size(); ++position) {
    const GroupView& group = view.groups[position];
    const bool is_cut_off = needs_fallback(group, stalled_clients);
    auto fallback = fallbacks_.find(group.group);
    if (is_cut_off && (fallback == fallbacks_.end() ||
                       contains_node(group.leader.report->voters, fallback->second.node))) {
      if (const std::optional<NodeId> node = confirm_node(view, group, now)) {
        spdlog::warn("no replica of {} reaches its peers, so it gets one on {}",
                     view.spec.layout.format_group(group.group), to_string(*node));
        fallback = fallbacks_.insert_or_assign(group.group, Fallback{*node}).first;
      }
    } else {
      proposals_.erase(group.group);
    }
    if (fallback == fallbacks_.end()) continue;
    if (is_cut_off || group.leader.node == fallback->second.node) fallback->second.need_time = now;
    nodes[position] = fallback->second.node;
  }
  remote_links_.poll(now);
  return nodes;
}

std::optional<NodeId> FallbackReplicas::confirm_node(const ClusterView& view,
                                                     const GroupView& group, MonotonicTime now) {
  const auto proposal = proposals_.find(group.group);
  if (proposal == proposals_.end()) {
    if (const auto node = find_node(view, group, now)) proposals_[group.group] = {*node, now};
    return std::nullopt;
  }
  const MonotonicTime report_time = view.registry.find_live_node(group.leader.node)->report_time;
  if (report_time < proposal->second.need_time + kConfirmationDelay) return std::nullopt;
  return proposals_.extract(proposal).mapped().node;
}

std::optional<NodeId> FallbackReplicas::find_node(const ClusterView& view, const GroupView& group,
                                                  MonotonicTime now) {
  const ReplicaReport& leader = *group.leader.report;
  const auto count_links = [&](const NodeId& store) {
    const auto has_link = [&](const PeerLink& link) {
      return remote_links_.verify(store, link, now);
    };
    const std::ptrdiff_t count = std::ranges::count_if(leader.missing_links, has_link);
    if (!has_link({group.leader.node}) || count == 0) return std::ptrdiff_t{0};
    return count + std::ranges::count_if(leader.client_links, has_link);
  };
  // A link in doubt counts as usable for the leader.
  const std::vector<FailedLink>& failed_links =
      view.registry.find_live_node(group.leader.node)->report.failed_links;
  std::ptrdiff_t best_count = std::ranges::count_if(leader.client_links, [&](const PeerLink& link) {
    return std::ranges::count(failed_links, link.peer, &FailedLink::peer) == 0;
  });
  for (const NodeId& voter : leader.caught_up_voters) {
    best_count = std::max(best_count, count_links(voter));
  }
  std::optional<NodeId> best_node;
  const std::size_t width = search_width_.value_or(kNodesPerSearchStep);
  const std::size_t first =
      (now.time_since_epoch() / kSearchStepDuration + (search_width_ ? group.group.index : 0)) *
      width;
  for (std::size_t step = 0; step < width; ++step) {
    // Each group starts at another node, so that equal nodes share the groups.
    const std::size_t offset = (step + group.group.index) % width;
    const NodeId& store = view.stores[(first + offset) % view.stores.size()]->id;
    if (!view.is_candidate(store) || contains_node(leader.voters, store)) continue;
    if (const std::ptrdiff_t count = count_links(store); count > best_count) {
      best_count = count;
      best_node = store;
    }
  }
  return best_node;
}

void relay_waiting_clients(const ClusterView& view, CommandSender& sender) {
  const auto relay_client = [&](const GroupView& group, const PeerLink& client) {
    for (const ReplicaView& replica : group.replicas) {
      sender.send_command(replica.node, RelayedClientWaiting{group.group, client});
    }
  };
  for (const auto& [position, instance] : list_blocking_shard_links(view)) {
    relay_client(view.groups[position], {instance});
  }
  for (const GroupView& group : view.groups) {
    for (const WaitingClient& client : group.waiting_clients) {
      if (client.stall->duration < kLocalRecoveryTimeout / 2) continue;
      for (const GroupView* needed : list_needed_groups(view, group)) {
        relay_client(*needed, client.stall->client);
      }
    }
  }
}

}  // namespace chainkeeper
