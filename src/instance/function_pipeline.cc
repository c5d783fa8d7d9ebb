#include "instance/function_pipeline.h"

#include <algorithm>
#include <set>

#include "runtime/event.h"
#include "runtime/reentry.h"

namespace chainkeeper {
namespace {

// After this long without a reply the instance looks for a new leader of the shard, in case that
// leader's announcement is lost. The delay grows with the number of clients.
constexpr Duration kMinLocateDelay = 6ms;
constexpr Duration kMaxLocateDelay = 400ms;
// A new leader or a closed connection causes a resend at once; this covers the remaining losses.
constexpr Duration kResendTimeout = 200ms;
constexpr Duration kMaxResendInterval = 1600ms;

}  // namespace

FunctionPipeline::FunctionPipeline(InstanceContext& context, const LeaderHeader& start,
                                   ConfigVersion version, FunctionConfig function)
    : context_(context),
      partition_(start.partition),
      generation_(start.generation),
      recovery_epoch_(start.recovery_epoch),
      function_(std::move(function)),
      executor_(
          get_function_type(context.registry, function_.type),
          {partition_, function_.id, function_.shard_count, context.layout.random_seed,
           context.layout.clock_mode == ClockMode::kLive,
           [&context] { context.busy_responder.answer_heartbeats(); }},
          [this](ConfigVersion needed) {
            return context_.loader.find_factory(needed, function_.name);
          },
          version,
          /*tracks_changes=*/true),
      finished_(start.checkpoint),
      completed_(finished_),
      shard_results_(function_.shard_count) {}

void FunctionPipeline::process_batch(OpenBatch& batch) {
  CHECK_INVARIANT(batch.index == get_processed_batch() + 1, "batch {} does not follow batch {}",
                  batch.index, get_processed_batch());
  open_batches_.push_back(&batch);
  executor_.select_config(batch.config_version);
  context_.hangs.begin_batch(partition_, batch.index);
  executor_.process_batch(batch.parsed, get_part(batch).output);
  context_.hangs.end_batch();
  // Only a gateway needs them, and it has a live clock.
  if (batch.enters_chain && &get_part(batch) == &batch.functions.front() &&
      context_.layout.clock_mode == ClockMode::kLive) {
    add_reentry_actions(
        batch.parsed, batch.config_version,
        [&](ConfigVersion version) -> const AddressPlan& {
          return context_.loader.get_plan(version);
        },
        get_part(batch).output.actions);
  }
  add_requests(batch, Phase::kProcess);
}

void FunctionPipeline::follow_batch(BatchIndex batch, const PhaseDeltas& deltas, Time end_time) {
  if (batch <= finished_) return;
  if (open_batches_.empty()) get_tables().apply_delta(deltas[to_index(Phase::kProcess)], end_time);
  if (completed_ == finished_) {
    get_tables().apply_delta(deltas[to_index(Phase::kComplete)], end_time);
    ++completed_;
  }
  if (!open_batches_.empty()) retire_first_batch();
  ++finished_;
}

void FunctionPipeline::handle_reply(ShardReply& reply) {
  const ShardRequestId id = reply.id;
  const ShardStatus status = reply.status;
  if (id.batch > finished_ && id.batch <= get_processed_batch()) {
    if (status == ShardStatus::kExecuted) accept_reply(reply);
    if (status == ShardStatus::kStale) stale_batch_ = std::max(stale_batch_, id.batch);
    // The requests that follow a mismatch get kGap, and a resend would only repeat that.
    if (status == ShardStatus::kMismatch) ++attempt_;
    if (status == ShardStatus::kGap && id.attempt == attempt_) resend_requests();
  }
  if (id.is_probe && id.attempt == attempt_ && has_lost_request(id.shard.index)) resend_requests();
}

void FunctionPipeline::accept_reply(ShardReply& reply) {
  OpenBatch& batch = *open_batches_[reply.id.batch - finished_ - 1];
  for (FunctionBatch::Request& request : get_part(batch).requests) {
    if (request.phase != reply.id.phase || request.shard != reply.id.shard.index || request.reply)
      continue;
    // The reply to an earlier attempt says that the last one is still in the backlog.
    context_.shard_backlogs.record_reply(
        reply.id.shard, reply.id.attempt == request.attempt ? request.send_time : progress_time_,
        context_.now);
    request.reply = std::move(reply);
    --get_part(batch).unanswered_count;
    --unanswered_count_;
    // A reply for a later batch must not postpone the probe for a lost one.
    if (&batch == open_batches_.front()) progress_time_ = context_.now;
    return;
  }
}

void FunctionPipeline::resend_requests() {
  ++attempt_;
  resend_time_ = context_.now;
  std::set<std::pair<Phase, std::uint16_t>> started_streams;
  for (OpenBatch* batch : open_batches_) {
    for (FunctionBatch::Request& request : get_part(*batch).requests) {
      if (request.reply) continue;
      send_request(*batch, request, started_streams.emplace(request.phase, request.shard).second);
    }
  }
}

// A shard that is only slow must not get its whole backlog again, so a timeout repeats just the
// oldest request for each shard.
void FunctionPipeline::send_probes() {
  ++attempt_;
  resend_time_ = context_.now;
  std::set<std::uint16_t> probed_shards;
  for (OpenBatch* batch : open_batches_) {
    for (FunctionBatch::Request& request : get_part(*batch).requests) {
      if (request.reply || !probed_shards.insert(request.shard).second) continue;
      send_request(*batch, request, /*is_oldest=*/true, /*is_probe=*/true);
    }
  }
}

// Requires that `shard` has answered its probe. It answers in order, so no reply to an earlier
// request is still to come.
bool FunctionPipeline::has_lost_request(std::uint16_t shard) const {
  return std::ranges::any_of(open_batches_, [&](OpenBatch* batch) {
    return std::ranges::any_of(
        get_part(*batch).requests, [&](const FunctionBatch::Request& request) {
          return request.shard == shard && !request.reply && request.attempt != attempt_;
        });
  });
}

MonotonicTime FunctionPipeline::poll() {
  if (unanswered_count_ == 0) return MonotonicTime::max();
  // A stale batch is committed, so it waits for the deltas of the partition's leader, not a shard.
  if (finished_ < stale_batch_) {
    progress_time_ = context_.now;
    return MonotonicTime::max();
  }
  const Duration locate_delay =
      std::clamp(context_.locator->get_min_interval(), kMinLocateDelay, kMaxLocateDelay);
  const Duration min_delay = std::min(locate_delay, ShardProber::kProbeInterval);
  if (context_.now < progress_time_ + min_delay) return progress_time_ + min_delay;
  OpenBatch* batch = find_waiting_batch();
  if (batch == nullptr) return MonotonicTime::max();
  if (const MonotonicTime end_time = get_queued_end_time(*batch); context_.now < end_time)
    return end_time;
  bool has_new_route = false;
  for (const FunctionBatch::Request& request : get_part(*batch).requests) {
    if (request.reply) continue;
    record_wait(request.shard, locate_delay);
    has_new_route |= request.destination != get_prober(request.shard).get_destination();
  }
  // The interval doubles without progress.
  const Duration interval = std::clamp(resend_time_ - progress_time_,
                                       std::max(kResendTimeout, locate_delay), kMaxResendInterval);
  if (has_new_route || context_.now - std::max(progress_time_, resend_time_) >= interval)
    send_probes();
  return context_.now + min_delay / 2;
}

OpenBatch* FunctionPipeline::find_waiting_batch() const {
  for (OpenBatch* batch : open_batches_) {
    for (const FunctionBatch::Request& request : get_part(*batch).requests) {
      if (!request.reply) return batch;
    }
  }
  return nullptr;
}

// Returns the time until which every unanswered request of `batch` counts as queued.
MonotonicTime FunctionPipeline::get_queued_end_time(OpenBatch& batch) const {
  MonotonicTime end_time = MonotonicTime::max();
  for (const FunctionBatch::Request& request : get_part(batch).requests) {
    if (request.reply) continue;
    end_time =
        std::min(end_time, context_.shard_backlogs.get_queued_end_time(
                               GroupId::for_shard(function_.id, request.shard), request.send_time));
  }
  return end_time;
}

void FunctionPipeline::record_wait(std::uint16_t shard, Duration locate_delay) {
  const GroupId group = GroupId::for_shard(function_.id, shard);
  const Duration wait = context_.now - progress_time_;
  if (wait >= ShardProber::kProbeInterval)
    get_prober(shard).request_probe(context_.now - ShardProber::kProbeInterval);
  if (wait < locate_delay) return;
  context_.locator->record_wait(group, Channel::kStream, progress_time_, context_.now);
  context_.locator->refresh(group, context_.now);
}

ShardProber& FunctionPipeline::get_prober(std::uint16_t shard) const {
  return context_.shard_links->get_prober(GroupId::for_shard(function_.id, shard));
}

void FunctionPipeline::add_requests(OpenBatch& batch, Phase phase) {
  const std::vector<ShardOperations>& shards = get_part(batch).output.operations[to_index(phase)];
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (shards[shard].count == 0) continue;
    if (unanswered_count_ == 0) progress_time_ = context_.now;
    get_part(batch).requests.push_back({phase, static_cast<std::uint16_t>(shard)});
    send_request(batch, get_part(batch).requests.back(), /*is_oldest=*/unanswered_count_ == 0);
    ++get_part(batch).unanswered_count;
    ++unanswered_count_;
  }
}

void FunctionPipeline::send_request(OpenBatch& batch, FunctionBatch::Request& request,
                                    bool is_oldest, bool is_probe) {
  request.attempt = attempt_;
  request.send_time = context_.now;
  const GroupId group = GroupId::for_shard(function_.id, request.shard);
  const ShardProber& prober = get_prober(request.shard);
  request.destination = prober.get_destination();
  if (request.destination.is_empty()) return context_.locator->refresh(group, context_.now);
  const std::optional<NodeId> relayed_client =
      prober.get_relay() ? std::optional(context_.transport.get_id()) : std::nullopt;
  const ShardOperations& operations =
      get_part(batch).output.operations[to_index(request.phase)][request.shard];
  context_.shard_requests.send_request(
      request.destination,
      {.id = {group, partition_, generation_, recovery_epoch_, request.phase, batch.index, attempt_,
              is_probe, relayed_client},
       .first_index = operations.first_index,
       .checkpoint = checkpoint_,
       .is_oldest = is_oldest,
       .operations = operations.bytes.get_view(),
       .is_renumbered = AddedField<8, bool>(batch.is_renumbered)},
      context_.now);
}

void FunctionPipeline::advance() {
  while (completed_ < get_processed_batch() &&
         get_part(*open_batches_[completed_ - finished_]).unanswered_count == 0) {
    complete_batch(*open_batches_[completed_ - finished_]);
  }
  while (finished_ < completed_ && get_part(*open_batches_.front()).unanswered_count == 0) {
    OpenBatch& batch = *open_batches_.front();
    get_part(batch).result = encode_result(batch);
    retire_first_batch();
    ++finished_;
  }
}

void FunctionPipeline::complete_batch(OpenBatch& batch) {
  std::ranges::fill(shard_results_, ByteView{});
  for (const FunctionBatch::Request& request : get_part(batch).requests) {
    shard_results_[request.shard] = request.reply->results.get_view();
  }
  context_.hangs.begin_batch(partition_, batch.index);
  executor_.complete_batch(batch.parsed, shard_results_, get_part(batch).output);
  context_.hangs.end_batch();
  if (part_index_ + 1 < batch.functions.size()) {
    batch.parsed.apply_actions(get_part(batch).output.get_action_list());
  }
  ++completed_;
  add_requests(batch, Phase::kComplete);
}

SharedBytes FunctionPipeline::encode_result(OpenBatch& batch) const {
  FunctionOutput& output = get_part(batch).output;
  for (const FunctionBatch::Request& request : get_part(batch).requests) {
    encode(output.events,
           LoggedEvent{SharedOrder{function_.id, request.phase, request.shard,
                                   output.operations[to_index(request.phase)][request.shard].count,
                                   request.reply->first_position, request.reply->time,
                                   batch.parsed.get_next_sequence(), batch.parsed.get_end_time(),
                                   request.reply->clock_step}});
    if (request.reply->errors.count == 0) continue;
    encode(output.events,
           LoggedEvent{StoreEvent{format_shard_errors(
               request.reply->errors, function_.id, request.shard, batch.parsed.get_end_time(),
               partition_, batch.parsed.get_next_sequence())}});
  }
  FunctionResult result{
      get_action_bytes(output.actions), output.emitted_bytes.get_view(),
      output.events.get_view(),         {output.deltas[0].get_view(), output.deltas[1].get_view()},
      durable_tables_.get_view(),       output.deferred_deadline,
      output.deferred_table_mask};
  if (executor_.get_type().names_dependent_hosts && batch.protocol_version >= 8)
    result.dependent_hosts.value = output.dependent_hosts;
  return encode_to_bytes(result, 64 + result.actions.size() + result.emitted_bytes.size() +
                                     result.events.size() + result.deltas[0].size() +
                                     result.deltas[1].size() + durable_tables_.size());
}

void FunctionPipeline::retire_first_batch() {
  FunctionBatch& part = get_part(*open_batches_.front());
  open_batches_.pop_front();
  unanswered_count_ -= std::exchange(part.unanswered_count, 0);
  part.requests.clear();
  part.output.functions.clear();
}

}  // namespace chainkeeper
