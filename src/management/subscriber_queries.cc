#include "management/subscriber_queries.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <set>

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/parallel.h"

namespace chainkeeper {
namespace {

constexpr std::uint32_t kMaxRankedCount = 10'000;

struct RankingOrder {
  std::string_view name;
  ScanSubject subject;
  const char* field_name;
};

constexpr std::array<RankingOrder, 4> kRankingOrders{
    {{"bytes", ScanSubject::kForwardedBytes, "bytes_per_second"},
     {"flows", ScanSubject::kNewFlows, "flows_per_second"},
     {"blocks", ScanSubject::kPortBlocks, "port_blocks"},
     {"drops", ScanSubject::kDroppedPackets, "drops_per_second"}}};

// By ScanSubject.
constexpr auto kSubjectOwners = std::to_array<std::string_view>({"rate_limiter", "scan_detector",
                                                                 "rate_limiter or scan_detector",
                                                                 "nat", "scan_detector", "nat"});

// One function's counts in one partition.
struct TableScan {
  std::vector<SubscriberCount> counts;
  MonotonicTime start_time;
  MonotonicTime end_time;

  MonotonicTime get_middle_time() const { return start_time + (end_time - start_time) / 2; }
};

// By partition and function. Only the functions that have the subject are listed.
using ClusterScan = std::vector<std::map<FunctionId, TableScan>>;
using RankedSubscriber = std::pair<HostId, double>;

ClusterScan scan_cluster(FunctionQuerier& querier, const ConfigRevision& config,
                         const SubscriberScan& scan) {
  ClusterScan result(config.plan.partition_count);
  std::vector<FunctionQuery> queries;
  for (std::size_t partition = 0; partition < result.size(); ++partition) {
    for (const FunctionConfig& function : config.chain.functions) {
      queries.push_back({0, static_cast<std::uint16_t>(partition), function.id, {}, scan});
    }
  }
  querier.run_queries(std::move(queries), [&](const FunctionQuery& query, FunctionAnswer&& answer) {
    if (!answer.next_slot) return;
    const MonotonicTime now = get_monotonic_time();
    TableScan& table =
        result[query.partition].try_emplace(query.function_id, TableScan{{}, now}).first->second;
    table.end_time = now;
    for (ByteReader reader(get_text_bytes(answer.content)); !reader.is_at_end();) {
      table.counts.push_back(reader.read<SubscriberCount>());
    }
  });
  if (!result.front().empty()) return result;
  throw InputError(fmt::format("that needs a {} in the chain",
                               kSubjectOwners.at(static_cast<std::size_t>(scan.subject))));
}

void keep_highest(std::vector<RankedSubscriber>& subscribers, std::size_t count) {
  count = std::min(count, subscribers.size());
  std::ranges::partial_sort(
      subscribers, subscribers.begin() + static_cast<std::ptrdiff_t>(count), {},
      [](const RankedSubscriber& entry) { return std::pair(-entry.second, entry.first); });
  subscribers.resize(count);
}

// Without an `earlier` scan, the values are the counts. Each drop is one function's, but every
// function that counts bytes or flows counts the same ones.
std::vector<RankedSubscriber> compute_values(const std::map<FunctionId, TableScan>& tables,
                                             const std::map<FunctionId, TableScan>* earlier,
                                             ScanSubject subject) {
  absl::flat_hash_map<HostId, double> values;
  for (const auto& [function_id, table] : tables) {
    absl::flat_hash_map<HostId, std::int64_t> increases(table.counts.size());
    for (const auto& [id, count] : table.counts) increases[id] += static_cast<std::int64_t>(count);
    double seconds = 1;
    if (earlier != nullptr) {
      const TableScan& start = earlier->at(function_id);
      for (const auto& [id, count] : start.counts)
        increases[id] -= static_cast<std::int64_t>(count);
      seconds = to_seconds(table.get_middle_time() - start.get_middle_time());
    }
    for (const auto& [id, increase] : increases) {
      if (increase <= 0) continue;  // Below 0 if the subscriber's row has ended.
      const double rate = static_cast<double>(increase) / seconds;
      double& value = values[id];
      value = subject == ScanSubject::kDroppedPackets ? value + rate : std::max(value, rate);
    }
  }
  return {values.begin(), values.end()};
}

const RankingOrder& get_ranking_order(const RankingOptions& options) {
  const auto* order = std::ranges::find(kRankingOrders, options.order, &RankingOrder::name);
  if (order != kRankingOrders.end()) return *order;
  throw InputError(
      fmt::format("--by is \"{}\", expected bytes, flows, blocks or drops", options.order));
}

const std::string& get_function_name(const Chain& chain, FunctionId id) {
  return chain.functions[find_function_index(chain.functions, id).value()].name;
}

}  // namespace

Json describe_subscribers(FunctionQuerier& querier, const std::vector<IpAddress>& subscribers) {
  const auto status = querier.get_statuses().get_status();
  const auto& [version, plan, chain] = status->config;
  std::map<IpAddress, Json> reports;
  std::vector<FunctionQuery> queries;
  for (const IpAddress& address : subscribers) {
    const IpAddress key = plan.get_subscriber_key(address);
    const auto partition = static_cast<std::uint16_t>(plan.get_partition(key));
    reports[key] = {{"address", plan.format_subscriber(key)},
                    {"partition", partition},
                    {"functions", Json::object()},
                    {"drop_reasons", Json::object()}};
    for (const FunctionConfig& function : chain.functions) {
      queries.push_back({0, partition, function.id, {}, SubscriberQuery{key}});
    }
  }
  querier.run_queries(std::move(queries), [&](const FunctionQuery& query, FunctionAnswer&& answer) {
    Json fields = Json::parse(answer.content);
    if (!fields.is_object()) return;
    Json& report = reports.at(std::get<SubscriberQuery>(query.question).subscriber);
    const std::string& name = get_function_name(status->config.chain, query.function_id);
    if (fields.contains("drop_reasons")) report["drop_reasons"][name] = fields["drop_reasons"];
    fields.erase("drop_reasons");
    report["functions"][name] = std::move(fields);
  });
  Json result = Json::array();
  for (Json& report : reports | std::views::values) result.push_back(std::move(report));
  return result;
}

std::vector<IpAddress> find_subscribers(FunctionQuerier& querier, const SubscriberScan& scan) {
  std::set<IpAddress> addresses;
  for (const auto& tables :
       scan_cluster(querier, querier.get_statuses().get_status()->config, scan)) {
    for (const TableScan& table : tables | std::views::values) {
      for (const SubscriberCount& entry : table.counts) {
        addresses.insert(get_host_key(entry.subscriber));
      }
    }
  }
  return {addresses.begin(), addresses.end()};
}

// Every partition has the same plans, so it asks one that runs.
Json list_plans(FunctionQuerier& querier) {
  const auto status = querier.get_statuses().get_status();
  const Chain& chain = status->config.chain;
  const auto group = std::ranges::find_if(
      status->groups, [](const GroupStatus& entry) { return entry.partition.has_value(); });
  const std::uint16_t partition = group == status->groups.end() ? 0 : group->group.index;
  Json plans = Json::array();
  for (const FunctionConfig& function : chain.functions) {
    querier.run_queries({{0, partition, function.id, {}, PlanQuery{}}},
                        [&](const FunctionQuery&, FunctionAnswer&& answer) {
                          for (const Json& plan : Json::parse(answer.content)) {
                            plans.emplace_back(plan)["function"] = function.name;
                          }
                        });
  }
  return plans;
}

void check_ranking_options(const RankingOptions& options) {
  get_ranking_order(options);
  if (options.count < 1 || options.count > kMaxRankedCount) {
    throw InputError(
        fmt::format("--count is {}, expected 1 to {}", options.count, kMaxRankedCount));
  }
  if (options.interval < 100ms || options.interval > 60s) {
    throw InputError("--interval is out of range, expected 100ms to 60s");
  }
}

Json rank_subscribers(FunctionQuerier& querier, const RankingOptions& options) {
  const RankingOrder& order = get_ranking_order(options);
  const auto status = querier.get_statuses().get_status();
  const bool is_rate = order.subject != ScanSubject::kPortBlocks;
  ClusterScan earlier;
  if (is_rate) {
    const MonotonicTime start_time = get_monotonic_time();
    earlier = scan_cluster(querier, status->config, {order.subject});
    querier.run_idle(start_time + options.interval - get_monotonic_time());
  }
  const ClusterScan scan = scan_cluster(querier, status->config, {order.subject});
  std::vector<std::vector<RankedSubscriber>> partitions(scan.size());
  run_in_parallel(scan.size(), [&](std::size_t index) {
    partitions[index] =
        compute_values(scan[index], is_rate ? &earlier[index] : nullptr, order.subject);
    keep_highest(partitions[index], options.count);
  });
  std::vector<RankedSubscriber> ranked;
  for (const auto& entries : partitions)
    ranked.insert(ranked.end(), entries.begin(), entries.end());
  keep_highest(ranked, options.count);
  Json subscribers = Json::array();
  for (const auto& [id, value] : ranked) {
    subscribers.push_back({{"address", format_subscriber(status->config.plan, id)},
                           {order.field_name, is_rate ? Json(std::round(10 * value) / 10)
                                                      : Json(std::llround(value))}});
  }
  return {{"by", order.field_name}, {"subscribers", std::move(subscribers)}};
}

}  // namespace chainkeeper
