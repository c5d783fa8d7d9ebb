// The verifier, divided among processes. Workers re-execute the partitions, and one coordinator the
// shards. They advance in rounds: each worker runs until all its partitions wait for shards, and
// the coordinator then executes their operations as far as the recorded order allows. This code
// performs no I/O.
#pragma once

#include <map>
#include <unordered_map>

#include "verify/partition_runner.h"

namespace chainkeeper {

struct RemoteOperations {
  std::uint64_t id = 0;  // Unique within the worker.
  RequestRoute route;
  std::string operations;
  std::uint32_t operation_count = 0;
  std::uint64_t first_sequence = 0;
  bool precedes_snapshot = false;
};

struct RoundInput {
  std::map<std::uint64_t, std::string> results;  // By RemoteOperations::id.
  std::vector<std::uint32_t> extended_partitions;
};

struct RoundOutput {
  std::vector<RemoteOperations> requests;
  std::map<std::uint32_t, PipelineState> states;  // By partition.
  VerificationResult totals;                      // Of all rounds so far.
};

class VerifierWorker {
 public:
  // As for verify_history, but `sources` is null for the partitions of other workers, and `history`
  // needs only the events and snapshots of this one's. The arguments must outlive the worker.
  VerifierWorker(const ClusterLayout& layout, std::span<const LoadedChain* const> chains,
                 std::span<PartitionSource* const> sources, const StoreHistory& history,
                 std::size_t pipeline_record_count);

  // Throws DecodeError if `input` names an unknown request or partition.
  RoundOutput run_round(const RoundInput& input);

 private:
  void apply_input(const RoundInput& input);

  ReexecutionContext context_;
  PartitionRunner runner_;
  std::vector<std::uint32_t> partitions_;
  std::vector<RemoteOperations> new_requests_;
  std::unordered_map<std::uint64_t, std::pair<std::uint32_t, OperationRequest>> open_requests_;
  std::uint64_t next_id_ = 0;
};

// Passes one input to each worker, and returns their outputs in the same order.
using RoundRunner = std::function<std::vector<RoundOutput>(std::vector<RoundInput> inputs)>;

// Gives the verdict of verify_history. Throws DecodeError if the workers' outputs are inconsistent.
VerificationResult coordinate_verification(
    const ClusterLayout& layout, std::span<const LoadedChain* const> chains,
    const StoreHistory& history, std::size_t worker_count, const RoundRunner& run_round,
    const std::function<void(std::uint64_t record_count)>& report_progress);

}  // namespace chainkeeper
