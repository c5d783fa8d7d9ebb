// Checks progress during a fault, where Cluster::require_progress checks it afterwards.
#pragma once

#include "simulation/partial_fault.h"

namespace chainkeeper::simulation {

struct ProgressResult {
  Remedy remedy = Remedy::kFailover;
  Duration longest_delay{};  // Of any record, while the fault lasted.
};

// Brings the cluster to rest, applies `fault` under traffic, and heals it. Throws Violation unless:
// - no record waits for over 1 s if a failover can carry the traffic, or 5 s if the controller can;
// - after that, no work returns to a failed link;
// - the status shows each stall, and a failed link with it;
// - no partition is suspended;
// - all traffic is back within 3 s of the heal.
ProgressResult check_progress(Cluster& cluster, const PartialFault& fault, bool kills_controllers);

}  // namespace chainkeeper::simulation
