#include "control/load_balancer.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "raft/membership.h"

namespace chainkeeper {
namespace {

constexpr double kMaxIdleUtilization = 0.1;
constexpr Duration kMinBackoff = 10s;
constexpr int kBackoffFactor = 4;
constexpr Duration kMaxBackoff = 3600s;

const std::string& get_node_name(const ClusterView& view, const NodeId& node) {
  return view.registry.find_live_node(node)->report.name;
}

}  // namespace

bool LoadBalancer::balance_leaders(const ClusterView& view, ReplicaPlacement& placement,
                                   bool is_converged, MonotonicTime now) {
  const std::uint32_t set_size = view.spec.replica_count;
  const auto slots = std::span(placement.leader_slots).first(view.spec.layout.partition_count);
  const auto classify_move = [&](std::uint32_t partition, std::uint32_t slot) {
    return slots[partition] / set_size == slot / set_size ? MoveKind::kWarm : MoveKind::kCopy;
  };
  Assignment assignment{
      "leader",
      placement.list_slot_nodes(),
      {{slots.begin(), slots.end()}, set_size, /*accepts_load=*/{}, classify_move}};
  if (!run_step(view, assignment, placement.weights, is_converged, now)) return false;
  for (std::size_t partition = 0; partition < slots.size(); ++partition) {
    placement.move_leader(partition, assignment.distribution.bins[partition]);
  }
  return true;
}

bool LoadBalancer::balance_instances(const ClusterView& view, SegmentPlacement& placement,
                                     bool is_converged, MonotonicTime now) {
  Assignment assignment{"active instance", placement.list_instance_nodes()};
  const std::vector<NodeId>& nodes = assignment.nodes;
  std::vector<std::uint32_t>& indexes = assignment.distribution.bins;
  absl::flat_hash_map<NodeId, std::uint32_t> node_indexes;
  for (std::uint32_t index = 0; index < nodes.size(); ++index) node_indexes[nodes[index]] = index;
  for (const InstancePair& pair : placement.partitions) {
    indexes.push_back(node_indexes[pair.active]);
  }
  assignment.distribution.classify_move = [&](std::uint32_t partition, std::uint32_t index) {
    return placement.partitions[partition].standby == nodes[index] ? MoveKind::kWarm
                                                                   : MoveKind::kCopy;
  };
  if (!run_step(view, assignment, placement.weights, is_converged, now)) return false;
  for (std::uint32_t partition = 0; partition < indexes.size(); ++partition) {
    InstancePair& pair = placement.partitions[partition];
    if (pair.standby == nodes[indexes[partition]]) pair.standby = pair.active;
    pair.active = nodes[indexes[partition]];
  }
  return true;
}

bool LoadBalancer::run_step(const ClusterView& view, Assignment& assignment, NodeWeights& weights,
                            bool is_converged, MonotonicTime now) {
  auto& [role, nodes, distribution] = assignment;
  if (nodes.empty()) return false;
  meter_.measure_load(view, nodes, distribution.bins, is_converged, now);
  if (!is_converged) return false;
  const std::span<const LoadWindow> windows = meter_.take_windows();
  const auto is_candidate = std::bind_front(&ClusterView::is_candidate, &view);
  if (windows.empty() || !std::ranges::all_of(nodes, is_candidate)) return false;
  std::erase_if(backoffs_,
                [&](const auto& entry) { return !contains_node(assignment.nodes, entry.first); });
  if (clear_weights_if_idle(windows, weights, now)) return true;

  for (const NodeId& node : nodes) {
    distribution.accepts_load.push_back(now >= backoffs_[node].end_time);
  }
  const std::vector<Exchange> exchanges = choose_exchanges(distribution, windows);
  const std::vector<double>& utilizations = windows.back().utilizations;
  for (const Exchange& exchange : exchanges) {
    const auto& [item, source, target, returned_item] = exchange;
    const auto format_item = [&](std::uint32_t position) {
      return view.spec.layout.format_group(view.groups[position].group);
    };
    spdlog::info("balancing load: the {} of {} moves from {} ({:.0f}% busy) to {} ({:.0f}%){}",
                 role, format_item(item), get_node_name(view, nodes[source]),
                 100 * utilizations[source], get_node_name(view, nodes[target]),
                 100 * utilizations[target],
                 returned_item ? ", in exchange for " + format_item(*returned_item) : "");
    exchange.apply_to(distribution.bins);
    start_backoff(nodes[source], now);
    backoffs_[nodes[target]].has_taken_load = true;
  }
  if (exchanges.empty()) return false;
  weights = count_items(nodes, distribution.bins);
  return true;
}

// Even counts are the best guess for a load that is not known, and a new controller may have
// inferred the weights from a repair.
bool LoadBalancer::clear_weights_if_idle(std::span<const LoadWindow> windows, NodeWeights& weights,
                                         MonotonicTime now) {
  const auto is_idle = [](const LoadWindow& window) {
    return std::ranges::max(window.utilizations) < kMaxIdleUtilization;
  };
  const auto has_ended = [&](const auto& entry) { return now >= entry.second.end_time; };
  if (weights.empty() || !std::ranges::all_of(windows, is_idle) ||
      !std::ranges::all_of(backoffs_, has_ended)) {
    return false;
  }
  weights.clear();
  for (auto& [node, backoff] : backoffs_) backoff.has_taken_load = true;
  return true;
}

void LoadBalancer::start_backoff(const NodeId& node, MonotonicTime now) {
  Backoff& backoff = backoffs_[node];
  if (std::exchange(backoff.has_taken_load, false)) backoff.duration *= kBackoffFactor;
  backoff.duration = std::clamp(backoff.duration, kMinBackoff, kMaxBackoff);
  backoff.end_time = now + backoff.duration;
}

}  // namespace chainkeeper
