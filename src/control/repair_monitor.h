#pragma once

#include <map>
#include <string>

#include "control/cluster_view.h"
#include "control/replica_placement.h"

namespace chainkeeper {

// Finds the store nodes that should receive replicas and make no progress, whatever the cause, and
// those whose disks have failed. The registry then excludes them for a time if another node can
// take over.
class RepairMonitor {
 public:
  void check_repairs(const ClusterView& view, const ReplicaPlacement& placement,
                     NodeRegistry& registry, MonotonicTime now);

 private:
  struct Progress {
    std::uint64_t marker = 0;  // It changes with each step.
    MonotonicTime time;
  };

  // The processes at one address that were to receive replicas, and have not got them all.
  struct Attempts {
    NodeId node;  // The latest.
    int count = 0;
    MonotonicTime time;
  };

  void check_restarts(const ClusterView& view, const ReplicaPlacement& placement,
                      NodeRegistry& registry, MonotonicTime now);

  void check_disks(const ClusterView& view, const ReplicaPlacement& placement,
                   NodeRegistry& registry, MonotonicTime now);

  std::map<NodeId, MonotonicTime> disk_failure_times_;  // Of the disks that do not work now.
  std::map<NodeId, Progress> progress_;
  std::map<SocketAddress, Attempts> attempts_;
};

}  // namespace chainkeeper
