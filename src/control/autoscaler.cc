#include "control/autoscaler.h"

#include <algorithm>
#include <set>
#include <string_view>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

// Longer than two load samples, so that neither a burst nor the loading of a snapshot counts.
constexpr Duration kScaleOutDelay = 3s;
// Of the instances that remain after the loss of a site. The rest drains the failover's backlog.
constexpr double kMaxLoadAfterFailure = 0.9;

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

// Returns the number of failure domains of the instances, or with only one that of their hosts.
std::size_t count_sites(const ClusterView& view) {
  std::set<std::string_view> domains;
  std::set<HostIp> hosts;
  for (const KnownNode* instance : view.instances) {
    domains.insert(instance->report.failure_domain);
    hosts.insert(instance->id.get_host());
  }
  return domains.size() > 1 ? domains.size() : hosts.size();
}

// Returns the total load above which `instance_count` instances scale out.
double compute_load_limit(const ScalingPolicy& policy, std::size_t site_count,
                          std::size_t instance_count) {
  const double limit = policy.scale_out_percent / 100.0 * instance_count;
  if (site_count < 2 || instance_count < 2) return limit;  // No count would survive the loss.
  return std::min(limit, kMaxLoadAfterFailure *
                             (instance_count - divide_rounding_up(instance_count, site_count)));
}

// Aims at the middle of the band, so that the new load is far from both thresholds.
std::uint32_t compute_balanced_count(const ScalingPolicy& policy, std::size_t site_count,
                                     double total_load) {
  const double required_limit = total_load * 2 * policy.scale_out_percent /
                                (policy.scale_out_percent + policy.scale_in_percent);
  std::uint32_t count = 1;
  while (count < policy.max_instance_count &&
         compute_load_limit(policy, site_count, count) < required_limit) {
    ++count;
  }
  return count;
}

}  // namespace

std::map<std::uint8_t, std::uint32_t> Autoscaler::choose_instance_counts(
    const ClusterView& view, const Placement& placement, const Convergence& convergence,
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
    const std::size_t site_count = count_sites(view);
    const double load_limit = compute_load_limit(policy, site_count, current.instances.size());
    const auto excursion = observe_load(segment, policy, current.instances, total_load, load_limit,
                                        convergence.unconverged_partitions[segment], now);
    if (excursion && excursion->is_high) {
      // An overloaded segment fails over often, so it must not wait for convergence.
      count = std::max(count,
                       std::min(compute_balanced_count(policy, site_count, excursion->total_load),
                                count_usable_instances(view, placement, segment)));
    } else if (excursion) {
      count = std::min(count, compute_balanced_count(policy, site_count, excursion->total_load));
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
    double total_load, double load_limit, const std::set<std::uint16_t>& unconverged_partitions,
    MonotonicTime now) {
  const bool is_high = total_load > load_limit;
  if (!is_high && total_load >= load_limit * policy.scale_in_percent / policy.scale_out_percent) {
    excursions_.erase(segment);
    return std::nullopt;
  }
  Excursion& excursion = excursions_[segment];
  if (excursion.instances != instances || excursion.is_high != is_high) {
    excursion = {now, instances, is_high, total_load};
  }
  excursion.total_load = is_high ? total_load : std::max(excursion.total_load, total_load);
  excursion.remaining_partitions.record_unconverged(unconverged_partitions);
  if (!is_high && !excursion.remaining_partitions.is_complete()) return std::nullopt;
  if (now < excursion.start_time + (is_high ? kScaleOutDelay : policy.scale_in_delay))
    return std::nullopt;
  return excursion;
}

}  // namespace chainkeeper
