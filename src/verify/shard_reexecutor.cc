#include "verify/shard_reexecutor.h"

namespace chainkeeper {
namespace {

std::uint64_t get_end_position(const SharedOrder& order) {
  return order.first_position + order.operation_count;
}

ByteView take_operations(OperationRequest& request, std::uint32_t operation_count) {
  ByteView taken = request.operations;
  if (operation_count < request.operation_count) {
    ByteReader reader(taken);
    for (std::uint32_t index = 0; index < operation_count; ++index) read_operation(reader);
    taken = taken.first(taken.size() - reader.get_remaining().size());
  }
  request.operations = request.operations.subspan(taken.size());
  request.operation_count -= operation_count;
  return taken;
}

}  // namespace

ShardReexecutor::ShardReexecutor(ReexecutionContext& context, const GroupId& group,
                                 ShardOrder order)
    : context_(context),
      group_(group),

      order_(std::move(order)),
      executor_(context.get_type(group.function_id)),
      queues_(context.layout.partition_count) {
  if (context.history.has_live_clock) executor_.get_tables().enable_deferred_expiry();
  if (!context.removed_functions.contains(group.function_id)) {
    final_snapshot_ = &context.get_final_snapshot(group);
    final_summary_ = read_summary<ShardSummary>(*final_snapshot_);
  }
  if (const Snapshot* initial = context.find_initial_snapshot(group)) {
    const auto summary = read_summary<ShardSummary>(*initial);
    load_pages(*initial, group.function_id, executor_.get_tables());
    executor_.advance_time(summary.time);
    position_ = summary.operation_count;
  }
  check_order();
  compare_state_if_due();
}

void ShardReexecutor::submit_request(std::uint32_t partition, Phase phase,
                                     const OperationRequest& request) {
  const std::lock_guard lock(mutex_);
  queues_[partition][to_index(phase)].push_back(request);
  ++queued_request_count_;
  run_in_group(context_.layout, group_, [&] { execute_available_operations(); });
}

void ShardReexecutor::check_end() const {
  if (const ShardOrder::Cursor* entry = find_awaited_entry()) {
    throw Violation(fmt::format(
        "position {}: the order has an operation from the {} phase of partition {} (in a batch "
        "before sequence {}) that re-execution does not issue at this point",
        position_, get_phase_name(entry->get_entry().phase), entry->partition,
        entry->get_entry().batch_next_sequence));
  }
  for (std::size_t partition = 0; partition < queues_.size(); ++partition) {
    for (const Phase phase : kPhases) {
      const RequestQueue& queue = queues_[partition][to_index(phase)];
      if (queue.empty()) continue;
      throw Violation(fmt::format(
          "the order ends at position {}, but the {} phase of partition {} issues more operations "
          "at or after sequence {}",
          position_, get_phase_name(phase), partition, queue.front().first_sequence));
    }
  }
}

void ShardReexecutor::check_order() const {
  std::uint64_t position = position_;
  bool has_snapshot_position = position == final_summary_.operation_count;
  for (ShardOrder rest = order_; const auto* entry = rest.find_first(); rest.remove_first()) {
    const SharedOrder& order = entry->get_entry();
    if (order.first_position != position || order.operation_count == 0) {
      throw Violation(fmt::format(
          "the order has {} at position {}: the next entry, from partition {}, has {} operations "
          "from position {}",
          order.first_position > position ? "a gap" : "an overlap", position, entry->partition,
          order.operation_count, order.first_position));
    }
    position = get_end_position(order);
    has_snapshot_position |= position == final_summary_.operation_count;
  }
  if (final_snapshot_ != nullptr && !has_snapshot_position) {
    throw Violation(fmt::format("the store executed {} operations, but the partitions logged {}",
                                final_summary_.operation_count, position));
  }
}

void ShardReexecutor::execute_available_operations() {
  while (const ShardOrder::Cursor* entry = find_awaited_entry()) {
    RequestQueue& queue = queues_[entry->partition][to_index(entry->get_entry().phase)];
    if (queue.empty()) return;
    execute_part(*entry, queue.front());
    if (queue.front().operation_count == 0) {
      context_.finish_request(entry->partition, queue.front());
      queue.pop_front();
      --queued_request_count_;
    }
    if (position_ == get_end_position(entry->get_entry())) {
      order_.remove_first();
      compare_state_if_due();
    }
  }
}

void ShardReexecutor::execute_part(const ShardOrder::Cursor& entry, OperationRequest& request) {
  if (request.precedes_snapshot && position_ >= final_summary_.operation_count) {
    throw Violation(fmt::format(
        "the store executed {} operations, but partition {} committed the one at position {}",
        final_summary_.operation_count, entry.partition, position_));
  }
  const std::uint32_t operation_count = std::min<std::uint64_t>(
      request.operation_count, get_end_position(entry.get_entry()) - position_);
  if (position_ == entry.get_entry().first_position)
    executor_.process_clock_step(entry.get_entry().clock_step);
  executor_.execute_operations(take_operations(request, operation_count), entry.get_entry().time,
                               request.results != nullptr ? *request.results : unused_results_);
  unused_results_.clear();
  position_ += operation_count;
  context_.operation_count += operation_count;
}

void ShardReexecutor::compare_state_if_due() {
  if (position_ != final_summary_.operation_count) return;
  executor_.advance_time(final_summary_.time);
  context_.check_tables(executor_.get_tables(), Phase::kProcess, *final_snapshot_,
                        group_.function_id);
}

}  // namespace chainkeeper
