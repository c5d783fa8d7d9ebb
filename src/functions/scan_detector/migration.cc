#include "migration.h"

#include "attempt_set.h"
#include "attempt_tracker.h"
#include "reload_tracker.h"
#include "settings.h"

namespace chainkeeper::scan_detector {
namespace {

// The key of each of these tables starts with the source.
void move_sources(SavedTables& shard, const SavedFunctionState& state) {
  for (const char* table_name : {"sources", "targets", "samples", "blocks"}) {
    shard.move_rows(table_name, [&](ByteView key) {
      const auto partition =
          find_subscriber_partition(state.plan, load_unaligned<HostId>(key.data()));
      return partition ? state.partitions[*partition] : nullptr;
    });
  }
}

// The set does not name sources. A subscriber's attempt is one that is pending in its flow table.
void move_refused_attempts(std::uint32_t partition, const SavedFunctionState& state) {
  AttemptSet refused_attempts(*state.partitions[partition]);
  state.partitions[partition]->visit_rows("subscriber_flows", [&](ByteView, ByteView value) {
    const auto flow = load_unaligned<AttemptTracker::Flow>(value.data());
    if (flow.state != AttemptTracker::State::kPending) return;
    const AttemptId attempt{flow.attempt_sequence, partition};
    for (SavedTables* shard : state.shards) {
      if (AttemptSet(*shard).erase(attempt)) refused_attempts.insert(attempt);
    }
  });
}

}  // namespace

void migrate_state(const SavedFunctionState& state) {
  for (SavedTables* partition : state.partitions) {
    ReloadTracker::StartTable(*partition, ReloadTracker::kStartTableName).find_or_insert({});
  }
  if (state.state_version != 0) return;
  for (SavedTables* shard : state.shards) move_sources(*shard, state);
  for (std::uint32_t partition = 0; partition < state.partitions.size(); ++partition) {
    move_refused_attempts(partition, state);
  }
}

}  // namespace chainkeeper::scan_detector
