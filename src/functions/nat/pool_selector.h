// Decides which pool serves a subscriber: that of its plan, or else that of its longest prefix.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "alias_table.h"
#include "chainkeeper/detail/range_tracker.h"
#include "chainkeeper/session.h"
#include "nat_config.h"

namespace chainkeeper::nat {

// Invariant: a subscriber's row has the plan that the rate limiter has assigned to it, whether or
// not a pool lists that plan. Both change it at one stamp, and the pool is found at each use.
// That row has the latest assignment. With several limiters or pools, each limiter's plan has a row
// too, which is valid only with the latest assignment that it names.
class PoolSelector {
 public:
  static constexpr std::string_view kPlanTableName = "subscriber_plans";
  static constexpr std::string_view kLimiterPlanTableName = "limiter_plans";

  PoolSelector(TableSetup& setup, const NatConfig& config, const AliasTable& aliases);

  const PoolConfig& select_pool(std::uint32_t inside_address) const {
    if (config_.pools.size() == 1) [[likely]]
      return config_.pools.front();
    return select_among_pools(aliases_.get_subscriber_id(inside_address));
  }

  void apply_report(const SessionReport& report);
  // Takes the rate limiter's command `set_plan`, and returns its subscriber.
  HostId execute_command(const Json& command, std::uint32_t partition);
  // Likewise for a command to the function that its `function` names. Returns nothing unless that
  // function has the plan.
  std::optional<HostId> observe_command(const Json& command, std::uint32_t partition);
  void erase_plan(HostId subscriber);
  void erase_former_subscribers(const detail::RangeTracker& ranges);

 private:
  struct LimiterPlanKey {
    HostId subscriber{};  // First, for move_subscriber_rows.
    PlanHash limiter_name_hash{};
  };

  struct LimiterPlan {
    PlanHash plan{};
    PlanHash latest_plan{};  // During a rollback, version 0.2.0 changes only plans_.
  };

  struct Assignment {
    std::string_view limiter_name;
    std::string_view plan_name;
  };

  const PoolConfig* find_plan_pool(const PlanHash* plan) const;
  void assign_plans(HostId subscriber, const std::vector<Assignment>& assignments,
                    std::string_view latest_plan_name);
  bool erase_stale_limiter_plans(HostId subscriber);
  void attribute_earlier_plan(HostId subscriber, const std::vector<Assignment>& assignments);
  const PoolConfig& select_among_pools(HostId subscriber) const;
  const std::string* find_plan_name(const SessionReport& report) const;

  const NatConfig& config_;
  const AliasTable& aliases_;
  Table<HostId, PlanHash> plans_;  // A row needs a session, or an operator's command.
  Table<LimiterPlanKey, LimiterPlan> limiter_plans_;
};

}  // namespace chainkeeper::nat
