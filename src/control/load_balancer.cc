#include "control/load_balancer.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "raft/membership.h"

namespace chainkeeper {
namespace {

constexpr double kMaxIdleUtilization = 0.1;

// `get_node(partition)` is where a partition runs now, which after a node's slowdown is not where
// it is planned.
LoadDistribution make_distribution(const ClusterView& view, std::vector<NodeId> nodes,
                                   const auto& get_node) {
  absl::flat_hash_map<NodeId, std::uint32_t> bins;
  for (std::uint32_t bin = 0; bin < nodes.size(); ++bin) bins[nodes[bin]] = bin;
  LoadDistribution distribution{std::move(nodes)};
  for (std::size_t partition = 0; partition < view.spec.layout.partition_count; ++partition) {
    distribution.bins.push_back(bins[get_node(partition)]);
  }
  return distribution;
}

std::vector<NodeId> list_active_instances(const GroupView& partition) {
  std::vector<NodeId> instances;
  if (const PartitionReport* report = partition.find_partition_report()) {
    for (const SegmentReport& segment : report->segments)
      instances.push_back(segment.active_instance);
  }
  return instances;
}

// Only the move of a leader relieves the instances of its host.
void add_local_instances(const ClusterView& view, LoadDistribution& distribution) {
  for (std::size_t partition = 0; partition < distribution.bins.size(); ++partition) {
    const GroupView& group = view.groups[partition];
    for (const NodeId& instance : list_active_instances(group)) {
      if (instance.get_host() != group.leader.node.get_host()) continue;
      distribution.dependent_nodes.emplace(distribution.bins[partition], instance);
    }
  }
}

}  // namespace

bool LoadBalancer::balance_leaders(const ClusterView& view, const StoreTopology& topology,
                                   ReplicaPlacement& placement, const PlacementProgress& progress,
                                   MonotonicTime now) {
  const std::vector<NodeId> nodes = placement.list_slot_nodes();
  const std::span slots(placement.leader_slots);
  const std::size_t partition_count = view.spec.layout.partition_count;
  Role role{"leader", make_distribution(view, nodes, [&](std::size_t partition) {
              return view.groups[partition].leader.node;
            })};
  if (topology.store_counts.size() > 1) add_local_instances(view, role.distribution);
  // A node whose partitions are led elsewhere only looks idle, and will get them back.
  std::vector<bool> lacks_partition(nodes.size());
  for (std::size_t partition = 0; partition < partition_count; ++partition) {
    if (slots[partition] != kUnplaced &&
        nodes[slots[partition]] != view.groups[partition].leader.node)
      lacks_partition[slots[partition]] = true;
  }
  role.get_move_cost = [&](std::uint32_t partition, std::uint32_t slot) {
    // Every partition waits for the shards, so a node that leads only those stays so.
    const bool is_reserved = view.registry.find_live_node(nodes[slot])->report.holds_only_shards ||
                             (std::ranges::count(slots.subspan(partition_count), slot) > 0 &&
                              std::ranges::count(slots.first(partition_count), slot) == 0);
    return is_reserved || lacks_partition[slot]
               ? std::nullopt
               : std::optional(placement.get_move_cost(partition, slot));
  };
  role.set_size = view.spec.replica_count;
  role.move_partition = std::bind_front(&ReplicaPlacement::move_leader, &placement);
  role.count_partitions = [&] { return count_items(nodes, slots.first(partition_count)); };
  return run_step(view, role, placement.weights, progress, now);
}

bool LoadBalancer::balance_instances(const ClusterView& view, const StoreTopology& topology,
                                     SegmentPlacement& placement, const PlacementProgress& progress,
                                     MonotonicTime now) {
  const std::vector<NodeId> nodes = placement.list_instance_nodes();
  Role role{"active instance", make_distribution(view, nodes, [&](std::size_t partition) {
              const auto& [active, standby] = placement.partitions[partition];
              return contains_node(list_active_instances(view.groups[partition]), standby) ? standby
                                                                                           : active;
            })};
  role.get_move_cost = [&](std::uint32_t partition, std::uint32_t bin) -> std::optional<MoveCost> {
    const InstancePair& pair = placement.partitions[partition];
    if (topology.get_pool(nodes[bin]) != topology.get_pool(pair.active)) return std::nullopt;
    return pair.standby == nodes[bin] ? MoveCost::kWarm : MoveCost::kLoadsCache;
  };
  role.move_partition = [&](std::uint32_t partition, std::uint32_t bin) {
    InstancePair& pair = placement.partitions[partition];
    if (pair.standby == nodes[bin]) pair.standby = pair.active;
    pair.active = nodes[bin];
  };
  role.count_partitions = std::bind_front(&SegmentPlacement::count_active_partitions, &placement);
  return run_step(view, role, placement.weights, progress, now);
}

bool LoadBalancer::run_step(const ClusterView& view, const Role& role, NodeWeights& weights,
                            const PlacementProgress& progress, MonotonicTime now) {
  const std::vector<NodeId>& nodes = role.distribution.nodes;
  if (nodes.empty() || !meter_.measure_load(view, role.distribution, progress, now)) return false;
  const auto recent_windows = meter_.get_windows().last(LoadMeter::kRecentWindowCount);
  // Even counts are the best guess for a load that is not known, and a new controller may have
  // inferred the weights from a repair.
  if (std::ranges::all_of(recent_windows, [](const LoadWindow& window) {
        return std::ranges::max(window.utilizations) < kMaxIdleUtilization;
      })) {
    return !std::exchange(weights, {}).empty();
  }

  const LoadModel model = fit_load_model(meter_.get_windows());
  const auto is_usable = [&](std::uint32_t bin) {
    return view.is_candidate(nodes[bin]) &&
           std::ranges::none_of(recent_windows, [&](const LoadWindow& window) {
             return window.disturbed_bins.contains(bin);
           });
  };
  const auto get_move_cost = [&](std::uint32_t partition, std::uint32_t bin) {
    const bool is_allowed = is_usable(bin) && !view.is_slow(nodes[bin]) &&
                            is_usable(recent_windows.front().bins[partition]);
    return is_allowed ? role.get_move_cost(partition, bin) : std::nullopt;
  };
  const std::vector<Exchange> exchanges =
      choose_exchanges(model, recent_windows, get_move_cost, role.set_size);
  const auto describe_bin = [&](std::uint32_t bin) {
    return fmt::format("{} ({:.0f}% busy, slowness {:.2f})",
                       view.registry.find_live_node(nodes[bin])->report.name,
                       100 * recent_windows.back().utilizations[bin], model.slownesses[bin]);
  };
  for (const Exchange& exchange : exchanges) {
    const auto& [item, source, target, returned_item] = exchange;
    spdlog::info(
        "balancing load: the {} of partition {} (packet cost {:.2f}) moves from {} to {}{}",
        role.name, item, model.packet_costs[item], describe_bin(source), describe_bin(target),
        returned_item ? fmt::format(", in exchange for partition {}", *returned_item) : "");
    exchange.apply(role.move_partition);
  }
  if (exchanges.empty()) return false;
  weights = role.count_partitions();
  meter_.restart_windows();
  return true;
}

}  // namespace chainkeeper
