// Predicts the load of the surviving nodes after the loss of a host or a failure domain.
#pragma once

#include <functional>
#include <string>

#include "control/cluster_status.h"

namespace chainkeeper {

// Returns the host or the failure domain of a node.
using SiteGetter = std::function<std::string(const NodeStatus&)>;

struct FailureLoad {
  double percent = 0;  // The busy share that the node would need.
  std::string node_name;
  std::string lost_site;
};

// Returns the highest load of a node that takes over work, for the loss of any one site. A lost
// node's load is divided among its groups by their measured shares, or else evenly, and goes to
// their successors or standbys. That is an upper bound, because a busier node has larger and
// cheaper batches.
FailureLoad predict_failure_load(const ClusterStatus& status, const SiteGetter& get_site);

}  // namespace chainkeeper
