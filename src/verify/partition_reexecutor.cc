#include "verify/partition_reexecutor.h"

#include <algorithm>
#include <iterator>

#include "verify/chain_executors.h"

namespace chainkeeper {
namespace {

// A batch is read in parts that fit the L2 cache. A large batch lets each function keep its code
// and its hot rows in that cache for longer.
constexpr std::size_t kPartRecordCount = 256;
constexpr std::size_t kLargestBatchRecordCount = 4096;
constexpr std::size_t kMinPipelineDepth = 16;
// The bounds on bytes are for captures of offloaded segments, which reach 64 kB.
constexpr std::size_t kUsualPacketBytes = 1500;

// The pages of different functions can share an allocation, and with it a reference count.
Snapshot copy_pages(const Snapshot& snapshot) {
  Snapshot copy = snapshot;
  for (SnapshotPiece& piece : copy) piece.bytes = SharedBytes::copy_from(piece.bytes.get_view());
  return copy;
}

}  // namespace

PartitionReexecutor::PartitionReexecutor(ReexecutionContext& context, std::uint32_t partition,
                                         PartitionSource& source)
    : context_(context),
      partition_(partition),
      source_(source),
      final_snapshot_(context.get_final_snapshot(GroupId::for_partition(partition))),
      final_summary_(read_summary<PartitionSummary>(final_snapshot_)),
      batch_record_count_(std::clamp(context.pipeline_record_count / kMinPipelineDepth,
                                     kPartRecordCount, kLargestBatchRecordCount)),
      config_version_(context.layout.initial_config_version),
      processed_batches_(context.layout.functions.size()),
      event_checker_(context.layout, context.history.partitions[partition].events),
      inputs_(get_step_count(context.layout.functions.size())) {
  const Snapshot* initial = context.find_initial_snapshot(GroupId::for_partition(partition));
  if (initial != nullptr) {
    const auto summary = read_summary<PartitionSummary>(*initial);
    position_ = {summary.next_sequence, summary.time};
    config_version_ = summary.config_version;
  }
  const Snapshot initial_pages = initial != nullptr ? copy_pages(*initial) : Snapshot{};
  set_chain(get_loaded_chain(context.chains, config_version_).config.functions);
  executors_.resize(context.layout.functions.size());
  for (std::size_t function = 0; function < executors_.size(); ++function) {
    const FunctionId id = context.layout.functions[function].id;
    if (!functions_[id]) continue;
    start_function(function, config_version_);
    load_pages(initial_pages, id, executors_[function]->get_tables());
  }

  const PartitionEvents& log = context.history.partitions[partition];
  for (const OrderStream& stream : log.order_streams) {
    if (stream.last_entry.phase != Phase::kComplete) continue;
    for (OrderReader reader(stream); reader.read_next();) {
      const SharedOrder& order = reader.get_entry();
      boundaries_.push_back({order.batch_next_sequence, order.batch_end_time});
    }
  }
  const StampPosition end{final_summary_.next_sequence,
                          std::max(final_summary_.time, log.end_time)};
  const auto get_position = [](const ProgressStamp& stamp) {
    return StampPosition{stamp.next_sequence, stamp.time};
  };
  const auto first = std::ranges::upper_bound(log.progress, position_, {}, get_position);
  unread_progress_ = {first,
                      std::ranges::upper_bound(first, log.progress.end(), end, {}, get_position)};
  std::ranges::transform(unread_progress_, std::back_inserter(boundaries_), get_position);
  boundaries_.push_back({final_summary_.next_sequence, final_summary_.time});
  boundaries_.push_back(end);
  std::ranges::sort(boundaries_);
}

PartitionReexecutor::Progress PartitionReexecutor::advance_step(std::size_t step) {
  if (step == 0) return advance_reading();
  return step == get_check_step() ? advance_checking() : advance_function(step - 1);
}

PipelineState PartitionReexecutor::get_state() const {
  PipelineState state{!boundaries_.empty(), boundaries_.empty() && batch_count_ == 0};
  for (std::size_t function = 0; function < processed_batches_.size(); ++function) {
    if (!processed_batches_[function].empty()) state.waiting_functions.insert(function);
  }
  state.read_time = position_.time;
  return state;
}

PartitionReexecutor::Progress PartitionReexecutor::advance_reading() {
  if (boundaries_.empty()) return {};
  if (is_pipeline_full()) {
    if (extra_batch_count_ == 0) return {};
    --extra_batch_count_;
  }
  std::unique_ptr<Batch> batch = has_input(0) ? take_input(0) : std::make_unique<Batch>();
  read_batch(*batch);
  ++batch_count_;
  record_byte_count_ += batch->records.size();
  add_input(1, std::move(batch));
  return {.has_output = true, .has_more_work = true};
}

PartitionReexecutor::Progress PartitionReexecutor::advance_function(std::size_t function_index) {
  const std::size_t step = function_index + 1;
  BatchQueue& processed = processed_batches_[function_index];
  const auto has_results = [&] { return is_answered(processed, Phase::kProcess); };
  if (!has_results() && has_input(step)) {
    run_phase(*processed.emplace_back(take_input(step)), function_index, Phase::kProcess);
  }
  const bool has_output = has_results();
  if (has_output) {
    run_phase(*processed.front(), function_index, Phase::kComplete);
    add_input(step + 1, std::move(processed.front()));
    processed.pop_front();
  }
  return {has_output, has_results() || has_input(step)};
}

PartitionReexecutor::Progress PartitionReexecutor::advance_checking() {
  while (has_input(get_check_step())) completed_batches_.push_back(take_input(get_check_step()));
  if (!is_answered(completed_batches_, Phase::kComplete)) return {};
  std::unique_ptr<Batch> batch = std::move(completed_batches_.front());
  completed_batches_.pop_front();
  check_outcomes(*batch);
  record_byte_count_ -= batch->records.size();
  --batch_count_;
  if (!is_pipeline_full()) add_input(0, std::move(batch));
  return {.has_output = true, .has_more_work = !completed_batches_.empty()};
}

// Returns whether the shards have executed the operations of the first batch in `phase`.
bool PartitionReexecutor::is_answered(const BatchQueue& batches, Phase phase) {
  return !batches.empty() && batches.front()->pending_request_counts[to_index(phase)] == 0;
}

bool PartitionReexecutor::has_input(std::size_t step) {
  const std::lock_guard lock(input_mutex_);
  return !inputs_[step].empty();
}

std::unique_ptr<PartitionReexecutor::Batch> PartitionReexecutor::take_input(std::size_t step) {
  const std::lock_guard lock(input_mutex_);
  std::unique_ptr<Batch> batch = std::move(inputs_[step].front());
  inputs_[step].pop_front();
  return batch;
}

// The free batch that was used last is the most likely to be in a cache.
void PartitionReexecutor::add_input(std::size_t step, std::unique_ptr<Batch> batch) {
  const std::lock_guard lock(input_mutex_);
  inputs_[step].insert(step == 0 ? inputs_[step].begin() : inputs_[step].end(), std::move(batch));
}

bool PartitionReexecutor::is_pipeline_full() const {
  return batch_count_ * batch_record_count_ >= context_.pipeline_record_count ||
         record_byte_count_ >= context_.pipeline_record_count * kUsualPacketBytes;
}

void PartitionReexecutor::read_batch(Batch& batch) {
  batch.first_sequence = position_.next_sequence;
  batch.records.clear();
  batch.config_version = config_version_;
  batch.functions = functions_;
  batch.precedes_snapshot = !has_read_snapshot_batch_;
  batch.ends_at_snapshot = false;
  if (const StampPosition boundary = boundaries_.front();
      position_.next_sequence < boundary.next_sequence) {
    read_records(batch);
  } else {
    boundaries_.pop_front();
    read_progress_records(batch, boundary);
    position_.time = std::max(position_.time, boundary.time);
    batch.ends_at_snapshot =
        batch.precedes_snapshot &&
        boundary == StampPosition{final_summary_.next_sequence, final_summary_.time};
  }
  if (batch.ends_at_snapshot) check_end_of_records();
  has_read_snapshot_batch_ |= batch.ends_at_snapshot;
  batch.is_last = boundaries_.empty();

  batch.parsed.parse_records(batch.records.get_view(), batch.first_sequence, position_.time);
  batch.parser_actions.clear();
  batch.parsed.write_parser_actions(batch.parser_actions);
  batch.outputs.resize(executors_.size());
}

void PartitionReexecutor::read_records(Batch& batch) {
  const std::uint64_t end_sequence =
      std::min(position_.next_sequence + batch_record_count_, boundaries_.front().next_sequence);
  while (position_.next_sequence < end_sequence &&
         batch.records.size() < batch_record_count_ * kUsualPacketBytes) {
    const std::size_t offset = batch.records.size();
    if (unread_records_.empty()) {
      source_.read_records(batch.records,
                           std::min(kPartRecordCount, end_sequence - position_.next_sequence));
    } else {
      batch.records.write_bytes(unread_records_.get_view());
      unread_records_.clear();
    }
    if (batch.records.size() == offset) break;
    ByteReader reader(batch.records.get_view().subspan(offset));
    if (!check_stamps(reader)) continue;
    unread_records_.write_bytes(reader.get_remaining());
    batch.records.truncate(batch.records.size() - unread_records_.size());
    break;
  }
  if (batch.records.empty()) {
    throw Violation(fmt::format("sequence {}: no outcome was received, but the store stamped {}",
                                position_.next_sequence, final_summary_.next_sequence));
  }
}

// Each is a boundary.
void PartitionReexecutor::read_progress_records(Batch& batch, const StampPosition& end) {
  for (; !unread_progress_.empty(); unread_progress_ = unread_progress_.subspan(1)) {
    const ProgressStamp& stamp = unread_progress_.front();
    if (StampPosition{stamp.next_sequence, stamp.time} > end) return;
    if (stamp.time < position_.time || stamp.time >= kNever ||
        stamp.progress.complete_until > stamp.time) {
      throw Violation(fmt::format("sequence {}: the progress record at {} is out of order",
                                  stamp.next_sequence, format_time(stamp.time)));
    }
    position_.time = stamp.time;
    write_record(batch.records, {RecordKind::kProgress, stamp.time, get_bytes(stamp.progress)});
  }
}

// Returns true if it stops after a reload that changes the chain.
bool PartitionReexecutor::check_stamps(ByteReader& reader) {
  while (!reader.is_at_end()) {
    const Record record = read_record(reader);
    if (!takes_sequence(record.kind))
      throw DecodeError("the records include a tick or a progress record");
    if (record.time < position_.time || record.time >= kNever) {
      throw Violation(fmt::format("sequence {}: the stamp time {} does not follow {}",
                                  position_.next_sequence, format_time(record.time),
                                  format_time(position_.time)));
    }
    position_ = {position_.next_sequence + 1, record.time};
    if (record.kind != RecordKind::kReload) continue;
    config_version_ = get_reload_version(record.body);
    if (const std::optional<Chain> chain = find_next_chain(record.body)) {
      set_chain(chain->functions);
      return true;
    }
  }
  return false;
}

void PartitionReexecutor::set_chain(std::span<const FunctionConfig> functions) {
  functions_.reset();
  for (const FunctionConfig& function : functions) functions_.set(function.id);
}

void PartitionReexecutor::start_function(std::size_t function_index, ConfigVersion version) {
  const FunctionConfig& function = context_.layout.functions[function_index];
  executors_[function_index] =
      make_function_executor(context_.chains, version, partition_, function,
                             context_.layout.random_seed, context_.history.has_live_clock);
  for (const Phase phase : kPhases) {
    executors_[function_index]->get_limiter(phase).repeat_refusals(
        event_checker_.get_refusals(function.id, phase));
  }
}

void PartitionReexecutor::check_end_of_records() {
  ByteWriter rest;
  source_.read_records(rest, 1);
  if (!rest.empty() || position_.next_sequence != final_summary_.next_sequence) {
    throw Violation(
        fmt::format("sequence {}: an outcome was received, but the store ends before it",
                    final_summary_.next_sequence));
  }
  if (position_.time != final_summary_.time || config_version_ != final_summary_.config_version) {
    throw Violation(fmt::format(
        "the store ends at time {} with configuration {:016x}, expected at least {} and {:016x}",
        format_time(final_summary_.time), static_cast<std::uint64_t>(final_summary_.config_version),
        format_time(position_.time), static_cast<std::uint64_t>(config_version_)));
  }
}

void PartitionReexecutor::run_phase(Batch& batch, std::size_t function_index, Phase phase) {
  FunctionOutput& output = batch.outputs[function_index];
  if (!batch.functions[context_.layout.functions[function_index].id]) {
    output = {};
    if (batch.ends_at_snapshot)
      compare_state(TableSet(/*tracks_changes=*/false), function_index, phase);
    return;
  }
  if (!executors_[function_index]) start_function(function_index, batch.config_version);
  if (phase == Phase::kProcess) {
    executors_[function_index]->process_batch(batch.parsed, output);
    batch.results.resize(std::max(batch.results.size(), get_shard_count(function_index)));
    for (ByteWriter& results : batch.results) results.clear();
  } else {
    std::vector<ByteView> results;
    results.reserve(batch.results.size());
    for (const ByteWriter& shard_results : batch.results) {
      results.push_back(shard_results.get_view());
    }
    executors_[function_index]->complete_batch(batch.parsed, results, output);
    batch.parsed.apply_actions(output.get_action_list());
  }
  if (batch.ends_at_snapshot)
    compare_state(executors_[function_index]->get_tables(), function_index, phase);
  submit_operations(batch, function_index, phase);
}

void PartitionReexecutor::submit_operations(Batch& batch, std::size_t function_index, Phase phase) {
  const auto& operations = batch.outputs[function_index].operations[to_index(phase)];
  std::atomic<std::uint32_t>& pending_count = batch.pending_request_counts[to_index(phase)];
  for (std::size_t shard = 0; shard < operations.size(); ++shard) {
    if (operations[shard].count == 0) continue;
    ++pending_count;
    context_.submit_request(
        {partition_, GroupId::for_shard(context_.layout.functions[function_index].id, shard),
         phase},
        {operations[shard].bytes.get_view(), operations[shard].count, batch.first_sequence,
         batch.precedes_snapshot, phase == Phase::kProcess ? &batch.results[shard] : nullptr,
         &pending_count, phase == Phase::kProcess ? function_index + 1 : get_check_step()});
  }
}

void PartitionReexecutor::compare_state(const TableSet& expected, std::size_t function_index,
                                        Phase phase) {
  const std::lock_guard lock(state_mutex_);
  try {
    context_.check_tables(expected, phase, final_snapshot_,
                          context_.layout.functions[function_index].id);
  } catch (const Violation& violation) {
    // A wrong outcome explains a wrong row, and names a sequence, so it is reported first.
    if (!state_violation_) {
      state_violation_ = fmt::format("final state of {}, before sequence {}: {}",
                                     context_.layout.functions[function_index].name,
                                     final_summary_.next_sequence, violation.what());
    }
  }
}

void PartitionReexecutor::check_outcomes(Batch& batch) {
  std::vector<ActionList> stages{{batch.parser_actions.get_view(), {}}};
  for (const FunctionOutput& output : batch.outputs) stages.push_back(output.get_action_list());
  std::uint64_t sequence = batch.first_sequence;
  std::uint64_t record_count = 0;
  visit_outcomes(batch.records, stages, sequence, [&](const Outcome& outcome) {
    if (outcome.kind == RecordKind::kProgress) return;
    source_.check_outcome(outcome);
    record_count +=
        outcome.kind == RecordKind::kCaptureEnd ? 0 : 1;  // It is not part of the input.
  });
  context_.record_count += record_count;
  for (const FunctionOutput& output : batch.outputs) {
    if (output.events.empty()) continue;
    context_.event_count += event_checker_.check_events(output.events.get_view());
  }
  if (batch.ends_at_snapshot && state_violation_) throw Violation(*state_violation_);
  if (!batch.is_last) return;
  source_.check_end();
  event_checker_.check_end();
}

}  // namespace chainkeeper
