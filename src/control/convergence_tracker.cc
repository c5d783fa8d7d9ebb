#include "control/convergence_tracker.h"

#include <utility>

namespace chainkeeper {

bool SegmentConvergenceTracker::record_status(const SegmentStatus& segment) {
  if (segment.lacks_instances()) return true;
  const auto& unconverged_partitions = segment.unconverged_partitions;
  if (!unconverged_partitions) return false;
  const std::vector<NodeId> instances = segment.placement.list_instance_nodes();
  if (std::exchange(instances_, instances) != instances || !remaining_partitions_) {
    remaining_partitions_ = *unconverged_partitions;
  }
  std::erase_if(*remaining_partitions_, [&](std::uint16_t partition) {
    return !unconverged_partitions->contains(partition);
  });
  return remaining_partitions_->empty();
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

}  // namespace chainkeeper
