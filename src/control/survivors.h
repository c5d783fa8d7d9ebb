// Which replica a group without a majority restarts from.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "control/cluster_view.h"

namespace chainkeeper {

// Returns the most advanced replica, or nothing. One that its group had replaced counts only with
// `accepts_replaced`, and after all others.
std::optional<ReplicaView> find_survivor(const ClusterView& view, const GroupView& group,
                                         bool accepts_replaced);

// Returns for how long the group ran after `survivor` had fallen silent, as far as this controller
// has seen it.
Duration estimate_lag(const ClusterView& view, const GroupView& group, const ReplicaView& survivor);

// Returns whether every replica and every complete image of `group` is that of a replaced node.
bool has_only_replaced_state(const ClusterView& view, const GroupView& group);

// Maintains ClusterSpec::replaced_stores. A replaced replica cannot know that it is one, and those
// that know may all be dead when it matters.
class ReplacementTracker {
 public:
  // Call it in every round.
  std::vector<NodeId> list_replaced_stores(const ClusterView& view);

 private:
  std::set<NodeId> former_voters_;  // Of the last round, or with a replica that is not yet freed.
};

}  // namespace chainkeeper
