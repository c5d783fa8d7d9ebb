#pragma once

#include <array>
#include <list>
#include <mutex>
#include <optional>
#include <vector>

#include "runtime/shard_executor.h"
#include "verify/reexecution_context.h"

namespace chainkeeper {

// Executes the operations that re-execution issues to one shard, in the recorded order.
class ShardReexecutor {
 public:
  // Throws Violation if `order` has a gap or an overlap.
  ShardReexecutor(ReexecutionContext& context, const GroupId& group, ShardOrder order);

  // Queues `request` and executes all that the order allows. Safe in any thread.
  void submit_request(std::uint32_t partition, Phase phase, const OperationRequest& request);

  // The remaining methods require that no thread submits a request.

  const GroupId& get_group() const { return group_; }
  bool has_queued_requests() const { return queued_request_count_ > 0; }

  // Returns the entry whose operations the shard waits for, or null at the end of the order.
  const ShardOrder::Cursor* find_awaited_entry() const { return order_.find_first(); }

  // Throws Violation if an entry or a request is left.
  void check_end() const;

 private:
  using RequestQueue = std::list<OperationRequest>;

  void check_order() const;
  void execute_available_operations();
  void execute_part(const ShardOrder::Cursor& entry, OperationRequest& request);
  void compare_state_if_due();

  ReexecutionContext& context_;
  GroupId group_;
  const Snapshot* final_snapshot_ = nullptr;  // Null if the function was removed.
  ShardSummary final_summary_{.operation_count = UINT64_MAX};

  std::mutex mutex_;  // Guards the rest.
  ShardOrder order_;  // The entries that are not yet executed.
  ShardExecutor executor_;
  ByteWriter unused_results_;
  std::vector<std::array<RequestQueue, kPhaseCount>> queues_;  // By partition.
  std::size_t queued_request_count_ = 0;
  std::uint64_t position_ = 0;
};

}  // namespace chainkeeper
