// Finds the idle TCP flows whose buffers a shared account can reclaim, without a table scan.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "chainkeeper/flow_key_table.h"
#include "eviction_queues.h"
#include "flow.h"

namespace chainkeeper::ids {

inline constexpr Duration kMinReclaimedIdleTime = std::chrono::seconds(1);

// An active flow with buffers has only a timer, whose expiry appends it to the eviction queues.
class IdleFlowIndex {
 public:
  IdleFlowIndex(TableSetup& setup, const FlowKeyTable<Flow>& flows);

  // Removes the flow of `key` from its queues, and restarts its timer.
  void record_activity(const FlowKey& key, Time now);

  // Must precede the erasure of the flow's row.
  void erase_flow(const FlowKey& key);

  // Removes the first flow of `account` from the queues of `resource`, and returns its key.
  std::optional<FlowKey> pop_flow(const QuotaTable::AccountKey& account, Resource resource);

  bool contains_flow(const FlowKey& key) const { return entries_.peek(key) != nullptr; }

  // False while flows may remain from a saved state without this index.
  bool is_complete() const { return completion_flags_.get_row_count() != 0; }
  void mark_complete() { completion_flags_.find_or_insert(0); }

 private:
  using Row = FlowKeyTable<Allocation>::Row;

  void enqueue_flow(const Row& entry, const Flow& flow);
  void dequeue_flow(const Row& entry);

  FlowKeyTable<Allocation> entries_;  // The value at enqueue_flow. Its ID is 0 for an active flow.
  EvictionQueues<FlowKey> queues_;
  Table<std::uint8_t, std::uint8_t> completion_flags_;  // Has only the key 0.
};

}  // namespace chainkeeper::ids
