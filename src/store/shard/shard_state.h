#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "protocol/data_messages.h"
#include "runtime/shard_executor.h"
#include "store/replica/state_machine.h"
#include "store/shard/executed_request.h"

namespace chainkeeper {

// An entry of a shard's log. Repeats are logged too, so deduplication has one place: apply_entry.
struct ShardEntry {
  std::optional<Time> time;  // The leader's, with ClockMode::kLive.
  NodeId requester;
  std::optional<ShardRequest> request;  // Absent in an entry that only advances the time.
  PauseRevision pause_revision = 0;
  bool is_cluster_restored = false;
  Duration clock_step_sum{};                                // Of `time`.
  ProtocolVersion protocol_version = kBaseProtocolVersion;  // Applies from the next entry on.
};

// The replicated state of a shard: its tables, and what makes each request execute exactly once.
class ShardState final : public StateMachine {
 public:
  using ReplySender = std::function<void(const NodeId& requester, ShardReply reply)>;

  ShardState(const FunctionType& type, std::size_t function_id, ReplySender send_reply)
      : executor_(type), function_id_(function_id), send_reply_(std::move(send_reply)) {
    track_durable_tables();
  }

  std::optional<EntryReplacement> apply_entry(LogIndex index, const SharedBytes& bytes) override;
  Time get_time() const override { return executor_.get_time(); }
  Duration get_clock_step_sum() const override { return clock_steps_.logged_sum; }
  PauseRevision get_pause_revision() const override { return pause_revision_; }
  ProtocolVersion get_protocol_version() const override { return protocol_version_; }
  bool is_flushed() const override { return true; }
  Snapshot take_snapshot(bool is_for_replica) override;
  void load_piece(SnapshotPiece&& piece) override;
  bool add_to_digest(PageDigest& digest) override;
  void fill_report(ReplicaReport& report) const override;
  // These are in store/durable/shard_image.cc.
  void fill_image(disk::ImageHeader& header, disk::Update& update) override;
  void fill_mark(disk::Mark& mark) const override;
  void load_image(disk::Image& image) override;

  struct ClockSteps {
    Duration logged_sum{};
    Duration executed_sum{};  // As of the last executed request.
  };

  // The requests of one partition and phase.
  struct Origin {
    std::pair<Generation, RecoveryEpoch> epoch;
    // The high-water mark of its operations. It is unknown after a recovery or a restore.
    std::optional<std::uint64_t> next_index = 0;
    BatchIndex checkpoint = 0;
    std::deque<ExecutedRequest> requests;  // Those after the checkpoint, in batch order.
    // Those of earlier epochs. The same operations get their results again, and others replace
    // them.
    std::map<BatchIndex, ExecutedRequest> superseded_requests;
    AddedField<8, ReplayQueue> replay;

    // Call it before start_epoch, for an epoch of the same generation.
    void queue_replay();
    void start_epoch(std::pair<Generation, RecoveryEpoch> next_epoch);
    void trim_requests(BatchIndex committed_batch);
  };

  using Origins = std::map<std::pair<std::uint16_t, Phase>, Origin>;

  // What a replica's snapshot has besides the summary and the tables.
  struct InternalState {
    PauseRevision pause_revision = 0;
    Origins origins;
    ShardErrors unreported_errors;
    ClockSteps clock_steps;
    ProtocolVersion protocol_version = kBaseProtocolVersion;
  };

 private:
  RawTable& get_table(std::size_t index) {
    return *executor_.get_tables().get_entries()[index].table;
  }
  void track_durable_tables();
  void record_durable_changes();
  ShardReply answer_request(const ShardEntry& entry);
  // Returns nothing unless an earlier epoch has executed these operations.
  static std::optional<ExecutedRequest> take_earlier_request(const ShardRequest& request,
                                                             Origin& origin, std::uint64_t digest);
  ExecutedRequest execute_request(const ShardEntry& entry, std::size_t operation_count);

  ShardExecutor executor_;
  std::size_t function_id_;
  ReplySender send_reply_;
  ShardSummary summary_;  // Its time is set only in snapshots.
  Origins origins_;
  PauseRevision pause_revision_ = 0;
  ClockSteps clock_steps_;
  ProtocolVersion protocol_version_ = kBaseProtocolVersion;
  ByteWriter results_;
  DurableTables durable_tables_;
  ByteWriter durable_delta_;
};

}  // namespace chainkeeper
