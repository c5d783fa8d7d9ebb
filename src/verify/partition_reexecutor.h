#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "runtime/function_executor.h"
#include "verify/event_checker.h"
#include "verify/shard_reexecutor.h"

namespace chainkeeper {

using ShardsByFunction = std::vector<std::vector<std::unique_ptr<ShardReexecutor>>>;

// Re-executes one partition as a pipeline of batches. A shard's recorded order can make a batch
// wait for operations of later batches, so each step of each function advances by itself.
// One thread at a time may use it.
class PartitionReexecutor {
 public:
  PartitionReexecutor(ReexecutionContext& context, std::uint32_t partition, PartitionSource& source,
                      const ShardsByFunction& shards);

  // Advances each batch as far as the shards allow, and reads at most one new batch. Returns
  // whether another call would make progress without a wake-up.
  bool advance();

  // Lets the pipeline grow beyond its usual depth. Returns false if no batch is left to read.
  bool extend_pipeline();

  // Returns whether a batch is between the two phases of a function.
  bool awaits_results(std::size_t function_index) const;

 private:
  // Step 2k is the process phase of function k, and step 2k + 1 its complete phase.
  struct Batch {
    ByteWriter records;
    ParsedBatch parsed;
    std::uint64_t first_sequence = 0;
    bool precedes_snapshot = false;
    bool ends_at_snapshot = false;
    std::size_t next_step = 0;
    ByteWriter parser_actions;
    std::vector<FunctionOutput> outputs;  // By function.
    std::vector<ByteWriter> results;      // By shard, for the current function.
    std::array<std::atomic<std::uint32_t>, kPhaseCount> pending_request_counts{};
  };

  bool is_pipeline_full() const;
  bool read_batch();
  void read_records(Batch& batch);
  void check_end_of_records();
  void run_steps();
  void run_step(Batch& batch);
  void submit_operations(Batch& batch, std::size_t function_index, Phase phase);
  void compare_state(std::size_t function_index, Phase phase);
  void check_outcomes(Batch& batch);
  std::size_t get_step_count() const { return kPhaseCount * executors_.size(); }

  ReexecutionContext& context_;
  std::uint32_t partition_;
  PartitionSource& source_;
  const ShardsByFunction& shards_;
  const Snapshot& final_snapshot_;
  PartitionSummary final_summary_;
  EventChecker event_checker_;
  std::vector<std::unique_ptr<FunctionExecutor>> executors_;  // By function.

  StampPosition position_;  // The end of the last batch that was read.
  ConfigVersion config_version_;
  std::deque<StampPosition> boundaries_;  // Where batches must end; empty once all are read.
  bool has_read_snapshot_batch_ = false;
  std::size_t extra_batch_count_ = 0;
  std::deque<std::unique_ptr<Batch>> batches_;
  std::size_t record_byte_count_ = 0;  // Of `batches_`.
  std::vector<std::unique_ptr<Batch>> free_batches_;
  std::optional<std::string> state_violation_;
};

}  // namespace chainkeeper
