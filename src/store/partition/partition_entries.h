// The entries of a partition's log.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/control_messages.h"
#include "protocol/edge_frames.h"
#include "protocol/edge_status.h"
#include "protocol/event_messages.h"
#include "runtime/event.h"
#include "runtime/timer_step.h"

namespace chainkeeper {

// An edge's incarnation; 0 for the records that a leader creates.
using EdgeId = std::uint64_t;

// Consecutive records of one edge within a batch.
struct RecordRun {
  EdgeId edge = 0;
  SocketAddress edge_address;
  EdgeSequence first_edge_sequence = 0;
  EdgeSequence acknowledged = 0;  // As in AcknowledgeEntry.
  std::uint32_t record_count = 0;
  std::uint32_t sequence_count = 0;  // See takes_sequence.
  std::uint32_t record_byte_count = 0;
  Time end_time;
  ArrivalMapping arrivals;
  bool has_packets = false;
  bool has_second_pass = false;  // See is_second_pass.

  EdgeSequence get_edge_end() const { return first_edge_sequence + record_count; }
};

// Fixes the order and the times of one batch. Its counts are the sums over `runs`.
struct StampEntry {
  std::uint32_t record_count = 0;
  std::uint32_t sequence_count = 0;
  Time end_time;
  ConfigVersion reloaded_version{};  // Of the last reload record; zero if there is none.
  bool has_recovery = false;
  std::uint32_t record_byte_count = 0;
  // Removed from the log once the batch is committed, so a deferred follower never receives them.
  SharedBytes records;
  std::vector<RecordRun> runs;          // In the order of `records`; at least one.
  std::vector<ProgressStamp> progress;  // Repeats its progress records.

  bool has_lost_records() const { return records.size() < record_byte_count; }
};

// The results of the whole chain for the batch after the checkpoint.
struct CommitEntry {
  BatchIndex batch = 0;
  BatchIndex followed_batch = 0;  // Every assigned instance has the deltas up to here.
  SharedBytes parser_actions;
  std::vector<SharedBytes> results;  // An encoded FunctionResult for each function.
};

// The edge has, or has forfeited, the outcomes before `sequence`.
struct AcknowledgeEntry {
  EdgeId edge = 0;
  EdgeSequence sequence = 0;
  AddedField<8, EdgeSequence> received;  // As in EdgeSession.
};

struct AcknowledgeEventsEntry {
  EventPosition position;
  std::vector<RegisteredCollector> collectors;
};

struct AssignEntry {
  NamedAssignment assignment;
};

struct PauseEntry {
  PauseRevision revision = 0;
};

// Precedes the stamp of a reload to `version`. The batches after that one pass `chain`.
struct ChainEntry {
  ConfigVersion version{};
  Chain chain;
};

// The batches after the checkpoint run `segment` on `build`.
struct BuildEntry {
  std::string segment;
  BuildId build{};
};

// The entries after it, and the batches that they stamp, may use the additions of `version`.
struct VersionEntry {
  ProtocolVersion version = 0;
};

#ifdef CHAINKEEPER_NEXT_RELEASE
// Adds to Core::input_byte_count.
struct InputSizeEntry {
  AddedField<9, std::uint64_t> byte_count;
};
#endif

// Precedes the first stamp of a generation above 0.
struct RecoveryEntry {
  Generation generation = 0;
  std::optional<ChainEntry> cluster_chain;  // As in RecoverGroup.
  // The last batch that the survivor knew to be committed. Another leader may have given the later
  // positions to other batches.
  EventPosition kept;
};

// Starts the next recovery epoch. No commit entry after it has a result of an earlier epoch.
struct ShardRecoveryEntry {
  GroupId shard;
  Generation generation = 0;
};

// Each gives the next batch that notice.
using ClockOffsetEntry = ClockOffsetNotice;
using DelayEntry = DelayNotice;

// Why `batch` does not commit, so that the next leader reports it too, and waits for HangNotices.
struct AlarmEntry {
  BatchIndex batch = 0;  // 0 ends the alarm.
  std::string text;
  bool is_halt = false;
};

struct GatewayRegistration {
  GatewayIdentity identity;
  SocketAddress address;
  EdgeRole role = EdgeRole::kGateway;
  Time contact_time;   // It ran until at least then. That is its last status once it is silent.
  Time silence_start;  // Zero unless it is silent.
};

// Lets later leaders wait for a gateway that sends them nothing.
struct GatewayEntry {
  EdgeId edge = 0;
  std::optional<GatewayRegistration> registration;  // Empty removes it.
  Time loss_time;  // Later progress records must report at least this one.
};

// What distinguishes a piece of a split batch from an ordinary batch.
struct PieceRole {
  // If above 0, the piece is a step of the exact timers that are due 1 ns after its start, or the
  // tick that follows these steps. They divide the timers of this many segments, which have already
  // run them all in one batch. The verifier could not reproduce a first execution in steps.
  std::uint8_t stepped_segment_count = 0;
  std::optional<TimerStep> step;  // The time does not advance with it.

  bool operator==(const PieceRole&) const = default;
};

struct BatchPiece {
  StampEntry stamp;  // Without its `records`, which are the next ones of the batch.
  PieceRole role;
};

// Replaces the batch after the checkpoint, whose result is too large, by consecutive batches with
// the same stamps. It renumbers the later ones, and starts the next recovery epoch. Protocol 8 has
// added it.
struct SplitEntry {
  BatchIndex batch = 0;
  std::vector<BatchPiece> pieces;
};

using PartitionEntry =
    std::variant<StampEntry, CommitEntry, AcknowledgeEntry, AcknowledgeEventsEntry, AssignEntry,
                 PauseEntry, RecoveryEntry, ShardRecoveryEntry, ClockOffsetEntry, ChainEntry,
                 BuildEntry, DelayEntry, AlarmEntry, GatewayEntry, VersionEntry, SplitEntry
#ifdef CHAINKEEPER_NEXT_RELEASE
                 ,
                 InputSizeEntry
#endif
                 >;

}  // namespace chainkeeper
