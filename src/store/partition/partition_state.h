#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "chainkeeper/recovery.h"
#include "protocol/data_messages.h"
#include "runtime/action.h"
#include "state/replicated_tables.h"
#include "store/partition/drop_counts.h"
#include "store/partition/edge_sessions.h"
#include "store/partition/event_log.h"
#include "store/partition/expiry_pacer.h"
#include "store/partition/pending_notices.h"
#include "store/partition/progress_state.h"
#include "store/partition/retained_batches.h"
#include "store/replica/state_machine.h"

namespace chainkeeper {

// The replicated state of a partition. Its tables, with their deferred deltas, are at the
// checkpoint: one batch, for all functions.
class PartitionState final : public StateMachine {
 public:
  PartitionState(Chain chain, ConfigVersion config_version, std::uint16_t partition = 0);

  std::optional<EntryReplacement> apply_entry(LogIndex index, const SharedBytes& entry) override;
  LogIndex get_first_replaceable_index() const override {
    return core_.pending_batches.empty() ? kMaxLogIndex : core_.pending_batches.front().log_index;
  }
  Time get_time() const override { return get_stamped().time; }
  Duration get_clock_step_sum() const override { return core_.progress.clock_step_sum; }
  PauseRevision get_pause_revision() const override { return core_.pause_revision; }
  ProtocolVersion get_protocol_version() const override {
    return core_.deployment.protocol_version;
  }
  bool is_flushed() const override;
  // These three and share_segment_pages are in partition_snapshot.cc.
  Snapshot take_snapshot(bool is_for_replica) override;
  void load_piece(SnapshotPiece&& piece) override;
  bool add_to_digest(PageDigest& digest) override;
  void fill_report(ReplicaReport& report) const override;
  // These are in store/durable/partition_image.cc.
  void fill_image(disk::ImageHeader& header, disk::Update& update) override;
  void fill_mark(disk::Mark& mark) const override;
  void load_image(disk::Image& image) override;
  void append_used_versions(std::vector<ConfigVersion>& versions) const override {
    versions.insert(versions.end(), {checkpoint_.config_version, get_stamped().config_version});
  }

  void share_segment_pages(const SegmentConfig& segment, Snapshot& snapshot);

  const PartitionSummary& get_checkpoint() const { return checkpoint_; }
  PartitionSummary get_stamped() const;

  // Requires checkpoint < `batch` <= get_stamped().batch.
  const StampedBatch& get_pending_batch(BatchIndex batch) const {
    return core_.pending_batches[batch - checkpoint_.batch - 1];
  }

  // The deltas of the batches after this one, up to the checkpoint, are available.
  BatchIndex get_retained_base() const {
    return checkpoint_.batch - retained_.get_batches().size();
  }
  double get_retained_growth() const { return retained_.get_growth(); }
  const RetainedBatch& get_retained_batch(BatchIndex batch) const {
    return retained_.get_batches()[batch - get_retained_base() - 1];
  }

  const std::map<EdgeId, EdgeSession>& get_sessions() const { return core_.sessions.by_edge; }
  const ProgressState& get_progress() const { return core_.progress; }
  const EventLog& get_event_log() const { return core_.event_log; }
  // Returns the end of what readers may get: the checkpoint, except between a recovery and the
  // commit of its generation's first batch.
  EventPosition get_event_position() const {
    return core_.notices.kept_position.value_or(
        EventPosition{core_.notices.checkpoint_generation, checkpoint_.batch,
                      checkpoint_.next_sequence, checkpoint_.time});
  }
  // Returns whether events wait for another batch, which even a paused partition must then stamp.
  bool needs_batch_for_events() const;
  Generation get_generation() const {
    return core_.notices.recoveries.empty() ? core_.notices.checkpoint_generation
                                            : core_.notices.recoveries.rbegin()->second.generation;
  }
  // Returns null unless a leader has logged an alarm for a batch that is still uncommitted.
  const AlarmEntry* find_alarm() const {
    return core_.alarm.batch > checkpoint_.batch ? &core_.alarm : nullptr;
  }
  // Returns whether a recovery has changed the configuration, and no function has been told yet.
  bool needs_reload_record() const { return core_.needs_reload_record; }
  // Set from a recovery until the functions' results of process_recovery are committed.
  std::optional<RecoveryScope> get_due_recovery() const { return core_.due_recovery; }
  // Returns the end of the last recovery's steps; see kRecoveryStep.
  Time get_recovery_end() const { return core_.recovery_end; }
  bool is_recovering() const { return core_.due_recovery || checkpoint_.time < core_.recovery_end; }
  RecoveryEpoch get_recovery_epoch() const { return core_.recovery_epoch; }
  const ShardGenerations& get_shard_generations() const { return core_.shard_generations; }

  // Returns the chain of the batch after the checkpoint. Indexes of functions and segments refer to
  // it.
  const Chain& get_chain() const { return core_.deployment.chain; }

  // Returns the last batch of the previous chain, or 0.
  BatchIndex get_chain_start() const { return core_.deployment.chain_start; }

  // Returns the last stamped batch that passes get_chain().
  BatchIndex get_last_batch_of_chain() const {
    return core_.deployment.chain_end.value_or(get_stamped().batch);
  }

  // Returns 0 until the segment's first BuildEntry.
  BuildId get_build(std::size_t segment_index) const {
    return core_.deployment.builds[segment_index];
  }
  std::uint32_t get_build_entry_count() const { return core_.deployment.build_entry_count; }

  const InstanceAssignment& get_assignment() const { return core_.deployment.assignment; }
  const NamedAssignment& get_named_assignment() const { return core_.deployment.named_assignment; }
  // Until this replica has applied a commit of the current chain, every table counts as exact.
  ExpiryPacer sample_exact_timers(Time stamp_time) const;
  ReplicatedTables& get_tables(std::size_t function_index) { return tables_[function_index]; }

  // As in ReplicatedTables. A snapshot applies all deferred deltas at once, so it should wait.
  bool has_deferred_deltas() const override;
  bool has_deferred_deltas(const SegmentConfig& segment) const;
  void apply_deferred_deltas(bool ends_suspension = false);

  // The window size of all batches that were ever stamped, and of those that are gone again.
  std::uint64_t get_stamped_byte_count() const { return core_.sessions.stamped_byte_count; }
  std::uint64_t get_freed_byte_count() const { return core_.sessions.freed_byte_count; }
  // The window size of the committed runs that `edge`, or any edge, has not acknowledged.
  std::uint64_t get_outcome_byte_count(EdgeId edge) const;
  std::uint64_t get_total_outcome_byte_count() const { return core_.sessions.outcome_byte_count; }

  // Returns the end of the last stamped batch that has a reload record, or 0.
  std::uint64_t get_reload_end_sequence() const { return core_.reload_end_sequence; }

  // Everything that a snapshot has besides the checkpoint and the tables.
  struct Core {
    std::deque<StampedBatch> pending_batches;  // Stamped, and not committed.
    EdgeSessions sessions;
    ProgressState progress;
    EventLog event_log;
    PendingNotices notices;
    Deployment deployment;
    DropCounts drop_counts;
    PauseRevision pause_revision = 0;
    std::uint64_t reload_end_sequence = 0;
    RecoveryEpoch recovery_epoch = 0;
    ShardGenerations shard_generations;
    AlarmEntry alarm;
    bool needs_reload_record = false;
    std::map<FunctionId, std::string> durable_tables;  // As in each function's last result.
    std::optional<RecoveryScope> due_recovery;
    Time recovery_end;
#ifdef CHAINKEEPER_NEXT_RELEASE
    AddedField<9, std::uint64_t> input_byte_count;
#endif
  };

#ifdef CHAINKEEPER_NEXT_RELEASE
  std::uint64_t get_input_byte_count() const { return core_.input_byte_count.value; }
#endif

 private:
  static std::vector<SharedBytes*> list_buffers(Core& core);

  void apply_stamp(LogIndex index, StampEntry& entry);
  std::optional<EntryReplacement> apply_commit(const CommitEntry& entry);
  void apply(const AcknowledgeEntry& entry) {
    core_.sessions.acknowledge_outcomes(entry.edge, entry.sequence);
    core_.sessions.free_received_outcomes(entry.edge, entry.received.value);
  }
  void apply(const AcknowledgeEventsEntry& entry);
  void apply(AssignEntry& entry) { core_.deployment.set_assignment(std::move(entry.assignment)); }
  void apply(ChainEntry& entry) { core_.deployment.set_next_chain(std::move(entry)); }
  void apply(const BuildEntry& entry);
  void apply(const VersionEntry& entry) {
    core_.deployment.protocol_version = std::max(get_protocol_version(), entry.version);
  }
#ifdef CHAINKEEPER_NEXT_RELEASE
  void apply(const InputSizeEntry& entry) {
    core_.input_byte_count.value += entry.byte_count.value;
  }
#endif
  void apply(const PauseEntry& entry) { core_.pause_revision = entry.revision; }
  void apply(AlarmEntry& entry) { core_.alarm = std::move(entry); }
  void apply(const DelayEntry& entry) { core_.notices.add_delay(get_stamped().batch + 1, entry); }
  void apply(const GatewayEntry& entry);
  void apply(const ClockOffsetEntry& entry) {
    core_.notices.clock_offsets[get_stamped().batch + 1] = entry;
  }

  // In partition_recovery.cc.
  void apply(const RecoveryEntry& entry);
  void apply(const ShardRecoveryEntry& entry);
  void apply(SplitEntry& entry);
  void discard_batches(bool keeps_complete_batches);

  void share_function_pages(std::size_t function_index, Snapshot& snapshot);
  void set_chain(Chain chain);
  void apply_results(const StampedBatch& batch, const CommitEntry& entry);
  void record_durable_changes(std::span<const FunctionResult> results, const StampEntry& stamp);

  std::uint16_t partition_;
  PartitionSummary checkpoint_;
  Core core_;
  std::vector<ReplicatedTables> tables_;             // By function.
  std::vector<std::uint64_t> deferred_table_masks_;  // By function, as in FunctionResult.
  RetainedBatches retained_;
  ByteWriter merged_actions_;
  Generation image_generation_ = 0;            // Of the last batch that this object has committed.
  std::deque<SharedBytes*> unloaded_buffers_;  // Of core_, while a snapshot is being loaded.
};

}  // namespace chainkeeper
