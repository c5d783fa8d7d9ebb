#pragma once

#include <condition_variable>
#include <deque>
#include <exception>
#include <mutex>

#include "verify/partition_reexecutor.h"
#include "verify/verifier.h"

namespace chainkeeper {

// Runs the steps of the partitions that can advance, on any number of threads. It sets
// `context.wake_step`.
class PartitionRunner {
 public:
  // `sources` is by partition, and null for each one that this runner leaves out.
  PartitionRunner(ReexecutionContext& context, std::span<PartitionSource* const> sources,
                  const VerifierOptions& options);

  // Whenever no partition can advance, extends the pipelines of those that `resolve_stall` returns.
  // Returns once it returns none.
  void run(const std::function<std::vector<std::uint32_t>()>& resolve_stall);

  // These require that no step runs.
  PipelineState get_state(std::uint32_t partition) const {
    return partitions_[partition]->get_state();
  }
  void extend_pipeline(std::uint32_t partition);

 private:
  // One step of one partition.
  struct Task {
    bool is_running = false;
    bool is_scheduled = false;  // It is in the queue, or enters it when it stops running.
  };

  bool schedule_step(std::uint32_t partition, std::size_t step, bool is_urgent = false);
  void run_worker(const std::function<std::vector<std::uint32_t>()>& resolve_stall);
  void run_next_task(std::unique_lock<std::mutex>& lock);

  ReexecutionContext& context_;
  std::vector<PartitionSource*> sources_;
  VerifierOptions options_;
  std::size_t step_count_;
  std::vector<std::unique_ptr<PartitionReexecutor>> partitions_;

  std::mutex mutex_;  // Guards the rest. It is taken after a shard's mutex.
  std::condition_variable condition_;
  std::vector<Task> tasks_;  // By partition, then step.
  std::deque<std::size_t> queue_;
  std::size_t running_count_ = 0;
  bool is_finished_ = false;
  std::exception_ptr error_;
};

}  // namespace chainkeeper
