#include "instance/segment_pipeline.h"

#include <algorithm>

namespace chainkeeper {
namespace {

// Adds what a leader needs to split the batch.
void report_large_result(const OpenBatch& batch, BatchResult& result) {
  constexpr std::size_t kMinReportedTimerBytes = std::size_t{1} << 20U;
  std::size_t timer_byte_count = 0;
  for (const FunctionBatch& function : batch.functions)
    timer_byte_count += function.output.timer_byte_count;
  if (timer_byte_count >= kMinReportedTimerBytes) result.timer_byte_count.value = timer_byte_count;
  if (count_result_bytes(result.results) <= kMaxBatchResultBytes) return;
  for (const SharedBytes& bytes : std::exchange(result.results, {}))
    result.omitted_byte_counts.value.push_back(bytes.size());
}

}  // namespace

SegmentPipeline::SegmentPipeline(InstanceContext& context, const LoadState& load,
                                 ResultHandler handle_result)
    : context_(context),

      header_(load.header),
      handle_result_(std::move(handle_result)),
      finished_(load.header.checkpoint) {
  set_functions(load.functions, load.config_version);
}

// A new function has no deltas in the batches before the one that adds it, so it can start earlier.
void SegmentPipeline::set_functions(const std::vector<FunctionConfig>& configs,
                                    ConfigVersion version) {
  CHECK_INVARIANT(open_batches_.empty(), "the functions change while batch {} is open",
                  finished_ + 1);
  LeaderHeader start = header_;
  start.checkpoint = finished_;
  std::list<FunctionPipeline> old_functions = std::exchange(functions_, {});
  for (const FunctionConfig& config : configs) {
    const auto kept = std::ranges::find(old_functions, config, &FunctionPipeline::get_config);
    if (kept != old_functions.end()) {
      functions_.splice(functions_.end(), old_functions, kept);
    } else {
      functions_.emplace_back(context_, start, version, config);
    }
    functions_.back().set_part_index(functions_.size() - 1);
  }
  configs_ = configs;
  needs_payload_ = std::ranges::any_of(configs, &FunctionConfig::needs_payload);
}

bool SegmentPipeline::uses_version(ConfigVersion version) const {
  return version == processed_version_ ||
         std::ranges::any_of(open_batches_, [&](const auto& batch) {
           return batch->config_version == version ||
                  std::ranges::count(batch->parsed.get_reloaded_versions(), version) > 0;
         });
}

void SegmentPipeline::set_checkpoint(BatchIndex checkpoint) {
  for (FunctionPipeline& function : functions_) function.set_checkpoint(checkpoint);
}

void SegmentPipeline::load_piece(SnapshotPiece&& piece) {
  get_function(piece.function_id)
      .get_tables()
      .append_page(piece.table_index, std::move(piece.bytes));
}

void SegmentPipeline::process_batch(ProcessBatch& message) {
  CHECK_INVARIANT(message.batch == get_processed_batch() + 1, "batch {} does not follow batch {}",
                  message.batch, get_processed_batch());
  std::unique_ptr<OpenBatch> new_batch = context_.free_batches.take_batch();
  OpenBatch& batch = *new_batch;
  end_shard_wait();
  batch.start_time = context_.transport.read_stopwatch();
  batch.initial_shard_time = shard_time_;
  const auto parse = needs_payload_ ? &ParsedBatch::parse_records : &ParsedBatch::parse_descriptors;
  (batch.parsed.*parse)(message.input.get_view(), message.first_sequence, message.end_time);
  for (const ByteView actions : message.earlier_actions) batch.parsed.apply_actions({actions, {}});
  batch.parsed.set_timer_step(message.timer_step.value);
  batch.is_renumbered = message.is_renumbered.value;
  batch.config_version = message.config_version;
  if (!has_configs(batch)) return;

  const std::vector<ConfigVersion>& reloaded_versions = batch.parsed.get_reloaded_versions();
  processed_version_ = reloaded_versions.empty() ? batch.config_version : reloaded_versions.back();
  open_batches_.push_back(std::move(new_batch));
  batch.index = message.batch;
  batch.protocol_version = message.header.protocol_version;
  batch.enters_chain = message.earlier_actions.empty();
  batch.input = std::move(message.input);
  batch.functions.resize(functions_.size());
  context_.counters.processed_record_count +=
      batch.parsed.get_next_sequence() - message.first_sequence;
  advance();
}

void SegmentPipeline::follow_batch(const FollowBatch& message) {
  CHECK_INVARIANT(message.batch == finished_ + 1, "the deltas of batch {} do not follow batch {}",
                  message.batch, finished_);
  if (message.deltas.size() != functions_.size()) {
    throw DecodeError(fmt::format("batch {} has the deltas of {} functions, expected {}",
                                  message.batch, message.deltas.size(), functions_.size()));
  }
  auto deltas = message.deltas.begin();
  for (FunctionPipeline& function : functions_) {
    function.follow_batch(message.batch, *deltas++, message.end_time);
  }
  if (!open_batches_.empty()) retire_first_batch();
  ++finished_;
  advance();
}

void SegmentPipeline::handle_reply(ShardReply& reply) {
  get_function(reply.id.shard.function_id).handle_reply(reply);
  advance();
}

void SegmentPipeline::resend_requests() {
  for (FunctionPipeline& function : functions_) function.resend_requests();
}

MonotonicTime SegmentPipeline::poll() {
  if (open_batches_.empty()) return MonotonicTime::max();
  advance();  // A batch may have waited for a configuration that was unloaded meanwhile.
  MonotonicTime deadline = MonotonicTime::max();
  for (FunctionPipeline& function : functions_) deadline = std::min(deadline, function.poll());
  return deadline;
}

FunctionPipeline& SegmentPipeline::get_function(FunctionId function_id) {
  for (FunctionPipeline& function : functions_) {
    if (function.get_config().id == function_id) return function;
  }
  throw DecodeError(fmt::format("the segment has no function with ID {}", function_id));
}

bool SegmentPipeline::has_configs(const OpenBatch& batch) const {
  const auto is_loaded = [&](ConfigVersion version) { return context_.loader.is_loaded(version); };
  return is_loaded(batch.config_version) &&
         std::ranges::all_of(batch.parsed.get_reloaded_versions(), is_loaded);
}

void SegmentPipeline::end_shard_wait() {
  if (shard_wait_start_) shard_time_ += context_.transport.read_stopwatch() - *shard_wait_start_;
  shard_wait_start_.reset();
}

void SegmentPipeline::advance() {
  end_shard_wait();
  BatchIndex input_batch = get_processed_batch();
  BatchIndex finished_batch = input_batch;
  for (FunctionPipeline& function : functions_) {
    while (function.get_processed_batch() < input_batch) {
      OpenBatch& batch = *open_batches_[function.get_processed_batch() - finished_];
      if (!has_configs(batch)) break;
      function.process_batch(batch);
    }
    function.advance();
    input_batch = function.get_completed_batch();
    finished_batch = std::min(finished_batch, function.get_finished_batch());
  }
  while (finished_ < finished_batch) {
    BatchResult result{header_.partition, header_.generation, header_.recovery_epoch, ++finished_};
    OpenBatch& batch = *open_batches_.front();
    result.results.reserve(functions_.size());
    for (FunctionBatch& function : batch.functions) {
      result.results.push_back(std::move(function.result));
    }
    if (batch.protocol_version >= 8) report_large_result(batch, result);
    if (needs_payload_) {
      ByteWriter actions;
      batch.parsed.write_parser_actions(actions);
      result.parser_actions = actions.release();
    }
    result.shard_time = shard_time_ - batch.initial_shard_time;
    result.process_time =
        context_.transport.read_stopwatch() - batch.start_time - result.shard_time;
    retire_first_batch();
    handle_result_(std::move(result));
  }
  if (!open_batches_.empty()) shard_wait_start_ = context_.transport.read_stopwatch();
}

void SegmentPipeline::retire_first_batch() {
  std::unique_ptr<OpenBatch> batch = std::move(open_batches_.front());
  open_batches_.pop_front();
  batch->input = {};
  for (FunctionBatch& function : batch->functions) function.result = {};
  context_.free_batches.return_batch(std::move(batch));
}

}  // namespace chainkeeper
