#include "store/partition/partition_state.h"

#include <algorithm>
#include <array>

#include "protocol/data_messages.h"
#include "runtime/event.h"

namespace chainkeeper {

PartitionState::PartitionState(Chain chain, ConfigVersion config_version, std::uint16_t partition)
    : partition_(partition), checkpoint_{.config_version = config_version} {
  set_chain(std::move(chain));
}

PartitionSummary PartitionState::get_stamped() const {
  return core_.pending_batches.empty() ? checkpoint_ : core_.pending_batches.back().get_end();
}

// A look-up continues a lease across a restore only if a collector's files reach the save.
bool PartitionState::is_flushed() const {
  const EventLog& log = core_.event_log;
  return core_.pending_batches.empty() && log.last_event <= log.acknowledged &&
         !needs_batch_for_events() && core_.due_recovery != RecoveryScope::kDurableTables &&
         (log.collectors.empty() || log.acknowledged == get_event_position());
}

// A partition that restarted empty has no time for a batch unless its clock is live, and then its
// first tick precedes any pause.
bool PartitionState::needs_batch_for_events() const {
  const EventLog& log = core_.event_log;
  return (!core_.notices.recoveries.empty() && checkpoint_.batch > 0) ||
         (is_paused(core_.pause_revision) && !log.unreported_counts.empty() &&
          log.unacknowledged_byte_count == 0);
}

std::optional<EntryReplacement> PartitionState::apply_entry(LogIndex index,
                                                            const SharedBytes& entry) {
  auto decoded = decode_from_bytes<PartitionEntry>(entry);
  std::optional<EntryReplacement> replacement;
  const auto apply_alternative = [&]<typename Entry>(Entry& alternative) {
    if constexpr (std::is_same_v<Entry, StampEntry>) {
      apply_stamp(index, alternative);
    } else if constexpr (std::is_same_v<Entry, CommitEntry>) {
      replacement = apply_commit(alternative);
    } else {
      apply(alternative);
    }
  };
  std::visit(apply_alternative, decoded);
  return replacement;
}

void PartitionState::apply_stamp(LogIndex index, StampEntry& entry) {
  const PartitionSummary start = get_stamped();
  CHECK_INVARIANT(entry.end_time >= start.time, "batch {} goes back in time", start.batch + 1);
  core_.sessions.add_stamped_runs(entry, get_clock_step_sum());
  core_.progress.record_stamp(entry);
  if (entry.reloaded_version != ConfigVersion{}) {
    core_.reload_end_sequence = start.next_sequence + entry.sequence_count;
    core_.needs_reload_record = false;
    if (entry.reloaded_version == core_.deployment.next_chain.version &&
        !core_.deployment.chain_end)
      core_.deployment.chain_end = start.batch + 1;
  }
  core_.pending_batches.push_back({start, index, std::move(entry), get_protocol_version()});
}

std::optional<EntryReplacement> PartitionState::apply_commit(const CommitEntry& entry) {
  CHECK_INVARIANT(entry.batch == checkpoint_.batch + 1 && !core_.pending_batches.empty(),
                  "commit entry is for batch {}, the checkpoint is {}", entry.batch,
                  checkpoint_.batch);
  StampedBatch batch = std::move(core_.pending_batches.front());
  core_.pending_batches.pop_front();
  checkpoint_ = batch.get_end();
  apply_results(batch, entry);
  retained_.add_batch(entry, checkpoint_.time);
  if (core_.deployment.chain_end == entry.batch)
    set_chain(std::move(core_.deployment.next_chain.chain));
  if (batch.piece.value) return std::nullopt;
  batch.stamp.records = {};
  return EntryReplacement{batch.log_index, encode_to_bytes(PartitionEntry{std::move(batch.stamp)})};
}

void PartitionState::apply(const BuildEntry& entry) {
  if (core_.deployment.set_build(entry)) core_.notices.builds.push_back(entry);
}

// Takes effect at the checkpoint. A new function gets no rows, and no deltas in the retained
// batches.
void PartitionState::set_chain(Chain chain) {
  reorder_by_function(tables_, get_chain(), chain, [] { return ReplicatedTables(); });
  deferred_table_masks_.clear();
  retained_.change_chain(get_chain(), chain);
  std::erase_if(core_.durable_tables, [&](const auto& entry) {
    return !find_function_index(chain.functions, entry.first);
  });
  core_.drop_counts.erase_removed_functions(chain);
  core_.deployment.set_chain(std::move(chain), checkpoint_.batch);
}

void PartitionState::apply_results(const StampedBatch& batch, const CommitEntry& entry) {
  std::array<FunctionResult, kMaxFunctionCount> storage;
  const std::span results = std::span(storage).first(tables_.size());
  std::array<ByteView, kMaxFunctionCount + 1> events;
  ProgressState& progress = core_.progress;
  progress.deferred_deadline = kNever;
  deferred_table_masks_.resize(results.size());
  for (std::size_t function = 0; function < results.size(); ++function) {
    results[function] = decode_from_bytes<FunctionResult>(entry.results.at(function));
    for (const ByteView delta : results[function].deltas) tables_[function].prefetch_delta(delta);
    events[function] = results[function].events;
    deferred_table_masks_[function] = results[function].deferred_table_mask;
    progress.deferred_deadline =
        std::min(progress.deferred_deadline, results[function].deferred_deadline);
  }
  ByteWriter progress_events;
  for (const ProgressStamp& stamp : batch.stamp.progress) {
    encode(progress_events, LoggedEvent{stamp});
    progress.committed_until = stamp.progress.complete_until;
  }
  events[results.size()] = progress_events.get_view();
  const bool is_last = core_.pending_batches.empty() && is_paused(core_.pause_revision);
  ByteWriter store_events =
      core_.notices.take_events(partition_, batch, is_last, core_.deployment, core_.event_log);
  const EventPosition position{core_.notices.checkpoint_generation, checkpoint_.batch,
                               checkpoint_.next_sequence, checkpoint_.time};
  core_.event_log.append(partition_, position, std::move(store_events),
                         std::span(events).first(results.size() + 1));
  std::array<ActionList, kMaxFunctionCount + 1> stages;
  stages[kParserStage] = {entry.parser_actions.get_view(), {}};
  for (std::size_t function = 0; function < results.size(); ++function) {
    stages[function + 1] = results[function].get_action_list();
    stages[function + 1].stage = to_stage(get_chain().functions[function].id);
    for (const ByteView delta : results[function].deltas) tables_[function].apply_delta(delta);
  }
  for (const ActionList& actions : std::span(stages).first(results.size() + 1))
    core_.drop_counts.add_drops(actions);
  record_durable_changes(results, batch.stamp);
  core_.sessions.store_outcomes(batch, std::span(stages).first(results.size() + 1),
                                merged_actions_);
}

ExpiryPacer PartitionState::sample_exact_timers(Time stamp_time) const {
  ExpiryPacer pacer(stamp_time);
  for (std::size_t function = 0; function < tables_.size(); ++function) {
    const std::uint64_t mask = deferred_table_masks_.empty() ? 0 : deferred_table_masks_[function];
    const std::vector<RowStore>& tables = tables_[function].peek_tables();
    for (std::size_t index = 0; index < tables.size(); ++index) {
      if ((mask >> index & 1U) == 0) pacer.sample_rows(tables[index]);
    }
  }
  return pacer;
}

std::uint64_t PartitionState::get_outcome_byte_count(EdgeId edge) const {
  const auto found = get_sessions().find(edge);
  return found == get_sessions().end() ? 0 : found->second.outcome_byte_count;
}

bool PartitionState::has_deferred_deltas() const {
  return std::ranges::any_of(tables_, &ReplicatedTables::has_deferred_deltas);
}

bool PartitionState::has_deferred_deltas(const SegmentConfig& segment) const {
  return std::ranges::any_of(segment.select_functions(tables_),
                             &ReplicatedTables::has_deferred_deltas);
}

void PartitionState::apply_deferred_deltas(bool ends_suspension) {
  for (ReplicatedTables& tables : tables_) {
    if (ends_suspension) tables.end_suspension();
    tables.apply_deferred_deltas();
  }
}

void PartitionState::fill_report(ReplicaReport& report) const {
  for (const ReplicatedTables& tables : tables_) report.state_byte_count += tables.count_bytes();
  if (!report.is_leader) return;
  PartitionReport& partition = report.partition.emplace();
  core_.deployment.fill_report(partition);
  partition.config_version = checkpoint_.config_version;
  partition.stamped_config_version = get_stamped().config_version;
  partition.time = checkpoint_.time;
  partition.stamped_record_count = get_stamped().next_sequence;
  partition.committed_record_count = checkpoint_.next_sequence;
  partition.window_byte_count = core_.sessions.stamped_byte_count - core_.sessions.freed_byte_count;
  partition.unacknowledged_event_byte_count = core_.event_log.unacknowledged_byte_count;
  partition.unacknowledged_record_byte_count = core_.event_log.unacknowledged_record_byte_count;
  partition.has_had_collector = !core_.event_log.collectors.empty();
  partition.discarded_event_count = core_.event_log.discarded_event_count;
  partition.awaits_recovery.value =
      get_protocol_version() >= 8 && core_.due_recovery == RecoveryScope::kDurableTables;
  core_.drop_counts.fill_report(partition);
}

}  // namespace chainkeeper
