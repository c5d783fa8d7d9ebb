#pragma once

#include <array>
#include <list>
#include <mutex>
#include <optional>
#include <vector>

#include "runtime/shard_executor.h"
#include "verify/reexecution_context.h"

namespace chainkeeper {

// The operations of one batch and phase for one shard.
struct OperationRequest {
  ByteView operations;
  std::uint32_t operation_count = 0;
  std::uint64_t first_sequence = 0;  // Of the batch.
  bool precedes_snapshot = false;    // The partition's final snapshot includes the batch.
  ByteWriter* results = nullptr;     // Null for the complete phase, which needs none.
  // Decremented once all operations are executed. At zero the partition is woken.
  std::atomic<std::uint32_t>* pending_request_count = nullptr;
};

// Executes the operations that re-execution issues to one shard, in the recorded order.
class ShardReexecutor {
 public:
  struct OrderEntry {
    std::uint32_t partition = 0;
    const SharedOrder* order = nullptr;
  };

  // Throws Violation unless `entries`, in any order, form one order with no gap or overlap.
  ShardReexecutor(ReexecutionContext& context, const GroupId& group,
                  std::vector<OrderEntry> entries);

  // Queues `request` and executes all that the order allows. Safe in any thread.
  void submit_request(std::uint32_t partition, Phase phase, const OperationRequest& request);

  // The remaining methods require that no thread submits a request.

  const GroupId& get_group() const { return group_; }
  bool has_queued_requests() const { return queued_request_count_ > 0; }

  // Returns the entry whose operations the shard waits for, or null at the end of the order.
  const OrderEntry* find_awaited_entry() const {
    return entry_index_ < entries_.size() ? &entries_[entry_index_] : nullptr;
  }

  // Throws Violation if an entry or a request is left.
  void check_end() const;

 private:
  using RequestQueue = std::list<OperationRequest>;

  void check_order() const;
  void execute_available_operations();
  void execute_part(const OrderEntry& entry, OperationRequest& request);
  void compare_state_if_due();

  ReexecutionContext& context_;
  GroupId group_;
  std::vector<OrderEntry> entries_;
  const Snapshot& final_snapshot_;
  ShardSummary final_summary_;

  std::mutex mutex_;  // Guards the rest.
  ShardExecutor executor_;
  ByteWriter unused_results_;
  std::vector<std::array<RequestQueue, kPhaseCount>> queues_;  // By partition.
  std::size_t queued_request_count_ = 0;
  std::size_t entry_index_ = 0;
  std::uint64_t position_ = 0;
};

}  // namespace chainkeeper
