#include "verify/shard_set.h"

namespace chainkeeper {

ShardSet::ShardSet(ReexecutionContext& context) : context_(context) {
  const ClusterLayout& layout = context_.layout;
  std::map<GroupId, ShardOrder> orders;
  for (std::uint32_t partition = 0; partition < layout.partition_count; ++partition) {
    for (const OrderStream& stream : context_.history.partitions[partition].order_streams) {
      const SharedOrder& order = stream.last_entry;
      const GroupId group = GroupId::for_shard(order.function_id, order.shard);
      if (group.is_partition() || !layout.has_group(group) ||
          to_index(order.phase) >= kPhaseCount) {
        throw LocatedViolation(fmt::format(
            "partition {}: the log names the unknown shard {} of function {} in phase {}",
            partition, order.shard, order.function_id, to_index(order.phase)));
      }
      run_in_group(layout, group, [&] { orders[group].add_stream(partition, stream); });
    }
  }
  shards_.resize(layout.functions.size());
  for (const GroupId& group : layout.list_groups()) {
    if (group.is_partition()) continue;
    run_in_group(layout, group, [&] {
      shards_[*find_function_index(layout.functions, group.function_id)].push_back(
          std::make_unique<ShardReexecutor>(context_, group, std::move(orders[group])));
    });
  }
  context.submit_request = [this](const RequestRoute& route, const OperationRequest& request) {
    const std::size_t function =
        *find_function_index(context_.layout.functions, route.shard.function_id);
    shards_[function][route.shard.index]->submit_request(route.partition, route.phase, request);
  };
}

// The shards of a function wait only for that function and earlier ones. So the first function
// with queued requests waits for batches that a partition has yet to read, or the order is wrong.
// Growing a pipeline only then keeps memory near the skew that the recorded run really had.
std::vector<std::uint32_t> ShardSet::resolve_stall(
    const std::function<PipelineState(std::uint32_t partition)>& get_state) const {
  for (std::size_t function = 0; function < shards_.size(); ++function) {
    const ShardReexecutor* blocked_shard = nullptr;
    std::vector<std::uint32_t> partitions;
    for (const auto& shard : shards_[function]) {
      if (!shard->has_queued_requests()) continue;
      blocked_shard = shard.get();
      const ShardOrder::Cursor* entry = shard->find_awaited_entry();
      if (entry == nullptr) continue;
      const PipelineState state = get_state(entry->partition);
      const bool awaits_other_shard = entry->get_entry().phase == Phase::kComplete &&
                                      state.waiting_functions.contains(function);
      if (state.has_unread_batches && !awaits_other_shard) partitions.push_back(entry->partition);
    }
    if (!partitions.empty()) return partitions;
    if (blocked_shard != nullptr) check_shard_end(*blocked_shard);
  }
  for (const auto& function_shards : shards_) {
    for (const auto& shard : function_shards) check_shard_end(*shard);
  }
  for (std::uint32_t partition = 0; partition < context_.layout.partition_count; ++partition) {
    CHECK_INVARIANT(get_state(partition).has_checked_all,
                    "the verifier stopped with unchecked batches in partition {}", partition);
  }
  return {};
}

void ShardSet::check_shard_end(const ShardReexecutor& shard) const {
  run_in_group(context_.layout, shard.get_group(), [&] { shard.check_end(); });
}

}  // namespace chainkeeper
