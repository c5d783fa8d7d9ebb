#include "control/load_meter.h"

namespace chainkeeper {
namespace {

// Twice kMaxReportInterval, so that each window has a new report of every node.
constexpr Duration kLoadWindow = 2s;
// A machine's speed and a partition's traffic change, so older measurements would mislead.
constexpr Duration kWindowRetention = 120s;

}  // namespace

bool LoadMeter::measure_load(const ClusterView& view, const LoadDistribution& distribution,
                             bool is_converged, MonotonicTime now) {
  if (distribution.nodes != distribution_.nodes) *this = {};
  if (distribution != distribution_ || (!is_converged && now >= window_end_)) {
    distribution_ = distribution;
    sample_.reset();
    window_end_ = now;
    consecutive_count_ = 0;
  }
  if (!is_converged || now < window_end_) return false;
  std::optional<Sample> end = take_sample(view);
  if (!end) return false;  // The window continues until the election has ended.
  if (sample_) add_window(*sample_, *end, now);
  sample_ = std::move(end);
  window_end_ = now + kLoadWindow;
  return consecutive_count_ >= kRecentWindowCount;
}

// Returns nothing if a partition has no leader. A dead node counts as idle.
std::optional<LoadMeter::Sample> LoadMeter::take_sample(const ClusterView& view) const {
  Sample sample;
  for (const GroupView& group : std::span(view.groups).first(distribution_.bins.size())) {
    const PartitionReport* report = group.find_partition_report();
    if (report == nullptr) return std::nullopt;
    sample.packet_counts.push_back({static_cast<double>(report->stamped_record_count),
                                    view.registry.find_live_node(group.leader.node)->report_time});
  }
  std::vector<NodeId> nodes = distribution_.nodes;
  for (const auto& [bin, id] : distribution_.dependent_nodes) nodes.push_back(id);
  for (const NodeId& id : nodes) {
    const KnownNode* node = view.registry.find_live_node(id);
    sample.busy_seconds.push_back(
        node == nullptr
            ? Reading{}
            : Reading{static_cast<double>(node->report.busy_time / 1.0s), node->report_time});
  }
  return sample;
}

void LoadMeter::add_window(const Sample& start, const Sample& end, MonotonicTime now) {
  std::vector<double> utilizations = compute_rates(start.busy_seconds, end.busy_seconds);
  for (std::size_t index = distribution_.nodes.size();
       const auto& [bin, id] : distribution_.dependent_nodes) {
    utilizations[bin] = std::max(utilizations[bin], utilizations[index++]);
  }
  utilizations.resize(distribution_.nodes.size());
  windows_.push_back({distribution_.bins, compute_rates(start.packet_counts, end.packet_counts),
                      std::move(utilizations)});
  window_times_.push_back(now);
  ++consecutive_count_;
  for (std::size_t index = 0; index + kRecentWindowCount < windows_.size();) {
    if (windows_[index].bins == windows_[index + 1].bins ||
        now - window_times_[index] > kWindowRetention) {
      windows_.erase(windows_.begin() + index);
      window_times_.erase(window_times_.begin() + index);
    } else {
      ++index;
    }
  }
}

// A late report or a new leader can leave a total without an increase. Its rate is then 0, which
// permits no move from that window.
std::vector<double> LoadMeter::compute_rates(const std::vector<Reading>& start,
                                             const std::vector<Reading>& end) {
  std::vector<double> rates;
  rates.reserve(start.size());
  for (std::size_t index = 0; index < start.size(); ++index) {
    const std::chrono::duration<double> elapsed = end[index].time - start[index].time;
    const double increase = end[index].total - start[index].total;
    rates.push_back(elapsed > 0s && increase > 0 ? increase / elapsed.count() : 0);
  }
  return rates;
}

}  // namespace chainkeeper
