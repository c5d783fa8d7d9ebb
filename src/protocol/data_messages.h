// Messages between partition leaders, instances and shard leaders.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/shared_bytes.h"
#include "chainkeeper/host_id.h"
#include "protocol/snapshot.h"
#include "protocol/types.h"
#include "runtime/action.h"
#include "runtime/event.h"
#include "runtime/timer_step.h"
#include "state/table_set.h"

namespace chainkeeper {

// Starts each message from a leader to an instance. The instance ignores an outdated leader.
struct LeaderHeader {
  std::uint16_t partition = 0;
  Generation generation = 0;
  std::uint64_t term = 0;
  std::uint32_t attempt = 0;  // Counts the times that the leader went back to resend.
  BatchIndex checkpoint = 0;  // The last batch whose commit entry is on a majority.
  RecoveryEpoch recovery_epoch = 0;
  ProtocolVersion protocol_version = kBaseProtocolVersion;  // That the partition has logged.
};

// Asks for an InstancePosition.
struct ProbeInstance {
  static constexpr MessageType kType = MessageType::kProbeInstance;
  LeaderHeader header;
  // These two are as of the checkpoint.
  std::vector<FunctionConfig> functions;  // Of the segment.
  ConfigVersion config_version{};
  // What the leader has sent so far, so that the instance can tell whether it lost a message.
  BatchIndex last_followed_batch = 0;
  BatchIndex last_dispatched_batch = 0;
  bool is_urgent = false;      // Packets wait for an instance.
  std::vector<NodeId> voters;  // They get the instance's HangNotices.
};

enum class CacheState : std::uint8_t { kUnavailable, kAbsent, kLoading, kLoaded };

struct InstancePosition {
  static constexpr MessageType kType = MessageType::kInstancePosition;
  std::uint16_t partition = 0;
  Generation generation = 0;
  std::uint64_t term = 0;
  std::uint32_t attempt = 0;
  CacheState state = CacheState::kUnavailable;  // kUnavailable: the segment is not loaded.
  BatchIndex finished_batch = 0;   // Both phases and all operations are done up to here.
  BatchIndex processed_batch = 0;  // The process phase is done up to here.
  bool has_gap = false;            // A message of this attempt is missing.
  bool is_cut_from_shard = false;
  bool gets_shard_replies = false;  // Recently, for any partition.
  BuildId build{};
};

// Replaces the instance's cache by the segment's tables as of the header's checkpoint.
struct LoadState {
  static constexpr MessageType kType = MessageType::kLoadState;
  LeaderHeader header;
  ConfigVersion config_version{};
  SnapshotHandle snapshot;
  ShardGenerations shard_generations;  // Of the header's recovery epoch.
  FetchPriority priority = FetchPriority::kUrgent;
  std::vector<FunctionConfig> functions;  // Of the segment.
};

// Of all functions' results for one batch, which one log entry, and so one message, must hold. A
// batch with more is split; see SplitEntry.
inline constexpr std::size_t kMaxBatchResultBytes = kMaxMessageBytes - (std::size_t{16} << 20U);

inline std::size_t count_result_bytes(const std::vector<SharedBytes>& results) {
  std::size_t byte_count = 0;
  for (const SharedBytes& result : results) byte_count += result.size();
  return byte_count;
}

using PhaseDeltas = std::array<ByteView, kPhaseCount>;

// What one function produced for one batch. Every instance produces the same bytes.
struct FunctionResult {
  ByteView actions;
  ByteView emitted_bytes;
  ByteView events;
  PhaseDeltas deltas;
  ByteView durable_tables;  // From encode_durable_tables.
  // Both as in FunctionOutput.
  Time deferred_deadline = kNever;
  std::uint64_t deferred_table_mask = 0;
  // Without a value, every later packet depends on the result's durable changes and records.
  AddedField<8, std::optional<std::vector<HostRange>>> dependent_hosts;

  ActionList get_action_list() const { return {actions, emitted_bytes}; }
};

// The changes of a committed batch, for an instance that did not produce them.
struct FollowBatch {
  static constexpr MessageType kType = MessageType::kFollowBatch;
  LeaderHeader header;
  BatchIndex batch = 0;
  Time end_time;
  std::vector<PhaseDeltas> deltas;  // By function of the segment.
};

struct ProcessBatch {
  static constexpr MessageType kType = MessageType::kProcessBatch;
  LeaderHeader header;
  BatchIndex batch = 0;
  std::uint64_t first_sequence = 0;
  Time end_time;
  ConfigVersion config_version{};  // At the start of the batch.
  SharedBytes input;  // Records for a segment that needs payload; otherwise descriptors.
  std::vector<ByteView> earlier_actions;  // Of each earlier function.
  AddedField<8, bool> is_renumbered;      // As in ShardRequest.
  AddedField<8, std::optional<TimerStep>> timer_step;
#ifdef CHAINKEEPER_NEXT_RELEASE
  AddedField<9, std::uint64_t> input_byte_count;
#endif
};

// Sent once all shared operations of the batch are committed.
struct BatchResult {
  static constexpr MessageType kType = MessageType::kBatchResult;
  std::uint16_t partition = 0;
  Generation generation = 0;
  RecoveryEpoch recovery_epoch = 0;
  BatchIndex batch = 0;
  std::vector<SharedBytes> results;  // An encoded FunctionResult for each function of the segment.
  SharedBytes parser_actions;        // Only from a segment that needs payload.
  // As BatchStep::kProcess and BatchStep::kShards. Only these differ between instances.
  Duration process_time{};
  Duration shard_time{};
  // The sizes of the results if together they exceed kMaxBatchResultBytes, and are left out.
  AddedField<8, std::vector<std::uint64_t>> omitted_byte_counts;
  // The sum of FunctionOutput::timer_byte_count, if that is large.
  AddedField<8, std::uint64_t> timer_byte_count;
};

struct DetachInstance {
  static constexpr MessageType kType = MessageType::kDetachInstance;
  LeaderHeader header;
};

// Reports that an instance's event loop hangs, or has crashed. With a `partition` it goes to that
// group's voters, and otherwise to the leaders of all the instance's partitions.
struct HangNotice {
  static constexpr DatagramType kType = DatagramType::kHangNotice;
  std::uint64_t sender_incarnation = 0;
  std::optional<std::uint16_t> partition;  // Whose batch a function is running, if any.
  // The other fields require a `partition`.
  Generation generation = 0;
  FunctionId function_id = 0;  // Of the segment's first function.
  BuildId build{};
  BatchIndex batch = 0;  // It must be last, since the transport appends it.
};

// For the members that a group has gained since the instance began to hang.
struct RelayedHangNotice {
  static constexpr DatagramType kType = DatagramType::kRelayedHangNotice;
  NodeId instance;
  HangNotice notice;
};

// Reports a determinism violation.
struct HaltPartition {
  static constexpr MessageType kType = MessageType::kHaltPartition;
  std::uint16_t partition = 0;
  Generation generation = 0;
  std::string reason;
};

// Reports that a shard answered from a later generation than the partition uses.
struct ShardRecovered {
  static constexpr MessageType kType = MessageType::kShardRecovered;
  std::uint16_t partition = 0;
  GroupId shard;
  Generation shard_generation = 0;
};

// Identifies the operations of one batch and phase for one shard.
struct ShardRequestId {
  GroupId shard;
  std::uint16_t partition = 0;
  Generation partition_generation = 0;
  RecoveryEpoch recovery_epoch = 0;
  Phase phase = Phase::kProcess;
  BatchIndex batch = 0;
  std::uint32_t attempt = 0;  // Counts the times that the instance resent; only echoed.
  bool is_probe = false;      // Sent again after a timeout; only echoed.
  // Set by an instance that cannot reach the leader, and sends to a follower. That forwards the
  // request, and its reply.
  std::optional<NodeId> relayed_client;
};

struct ShardRequest {
  static constexpr MessageType kType = MessageType::kShardRequest;
  ShardRequestId id;
  // The number of earlier operations from this partition and phase, so the shard can refuse a gap.
  std::uint64_t first_index = 0;
  BatchIndex checkpoint = 0;  // The shard may forget the results of batches up to here.
  bool is_oldest = false;     // Every earlier request is known to have been executed.
  ByteView operations;
  // The batch was pending at a SplitEntry. Operations that the shard has executed with these
  // indexes must be the same.
  AddedField<8, bool> is_renumbered;
};

enum class ShardStatus : std::uint8_t {
  kExecuted,  // Now or earlier.
  kGap,       // An earlier request is missing.
  kStale,     // The batch is committed and its results are forgotten, or it runs again.
  kMismatch,  // An earlier request for these operations had other bytes.
};

// Sent only after the request is committed.
struct ShardReply {
  static constexpr MessageType kType = MessageType::kShardReply;
  ShardRequestId id;
  ShardStatus status = ShardStatus::kExecuted;
  std::uint64_t first_position = 0;
  std::optional<Time> time;
  SharedBytes results;
  Generation shard_generation = 0;
  ShardErrors errors;     // Since the previous request that the shard executed.
  Duration clock_step{};  // As in SharedOrder.
};

}  // namespace chainkeeper
