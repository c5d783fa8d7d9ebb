#include "control/load_balancer.h"

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

constexpr Duration kLoadWindow = 5s;
// A move delays packets, so a node whose event loop is less busy than this keeps its load.
constexpr double kMinBusyShare = 0.25;
// An estimate: an operation has no payload to replicate, and passes through no chain.
constexpr std::uint64_t kOperationsPerPacket = 4;

// Returns whether each of `nodes` is busy, or nothing if one cannot take load.
std::optional<std::vector<bool>> find_busy_nodes(const ClusterView& view,
                                                 const std::vector<NodeId>& nodes) {
  std::vector<bool> is_busy;
  for (const NodeId& node : nodes) {
    if (!view.is_candidate(node)) return std::nullopt;
    is_busy.push_back(view.registry.find_live_node(node)->load >= kMinBusyShare);
  }
  return is_busy;
}

void log_move(const ClusterView& view, std::size_t position, std::string_view role,
              const NodeId& from, const NodeId& to) {
  spdlog::info("balancing load: the {} of {} moves from {} to {}", role,
               view.spec.layout.format_group(view.groups[position].group),
               view.registry.find_live_node(from)->report.name,
               view.registry.find_live_node(to)->report.name);
}

}  // namespace

void LoadBalancer::measure_load(const ClusterView& view, MonotonicTime now) {
  if (now < window_end_) return;
  window_end_ = now + kLoadWindow;
  samples_.resize(view.groups.size());
  loads_[0] = std::exchange(loads_[1], {});
  for (std::size_t position = 0; position < view.groups.size(); ++position) {
    const ReplicaView& leader = view.groups[position].leader;
    std::optional<Sample> sample;
    if (leader.report != nullptr) {
      sample = {leader.report->partition
                    ? leader.report->partition->stamped_record_count
                    : leader.report->shared_operation_count / kOperationsPerPacket,
                view.registry.find_live_node(leader.node)->report_time};
    }
    const std::optional<Sample> previous = std::exchange(samples_[position], sample);
    if (sample && previous && sample->count >= previous->count && sample->time > previous->time) {
      const std::chrono::duration<double> elapsed = sample->time - previous->time;
      loads_[1].push_back((sample->count - previous->count) / elapsed.count());
    }
  }
  // A window in which the rate of any group is unknown counts for nothing.
  has_new_window_ = std::ranges::all_of(
      loads_, [&](const std::vector<double>& loads) { return loads.size() == samples_.size(); });
}

bool LoadBalancer::balance_leaders(const ClusterView& view, ReplicaPlacement& placement) const {
  std::vector<NodeId> nodes;
  for (const auto& set : placement.replica_sets) nodes.insert(nodes.end(), set.begin(), set.end());
  const auto is_busy = find_busy_nodes(view, nodes);
  if (!is_busy || nodes.empty()) return false;
  const std::vector<std::uint32_t> old_slots = placement.leader_slots;
  const auto is_in_set = [&](std::uint32_t position, std::uint32_t slot) {
    return old_slots[position] / view.spec.replica_count == slot / view.spec.replica_count;
  };
  placement.leader_slots = rebalance_items({old_slots, *is_busy, is_in_set}, loads_);
  for (std::size_t position = 0; position < old_slots.size(); ++position) {
    const std::uint32_t slot = placement.leader_slots[position];
    if (slot == old_slots[position]) continue;
    log_move(view, position, "leader", nodes[old_slots[position]], nodes[slot]);
  }
  return placement.leader_slots != old_slots;
}

bool LoadBalancer::balance_instances(const ClusterView& view, FunctionPlacement& placement) const {
  std::vector<NodeId> nodes;
  nodes.reserve(placement.instances.size());
  for (const Candidate& instance : placement.instances) nodes.push_back(instance.id);
  const auto is_busy = find_busy_nodes(view, nodes);
  if (!is_busy || nodes.empty()) return false;
  std::vector<std::uint32_t> old_indexes;
  old_indexes.reserve(placement.partitions.size());
  for (const InstancePair& pair : placement.partitions) {
    old_indexes.push_back(std::ranges::find(nodes, pair.active) - nodes.begin());
  }
  const auto is_standby = [&](std::uint32_t partition, std::uint32_t index) {
    return placement.partitions[partition].standby == nodes[index];
  };
  const std::vector<std::uint32_t> indexes =
      rebalance_items({old_indexes, *is_busy, is_standby}, loads_);
  for (std::uint32_t partition = 0; partition < indexes.size(); ++partition) {
    if (indexes[partition] == old_indexes[partition]) continue;
    InstancePair& pair = placement.partitions[partition];
    log_move(view, partition, "active instance", pair.active, nodes[indexes[partition]]);
    if (is_standby(partition, indexes[partition])) pair.standby = pair.active;
    pair.active = nodes[indexes[partition]];
  }
  return indexes != old_indexes;
}

}  // namespace chainkeeper
