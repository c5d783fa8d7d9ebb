// Applies operators' requests to the desired state. Each function throws InputError with the reason
// for a refusal, and leaves `next` unchanged if the request has already been applied.
#pragma once

#include "control/cluster_view.h"
#include "control/controller_messages.h"
#include "control/planner.h"

namespace chainkeeper {

ClusterSpec make_initial_spec(const InitRequest& request, const NodeRegistry& registry,
                              const ProtocolRange& protocols = {});

// Throws InputError if the count is outside 1 to kMaxInstanceCount or the scaling policy's range.
void check_scale_request(const ScaleRequest& request, const ClusterLayout& layout,
                         const ConfigRevision& config);

// `next` starts as a copy of `view.spec`.
void apply_request(const OperatorRequest& request, const ClusterView& view,
                   const Placement& placement, ClusterSpec& next);

}  // namespace chainkeeper
