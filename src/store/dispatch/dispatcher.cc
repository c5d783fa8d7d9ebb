#include "store/dispatch/dispatcher.h"

#include <algorithm>
#include <numeric>

#include <spdlog/spdlog.h>

#include "runtime/outcome.h"
#include "store/dispatch/batch_splitter.h"

namespace chainkeeper {
namespace {

// Bounds the work of one loop iteration when a backlog is released.
constexpr std::size_t kMaxBatchesPerPoll = 32;
// The results of all pieces of a batch together could overflow the queues of the connections.
constexpr BatchIndex kMaxUncommittedPieceCount = 4;
constexpr std::size_t kMaxSampledDeadlineCount = 32;

}  // namespace

Dispatcher::Dispatcher(LeaderContext& context)
    : context_(context), proposed_batch_(context.state.get_checkpoint().batch) {
  for (std::size_t segment = 0; segment < context.state.get_chain().segments.size(); ++segment) {
    routers_.emplace_back(context, segment);
  }
}

void Dispatcher::handle_position(const NodeId& from, const InstancePosition& position) {
  if (position.term != context_.term) return;
  for (SegmentRouter& router : routers_) router.handle_position(from, position);
}

void Dispatcher::handle_result(const NodeId& from, BatchResult& result) {
  if (result.recovery_epoch != context_.state.get_recovery_epoch()) return;
  const auto router = std::ranges::find_if(
      routers_, [&](const SegmentRouter& other) { return other.has_link(from); });
  if (router == routers_.end() || result.batch > context_.state.get_stamped().batch) return;
  router->handle_result(from, result);
  const std::size_t segment_index = router - routers_.begin();
  // An instance can also answer what an earlier leader sent; it is asked again in its turn.
  if (result.batch != router->get_accepted_batch() + 1 ||
      result.batch > get_input_batch(segment_index)) {
    return;
  }
  if (!check_result_size(segment_index, result)) [[unlikely]]
    return;
  validate_result(context_.state.get_chain().segments[segment_index], result);
  get_in_flight_batch(result.batch).timer_byte_count += result.timer_byte_count.value;
  CommitEntry& commit = get_in_flight_batch(result.batch).commit;
  std::ranges::move(result.results, std::back_inserter(commit.results));
  if (!needs_descriptors_) commit.parser_actions = std::move(result.parser_actions);
  router->accept_result();
  context_.timer.end_step(result.batch, BatchStep::kDispatch);
  context_.timer.add_instance_delay(result.batch, BatchStep::kProcess, result.process_time);
  context_.timer.add_instance_delay(result.batch, BatchStep::kShards, result.shard_time);
}

bool Dispatcher::check_result_size(std::size_t segment_index, const BatchResult& result) {
  const InFlightBatch& in_flight = get_in_flight_batch(result.batch);
  const std::vector<std::uint64_t>& omitted_counts = result.omitted_byte_counts.value;
  const std::uint64_t byte_count = count_result_bytes(in_flight.commit.results) +
                                   count_result_bytes(result.results) +
                                   std::reduce(omitted_counts.begin(), omitted_counts.end());
  const std::uint64_t max_byte_count = context_.store.options.max_unsplit_result_byte_count;
  if (byte_count <= max_byte_count) [[likely]]
    return true;
  if (split_ && split_->batch <= result.batch) return false;
  const StampedBatch& batch = context_.state.get_pending_batch(result.batch);
  std::vector<BatchPiece> pieces =
      split_batch(batch,
                  {static_cast<std::uint8_t>(segment_index + 1),
                   std::max(byte_count, in_flight.timer_byte_count + result.timer_byte_count.value),
                   max_byte_count},
                  context_.state.sample_exact_timers(batch.start.time)
                      .list_deadlines(batch.stamp.end_time, kMaxSampledDeadlineCount));
  if (!pieces.empty()) {
    split_ = {result.batch, std::move(pieces)};
    return false;
  }
  if (byte_count <= kMaxBatchResultBytes) return true;
  const Chain& chain = context_.state.get_chain();
  const std::size_t largest_index =
      chain.segments[segment_index].first_function +
      (std::ranges::max_element(omitted_counts) - omitted_counts.begin());
  halt_partition(fmt::format("{} has a result of {} bytes for batch {}, the limit is {}",
                             omitted_counts.empty() || largest_index >= chain.functions.size()
                                 ? "the chain"
                                 : "function " + chain.functions[largest_index].name,
                             byte_count, result.batch, kMaxBatchResultBytes));
  return false;
}

const SplitEntry* Dispatcher::find_due_split() const {
  return split_ && split_->batch == context_.state.get_checkpoint().batch + 1 &&
                 !context_.is_changing_build()
             ? &*split_
             : nullptr;
}

void Dispatcher::validate_result(const SegmentConfig& segment, const BatchResult& result) const {
  if (result.results.size() != segment.get_function_count()) {
    throw DecodeError(fmt::format("batch {} has {} results, expected {}", result.batch,
                                  result.results.size(), segment.get_function_count()));
  }
  const std::size_t record_count =
      context_.state.get_pending_batch(result.batch).stamp.record_count;
  validate_actions({result.parser_actions.get_view(), {}}, record_count);
  std::size_t function_index = segment.first_function;
  for (const SharedBytes& bytes : result.results) {
    const auto decoded = decode_from_bytes<FunctionResult>(bytes);
    validate_actions(decoded.get_action_list(), record_count);
    const ReplicatedTables& tables = context_.state.get_tables(function_index++);
    for (const ByteView delta : decoded.deltas) tables.validate_delta(delta);
  }
}

void Dispatcher::halt_partition(std::string_view reason) {
  if (!halt_reason_.empty()) return;
  halt_reason_ = fmt::format("halted: {}", reason);
  spdlog::error("partition {} is {}", context_.partition, halt_reason_);
  context_.store.reports.record_change();
}

void Dispatcher::handle_disconnect(const NodeId& peer) {
  for (SegmentRouter& router : routers_) router.handle_disconnect(peer);
}

void Dispatcher::handle_hang(const NodeId& instance, const HangNotice& notice) {
  for (SegmentRouter& router : routers_) router.handle_hang(instance, notice);
}

MonotonicTime Dispatcher::poll() {
  while (!in_flight_batches_.empty() &&
         in_flight_batches_.front().commit.batch <= context_.state.get_checkpoint().batch) {
    in_flight_batches_.pop_front();
  }
  MonotonicTime deadline = MonotonicTime::max();
  for (SegmentRouter& router : routers_) deadline = std::min(deadline, router.poll());
  if (!halt_reason_.empty() || context_.is_changing_build()) return deadline;
  bool has_more_work = false;
  for (std::size_t segment = 0; segment < routers_.size(); ++segment) {
    has_more_work |= dispatch_batches(segment);
  }
  deadline = std::min(deadline, propose_commits());
  return has_more_work ? context_.store.now : deadline;
}

std::optional<AlarmEntry> Dispatcher::find_alarm() const {
  const BatchIndex batch = context_.state.get_checkpoint().batch + 1;
  if (!halt_reason_.empty()) return AlarmEntry{batch, halt_reason_, /*is_halt=*/true};
  for (const SegmentRouter& router : routers_) {
    if (!router.get_crashes().has_alarm()) continue;
    return AlarmEntry{batch, "suspended: " + router.get_crashes().describe_crashes()};
  }
  return std::nullopt;
}

InstanceAssignment Dispatcher::list_eligible_instances() const {
  InstanceAssignment instances;
  for (const SegmentRouter& router : routers_)
    instances.push_back(router.list_eligible_instances());
  return instances;
}

void Dispatcher::fill_report(PartitionReport& report) const {
  for (const SegmentRouter& router : routers_) router.fill_report(report.segments.emplace_back());
}

// A batch is in the state only once its stamp entry is committed, so none is dispatched earlier.
BatchIndex Dispatcher::get_input_batch(std::size_t segment_index) const {
  return segment_index == 0 ? context_.state.get_last_batch_of_chain()
                            : routers_[segment_index - 1].get_accepted_batch();
}

// Batches are first needed in order.
Dispatcher::InFlightBatch& Dispatcher::get_in_flight_batch(BatchIndex batch) {
  if (!in_flight_batches_.empty() && batch <= in_flight_batches_.back().commit.batch) {
    return in_flight_batches_[batch - in_flight_batches_.front().commit.batch];
  }
  const StampedBatch& stamped = context_.state.get_pending_batch(batch);
  CHECK_INVARIANT(!stamped.stamp.has_lost_records(), "batch {} has no records", batch);
  context_.timer.end_step(batch, BatchStep::kStamp);
  InFlightBatch& in_flight = in_flight_batches_.emplace_back();
  in_flight.commit.batch = batch;
  in_flight.commit.results.reserve(context_.state.get_chain().functions.size());
  auto known = context_.descriptions.extract(batch);
  if (!needs_descriptors_) return in_flight;
  BatchDescription description =
      known ? std::move(known.mapped())
            : describe_batch(stamped.stamp.records.get_view(), context_.store);
  in_flight.descriptors = std::move(description.descriptors);
  in_flight.commit.parser_actions = std::move(description.parser_actions);
  return in_flight;
}

// A step is an empty batch for the segments that it does not divide.
void Dispatcher::describe_piece(const StampedBatch& batch, std::size_t segment_index) {
  const PieceRole role = batch.piece.value.value_or(PieceRole{});
  message_.is_renumbered = batch.is_renumbered;
  message_.timer_step.value = segment_index < role.stepped_segment_count ? role.step : std::nullopt;
  if (message_.timer_step.value) message_.end_time += Duration{1};
}

bool Dispatcher::dispatch_batches(std::size_t segment_index) {
  SegmentRouter& router = routers_[segment_index];
  const SegmentConfig& segment = context_.state.get_chain().segments[segment_index];
  const BatchIndex input_batch = get_input_batch(segment_index);
  for (std::size_t count = 0; count < kMaxBatchesPerPoll; ++count) {
    const std::optional<BatchIndex> batch = router.get_next_batch();
    if (!batch || *batch > input_batch) return false;
    const StampedBatch& stamped = context_.state.get_pending_batch(*batch);
    if (stamped.piece.value &&
        *batch > context_.state.get_checkpoint().batch + kMaxUncommittedPieceCount) {
      return false;
    }
    const InFlightBatch& in_flight = get_in_flight_batch(*batch);
    message_.batch = *batch;
    message_.first_sequence = stamped.start.next_sequence;
    message_.end_time = stamped.stamp.end_time;
    describe_piece(stamped, segment_index);
    message_.config_version = stamped.start.config_version;
    message_.input = context_.state.get_chain().needs_payload(segment) ? stamped.stamp.records
                                                                       : in_flight.descriptors;
    message_.earlier_actions.clear();
    for (const SharedBytes& result :
         std::span(in_flight.commit.results).first(segment.first_function)) {
      message_.earlier_actions.push_back(decode_from_bytes<FunctionResult>(result).actions);
    }
#ifdef CHAINKEEPER_NEXT_RELEASE
    message_.input_byte_count.value = stamped.protocol_version >= 9 ? message_.input.size() : 0;
#endif
    router.dispatch(message_, stamped.stamp.sequence_count);
    message_.input = {};
  }
  return true;
}

MonotonicTime Dispatcher::propose_commits() {
  const StoreContext& store = context_.store;
  if (store.now < store.withhold_commits_until) return MonotonicTime::max();
  for (std::size_t count = 0; count < kMaxBatchesPerPoll; ++count) {
    if (proposed_batch_ == routers_.back().get_accepted_batch()) return MonotonicTime::max();
    const Duration delay =
        context_.steady_lead.get_commit_delay(proposed_batch_ + 1, store.host_now);
    if (delay > 0s) return store.now + delay;
    CommitEntry& commit = get_in_flight_batch(++proposed_batch_).commit;
    commit.followed_batch = proposed_batch_ - 1;
    for (const SegmentRouter& router : routers_) {
      commit.followed_batch = std::min(commit.followed_batch, router.get_followed_batch());
    }
    std::size_t byte_count = 128 + commit.parser_actions.size();
    for (const SharedBytes& result : commit.results) byte_count += result.size();
    context_.propose(commit, byte_count);
#ifdef CHAINKEEPER_NEXT_RELEASE
    const StampedBatch& stamped = context_.state.get_pending_batch(proposed_batch_);
    if (stamped.protocol_version < 9) continue;
    context_.propose(InputSizeEntry{AddedField<9, std::uint64_t>(stamped.stamp.record_byte_count)});
#endif
  }
  return store.now;
}

}  // namespace chainkeeper
