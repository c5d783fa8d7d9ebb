#include "traffic/summary.h"

#include <nlohmann/json.hpp>

namespace chainkeeper {
namespace {

void add_cluster(const ClusterTotals& cluster, Json& summary) {
  const auto sum_counter = [&](std::uint64_t NodeCounters::*counter) {
    std::uint64_t sum = 0;
    for (const NodeReport& report : cluster.reports) sum += report.counters.*counter;
    return sum;
  };
  const std::uint64_t instance_failover_count = sum_counter(&NodeCounters::instance_failover_count);
  const std::uint64_t leader_failover_count = sum_counter(&NodeCounters::leader_failover_count);
  summary["failovers"] = instance_failover_count + leader_failover_count;
  summary["instance_failovers"] = instance_failover_count;
  summary["leader_failovers"] = leader_failover_count;
  summary["replayed_packets"] = sum_counter(&NodeCounters::replayed_record_count);
  summary["refused_at_full_window"] = sum_counter(&NodeCounters::refused_record_count);
  summary["instance_moves"] = sum_counter(&NodeCounters::instance_move_count);
  summary["moved_packets_in_flight"] = sum_counter(&NodeCounters::moved_record_count);
  summary["hedges"] = sum_counter(&NodeCounters::hedge_count);
  summary["offloaded_batches"] = sum_counter(&NodeCounters::offloaded_batch_count);
  summary["slow_node_switches"] = sum_counter(&NodeCounters::slow_node_switch_count);
  summary["faults_injected"] = cluster.injected_fault_count;
  summary["cpu_seconds"] = cluster.cpu_seconds;
}

void add_shards(const SnapshotMap& snapshots, Json& summary) {
  ShardSummary total;
  for (const auto& [group, snapshot] : snapshots) {
    if (group.is_partition()) continue;
    const auto shard = read_summary<ShardSummary>(snapshot);
    total.operation_count += shard.operation_count;
    total.suppressed_operation_count += shard.suppressed_operation_count;
  }
  summary["shared_operations"] = total.operation_count;
  summary["duplicate_operations_suppressed"] = total.suppressed_operation_count;
}

void add_verification(const VerificationResult& verification, Json& summary) {
  summary["verified"] = verification.is_verified();
  if (verification.violation) summary["error"] = *verification.violation;
  summary["events"] = verification.event_count;
  std::uint64_t flow_count = 0;
  std::uint64_t total_row_count = 0;
  for (const auto& [table, row_count] : verification.row_counts) {
    if (table.second == "flows") flow_count = std::max(flow_count, row_count);
    total_row_count += row_count;
  }
  summary["concurrent_flows"] = flow_count;
  summary["state_rows"] = total_row_count;
}

}  // namespace

void TrafficTotals::merge(const TrafficTotals& other) {
  offered_count += other.offered_count;
  stamped_count += other.stamped_count;
  forwarded_count += other.forwarded_count;
  dropped_count += other.dropped_count;
  lost_count += other.lost_count;
  generated_count += other.generated_count;
  resent_count += other.resent_count;
  omissions.record_count += other.omissions.record_count;
  omissions.byte_count += other.omissions.byte_count;
  byte_count += other.byte_count;
  for (const auto& [cause, count] : other.drop_counts) drop_counts[cause] += count;
  latency.merge(other.latency);
  duration = std::max(duration, other.duration);
}

std::string_view get_drop_reason_name(const LoadedChain& chain, std::uint8_t stage,
                                      std::uint8_t reason) {
  const auto index = find_function_index(chain.config.functions, to_function_id(stage));
  return get_drop_reason_name(index ? &chain.types.at(*index) : nullptr, reason);
}

Json make_traffic_summary(const LoadedChain& chain, const TrafficTotals& traffic) {
  Json summary;
  summary["packets"] = {{"offered", traffic.offered_count},
                        {"stamped", traffic.stamped_count},
                        {"forwarded", traffic.forwarded_count},
                        {"dropped", traffic.dropped_count},
                        {"lost_before_stamp", traffic.offered_count - traffic.stamped_count},
                        {"lost", traffic.lost_count},
                        {"generated", traffic.generated_count},
                        {"resent", traffic.resent_count}};
  summary["payload_bypass"] = {{"packets", traffic.omissions.record_count},
                               {"bytes", traffic.omissions.byte_count}};
  Json& drops = summary["drops"] = Json::object();
  for (const auto& [cause, count] : traffic.drop_counts) {
    drops[get_stage_name(chain.config, cause.first)]
         [get_drop_reason_name(chain, cause.first, cause.second)] = count;
  }
  const double seconds = to_seconds(traffic.duration);
  const auto get_rate = [&](std::uint64_t count) {
    return seconds > 0 ? static_cast<double>(count) / seconds : 0;
  };
  summary["duration_seconds"] = seconds;
  summary["packets_per_second"] = get_rate(traffic.forwarded_count + traffic.dropped_count);
  summary["gbits_per_second"] = get_rate(traffic.byte_count) * 8 / 1e9;
  summary["latency_us"] = {{"p50", to_microseconds(traffic.latency.get_quantile(0.5))},
                           {"p99", to_microseconds(traffic.latency.get_quantile(0.99))},
                           {"p999", to_microseconds(traffic.latency.get_quantile(0.999))},
                           {"max", to_microseconds(traffic.latency.get_max())}};
  return summary;
}

Json make_summary(const LoadedChain& chain, const TrafficTotals& traffic,
                  const ClusterTotals& cluster, const SnapshotMap& final_snapshots,
                  const VerificationResult& verification) {
  Json summary = make_traffic_summary(chain, traffic);
  add_cluster(cluster, summary);
  add_shards(final_snapshots, summary);
  add_verification(verification, summary);
  return summary;
}

std::string format_summary(const Json& summary) {
  const auto get_count = [&](const char* pointer) {
    return summary.value(Json::json_pointer(pointer), std::uint64_t{0});
  };
  const auto get_number = [&](const char* pointer) {
    return summary.value(Json::json_pointer(pointer), 0.0);
  };
  std::string text = fmt::format(
      "packets     {} offered, {} forwarded, {} dropped, {} unsent, {} lost before stamping\n",
      get_count("/packets/offered"), get_count("/packets/forwarded"), get_count("/packets/dropped"),
      get_count("/packets/unsent"), get_count("/packets/lost_before_stamp"));
  for (const auto& [function, reasons] : summary.at("drops").items()) {
    for (const auto& [reason, count] : reasons.items()) {
      text += fmt::format("  dropped   {} by {}: {}\n", count.dump(), function, reason);
    }
  }
  if (get_count("/payload_bypass/packets") > 0) {
    text += fmt::format("bypass      {} payload bytes of {} packets stayed at the edge\n",
                        get_count("/payload_bypass/bytes"), get_count("/payload_bypass/packets"));
  }
  text += fmt::format("rate        {:.0f} packets/s, {:.3f} Gbit/s, for {:.3f} s\n",
                      get_number("/packets_per_second"), get_number("/gbits_per_second"),
                      get_number("/duration_seconds"));
  text += fmt::format("latency     p50 {:.0f} us, p99 {:.0f} us, max {:.0f} us\n",
                      get_number("/latency_us/p50"), get_number("/latency_us/p99"),
                      get_number("/latency_us/max"));
  if (!summary.contains("verified")) return text;
  text += fmt::format(
      "faults      {} injected, {} failovers, {} packets replayed, {} repeated operations "
      "suppressed\n",
      get_count("/faults_injected"), get_count("/failovers"), get_count("/replayed_packets"),
      get_count("/duplicate_operations_suppressed"));
  if (summary.at("verified") == false) return text + "verified    no\n";
  return text +
         fmt::format("verified    yes: every packet, {} events, {} shared operations, {} rows\n",
                     get_count("/events"), get_count("/shared_operations"),
                     get_count("/state_rows"));
}

}  // namespace chainkeeper
