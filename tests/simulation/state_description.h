#pragma once

#include <string>

#include "simulation/cluster.h"

namespace chainkeeper::simulation {

// Returns the state of every replica and instance, and the controller's `status`, for a failure
// message.
std::string describe_state(Cluster& cluster, const ClusterStatus& status);

}  // namespace chainkeeper::simulation
