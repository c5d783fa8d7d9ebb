#include "plan_assignments.h"

#include <algorithm>
#include <optional>
#include <string>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/plan_command.h"

namespace chainkeeper::rate_limiter {

PlanAssignments::PlanAssignments(TableSetup& setup, const Settings& settings,
                                 std::uint32_t partition)
    : settings_(settings),
      partition_(partition),
      plans_(setup, kTableName, {.max_row_count = settings.max_bucket_count, .is_durable = true}),
      command_times_(setup, kCommandTableName, {.is_durable = true}),
      ranges_(setup, settings.address_plan),
      publisher_(setup, settings),
      former_plans_(setup, "assigned_plan_sweep", plans_,
                    detail::make_former_subscriber_visitor(settings.address_plan,
                                                           [this](HostId host, Context& context) {
                                                             erase_assignment(host, context);
                                                           })) {
  plans_.set_describer([this](HostId subscriber, PlanTag plan, Time, Json& key, Json& value) {
    key = format_subscriber(settings_.address_plan, subscriber);
    value = {{"plan", settings_.get_plan(subscriber, plan).name}};
  });
}

HostId PlanAssignments::execute_command(const Json& command, Context& context) {
  const auto [subscriber, plan_name] =
      parse_plan_command(command, settings_.address_plan, partition_);
  assign_plan(subscriber, plan_name, context);
  *command_times_.find_or_insert(subscriber) = context.get_time();
  return subscriber;
}

bool PlanAssignments::has_command_after(HostId subscriber, Time time) const {
  const Time* command_time = command_times_.peek(subscriber);
  return command_time != nullptr && *command_time > time;
}

const std::string& PlanAssignments::select_plan_name(const SessionReport& report) const {
  const auto is_configured = [&](const std::string& name) {
    return std::ranges::count(settings_.plans, name, &Plan::name) != 0;
  };
  const auto other = std::ranges::find_if(report.other_plans, is_configured);
  return other == report.other_plans.end() || is_configured(report.plan) ? report.plan : *other;
}

void PlanAssignments::assign_plan(HostId subscriber, const std::string& plan_name,
                                  Context& context) {
  const auto plan = std::ranges::find(settings_.plans, plan_name, &Plan::name);
  if (plan == settings_.plans.end()) {
    throw InputError(fmt::format("no plan is named \"{}\"", plan_name));
  }
  const auto row = plans_.find_or_insert(subscriber);
  if (!row) {
    throw InputError(fmt::format("the partition has {} assigned plans, the limit of max_buckets",
                                 plans_.get_row_count()));
  }
  if (const auto command_time = command_times_.find(subscriber)) command_time.erase();
  if (*row == get_plan_tag(plan->id)) return;
  *row = get_plan_tag(plan->id);
  publish_change(subscriber, *row, context);
}

PlanTag PlanAssignments::get_plan(HostId subscriber) const {
  const PlanTag* plan = plans_.peek(subscriber);
  return plan != nullptr ? *plan : PlanTag::kNone;
}

void PlanAssignments::erase_assignment(HostId subscriber, Context& context) {
  if (const auto command_time = command_times_.find(subscriber)) command_time.erase();
  const auto row = plans_.find(subscriber);
  if (!row) return;
  row.erase();
  publish_change(subscriber, PlanTag::kNone, context);
}

void PlanAssignments::publish_change(HostId subscriber, PlanTag plan, Context& context) {
  context.add_dependent_hosts(
      get_subscriber_hosts(settings_.address_plan, get_host_key(subscriber)));
  publisher_.publish_plan(subscriber, plan, context);
}

void PlanAssignments::erase_former_subscribers(Context& context) {
  if (ranges_.record_ranges()) former_plans_.start(context);
}

void PlanAssignments::process_recovery(Context& context) {
  erase_former_subscribers(context);
  publisher_.process_recovery(context);
}

}  // namespace chainkeeper::rate_limiter
