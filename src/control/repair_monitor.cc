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

bool has_spare_store(const ClusterView& view, const ReplicaPlacement& placement) {
  const std::vector<NodeId> members = placement.list_slot_nodes();
  return std::ranges::any_of(view.stores, [&](const KnownNode* store) {
    return view.is_candidate(store->id) && !contains_node(members, store->id);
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
        has_spare_store(view, placement) ? now + kExclusionDuration : now);
  }
}

}  // namespace chainkeeper
