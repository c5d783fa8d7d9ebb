#include "assignment_directory.h"

namespace chainkeeper::rate_limiter {

AssignmentDirectory::AssignmentDirectory(SharedSetup& setup)
    : plans_(setup, kTableName, {.is_durable = true}),
      provisional_plans_(setup, "provisional_plans") {
  setup.add_operation<PreviewAssignment>([this](const PreviewAssignment& operation, Time) {
    *provisional_plans_.find_or_insert(operation.subscriber) = operation.plan;
    return true;
  });
  setup.add_operation<PublishAssignment>([this](const PublishAssignment& operation, Time) {
    if (const auto row = provisional_plans_.find(operation.subscriber)) row.erase();
    if (operation.plan != PlanTag::kNone) {
      *plans_.find_or_insert(operation.subscriber) = operation.plan;
    } else if (const auto row = plans_.find(operation.subscriber)) {
      row.erase();
    }
    return true;
  });
  setup.add_operation<FindAssignment>([this](const FindAssignment& operation, Time) {
    const PlanTag* plan = provisional_plans_.peek(operation.subscriber);
    if (plan == nullptr) plan = plans_.peek(operation.subscriber);
    return plan != nullptr ? *plan : PlanTag::kNone;
  });
}

}  // namespace chainkeeper::rate_limiter
