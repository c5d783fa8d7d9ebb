#include "control/repair_monitor.h"

#include <algorithm>

#include <fmt/core.h>

#include "control/bundle_replicator.h"
#include "control/replica_reconciler.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

constexpr Duration kSnapshotProgressTimeout = 3s;
// A configuration arrives in one message, which can be large.
constexpr Duration kBundleTimeout = 20s;
constexpr Duration kExclusionDuration = 60s;
// A replacement copies all the node's state, which a short stall of its disk is not worth.
constexpr Duration kDiskFailureTimeout = 10s;
constexpr int kMaxAttemptCount = 3;

struct PendingRepair {
  const GroupView* group = nullptr;
  bool lacks_bundle = false;
};

bool has_current_replica(const GroupView& group, const NodeId& node) {
  const auto replica = std::ranges::find(group.replicas, node, &ReplicaView::node);
  return replica != group.replicas.end() &&
         replica->report->last_index >= group.leader.report->membership_index;
}

// Returns, by node, one step for which only that node is to blame.
std::map<NodeId, PendingRepair> list_pending_repairs(const ClusterView& view,
                                                     const ReplicaPlacement& placement) {
  std::map<NodeId, PendingRepair> repairs;
  for (std::size_t position = 0; position < view.groups.size(); ++position) {
    const GroupView& group = view.groups[position];
    if (group.leader.report == nullptr) continue;
    for (const NodeId& member : get_planned_members(view, placement, position)) {
      if (!have_bundles_of_group(view, group, {member})) {
        repairs[member] = {&group, /*lacks_bundle=*/true};
      } else if (contains_node(group.leader.report->learners, member) &&
                 !has_current_replica(group, member)) {
        repairs.try_emplace(member, PendingRepair{&group});
      }
    }
  }
  return repairs;
}

std::uint64_t compute_progress_marker(const KnownNode& store) {
  std::uint64_t marker = store.report.stored_versions.size();
  for (const ReplicaReport& replica : store.report.replicas) {
    if (contains_node(replica.voters, store.id)) continue;
    marker = mix_hash(marker, replica.loaded_piece_count + replica.last_index);
  }
  return marker;
}

// Returns whether another store node could take the position of `node`. Excluding a node moves all
// its replicas, so a substitute counts only if it has none.
bool has_alternative(const ClusterView& view, const ReplicaPlacement& placement, const NodeId& node,
                     const GroupView& group) {
  const std::vector<NodeId> members = placement.list_slot_nodes();
  const bool is_voter = std::ranges::any_of(view.groups, [&](const GroupView& other) {
    return other.leader.report != nullptr && contains_node(other.leader.report->voters, node);
  });
  return std::ranges::any_of(view.stores, [&](const KnownNode* store) {
    return store->id != node && view.is_candidate(store->id) &&
           (!contains_node(members, store->id) ||
            (!is_voter && !contains_node(group.leader.report->voters, store->id)));
  });
}

std::string describe_stalled_repair(const ClusterView& view, const NodeId& node,
                                    const PendingRepair& repair) {
  if (repair.lacks_bundle) return "a repair stalled, because it does not receive the configuration";
  const NodeId& leader = repair.group->leader.node;
  return fmt::format(
      "a repair stalled, because {} {}",
      view.links.is_cut(node, leader) ? "it is cut off from" : "it gets no state from",
      view.registry.find_live_node(leader)->report.name);
}

}  // namespace

void RepairMonitor::check_repairs(const ClusterView& view, const ReplicaPlacement& placement,
                                  NodeRegistry& registry, MonotonicTime now) {
  const std::map<NodeId, PendingRepair> repairs = list_pending_repairs(view, placement);
  std::erase_if(progress_, [&](const auto& entry) { return !repairs.contains(entry.first); });
  for (const auto& [node, repair] : repairs) {
    const Progress current{compute_progress_marker(*registry.find_live_node(node)), now};
    Progress& progress = progress_.try_emplace(node, current).first->second;
    if (progress.marker != current.marker) progress = current;
    if (now - progress.time < (repair.lacks_bundle ? kBundleTimeout : kSnapshotProgressTimeout)) {
      continue;
    }
    registry.record_stalled_repair(
        node, describe_stalled_repair(view, node, repair),
        has_alternative(view, placement, node, *repair.group) ? now + kExclusionDuration : now);
  }
  check_restarts(view, placement, registry, now);
  check_disks(view, placement, registry, now);
  // The alternative to an excluded node may have failed since.
  const auto is_candidate = [&](const KnownNode* store) { return view.is_candidate(store->id); };
  if (std::ranges::count_if(view.stores, is_candidate) >= view.spec.replica_count) return;
  for (const KnownNode* store : view.stores) {
    registry.record_stalled_repair(store->id, store->repair_error, now);
  }
}

void RepairMonitor::check_disks(const ClusterView& view, const ReplicaPlacement& placement,
                                NodeRegistry& registry, MonotonicTime now) {
  const std::vector<NodeId> members = placement.list_slot_nodes();
  auto spare_count = std::ranges::count_if(view.stores, [&](const KnownNode* store) {
    return view.is_candidate(store->id) && store->report.disk.condition.is_working() &&
           !contains_node(members, store->id);
  });
  const auto previous_times = std::exchange(disk_failure_times_, {});
  for (const KnownNode* store : view.stores) {
    if (store->report.disk.condition.is_working()) continue;
    const auto previous = previous_times.find(store->id);
    const MonotonicTime failure_time = previous == previous_times.end() ? now : previous->second;
    disk_failure_times_[store->id] = failure_time;
    if (now - failure_time < kDiskFailureTimeout || spare_count == 0) continue;
    if (contains_node(members, store->id)) --spare_count;
    registry.record_stalled_repair(store->id, "it gets no replicas, because its disk has failed",
                                   now + kExclusionDuration);
  }
}

void RepairMonitor::check_restarts(const ClusterView& view, const ReplicaPlacement& placement,
                                   NodeRegistry& registry, MonotonicTime now) {
  std::map<NodeId, const GroupView*> joining_nodes;
  for (std::size_t position = 0; position < view.groups.size(); ++position) {
    const GroupView& group = view.groups[position];
    if (group.leader.report == nullptr) continue;
    for (const NodeId& member : get_planned_members(view, placement, position)) {
      if (!contains_node(group.leader.report->voters, member)) joining_nodes[member] = &group;
    }
  }
  std::erase_if(attempts_, [&](const auto& entry) {
    const Attempts& attempts = entry.second;
    const bool has_joined = !joining_nodes.contains(attempts.node) &&
                            std::ranges::any_of(view.groups, [&](const GroupView& group) {
                              return group.has_replica_on(attempts.node);
                            });
    return has_joined || now >= attempts.time + kExclusionDuration;
  });
  for (const auto& [node, group] : joining_nodes) {
    Attempts& attempts = attempts_[node.address];
    attempts.time = now;
    if (std::exchange(attempts.node, node) == node || ++attempts.count <= kMaxAttemptCount ||
        !has_alternative(view, placement, node, *group)) {
      continue;
    }
    registry.record_stalled_repair(node, "a repair stalled, because it keeps restarting",
                                   now + kExclusionDuration);
  }
}

}  // namespace chainkeeper
