#pragma once

#include <optional>
#include <span>
#include <vector>

#include "control/cluster_view.h"
#include "control/load_model.h"

namespace chainkeeper {

// Where the partitions run, for one role.
struct LoadDistribution {
  std::vector<NodeId> nodes;        // By bin.
  std::vector<std::uint32_t> bins;  // By partition.
  // Further nodes whose work moves with a bin's partitions. A bin is as busy as its busiest node.
  std::vector<std::pair<std::uint32_t, NodeId>> dependent_nodes;

  friend bool operator==(const LoadDistribution&, const LoadDistribution&) = default;
};

// Measures the utilization of some nodes, and the rates of the partitions on them, in windows
// during which the distribution does not change.
class LoadMeter {
 public:
  // A decision needs this many consecutive windows, so that a burst moves nothing.
  static constexpr std::size_t kRecentWindowCount = 3;

  // Returns whether a window has ended that permits a decision. A change of `distribution` starts
  // the count of recent windows again, and so does the end of a window unless `is_converged`.
  bool measure_load(const ClusterView& view, const LoadDistribution& distribution,
                    bool is_converged, MonotonicTime now);

  // The last window of each earlier distribution on the same nodes, then the recent windows.
  std::span<const LoadWindow> get_windows() const { return windows_; }

 private:
  struct Reading {
    double total = 0;
    MonotonicTime time;
  };

  struct Sample {
    std::vector<Reading> packet_counts;  // By partition.
    std::vector<Reading> busy_seconds;   // Of the nodes, then of the dependent nodes.
  };

  std::optional<Sample> take_sample(const ClusterView& view) const;
  void add_window(const Sample& start, const Sample& end, MonotonicTime now);
  static std::vector<double> compute_rates(const std::vector<Reading>& start,
                                           const std::vector<Reading>& end);

  LoadDistribution distribution_;
  std::optional<Sample> sample_;  // The start of the current window.
  MonotonicTime window_end_;
  std::vector<LoadWindow> windows_;
  std::vector<MonotonicTime> window_times_;
  std::size_t consecutive_count_ = 0;  // Of the windows since the last interruption.
};

}  // namespace chainkeeper
