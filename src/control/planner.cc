#include "control/planner.h"

#include <algorithm>
#include <set>

#include "control/build_reserves.h"
#include "control/replica_reconciler.h"

namespace chainkeeper {
namespace {

// Nodes come and go in bursts, such as the processes of one host, and their reports are spread over
// a report interval. Placing after each one would move partitions several times.
constexpr Duration kQuietPeriod = 250ms;
constexpr Duration kMaxPlacementDelay = 2s;
constexpr Duration kBalanceInterval = 100ms;

std::vector<ObservedGroup> observe_groups(const ClusterView& view) {
  std::vector<ObservedGroup> groups;
  for (const GroupView& group : view.groups) {
    const auto origin = view.spec.origins.find(group.group);
    if (const ReplicaReport* report = group.find_newest_report()) {
      groups.push_back({report->voters, group.leader.node});
    } else if (origin != view.spec.origins.end()) {
      groups.push_back({origin->second.voters, origin->second.voters.front()});
    } else {
      groups.emplace_back();
    }
  }
  return groups;
}

SegmentPlacement observe_segment(const ClusterView& view, std::size_t segment) {
  SegmentPlacement placement;
  std::set<NodeId> assigned;
  for (std::size_t partition = 0; partition < view.spec.layout.partition_count; ++partition) {
    const PartitionReport* report = view.groups[partition].find_partition_report();
    std::vector<NodeId> instances;
    if (report != nullptr && segment < report->assignment.size()) {
      instances = report->assignment[segment];
    }
    assigned.insert(instances.begin(), instances.end());
    instances.resize(2);
    placement.partitions.push_back({instances[0], instances[1]});
  }
  for (const KnownNode* instance : view.instances) {
    if (assigned.contains(instance->id)) placement.instances.push_back(instance->make_candidate());
  }
  return placement;
}

std::map<std::uint16_t, NodeId> get_valid_pins(const PinnedPartitions& pins,
                                               const SegmentPlacement& segment) {
  const bool is_valid =
      std::ranges::is_permutation(segment.instances, pins.instances, {}, &Candidate::id);
  return is_valid ? pins.active_instances : std::map<std::uint16_t, NodeId>{};
}

NodeWeights select_candidates(const ClusterView& view, NodeWeights counts) {
  std::erase_if(counts, [&](const auto& entry) { return !view.is_candidate(entry.first); });
  return counts;
}

// A count of 0 is more likely the result of a failover than of balancing, and must not become
// permanent.
bool has_item_on_each_candidate(const ClusterView& view, const NodeWeights& counts) {
  return std::ranges::none_of(counts, [&](const auto& entry) {
    return entry.second == 0 && view.is_candidate(entry.first);
  });
}

StoreTopology compute_topology(const ClusterView& view, const ReplicaPlacement& replicas) {
  StoreTopology topology;
  for (const NodeId& member : replicas.list_slot_nodes()) {
    if (view.is_candidate(member)) ++topology.store_counts[member.get_host()];
  }
  for (std::size_t partition = 0; partition < view.spec.layout.partition_count; ++partition) {
    std::vector<NodeId> members = get_planned_members(view, replicas, partition);
    members.resize(2);
    topology.partitions.push_back(
        {replicas.leader_slots[partition], members[0].get_host(), members[1].get_host()});
  }
  return topology;
}

// A segment borrows a spare while a partition is cut off from as many instances as were requested.
std::uint32_t count_needed_instances(const ClusterView& view, const Placement& placement,
                                     std::size_t segment) {
  std::uint32_t count = view.spec.segments[segment].instance_count;
  if (!view.links.has_failed_links() || segment >= placement.segments.size()) return count;
  for (std::size_t partition = 0; partition < view.spec.layout.partition_count; ++partition) {
    const auto is_cut_off = [&](const Candidate& instance) {
      return view.is_cut_off(instance.id, segment, partition);
    };
    count = std::max<std::uint32_t>(
        count, std::ranges::count_if(placement.segments[segment].instances, is_cut_off) + 1);
  }
  return count;
}

}  // namespace

Planner::Planner(const ClusterView& view, const PlannerOptions& options, MonotonicTime now)
    : options_(options),
      instance_balancers_(view.spec.segments.size()),
      inputs_(collect_inputs(view)),
      store_change_time_(now) {
  placement_.replicas = infer_replica_placement(observe_groups(view), inputs_.replicas);
  for (std::size_t segment = 0; segment < view.spec.segments.size(); ++segment) {
    placement_.segments.push_back(observe_segment(view, segment));
  }
  if (options.balances_load) infer_weights(view);
  compute_placement(view);
}

void Planner::update_placement(const ClusterView& view, MonotonicTime now) {
  Inputs inputs = collect_inputs(view);
  if (inputs.replicas.stores != inputs_.replicas.stores) store_change_time_ = now;
  inputs.replicas.dissolves_degraded_sets = now >= store_change_time_ + options_.restart_timeout;
  const bool has_new_spec = inputs.spec_revision != inputs_.spec_revision;
  // Loading a segment on a spare confirms the placement, and is no reason to wait.
  const auto get_id = [](const InstanceCandidate& instance) { return instance.node.id; };
  const bool has_same_nodes =
      inputs.replicas.stores == inputs_.replicas.stores &&
      std::ranges::equal(inputs.instances, inputs_.instances, {}, get_id, get_id);
  if (inputs != inputs_) first_change_time_ = first_change_time_.value_or(now);
  if (!has_same_nodes) last_change_time_ = now;
  inputs_ = std::move(inputs);
  // If no store node reports, it is this controller that has been cut off.
  if (!first_change_time_ || view.stores.empty()) return;
  if (has_new_spec || now >= last_change_time_ + kQuietPeriod ||
      now >= *first_change_time_ + kMaxPlacementDelay) {
    compute_placement(view);
  }
}

void Planner::record_convergence(const Convergence& convergence) {
  remaining_groups_.record_unconverged(convergence.unconverged_groups);
  for (std::size_t index = 0; index < remaining_partitions_.size(); ++index)
    remaining_partitions_[index].record_unconverged(convergence.unconverged_partitions[index]);
}

void Planner::balance_load(const ClusterView& view, const Convergence& convergence,
                           MonotonicTime now) {
  if (!options_.balances_load || now < next_balance_time_) return;
  next_balance_time_ = now + kBalanceInterval;
  const bool is_placed = remaining_groups_.is_complete() && !view.spec.pending_config &&
                         is_current() && !is_paused(view.spec.pause_revision);
  if (leader_balancer_.balance_leaders(view, placement_.topology, placement_.replicas,
                                       {is_placed, convergence.unconverged_groups}, now)) {
    return compute_placement(view);
  }
  for (std::size_t index = 0; index < placement_.segments.size(); ++index) {
    SegmentPlacement& segment = placement_.segments[index];
    PlacementProgress progress{is_placed && remaining_partitions_[index].is_complete(),
                               convergence.unconverged_partitions[index]};
    progress.unconverged_groups.insert(convergence.unconverged_groups.begin(),
                                       convergence.unconverged_groups.end());
    if (get_valid_pins(view.spec.segments[index].pins, segment).empty() &&
        instance_balancers_[index].balance_instances(view, placement_.topology, segment, progress,
                                                     now)) {
      place_partitions(segment, placement_.topology, /*pins=*/{});
      remaining_partitions_[index] = {};
    }
  }
}

// Uneven counts are usually the work of the previous controller's balancer. If they are not, this
// controller's balancer corrects them.
void Planner::infer_weights(const ClusterView& view) {
  ReplicaPlacement& replicas = placement_.replicas;
  const std::vector<NodeId> nodes = replicas.list_slot_nodes();
  const std::span slots(replicas.leader_slots);
  if (std::ranges::all_of(nodes, std::bind_front(&ClusterView::is_candidate, &view)) &&
      has_item_on_each_candidate(view, count_items(nodes, slots)) &&
      place_replicas(replicas, inputs_.replicas).leader_slots != replicas.leader_slots) {
    replicas.weights =
        select_candidates(view, count_items(nodes, slots.first(view.spec.layout.partition_count)));
  }
  for (std::size_t index = 0; index < placement_.segments.size(); ++index) {
    SegmentPlacement& segment = placement_.segments[index];
    if (!get_valid_pins(view.spec.segments[index].pins, segment).empty()) continue;
    NodeWeights counts = select_candidates(view, segment.count_active_partitions());
    if (counts.empty() || !has_item_on_each_candidate(view, counts)) continue;
    const auto [least, most] =
        std::ranges::minmax_element(counts, {}, &NodeWeights::value_type::second);
    if (most->second - least->second > 1) segment.weights = std::move(counts);
  }
}

Planner::Inputs Planner::collect_inputs(const ClusterView& view) const {
  Inputs inputs{view.spec.revision,
                {.replica_count = view.spec.replica_count, .drained_nodes = view.drained_nodes}};
  for (const GroupView& shard : std::span(view.groups).subspan(view.spec.layout.partition_count)) {
    inputs.replicas.shard_function_ids.push_back(shard.group.function_id);
  }
  inputs.replicas.is_recovering = std::ranges::any_of(view.spec.origins, [&](const auto& origin) {
    const GroupId& group = origin.first;
    return view.spec.get_generation(group) > 0 &&
           (group.is_partition() ||
            find_function_index(view.spec.config.chain.functions, group.function_id));
  });
  for (const KnownNode* store : view.stores) {
    if (view.is_candidate(store->id)) inputs.replicas.stores.push_back(store->make_candidate());
  }
  for (const KnownNode* instance : list_placeable_instances(view)) {
    inputs.instances.push_back(
        {instance->make_candidate(), view.get_segment_index(instance->report)});
  }
  for (std::size_t index = 0; index < view.spec.segments.size(); ++index) {
    inputs.instance_counts.push_back(count_needed_instances(view, placement_, index));
  }
  return inputs;
}

void Planner::compute_placement(const ClusterView& view) {
  first_change_time_.reset();
  remaining_groups_ = {};
  remaining_partitions_.assign(placement_.segments.size(), {});
  placement_.replicas = place_replicas(std::move(placement_.replicas), inputs_.replicas);
  placement_.topology = compute_topology(view, placement_.replicas);
  select_instances(placement_.segments, inputs_.instance_counts, inputs_.instances,
                   placement_.topology);
  for (std::size_t index = 0; index < placement_.segments.size(); ++index) {
    SegmentPlacement& segment = placement_.segments[index];
    place_partitions(segment, placement_.topology,
                     get_valid_pins(view.spec.segments[index].pins, segment));
  }
}

}  // namespace chainkeeper
