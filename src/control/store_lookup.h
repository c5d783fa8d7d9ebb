// Reads the description of a cluster from its store nodes, because etcd may have been restored from
// an old copy. The functions block.
#pragma once

#include <optional>
#include <vector>

#include "control/cluster_lookup.h"

namespace chainkeeper {

// Returns the newer of the two descriptions, and sets its `confirmation`. Throws
// std::runtime_error if a store node has a newer one, and does not deliver it.
RunningCluster confirm_cluster(RunningCluster cluster);

// Returns the descriptions that `stores` keep, of any cluster. It omits a node that does not
// answer, and a description that this program cannot read.
std::vector<ClusterSpec> fetch_stored_specs(const std::vector<NodeId>& stores);

// Returns nothing unless the newest description has `version`.
std::optional<PackedBundle> fetch_stored_bundle(const ClusterAccess& access, ConfigVersion version);

}  // namespace chainkeeper
