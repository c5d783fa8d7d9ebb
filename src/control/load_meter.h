#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "control/cluster_view.h"
#include "control/load_model.h"

namespace chainkeeper {

using DependentNode = std::pair<std::uint32_t, NodeId>;  // With its bin.

// Where the partitions run, for one role.
struct LoadDistribution {
  std::vector<NodeId> nodes;        // By bin.
  std::vector<std::uint32_t> bins;  // By partition.
  // Further nodes whose work moves with a bin's partitions. A bin is as busy as its busiest node.
  std::set<DependentNode> dependent_nodes;
};

struct PlacementProgress {
  bool is_complete = false;  // Each group has converged at some time since the placement changed.
  std::set<std::uint16_t> unconverged_groups;  // Now; by position.
};

// Measures the utilization of some nodes, and the rates of the partitions on them, in windows.
// Among hundreds of machines some partition always moves, which disturbs only the bins concerned.
class LoadMeter {
 public:
  // A decision needs this many consecutive windows, so that a burst moves nothing.
  static constexpr std::size_t kRecentWindowCount = 3;

  // Returns whether a window has ended that permits a decision. The count of recent windows starts
  // again if `progress` is not complete at the end of one.
  bool measure_load(const ClusterView& view, const LoadDistribution& distribution,
                    const PlacementProgress& progress, MonotonicTime now);
  void restart_windows();

  // The last window of each earlier distribution on the same nodes, then the recent windows.
  std::span<const LoadWindow> get_windows() const { return windows_; }

 private:
  struct Reading {
    double total = 0;
    MonotonicTime time;
  };

  struct Sample {
    std::vector<Reading> packet_counts;      // By partition; zero without a leader.
    std::map<NodeId, Reading> busy_seconds;  // Of the live nodes and dependent nodes.
    std::map<NodeId, Reading> idle_seconds;  // Of their hosts, if those have one CPU.
  };

  void update_distribution(const ClusterView& view, LoadDistribution distribution);
  Sample take_sample(const ClusterView& view) const;
  void add_window(const Sample& start, const Sample& end, MonotonicTime now);
  static double compute_rate(const Reading& start, const Reading& end);

  LoadDistribution distribution_;
  std::optional<Sample> sample_;  // The start of the current window.
  MonotonicTime window_end_;
  std::set<std::uint32_t> disturbed_bins_;  // In the current window.
  std::vector<LoadWindow> windows_;
  std::vector<MonotonicTime> window_times_;
  std::size_t consecutive_count_ = 0;  // Of the windows since the last interruption.
};

}  // namespace chainkeeper
