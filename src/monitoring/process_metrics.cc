#include "monitoring/process_metrics.h"

#include <algorithm>

#include <nlohmann/json.hpp>

namespace chainkeeper {
namespace {

void add_store_metrics(const NodeReport& report, MetricSet& metrics) {
  const NodeCounters& counters = report.counters;
  metrics.add_sample("store_packets_total", "Packets stamped.", counters.processed_record_count);
  metrics.add_sample("store_refused_packets_total", "Packets refused because a window was full.",
                     counters.refused_record_count);
  metrics.add_sample("store_replayed_packets_total",
                     "Packets dispatched again, as after a failover or a move, per function.",
                     counters.replayed_record_count);
  metrics.add_sample("store_instance_failovers_total",
                     "Switches from a failed instance, per partition and function.",
                     counters.instance_failover_count);
  metrics.add_sample("store_instance_moves_total", "Planned switches between instances.",
                     counters.instance_move_count);
  metrics.add_sample("store_hedges_total",
                     "Times that a standby got the batches of a paused instance.",
                     counters.hedge_count);
  metrics.add_sample("store_slow_node_switches_total", "Switches from a slow instance or leader.",
                     counters.slow_node_switch_count);
  metrics.add_sample("store_leader_failovers_total", "Elections won after a leader failed.",
                     counters.leader_failover_count);
  metrics.add_sample("store_peer_failures_total",
                     "Failovers of either kind, with those within 500 ms counted once.",
                     counters.peer_failure_count);
  metrics.add_sample("store_divergences_total",
                     "Comparisons in which the replicas of a group differed.",
                     counters.divergence_count);
  const DiskCondition& disk = report.disk.condition;
  metrics.add_sample("store_disk_written_bytes_total", "Bytes written to the data directory.",
                     disk.written_byte_count);
  metrics.add_sample("store_disk_flushes_total", "Writes that were flushed.", disk.flush_count);
  metrics.add_sample("store_disk_alarm",
                     "1 while the disk is full, failing or slow, or a file is damaged.",
                     disk.alarm.empty() ? 0 : 1);
  metrics.add_sample("store_clock_offset_seconds", "Stamp time minus this host's wall clock.",
                     to_seconds(report.clock_offset));

  std::uint64_t leader_count = 0;
  std::uint64_t state_byte_count = 0;
  std::uint64_t unapplied_entry_count = 0;
  for (const ReplicaReport& replica : report.replicas) {
    leader_count += replica.is_leader ? 1 : 0;
    state_byte_count += replica.state_byte_count;
    unapplied_entry_count +=
        replica.last_index - std::min(replica.applied_index, replica.last_index);
  }
  metrics.add_sample("store_replicas", "Replicas on this node.",
                     std::ranges::count(report.replicas, false, &ReplicaReport::is_empty));
  metrics.add_sample("store_leaders", "Replicas on this node that lead.", leader_count);
  metrics.add_sample("store_state_bytes", "Size of the replicas' tables.", state_byte_count);
  metrics.add_sample("store_unapplied_entries", "Log entries not yet applied.",
                     unapplied_entry_count);
}

void add_instance_metrics(const NodeReport& report, MetricSet& metrics) {
  metrics.add_sample("instance_packets_total", "Packets processed.",
                     report.counters.processed_record_count);
  metrics.add_sample("instance_cached_partitions",
                     "Partitions for which it is active or a standby.",
                     report.cached_partition_count);
  metrics.add_sample("instance_load_failed", "1 if it cannot load a configuration that it needs.",
                     !report.load_errors.empty());
}

void add_partition_metrics(const Json& partition, MetricSet& metrics) {
  const MetricLabels labels{{"partition", partition.at("partition").dump()}};
  metrics.add_sample("partition_packets_total", "Packets stamped.", partition.at("packets"),
                     labels);
  metrics.add_sample("partition_lag_packets", "Packets stamped and not yet committed.",
                     partition.at("lag_packets"), labels);
  metrics.add_sample("partition_window_bytes", "Stamped bytes that no edge has acknowledged.",
                     partition.at("window_bytes"), labels);
  metrics.add_sample("partition_uncollected_event_bytes",
                     "Events that no collector has acknowledged.",
                     partition.at("unacknowledged_event_bytes"), labels);
  metrics.add_sample("partition_uncollected_record_bytes",
                     "Uncollected events that are never discarded, such as nat_block.",
                     partition.at("unacknowledged_record_bytes"), labels);
  metrics.add_sample("partition_discarded_events_total",
                     "Events discarded so that traffic continues.",
                     partition.at("discarded_events"), labels);
  metrics.add_sample("partition_alarm", "1 if the partition is halted or suspended.",
                     partition.contains("alarm"), labels);
}

void add_group_metrics(const Json& status, MetricSet& metrics) {
  std::map<std::string, std::uint64_t> group_counts{
      {"redundant", 0}, {"degraded", 0}, {"leaderless", 0}, {"lost", 0}};
  bool has_all_leaders = true;
  for (const Json& partition : status.at("partitions")) {
    ++group_counts[partition.at("health")];
    has_all_leaders &= partition.contains("packets");
    if (partition.contains("packets")) add_partition_metrics(partition, metrics);
  }
  for (const Json& shard : status.at("shards")) {
    ++group_counts[shard.at("health")];
    if (shard.at("leader").is_null()) continue;
    metrics.add_sample("shard_operations_total", "Shared operations executed.",
                       shard.at("operations"),
                       {{"function", shard.at("function")}, {"shard", shard.at("shard").dump()}});
  }
  for (const auto& [health, count] : group_counts) {
    metrics.add_sample("cluster_groups", "Partitions and shards, by health.", count,
                       {{"health", health}});
  }
  // A sum that lacks a partition would look like a counter reset.
  if (!has_all_leaders) return;
  for (const Json& drop : status.at("drops")) {
    metrics.add_sample("function_dropped_packets_total", "Packets that a function dropped.",
                       drop.at("packets"),
                       {{"function", drop.at("function")}, {"reason", drop.at("reason")}});
  }
}

}  // namespace

void add_node_metrics(const NodeReport& report, MetricSet& metrics) {
  const bool is_store = report.role == NodeRole::kStore;
  metrics.add_sample("node_joined", "1 once the node belongs to a cluster.", report.cluster_id != 0,
                     {{"name", report.name},
                      {"role", is_store ? "store" : "instance"},
                      {"failure_domain", report.failure_domain}});
  metrics.add_sample(is_store ? "store_busy_seconds_total" : "instance_busy_seconds_total",
                     "Time spent on input. Its rate is the load.", to_seconds(report.busy_time));
  metrics.add_sample("node_descheduled_seconds_total",
                     "Time in which the node should have run, and had no CPU.",
                     to_seconds(report.descheduled_time));
  (is_store ? add_store_metrics : add_instance_metrics)(report, metrics);
}

void add_usage_metrics(const FunctionUsage& usage, MetricSet& metrics) {
  for (const auto& [resource, count, limit] : usage.resources) {
    const MetricLabels labels{{"function", usage.function},
                              {"partition", std::to_string(usage.partition)},
                              {"resource", resource}};
    metrics.add_sample("function_usage", "How much of a resource a partition uses.", count, labels);
    if (limit) metrics.add_sample("function_limit", "The limit of function_usage.", *limit, labels);
  }
}

void add_cluster_metrics(const Json& status, MetricSet& metrics) {
  metrics.add_sample("cluster_status_available", "1 if etcd and the elected controller answer.",
                     !status.is_null());
  if (!status.contains("cluster_id")) return;
  metrics.add_sample("cluster_stopped_partitions", "Partitions that cannot carry traffic.",
                     status.at("affected").size());
  metrics.add_sample("cluster_converged", "1 if the controller has nothing left to do.",
                     status.at("converged").get<bool>());
  metrics.add_sample("cluster_failed_etcd_members", "Members that do not answer the controller.",
                     status.value("failed_etcd_members", Json::array()).size());
  const Json& survival = status.at("survives");
  for (const std::string failure : {"any_host", "any_domain"}) {
    metrics.add_sample("cluster_survives_failure",
                       "1 if the placement and the present load would survive this loss.",
                       survival.at(failure).get<bool>(), {{"failure", failure}});
    metrics.add_sample("cluster_failure_load_ratio",
                       "The highest load of a node that would take over work after this loss.",
                       survival.at("load_percent").at(failure).get<double>() / 100,
                       {{"failure", failure}});
  }
  std::map<std::pair<std::string, std::string>, std::uint64_t> node_counts;
  for (const Json& node : status.at("nodes")) ++node_counts[{node.at("role"), node.at("state")}];
  for (const auto& [key, count] : node_counts) {
    metrics.add_sample("cluster_nodes", "Nodes, by role and state.", count,
                       {{"role", key.first}, {"state", key.second}});
  }
  for (const Json& function : status.at("functions")) {
    const MetricLabels labels{{"function", function.at("name")}};
    metrics.add_sample("function_instances", "Instances in use.", function.at("instances"), labels);
    metrics.add_sample("function_requested_instances", "Instances requested.",
                       function.at("requested_instances"), labels);
    metrics.add_sample("function_load_ratio",
                       "The mean load of the instances in use, which autoscaling follows.",
                       function.at("load_percent").get<double>() / 100, labels);
  }
  add_group_metrics(status, metrics);
}

void add_gateway_metrics(const Json& report, MetricSet& metrics) {
  for (const char* side : {"inside", "outside"}) {
    for (const char* direction : {"received", "sent"}) {
      const Json& traffic = report.at(side).at(direction);
      const MetricLabels labels{{"side", side}, {"direction", direction}};
      metrics.add_sample("gateway_packets_total", "Packets on an interface.", traffic.at("packets"),
                         labels);
      metrics.add_sample("gateway_bytes_total", "IP bytes on an interface.", traffic.at("bytes"),
                         labels);
    }
  }
  for (const auto& drop : report.at("gateway_drops").items()) {
    metrics.add_sample("gateway_dropped_packets_total", "Packets that the gateway itself dropped.",
                       drop.value(), {{"reason", drop.key()}});
  }
  for (const auto& drop : report.at("chain_drops").items()) {
    const std::size_t dot = drop.key().rfind('.');
    metrics.add_sample(
        "gateway_chain_dropped_packets_total", "Packets of this gateway that a function dropped.",
        drop.value(),
        {{"function", drop.key().substr(0, dot)}, {"reason", drop.key().substr(dot + 1)}});
  }
  for (const auto& outcome : report.at("early_fragments").items()) {
    metrics.add_sample("gateway_early_fragments_total",
                       "Fragments that preceded their first fragment.", outcome.value(),
                       {{"outcome", outcome.key()}});
  }
  metrics.add_sample("gateway_in_flight_packets", "Packets that await their outcome.",
                     report.at("in_flight"));
  metrics.add_sample("gateway_stall_seconds",
                     "The longest time that packets have waited for a partition without progress.",
                     report.at("stall_ms").get<double>() / 1000);
  metrics.add_sample("gateway_resent_packets_total", "Packets sent to a leader again.",
                     report.at("resent"));
  metrics.add_sample("gateway_bypassed_bytes_total", "Payload that stayed at the gateway.",
                     report.at("bypassed_bytes"));
  metrics.add_sample("gateway_hairpinned_packets_total", "Packets between two subscribers.",
                     report.at("hairpinned"));
  metrics.add_sample("gateway_fragmented_packets_total", "Packets split to fit an MTU.",
                     report.at("fragmented"));
  metrics.add_sample("gateway_too_big_errors_total", "ICMP errors sent for packets above an MTU.",
                     report.at("too_big_errors"));
}

}  // namespace chainkeeper
