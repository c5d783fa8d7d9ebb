#include "pool_selector.h"

#include <algorithm>
#include <string>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/plan_command.h"

namespace chainkeeper::nat {

PoolSelector::PoolSelector(TableSetup& setup, const NatConfig& config, const AliasTable& aliases)
    : config_(config),
      aliases_(aliases),
      plans_(setup, kPlanTableName,
             {.max_row_count = config.max_sessions_per_partition, .is_durable = true}) {}

const PoolConfig& PoolSelector::select_among_pools(HostId subscriber) const {
  if (const PlanHash* plan = plans_.peek(subscriber)) {
    const auto found = config_.pool_indexes_by_plan.find(*plan);
    if (found != config_.pool_indexes_by_plan.end()) return config_.pools[found->second];
  }
  const IpAddress address = get_host_key(subscriber);
  for (const auto& [prefix, index] : config_.pool_indexes_by_prefix) {
    if (prefix.contains(address)) return config_.pools[index];
  }
  return config_.pools.front();
}

// As in the rate limiter, a request without a plan keeps that of the same owner.
void PoolSelector::apply_report(const SessionReport& report) {
  if (report.status == SessionStatus::kStop || (report.plan.empty() && !report.has_new_owner)) {
    return;
  }
  const HostId subscriber = get_host_id(report.subscriber);
  const auto is_listed = [&](const std::string& name) {
    return config_.pool_indexes_by_plan.contains(hash_plan_name(name));
  };
  const auto other = std::ranges::find_if(report.other_plans, is_listed);
  assign_plan(subscriber,
              other == report.other_plans.end() || is_listed(report.plan) ? report.plan : *other);
}

HostId PoolSelector::execute_command(const Json& command, std::uint32_t partition) {
  const auto [subscriber, plan_name] = parse_plan_command(command, config_.plan, partition);
  assign_plan(subscriber, plan_name);
  return subscriber;
}

void PoolSelector::assign_plan(HostId subscriber, std::string_view plan_name) {
  const PlanHash plan = hash_plan_name(plan_name);
  if (!config_.pool_indexes_by_plan.contains(plan)) {
    if (const auto row = plans_.find(subscriber)) row.erase();
    return;
  }
  const auto row = plans_.find_or_insert(subscriber);
  if (!row) {
    throw InputError(
        fmt::format("the partition has {} plans of pools, the limit of max_sessions_per_partition",
                    plans_.get_row_count()));
  }
  *row = plan;
}

}  // namespace chainkeeper::nat
