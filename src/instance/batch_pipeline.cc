#include "instance/batch_pipeline.h"

#include <algorithm>
#include <set>

#include "runtime/event.h"

namespace chainkeeper {
namespace {

// After this long without a reply the instance looks for a new leader of the shard.
constexpr Duration kLocateDelay = 6ms;
// A new leader or a closed connection causes a resend at once; this covers the remaining losses.
constexpr Duration kResendTimeout = 200ms;
constexpr Duration kMaxResendInterval = 1600ms;

}  // namespace

BatchPipeline::BatchPipeline(InstanceContext& context, const LoadState& load,
                             ResultHandler handle_result)
    : context_(context),
      partition_(load.header.partition),
      generation_(load.header.generation),
      recovery_epoch_(load.header.recovery_epoch),
      function_index_(*context.loader.get_function_index()),
      executor_(
          *context.function_types[function_index_],
          {partition_, function_index_, context.layout.functions[function_index_].shard_count,
           context.layout.random_seed, context.layout.clock_mode == ClockMode::kLive},
          [&context](ConfigVersion needed) { return context.loader.find_factory(needed); },
          load.config_version,
          /*tracks_changes=*/true),
      handle_result_(std::move(handle_result)),
      finished_(load.header.checkpoint),
      completed_(finished_),
      shard_results_(context.layout.functions[function_index_].shard_count) {}

void BatchPipeline::process_batch(ProcessBatch& message) {
  std::unique_ptr<OpenBatch> new_batch = context_.free_batches.take_batch();
  OpenBatch& batch = *new_batch;
  if (context_.function_types[function_index_]->needs_payload) {
    batch.parsed.parse_records(message.input.get_view(), message.first_sequence, message.end_time);
  } else {
    batch.parsed.parse_descriptors(message.input.get_view(), message.first_sequence,
                                   message.end_time);
  }
  for (const ByteView actions : message.earlier_actions) batch.parsed.apply_actions({actions, {}});
  if (!has_configs(message, batch.parsed)) return;

  open_batches_.push_back(std::move(new_batch));
  batch.index = message.batch;
  batch.input = std::move(message.input);
  executor_.select_config(message.config_version);
  executor_.process_batch(batch.parsed, batch.output);
  context_.counters.processed_record_count +=
      batch.parsed.get_next_sequence() - message.first_sequence;
  add_requests(batch, Phase::kProcess);
  advance();
}

void BatchPipeline::follow_batch(const FollowBatch& message) {
  if (open_batches_.empty()) {
    get_tables().apply_delta(message.deltas[to_index(Phase::kProcess)], message.end_time);
  }
  if (completed_ == finished_) {
    get_tables().apply_delta(message.deltas[to_index(Phase::kComplete)], message.end_time);
    ++completed_;
  }
  if (!open_batches_.empty()) retire_first_batch();
  ++finished_;
  advance();
}

void BatchPipeline::handle_reply(ShardReply& reply) {
  const ShardRequestId id = reply.id;
  const ShardStatus status = reply.status;
  // A stale batch is committed, so the partition's leader sends its deltas.
  if (id.batch > finished_ && id.batch <= get_processed_batch()) {
    if (status == ShardStatus::kExecuted) accept_reply(reply);
    // The requests that follow a mismatch get kGap, and a resend would only repeat that.
    if (status == ShardStatus::kMismatch) ++epoch_;
    if (status == ShardStatus::kGap && id.epoch == epoch_) resend_requests();
  }
  if (id.is_probe && id.epoch == epoch_ && has_lost_request(id.shard.index)) resend_requests();
}

void BatchPipeline::accept_reply(ShardReply& reply) {
  OpenBatch& batch = *open_batches_[reply.id.batch - finished_ - 1];
  for (OpenBatch::Request& request : batch.requests) {
    if (request.phase != reply.id.phase || request.shard != reply.id.shard.index || request.reply)
      continue;
    request.reply = std::move(reply);
    --batch.unanswered_count;
    --unanswered_count_;
    // A reply for a later batch must not postpone the probe for a lost one.
    if (&batch == open_batches_.front().get()) progress_time_ = context_.now;
    return advance();
  }
}

void BatchPipeline::resend_requests() {
  ++epoch_;
  resend_time_ = context_.now;
  std::set<std::pair<Phase, std::uint16_t>> started_streams;
  for (const auto& batch : open_batches_) {
    for (OpenBatch::Request& request : batch->requests) {
      if (request.reply) continue;
      send_request(*batch, request, started_streams.emplace(request.phase, request.shard).second);
    }
  }
}

// A shard that is only slow must not get its whole backlog again, so a timeout repeats just the
// oldest request for each shard.
void BatchPipeline::send_probes() {
  ++epoch_;
  resend_time_ = context_.now;
  std::set<std::uint16_t> probed_shards;
  for (const auto& batch : open_batches_) {
    for (OpenBatch::Request& request : batch->requests) {
      if (request.reply || !probed_shards.insert(request.shard).second) continue;
      send_request(*batch, request, /*is_oldest=*/true, /*is_probe=*/true);
    }
  }
}

// Requires that `shard` has answered its probe. It answers in order, so no reply to an earlier
// request is still to come.
bool BatchPipeline::has_lost_request(std::uint16_t shard) const {
  return std::ranges::any_of(open_batches_, [&](const auto& batch) {
    return std::ranges::any_of(batch->requests, [&](const OpenBatch::Request& request) {
      return request.shard == shard && !request.reply && request.epoch != epoch_;
    });
  });
}

MonotonicTime BatchPipeline::poll() {
  if (unanswered_count_ == 0) return MonotonicTime::max();
  if (context_.now < progress_time_ + kLocateDelay) return progress_time_ + kLocateDelay;
  for (const OpenBatch::Request& request : open_batches_.front()->requests) {
    if (request.reply) continue;
    const GroupId shard = GroupId::for_shard(function_index_, request.shard);
    context_.locator->refresh(shard, context_.now);
    context_.locator->record_wait(shard, Channel::kStream, progress_time_, context_.now);
  }
  // The interval doubles without progress.
  const Duration interval =
      std::clamp(resend_time_ - progress_time_, kResendTimeout, kMaxResendInterval);
  if (context_.now - std::max(progress_time_, resend_time_) >= interval) send_probes();
  return context_.now + kLocateDelay / 2;
}

bool BatchPipeline::has_configs(const ProcessBatch& message, const ParsedBatch& parsed) const {
  const auto is_loaded = [&](ConfigVersion version) {
    return context_.loader.find_factory(version) != nullptr;
  };
  return is_loaded(message.config_version) &&
         std::ranges::all_of(parsed.get_records(), [&](const ParsedRecord& record) {
           return record.kind != RecordKind::kReload ||
                  is_loaded(get_reload_version(record.packet.bytes));
         });
}

void BatchPipeline::add_requests(OpenBatch& batch, Phase phase) {
  const std::vector<ShardOperations>& shards = batch.output.operations[to_index(phase)];
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (shards[shard].count == 0) continue;
    if (unanswered_count_ == 0) progress_time_ = context_.now;
    batch.requests.push_back({phase, static_cast<std::uint16_t>(shard)});
    send_request(batch, batch.requests.back(), /*is_oldest=*/unanswered_count_ == 0);
    ++batch.unanswered_count;
    ++unanswered_count_;
  }
}

void BatchPipeline::send_request(const OpenBatch& batch, OpenBatch::Request& request,
                                 bool is_oldest, bool is_probe) {
  request.epoch = epoch_;
  const GroupId shard = GroupId::for_shard(function_index_, request.shard);
  const NodeId& leader = context_.locator->get_location(shard).leader;
  if (leader.is_empty()) return context_.locator->refresh(shard, context_.now);
  const ShardOperations& operations =
      batch.output.operations[to_index(request.phase)][request.shard];
  context_.shard_requests.send_request(
      leader,
      ShardRequest{{shard, partition_, generation_, recovery_epoch_, request.phase, batch.index,
                    epoch_, is_probe},
                   operations.first_index,
                   checkpoint_,
                   is_oldest,
                   operations.bytes.get_view()},
      context_.now);
}

void BatchPipeline::advance() {
  while (completed_ < get_processed_batch() &&
         open_batches_[completed_ - finished_]->unanswered_count == 0) {
    complete_batch(*open_batches_[completed_ - finished_]);
  }
  while (finished_ < completed_ && open_batches_.front()->unanswered_count == 0) {
    SharedBytes result = encode_result(*open_batches_.front());
    retire_first_batch();
    handle_result_(++finished_, std::move(result));
  }
}

void BatchPipeline::complete_batch(OpenBatch& batch) {
  std::ranges::fill(shard_results_, ByteView{});
  for (const OpenBatch::Request& request : batch.requests) {
    shard_results_[request.shard] = request.reply->results.get_view();
  }
  executor_.complete_batch(batch.parsed, shard_results_, batch.output);
  ++completed_;
  add_requests(batch, Phase::kComplete);
}

SharedBytes BatchPipeline::encode_result(OpenBatch& batch) const {
  FunctionOutput& output = batch.output;
  for (const OpenBatch::Request& request : batch.requests) {
    encode(output.events,
           LoggedEvent{SharedOrder{function_index_, request.phase, request.shard,
                                   output.operations[to_index(request.phase)][request.shard].count,
                                   request.reply->first_position, request.reply->time,
                                   batch.parsed.get_next_sequence(), batch.parsed.get_end_time()}});
  }
  const FunctionResult result{get_action_bytes(output.actions),
                              output.emitted_bytes.get_view(),
                              output.events.get_view(),
                              {output.deltas[0].get_view(), output.deltas[1].get_view()}};
  return encode_to_bytes(result, 32 + result.actions.size() + result.emitted_bytes.size() +
                                     result.events.size() + result.deltas[0].size() +
                                     result.deltas[1].size());
}

void BatchPipeline::retire_first_batch() {
  std::unique_ptr<OpenBatch> batch = std::move(open_batches_.front());
  open_batches_.pop_front();
  unanswered_count_ -= std::exchange(batch->unanswered_count, 0);
  batch->input = {};
  batch->requests.clear();
  batch->output.functions.clear();
  context_.free_batches.return_batch(std::move(batch));
}

}  // namespace chainkeeper
