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

// Each rate limiter takes the first value that it knows, and a value that none knows can name only
// a pool. Returns the first of those that has a pool, or else the first limiter's. Without a
// limiter, any value may be a plan.
const std::string* PoolSelector::find_plan_name(const SessionReport& report) const {
  std::vector<const std::string*> values{&report.plan};
  for (const std::string& value : report.other_plans) values.push_back(&value);
  std::vector<const std::string*> assigned_names;
  for (const auto& [function_name, names] : config_.chain_plans) {
    const auto found = std::ranges::find_first_of(
        values, names, {}, [](const std::string* value) -> const std::string& { return *value; });
    if (found != values.end()) assigned_names.push_back(*found);
  }
  for (const std::string* value : values) {
    const PlanHash plan = hash_plan_name(*value);
    if (config_.pool_indexes_by_plan.contains(plan) &&
        (!config_.chain_plan_hashes.contains(plan) ||
         std::ranges::count(assigned_names, value) != 0)) {
      return value;
    }
  }
  if (!assigned_names.empty()) return assigned_names.front();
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
