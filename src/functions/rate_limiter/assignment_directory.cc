#include "assignment_directory.h"

#include <string_view>

#include "plan_assignments.h"

namespace chainkeeper::rate_limiter {
namespace {

constexpr std::string_view kDirectoryTableName = "published_plans";

}  // namespace

AssignmentDirectory::AssignmentDirectory(SharedSetup& setup) : plans_(setup, kDirectoryTableName) {
  setup.add_operation<PublishAssignment>([this](const PublishAssignment& operation, Time) {
    if (operation.plan != PlanTag::kNone) {
      *plans_.find_or_insert(operation.subscriber) = operation.plan;
    } else if (const auto row = plans_.find(operation.subscriber)) {
      row.erase();
    }
    return true;
  });
  setup.add_operation<FindAssignment>([this](const FindAssignment& operation, Time) {
    const PlanTag* plan = plans_.peek(operation.subscriber);
    return plan != nullptr ? *plan : PlanTag::kNone;
  });
}

void publish_saved_assignments(const SavedFunctionState& state) {
  for (SavedTables* partition : state.partitions) {
    partition->visit_rows(PlanAssignments::kTableName, [&](ByteView key, ByteView value) {
      const FindAssignment lookup{load_unaligned<HostId>(key.data())};
      SavedTables& shard = *state.shards.at(lookup.get_shard_key() % state.shards.size());
      *Table<HostId, PlanTag>(shard, kDirectoryTableName).find_or_insert(lookup.subscriber) =
          load_unaligned<PlanTag>(value.data());
    });
  }
}

}  // namespace chainkeeper::rate_limiter
