#include "cli/status_json.h"

#include <array>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/protocol_version.h"
#include "cli/operator_options.h"
#include "cli/status_problems.h"
#include "cli/status_survival.h"
#include "runtime/action.h"

namespace chainkeeper {
namespace {

// In the order of NodeState, GroupHealth, LinkFault and ClusterHealth.
constexpr std::array kNodeStateNames{"spare",   "loading", "in_use", "draining",
                                     "drained", "dead",    "foreign"};
constexpr std::array kGroupHealthNames{"redundant", "degraded", "leaderless", "lost", "unreported"};
constexpr std::array kLinkFaultNames{"all", "tcp", "udp"};
constexpr std::array kClusterHealthNames{"uninitialized", "healthy", "degraded", "unavailable"};

Json make_name_json(const ClusterStatus& status, const NodeId& id) {
  return id.is_empty() ? Json() : Json(get_node_name(status, id));
}

Json make_version_json(const ProgramVersion& version) {
  return {{"version", version.release}, {"build", to_string(version.build)}};
}

Json make_gateway_json(const NodeStatus& node) {
  Json json = Json::parse(node.gateway.counters_json);
  json.update({{"name", node.name},
               {"role", "gateway"},
               {"address", to_string(node.id.address)},
               {"failure_domain", node.failure_domain},
               {"state", kNodeStateNames.at(static_cast<std::size_t>(node.state))},
               {"packets", node.counters.processed_record_count},
               {"packets_per_second", node.records_per_second},
               {"delay_us",
                {{"mean", node.gateway.mean_delay / 1us}, {"max", node.gateway.max_delay / 1us}}}});
  return json;
}

Json make_node_json(const ClusterStatus& status, const NodeStatus& node) {
  if (node.role == NodeRole::kGateway) return make_gateway_json(node);
  const bool is_store = node.role == NodeRole::kStore;
  const NodeCounters& counters = node.counters;
  Json json = {{"name", node.name},
               {"role", is_store ? "store" : "instance"},
               {"address", to_string(node.id.address)},
               {"failure_domain", node.failure_domain},
               {"state", kNodeStateNames.at(static_cast<std::size_t>(node.state))},
               {is_store ? "leader_of" : "active_for", node.primary_count},
               {is_store ? "follower_of" : "standby_for", node.secondary_count},
               {"packets", counters.processed_record_count},
               {"packets_per_second", node.records_per_second},
               {"load_percent", node.load_percent}};
  if (is_store) {
    json.update({{"state_bytes", node.state_byte_count},
                 {"refused_packets", counters.refused_record_count},
                 {"replayed_packets", counters.replayed_record_count},
                 {"instance_failovers", counters.instance_failover_count},
                 {"instance_moves", counters.instance_move_count},
                 {"leader_failovers", counters.leader_failover_count},
                 {"divergences", counters.divergence_count}});
  } else {
    json["function"] =
        node.segment_index ? Json(status.layout->segments.at(*node.segment_index).name) : Json();
  }
  if (!node.error.empty()) json["error"] = node.error;
  if (node.role == NodeRole::kStore) {
    json["disk"] = {{"written_bytes", node.disk.written_byte_count},
                    {"flushes", node.disk.flush_count}};
    if (!node.disk.alarm.empty()) json["disk"]["alarm"] = node.disk.alarm;
  }
  return json;
}

Json make_group_json(const ClusterStatus& status, const GroupStatus& group) {
  Json voters = Json::array();
  for (const NodeId& voter : group.voters) voters.push_back(get_node_name(status, voter));
  return {{"health", kGroupHealthNames.at(static_cast<std::size_t>(group.health))},
          {"generation", group.generation},
          {"leader", make_name_json(status, group.leader)},
          {"voters", voters},
          {"replicas", group.replica_count},
          {"state_bytes", group.state_byte_count}};
}

Json make_instances_json(const ClusterStatus& status, const PartitionReport& report) {
  Json instances = Json::object();
  for (std::size_t index = 0; index < report.segments.size(); ++index) {
    const SegmentReport& segment_report = report.segments[index];
    if (!segment_report.is_in_chain) continue;
    Json standbys = Json::array();
    for (const NodeId& warm : segment_report.warm_instances) {
      if (warm != segment_report.active_instance) standbys.push_back(get_node_name(status, warm));
    }
    const SegmentConfig& segment = status.layout->segments.at(index);
    for (const FunctionConfig& function : segment.select_functions(status.layout->functions)) {
      instances[function.name] = {
          {"active", make_name_json(status, segment_report.active_instance)},
          {"standbys", standbys},
          {"build", to_string(segment_report.build)}};
    }
  }
  return instances;
}

Json make_partition_json(const ClusterStatus& status, const GroupStatus& group) {
  Json json = make_group_json(status, group);
  json["partition"] = group.group.index;
  if (!group.partition) return json;
  const PartitionReport& report = *group.partition;
  const std::uint64_t stamped_count = report.stamped_record_count;
  json.update(
      {{"instances", make_instances_json(status, report)},
       {"config_version", format_version(report.config_version)},
       {"time", format_time(report.time)},
       {"packets", stamped_count},
       {"lag_packets", stamped_count - std::min(report.committed_record_count, stamped_count)},
       {"window_bytes", report.window_byte_count},
       {"unacknowledged_event_bytes", report.unacknowledged_event_byte_count},
       {"unacknowledged_record_bytes", report.unacknowledged_record_byte_count},
       {"discarded_events", report.discarded_event_count}});
  if (!report.alarm.empty()) json["alarm"] = report.alarm;
  return json;
}

Json make_drops_json(const ClusterStatus& status, const FunctionRegistry& registry) {
  std::map<std::pair<std::uint8_t, std::uint8_t>, std::uint64_t> counts;
  for (const GroupStatus& group : status.groups) {
    if (!group.partition) continue;
    for (const DropCount& drop : group.partition->drop_counts) {
      counts[{drop.stage, drop.reason}] += drop.packet_count;
    }
  }
  Json drops = Json::array();
  for (const auto& [key, count] : counts) {
    const DropName name = get_drop_name(*status.layout, registry, key.first, key.second);
    drops.push_back({{"function", name.stage}, {"reason", name.reason}, {"packets", count}});
  }
  return drops;
}

std::size_t compute_mean_load_percent(const ClusterStatus& status, const SegmentStatus& segment) {
  std::size_t total_percent = 0;
  for (const Candidate& instance : segment.placement.instances) {
    if (const NodeStatus* node = status.find_node(instance.id)) total_percent += node->load_percent;
  }
  return total_percent / std::max<std::size_t>(segment.placement.instances.size(), 1);
}

void add_groups(const ClusterStatus& status, Json& json) {
  json["partitions"] = json["shards"] = json["affected"] = Json::array();
  for (const GroupStatus& group : status.groups) {
    if (group.group.is_partition()) {
      json["partitions"].push_back(make_partition_json(status, group));
      continue;
    }
    Json& shard = json["shards"].emplace_back(make_group_json(status, group));
    shard.update({{"function", status.layout->find_function(group.group.function_id)->name},
                  {"shard", group.group.index},
                  {"operations", group.shared_operation_count}});
  }
  for (const std::uint32_t partition : list_stopped_partitions(status)) {
    json["affected"].push_back(
        {{"partition", partition},
         {"public_addresses", list_public_addresses(status.config.plan, partition)}});
  }
}

}  // namespace

Json make_status_json(const ClusterStatus& status, const FunctionRegistry& registry) {
  const ClusterHealth health = get_cluster_health(status);
  Json json = {{"health", kClusterHealthNames.at(static_cast<std::size_t>(health))},
               {"problems", list_problems(status)},
               {"nodes", Json::array()}};
  for (const NodeStatus& node : status.nodes) {
    json["nodes"]
        .emplace_back(make_node_json(status, node))
        .update(make_version_json(node.version));
  }
  if (!status.layout) return json;
  json.update({{"cluster_id", fmt::format("{:016x}", status.layout->cluster_id)},
               {"config_version", format_version(status.config.version)},
               {"protocol_version", status.layout ? status.layout->protocol_version
                                                  : status.controller_version.protocols.newest},
               {"controller", make_version_json(status.controller_version)},
               {"replicas", status.replica_count},
               {"redundant", status.is_redundant()},
               {"survives", make_survival_json(status)},
               {"converged", status.is_converged},
               {"functions", Json::array()},
               {"drops", make_drops_json(status, registry)}});
  if (status.pending_version)
    json["pending_config_version"] = format_version(*status.pending_version);
  for (const SegmentConfig& config : status.config.chain.segments) {
    const SegmentStatus& segment = status.get_segment(config.name);
    for (const FunctionConfig& function : config.select_functions(status.config.chain.functions)) {
      json["functions"].push_back({{"name", function.name},
                                   {"id", function.id},
                                   {"type", function.type},
                                   {"segment", config.name},
                                   {"instances", segment.placement.instances.size()},
                                   {"requested_instances", segment.instance_count},
                                   {"load_percent", compute_mean_load_percent(status, segment)}});
    }
  }
  add_groups(status, json);
  json["failed_etcd_members"] = Json::array();
  for (const SocketAddress& member : status.failed_etcd_members.value)
    json["failed_etcd_members"].push_back(to_string(member));
  json["failed_links"] = Json::array();
  for (const LinkStatus& link : status.failed_links) {
    json["failed_links"].push_back(
        {{"node", get_node_name(status, link.node)},
         {"peer", get_node_name(status, link.peer)},
         {"blocked", kLinkFaultNames.at(static_cast<std::size_t>(link.fault))}});
  }
  return json;
}

}  // namespace chainkeeper
