// The shared operations of the scan detector.
//
// A partition sends BeginAttempt for each attempt that reaches it undropped. If the attempt is
// tracked, exactly one RecordAnswer or RecordFailure follows, even if the shard refused it: the
// process phase, which sees the outcome, never learns of the refusal.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>

#include "chainkeeper/address.h"
#include "chainkeeper/host_id.h"
#include "chainkeeper/time.h"

namespace chainkeeper::scan_detector {

// Halves the size of a duration in an operation.
using Milliseconds = std::chrono::duration<std::uint32_t, std::milli>;

// The bound on the distinct failed targets that are stored for one source.
inline constexpr std::uint16_t kMaxTargetsPerSource = 65535;

inline constexpr std::size_t kSampleTargetCount = 5;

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

// What the shard needs to add a source.
struct SourceParameters {
  Milliseconds window{};
  std::uint32_t max_row_count = 0;  // The source gets no row if the shard has this many sources.
};

struct SourceOperation {
  HostId source{};

  std::uint64_t get_shard_key() const { return hash_value(source); }
};

struct BlockStatus {
  Duration remaining_time{};  // Relative, because a shard and a partition have different clocks.
};

// Counts an attempt. Has a result only if a block refuses it.
struct BeginAttempt : SourceOperation {
  static constexpr std::uint8_t kCode = 1;
  using Result = BlockStatus;

  SourceParameters parameters;
  std::uint32_t sequence = 0;
  std::uint16_t partition = 0;
  Enforcement enforcement = Enforcement::kNone;
  // If 0, no outcome follows, and the attempt is counted only if it is refused.
  std::uint8_t is_tracked = 0;
};

struct RecordAnswer : SourceOperation {
  static constexpr std::uint8_t kCode = 2;
  using Result = bool;  // Never returned.

  AttemptId attempt;
};

// The evidence for a block.
struct Detection {
  std::uint64_t attempt_count = 0;
  std::uint64_t answered_count = 0;
  std::uint64_t failed_count = 0;
  std::uint64_t refused_count = 0;
  std::uint32_t window_answer_count = 0;
  std::uint16_t window_target_count = 0;
  std::array<Target, kSampleTargetCount> samples{};  // The newest first; unused entries are zero.
};

// Has a result only if this failure starts a block.
struct RecordFailure : SourceOperation {
  static constexpr std::uint8_t kCode = 3;
  using Result = Detection;

  AttemptId attempt;  // Unused if is_new_attempt.
  SourceParameters parameters;
  Milliseconds block_duration{};
  std::uint32_t max_target_row_count = 0;
  Target target;
  std::uint16_t threshold = 0;
  BlockKind block_kind = BlockKind::kNone;  // kNone for a source on the allowlist.
  std::uint8_t is_new_attempt = 0;          // If not 0, the attempt failed on its first packet.
  std::array<std::uint8_t, 2> reserved{};
};

// Counts an attempt that an earlier function refused.
struct RecordRefusal : SourceOperation {
  static constexpr std::uint8_t kCode = 4;
  using Result = bool;  // Never returned.

  SourceParameters parameters;
};

// Counts nothing. Has a result only if the source is blocked.
struct QueryBlock : SourceOperation {
  static constexpr std::uint8_t kCode = 5;
  using Result = BlockStatus;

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

}  // namespace chainkeeper::scan_detector
