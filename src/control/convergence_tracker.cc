#include "control/convergence_tracker.h"

#include <utility>

namespace chainkeeper {

void RemainingGroups::record_unconverged(const std::set<std::uint16_t>& indexes) {
  if (!indexes_) indexes_ = indexes;
  std::erase_if(*indexes_, [&](std::uint16_t index) { return !indexes.contains(index); });
}

bool SegmentConvergenceTracker::record_status(const SegmentStatus& segment) {
  if (segment.lacks_instances()) return true;
  const auto& unconverged_partitions = segment.unconverged_partitions;
  if (!unconverged_partitions) return false;
  const std::vector<NodeId> instances = segment.placement.list_instance_nodes();
  if (std::exchange(instances_, instances) != instances) remaining_partitions_ = {};
  remaining_partitions_.record_unconverged(*unconverged_partitions);
  return remaining_partitions_.is_complete();
}

bool ConvergenceTracker::record_status(const ClusterStatus& status) {
  if (!status.layout) return false;
  bool is_complete = true;
  for (const GroupStatus& group : status.groups) {
    if (group.health == GroupHealth::kRedundant) redundant_groups_.insert(group.group);
    is_complete &= redundant_groups_.contains(group.group);
  }
  for (std::size_t index = 0; index < status.segments.size(); ++index) {
    is_complete &= segments_[index].record_status(status.segments[index]);
  }
  return is_complete;
}

bool RestartGate::record_status(const ClusterStatus& status, MonotonicTime now) {
  start_time_ = start_time_.value_or(now);
  const bool is_complete = tracker_.record_status(status);
  return status.is_converged ||
         (is_complete && status.is_config_settled && now >= *start_time_ + kMaxPlacementWait);
}

}  // namespace chainkeeper
