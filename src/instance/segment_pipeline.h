#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "instance/function_pipeline.h"

namespace chainkeeper {

// Runs the batches of one partition through the functions of a segment. A batch is parsed once, and
// enters a function when the previous one has completed it.
class SegmentPipeline {
 public:
  // Receives each batch that every function has finished, in order.
  using ResultHandler = std::function<void(BatchResult result)>;

  // The tables are empty; the caller loads those of `load`. Requires that its configuration is
  // loaded.
  SegmentPipeline(InstanceContext& context, const LoadState& load, ResultHandler handle_result);

  // `offset` counts from the segment's first function.
  const TableSet& get_tables(std::size_t offset) const {
    return std::next(functions_.begin(), offset)->get_tables();
  }
  std::vector<ResourceUsage> get_usage(std::size_t offset) const {
    return std::next(functions_.begin(), offset)->get_usage();
  }
  const Function& get_function_object(std::size_t offset) const {
    return std::next(functions_.begin(), offset)->get_function_object();
  }
  const std::vector<FunctionConfig>& get_functions() const { return configs_; }
  Generation get_generation() const { return header_.generation; }
  BatchIndex get_finished_batch() const { return finished_; }
  // Returns the last batch that has entered the first function.
  BatchIndex get_processed_batch() const { return finished_ + open_batches_.size(); }
  // Returns whether an open batch needs `version`, or the last processed one ended with it.
  bool uses_version(ConfigVersion version) const;

  void set_checkpoint(BatchIndex checkpoint);

  // Keeps the tables of those functions that it has; the others start empty. Requires that no batch
  // is open, and that `version` is loaded.
  void set_functions(const std::vector<FunctionConfig>& configs, ConfigVersion version);

  // The next four throw DecodeError.

  void load_piece(SnapshotPiece&& piece);

  // Requires the batch after the processed one. Does nothing if it needs a configuration that is
  // not loaded.
  void process_batch(ProcessBatch& message);

  // Requires the batch after the finished one.
  void follow_batch(const FollowBatch& message);

  void handle_reply(ShardReply& reply);

  void resend_requests();
  MonotonicTime poll();

 private:
  FunctionPipeline& get_function(FunctionId function_id);
  bool has_configs(const OpenBatch& batch) const;
  void end_shard_wait();
  void advance();
  void retire_first_batch();

  InstanceContext& context_;
  std::vector<FunctionConfig> configs_;
  bool needs_payload_ = false;
  LeaderHeader header_;  // Of the LoadState.
  ResultHandler handle_result_;
  BatchIndex finished_;
  ConfigVersion processed_version_{};
  std::list<FunctionPipeline> functions_;                // Parallel to configs_.
  std::deque<std::unique_ptr<OpenBatch>> open_batches_;  // From finished_ + 1.
  Duration shard_time_{};  // The total in which batches were open, and none could advance.
  std::optional<MonotonicTime> shard_wait_start_;
};

}  // namespace chainkeeper
