#include "store/dispatch/dispatcher.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "runtime/outcome.h"

namespace chainkeeper {
namespace {

// Bounds the work of one loop iteration when a backlog is released.
constexpr std::size_t kMaxBatchesPerPoll = 32;

}  // namespace

Dispatcher::Dispatcher(LeaderContext& context)
    : context_(context), proposed_batch_(context.state.get_checkpoint().batch) {
  for (std::size_t function = 0; function < context.store.layout.functions.size(); ++function) {
    stages_.emplace_back(context, function);
  }
}

void Dispatcher::handle_position(const NodeId& from, const InstancePosition& position) {
  if (position.term != context_.term) return;
  for (StageRouter& stage : stages_) stage.handle_position(from, position);
}

void Dispatcher::handle_result(const NodeId& from, BatchResult& result) {
  if (result.recovery_epoch != context_.state.get_recovery_epoch()) return;
  const auto stage = std::ranges::find_if(
      stages_, [&](const StageRouter& router) { return router.has_link(from); });
  if (stage == stages_.end() || result.batch > context_.state.get_stamped().batch) return;
  stage->handle_result(from, result.batch);
  const std::size_t function_index = stage - stages_.begin();
  // An instance can also answer what an earlier leader sent; it is asked again in its turn.
  if (result.batch != stage->get_accepted_batch() + 1 ||
      result.batch > get_input_batch(function_index)) {
    return;
  }
  const auto decoded = decode_from_bytes<FunctionResult>(result.result);
  validate_actions(decoded.get_action_list(),
                   context_.state.get_pending_batch(result.batch).stamp.record_count);
  for (const ByteView delta : decoded.deltas)
    context_.state.get_tables(function_index).validate_delta(delta);
  std::vector<SharedBytes>& results = get_in_flight_batch(result.batch).commit.results;
  std::size_t byte_count = result.result.size();
  for (const SharedBytes& earlier : results) byte_count += earlier.size();
  if (byte_count > kMaxBatchResultBytes) [[unlikely]] {
    return handle_halt(
        {.reason = fmt::format("the results of batch {} have {} bytes, the limit is {}",
                               result.batch, byte_count, kMaxBatchResultBytes)});
  }
  results.push_back(std::move(result.result));
  stage->accept_result();
}

void Dispatcher::handle_halt(const HaltPartition& halt) {
  if (!halt_reason_.empty()) return;
  halt_reason_ = "halted: " + halt.reason;
  spdlog::error("partition {} is {}", context_.partition, halt_reason_);
  context_.store.reports.note_change();
}

void Dispatcher::handle_disconnect(const NodeId& peer) {
  for (StageRouter& stage : stages_) stage.handle_disconnect(peer);
}

MonotonicTime Dispatcher::poll() {
  while (!in_flight_batches_.empty() &&
         in_flight_batches_.front().commit.batch <= context_.state.get_checkpoint().batch) {
    in_flight_batches_.pop_front();
  }
  MonotonicTime deadline = MonotonicTime::max();
  for (StageRouter& stage : stages_) deadline = std::min(deadline, stage.poll());
  if (!halt_reason_.empty()) return deadline;
  bool has_more_work = false;
  for (std::size_t function = 0; function < stages_.size(); ++function) {
    has_more_work |= dispatch_batches(function);
  }
  has_more_work |= propose_commits();
  return has_more_work ? context_.store.now : deadline;
}

void Dispatcher::fill_report(PartitionReport& report) const {
  for (const StageRouter& stage : stages_)
    stage.fill_report(report.stages.emplace_back(), report.alarm);
  if (!halt_reason_.empty()) report.alarm = halt_reason_;
}

// A batch is in the state only once its stamp entry is committed, so none is dispatched earlier.
BatchIndex Dispatcher::get_input_batch(std::size_t function_index) const {
  return function_index == 0 ? context_.state.get_stamped().batch
                             : stages_[function_index - 1].get_accepted_batch();
}

// Batches are first needed in order.
Dispatcher::InFlightBatch& Dispatcher::get_in_flight_batch(BatchIndex batch) {
  if (!in_flight_batches_.empty() && batch <= in_flight_batches_.back().commit.batch) {
    return in_flight_batches_[batch - in_flight_batches_.front().commit.batch];
  }
  const StampedBatch& stamped = context_.state.get_pending_batch(batch);
  CHECK_INVARIANT(!stamped.stamp.has_lost_records(), "batch {} has no records", batch);
  auto known = context_.descriptions.extract(batch);
  BatchDescription description =
      known ? std::move(known.mapped())
            : describe_batch(stamped.stamp.records.get_view(), context_.store);
  InFlightBatch& in_flight = in_flight_batches_.emplace_back();
  in_flight.descriptors = std::move(description.descriptors);
  in_flight.commit = {.batch = batch, .parser_actions = std::move(description.parser_actions)};
  in_flight.commit.results.reserve(stages_.size());
  return in_flight;
}

bool Dispatcher::dispatch_batches(std::size_t function_index) {
  StageRouter& stage = stages_[function_index];
  const BatchIndex input_batch = get_input_batch(function_index);
  for (std::size_t count = 0; count < kMaxBatchesPerPoll; ++count) {
    const std::optional<BatchIndex> batch = stage.get_next_batch();
    if (!batch || *batch > input_batch) return false;
    const StampedBatch& stamped = context_.state.get_pending_batch(*batch);
    const InFlightBatch& in_flight = get_in_flight_batch(*batch);
    message_.batch = *batch;
    message_.first_sequence = stamped.start.next_sequence;
    message_.end_time = stamped.stamp.end_time;
    message_.config_version = stamped.start.config_version;
    message_.input = context_.store.function_types[function_index]->needs_payload
                         ? stamped.stamp.records
                         : in_flight.descriptors;
    message_.earlier_actions.clear();
    for (const SharedBytes& result : std::span(in_flight.commit.results).first(function_index)) {
      message_.earlier_actions.push_back(decode_from_bytes<FunctionResult>(result).actions);
    }
    stage.dispatch(message_, stamped.stamp.sequence_count);
    message_.input = {};
  }
  return true;
}

bool Dispatcher::propose_commits() {
  if (context_.store.now < context_.store.withhold_commits_until) return false;
  for (std::size_t count = 0; count < kMaxBatchesPerPoll; ++count) {
    if (proposed_batch_ == stages_.back().get_accepted_batch()) return false;
    CommitEntry& commit = get_in_flight_batch(++proposed_batch_).commit;
    commit.followed_batch = proposed_batch_ - 1;
    for (const StageRouter& stage : stages_) {
      commit.followed_batch = std::min(commit.followed_batch, stage.get_followed_batch());
    }
    std::size_t byte_count = 128 + commit.parser_actions.size();
    for (const SharedBytes& result : commit.results) byte_count += result.size();
    context_.propose(commit, byte_count);
  }
  return true;
}

}  // namespace chainkeeper
