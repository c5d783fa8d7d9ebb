// Compares the instances' caches with the stored state (P5). A cache that differs need not change
// any result during a run, so the verifier can miss it.
#pragma once

#include <cstdint>
#include <set>
#include <utility>

#include "simulation/cluster.h"

namespace chainkeeper::simulation {

using CacheId = std::pair<std::uint32_t, NodeId>;  // The partition and the instance.

// Compares each cache that its partition's leader considers warm, and that is exactly at the
// checkpoint, and adds it to `compared`. Returns whether `compared` has every warm cache, and every
// partition has a leader. Throws Violation.
bool compare_caches(Cluster& cluster, std::set<CacheId>& compared);

}  // namespace chainkeeper::simulation
