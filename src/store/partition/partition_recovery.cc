// The methods of PartitionState that start a generation or a recovery epoch.
#include <algorithm>

#include "store/partition/batch_renumbering.h"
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
  // Their operations may now differ from those that the other shards have executed.
  for (StampedBatch& batch : core_.pending_batches) batch.is_renumbered = {};
}

void PartitionState::apply(SplitEntry& entry) {
  CHECK_INVARIANT(entry.batch == checkpoint_.batch + 1 && !core_.pending_batches.empty(),
                  "split entry is for batch {}, the checkpoint is {}", entry.batch,
                  checkpoint_.batch);
  std::deque<StampedBatch> later_batches = std::exchange(core_.pending_batches, {});
  const StampedBatch whole = std::move(later_batches.front());
  later_batches.pop_front();
  const auto add_batch = [&](StampedBatch batch) {
    batch.start = get_stamped();
    batch.is_renumbered.value = true;
    core_.pending_batches.push_back(std::move(batch));
  };
  // The window keeps its size now, and each run frees its overhead later.
  std::uint64_t& freed_byte_count = core_.sessions.freed_byte_count;
  freed_byte_count += whole.stamp.runs.size() * kRunOverheadBytes;
  ByteReader records(whole.stamp.records.get_view());
  for (auto& [stamp, role] : entry.pieces) {
    freed_byte_count -= stamp.runs.size() * kRunOverheadBytes;
    if (stamp.record_byte_count != 0 && !whole.stamp.has_lost_records())
      stamp.records = whole.stamp.records.slice(records.read_bytes(stamp.record_byte_count));
    StampedBatch piece{{}, whole.log_index, std::move(stamp), whole.protocol_version};
    piece.piece.value = role;
    add_batch(std::move(piece));
  }
  for (StampedBatch& batch : later_batches) add_batch(std::move(batch));

  const BatchRenumbering renumbering{entry.batch, entry.pieces.size() - 1};
  renumbering.renumber_keys(core_.notices.recoveries);
  renumbering.renumber_keys(core_.notices.clock_offsets);
  renumbering.renumber_keys(core_.notices.delays);
  if (std::optional<BatchIndex>& chain_end = core_.deployment.chain_end)
    chain_end = renumbering.get_last_index(*chain_end);
  ++core_.recovery_epoch;
}

}  // namespace chainkeeper
