#include "control/load_meter.h"

#include <algorithm>
#include <iterator>

namespace chainkeeper {
namespace {

// Twice kMaxReportInterval, so that each window has a new report of every node.
constexpr Duration kLoadWindow = 2s;
// A machine's speed and a partition's traffic change, so older measurements would mislead.
constexpr Duration kWindowRetention = 120s;
// Bounds the time of fit_load_model where every window has another distribution.
constexpr std::size_t kMaxWindowCount = 16;

}  // namespace

bool LoadMeter::measure_load(const ClusterView& view, const LoadDistribution& distribution,
                             const PlacementProgress& progress, MonotonicTime now) {
  if (distribution.nodes != distribution_.nodes) {
    *this = {};
    distribution_ = distribution;
  }
  update_distribution(view, distribution);
  if (now < window_end_) return false;
  if (!progress.is_complete) {
    restart_windows();
    return false;
  }
  for (const std::uint16_t position : progress.unconverged_groups) {
    if (position < distribution_.bins.size()) disturbed_bins_.insert(distribution_.bins[position]);
  }
  Sample end = take_sample(view);
  if (sample_) add_window(*sample_, end, now);
  sample_ = std::move(end);
  disturbed_bins_.clear();
  window_end_ = now + kLoadWindow;
  return consecutive_count_ >= kRecentWindowCount;
}

void LoadMeter::restart_windows() {
  sample_.reset();
  window_end_ = {};
  consecutive_count_ = 0;
}

// A partition without a leader stays in its bin.
void LoadMeter::update_distribution(const ClusterView& view, LoadDistribution distribution) {
  for (std::size_t partition = 0; partition < distribution.bins.size(); ++partition) {
    const std::uint32_t old_bin = distribution_.bins[partition];
    std::uint32_t& bin = distribution.bins[partition];
    if (view.groups[partition].find_partition_report() == nullptr) {
      disturbed_bins_.insert(bin = old_bin);
    } else if (bin != old_bin) {
      disturbed_bins_.insert({old_bin, bin});
    }
  }
  std::vector<DependentNode> changes;
  std::ranges::set_symmetric_difference(distribution.dependent_nodes, distribution_.dependent_nodes,
                                        std::back_inserter(changes));
  for (const auto& [bin, id] : changes) disturbed_bins_.insert(bin);
  distribution_ = std::move(distribution);
}

// A dead node counts as idle.
LoadMeter::Sample LoadMeter::take_sample(const ClusterView& view) const {
  Sample sample;
  for (const GroupView& group : std::span(view.groups).first(distribution_.bins.size())) {
    const PartitionReport* report = group.find_partition_report();
    if (report == nullptr) {
      sample.packet_counts.emplace_back();
      continue;
    }
    sample.packet_counts.push_back({static_cast<double>(report->stamped_record_count),
                                    view.registry.find_live_node(group.leader.node)->report_time});
  }
  std::vector<NodeId> nodes = distribution_.nodes;
  for (const auto& [bin, id] : distribution_.dependent_nodes) nodes.push_back(id);
  for (const NodeId& id : nodes) {
    const KnownNode* node = view.registry.find_live_node(id);
    if (node == nullptr) continue;
    sample.busy_seconds[id] = {static_cast<double>(node->report.busy_time / 1.0s),
                               node->report_time};
    if (const auto& idle_time = node->report.host_idle_time; !idle_time.has_default())
      sample.idle_seconds[id] = {static_cast<double>(idle_time.value / 1.0s), node->report_time};
  }
  return sample;
}

void LoadMeter::add_window(const Sample& start, const Sample& end, MonotonicTime now) {
  LoadWindow window{.bins = distribution_.bins, .disturbed_bins = disturbed_bins_};
  for (std::size_t partition = 0; partition < window.bins.size(); ++partition) {
    const Reading& first = start.packet_counts[partition];
    if (first.time == MonotonicTime{}) window.disturbed_bins.insert(window.bins[partition]);
    window.rates.push_back(compute_rate(first, end.packet_counts[partition]));
  }
  const auto compute_utilization = [&](const NodeId& id) {
    if (start.idle_seconds.contains(id) && end.idle_seconds.contains(id))
      return std::max(1 - compute_rate(start.idle_seconds.at(id), end.idle_seconds.at(id)), 0.0);
    const bool has_readings = start.busy_seconds.contains(id) && end.busy_seconds.contains(id);
    return has_readings ? compute_rate(start.busy_seconds.at(id), end.busy_seconds.at(id)) : 0;
  };
  std::ranges::transform(distribution_.nodes, std::back_inserter(window.utilizations),
                         compute_utilization);
  for (const auto& [bin, id] : distribution_.dependent_nodes)
    window.utilizations[bin] = std::max(window.utilizations[bin], compute_utilization(id));
  windows_.push_back(std::move(window));
  window_times_.push_back(now);
  ++consecutive_count_;
  for (std::size_t index = 0; index + kRecentWindowCount < windows_.size();) {
    if (windows_.size() > kMaxWindowCount || windows_[index].bins == windows_[index + 1].bins ||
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
double LoadMeter::compute_rate(const Reading& start, const Reading& end) {
  const std::chrono::duration<double> elapsed = end.time - start.time;
  const double increase = end.total - start.total;
  return elapsed > 0s && increase > 0 ? increase / elapsed.count() : 0;
}

}  // namespace chainkeeper
