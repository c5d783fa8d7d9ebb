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

PoolSelector::PoolSelector(TableSetup& setup, const NatConfig& config, const AliasTable& aliases,
                           const SessionTable& sessions)
    : config_(config),
      aliases_(aliases),
      sessions_(sessions),
      plans_(setup, kPlanTableName, {.is_durable = true}),
      limiter_plans_(setup, kLimiterPlanTableName, {.is_durable = true}),
      sole_limiter_(setup, "sole_limiter", {.is_durable = true}),
      former_plans_(setup, "plan_sweep", plans_,
                    detail::make_former_subscriber_visitor(
                        config.plan, [this](HostId host, Context&) { erase_plan(host); })) {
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
      const PoolConfig* pool = row != nullptr ? find_plan_pool(&row->plan) : nullptr;
      if (pool != nullptr && is_valid(subscriber, *row)) return *pool;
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
void PoolSelector::apply_report(const SessionReport& report, Time command_cutoff) {
  const HostId subscriber = get_host_id(report.subscriber);
  limiter_plans_.visit_group(
      subscriber, [&](const auto& row) { row->owner_hash = sessions_.hash_owner(subscriber); });
  if (report.status == SessionStatus::kStop) return;
  if (report.has_new_owner) erase_plan(subscriber, command_cutoff);
  const std::string* plan_name = find_plan_name(report);
  if (plan_name == nullptr) return;
  std::vector<Assignment> assignments;
  for (const auto& [limiter_name, names] : config_.chain_plans) {
    const LimiterPlan* row = limiter_plans_.peek({subscriber, hash_plan_name(limiter_name)});
    if (row != nullptr && row->command_time > command_cutoff) continue;
    if (const std::string* name = find_known_value(list_plan_values(report), names))
      assignments.push_back({limiter_name, *name});
  }
  const std::optional<PlanHash> kept_plan = find_later_command_plan(subscriber, command_cutoff);
  assign_plans(subscriber, assignments, kept_plan.value_or(hash_plan_name(*plan_name)), Time{});
}

// Returns the plan of the latest command after `command_cutoff`.
std::optional<PlanHash> PoolSelector::find_later_command_plan(HostId subscriber,
                                                              Time command_cutoff) {
  std::optional<PlanHash> plan;
  limiter_plans_.visit_group(subscriber, [&](const auto& row) {
    // Commands can share a stamp time.
    const bool is_latest =
        plan && row->command_time == command_cutoff && row->plan == row->latest_plan;
    if (row->command_time <= command_cutoff && !is_latest) return;
    plan = row->plan;
    command_cutoff = row->command_time;
  });
  return plan;
}

// A reload can add a limiter, so one limiter's assignment needs its row too.
void PoolSelector::assign_plans(HostId subscriber, const std::vector<Assignment>& assignments,
                                PlanHash latest_plan, Time command_time) {
  erase_stale_limiter_plans(subscriber);
  attribute_earlier_plan(subscriber, assignments);
  for (const auto& [limiter_name, plan_name] : assignments) {
    *limiter_plans_.find_or_insert({subscriber, hash_plan_name(limiter_name)}) = {
        .plan = hash_plan_name(plan_name), .command_time = command_time};
  }
  set_latest_plan(subscriber, latest_plan);
}

void PoolSelector::set_latest_plan(HostId subscriber, PlanHash plan) {
  *plans_.find_or_insert(subscriber) = plan;
  limiter_plans_.visit_group(subscriber, [&](const auto& row) {
    if (row.get_key().limiter_name_hash == hash_plan_name("") && row->plan != plan)
      return row.erase();
    row->latest_plan = plan;
    row->owner_hash = sessions_.hash_owner(subscriber);
  });
}

// An outdated restore erases the owner, and keeps the plans.
bool PoolSelector::is_valid(HostId subscriber, const LimiterPlan& row) const {
  const PlanHash* latest_plan = plans_.peek(subscriber);
  const std::uint64_t owner_hash = sessions_.hash_owner(subscriber);
  return latest_plan != nullptr && row.latest_plan == *latest_plan &&
         (owner_hash == 0 || row.owner_hash == owner_hash);
}

void PoolSelector::erase_stale_limiter_plans(HostId subscriber) {
  limiter_plans_.visit_group(subscriber, [&](const auto& row) {
    const PlanHash name_hash = row.get_key().limiter_name_hash;
    const bool has_limiter = std::ranges::any_of(config_.chain_plans, [&](const auto& limiter) {
      return hash_plan_name(limiter.first) == name_hash;
    });
    if ((!has_limiter && name_hash != hash_plan_name("")) || !is_valid(subscriber, *row))
      row.erase();
  });
}

// Adds the limiter's row for a plan that is only in plans_. Unless its limiter is known, one of
// `assignments` that has the plan's name may be replacing that plan, which therefore gets no row.
void PoolSelector::attribute_earlier_plan(HostId subscriber,
                                          const std::vector<Assignment>& assignments) {
  const PlanHash* earlier_plan = plans_.peek(subscriber);
  if (earlier_plan == nullptr) return;
  const PlanHash* sole_limiter = sole_limiter_.peek({});
  std::optional<PlanHash> known_owner;
  std::optional<PlanHash> first_owner;
  bool may_be_replaced = false;
  for (const auto& [limiter_name, names] : config_.chain_plans) {
    const PlanHash name_hash = hash_plan_name(limiter_name);
    if (limiter_plans_.peek({subscriber, name_hash}) != nullptr) return;
    if (std::ranges::count(names, *earlier_plan, hash_plan_name) == 0) continue;
    if (sole_limiter != nullptr && *sole_limiter == name_hash) known_owner = name_hash;
    if (!first_owner) first_owner = name_hash;
    may_be_replaced |=
        std::ranges::count(assignments, limiter_name, &Assignment::limiter_name) != 0;
  }
  if (!known_owner && !may_be_replaced) known_owner = first_owner;
  if (known_owner) limiter_plans_.insert({subscriber, *known_owner})->plan = *earlier_plan;
}

// `upgrade --finalize` and a restore are reloads, so the row precedes an added limiter.
void PoolSelector::record_sole_limiter() {
  if (config_.chain_plans.size() == 1 && plans_.get_row_count() != 0)
    *sole_limiter_.find_or_insert({}) = hash_plan_name(config_.chain_plans.begin()->first);
}

// The command names no limiter. If it repeats an observed one, the limiters' rows stay valid.
HostId PoolSelector::execute_command(const Json& command, std::uint32_t partition, Time now) {
  const auto [subscriber, plan_name] = parse_plan_command(command, config_.plan, partition);
  erase_stale_limiter_plans(subscriber);
  const PlanHash plan = hash_plan_name(plan_name);
  *plans_.find_or_insert(subscriber) = plan;
  erase_stale_limiter_plans(subscriber);
  *limiter_plans_.find_or_insert({subscriber, hash_plan_name("")}) = {
      plan, plan, sessions_.hash_owner(subscriber), now};
  return subscriber;
}

std::optional<HostId> PoolSelector::observe_command(const Json& command, std::uint32_t partition,
                                                    Time now) {
  if (get_command_field(command, "action") != "set_plan") return std::nullopt;
  const auto plans = config_.chain_plans.find(get_command_field(command, "function"));
  if (plans == config_.chain_plans.end() ||
      std::ranges::count(plans->second, get_command_field(command, "plan")) == 0) {
    return std::nullopt;
  }
  const auto [subscriber, plan_name] = parse_plan_command(command, config_.plan, partition);
  assign_plans(subscriber, {{plans->first, plan_name}}, hash_plan_name(plan_name), now);
  return subscriber;
}

void PoolSelector::erase_plan(HostId subscriber, Time command_cutoff) {
  limiter_plans_.visit_group(subscriber, [&](const auto& row) {
    if (row->command_time <= command_cutoff) row.erase();
  });
  if (const auto plan = find_later_command_plan(subscriber, command_cutoff))
    return set_latest_plan(subscriber, *plan);
  if (const auto row = plans_.find(subscriber)) row.erase();
}

}  // namespace chainkeeper::nat
