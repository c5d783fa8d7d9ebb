#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "instance/instance_context.h"
#include "runtime/function_executor.h"

namespace chainkeeper {

// A function's tables for one partition, and the batches that are between their two phases. The
// process phase never waits for a shard.
//
// Invariant: finished <= completed <= processed. The process phase's tables are as of `processed`,
// the complete phase's as of `completed`, and every operation up to `finished` is committed.
class BatchPipeline {
 public:
  // Receives each batch that this pipeline finishes, in order, as an encoded FunctionResult.
  using ResultHandler = std::function<void(BatchIndex batch, SharedBytes result)>;

  // The tables are empty; the caller loads those of `load`. Requires that its configuration is
  // loaded.
  BatchPipeline(InstanceContext& context, const LoadState& load, ResultHandler handle_result);

  TableSet& get_tables() { return executor_.get_tables(); }
  const TableSet& get_tables() const { return executor_.get_tables(); }
  Generation get_generation() const { return generation_; }
  BatchIndex get_finished_batch() const { return finished_; }
  BatchIndex get_processed_batch() const { return finished_ + open_batches_.size(); }
  void set_checkpoint(BatchIndex checkpoint) { checkpoint_ = std::max(checkpoint_, checkpoint); }

  // Requires the batch after the processed one. Does nothing if it needs a configuration that is
  // not loaded. Throws DecodeError.
  void process_batch(ProcessBatch& message);

  // Requires the batch after the finished one. Takes from the deltas whichever phases this pipeline
  // has not run. Throws DecodeError.
  void follow_batch(const FollowBatch& message);

  // Throws DecodeError.
  void handle_reply(ShardReply& reply);
  void resend_requests();
  MonotonicTime poll();

 private:
  bool has_configs(const ProcessBatch& message, const ParsedBatch& parsed) const;
  void add_requests(OpenBatch& batch, Phase phase);
  void send_request(const OpenBatch& batch, OpenBatch::Request& request, bool is_oldest,
                    bool is_probe = false);
  void send_probes();
  bool has_lost_request(std::uint16_t shard) const;
  void accept_reply(ShardReply& reply);
  void advance();
  void complete_batch(OpenBatch& batch);
  SharedBytes encode_result(OpenBatch& batch) const;
  void retire_first_batch();

  InstanceContext& context_;
  std::uint16_t partition_;
  Generation generation_;
  RecoveryEpoch recovery_epoch_;
  std::uint8_t function_index_;
  FunctionExecutor executor_;
  ResultHandler handle_result_;

  BatchIndex checkpoint_ = 0;
  BatchIndex finished_;
  BatchIndex completed_;
  std::deque<std::unique_ptr<OpenBatch>> open_batches_;  // From finished_ + 1.
  std::vector<ByteView> shard_results_;

  std::size_t unanswered_count_ = 0;
  std::uint32_t epoch_ = 0;
  MonotonicTime progress_time_;
  MonotonicTime resend_time_;
};

}  // namespace chainkeeper
