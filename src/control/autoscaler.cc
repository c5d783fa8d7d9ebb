#include "control/autoscaler.h"

#include <cmath>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

// Longer than two load samples, so that neither a burst nor the loading of a snapshot counts.
constexpr Duration kScaleOutDelay = 3s;

double sum_loads(const ClusterView& view, const SegmentPlacement& segment) {
  double total_load = 0;
  for (const Candidate& instance : segment.instances) {
    if (const KnownNode* node = view.registry.find_live_node(instance.id)) total_load += node->load;
  }
  return total_load;
}

// Counts the segment's instances and the spares that it could take. More instances than partitions
// would take no load.
std::uint32_t count_usable_instances(const ClusterView& view, const Placement& placement,
                                     std::uint8_t segment) {
  const auto is_usable = [&](const KnownNode* node) {
    const auto has_node = [&](const SegmentPlacement& other) {
      return std::ranges::count(other.instances, node->id, &Candidate::id) > 0;
    };
    if (view.is_drained(node->id) || view.has_failed_to_load(node->report)) return false;
    if (const auto index = view.get_segment_index(node->report)) return *index == segment;
    return has_node(placement.segments[segment]) ||
           std::ranges::none_of(placement.segments, has_node);
  };
  return std::min<std::uint32_t>(std::ranges::count_if(view.instances, is_usable),
                                 view.spec.layout.partition_count);
}

// Aims at the middle of the band, so that the new load is far from both thresholds.
std::uint32_t compute_balanced_count(const ScalingPolicy& policy, double total_load) {
  return std::ceil(200 * total_load / (policy.scale_out_percent + policy.scale_in_percent));
}

}  // namespace

std::map<std::uint8_t, std::uint32_t> Autoscaler::choose_instance_counts(
    const ClusterView& view, const Placement& placement, const std::vector<bool>& is_converged,
    MonotonicTime now) {
  std::map<std::uint8_t, std::uint32_t> counts;
  for (const SegmentConfig& config : view.spec.config.chain.segments) {
    const ScalingPolicy& policy = config.scaling;
    if (!policy.is_enabled()) continue;
    const std::uint8_t segment = *find_segment(view.spec.layout.segments, config.name);
    const SegmentPlacement& current = placement.segments[segment];
    const std::uint32_t old_count = view.spec.segments[segment].instance_count;
    const double total_load = sum_loads(view, current);
    std::uint32_t count = old_count;
    const auto excursion = observe_load(segment, policy, current.instances, total_load, now);
    if (excursion && excursion->is_high) {
      // An overloaded segment fails over often, so it must not wait for convergence.
      count = std::max(count, std::min(compute_balanced_count(policy, excursion->total_load),
                                       count_usable_instances(view, placement, segment)));
    } else if (excursion && is_converged[segment]) {
      count = std::min(count, compute_balanced_count(policy, excursion->total_load));
    }
    count = std::clamp(count, policy.min_instance_count, policy.max_instance_count);
    // The next decision needs a whole new delay. A pause hides the load, so it counts for none.
    const bool is_finished = excursion && (!excursion->is_high || count != old_count);
    if (is_finished || is_paused(view.spec.pause_revision)) excursions_.erase(segment);
    if (count == old_count) continue;
    spdlog::info("scaling {} from {} to {} instances at a total load of {:.2f}",
                 view.spec.layout.segments[segment].name, old_count, count, total_load);
    counts[segment] = count;
  }
  return counts;
}

std::optional<Autoscaler::Excursion> Autoscaler::observe_load(
    std::uint8_t segment, const ScalingPolicy& policy, const std::vector<Candidate>& instances,
    double total_load, MonotonicTime now) {
  const double total_percent = 100 * total_load;
  const bool is_high = total_percent > policy.scale_out_percent * instances.size();
  if (!is_high && total_percent >= policy.scale_in_percent * instances.size()) {
    excursions_.erase(segment);
    return std::nullopt;
  }
  Excursion& excursion = excursions_[segment];
  if (excursion.instances != instances || excursion.is_high != is_high) {
    excursion = {now, instances, is_high, total_load};
  }
  excursion.total_load = is_high ? total_load : std::max(excursion.total_load, total_load);
  if (now < excursion.start_time + (is_high ? kScaleOutDelay : policy.scale_in_delay))
    return std::nullopt;
  return excursion;
}

}  // namespace chainkeeper
