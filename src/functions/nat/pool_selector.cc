#include "pool_selector.h"

#include <algorithm>
#include <string>

#include <nlohmann/json.hpp>

#include "chainkeeper/plan_command.h"

namespace chainkeeper::nat {

PoolSelector::PoolSelector(TableSetup& setup, const NatConfig& config, const AliasTable& aliases)
    : config_(config), aliases_(aliases), plans_(setup, kPlanTableName, {.is_durable = true}) {}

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

// Returns the first value that names a plan. Without a rate limiter, any value may be one.
const std::string* PoolSelector::find_plan_name(const SessionReport& report) const {
  const auto is_plan = [&](const std::string& name) {
    const PlanHash plan = hash_plan_name(name);
    return config_.chain_plan_hashes.contains(plan) || config_.pool_indexes_by_plan.contains(plan);
  };
  if (is_plan(report.plan)) return &report.plan;
  const auto other = std::ranges::find_if(report.other_plans, is_plan);
  if (other != report.other_plans.end()) return &*other;
  return config_.chain_plans.empty() && !report.plan.empty() ? &report.plan : nullptr;
}

// As in the rate limiter, a request without a plan keeps that of the same owner.
void PoolSelector::apply_report(const SessionReport& report) {
  if (report.status == SessionStatus::kStop) return;
  const HostId subscriber = get_host_id(report.subscriber);
  if (const std::string* name = find_plan_name(report)) {
    *plans_.find_or_insert(subscriber) = hash_plan_name(*name);
  } else if (report.has_new_owner) {
    erase_plan(subscriber);
  }
}

HostId PoolSelector::execute_command(const Json& command, std::uint32_t partition) {
  const auto [subscriber, plan_name] = parse_plan_command(command, config_.plan, partition);
  *plans_.find_or_insert(subscriber) = hash_plan_name(plan_name);
  return subscriber;
}

std::optional<HostId> PoolSelector::observe_command(const Json& command, std::uint32_t partition) {
  if (get_command_field(command, "action") != "set_plan") return std::nullopt;
  const auto plans = config_.chain_plans.find(get_command_field(command, "function"));
  if (plans == config_.chain_plans.end() ||
      std::ranges::count(plans->second, get_command_field(command, "plan")) == 0) {
    return std::nullopt;
  }
  return execute_command(command, partition);
}

void PoolSelector::erase_plan(HostId subscriber) {
  if (const auto row = plans_.find(subscriber)) row.erase();
}

}  // namespace chainkeeper::nat
