#pragma once

#include <functional>
#include <vector>

#include "control/cluster_view.h"
#include "control/command_sender.h"
#include "control/planner.h"

namespace chainkeeper {

// Returns the next assignment of one segment in a partition: the planned instances, with the old
// ones kept until `plan` is warm and active. It names only nodes for which `is_usable` holds.
std::vector<NodeId> get_next_assignment(const InstancePair& plan,
                                        const SegmentReport& segment_report,
                                        const std::function<bool(const NodeId&)>& is_usable);

// Issues the commands that bring the partitions' assignments to `placement`. Returns, for each
// segment, the partitions that do not run as planned.
std::vector<std::set<std::uint16_t>> reconcile_assignments(const ClusterView& view,
                                                           const Placement& placement,
                                                           CommandSender& sender);

}  // namespace chainkeeper
