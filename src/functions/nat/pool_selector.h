// Decides which pool serves a subscriber: that of its plan, or else that of its longest prefix.
#pragma once

#include <cstdint>
#include <string_view>

#include "alias_table.h"
#include "chainkeeper/session.h"
#include "nat_config.h"

namespace chainkeeper::nat {

class PoolSelector {
 public:
  static constexpr std::string_view kPlanTableName = "subscriber_plans";

  PoolSelector(TableSetup& setup, const NatConfig& config, const AliasTable& aliases);

  const PoolConfig& select_pool(std::uint32_t inside_address) const {
    if (config_.pools.size() == 1) [[likely]]
      return config_.pools.front();
    return select_among_pools(aliases_.get_subscriber_id(inside_address));
  }

  // The three methods below throw InputError if the table is full.

  void apply_report(const SessionReport& report);
  // Takes the rate limiter's command `set_plan`, and returns its subscriber.
  HostId execute_command(const Json& command, std::uint32_t partition);
  // A name that no pool lists ends the earlier assignment.
  void assign_plan(HostId subscriber, std::string_view plan_name);

 private:
  const PoolConfig& select_among_pools(HostId subscriber) const;

  const NatConfig& config_;
  const AliasTable& aliases_;
  Table<HostId, PlanHash> plans_;
};

}  // namespace chainkeeper::nat
