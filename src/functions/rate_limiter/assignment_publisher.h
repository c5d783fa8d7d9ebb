#pragma once

#include <cstdint>
#include <string_view>

#include "chainkeeper/context.h"
#include "chainkeeper/table_sweep.h"
#include "settings.h"

namespace chainkeeper::rate_limiter {

// Keeps the AssignmentDirectory current. A durable change in a shard stops the partition's batches
// until that shard has flushed it, so a change goes there provisionally at once, and durably with
// all others of its interval.
//
// Invariant: for each subscriber, the directory's durable table has the last published plan, or
// this partition's durable table of pending changes has it. So a power cut of either loses none.
// After one of the shard alone, the directory is outdated for the rest of the interval.
class AssignmentPublisher {
 public:
  static constexpr std::string_view kTableName = "pending_plans";
  static constexpr Duration kInterval = std::chrono::seconds(10);

  AssignmentPublisher(TableSetup& setup, const Settings& settings);

  void publish_plan(HostId subscriber, PlanTag plan, Context& context);
  void process_recovery(Context& context);

 private:
  Table<HostId, PlanTag> pending_plans_;
  TableSweep<HostId, PlanTag> recovery_sweep_;
  bool has_previous_state_version_;
};

}  // namespace chainkeeper::rate_limiter
