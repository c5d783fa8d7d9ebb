// Only the build that was sent a batch may replay it. So while a segment has two builds, each needs
// instances in two failure domains.
#pragma once

#include <vector>

#include "control/command_sender.h"
#include "control/planner.h"

namespace chainkeeper {

// Sets `view.reserve_instances`: for each build whose placed instances are in fewer than two
// domains, one that is not placed and in another. If there is none, it starts a stand-in there.
// A build whose instances are all cut off from a partition that needs it gets a further one.
// Returns whether every reserve that is possible has loaded its segment.
bool select_reserve_instances(ClusterView& view, const Placement& placement, CommandSender& sender);

// Returns the instances that may be placed. A build that only one failure domain runs or has kept
// is left out while a segment has another, because the loss of that domain would stop partitions.
std::vector<const KnownNode*> list_placeable_instances(const ClusterView& view);

}  // namespace chainkeeper
