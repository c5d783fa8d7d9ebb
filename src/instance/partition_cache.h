#pragma once

#include <deque>
#include <optional>

#include "instance/segment_pipeline.h"

namespace chainkeeper {

// An instance's end of the link to one partition's leader. The cache is never authoritative: it is
// labelled with a batch index, and takes only the batch that follows, so no packet meets stale or
// partial state (P5). The handlers throw DecodeError.
class PartitionCache {
 public:
  PartitionCache(InstanceContext& context, std::uint16_t partition)
      : context_(context), partition_(partition) {}
  PartitionCache(const PartitionCache&) = delete;
  PartitionCache& operator=(const PartitionCache&) = delete;

  // Must precede each handler of a leader's message. Returns false if the message is outdated.
  bool accept_header(const NodeId& from, const LeaderHeader& header);

  void handle_probe(const ProbeInstance& probe);
  void handle_load(const LoadState& load);
  void handle_follow(const FollowBatch& message);
  void handle_process(ProcessBatch& message);
  void discard();

  void handle_pieces(const NodeId& from, Pieces& pieces);
  void handle_detach();
  void handle_reply(ShardReply& reply);
  void resend_requests();
  MonotonicTime poll();

  const NodeId& get_leader() const { return leader_; }
  MonotonicTime get_contact_time() const { return contact_time_; }
  // Returns whether the checkpoint or a later batch has `version`.
  bool uses_version(ConfigVersion version) const {
    return pipeline_ && (version == checkpoint_version_ || pipeline_->uses_version(version));
  }
  bool is_loaded() const { return pipeline_ && !fetcher_; }
  const SegmentPipeline* find_loaded_pipeline() const {
    return is_loaded() ? &*pipeline_ : nullptr;
  }

 private:
  void change_functions(const ProbeInstance& probe, bool is_available);
  void halt_partition(BatchIndex batch, const FunctionConfig& function, std::string_view defect);
  void send_halt();
  InstancePosition make_position(CacheState state) const;
  void send_position(bool has_gap);
  void report_gap();
  void send_result(const BatchResult& result);

  InstanceContext& context_;
  std::uint16_t partition_;
  NodeId leader_;
  LeaderHeader header_;  // The newest one.
  MonotonicTime contact_time_;
  ConfigVersion checkpoint_version_{};  // From the last probe or load.
  bool has_reported_gap_ = false;       // In this attempt.

  std::optional<SegmentPipeline> pipeline_;
  ShardGenerations shard_generations_;  // Those whose results the pipeline may use.
  BatchIndex halted_batch_ = 0;         // The last one that cannot be committed.
  std::string halt_reason_;
  std::optional<SnapshotFetcher> fetcher_;
  // The results after the checkpoint, for a leader that asks again.
  std::deque<BatchResult> results_;
};

}  // namespace chainkeeper
