// The conditions of `upgrade --finalize`.
#pragma once

#include "control/cluster_view.h"
#include "control/controller_messages.h"

namespace chainkeeper {

// Throws InputError if a node, or a build that a partition has logged, could not continue after
// `request`.
void check_finalization(const ClusterView& view, const FinalizeRequest& request);

// Returns the shared operations that every store node has, and the spec lacks.
TableLayouts find_common_operations(const ClusterView& view);

}  // namespace chainkeeper
