// Chooses the instance counts of the segments that have a ScalingPolicy, from their measured load.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/cluster_view.h"
#include "control/planner.h"

namespace chainkeeper {

class Autoscaler {
 public:
  // Returns the new instance count of each segment that needs one.
  std::map<std::uint8_t, std::uint32_t> choose_instance_counts(const ClusterView& view,
                                                               const Placement& placement,
                                                               const Convergence& convergence,
                                                               MonotonicTime now);

 private:
  // A time during which one set of instances stayed beyond one threshold.
  struct Excursion {
    MonotonicTime start_time;
    std::vector<Candidate> instances;
    bool is_high = false;
    double total_load = 0;  // Summed over the instances: the latest if high, or else the peak.
    RemainingGroups remaining_partitions;
  };

  // Returns the segment's excursion once it has lasted for its threshold's delay. A low load also
  // counts only once each partition has converged during it.
  std::optional<Excursion> observe_load(std::uint8_t segment, const ScalingPolicy& policy,
                                        const std::vector<Candidate>& instances, double total_load,
                                        double load_limit,
                                        const std::set<std::uint16_t>& unconverged_partitions,
                                        MonotonicTime now);

  std::map<std::uint8_t, Excursion> excursions_;  // By segment.
};

}  // namespace chainkeeper
