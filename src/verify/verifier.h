// Re-executes a history with no replication code, and compares outcomes, events and final state.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "verify/history.h"

namespace chainkeeper {

struct VerifierOptions {
  // With 1, everything runs in the calling thread, and the result is deterministic.
  std::size_t thread_count = 1;
  // Receives the number of records verified so far, often, and in one thread at a time. An
  // exception from it ends the verification and reaches the caller.
  std::function<void(std::uint64_t record_count)> report_progress;
  // If reloads changed the chain, the layout has the functions of all chains, each chain's in its
  // order. These are the ones that the last chain lacks, whose shards have no final state.
  std::set<FunctionId> removed_functions;
};

struct VerificationResult {
  std::optional<std::string> violation;  // The first difference: where it is, and its cause.
  std::uint64_t record_count = 0;
  std::uint64_t event_count = 0;
  std::uint64_t operation_count = 0;
  RowCounts row_counts;

  bool is_verified() const { return !violation; }
};

// `chains` has every configuration that the history uses. `sources` is by partition. The snapshots
// of different groups must share no SharedBytes allocation unless `thread_count` is 1.
VerificationResult verify_history(const ClusterLayout& layout,
                                  std::span<const LoadedChain* const> chains,
                                  std::span<PartitionSource* const> sources,
                                  const StoreHistory& history, const VerifierOptions& options = {});

}  // namespace chainkeeper
