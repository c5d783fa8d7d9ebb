// The plans that an operator has given to single subscribers.
#pragma once

#include <string_view>

#include "assignment_publisher.h"
#include "chainkeeper/context.h"
#include "chainkeeper/detail/range_tracker.h"
#include "chainkeeper/session.h"
#include "chainkeeper/table.h"
#include "settings.h"

namespace chainkeeper::rate_limiter {

// An assignment lasts until the next one, or until the subscriber's release. Each change is
// posted to the AssignmentDirectory.
class PlanAssignments {
 public:
  static constexpr std::string_view kTableName = "assigned_plans";
  static constexpr std::string_view kCommandTableName = "plan_commands";

  PlanAssignments(TableSetup& setup, const Settings& settings, std::uint32_t partition);

  // Executes {"action": "set_plan", "address": ..., "plan": NAME} and returns its subscriber.
  // Throws, and then changes nothing.
  HostId execute_command(const Json& command, Context& context);

  // Returns the first of the report's plans that is configured, or else `report.plan`.
  const std::string& select_plan_name(const SessionReport& report) const;

  // Throws InputError, and then changes nothing.
  void assign_plan(HostId subscriber, const std::string& plan_name, Context& context);

  // Returns whether the assignment is that of a command which was stamped after `time`.
  bool has_command_after(HostId subscriber, Time time) const;

  std::size_t get_assignment_count() const { return plans_.get_row_count(); }
  PlanTag get_plan(HostId subscriber) const;
  void erase_assignment(HostId subscriber, Context& context);
  // For process_reload.
  void erase_former_subscribers(Context& context);
  void process_recovery(Context& context);

 private:
  void publish_change(HostId subscriber, PlanTag plan, Context& context);

  const Settings& settings_;
  std::uint32_t partition_;
  Table<HostId, PlanTag> plans_;
  Table<HostId, Time> command_times_;  // For each row of plans_ that a command has set.
  detail::RangeTracker ranges_;
  AssignmentPublisher publisher_;
  TableSweep<HostId, PlanTag> former_plans_;
};

}  // namespace chainkeeper::rate_limiter
