#include "bench/report.h"

#include <algorithm>
#include <array>
#include <numeric>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace chainkeeper::bench {
namespace {

constexpr std::string_view kOverLimitReason = "over_subscriber_rate";
// Those of throttled subscribers, of blocked scanners, and of probes for unmapped ports.
constexpr std::array<std::string_view, 3> kIntendedReasons{kOverLimitReason, "source_blocked",
                                                           "no_mapping"};

double divide(double dividend, double divisor) { return divisor > 0 ? dividend / divisor : 0; }

std::uint64_t count_drops(const LoadedChain& chain, const TrialResult& result,
                          std::string_view reason) {
  std::uint64_t sum = 0;
  for (const auto& [cause, count] : result.traffic.drop_counts) {
    if (get_drop_reason_name(chain, cause.first, cause.second) == reason) sum += count;
  }
  return sum;
}

// Each probe is dropped at most once, so any drops beyond their number hit other packets.
std::uint64_t count_unintended_drops(const LoadedChain& chain, const TrialResult& result) {
  std::uint64_t explained_count = 0;
  for (const std::string_view reason : kIntendedReasons) {
    explained_count += count_drops(chain, result, reason);
  }
  const std::uint64_t over_limit_count =
      std::min(count_drops(chain, result, kOverLimitReason), result.sent.over_limit_count);
  return result.traffic.dropped_count -
         std::min(explained_count, over_limit_count + result.sent.probe_count);
}

void add_rates(const Measurement& measurement, Json& summary) {
  const StreamCounters& sent = measurement.result.sent;
  const double seconds = summary.at("duration_seconds");
  double cpu_seconds = 0;
  for (const auto& [role, role_seconds] : measurement.cluster.cpu_seconds) {
    cpu_seconds += role_seconds;
  }
  for (const auto& [role, busy_times] : measurement.busy_times) {
    for (const std::chrono::duration<double> busy_time : busy_times) {
      summary["busy_seconds"][role].push_back(busy_time.count());
    }
  }
  summary["offered_packets_per_second"] = measurement.plan.packets_per_second;
  summary["meets_limit"] = measurement.result.meets_limit();
  summary["packets_per_core_second"] = divide(sent.packet_count, cpu_seconds);
  summary["mean_frame_bytes"] = divide(sent.byte_count, sent.packet_count);
  summary["new_flows_per_second"] = divide(sent.new_flow_count, seconds);
  summary["shared_operations"] = measurement.shared_operation_count;
  summary["shared_operations_per_second"] = divide(measurement.shared_operation_count, seconds);
  summary["duplicate_operations_suppressed"] = measurement.suppressed_operation_count;
  summary["disk_bytes_per_packet"] = divide(measurement.disk_byte_count, sent.packet_count);
  summary["disk_flushes_per_second"] = divide(measurement.disk_flush_count, seconds);
}

void add_whole_run(const LoadedChain& chain, const Report& report, Json& summary) {
  const Observations& observations = report.observations;
  summary["whole_run"] = {{"packets", report.totals.sent.packet_count},
                          {"scanner_probes", report.totals.sent.probe_count},
                          {"signatures_planted", report.totals.sent.signature_count},
                          {"signatures_alerted", observations.planted_alert_count},
                          {"unintended_drops", count_unintended_drops(chain, report.totals)},
                          {"events", observations.event_counts}};
  summary["inspected_byte_share"] =
      divide(observations.ids_inspected_byte_count, observations.ids_payload_byte_count);
}

void add_memory(const std::vector<MemorySample>& samples, Json& summary) {
  Json& memory = summary["memory"] = {{"flat", nullptr}, {"samples", Json::array()}};
  for (const MemorySample& sample : samples) {
    memory["samples"].push_back(
        {{"at_seconds", to_seconds(sample.offset)}, {"bytes", sample.byte_counts}});
  }
  const std::map<std::string, MemoryTrend> trends = compute_memory_trends(samples);
  if (trends.empty()) return;
  memory["flat"] = std::ranges::all_of(trends, [](auto& entry) { return entry.second.is_flat; });
  for (const auto& [name, trend] : trends) {
    memory["trends"][name] = {{"early_bytes", trend.early_byte_count},
                              {"late_bytes", trend.late_byte_count},
                              {"flat", trend.is_flat}};
  }
}

// A fault is charged with the packets that were due before the next one.
void add_random_faults(const RandomFaultLog& log, const std::vector<LateSecond>& late_seconds,
                       Json& summary) {
  Json& soak = summary["soak"] = {{"max_repair_wait_seconds", to_seconds(log.max_repair_wait)},
                                  {"kinds", Json::object()},
                                  {"faults", Json::array()}};
  for (auto fault = log.faults.begin(); fault != log.faults.end(); ++fault) {
    const std::size_t end = fault + 1 == log.faults.end() ? SIZE_MAX : fault[1].offset / 1s;
    LatePackets late;
    for (std::size_t second = fault->offset / 1s; second < std::min(end, late_seconds.size());
         ++second) {
      for (const auto& [partition, packets] : late_seconds[second]) late.merge(packets);
    }
    const double milliseconds = 1000 * to_seconds(late.max_latency);
    soak["faults"].push_back({{"at_seconds", to_seconds(fault->offset)},
                              {"fault", format_fault(fault->drawn.fault)},
                              {"duration_ms", fault->drawn.fault.duration / 1ms},
                              {"longest_delay_ms", milliseconds}});
    soak["kinds"][fault->drawn.kind].push_back(milliseconds);
  }
  for (Json& kind : soak["kinds"]) {
    std::vector<double> delays = kind;
    std::ranges::sort(delays);
    kind = {{"count", delays.size()},
            {"median_longest_delay_ms", delays[delays.size() / 2]},
            {"longest_delay_ms", delays.back()}};
  }
}

void add_search(const SearchReport& search, Json& summary) {
  summary["search"] = {{"disturbed", search.is_disturbed},
                       {"reference_packets_per_second", search.reference_rate},
                       {"busy_ns_per_packet", search.busy_time_per_packet.count()},
                       {"saturation_packets_per_second", search.saturation_rate}};
}

std::string format_search(const Json& search) {
  return fmt::format(
      "search      {} ns of busy time per packet at {:.0f} packets/s; saturates at {:.0f}\n{}",
      search.at("busy_ns_per_packet").get<std::int64_t>(),
      search.at("reference_packets_per_second").get<double>(),
      search.at("saturation_packets_per_second").get<double>(),
      search.at("disturbed") == true
          ? "  incomplete: the host withheld CPU time in every trial of the last rate\n"
          : "");
}

std::string format_memory(const Json& memory) {
  if (memory.at("flat").is_null()) return "";
  std::string text = fmt::format("  flat after the first {} s: {}\n", kMemoryWarmUpDuration / 1s,
                                 memory.at("flat") == true ? "yes" : "no");
  for (const auto& [name, trend] : memory.at("trends").items()) {
    text += fmt::format(
        "  {:<24}{:8.0f} MB, then {:.0f} MB{}\n", name, trend.at("early_bytes").get<double>() / 1e6,
        trend.at("late_bytes").get<double>() / 1e6, trend.at("flat") == true ? "" : ": not flat");
  }
  return text;
}

std::string format_soak(const Json& soak) {
  std::string text = fmt::format("soak        the longest wait for a repair was {:.1f} s\n",
                                 soak.at("max_repair_wait_seconds").get<double>());
  for (const auto& [name, kind] : soak.at("kinds").items()) {
    text +=
        fmt::format("  {:<22}{:4} times; longest delay: median {:.0f} ms, worst {:.0f} ms\n", name,
                    kind.at("count").get<int>(), kind.at("median_longest_delay_ms").get<double>(),
                    kind.at("longest_delay_ms").get<double>());
  }
  return text;
}

Json describe_cluster(const ChainConfig& config) {
  Json description{{"partitions", config.cluster.partition_count},
                   {"replicas", config.cluster.replica_count},
                   {"store_nodes", config.cluster.store_node_count}};
  for (const SegmentConfig& segment : config.segments) {
    for (const FunctionConfig& function : segment.select_functions(config.functions)) {
      description["instances"][function.name] = segment.instance_count;
      description["segments"][segment.name].push_back(function.name);
      if (function.shard_count != 0) description["shards"][function.name] = function.shard_count;
    }
  }
  return description;
}

std::string format_cpu(const Json& summary) {
  const double packet_count = summary.at("packets").at("stamped");
  const double duration = summary.at("duration_seconds");
  std::string text = fmt::format("cpu         {:.0f} packets per core-second\n",
                                 summary.at("packets_per_core_second").get<double>());
  for (const auto& [role, seconds] : summary.at("cpu_seconds").items()) {
    text += fmt::format("  {:<14}{:6.2f} cores, {:6.0f} ns per packet", role,
                        divide(seconds, duration), divide(seconds, packet_count) * 1e9);
    const auto busy_seconds =
        summary.value(Json::json_pointer("/busy_seconds") / role, std::vector<double>{});
    if (!busy_seconds.empty()) {
      text += fmt::format(
          "; {:4.0f} ns without polling, busiest node {:3.0f}%",
          divide(std::reduce(busy_seconds.begin(), busy_seconds.end()), packet_count) * 1e9,
          divide(std::ranges::max(busy_seconds), duration) * 100);
    }
    text += '\n';
  }
  return text;
}

}  // namespace

std::vector<std::string> check_expected_counts(const LoadedChain& chain, const Report& report) {
  const StreamCounters& sent = report.totals.sent;
  std::vector<std::string> errors;
  const std::uint64_t alert_count = report.observations.planted_alert_count;
  if (alert_count > sent.signature_count ||
      alert_count < sent.signature_count - sent.signature_after_gap_count) {
    errors.push_back(
        fmt::format("{} planted signatures raised {} alerts", sent.signature_count, alert_count));
  }
  const std::uint64_t drop_count = count_drops(chain, report.totals, kOverLimitReason);
  // With the live clock, the rate limiter also refills its buckets between two trials.
  // Any other unintended drop leaves tokens that the generator has spent.
  const std::uint64_t surplus_count = drop_count - std::min(drop_count, sent.over_limit_count);
  if (!report.uses_live_clock && drop_count != sent.over_limit_count &&
      count_unintended_drops(chain, report.totals) <= surplus_count) {
    errors.push_back(fmt::format("{} packets exceeded their rate limit, and {} were dropped",
                                 sent.over_limit_count, drop_count));
  }
  return errors;
}

Json describe_late_seconds(const TrialResult& result) {
  Json seconds = Json::array();
  for (std::size_t index = 0; index < result.late_seconds.size(); ++index) {
    LatePackets total;
    Json partitions = Json::array();
    for (const auto& [partition, late] : result.late_seconds[index]) {
      total.merge(late);
      partitions.push_back({{"partition", partition},
                            {"packets", late.packet_count},
                            {"max_latency_us", late.max_latency / 1us}});
    }
    if (total.packet_count == 0) continue;
    seconds.push_back({{"second", index},
                       {"packets", total.packet_count},
                       {"max_latency_us", total.max_latency / 1us},
                       {"partitions", std::move(partitions)}});
  }
  return seconds;
}

std::vector<std::string> check_soak(const Report& report) {
  std::vector<std::string> errors;
  if (!report.random_faults) return errors;
  if (report.random_faults->error) errors.push_back(*report.random_faults->error);
  for (const auto& [name, trend] : compute_memory_trends(report.measurement.memory_samples)) {
    if (trend.is_flat) continue;
    errors.push_back(fmt::format("memory is not flat: {} grew from {} to {} bytes", name,
                                 trend.early_byte_count, trend.late_byte_count));
  }
  return errors;
}

Json make_report_summary(const LoadedChain& chain, const TrafficOptions& traffic,
                         const Report& report) {
  const Measurement& measurement = report.measurement;
  Json summary = make_summary(chain, measurement.result.traffic, measurement.cluster, {},
                              report.verification.value_or(VerificationResult{}));
  const bool is_reattach = traffic.returning_subscriber_count != 0;
  summary["workload"] = is_reattach ? kReattachName : get_name(traffic.workload);
  if (traffic.idle_subscriber_count != 0) summary["workload"] = kSessionsName;
  summary["seed"] = traffic.seed;
  if (traffic.nat64_percent != 0) summary["nat64_percent"] = traffic.nat64_percent;
  summary["subscribers"] = get_subscriber_count(traffic);
  summary["concurrent_flows"] = report.flow_count;
  summary["cluster"] = describe_cluster(chain.config);
  summary["in_process"] = !report.verification;
  add_rates(measurement, summary);
  add_whole_run(chain, report, summary);
  if (!report.verification) {
    summary["verified"] = false;
    return summary;
  }
  summary["store_bytes_per_flow_and_replica"] = divide(report.state_byte_count, report.flow_count);
  summary["late_seconds"] = describe_late_seconds(measurement.result);
  summary["phases"] = measurement.result.phases.describe_phases();
  add_memory(measurement.memory_samples, summary);
  if (report.random_faults) {
    add_random_faults(*report.random_faults, measurement.result.late_seconds, summary);
  }
  if (report.highest_rate) summary["highest_packets_per_second"] = *report.highest_rate;
  summary["stolen_cpu_share"] = measurement.stolen_share;
  summary["disturbed"] = measurement.is_disturbed();
  if (report.search) add_search(*report.search, summary);
  if (const auto& plan = measurement.plan.overload) {
    summary[is_reattach ? "reattach" : "overload"] =
        describe_overload(*plan, measurement.result.overload);
  }
  if (is_reattach) {
    summary["reattach"]["flows"] =
        kFlowsPerReturningSubscriber * traffic.returning_subscriber_count;
    summary["reattach"]["established_flows"] = report.returned_flow_count;
  }
  return summary;
}

std::string format_report_summary(const Json& summary) {
  const auto get_number = [&](const char* pointer) {
    return summary.value(Json::json_pointer(pointer), 0.0);
  };
  std::string text = fmt::format(
      "workload    {}: {:.0f} flows, {:.0f} B per packet, {:.0f} new flows/s, {:.0f} shared "
      "operations/s\n",
      summary.at("workload").get<std::string>(), get_number("/concurrent_flows"),
      get_number("/mean_frame_bytes"), get_number("/new_flows_per_second"),
      get_number("/shared_operations_per_second"));
  text += fmt::format(
      "whole run   {:.0f} alerts for {:.0f} planted signatures, {:.0f} scans, {:.0f} unintended "
      "drops, {:.1f}% of payload inspected\n",
      get_number("/whole_run/signatures_alerted"), get_number("/whole_run/signatures_planted"),
      get_number("/whole_run/events/scan"), get_number("/whole_run/unintended_drops"),
      100 * get_number("/inspected_byte_share"));
  text += format_cpu(summary);
  if (summary.at("in_process") == true) {
    return text + fmt::format("rate        {:.0f} packets/s, {:.3f} Gbit/s, in one process\n",
                              get_number("/packets_per_second"), get_number("/gbits_per_second"));
  }
  text += fmt::format("memory      {:.0f} B per flow and replica\n",
                      get_number("/store_bytes_per_flow_and_replica"));
  text += format_memory(summary.at("memory"));
  text += format_phases(summary.at("phases"));
  if (summary.contains("search")) text += format_search(summary.at("search"));
  if (summary.contains("soak")) text += format_soak(summary.at("soak"));
  for (const char* key : {"overload", "reattach"}) {
    if (summary.contains(key)) text += format_overload(summary.at(key));
  }
  text += fmt::format("failovers   {:.0f} of instances, {:.0f} leader elections\n",
                      get_number("/instance_failovers"), get_number("/leader_failovers"));
  text += fmt::format("limit       no loss and p99 <= 5 ms at {:.0f} packets/s: {}\n",
                      get_number("/offered_packets_per_second"),
                      summary.at("meets_limit") == true ? "met" : "not met");
  return text + format_summary(summary);
}

}  // namespace chainkeeper::bench
