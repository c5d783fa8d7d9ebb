#pragma once

#include <optional>
#include <span>
#include <vector>

#include "control/cluster_view.h"
#include "control/load_balance.h"

namespace chainkeeper {

// Measures the utilization of some nodes, and the rates of the groups on them, in consecutive
// windows during which their placement does not change.
class LoadMeter {
 public:
  // `bins` has an index into `nodes` for each of the first groups of `view`. A change of either
  // discards the windows, and so does the end of a window unless `is_converged`.
  void measure_load(const ClusterView& view, const std::vector<NodeId>& nodes,
                    const std::vector<std::uint32_t>& bins, bool is_converged, MonotonicTime now);

  // Returns the latest windows if there are enough for a decision, at most once per window.
  std::span<const LoadWindow> take_windows();

 private:
  struct Reading {
    double total = 0;
    MonotonicTime time;
  };

  struct Sample {
    std::vector<Reading> packet_counts;  // By group.
    std::vector<Reading> busy_seconds;   // By node.
  };

  std::optional<Sample> take_sample(const ClusterView& view) const;
  static std::vector<double> compute_rates(const std::vector<Reading>& start,
                                           const std::vector<Reading>& end);

  std::vector<NodeId> nodes_;
  std::vector<std::uint32_t> bins_;
  std::optional<Sample> sample_;  // The start of the current window.
  MonotonicTime window_end_;
  std::vector<LoadWindow> windows_;
  bool has_new_window_ = false;
};

}  // namespace chainkeeper
