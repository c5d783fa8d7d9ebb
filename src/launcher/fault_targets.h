#pragma once

#include <vector>

#include "launcher/fault_schedule.h"
#include "launcher/local_cluster.h"

namespace chainkeeper {

// Returns the processes that `target` names at this moment. Returns nothing if there is none yet,
// such as a leader during an election. Blocks for a few milliseconds at most, unless it must ask a
// paused etcd which of several controllers is elected.
std::vector<LocalProcess> find_target_processes(const LocalCluster& cluster,
                                                const FaultTarget& target);

// Returns whether find_target_processes must ask the store nodes or etcd for `target`.
bool needs_lookup(const LocalCluster& cluster, const FaultTarget& target);

}  // namespace chainkeeper
