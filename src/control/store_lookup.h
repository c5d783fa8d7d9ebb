// Reads the description of a cluster from its store nodes, because etcd may have been restored from
// an old copy. The functions block.
#pragma once

#include <optional>

#include "control/cluster_lookup.h"

namespace chainkeeper {

// Returns the newer of the two descriptions, and sets its `confirmation`. Throws
// std::runtime_error if a store node has a newer one, and does not deliver it.
RunningCluster confirm_cluster(RunningCluster cluster);

// Returns nothing unless the newest description has `version`.
std::optional<PackedBundle> fetch_stored_bundle(const ClusterAccess& access, ConfigVersion version);

}  // namespace chainkeeper
