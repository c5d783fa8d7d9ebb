#include "pool_selector.h"

#include <algorithm>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "chainkeeper/plan_command.h"

namespace chainkeeper::nat {
namespace {

std::vector<const std::string*> list_plan_values(const SessionReport& report) {
  std::vector<const std::string*> values{&report.plan};
  for (const std::string& value : report.other_plans) values.push_back(&value);
  return values;
}

// Returns the value that a limiter with the plans `names` assigns, or null.
const std::string* find_known_value(const std::vector<const std::string*>& values,
                                    const std::vector<std::string>& names) {
  const auto found = std::ranges::find_first_of(
      values, names, {}, [](const std::string* value) -> const std::string& { return *value; });
  return found == values.end() ? nullptr : *found;
}

}  // namespace

PoolSelector::PoolSelector(TableSetup& setup, const NatConfig& config, const AliasTable& aliases)
    : config_(config),
      aliases_(aliases),
      plans_(setup, kPlanTableName, {.is_durable = true}),
      limiter_plans_(setup, kLimiterPlanTableName, {.is_durable = true}) {
  limiter_plans_.set_group_function([](const LimiterPlanKey& key) { return key.subscriber; });
}

const PoolConfig* PoolSelector::find_plan_pool(const PlanHash* plan) const {
  if (plan == nullptr) return nullptr;
  const auto found = config_.pool_indexes_by_plan.find(*plan);
  return found == config_.pool_indexes_by_plan.end() ? nullptr : &config_.pools[found->second];
}

const PoolConfig& PoolSelector::select_among_pools(HostId subscriber) const {
  const PlanHash* latest_plan = plans_.peek(subscriber);
  if (const PoolConfig* pool = find_plan_pool(latest_plan)) return *pool;
  if (latest_plan != nullptr) {
    for (const auto& [limiter_name, names] : config_.chain_plans) {
      const LimiterPlan* row = limiter_plans_.peek({subscriber, hash_plan_name(limiter_name)});
      if (row == nullptr || row->latest_plan != *latest_plan) continue;
      if (const PoolConfig* pool = find_plan_pool(&row->plan)) return *pool;
    }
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
  const std::vector<const std::string*> values = list_plan_values(report);
  std::vector<const std::string*> assigned_names;
  for (const auto& [function_name, names] : config_.chain_plans) {
    if (const std::string* name = find_known_value(values, names)) assigned_names.push_back(name);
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
  if (report.has_new_owner) erase_plan(subscriber);
  const std::string* plan_name = find_plan_name(report);
  if (plan_name == nullptr) return;
  std::vector<Assignment> assignments;
  for (const auto& [limiter_name, names] : config_.chain_plans) {
    if (const std::string* name = find_known_value(list_plan_values(report), names))
      assignments.push_back({limiter_name, *name});
  }
  assign_plans(subscriber, assignments, *plan_name);
}

void PoolSelector::assign_plans(HostId subscriber, const std::vector<Assignment>& assignments,
                                std::string_view latest_plan_name) {
  const PlanHash latest_plan = hash_plan_name(latest_plan_name);
  const bool has_limiter_plans = erase_stale_limiter_plans(subscriber);
  // A reload can add a limiter, so one limiter's assignment needs its row too.
  if (has_limiter_plans || config_.chain_plans.size() > 1 || config_.pools.size() > 1) {
    if (!has_limiter_plans) attribute_earlier_plan(subscriber, assignments);
    for (const auto& [limiter_name, plan_name] : assignments) {
      limiter_plans_.find_or_insert({subscriber, hash_plan_name(limiter_name)})->plan =
          hash_plan_name(plan_name);
    }
    limiter_plans_.visit_group(subscriber,
                               [&](const auto& row) { row->latest_plan = latest_plan; });
  }
  *plans_.find_or_insert(subscriber) = latest_plan;
}

// Returns whether `subscriber` has a valid row in limiter_plans_.
bool PoolSelector::erase_stale_limiter_plans(HostId subscriber) {
  const PlanHash* latest_plan = plans_.peek(subscriber);
  bool has_valid_row = false;
  limiter_plans_.visit_group(subscriber, [&](const auto& row) {
    const bool has_limiter = std::ranges::any_of(config_.chain_plans, [&](const auto& limiter) {
      return hash_plan_name(limiter.first) == row.get_key().limiter_name_hash;
    });
    if (!has_limiter || latest_plan == nullptr || row->latest_plan != *latest_plan)
      return row.erase();
    has_valid_row = true;
  });
  return has_valid_row;
}

// Adds the limiter's row for a plan that is only in plans_. If a limiter of `assignments` has that
// plan's name, it may be replacing that plan, which therefore gets no row.
void PoolSelector::attribute_earlier_plan(HostId subscriber,
                                          const std::vector<Assignment>& assignments) {
  const PlanHash* earlier_plan = plans_.peek(subscriber);
  if (earlier_plan == nullptr) return;
  const std::string* owner_name = nullptr;
  for (const auto& [limiter_name, names] : config_.chain_plans) {
    if (std::ranges::count(names, *earlier_plan, hash_plan_name) == 0) continue;
    if (std::ranges::count(assignments, limiter_name, &Assignment::limiter_name) != 0) return;
    if (owner_name == nullptr) owner_name = &limiter_name;
  }
  if (owner_name != nullptr)
    limiter_plans_.insert({subscriber, hash_plan_name(*owner_name)})->plan = *earlier_plan;
}

// The command names no limiter. If it repeats an observed one, the limiters' rows stay valid.
HostId PoolSelector::execute_command(const Json& command, std::uint32_t partition) {
  const auto [subscriber, plan_name] = parse_plan_command(command, config_.plan, partition);
  erase_stale_limiter_plans(subscriber);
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
  const auto [subscriber, plan_name] = parse_plan_command(command, config_.plan, partition);
  assign_plans(subscriber, {{plans->first, plan_name}}, plan_name);
  return subscriber;
}

void PoolSelector::erase_former_subscribers(const detail::RangeTracker& ranges) {
  for (const HostId host : ranges.list_former_subscribers(plans_)) erase_plan(host);
}

void PoolSelector::erase_plan(HostId subscriber) {
  if (const auto row = plans_.find(subscriber)) row.erase();
  limiter_plans_.visit_group(subscriber, [](const auto& row) { row.erase(); });
}

}  // namespace chainkeeper::nat
