#include "runtime/function_executor.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "runtime/loss_ledger.h"
#include "runtime/operation.h"
#include "runtime/payload_waiver.h"
#include "runtime/record_prefetch.h"
#include "runtime/reserved_events.h"
#include "state/guarded_call.h"

namespace chainkeeper {
namespace {

// A random cache miss costs 27 ns among 16 that overlap, and 9 ns among 256.
constexpr std::size_t kPrefetchGroupSize = 256;
constexpr int kMaxPrefetchRoundCount = 3;

// Selects the packets that a function sees.
class PacketFilter {
 public:
  PacketFilter(const FunctionType& type, const FunctionPosition& position)
      : stage_bit_(get_stage_bit(to_stage(position.function_id))),
        drop_state_mask_(type.sees_dropped_packets ? 0 : UINT8_MAX) {}

  bool accepts(const ParsedRecord& record) const {
    return ((record.skipped_stage_mask & stage_bit_) |
            (static_cast<std::uint8_t>(record.packet.drop_state) & drop_state_mask_)) == 0;
  }

 private:
  std::uint32_t stage_bit_;
  std::uint32_t drop_state_mask_;
};

template <typename Callback>
[[gnu::always_inline]] inline void run_guarded(CallbackContext& context, Callback callback) {
  call_guarded(callback, [&](const std::exception& error) { context.handle_exception(error); });
}

// An exception also marks the outcome of the current record.
template <typename Callback>
void run_for_sender(CallbackContext& context, Callback callback) {
  call_guarded(callback, [&](const std::exception& error) {
    context.handle_exception(error);
    context.reject_record();
  });
}

void process_session_record(const ParsedRecord& record, Function& function,
                            CallbackContext& context) {
  if (record.session_effect == SessionEffect::kNone) return;
  SessionReport report = decode_session_report(record.packet.bytes);
  SessionEffect effect = SessionEffect::kNone;
  run_for_sender(context, [&] {
    effect = std::min(record.session_effect, function.admit_session(report, context));
  });
  if (effect != record.session_effect) context.limit_session(effect);
  if (effect == SessionEffect::kNone) return;
  if (effect == SessionEffect::kHandover) {
    context.mark_deferred();
    run_for_sender(context, [&] { function.process_release(report.subscriber, context); });
  } else {
    context.mark_dropped();  // The complete phase must skip the release too.
  }
  report.has_new_owner = effect >= SessionEffect::kTakeover;
  run_for_sender(context, [&] { function.process_session(report, context); });
}

// The audit record commits together with the change.
void process_command_record(const CommandTexts& texts, Function& function,
                            CallbackContext& context) {
  context.accept_command();
  std::optional<std::string> error;
  run_for_sender(context, [&] {
    try {
      if (!texts.command.empty()) function.process_command(Json::parse(texts.command), context);
    } catch (const std::exception& exception) {
      error = get_error_message(exception);
      throw;
    }
  });
  if (texts.audit.empty()) return;
  run_for_sender(context, [&] {
    Json fields = Json::parse(texts.audit);
    if (error) fields["error"] = *error;
    context.add_record(kAuditEvent, fields);
  });
}

// `result_readers` has the remaining results of each shard.
OperationResult read_call_result(const FunctionOutput& output, const FunctionOutput::Call& call,
                                 std::span<ByteReader> result_readers) {
  const bool is_deferred = call.shard == FunctionOutput::kNoShard;
  const ByteWriter& operations =
      is_deferred ? output.deferred_operations
                  : output.operations[to_index(Phase::kProcess)][call.shard].bytes;
  ByteReader operation_reader(operations.get_view().subspan(call.offset));
  const EncodedOperation operation = read_operation(operation_reader);
  if (is_deferred) return {operation.code, operation.bytes, {}, is_deferred};
  ByteReader& reader = result_readers[call.shard];
  return {operation.code, operation.bytes, reader.read_bytes(reader.read<std::uint8_t>())};
}

bool must_refuse_packet(const Function& function, const ParsedRecord& record) {
  if (record.packet.is_payload_omitted) return !function.accepts_omitted_payload(record.packet);
  if (!record.follows_omission) [[likely]]
    return false;
  Packet headers = record.packet;
  headers.bytes = headers.bytes.first(headers.bytes.size() - headers.payload.size());
  headers.payload = headers.payload.first(0);
  headers.is_payload_omitted = true;
  return !function.accepts_omitted_payload(headers);
}

}  // namespace

FunctionExecutor::FunctionExecutor(const FunctionType& type, const FunctionPosition& position,
                                   FactoryResolver resolve_factory, ConfigVersion version,
                                   bool tracks_changes)
    : type_(type),
      position_(position),
      resolve_factory_(std::move(resolve_factory)),
      tables_(tracks_changes) {
  position_.owns_leases = type.owns_public_prefixes;
  if (position.has_live_clock) tables_.enable_deferred_expiry();
  select_config(version);
}

void FunctionExecutor::select_config(ConfigVersion version) {
  if (current_ && version == version_) return;
  version_ = version;
  operation_counts_.clear();
  current_ = std::make_shared<BoundFunction>();
  current_->factory = resolve_factory_(version);
  TableSetup& setup = *this;
  operation_counts_.emplace_back(setup, "_process_operations",
                                 TableOptions{.phase = Phase::kProcess});
  operation_counts_.emplace_back(setup, "_complete_operations",
                                 TableOptions{.phase = Phase::kComplete});
  current_->function = (*current_->factory)(setup, position_.partition);
  progress_.emplace(setup, "_progress");
  deferred_table_mask_ = get_deferred_table_mask(current_->declarations);
}

TableSetup::Declaration& FunctionExecutor::declare_table(std::string_view name,
                                                         std::size_t key_byte_count,
                                                         std::size_t value_byte_count,
                                                         Phase phase) {
  return tables_.declare_table(current_->declarations, name, key_byte_count, value_byte_count,
                               phase);
}

template <bool kNeedsPayload>
[[gnu::noinline]] std::size_t FunctionExecutor::process_packets(const ParsedBatch& batch,
                                                                std::size_t index,
                                                                std::size_t end_index,
                                                                CallbackContext& context) {
  const PacketFilter filter(type_, position_);
  Function& function = *current_->function;
  const ParsedRecord* record = &batch.get_records()[index];
  do {
    if (!filter.accepts(*record)) [[unlikely]] {
      if (!is_packet(record->kind)) break;
      continue;
    }
    const Packet& packet = record->packet;
    if (kNeedsPayload) prefetch_later_records(packet.bytes);
    context.begin_callback(index, packet.sequence, packet.time, &packet);
    if (!context.admit_packet(batch)) continue;
    run_guarded(context, [&] {
      if (kNeedsPayload && must_refuse_packet(function, *record)) [[unlikely]]
        return context.refuse_omission();
      function.process_packet(packet, context);
    });
    context.end_callback(/*is_timer=*/false);
  } while (++index != end_index && !tables_.has_due_rows(Phase::kProcess, (++record)->packet.time));
  return index;
}

void FunctionExecutor::process_records(const ParsedBatch& batch, std::size_t begin_index,
                                       std::size_t end_index, CallbackContext& context,
                                       FunctionOutput& output) {
  for (std::size_t index = begin_index; index < end_index;) {
    const ParsedRecord& record = batch.get_records()[index];
    const Packet& stamp = record.packet;
    run_timers(Phase::kProcess, *current_, index, stamp.sequence, stamp.time, context);
    if (stamp.sequence == 0 && takes_sequence(record.kind)) {
      context.begin_callback(index, 0, stamp.time, nullptr);
      run_guarded(context, [&] { current_->function->process_partition_start(context); });
      context.end_callback(/*is_timer=*/true);
    }
    if (is_packet(record.kind)) {
      index = type_.needs_payload ? process_packets<true>(batch, index, end_index, context)
                                  : process_packets<false>(batch, index, end_index, context);
      continue;
    }
    if (is_progress(record)) {
      process_progress_record(record, index, context);
    } else {
      context.begin_callback(index, stamp.sequence, stamp.time, nullptr);
      context.set_control_record(&record);
      process_control_record(record, context, output);
      context.set_control_record(nullptr);
      context.end_callback(/*is_timer=*/false);
    }
    ++index;
  }
}

void FunctionExecutor::process_batch(const ParsedBatch& batch, FunctionOutput& output) {
  reset_output(output);
  CallbackContext context(position_, Phase::kProcess, get_limiter(Phase::kProcess), output);
  const std::span<const ParsedRecord> records = batch.get_records();
  const FunctionOutput::ProgressRow* row = progress_->peek({});
  output.start_progress = row != nullptr ? *row : FunctionOutput::ProgressRow{};
  context.set_progress(output.start_progress.progress, output.start_progress.steady_clock);
  std::span<const std::uint16_t> trains = batch.get_train_indexes();
  for (std::size_t index = 0; index < records.size();) {
    const std::size_t train_count = std::min(kPrefetchGroupSize, trains.size());
    prefetch_rows(records, trains.first(train_count));
    trains = trains.subspan(train_count);
    const std::size_t end_index = trains.empty() ? records.size() : trains.front();
    process_records(batch, std::exchange(index, end_index), end_index, context, output);
  }
  run_last_timers(Phase::kProcess, *current_, batch, context);
  context.report_discarded_events();
  finish_phase(Phase::kProcess, output);
  output.deferred_deadline = tables_.find_deferred_deadline(Phase::kProcess, batch.get_end_time());
  output.deferred_table_mask = deferred_table_mask_;
}

void FunctionExecutor::complete_batch(const ParsedBatch& batch, std::span<const ByteView> results,
                                      FunctionOutput& output) {
  if (!output.completions.empty() || !batch.get_control_indexes().empty() ||
      tables_.has_due_rows(Phase::kComplete, batch.get_end_time())) {
    const std::size_t process_action_count = output.actions.size();
    run_completions(batch, results, output);
    std::ranges::inplace_merge(output.actions, output.actions.begin() + process_action_count, {},
                               &Action::record_index);
    finish_phase(Phase::kComplete, output);
  }
  output.deferred_deadline =
      std::min(output.deferred_deadline,
               tables_.find_deferred_deadline(Phase::kComplete, batch.get_end_time()));
  output.functions.clear();
}

void FunctionExecutor::describe_rows(Time now, const RowVisitor& visit,
                                     std::string_view table_name) const {
  tables_.describe_rows(current_->declarations, now, visit, table_name);
}

void FunctionExecutor::reset_output(FunctionOutput& output) const {
  for (const Phase phase : kPhases) {
    output.operations[to_index(phase)].resize(position_.shard_count);
    for (ShardOperations& operations : output.operations[to_index(phase)]) {
      operations.bytes.clear();
      operations.count = 0;
    }
    output.deltas[to_index(phase)].clear();
  }
  output.function_id = position_.function_id;
  output.timer_byte_count = 0;
  output.actions.clear();
  output.emitted_bytes.clear();
  output.events.clear();
  output.dependent_hosts.clear();
  output.deferred_operations.clear();
  output.calls.clear();
  output.completions.clear();
  output.functions.assign(1, current_);
}

void FunctionExecutor::prefetch_rows(std::span<const ParsedRecord> records,
                                     std::span<const std::uint16_t> train_indexes) {
  const PacketFilter filter(type_, position_);
  Function& function = *current_->function;
  std::array<const Packet*, kPrefetchGroupSize> packets;
  std::size_t packet_count = 0;
  for (const std::size_t index : train_indexes) {
    packets[packet_count] = &records[index].packet;
    packet_count += filter.accepts(records[index]) ? 1 : 0;
  }
  for (int round = 0; round < kMaxPrefetchRoundCount && packet_count > 0; ++round) {
    for (const Packet* packet : std::span(packets).first(std::exchange(packet_count, 0))) {
      packets[packet_count] = packet;
      call_prefetcher([&] { packet_count += function.prefetch_rows(*packet, round) ? 1 : 0; });
    }
    tables_.prefetch_found_rows();
  }
  tables_.prefetch_free_rows();
}

void FunctionExecutor::prefetch_completion_rows(const ParsedBatch& batch,
                                                const FunctionOutput& output) {
  if (output.calls.empty()) return;
  for (const FunctionOutput::Completion& completion : output.completions) {
    if (completion.call_count == 0 || completion.is_timer) continue;
    const ParsedRecord& record = batch.get_records()[completion.record_index];
    if (!is_packet(record.kind)) continue;
    call_prefetcher(
        [&] { output.functions[0]->function->prefetch_completion_rows(record.packet); });
  }
  tables_.prefetch_found_rows();
}

void FunctionExecutor::run_timers(Phase phase, const BoundFunction& bound, std::size_t record_index,
                                  std::uint64_t sequence, Time now, CallbackContext& context) {
  if (!tables_.has_due_rows(phase, now)) return;
  ResultLimiter& limiter = get_limiter(phase);
  const std::size_t earlier_byte_count = limiter.count_bytes();
  tables_.expire_rows(
      phase, now,
      [&](std::size_t table_index, detail::RawRow row) {
        run_expiry_handler(phase, bound, table_index, row, record_index, sequence, context);
      },
      &bound.declarations);
  limiter.exclude_timers(earlier_byte_count);
}

void FunctionExecutor::run_last_timers(Phase phase, const BoundFunction& bound,
                                       const ParsedBatch& batch, CallbackContext& context) {
  const std::size_t record_index = batch.get_records().size();
  const std::uint64_t sequence = batch.get_next_sequence();
  const std::optional<TimerStep>& step = batch.get_timer_step();
  if (!step) [[likely]]
    return run_timers(phase, bound, record_index, sequence, batch.get_end_time(), context);
  if (step->phase != phase) return;
  context.begin_callback(record_index, sequence, batch.get_end_time(), nullptr);
  tables_.expire_rows_while(
      phase, batch.get_end_time(),
      [&](std::size_t table_index, detail::RawRow row) {
        run_expiry_handler(phase, bound, table_index, row, record_index, sequence, context);
        return get_limiter(phase).count_bytes() <= step->byte_count;
      },
      &bound.declarations);
}

// The context must have the progress record and its time.
void FunctionExecutor::run_deferred_timers(Phase phase, const BoundFunction& bound,
                                           std::size_t record_index, std::uint64_t sequence,
                                           CallbackContext& context) {
  tables_.expire_deferred_rows(
      phase, context.get_progress().complete_until, {kMaxTimersPerProgress, kMaxWorkPerProgress},
      [&](std::size_t table_index, detail::RawRow row) {
        context.set_timer_deadline(detail::get_row_deadline(row.data));
        run_expiry_handler(phase, bound, table_index, row, record_index, sequence, context);
        row.table->charge_work(context.get_timer_cost() / kCostPerWorkUnit);
      },
      &bound.declarations);
  context.set_timer_deadline(kNever);
}

// The context's time never decreases, so a deferred timer keeps that of its progress record.
inline void FunctionExecutor::run_expiry_handler(Phase phase, const BoundFunction& bound,
                                                 std::size_t table_index, detail::RawRow row,
                                                 std::size_t record_index, std::uint64_t sequence,
                                                 CallbackContext& context) {
  const ExpiryHandler& handler = bound.declarations[table_index].expiry_handler;
  if (!handler) return;
  context.begin_callback(record_index, sequence, detail::get_row_deadline(row.data), nullptr,
                         hash_bytes(row.table->get_key(row.data), table_index));
  run_guarded(context, [&] { handler(row, context); });
  if (phase == Phase::kProcess) context.end_callback(/*is_timer=*/true);
}

// A leader's loss times lack the losses that gateways have reported in records.
Progress FunctionExecutor::read_progress(const ParsedRecord& record, const Progress& previous) {
  const Packet& stamp = record.packet;
  if (record.kind == RecordKind::kLoss)
    return {previous.complete_until, stamp.time, stamp.time, stamp.arrival_time};
  auto progress = load_unaligned<Progress>(stamp.bytes.data());
  progress.last_loss_time = std::max(progress.last_loss_time, previous.last_loss_time);
  progress.last_hairpin_loss_time =
      std::max(progress.last_hairpin_loss_time, previous.last_hairpin_loss_time);
  return progress;
}

// Its callbacks count as timers before the next record, so their completions see it too.
void FunctionExecutor::process_progress_record(const ParsedRecord& record, std::size_t index,
                                               CallbackContext& context) {
  const Packet& stamp = record.packet;
  context.apply_progress(read_progress(record, context.get_progress()));
  *progress_->find_or_insert({}) = {context.get_progress(), context.get_steady_clock()};
  context.begin_callback(index + 1, stamp.sequence, stamp.time, nullptr);
  run_guarded(context, [&] { current_->function->process_progress(context); });
  context.end_callback(/*is_timer=*/true);
  run_deferred_timers(Phase::kProcess, *current_, index + 1, stamp.sequence, context);
}

void FunctionExecutor::process_control_record(const ParsedRecord& record, CallbackContext& context,
                                              FunctionOutput& output) {
  const ByteView body = record.packet.bytes;
  if (record.kind == RecordKind::kReload) {
    const bool is_kept = resolve_factory_(get_reload_version(body)) != nullptr;
    if (is_kept) select_config(get_reload_version(body));
    output.functions.push_back(current_);
    if (is_kept) run_guarded(context, [&] { current_->function->process_reload(context); });
  } else if (record.kind == RecordKind::kCaptureEnd) {
    run_guarded(context, [&] { current_->function->process_capture_end(context); });
  } else if (record.kind == RecordKind::kLoss) {
    const std::vector<LostReplies> replies = decode_lost_replies(body);
    run_guarded(context, [&] {
      current_->function->process_loss({record.packet.arrival_time, replies}, context);
    });
  } else if (record.kind == RecordKind::kRecovery) {
    run_guarded(context,
                [&] { current_->function->process_recovery(RecoveryScope{body[0]}, context); });
  } else if (record.kind == RecordKind::kRelease) {
    context.mark_deferred();
    run_for_sender(context, [&] {
      current_->function->process_release(load_unaligned<IpAddress>(body.data()), context);
    });
  } else if (record.kind == RecordKind::kSession) {
    process_session_record(record, *current_->function, context);
  } else if (record.kind == RecordKind::kCommand && body[0] == position_.function_id) {
    process_command_record(split_command_body(body), *current_->function, context);
  } else if (record.kind == RecordKind::kCommand) {
    // Only the addressed function reports a malformed command.
    const Json command =
        Json::parse(split_command_body(body).command, nullptr, /*allow_exceptions=*/false);
    if (!command.is_discarded())
      run_guarded(context, [&] { current_->function->observe_command(command, context); });
  }
}

void FunctionExecutor::run_completions(const ParsedBatch& batch, std::span<const ByteView> results,
                                       FunctionOutput& output) {
  prefetch_completion_rows(batch, output);
  result_readers_.clear();
  for (const ByteView shard_results : results) result_readers_.emplace_back(shard_results);
  CallbackContext context(position_, Phase::kComplete, get_limiter(Phase::kComplete), output);
  context.set_progress(output.start_progress.progress, output.start_progress.steady_clock);
  auto bound = output.functions.begin();
  auto call = output.calls.begin();
  auto completion = output.completions.begin();

  const auto read_results = [&] {
    callback_results_.clear();
    for (const auto end = call + completion->call_count; call != end; ++call) {
      callback_results_.push_back(read_call_result(output, *call, result_readers_));
    }
    return std::span<const OperationResult>(callback_results_);
  };
  // Most deferred packets have called nothing.
  const auto complete_packet = [&](const Packet& packet) __attribute__((always_inline)) {
    std::span<const OperationResult> packet_results;
    if (completion->call_count != 0) packet_results = read_results();
    context.begin_callback(completion->record_index, packet.sequence, completion->time, &packet);
    if (completion->is_dropped) context.mark_dropped();
    ++completion;
    if (!context.admit_packet(batch)) return;
    run_guarded(context,
                [&] { (*bound)->function->complete_packet(packet, packet_results, context); });
  };
  // `record` is null for a timer.
  const auto complete_control = [&](std::uint64_t sequence, const ParsedRecord* record) {
    const std::span<const OperationResult> control_results = read_results();
    context.begin_callback(
        completion->record_index, sequence, completion->time, nullptr,
        control_results.empty() ? 0 : hash_bytes(control_results.front().operation_bytes));
    context.set_control_record(record);
    const auto complete = [&] {
      if (record != nullptr && record->kind == RecordKind::kRelease) {
        (*bound)->function->complete_release(load_unaligned<IpAddress>(record->packet.bytes.data()),
                                             control_results, context);
      } else if (record != nullptr && record->kind == RecordKind::kSession &&
                 !completion->is_dropped) {
        (*bound)->function->complete_release(decode_session_report(record->packet.bytes).subscriber,
                                             control_results, context);
      } else {
        (*bound)->function->complete_timer(control_results, context);
      }
    };
    const bool has_sender =
        record != nullptr && is_command(record->kind) && record->kind != RecordKind::kReload;
    has_sender ? run_for_sender(context, complete) : run_guarded(context, complete);
    context.set_control_record(nullptr);
    ++completion;
  };

  const std::span<const ParsedRecord> records = batch.get_records();
  const auto get_time = [&](std::size_t index) {
    return index == records.size() ? batch.get_end_time() : records[index].packet.time;
  };
  std::span<const std::uint16_t> control_indexes = batch.get_control_indexes();
  const auto completions_end = output.completions.end();
  for (std::size_t index = 0;; ++index) {
    // Until a timer is due, only the control records and the records with completions matter.
    if (!control_indexes.empty() && control_indexes.front() < index)
      control_indexes = control_indexes.subspan(1);
    std::size_t next_index = control_indexes.empty() ? records.size() : control_indexes.front();
    while (completion != completions_end && completion->record_index < next_index &&
           !completion->is_timer && !tables_.has_due_rows(Phase::kComplete, completion->time)) {
      index = completion->record_index + 1;
      complete_packet(records[index - 1].packet);
    }
    if (completion != completions_end)
      next_index = std::min<std::size_t>(next_index, completion->record_index);
    if (!tables_.has_due_rows(Phase::kComplete, get_time(next_index))) index = next_index;
    const bool is_end = index == records.size();
    const std::uint64_t sequence =
        is_end ? batch.get_next_sequence() : records[index].packet.sequence;
    const auto has_completion = [&] {
      return completion != completions_end && completion->record_index == index;
    };
    while (has_completion() && completion->is_timer) {
      run_timers(Phase::kComplete, **bound, index, sequence, completion->time, context);
      complete_control(sequence, nullptr);
    }
    if (is_end) {
      run_last_timers(Phase::kComplete, **bound, batch, context);
      return context.report_discarded_events();
    }
    const Time time = get_time(index);
    if (tables_.has_due_rows(Phase::kComplete, time)) {
      run_timers(Phase::kComplete, **bound, index, sequence, time, context);
    }
    if (records[index].kind == RecordKind::kReload) ++bound;
    if (is_progress(records[index])) {
      context.apply_progress(read_progress(records[index], context.get_progress()));
      context.begin_callback(index + 1, sequence, time, nullptr);
      run_deferred_timers(Phase::kComplete, **bound, index + 1, sequence, context);
    }
    if (!has_completion()) continue;
    is_packet(records[index].kind) ? complete_packet(records[index].packet)
                                   : complete_control(sequence, &records[index]);
  }
}

void FunctionExecutor::finish_phase(Phase phase, FunctionOutput& output) {
  std::vector<ShardOperations>& shards = output.operations[to_index(phase)];
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (shards[shard].count == 0) continue;
    OperationCounts& counts = operation_counts_[to_index(phase)];
    // All rows are inserted together, so that their slots do not depend on batch boundaries.
    for (std::size_t key = counts.get_row_count(); key < shards.size(); ++key) counts.insert(key);
    const OperationCounts::Row total = counts.find(shard);
    shards[shard].first_index = *total;
    *total += shards[shard].count;
  }
  tables_.write_delta(phase, output.deltas[to_index(phase)]);
}

}  // namespace chainkeeper
