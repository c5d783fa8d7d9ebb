// The operations on a source's state. A shard executes those of a remote source, and the complete
// phase of its own partition those of a subscriber.
//
// A partition sends BeginAttempt for each attempt that reaches it undropped. If the attempt is
// tracked, exactly one RecordAnswer, RecordFailure or DiscardAttempt follows, even if a block
// refused it: the process phase, which sees the outcome, never learns of the refusal.
//
// Until an upgrade is finalized, the replicas of a shard run two builds and must agree. So the
// effects that state version 4 has added need an operation with a code above 15, or a field that
// is zero in version 3.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>

#include "chainkeeper/address.h"
#include "chainkeeper/host_id.h"
#include "chainkeeper/packet.h"
#include "chainkeeper/time.h"

namespace chainkeeper::scan_detector {

// Halves the size of a duration in an operation.
using Milliseconds = std::chrono::duration<std::uint32_t, std::milli>;

// The bound on the distinct failed targets that are stored for one source.
inline constexpr std::uint16_t kMaxTargetsPerSource = 65535;

inline constexpr std::size_t kSampleTargetCount = 5;

// Evidence is kept for this long after it has left the window, for outcomes that the cluster has
// delayed. An attempt and its answer can each wait for the edge timeout, by default 30 s.
inline constexpr std::chrono::seconds kMaxOutcomeDelay{60};

// Progress::complete_until is older only during a fault.
inline constexpr std::chrono::seconds kMaxNormalProgressLag{1};

// In order of precedence: a block replaces only a block of a lower kind.
enum class BlockKind : std::uint8_t {
  kNone,
  kAlert,  // A detection in alert-only mode. It drops nothing, and suppresses further events.
  kAutomatic,
  kManual,
};

// Which blocks drop the new flows of a source.
enum class Enforcement : std::uint8_t { kNone, kManualBlocks, kAllBlocks };

// The stamp of an attempt's first packet. Unique among the attempts that await an outcome.
struct AttemptId {
  std::uint32_t sequence = 0;  // The low bits.
  std::uint32_t partition = 0;
};

struct Target {
  IpAddress address;
  std::uint16_t port = 0;

  friend bool operator==(const Target&, const Target&) = default;
};

// `direction` is that of the attempt.
inline Target get_target(const FlowKey& flow, Direction direction) {
  return direction == Direction::kOutbound ? Target{flow.remote_address, flow.remote_port}
                                           : Target{flow.local_address, flow.local_port};
}

// It is the HostId of ::/64, which no host has.
inline constexpr HostId kAllSources{};

// A reply can answer only an attempt of its own class.
enum class AttemptClass : std::uint8_t { kTcp, kUdp, kEcho, kHairpin };
inline constexpr std::size_t kAttemptClassCount = 4;
using AttemptClassMask = std::uint8_t;  // Bit N stands for the class with the value N.

inline AttemptClass get_attempt_class(std::uint8_t protocol, bool is_hairpin) {
  if (is_hairpin) return AttemptClass::kHairpin;
  if (protocol == kTcp) return AttemptClass::kTcp;
  return protocol == kUdp ? AttemptClass::kUdp : AttemptClass::kEcho;
}

// An attempt's first packet left the cluster between these times.
struct AttemptSpan {
  Time arrival_time;
  Time departure_time;
};

// The attempts that left in this interval had no working path.
struct Outage {
  Time start;
  Time end;

  bool overlaps(const AttemptSpan& attempt) const {
    return attempt.departure_time != Time{} && start <= attempt.departure_time &&
           attempt.arrival_time < end;
  }
};

// What an operation needs to add a source.
struct SourceParameters {
  Milliseconds window{};
  std::uint32_t max_row_count = 0;  // The source gets no row if the table has this many.
};

// When failures start a block.
struct DetectionRule {
  Milliseconds block_duration{};
  std::uint32_t failure_ratio_thousandths = 0;
  std::uint16_t threshold = 0;
  BlockKind block_kind = BlockKind::kNone;  // With kNone, a failure changes only the totals.
  std::uint8_t is_version_4 = 0;

  bool exceeds_ratio(std::uint64_t target_count, std::uint64_t answer_count) const {
    return target_count * 1000 > answer_count * failure_ratio_thousandths;
  }
};

enum class EventKind : std::uint8_t {
  kNone,
  kScan,
  kSuspicion,  // A scan only if the unknown attempts failed. It starts no block.
};

enum class Withdrawal : std::uint8_t { kNone, kLateAnswers, kOutage, kLoss };

// The evidence for a block, and the events to emit for it.
struct Detection {
  std::uint64_t attempt_count = 0;
  std::uint64_t answered_count = 0;
  std::uint64_t failed_count = 0;
  std::uint64_t refused_count = 0;
  DetectionRule rule;
  Milliseconds window{};
  std::uint32_t window_answer_count = 0;
  std::uint16_t window_target_count = 0;
  std::array<Target, kSampleTargetCount> samples{};  // The newest first; unused entries are zero.
  EventKind event_kind = EventKind::kNone;
  Withdrawal withdrawal = Withdrawal::kNone;  // Of the source's previous block.
  std::array<std::uint8_t, 2> reserved{};
  std::uint32_t window_unknown_count = 0;
};

struct Refusal {
  // Relative, because a shard and a partition have different clocks. Zero if no block applies.
  Duration remaining_block_time{};
  Detection detection;  // Has an event if this attempt has confirmed or cancelled one.
};

struct SourceOperation {
  HostId source{};

  std::uint64_t get_shard_key() const { return hash_value(source); }
};

// Counts an attempt.
struct BeginAttempt : SourceOperation {
  static constexpr std::uint8_t kCode = 1;
  using Result = Refusal;

  SourceParameters parameters;
  std::uint32_t sequence = 0;
  std::uint16_t partition = 0;
  Enforcement enforcement = Enforcement::kNone;
  // If 0, no outcome follows, and the attempt is counted only if it is refused.
  std::uint8_t is_tracked : 1 = 0;
  std::uint8_t is_version_4 : 7 = 0;
  Time complete_until;  // Of the partition.
};

struct RecordAnswer : SourceOperation {
  static constexpr std::uint8_t kCode = 2;
  using Result = Detection;

  AttemptId attempt;
  Time time;  // As in RecordFailure.
};

struct RecordFailure : SourceOperation {
  static constexpr std::uint8_t kCode = 3;
  using Result = Detection;

  AttemptId attempt;  // Unused if is_new_attempt.
  // The outcome's time in the window. No delay in the cluster changes it: with a live clock it is
  // the attempt's arrival, plus attempt_timeout if there was no reply.
  Time time;
  // Without delays, an attempt that arrived before this time could have been answered first.
  Time end_time;
  // Its departure_time is zero for a rejection by the target, which no outage can have caused.
  AttemptSpan span;
  // Unless it is zero, a block that this failure starts is provisional until `complete_until` has
  // reached this time.
  Time report_time;
  SourceParameters parameters;
  DetectionRule rule;
  std::uint32_t max_target_row_count = 0;
  Target target;
  std::uint8_t is_new_attempt = 0;  // If not 0, the attempt failed on its first packet.
  std::uint8_t is_unknown : 1 = 0;  // If not 0, the cluster may have lost the attempt or its reply.
  // If not 0, the unknown attempt had no answer. Its target is still no proof, for lack of a time.
  std::uint8_t is_unanswered : 7 = 0;
  // If not 0, this is a rejection while other replies may be waiting in the cluster. A block is
  // then provisional only if answers to the source's pending attempts would disprove it.
  std::uint8_t is_stalled = 0;
  std::uint8_t is_hairpin : 1 = 0;      // If not 0, the target is another subscriber.
  AttemptClassMask class_mask : 7 = 0;  // Empty if no late answer can follow.
  // As ServiceHistory::get_missing_answer_count. It replaces a lower count of answers.
  std::uint16_t missing_answer_count = 0;
};

// Counts an attempt that an earlier function refused.
struct RecordRefusal : SourceOperation {
  static constexpr std::uint8_t kCode = 4;
  using Result = bool;  // Never returned.

  SourceParameters parameters;
};

// Asks whether a block applies to a retransmission. Counts nothing.
struct QueryBlock : SourceOperation {
  static constexpr std::uint8_t kCode = 5;
  using Result = Duration;  // As Refusal::remaining_block_time.

  Enforcement enforcement = Enforcement::kNone;
  // If not 0, an earlier function dropped all previous packets of the flow, so it is still new.
  std::uint8_t is_new_flow = 0;
  std::array<std::uint8_t, 6> reserved{};
};

// Sets a manual block, or lifts any block if `duration` is zero. Returns false if the source table
// is full, or if there is no block to lift.
struct SetBlock : SourceOperation {
  static constexpr std::uint8_t kCode = 6;
  using Result = bool;

  SourceParameters parameters;
  Milliseconds duration{};
  std::uint32_t reserved = 0;
};

// Removes a target that has answered after its attempt failed.
struct WithdrawTarget : SourceOperation {
  static constexpr std::uint8_t kCode = 7;
  using Result = Detection;

  Target target;
  std::array<std::uint8_t, 6> reserved{};
  Time arrival_time;
};

// Withdraws a recent block that one of `outages` caused, or else reports it if that is due.
struct ReviewBlock : SourceOperation {
  static constexpr std::uint8_t kCode = 8;
  using Result = Detection;

  Time complete_until;              // Of the partition.
  std::array<Outage, 2> outages{};  // Of the source's public address, and of its IP version.
  Enforcement enforcement = Enforcement::kNone;
  std::array<std::uint8_t, 7> reserved{};
};

// Ends an attempt that was pending when its subscriber was released.
struct DiscardAttempt : SourceOperation {
  static constexpr std::uint8_t kCode = 9;
  using Result = bool;  // Never returned.

  AttemptId attempt;
};

// Counts a possible attempt whose outcome the partition cannot see, like an unknown one. It changes
// no total.
struct RecordUntrackedAttempt : SourceOperation {
  static constexpr std::uint8_t kCode = 16;
  using Result = Detection;

  SourceParameters parameters;
  Time arrival_time;
};

// Reports a reload that has lengthened `window`.
struct RecordLongerWindow {
  static constexpr std::uint8_t kCode = 17;
  using Result = bool;  // Never returned.

  Time end_time;  // Later answers are stored for the new window.
  std::uint64_t shard = 0;

  std::uint64_t get_shard_key() const { return shard; }
};

// Reports packets that a partition may have lost.
struct RecordLoss {
  static constexpr std::uint8_t kCode = 15;
  using Result = bool;  // Never returned.

  Time start;
  Time end;
  Duration retention{};  // How long the loss can matter for a block.
  std::uint32_t shard = 0;
  std::uint32_t is_hairpin = 0;  // See Progress::last_hairpin_loss_time.

  std::uint64_t get_shard_key() const { return shard; }
};

// Reports shed packets that may have been late answers to any failed attempts of one class.
struct RecordLostAnswers {
  static constexpr std::uint8_t kCode = 18;
  using Result = bool;  // Never returned.

  HostId source = kAllSources;
  Time start;
  Time end;
  Duration retention{};     // As in RecordLoss.
  std::uint32_t shard = 0;  // Only for kAllSources.
  AttemptClass attempt_class = AttemptClass::kTcp;
  std::array<std::uint8_t, 3> reserved{};

  std::uint64_t get_shard_key() const { return source == kAllSources ? shard : hash_value(source); }
};

// Reports shed packets that may have been late answers to any failed attempts at one target.
struct RecordLostSender {
  static constexpr std::uint8_t kCode = 21;
  using Result = bool;  // Never returned.

  Time start;
  Time end;
  Duration retention{};  // As in RecordLoss.
  std::uint32_t shard = 0;
  Target target;
  AttemptClass attempt_class = AttemptClass::kTcp;
  std::uint8_t reserved = 0;

  std::uint64_t get_shard_key() const { return shard; }
};

// The next four move blocks after a change of the subscriber prefixes.

// Continues a block, unless the source has one that takes precedence.
struct ImportBlock : SourceOperation {
  static constexpr std::uint8_t kCode = 11;
  using Result = bool;  // Never returned.

  Time start;
  Time end;
  Milliseconds window{};
  BlockKind kind = BlockKind::kNone;
  std::array<std::uint8_t, 3> reserved{};
};

// Lifts the block of a source, and returns it.
struct TakeBlock : SourceOperation {
  static constexpr std::uint8_t kCode = 12;
  using Result = ImportBlock;
};

// Moves a partition's blocks of former subscribers to the shards. It is always deferred.
struct ExportBlocks {
  static constexpr std::uint8_t kCode = 13;
  using Result = bool;  // Never returned.

  std::uint8_t reserved = 0;

  static std::uint64_t get_shard_key() { return 0; }
};

// Ends a shard's blocks of those `hosts` that are not the first of a subscriber. They are those of
// former, smaller subscribers.
struct EndFormerBlocks {
  static constexpr std::uint8_t kCode = 19;
  using Result = bool;  // Never returned.

  HostRange hosts;
  std::uint64_t hosts_per_subscriber = 1;  // A power of two.
  std::uint64_t shard = 0;

  std::uint64_t get_shard_key() const { return shard; }
};

// Rebuilds a partition's manual blocks from their durable table. It is always deferred.
struct RestoreBlocks {
  static constexpr std::uint8_t kCode = 14;
  using Result = bool;  // Never returned.

  std::uint8_t reserved = 0;

  static std::uint64_t get_shard_key() { return 0; }
};

// Makes a release keep a manual block that started after `command_cutoff`. It is always deferred.
struct KeepLaterBlock {
  static constexpr std::uint8_t kCode = 20;
  using Result = bool;  // Never returned.

  Time command_cutoff;

  static std::uint64_t get_shard_key() { return 0; }
};

inline bool is_ipv4(HostId host) { return static_cast<std::uint64_t>(host) >= kFirstIpv4HostId; }

}  // namespace chainkeeper::scan_detector
