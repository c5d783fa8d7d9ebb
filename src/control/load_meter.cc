#include "control/load_meter.h"

namespace chainkeeper {
namespace {

// Twice kMaxReportInterval, so that each window has a new report of every node.
constexpr Duration kLoadWindow = 2s;
constexpr std::size_t kWindowCount = 3;
// An estimate: an operation has no payload to replicate, and passes through no chain.
constexpr double kPacketsPerOperation = 0.25;

}  // namespace

void LoadMeter::measure_load(const ClusterView& view, const std::vector<NodeId>& nodes,
                             const std::vector<std::uint32_t>& bins, bool is_converged,
                             MonotonicTime now) {
  // After a failover, the utilization of a node is not that of its items in `bins`.
  if (nodes != nodes_ || bins != bins_ || (!is_converged && now >= window_end_)) {
    *this = {};
    nodes_ = nodes;
    bins_ = bins;
  }
  if (!is_converged || now < window_end_) return;
  std::optional<Sample> end = take_sample(view);
  if (!end) return;  // The window continues until the election has ended.
  window_end_ = now + kLoadWindow;
  const std::optional<Sample> start = std::exchange(sample_, std::move(end));
  if (!start) return;
  if (windows_.size() == kWindowCount) windows_.erase(windows_.begin());
  windows_.push_back({compute_rates(start->packet_counts, sample_->packet_counts),
                      compute_rates(start->busy_seconds, sample_->busy_seconds)});
  has_new_window_ = true;
}

std::span<const LoadWindow> LoadMeter::take_windows() {
  if (!std::exchange(has_new_window_, false) || windows_.size() < kWindowCount) return {};
  return windows_;
}

// Returns nothing if a group has no leader, or a node cannot take load.
std::optional<LoadMeter::Sample> LoadMeter::take_sample(const ClusterView& view) const {
  Sample sample;
  for (const GroupView& group : std::span(view.groups).first(bins_.size())) {
    const ReplicaReport* report = group.leader.report;
    if (report == nullptr) return std::nullopt;
    sample.packet_counts.push_back(
        {report->partition ? static_cast<double>(report->partition->stamped_record_count)
                           : report->shared_operation_count * kPacketsPerOperation,
         view.registry.find_live_node(group.leader.node)->report_time});
  }
  for (const NodeId& id : nodes_) {
    if (!view.is_candidate(id)) return std::nullopt;
    const KnownNode& node = *view.registry.find_live_node(id);
    sample.busy_seconds.push_back(
        {std::chrono::duration<double>(node.report.busy_time).count(), node.report_time});
  }
  return sample;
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
