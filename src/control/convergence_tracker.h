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

// The rule itself, for the partitions or groups of one change.
class RemainingGroups {
 public:
  // Takes the indexes of those that are not at their goal now.
  void record_unconverged(const std::set<std::uint16_t>& indexes);
  bool is_complete() const { return indexes_ && indexes_->empty(); }

 private:
  std::optional<std::set<std::uint16_t>> indexes_;  // Of those that have been in every call.
};

// The goal of a partition is to run on its planned, warm instances of one segment.
class SegmentConvergenceTracker {
 public:
  // Returns whether the change has completed, or the segment has no instance at all.
  bool record_status(const SegmentStatus& segment);

 private:
  std::vector<NodeId> instances_;  // The partitions converge anew if these change.
  RemainingGroups remaining_partitions_;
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

// Decides when a rolling restart may take its next step. That needs no group to be where it is
// planned, so it waits only kMaxPlacementWait for all to be so at once. The caller must also
// require a healthy cluster, which no earlier status can show.
class RestartGate {
 public:
  static constexpr Duration kMaxPlacementWait = std::chrono::seconds{10};

  bool record_status(const ClusterStatus& status, MonotonicTime now);

 private:
  ConvergenceTracker tracker_;
  std::optional<MonotonicTime> start_time_;
};

}  // namespace chainkeeper
