#pragma once

#include <map>
#include <vector>

#include "control/instance_placement.h"
#include "control/load_meter.h"
#include "control/replica_placement.h"

namespace chainkeeper {

// Moves either the leaders, or the active instances of one segment, away from overloaded nodes.
// It records the resulting counts as the placement's weights, so that place_replicas and
// place_partitions keep them, and clears the weights once all the nodes are nearly idle.
class LoadBalancer {
 public:
  // Call one of these regularly. They return whether they changed `placement`, which they do only
  // if `is_converged`; the caller must then place it again.
  bool balance_leaders(const ClusterView& view, ReplicaPlacement& placement, bool is_converged,
                       MonotonicTime now);
  bool balance_instances(const ClusterView& view, SegmentPlacement& placement, bool is_converged,
                         MonotonicTime now);

 private:
  // A node that has shed load takes none for a time. Every oscillation has a node that sheds what
  // it took, and that multiplies the time.
  struct Backoff {
    Duration duration{};
    MonotonicTime end_time;
    bool has_taken_load = false;  // Since it last shed some.
  };

  struct Assignment {
    std::string_view role;
    std::vector<NodeId> nodes;  // By bin.
    LoadDistribution distribution;
  };

  bool run_step(const ClusterView& view, Assignment& assignment, NodeWeights& weights,
                bool is_converged, MonotonicTime now);
  bool clear_weights_if_idle(std::span<const LoadWindow> windows, NodeWeights& weights,
                             MonotonicTime now);
  void start_backoff(const NodeId& node, MonotonicTime now);

  LoadMeter meter_;
  std::map<NodeId, Backoff> backoffs_;
};

}  // namespace chainkeeper
