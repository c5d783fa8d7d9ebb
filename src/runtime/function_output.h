#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/byte_writer.h"
#include "chainkeeper/host_id.h"
#include "runtime/action.h"
#include "state/table_set.h"

namespace chainkeeper {

// The operations that one phase of one batch sends to one shard.
struct ShardOperations {
  ByteWriter bytes;
  std::uint32_t count = 0;
  // The number of earlier operations from this partition and phase to this shard.
  std::uint64_t first_index = 0;
};

// A function object and the callbacks that it attached to its tables.
struct BoundFunction {
  std::shared_ptr<const FunctionFactory> factory;
  TableDeclarations declarations;
  std::unique_ptr<Function> function;
};

// What one function produced for one batch. It can be reused for another batch.
struct FunctionOutput {
  FunctionId function_id = 0;
  // Valid after the process phase for that phase, and after the complete phase for both.
  std::array<std::vector<ShardOperations>, kPhaseCount> operations;  // By phase and shard.
  std::array<ByteWriter, kPhaseCount> deltas;
  std::vector<Action> actions;
  ByteWriter emitted_bytes;
  ByteWriter events;                       // Encoded LoggedEvent values.
  std::vector<HostRange> dependent_hosts;  // See Context::add_dependent_hosts.

  // The first deadline of a deferred timer, if it is at or before the batch's end time.
  Time deferred_deadline = kNever;
  std::uint64_t deferred_table_mask = 0;  // Has a bit for the index of each deferred table.

  ActionList get_action_list() const {
    return {get_action_bytes(actions), emitted_bytes.get_view(), to_stage(function_id)};
  }

  // The rest passes from the process phase to the complete phase.

  static constexpr std::uint32_t kNoShard = UINT32_MAX;

  // An operation that the complete phase receives.
  struct Call {
    std::uint32_t shard = 0;
    std::uint32_t offset =
        0;  // In the shard's operation bytes; for kNoShard, in deferred_operations.
  };

  // A callback of the process phase that has a counterpart in the complete phase.
  struct Completion {
    std::uint32_t record_index = 0;  // For a timer, the record that follows it.
    std::uint32_t call_count = 0;
    Time time;
    bool is_timer = false;
    bool is_dropped = false;
  };

  struct ProgressRow {
    Progress progress;
    SteadyClock steady_clock;
  };

  ProgressRow start_progress;
  std::size_t timer_byte_count = 0;  // What exact timers have added, as ResultLimiter counts it.
  ByteWriter deferred_operations;
  std::vector<Call> calls;
  std::vector<Completion> completions;
  // The function object at the start of the batch, then the one after each reload.
  std::vector<std::shared_ptr<BoundFunction>> functions;
};

}  // namespace chainkeeper
