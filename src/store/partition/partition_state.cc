#include "store/partition/partition_state.h"

#include <algorithm>
#include <array>

#include <nlohmann/json.hpp>

#include "protocol/data_messages.h"
#include "runtime/event.h"
#include "runtime/outcome.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxRetainedBytes = std::size_t{64} << 20U;
constexpr std::size_t kRetainedBatchOverheadBytes = 1024;
constexpr std::size_t kMaxSessionCount = 4096;

// Distinguishes the internal pieces of a snapshot, in their table_index.
enum InternalPiece : std::uint8_t { kCorePiece, kBufferPiece };

std::size_t count_bytes(const RetainedBatch& batch) {
  std::size_t byte_count = kRetainedBatchOverheadBytes;
  for (const SharedBytes& result : batch.results) byte_count += result.size();
  return byte_count;
}

std::uint64_t get_window_byte_count(const RecordRun& run) {
  return run.record_byte_count + kRunOverheadBytes;
}

void append_removed_types(const Chain& previous, const Chain& next,
                          std::vector<std::string>& types) {
  for (const FunctionConfig& function : previous.functions) {
    if (!find_function_index(next.functions, function.id)) types.push_back(function.type);
  }
}

}  // namespace

PartitionSummary StampedBatch::get_end() const {
  const bool has_reload = stamp.reloaded_version != ConfigVersion{};
  return {get_index(), start.next_sequence + stamp.sequence_count, stamp.end_time,
          has_reload ? stamp.reloaded_version : start.config_version};
}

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
  return core_.pending_batches.empty() && log.unacknowledged_byte_count == 0 &&
         !needs_batch_for_events() && core_.due_recovery != RecoveryScope::kDurableTables &&
         (log.collectors.empty() || log.acknowledged == get_event_position());
}

// A partition that restarted empty has no time for a batch unless its clock is live, and then its
// first tick precedes any pause.
bool PartitionState::needs_batch_for_events() const {
  const EventLog& log = core_.event_log;
  return (!core_.recoveries.empty() && checkpoint_.batch > 0) ||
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
  for (const RecordRun& run : entry.runs) {
    core_.stamped_byte_count += get_window_byte_count(run);
    if (run.edge != 0) add_to_session(run);
    if (run.has_packets) core_.progress.packet_time = run.end_time;
  }
  if (!entry.progress.empty()) {
    core_.progress.stamped = entry.progress.back().progress;
    core_.progress.has_recovery_loss = false;
  }
  if (entry.reloaded_version != ConfigVersion{}) {
    core_.reload_end_sequence = start.next_sequence + entry.sequence_count;
    core_.needs_reload_record = false;
    if (entry.reloaded_version == core_.next_chain.version && !core_.chain_end)
      core_.chain_end = start.batch + 1;
  }
  core_.pending_batches.push_back({start, index, std::move(entry)});
}

void PartitionState::add_to_session(const RecordRun& run) {
  if (!core_.sessions.contains(run.edge)) evict_idle_session();
  EdgeSession& session = core_.sessions[run.edge];
  CHECK_INVARIANT(run.first_edge_sequence >= session.stamped,
                  "edge sequence {} is stamped again; the session is at {}",
                  run.first_edge_sequence, session.stamped);
  // The edge skips records only if this partition has lost them, or has forgotten the session.
  const bool has_skipped = run.first_edge_sequence > session.stamped;
  session.address = run.edge_address;
  session.stamped = run.get_edge_end();
  session.last_time = run.end_time;
  session.has_packets |= run.has_packets;
  if (run.has_second_pass) session.second_pass_end = session.stamped;
  apply(AcknowledgeEntry{run.edge, has_skipped ? run.first_edge_sequence : run.acknowledged});
}

EntryReplacement PartitionState::apply_commit(const CommitEntry& entry) {
  CHECK_INVARIANT(entry.batch == checkpoint_.batch + 1 && !core_.pending_batches.empty(),
                  "commit entry is for batch {}, the checkpoint is {}", entry.batch,
                  checkpoint_.batch);
  StampedBatch batch = std::move(core_.pending_batches.front());
  core_.pending_batches.pop_front();
  checkpoint_ = batch.get_end();
  apply_results(batch, entry);
  retain_deltas(entry);
  if (core_.chain_end == entry.batch) set_chain(std::move(core_.next_chain.chain));
  batch.stamp.records = {};
  return {batch.log_index, encode_to_bytes(PartitionEntry{std::move(batch.stamp)})};
}

void PartitionState::apply(const AcknowledgeEntry& entry) {
  const auto found = core_.sessions.find(entry.edge);
  if (found == core_.sessions.end()) return;
  EdgeSession& session = found->second;
  session.acknowledged = std::max(session.acknowledged, std::min(entry.sequence, session.stamped));
  while (!session.frames.empty() && session.frames.front().end <= session.acknowledged) {
    const std::uint64_t byte_count = session.frames.front().window_byte_count;
    core_.freed_byte_count += byte_count;
    outcome_byte_counts_[entry.edge] -= byte_count;
    total_outcome_byte_count_ -= byte_count;
    session.frames.pop_front();
  }
}

void PartitionState::apply(const AcknowledgeEventsEntry& entry) {
  core_.event_log.collectors = entry.collectors;
  core_.event_log.acknowledge(std::min(entry.position, get_event_position()));
}

void PartitionState::apply(AssignEntry& entry) {
  core_.named_assignment = std::move(entry.assignment);
  arrange_assignment();
}

void PartitionState::arrange_assignment() {
  core_.assignment.clear();
  for (const SegmentConfig& segment : core_.chain.segments) {
    core_.assignment.push_back(core_.named_assignment[segment.name]);
  }
}

void PartitionState::apply(ChainEntry& entry) {
  CHECK_INVARIANT(!core_.chain_end, "the chain changes again before batch {} is committed",
                  *core_.chain_end);
  core_.next_chain = std::move(entry);
}

void PartitionState::apply(const BuildEntry& entry) {
  ++core_.build_entry_count;
  if (entry.is_previous_lost) {
    ++core_.lost_build_count;
    if (!is_comparing()) core_.original_builds = core_.builds;
  }
  const std::optional<std::uint8_t> index = find_segment(core_.chain.segments, entry.segment);
  if (index && std::exchange(core_.builds[*index], entry.build) != BuildId{}) {
    core_.unreported_builds.push_back(entry);
  }
}

void PartitionState::apply(const ComparisonEntry& entry) {
  if (entry.lost_build_count == core_.lost_build_count) core_.original_builds.clear();
}

// Takes effect at the checkpoint. A new function gets no rows, and no deltas in the retained
// batches.
void PartitionState::set_chain(Chain chain) {
  const auto rearrange = [&]<typename Element>(std::vector<Element>& elements, auto make_empty) {
    std::vector<Element> old_elements = std::exchange(elements, {});
    for (const FunctionConfig& function : chain.functions) {
      const auto index = find_function_index(core_.chain.functions, function.id);
      elements.push_back(index ? std::move(old_elements[*index]) : make_empty());
    }
  };
  rearrange(tables_, [] { return ReplicatedTables(); });
  for (RetainedBatch& batch : retained_batches_) {
    retained_byte_count_ -= count_bytes(batch);
    rearrange(batch.results, [] { return encode_to_bytes(FunctionResult{}); });
    retained_byte_count_ += count_bytes(batch);
  }
  std::erase_if(core_.durable_tables, [&](const auto& entry) {
    return !find_function_index(chain.functions, entry.first);
  });
  std::erase_if(core_.drop_counts, [&](const auto& entry) {
    const std::size_t stage = entry.first >> 8U;
    return stage != kParserStage && !find_function_index(chain.functions, to_function_id(stage));
  });
  for (const SegmentConfig& segment : core_.chain.segments) {
    if (!find_segment(chain.segments, segment.name)) core_.named_assignment.erase(segment.name);
  }
  const std::vector<BuildId> old_builds = std::exchange(core_.builds, {});
  for (const SegmentConfig& segment : chain.segments) {
    const std::optional<std::uint8_t> index = find_segment(core_.chain.segments, segment.name);
    core_.builds.push_back(index ? old_builds[*index] : BuildId{});
  }
  core_.chain = std::move(chain);
  core_.chain_start = checkpoint_.batch;
  core_.next_chain = {};
  core_.chain_end.reset();
  arrange_assignment();
}

void PartitionState::apply(const RecoveryEntry& entry) {
  // The shards and instances of another chain may no longer exist.
  const bool has_other_chain =
      entry.cluster_chain &&
      (core_.chain_end || entry.cluster_chain->chain.functions != core_.chain.functions);
  discard_batches(/*keeps_complete_batches=*/!has_other_chain);
  if (has_other_chain) {
    if (!core_.types_removed_by_recovery) core_.types_removed_by_recovery.emplace();
    append_removed_types(core_.chain, entry.cluster_chain->chain, *core_.types_removed_by_recovery);
    checkpoint_.config_version = entry.cluster_chain->version;
    set_chain(entry.cluster_chain->chain);
    core_.needs_reload_record = true;
  }
  if (!core_.due_recovery && checkpoint_.batch > 0) core_.due_recovery = RecoveryScope::kAllTables;
  core_.alarm = {};
  core_.original_builds.clear();
  // Only committed batches are acknowledged.
  core_.kept_position =
      std::min(get_event_position(), std::max(entry.kept, core_.event_log.acknowledged));
  const BatchIndex first_batch = get_stamped().batch + 1;
  core_.recoveries = {{first_batch, entry}};
  core_.clock_offsets.erase(core_.clock_offsets.lower_bound(first_batch),
                            core_.clock_offsets.end());
  core_.progress.has_recovery_loss = true;
}

// An incomplete batch reached the survivor without its records, and its commit entry is lost. The
// survivor continues as if it had not received the batches that it discards.
void PartitionState::discard_batches(bool keeps_complete_batches) {
  std::deque<StampedBatch>& batches = core_.pending_batches;
  const auto first = std::ranges::find_if(batches, [&](const StampedBatch& batch) {
    return !keeps_complete_batches || batch.stamp.has_lost_records();
  });
  for (auto batch = first; batch != batches.end(); ++batch) {
    for (const RecordRun& run : batch->stamp.runs)
      core_.freed_byte_count += get_window_byte_count(run);
  }
  batches.erase(first, batches.end());
  if (core_.chain_end > get_stamped().batch) core_.chain_end.reset();
  core_.reload_end_sequence = std::min(core_.reload_end_sequence, get_stamped().next_sequence);
}

void PartitionState::apply(const ShardRecoveryEntry& entry) {
  core_.shard_generations[entry.shard] = entry.generation;
  ++core_.recovery_epoch;
}

void PartitionState::apply(const GatewayEntry& entry) {
  ProgressState& progress = core_.progress;
  progress.gateway_loss_time = std::max(progress.gateway_loss_time, entry.loss_time);
  if (entry.registration) {
    progress.gateways[entry.edge] = *entry.registration;
  } else {
    progress.gateways.erase(entry.edge);
  }
}

void PartitionState::apply(const DelayEntry& entry) {
  DelayEntry& delay =
      core_.delays.try_emplace({get_stamped().batch + 1, entry.is_before_stamp}, entry)
          .first->second;
  delay.since = std::min(delay.since, entry.since);
  delay.until = std::max(delay.until, entry.until);
  delay.has_second_pass |= entry.has_second_pass;
}

// A recovery's event waits for the generation's first batch, because a partition that restarts
// empty has no time before it.
ByteWriter PartitionState::make_store_events(const StampedBatch& batch) {
  ByteWriter events;
  const auto write_event = [&](std::string_view event_type, const Json& fields) {
    encode(events, LoggedEvent{StoreEvent{format_event(batch.stamp.end_time, event_type, partition_,
                                                       batch.start.next_sequence, fields)}});
  };
  const auto write_chain_event = [&](const Chain& chain, const std::vector<std::string>& types,
                                     std::uint64_t first_sequence) {
    write_event(kChainChangedEvent, {{"functions", chain.list_function_names()},
                                     {"removed_types", types},
                                     {"first_sequence", first_sequence}});
  };
  if (const auto recovery = core_.recoveries.extract(batch.get_index())) {
    core_.checkpoint_generation = recovery.mapped().generation;
    const EventPosition kept = *std::exchange(core_.kept_position, std::nullopt);
    Json fields{{"generation", core_.checkpoint_generation}, {"kept_sequence", kept.next_sequence}};
    if (kept.batch > 0) {
      fields["kept_generation"] = kept.generation;
      fields["kept_until"] = format_time(kept.time);
    }
    write_event(kPartitionRecoveredEvent, fields);
    core_.event_log.withdraw_batches(kept, events);
  }
  if (const auto types = std::exchange(core_.types_removed_by_recovery, std::nullopt)) {
    write_chain_event(core_.chain, *types, batch.start.next_sequence);
  }
  // No batch may follow the last one before a save.
  const bool is_last = core_.pending_batches.empty() && is_paused(core_.pause_revision);
  while (!core_.delays.empty() &&
         (is_last || core_.delays.begin()->first.first <= batch.get_index())) {
    const DelayEntry delay = core_.delays.extract(core_.delays.begin()).mapped();
    write_event(kPacketsDelayedEvent, {{"since", format_time(delay.since)},
                                       {"until", format_time(delay.until)},
                                       {"before_stamp", delay.is_before_stamp},
                                       {"second_pass", delay.has_second_pass},
                                       {"edge_timeout_seconds", to_seconds(delay.edge_timeout)}});
  }
  if (const auto clock = core_.clock_offsets.extract(batch.get_index())) {
    write_event(kClockOffsetEvent, {{"offset_seconds", to_seconds(clock.mapped().offset)}});
  }
  for (const BuildEntry& entry : std::exchange(core_.unreported_builds, {})) {
    write_event(kBuildChangedEvent, {{"segment", entry.segment},
                                     {"build", to_string(entry.build)},
                                     {"previous_lost", entry.is_previous_lost}});
  }
  if (batch.stamp.reloaded_version != ConfigVersion{}) {
    encode(events, LoggedEvent{ReloadStamp{batch.stamp.reloaded_version, batch.stamp.end_time}});
  }
  if (core_.chain_end == batch.get_index()) {
    std::vector<std::string> types;
    append_removed_types(core_.chain, core_.next_chain.chain, types);
    write_chain_event(core_.next_chain.chain, types, checkpoint_.next_sequence);
  }
  return events;
}

void PartitionState::apply_results(const StampedBatch& batch, const CommitEntry& entry) {
  std::array<FunctionResult, kMaxFunctionCount> storage;
  const std::span results = std::span(storage).first(tables_.size());
  std::array<ByteView, kMaxFunctionCount + 1> events;
  ProgressState& progress = core_.progress;
  progress.deferred_deadline = kNever;
  for (std::size_t function = 0; function < results.size(); ++function) {
    results[function] = decode_from_bytes<FunctionResult>(entry.results.at(function));
    for (const ByteView delta : results[function].deltas) tables_[function].prefetch_delta(delta);
    events[function] = results[function].events;
    progress.deferred_deadline =
        std::min(progress.deferred_deadline, results[function].deferred_deadline);
  }
  ByteWriter progress_events;
  for (const ProgressStamp& stamp : batch.stamp.progress) {
    encode(progress_events, LoggedEvent{stamp});
    progress.committed_until = stamp.progress.complete_until;
  }
  events[results.size()] = progress_events.get_view();
  ByteWriter store_events = make_store_events(batch);  // It can change the position's generation.
  const EventPosition position{core_.checkpoint_generation, checkpoint_.batch,
                               checkpoint_.next_sequence, checkpoint_.time};
  core_.event_log.append(partition_, position, std::move(store_events),
                         std::span(events).first(results.size() + 1));
  std::array<ActionList, kMaxFunctionCount + 1> stages;
  stages[kParserStage] = {entry.parser_actions.get_view(), {}};
  for (std::size_t function = 0; function < results.size(); ++function) {
    stages[function + 1] = results[function].get_action_list();
    stages[function + 1].stage = to_stage(core_.chain.functions[function].id);
    for (const ByteView delta : results[function].deltas) tables_[function].apply_delta(delta);
  }
  for (const ActionList& actions : std::span(stages).first(results.size() + 1))
    count_drops(actions);
  record_durable_changes(results, batch.stamp);
  store_outcomes(batch, std::span(stages).first(results.size() + 1));
}

void PartitionState::store_outcomes(const StampedBatch& batch, std::span<const ActionList> stages) {
  BatchStamps stamps{.batch = batch.get_index(),
                     .first_sequence = batch.start.next_sequence,
                     .max_time = batch.start.time};
  for (const RecordRun& run : batch.stamp.runs) {
    stamps.min_time = std::exchange(stamps.max_time, run.end_time);
    stamps.arrivals = run.arrivals;
    const std::size_t end_index = stamps.first_record_index + run.record_count;
    const auto session = core_.sessions.find(run.edge);
    if (session == core_.sessions.end() || run.get_edge_end() <= session->second.acknowledged) {
      core_.freed_byte_count += get_window_byte_count(run);
    } else {
      add_outcome_bytes(run.edge, get_window_byte_count(run));
      for (std::size_t index = stamps.first_record_index; index < end_index;) {
        const EdgeSequence first = run.get_edge_end() - (end_index - index);
        merged_actions_.clear();
        index = merge_actions(stages, index, end_index, merged_actions_, kMaxEgressActionBytes);
        session->second.frames.push_back({first, run.get_edge_end() - (end_index - index), stamps,
                                          index == end_index ? get_window_byte_count(run) : 0,
                                          SharedBytes::copy_from(merged_actions_.get_view())});
      }
    }
    stamps.first_record_index = end_index;
    stamps.first_sequence += run.sequence_count;
  }
  CHECK_INVARIANT(stamps.first_record_index == batch.stamp.record_count,
                  "the runs of batch {} have {} of its {} records", stamps.batch,
                  stamps.first_record_index, batch.stamp.record_count);
}

void PartitionState::add_outcome_bytes(EdgeId edge, std::uint64_t byte_count) {
  outcome_byte_counts_[edge] += byte_count;
  total_outcome_byte_count_ += byte_count;
}

std::uint64_t PartitionState::get_outcome_byte_count(EdgeId edge) const {
  const auto found = outcome_byte_counts_.find(edge);
  return found == outcome_byte_counts_.end() ? 0 : found->second;
}

void PartitionState::count_drops(ActionList actions) {
  for (std::size_t index = 0; index < actions.size(); ++index) {
    // The edge sends a packet again whose payload was needed.
    if (actions[index].kind == ActionKind::kDrop && actions[index].code != kPayloadOmittedReason)
      ++core_.drop_counts[actions.stage << 8U | actions[index].code];
  }
}

bool PartitionState::has_deferred_deltas() const {
  return std::ranges::any_of(tables_, &ReplicatedTables::has_deferred_deltas);
}

bool PartitionState::has_deferred_deltas(const SegmentConfig& segment) const {
  return std::ranges::any_of(segment.select_functions(tables_),
                             &ReplicatedTables::has_deferred_deltas);
}

void PartitionState::apply_deferred_deltas() {
  for (ReplicatedTables& tables : tables_) tables.apply_deferred_deltas();
}

double PartitionState::get_retained_growth() const {
  return static_cast<double>(total_retained_byte_count_) / kMaxRetainedBytes;
}

void PartitionState::retain_deltas(const CommitEntry& entry) {
  retained_batches_.push_back({checkpoint_.time, entry.results});
  const std::size_t byte_count = count_bytes(retained_batches_.back());
  retained_byte_count_ += byte_count;
  total_retained_byte_count_ += byte_count;
  while (!retained_batches_.empty() &&
         (get_retained_base() < entry.followed_batch || retained_byte_count_ > kMaxRetainedBytes)) {
    retained_byte_count_ -= count_bytes(retained_batches_.front());
    retained_batches_.pop_front();
  }
}

void PartitionState::evict_idle_session() {
  if (core_.sessions.size() < kMaxSessionCount) return;
  const auto oldest = std::ranges::min_element(core_.sessions, {}, [](const auto& entry) {
    const EdgeSession& session = entry.second;
    return std::pair(session.acknowledged < session.stamped, session.last_time);
  });
  apply(AcknowledgeEntry{oldest->first, oldest->second.stamped});
  outcome_byte_counts_.erase(oldest->first);
  core_.sessions.erase(oldest);
}

// The large buffers travel as pieces of their own, by reference.
std::vector<SharedBytes*> PartitionState::list_buffers(Core& core) {
  std::vector<SharedBytes*> buffers;
  buffers.reserve(core.pending_batches.size() + core.event_log.batches.size());
  for (StampedBatch& batch : core.pending_batches) buffers.push_back(&batch.stamp.records);
  for (auto& [edge, session] : core.sessions) {
    for (OutcomeFrame& frame : session.frames) buffers.push_back(&frame.actions);
  }
  for (LoggedBatch& batch : core.event_log.batches) buffers.push_back(&batch.events);
  return buffers;
}

Snapshot PartitionState::take_snapshot(bool is_for_replica) {
  Snapshot snapshot{{.kind = PieceKind::kSummary, .bytes = encode_to_bytes(checkpoint_)}};
  if (is_for_replica) {
    Core core = core_;
    snapshot.push_back({.kind = PieceKind::kInternal, .table_index = kCorePiece});
    for (SharedBytes* buffer : list_buffers(core)) {
      snapshot.push_back({PieceKind::kInternal, 0, kBufferPiece, std::move(*buffer)});
    }
    snapshot[1].bytes = encode_to_bytes(core);
  }
  for (std::size_t function = 0; function < tables_.size(); ++function) {
    share_function_pages(function, snapshot);
  }
  return snapshot;
}

void PartitionState::share_segment_pages(const SegmentConfig& segment, Snapshot& snapshot) {
  for (std::size_t index = segment.first_function; index < segment.end_function; ++index) {
    share_function_pages(index, snapshot);
  }
}

void PartitionState::share_function_pages(std::size_t function_index, Snapshot& snapshot) {
  std::vector<RowStore>& tables = tables_[function_index].get_tables();
  for (std::size_t table = 0; table < tables.size(); ++table) {
    append_pages(snapshot, core_.chain.functions[function_index].id, table,
                 tables[table].share_pages());
  }
}

void PartitionState::load_piece(SnapshotPiece&& piece) {
  const auto function_index = find_function_index(core_.chain.functions, piece.function_id);
  if (piece.kind == PieceKind::kSummary) {
    checkpoint_ = decode_from_bytes<PartitionSummary>(piece.bytes);
  } else if (piece.kind == PieceKind::kPage && function_index) {
    tables_[*function_index].append_page(piece.table_index, std::move(piece.bytes));
  } else if (piece.kind == PieceKind::kInternal && piece.table_index == kCorePiece) {
    unloaded_buffers_.clear();
    core_ = decode_from_bytes<Core>(piece.bytes);
    tables_.resize(core_.chain.functions.size());
    outcome_byte_counts_.clear();
    total_outcome_byte_count_ = 0;
    for (const auto& [edge, session] : core_.sessions) {
      for (const OutcomeFrame& frame : session.frames)
        add_outcome_bytes(edge, frame.window_byte_count);
    }
    for (SharedBytes* buffer : list_buffers(core_)) unloaded_buffers_.push_back(buffer);
  } else if (piece.kind == PieceKind::kInternal && !unloaded_buffers_.empty()) {
    *unloaded_buffers_.front() = std::move(piece.bytes);
    unloaded_buffers_.pop_front();
  } else {
    throw DecodeError("partition snapshot has an unexpected piece");
  }
}

bool PartitionState::add_to_digest(PageDigest& digest) {
  if (has_deferred_deltas()) return false;
  digest.add_bytes(encode_to_bytes(std::pair(checkpoint_, get_stamped())).get_view());
  digest.add_bytes(encode_to_bytes(std::pair(core_.assignment, core_.drop_counts)).get_view());
  digest.add_bytes(get_bytes(std::array{core_.stamped_byte_count, core_.freed_byte_count}));
  for (const auto& [edge, session] : core_.sessions) {
    digest.add_bytes(get_bytes(std::array{edge, session.stamped, session.acknowledged}));
  }
  for (ReplicatedTables& tables : tables_) {
    for (const RowStore& rows : tables.get_tables()) digest.add_table(rows);
  }
  const std::deque<LoggedBatch>& batches = core_.event_log.batches;
  digest.add_buffers(batches.size(),
                     [&](std::size_t index) { return batches[index].events.get_view(); });
  for (const auto& entry : core_.sessions) {
    const std::deque<OutcomeFrame>& frames = entry.second.frames;
    digest.add_buffers(frames.size(),
                       [&](std::size_t index) { return frames[index].actions.get_view(); });
  }
  return true;
}

void PartitionState::fill_report(ReplicaReport& report) const {
  for (const ReplicatedTables& tables : tables_) report.state_byte_count += tables.count_bytes();
  if (!report.is_leader) return;
  PartitionReport& partition = report.partition.emplace();
  partition.assignment = core_.assignment;
  for (const SegmentConfig& segment : core_.chain.segments)
    partition.segment_names.push_back(segment.name);
  for (const auto& [name, instances] : core_.named_assignment) {
    if (find_segment(core_.chain.segments, name)) continue;
    partition.segment_names.push_back(name);
    partition.assignment.push_back(instances);
  }
  partition.config_version = checkpoint_.config_version;
  partition.stamped_config_version = get_stamped().config_version;
  partition.time = checkpoint_.time;
  partition.stamped_record_count = get_stamped().next_sequence;
  partition.committed_record_count = checkpoint_.next_sequence;
  partition.window_byte_count = core_.stamped_byte_count - core_.freed_byte_count;
  partition.unacknowledged_event_byte_count = core_.event_log.unacknowledged_byte_count;
  partition.unacknowledged_record_byte_count = core_.event_log.unacknowledged_record_byte_count;
  partition.has_had_collector = !core_.event_log.collectors.empty();
  partition.discarded_event_count = core_.event_log.discarded_event_count;
  for (const auto& [key, packet_count] : core_.drop_counts) {
    partition.drop_counts.push_back(
        {static_cast<std::uint8_t>(key >> 8U), static_cast<std::uint8_t>(key), packet_count});
  }
}

}  // namespace chainkeeper
