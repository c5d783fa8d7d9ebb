#include "control/survivors.h"

#include <algorithm>
#include <tuple>

#include "raft/membership.h"

namespace chainkeeper {
namespace {

bool has_outdated_replica(const ClusterView& view, const NodeId& store) {
  return std::ranges::any_of(view.groups, [&](const GroupView& group) {
    const bool is_current = group.leader.report != nullptr &&
                            contains_node(group.leader.report->caught_up_voters, store);
    const bool has_state = group.has_replica_on(store) ||
                           std::ranges::count(group.images, store, &ImageView::node) > 0;
    return (has_state && !is_current) ||
           std::ranges::count(group.obsolete_replicas, store, &ReplicaView::node) > 0;
  });
}

bool is_written_by(const ImageReport& image, const NodeId& store) {
  return !image.writers.empty() && image.writers.front() == store;
}

// The images of an ended node last until the next holder of its directory has none of them.
bool has_left_no_image(const KnownNode& successor, const NodeId& store) {
  const DiskReport& disk = successor.report.disk;
  if (!disk.is_present) return successor.is_successor_of(store);
  return successor.holds_directory_of(store) &&
         std::ranges::none_of(
             disk.images, [&](const ImageReport& image) { return is_written_by(image, store); });
}

}  // namespace

bool has_only_replaced_state(const ClusterView& view, const GroupView& group) {
  return !find_survivor(view, group, /*accepts_replaced=*/false) &&
         std::ranges::all_of(group.images, [&](const ImageView& image) {
           return !image.report->is_complete ||
                  std::ranges::any_of(view.spec.replaced_stores, [&](const NodeId& store) {
                    return is_written_by(*image.report, store);
                  });
         });
}

std::optional<ReplicaView> find_survivor(const ClusterView& view, const GroupView& group,
                                         bool accepts_replaced) {
  const auto is_replaced = [&](const ReplicaView& replica) {
    return contains_node(view.spec.replaced_stores, replica.node);
  };
  // A recovery whose survivor died before it took effect leaves only obsolete replicas.
  std::vector<ReplicaView> survivors =
      group.replicas.empty() ? group.obsolete_replicas : group.replicas;
  if (!accepts_replaced) std::erase_if(survivors, is_replaced);
  if (survivors.empty()) return std::nullopt;
  return std::ranges::max(survivors, {}, [&](const ReplicaView& replica) {
    const ReplicaReport& report = *replica.report;
    return std::tuple(!is_replaced(replica), report.generation, report.applied_index, report.term,
                      report.last_index);
  });
}

Duration estimate_lag(const ClusterView& view, const GroupView& group,
                      const ReplicaView& survivor) {
  const KnownNode& node = *view.registry.find_live_node(survivor.node);
  if (group.last_leader_time > node.silence_end_time) return {};
  return std::max(group.last_leader_time - node.silence_start_time, Duration::zero());
}

std::vector<NodeId> ReplacementTracker::list_replaced_stores(const ClusterView& view) {
  std::set<NodeId> voters;
  for (const GroupView& group : view.groups) {
    const ReplicaReport* report = group.find_newest_report();
    if (report == nullptr) return view.spec.replaced_stores;
    voters.insert(report->voters.begin(), report->voters.end());
    voters.insert(report->outgoing_voters.begin(), report->outgoing_voters.end());
  }
  std::vector<NodeId> replaced = view.spec.replaced_stores;
  std::erase_if(replaced, [&](const NodeId& store) {
    return view.registry.find_live_node(store) != nullptr && !has_outdated_replica(view, store);
  });
  for (const NodeId& store : std::exchange(former_voters_, voters)) {
    if (voters.contains(store) || contains_node(view.spec.replaced_stores, store)) continue;
    if (view.registry.find_live_node(store) == nullptr) {
      replaced.push_back(store);
    } else if (has_outdated_replica(view, store)) {
      former_voters_.insert(store);  // It can fall silent before it frees that.
    }
  }
  if (replaced == view.spec.replaced_stores) return replaced;
  std::erase_if(replaced, [&](const NodeId& store) {
    return std::ranges::any_of(view.stores, [&](const KnownNode* successor) {
      return has_left_no_image(*successor, store);
    });
  });
  view.registry.limit_silent_nodes(replaced);
  return replaced;
}

}  // namespace chainkeeper
