// The methods of PartitionState that apply the recovery of the partition or of a shard.
#include <algorithm>

#include "store/partition/partition_state.h"

namespace chainkeeper {

void PartitionState::apply(const RecoveryEntry& entry) {
  // The shards and instances of another chain may no longer exist.
  const bool has_other_chain =
      entry.cluster_chain &&
      (core_.deployment.chain_end || entry.cluster_chain->chain.functions != get_chain().functions);
  discard_batches(/*keeps_complete_batches=*/!has_other_chain);
  if (has_other_chain) {
    core_.notices.add_chain_recovery(get_chain(), entry.cluster_chain->chain);
    checkpoint_.config_version = entry.cluster_chain->version;
    set_chain(entry.cluster_chain->chain);
    core_.needs_reload_record = true;
  }
  if (!core_.due_recovery && checkpoint_.batch > 0) core_.due_recovery = RecoveryScope::kAllTables;
  core_.alarm = {};
  // The new generation starts its own shared operations, so any build may run its batches.
  std::ranges::fill(core_.deployment.builds, BuildId{});
  // Only committed batches are acknowledged.
  core_.notices.kept_position =
      std::min(get_event_position(), std::max(entry.kept, core_.event_log.acknowledged));
  core_.notices.add_recovery(get_stamped().batch + 1, entry);
  core_.progress.record_recovery(get_time());
}

// An incomplete batch reached the survivor without its records, and its commit entry is lost. The
// survivor continues as if it had not received the batches that it discards.
void PartitionState::discard_batches(bool keeps_complete_batches) {
  std::deque<StampedBatch>& batches = core_.pending_batches;
  const auto first = std::ranges::find_if(batches, [&](const StampedBatch& batch) {
    return !keeps_complete_batches || batch.stamp.has_lost_records();
  });
  for (auto batch = first; batch != batches.end(); ++batch) {
    for (const RecordRun& run : batch->stamp.runs) core_.sessions.free_run(run);
  }
  batches.erase(first, batches.end());
  if (core_.deployment.chain_end > get_stamped().batch) core_.deployment.chain_end.reset();
  core_.reload_end_sequence = std::min(core_.reload_end_sequence, get_stamped().next_sequence);
}

void PartitionState::apply(const ShardRecoveryEntry& entry) {
  core_.shard_generations[entry.shard] = entry.generation;
  ++core_.recovery_epoch;
}

}  // namespace chainkeeper
