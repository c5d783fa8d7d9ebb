#include "control/node_registry.h"

#include <set>
#include <tuple>

#include <spdlog/spdlog.h>

#include "protocol/report_schedule.h"

namespace chainkeeper {
namespace {

constexpr Duration kDisconnectTimeout = 300ms;
constexpr Duration kDeadNodeRetention = 3600s;
// A silent gateway counts as a problem for this long, if another gateway runs.
constexpr Duration kDeadGatewayRetention = 300s;
constexpr Duration kRateInterval = 1s;

// An instance measures its time for each partition. A store node's work grows with the packets.
std::map<std::uint16_t, std::uint64_t> list_partition_costs(const NodeReport& report) {
  std::map<std::uint16_t, std::uint64_t> costs;
  for (const auto& [partition, time] : report.partition_busy_times.value)
    costs[partition] = time.count();
  for (const ReplicaReport& replica : report.replicas) {
    if (replica.is_leader && replica.partition)
      costs[replica.group.index] = replica.partition->stamped_record_count;
  }
  return costs;
}

void update_partition_shares(KnownNode& node) {
  const auto previous_costs =
      std::exchange(node.sampled_partition_costs, list_partition_costs(node.report));
  node.partition_shares.clear();
  double total_cost = 0;
  for (const auto& [partition, cost] : node.sampled_partition_costs) {
    const auto previous = previous_costs.find(partition);
    if (previous == previous_costs.end() || cost < previous->second) continue;
    total_cost += node.partition_shares[partition] = static_cast<double>(cost - previous->second);
  }
  if (total_cost == 0) node.partition_shares.clear();
  for (auto& [partition, share] : node.partition_shares) share /= total_cost;
}

void update_rate(KnownNode& node, MonotonicTime now) {
  const std::chrono::duration<double> elapsed = now - node.sample_time;
  if (elapsed < kRateInterval) return;
  const std::uint64_t count = node.report.counters.processed_record_count;
  // Reports can be reordered.
  if (count < node.sampled_record_count || node.report.busy_time < node.sampled_busy_time) return;
  node.load = std::min(1.0, (node.report.busy_time - node.sampled_busy_time) / elapsed);
  node.sampled_busy_time = node.report.busy_time;
  const Duration descheduled_time = node.report.descheduled_time - node.sampled_descheduled_time;
  node.descheduled_percent =
      static_cast<int>(std::clamp(100 * (descheduled_time / elapsed), 0.0, 100.0));
  node.sampled_descheduled_time = node.report.descheduled_time;
  node.records_per_second = (count - node.sampled_record_count) / elapsed.count();
  node.sampled_record_count = count;
  update_partition_shares(node);
  node.sample_time = now;
}

}  // namespace

void NodeRegistry::set_segments(std::vector<SegmentConfig> segments) {
  segments_ = std::move(segments);
  for (auto& [id, node] : nodes_) align_segments(node.report);
}

void NodeRegistry::align_segments(NodeReport& report) const {
  for (ReplicaReport& replica : report.replicas) {
    if (!replica.partition || segments_.empty()) continue;
    PartitionReport& partition = *replica.partition;
    const auto names = std::exchange(partition.segment_names, {});
    auto assignment = std::exchange(partition.assignment, {});
    auto segments = std::exchange(partition.segments, {});
    // The additional last elements stand for each segment that the partition lacks.
    assignment.resize(names.size() + 1);
    segments.resize(names.size() + 1, {.is_in_chain = false});
    for (const SegmentConfig& segment : segments_) {
      const std::size_t index = std::ranges::find(names, segment.name) - names.begin();
      partition.segment_names.push_back(segment.name);
      partition.assignment.push_back(assignment[index]);
      partition.segments.push_back(segments[index]);
    }
  }
}

void NodeRegistry::record_report(const NodeId& from, NodeReport report, MonotonicTime now) {
  align_segments(report);
  const auto [position, is_new] = nodes_.try_emplace(from);
  KnownNode& node = position->second;
  if (is_new) {
    // Two processes cannot listen on one address, so this is a restart. A late report of the old
    // process costs only time, because the next one of the new process revives it.
    for (auto& [id, other] : nodes_) {
      if (id.address == from.address) other.expiry_time = std::min(other.expiry_time, now);
    }
    node.id = from;
    node.first_report_time = now;
    node.sampled_record_count = report.counters.processed_record_count;
    node.sampled_busy_time = report.busy_time;
    node.sampled_descheduled_time = report.descheduled_time;
    node.sample_time = now;
  }
  if (is_new || !node.is_alive) spdlog::info("{} at {} is up", report.name, to_string(from));
  if (!node.is_alive) {
    node.silence_start_time = node.report_time;
    node.silence_end_time = now;
  }
  node.report = std::move(report);
  node.report_time = now;
  if (is_new) {
    node.disk_return_time = now;
    for (const auto& [id, other] : nodes_) {
      if (node.holds_directory_of(id) &&
          other.report_time - other.first_report_time < kCollectorReportTimeout) {
        node.disk_return_time = std::min(node.disk_return_time, other.disk_return_time);
      }
    }
  }
  restart_timeout(node, now);
  node.is_alive = true;
  node.is_disconnected = node.has_exited = false;
  update_rate(node, now);
  for (const FailedLink& link : node.report.failed_links) {
    const auto peer = nodes_.find(link.peer);
    if (link.fault != LinkFault::kSilent || peer == nodes_.end()) continue;
    peer->second.expiry_time =
        std::min(peer->second.expiry_time, peer->second.confirmed_expiry_time);
  }
}

bool NodeRegistry::record_disconnect(const NodeId& peer, MonotonicTime now) {
  const auto found = nodes_.find(peer);
  if (found == nodes_.end() || std::exchange(found->second.is_disconnected, true)) return false;
  found->second.expiry_time = std::min(found->second.expiry_time, now + kDisconnectTimeout);
  return true;
}

void NodeRegistry::record_heartbeat(const NodeId& from, const std::string& name,
                                    MonotonicTime now) {
  if (!nodes_.contains(from)) {
    auto& [first_time, last_time] = unreported_gateways_.try_emplace(from, now, now).first->second;
    last_time = now;
    if (now - first_time < node_timeout_) return;
    nodes_[from] = {.id = from,
                    .report = {.role = NodeRole::kGateway, .name = name},
                    .report_time = first_time,
                    .expiry_time = now,
                    .is_alive = false,
                    .is_disconnected = true};
  }
  nodes_.at(from).heartbeat_time = now;
}

ImagePosition NodeRegistry::get_collected_position(std::uint64_t cluster_id,
                                                   const GroupId& group) const {
  const auto found = collector_reports_.find(cluster_id);
  return found == collector_reports_.end() ? ImagePosition{} : found->second.get_position(group);
}

void NodeRegistry::record_stalled_repair(const NodeId& id, std::string error,
                                         MonotonicTime end_time) {
  KnownNode& node = nodes_.at(id);
  node.repair_error = std::move(error);
  node.repair_error_end = end_time;
}

void NodeRegistry::extend_timeouts(MonotonicTime now) {
  for (auto& [id, node] : nodes_) {
    if (node.is_alive) restart_timeout(node, now);
  }
}

void NodeRegistry::expire_nodes(MonotonicTime now) {
  std::erase_if(unreported_gateways_,
                [&](const auto& entry) { return now - entry.second.second >= node_timeout_; });
  std::set<std::string> dead_names;
  for (auto& [id, node] : nodes_) {
    if (now >= node.repair_error_end) node.repair_error.clear();
    if (now < node.expiry_time) continue;
    node.has_exited = node.is_disconnected && now >= node.heartbeat_time + kDisconnectTimeout;
    dead_names.insert(node.report.name);
    if (!std::exchange(node.is_alive, false)) continue;
    spdlog::warn("{} at {} is down", node.report.name, to_string(id));
  }
  if (dead_names.empty()) return;
  bool has_live_gateway = false;
  for (const auto& [id, node] : nodes_) {
    if (node.is_alive) dead_names.erase(node.report.name);
    has_live_gateway |= node.is_alive && node.report.role == NodeRole::kGateway;
  }
  std::erase_if(nodes_, [&](const auto& entry) {
    const KnownNode& node = entry.second;
    const bool is_obsolete_gateway =
        node.report.role == NodeRole::kGateway && (has_live_gateway || node.has_exited);
    const Duration retention = is_obsolete_gateway ? kDeadGatewayRetention : kDeadNodeRetention;
    return !node.is_alive &&
           (!dead_names.contains(node.report.name) || now >= node.expiry_time + retention);
  });
}

const KnownNode* NodeRegistry::find_live_node(const NodeId& id) const {
  const auto found = nodes_.find(id);
  return found != nodes_.end() && found->second.is_alive ? &found->second : nullptr;
}

void NodeRegistry::erase_ended_nodes(std::vector<NodeId>& ids) const {
  std::set<SocketAddress> live_addresses;
  for (const auto& [id, node] : nodes_) {
    if (node.is_alive) live_addresses.insert(id.address);
  }
  std::erase_if(ids, [&](const NodeId& id) {
    return find_live_node(id) == nullptr && live_addresses.contains(id.address);
  });
  limit_silent_nodes(ids);
}

void NodeRegistry::limit_silent_nodes(std::vector<NodeId>& ids) const {
  constexpr std::ptrdiff_t kMaxSilentNodeCount = 4096;
  const auto is_silent = [&](const NodeId& id) { return find_live_node(id) == nullptr; };
  std::ptrdiff_t surplus = std::ranges::count_if(ids, is_silent) - kMaxSilentNodeCount;
  std::erase_if(ids, [&](const NodeId& id) { return is_silent(id) && surplus-- > 0; });
}

std::vector<const KnownNode*> NodeRegistry::list_members(std::uint64_t cluster_id,
                                                         NodeRole role) const {
  std::vector<const KnownNode*> members;
  for (const auto& [id, node] : nodes_) {
    // A member that has refused a later JoinCluster keeps its replicas.
    if (node.is_alive && node.report.role == role && node.is_member_of(cluster_id) &&
        (node.report.cluster_id != 0 || node.report.join_error.empty())) {
      members.push_back(&node);
    }
  }
  std::ranges::stable_sort(members, [](const KnownNode* left, const KnownNode* right) {
    return is_name_less(left->report.name, right->report.name);
  });
  return members;
}

// A node that reports rarely may miss two reports more.
void NodeRegistry::restart_timeout(KnownNode& node, MonotonicTime now) const {
  const Duration extra_timeout =
      2 * std::clamp(node.report.min_report_interval, Duration::zero(), kMaxReportInterval);
  node.expiry_time = now + node_timeout_ + extra_timeout;
  node.confirmed_expiry_time = now + std::max(node_timeout_, extra_timeout);
}

bool is_name_less(const std::string& left, const std::string& right) {
  const auto make_key = [](std::string_view name) {
    return std::tuple(name.substr(0, name.find_last_not_of("0123456789") + 1), name.size(), name);
  };
  return make_key(left) < make_key(right);
}

}  // namespace chainkeeper
