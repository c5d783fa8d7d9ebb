#pragma once

#include <memory>
#include <vector>

#include "verify/shard_reexecutor.h"

namespace chainkeeper {

// Re-executes all shards. It sets `context.submit_request`, and a shard runs in the thread that
// calls that.
class ShardSet {
 public:
  // Throws LocatedViolation if the recorded order is malformed.
  explicit ShardSet(ReexecutionContext& context);

  // Call it when no partition can advance. Returns the partitions whose pipelines must grow, or
  // none if the verification is complete. Throws LocatedViolation if the order cannot continue.
  std::vector<std::uint32_t> resolve_stall(
      const std::function<PipelineState(std::uint32_t partition)>& get_state) const;

 private:
  void check_shard_end(const ShardReexecutor& shard) const;

  ReexecutionContext& context_;
  std::vector<std::vector<std::unique_ptr<ShardReexecutor>>> shards_;  // By function.
};

}  // namespace chainkeeper
