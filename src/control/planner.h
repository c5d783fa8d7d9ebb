#pragma once

#include <optional>
#include <vector>

#include "control/cluster_view.h"
#include "control/convergence_tracker.h"
#include "control/instance_placement.h"
#include "control/load_balancer.h"
#include "control/replica_placement.h"

namespace chainkeeper {

struct Placement {
  ReplicaPlacement replicas;
  StoreTopology topology;  // Follows from `replicas`.
  std::vector<SegmentPlacement> segments;
};

// Which parts of the cluster have reached the spec and the placement.
struct Convergence {
  bool is_spec_applied = false;                // Everything but the placement.
  std::set<std::uint16_t> unconverged_groups;  // By position; in their voters or their leader.
  std::vector<std::set<std::uint16_t>> unconverged_partitions;  // By segment.

  bool is_store_converged() const { return is_spec_applied && unconverged_groups.empty(); }
  bool is_segment_converged(std::size_t segment) const {
    return unconverged_partitions[segment].empty();
  }
};

struct PlannerOptions {
  Duration restart_timeout{};  // As in ControllerOptions.
  bool balances_load = false;
};

// Keeps the placement that the controller pursues, and decides when to compute it again. It starts
// from what the groups report, so a new controller continues where the old one stopped.
class Planner {
 public:
  Planner(const ClusterView& view, const PlannerOptions& options, MonotonicTime now);

  void update_placement(const ClusterView& view, MonotonicTime now);

  // Call it in every round, with the result for the current placement.
  void record_convergence(const Convergence& convergence);
  // Call it in every round.
  void balance_load(const ClusterView& view, const Convergence& convergence, MonotonicTime now);

  void set_fallback_nodes(std::map<std::size_t, NodeId> nodes) {
    placement_.replicas.fallback_nodes = std::move(nodes);
  }

  const Placement& get_placement() const { return placement_; }

  // Returns false while nodes have come or gone that the placement does not reflect.
  bool is_current() const { return !first_change_time_; }

 private:
  struct Inputs {
    std::uint64_t spec_revision = 0;
    ReplicaConstraints replicas;
    std::vector<InstanceCandidate> instances;
    std::vector<std::uint32_t> instance_counts;  // By segment.

    friend bool operator==(const Inputs&, const Inputs&) = default;
  };

  Inputs collect_inputs(const ClusterView& view) const;
  void infer_weights(const ClusterView& view);
  void compute_placement(const ClusterView& view);

  PlannerOptions options_;
  Placement placement_;
  LoadBalancer leader_balancer_;
  std::vector<LoadBalancer> instance_balancers_;  // By segment.
  // Since the placement last changed.
  RemainingGroups remaining_groups_;
  std::vector<RemainingGroups> remaining_partitions_;  // By segment.
  MonotonicTime next_balance_time_;
  Inputs inputs_;  // The latest.
  MonotonicTime store_change_time_;
  MonotonicTime last_change_time_;
  std::optional<MonotonicTime> first_change_time_;
};

}  // namespace chainkeeper
