// These decide from successive statuses whether a change has completed: once each group has reached
// its goal at some time. Among hundreds of machines one is always slow or changing its leader, so
// no single status may show that of all groups.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/cluster_status.h"

namespace chainkeeper {

// The goal of a partition is to run on its planned, warm instances of one segment.
class SegmentConvergenceTracker {
 public:
  // Returns whether the change has completed, or the segment has no instance at all.
  bool record_status(const SegmentStatus& segment);

 private:
  std::vector<NodeId> instances_;  // The partitions converge anew if these change.
  std::optional<std::set<std::uint16_t>> remaining_partitions_;
};

// The goal of a group is to be redundant, and that of a partition also to converge in all segments.
class ConvergenceTracker {
 public:
  // Returns whether the start of the cluster has completed.
  bool record_status(const ClusterStatus& status);

 private:
  std::set<GroupId> redundant_groups_;
  std::map<std::size_t, SegmentConvergenceTracker> segments_;
};

}  // namespace chainkeeper
