#include "assignment_publisher.h"

#include "assignment_directory.h"

namespace chainkeeper::rate_limiter {

AssignmentPublisher::AssignmentPublisher(TableSetup& setup, const Settings& settings)
    : pending_plans_(setup, kTableName,
                     {.max_row_count = settings.max_bucket_count,
                      .expiry = Expiry::kDeferred,
                      .is_durable = true}),
      recovery_sweep_(setup, "pending_plan_sweep", pending_plans_,
                      [this](HostId subscriber, Time, Context& context) {
                        const auto row = pending_plans_.find(subscriber);
                        context.post(PublishAssignment{subscriber, *row});
                        row.erase();
                      }),
      has_previous_state_version_(setup.has_previous_state_version()) {
  pending_plans_.set_expiry_handler([](const auto& row, Context& context) {
    context.post(PublishAssignment{row.get_key(), *row});
  });
}

// In capture time, no timer may follow.
void AssignmentPublisher::publish_plan(HostId subscriber, PlanTag plan, Context& context) {
  auto row = pending_plans_.find(subscriber);
  if (!row && !pending_plans_.is_full() && context.has_live_clock() &&
      !has_previous_state_version_) {
    const Time now = context.get_time();
    row = pending_plans_.insert(subscriber, now - now.time_since_epoch() % kInterval + kInterval);
  }
  if (!row) return context.post(PublishAssignment{subscriber, plan});
  *row = plan;
  context.post(PreviewAssignment{subscriber, plan});
}

// The shard may have lost its provisional rows too.
void AssignmentPublisher::process_recovery(Context& context) { recovery_sweep_.start(context); }

}  // namespace chainkeeper::rate_limiter
