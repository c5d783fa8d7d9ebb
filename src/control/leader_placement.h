// Chooses each group's leader and successor within the replica sets. Pure functions.
#pragma once

#include "control/replica_placement.h"

namespace chainkeeper {

// Updates `leader_slots` and `successor_slots` for `replica_sets`, with the fewest moves.
void place_leaders(ReplicaPlacement& placement, const ReplicaConstraints& constraints);

}  // namespace chainkeeper
