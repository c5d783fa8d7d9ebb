#pragma once

#include <functional>
#include <string_view>

#include "control/instance_placement.h"
#include "control/load_balance.h"
#include "control/load_meter.h"
#include "control/replica_placement.h"

namespace chainkeeper {

// Moves either the leaders of partitions, or the active instances of one segment, away from
// overloaded nodes. It records the resulting counts as the placement's weights, so that
// place_replicas and place_partitions keep them, and clears the weights once all the nodes are
// nearly idle.
class LoadBalancer {
 public:
  // Call one of these regularly. They return whether they changed `placement`, which they do only
  // once the last one is complete; the caller must then place it again.
  bool balance_leaders(const ClusterView& view, const StoreTopology& topology,
                       ReplicaPlacement& placement, const PlacementProgress& progress,
                       MonotonicTime now);
  bool balance_instances(const ClusterView& view, const StoreTopology& topology,
                         SegmentPlacement& placement, const PlacementProgress& progress,
                         MonotonicTime now);

 private:
  struct Role {
    std::string_view name;
    LoadDistribution distribution;
    MoveCostFunction get_move_cost;
    std::function<void(std::uint32_t partition, std::uint32_t bin)> move_partition;
    std::function<NodeWeights()> count_partitions;
    std::size_t set_size = 1;  // As in choose_exchanges.
  };

  bool run_step(const ClusterView& view, const Role& role, NodeWeights& weights,
                const PlacementProgress& progress, MonotonicTime now);

  LoadMeter meter_;
};

}  // namespace chainkeeper
