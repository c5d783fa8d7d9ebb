#pragma once

#include <optional>
#include <vector>

#include "control/cluster_view.h"
#include "control/instance_placement.h"
#include "control/load_balance.h"
#include "control/replica_placement.h"

namespace chainkeeper {

// Measures the rate of each group, and moves leaders and active instances away from overloaded
// nodes. Its placements keep the counts even, so place_replicas and place_partitions accept them,
// and so does the next controller.
class LoadBalancer {
 public:
  void measure_load(const ClusterView& view, MonotonicTime now);

  // Returns true at most once per measurement window.
  bool take_turn() { return std::exchange(has_new_window_, false); }

  // Both return whether they changed `placement`.
  bool balance_leaders(const ClusterView& view, ReplicaPlacement& placement) const;
  bool balance_instances(const ClusterView& view, FunctionPlacement& placement) const;

 private:
  struct Sample {
    std::uint64_t count = 0;  // Of a partition's records, or the equivalent for a shard.
    MonotonicTime time;
  };

  std::vector<std::optional<Sample>> samples_;  // Parallel to ClusterView::groups.
  LoadWindows loads_;                           // Counts per second. The later window is last.
  MonotonicTime window_end_;
  bool has_new_window_ = false;
};

}  // namespace chainkeeper
