// Alarms on the share of port blocks in use, for one partition and for the whole pool.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "chainkeeper/context.h"
#include "chainkeeper/shared.h"
#include "nat_config.h"

namespace chainkeeper::nat {

struct BlockCapacity {
  std::uint64_t block_count = 0;
  std::uint64_t address_count = 0;
};

// Emits the `nat_pool` events of one partition, and reports its usage to SharedPoolUsage.
class PoolAlarm {
 public:
  PoolAlarm(TableSetup& setup, const NatConfig& config, std::uint32_t partition);

  // Takes the partition's current block counts. Process phase.
  void update_usage(const PoolConfig& pool, std::uint64_t used_block_count,
                    const BlockCapacity& capacity, Context& context);

  // Makes the next update_usage report to the shard, which needs a changed threshold too.
  void force_report(const PoolConfig& pool) {
    state_.find_or_insert(keys_[pool.index])->reported_total_block_count = UINT64_MAX;
  }

  // Emits the pool-wide events among the results of update_usage's operations. Complete phase.
  void emit_pool_events(std::span<const OperationResult> results, Context& context) const;

 private:
  struct State {
    std::uint64_t reported_used_block_count = 0;
    std::uint64_t reported_total_block_count = 0;
    std::uint64_t is_raised = 0;
  };

  const NatConfig& config_;
  std::uint32_t partition_;
  std::vector<std::uint8_t> keys_;  // By pool index. A pool keeps its key if its index changes.
  Table<std::uint8_t, State> state_;
};

// Sums the usage of all partitions, and decides when the pool-wide alarm changes.
class SharedPoolUsage final : public SharedState {
 public:
  explicit SharedPoolUsage(SharedSetup& setup);

 private:
  struct Total {
    std::uint64_t used_block_count = 0;
    std::uint64_t is_raised = 0;
  };

  // The keys are ReportUsage::key, and the pools' keys.
  Table<std::uint32_t, std::uint64_t> partition_block_counts_;
  Table<std::uint8_t, Total> total_;
  Table<std::uint32_t, BlockCapacity> partition_capacities_;
  Table<std::uint8_t, BlockCapacity> capacity_sum_;
};

}  // namespace chainkeeper::nat
