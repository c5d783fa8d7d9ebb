#pragma once

#include <bitset>
#include <deque>
#include <memory>
#include <vector>

#include "runtime/function_executor.h"
#include "verify/event_checker.h"
#include "verify/reexecution_context.h"

namespace chainkeeper {

// Re-executes one partition as a pipeline of batches. Step 0 reads a batch, step k + 1 runs both
// phases of function k, and the last step checks the outcomes and returns the batch to step 0. A
// shard's recorded order can make a batch wait for operations of later batches, so each phase
// advances by itself. Different steps may run in different threads at once.
class PartitionReexecutor {
 public:
  struct Progress {
    bool has_output = false;     // The next step has new input.
    bool has_more_work = false;  // Another call may make progress without a wake-up.
  };

  static std::size_t get_step_count(std::size_t function_count) { return function_count + 2; }

  PartitionReexecutor(ReexecutionContext& context, std::uint32_t partition,
                      PartitionSource& source);

  // Passes at most one batch through `step`.
  Progress advance_step(std::size_t step);

  // The remaining methods require that no step runs.

  PipelineState get_state() const;

  // Lets the pipeline grow beyond its usual depth. Geometric growth keeps the stalls few.
  void extend_pipeline() { extra_batch_count_ = batch_count_ / 2 + 1; }

 private:
  using FunctionSet = std::bitset<kNoFunctionId + 1>;  // By ID.

  struct Batch {
    ByteWriter records;
    ParsedBatch parsed;
    std::uint64_t first_sequence = 0;
    ConfigVersion config_version{};  // At its start.
    FunctionSet functions;           // Those of its chain. It passes the other steps unchanged.
    bool precedes_snapshot = false;
    bool ends_at_snapshot = false;
    bool is_last = false;
    ByteWriter parser_actions;
    std::vector<FunctionOutput> outputs;  // By function.
    std::vector<ByteWriter> results;      // By shard, for the current function.
    std::array<std::atomic<std::uint32_t>, kPhaseCount> pending_request_counts{};
  };
  using BatchQueue = std::deque<std::unique_ptr<Batch>>;

  Progress advance_reading();
  Progress advance_function(std::size_t function_index);
  Progress advance_checking();
  static bool is_answered(const BatchQueue& batches, Phase phase);
  std::unique_ptr<Batch> take_input(std::size_t step);
  void add_input(std::size_t step, std::unique_ptr<Batch> batch);
  bool has_input(std::size_t step);

  bool is_pipeline_full() const;
  void read_batch(Batch& batch);
  void read_records(Batch& batch);
  void read_progress_records(Batch& batch, const StampPosition& end);
  bool check_stamps(ByteReader& reader);
  void set_chain(std::span<const FunctionConfig> functions);
  void check_end_of_records();
  void start_function(std::size_t function_index, ConfigVersion version);
  void run_phase(Batch& batch, std::size_t function_index, Phase phase);
  void submit_operations(Batch& batch, std::size_t function_index, Phase phase);
  void compare_state(const TableSet& expected, std::size_t function_index, Phase phase);
  void check_outcomes(Batch& batch);
  std::size_t get_shard_count(std::size_t function_index) const {
    return context_.layout.functions[function_index].shard_count;
  }
  std::size_t get_check_step() const { return inputs_.size() - 1; }

  ReexecutionContext& context_;
  std::uint32_t partition_;
  PartitionSource& source_;
  const Snapshot& final_snapshot_;
  PartitionSummary final_summary_;
  std::size_t batch_record_count_;  // At most.

  // Of step 0.
  StampPosition position_;  // The end of the last batch that was read.
  ConfigVersion config_version_;
  FunctionSet functions_;
  ByteWriter unread_records_;             // Taken from the source, but after the end of a chain.
  std::deque<StampPosition> boundaries_;  // Where batches must end; empty once all are read.
  std::span<const ProgressStamp> unread_progress_;
  bool has_read_snapshot_batch_ = false;
  std::size_t extra_batch_count_ = 0;

  // By function.
  std::vector<std::unique_ptr<FunctionExecutor>> executors_;  // Null until the function is added.
  std::vector<BatchQueue> processed_batches_;                 // Between the two phases.

  // Of the last step.
  BatchQueue completed_batches_;
  EventChecker event_checker_;

  std::atomic<std::size_t> batch_count_ = 0;        // Read and not yet checked.
  std::atomic<std::size_t> record_byte_count_ = 0;  // Of those batches.
  std::mutex input_mutex_;
  std::vector<BatchQueue> inputs_;  // By step. Step 0 has the free batches.
  std::mutex state_mutex_;          // Also guards the reference counts of `final_snapshot_`.
  std::optional<std::string> state_violation_;
};

}  // namespace chainkeeper
