#pragma once

#include <map>
#include <string>

#include "control/cluster_view.h"
#include "control/replica_placement.h"

namespace chainkeeper {

// Finds the store nodes that should receive replicas and make no progress, whatever the cause. The
// registry then excludes them for a time if a spare can take over.
class RepairMonitor {
 public:
  void check_repairs(const ClusterView& view, const ReplicaPlacement& placement,
                     NodeRegistry& registry, MonotonicTime now);

 private:
  struct Progress {
    std::uint64_t marker = 0;  // It changes with each step.
    MonotonicTime time;
  };

  std::map<NodeId, Progress> progress_;
};

}  // namespace chainkeeper
