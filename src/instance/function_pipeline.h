#pragma once

#include <deque>
#include <vector>

#include "instance/instance_context.h"
#include "runtime/function_executor.h"
#include "state/durable_tables.h"

namespace chainkeeper {

// A function's tables for one partition, and the batches that are between their two phases. The
// process phase never waits for a shard.
//
// Invariant: finished <= completed <= processed. The process phase's tables are as of `processed`,
// the complete phase's as of `completed`, and every operation up to `finished` is committed.
class FunctionPipeline {
 public:
  // The tables are empty; the caller loads those of the checkpoint of `start`. Requires that
  // `version` is loaded.
  FunctionPipeline(InstanceContext& context, const LeaderHeader& start, ConfigVersion version,
                   FunctionConfig function);

  const FunctionConfig& get_config() const { return function_; }

  // Sets its index in OpenBatch::functions.
  void set_part_index(std::size_t index) { part_index_ = index; }

  TableSet& get_tables() { return executor_.get_tables(); }
  const TableSet& get_tables() const { return executor_.get_tables(); }
  std::vector<ResourceUsage> get_usage() const { return executor_.get_usage(); }
  const Function& get_function_object() const { return executor_.get_function_object(); }
  BatchIndex get_finished_batch() const { return finished_; }
  BatchIndex get_completed_batch() const { return completed_; }
  BatchIndex get_processed_batch() const { return finished_ + open_batches_.size(); }
  void set_checkpoint(BatchIndex checkpoint) { checkpoint_ = std::max(checkpoint_, checkpoint); }

  // Requires the batch after the processed one, which must exist until it is finished.
  void process_batch(OpenBatch& batch);

  // Requires at most the batch after the finished one. Takes from `deltas` whichever phases this
  // pipeline has not run. Throws DecodeError.
  void follow_batch(BatchIndex batch, const PhaseDeltas& deltas, Time end_time);

  void handle_reply(ShardReply& reply);

  // Completes and finishes the batches whose operations are answered. Throws DecodeError.
  void advance();

  void resend_requests();
  MonotonicTime poll();

 private:
  FunctionBatch& get_part(OpenBatch& batch) const { return batch.functions[part_index_]; }
  // Returns the first batch that awaits a reply, or null.
  OpenBatch* find_waiting_batch() const;
  MonotonicTime get_queued_end_time(OpenBatch& batch) const;
  // Probes `shard`, looks for a new leader after `locate_delay`, and tells its members once the
  // wait is long.
  void record_wait(std::uint16_t shard, Duration locate_delay);
  ShardProber& get_prober(std::uint16_t shard) const;
  void add_requests(OpenBatch& batch, Phase phase);
  void send_request(OpenBatch& batch, FunctionBatch::Request& request, bool is_oldest,
                    bool is_probe = false);
  void send_probes();
  bool has_lost_request(std::uint16_t shard) const;
  void accept_reply(ShardReply& reply);
  void complete_batch(OpenBatch& batch);
  SharedBytes encode_result(OpenBatch& batch) const;
  void retire_first_batch();

  InstanceContext& context_;
  std::uint16_t partition_;
  Generation generation_;
  RecoveryEpoch recovery_epoch_;
  FunctionConfig function_;
  std::size_t part_index_ = 0;
  FunctionExecutor executor_;
  SharedBytes durable_tables_ = encode_durable_tables(executor_.get_tables());

  BatchIndex checkpoint_ = 0;
  BatchIndex finished_;
  BatchIndex completed_;
  BatchIndex stale_batch_ = 0;           // The last that a shard has answered with kStale.
  std::deque<OpenBatch*> open_batches_;  // From finished_ + 1.
  std::vector<ByteView> shard_results_;

  std::size_t unanswered_count_ = 0;
  std::uint32_t attempt_ = 0;
  MonotonicTime progress_time_;
  MonotonicTime resend_time_;
};

}  // namespace chainkeeper
