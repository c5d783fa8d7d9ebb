#pragma once

#include <vector>

#include "control/cluster_status.h"
#include "control/cluster_view.h"
#include "control/planner.h"

namespace chainkeeper {

GroupHealth get_group_health(const ClusterView& view, const GroupView& group);

// Describes the nodes that wait for `init`.
ClusterStatus build_status(const NodeRegistry& registry);

// Leaves the `is_converged` fields false.
ClusterStatus build_status(const ClusterView& view, const Placement& placement);

}  // namespace chainkeeper
