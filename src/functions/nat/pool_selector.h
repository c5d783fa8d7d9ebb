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
#include "session_table.h"

namespace chainkeeper::nat {

// Invariant: a subscriber's row has the plan that the rate limiter has assigned to it, whether or
// not a pool lists that plan. Both change it at one stamp, and the pool is found at each use.
// That row has the latest assignment. Each limiter's plan has a row too, which is valid only with
// the latest assignment and the owner that it names.
//
// As in the limiter, the plan of a command that was stamped after `command_cutoff` stays.
class PoolSelector {
 public:
  static constexpr std::string_view kPlanTableName = "subscriber_plans";
  static constexpr std::string_view kLimiterPlanTableName = "limiter_plans";

  PoolSelector(TableSetup& setup, const NatConfig& config, const AliasTable& aliases,
               const SessionTable& sessions);

  const PoolConfig& select_pool(std::uint32_t inside_address) const {
    if (config_.pools.size() == 1) [[likely]]
      return config_.pools.front();
    return select_among_pools(aliases_.get_subscriber_id(inside_address));
  }

  // These two run before and after the report changes the owner.
  void erase_stale_limiter_plans(HostId subscriber);
  void apply_report(const SessionReport& report, Time command_cutoff);
  // Takes the rate limiter's command `set_plan`, and returns its subscriber.
  HostId execute_command(const Json& command, std::uint32_t partition, Time now);
  // Likewise for a command to the function that its `function` names. Returns nothing unless that
  // function has the plan.
  std::optional<HostId> observe_command(const Json& command, std::uint32_t partition, Time now);
  void record_sole_limiter();  // For process_reload.
  void erase_plan(HostId subscriber, Time command_cutoff = kNever);
  void erase_former_subscribers(Context& context) { former_plans_.start(context); }

 private:
  struct LimiterPlanKey {
    HostId subscriber{};           // First, for move_subscriber_rows.
    PlanHash limiter_name_hash{};  // Of "" for a command to the NAT itself.
  };

  struct LimiterPlan {
    PlanHash plan{};
    // During a rollback, version 0.2.0 changes only plans_ and the owner.
    PlanHash latest_plan{};
    std::uint64_t owner_hash = 0;
    Time command_time;  // Zero for the plan of a request.
  };

  struct Assignment {
    std::string_view limiter_name;
    std::string_view plan_name;
  };

  const PoolConfig* find_plan_pool(const PlanHash* plan) const;
  void assign_plans(HostId subscriber, const std::vector<Assignment>& assignments,
                    PlanHash latest_plan, Time command_time);
  void set_latest_plan(HostId subscriber, PlanHash plan);
  bool is_valid(HostId subscriber, const LimiterPlan& row) const;
  std::optional<PlanHash> find_later_command_plan(HostId subscriber, Time command_cutoff);
  void attribute_earlier_plan(HostId subscriber, const std::vector<Assignment>& assignments);
  const PoolConfig& select_among_pools(HostId subscriber) const;
  const std::string* find_plan_name(const SessionReport& report) const;

  const NatConfig& config_;
  const AliasTable& aliases_;
  const SessionTable& sessions_;
  Table<HostId, PlanHash> plans_;  // A row needs a session, or an operator's command.
  Table<LimiterPlanKey, LimiterPlan> limiter_plans_;
  // One row: the name of the limiter that assigned the plans of version 0.2.0, if it was alone.
  Table<bool, PlanHash> sole_limiter_;
  TableSweep<HostId, PlanHash> former_plans_;
};

}  // namespace chainkeeper::nat
