#pragma once

#include <set>
#include <vector>

#include "control/cluster_view.h"
#include "control/command_sender.h"
#include "control/replica_placement.h"

namespace chainkeeper {

// Returns the members of the replica set of the group at `position` in ClusterView::groups that are
// candidates, with its planned leader first and its successor second. Empty if there is none.
std::vector<NodeId> get_planned_members(const ClusterView& view, const ReplicaPlacement& placement,
                                        std::size_t position);

// Returns the voters that `group`, which has a leader, should get if `target` is planned.
std::vector<NodeId> get_target_voters(const ClusterView& view, const GroupView& group,
                                      std::vector<NodeId> target);

// Issues the commands that start groups, and that bring their voters and leaders to `placement`.
// Returns the positions in `view.groups` of those that needed any.
std::set<std::uint16_t> reconcile_replicas(const ClusterView& view,
                                           const ReplicaPlacement& placement,
                                           CommandSender& sender);

// Issues the commands that bring the groups to the spec's pause revision. Returns whether none was
// needed.
bool reconcile_pause(const ClusterView& view, CommandSender& sender);

}  // namespace chainkeeper
