// The rows of SourceTracker's tables.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "chainkeeper/time.h"
#include "operations.h"

namespace chainkeeper::scan_detector {

struct Source {
  std::uint64_t attempt_count = 0;  // At least the sum of the next three; the rest are pending.
  std::uint64_t answered_count = 0;
  std::uint64_t failed_count = 0;  // Includes the unknown attempts.
  std::uint64_t refused_count = 0;
  Time idle_deadline;
  Time block_end;
  Time suspicion_end;  // No further suspicion is reported before this time.
  Milliseconds window{};
  // If not 0, the block awaits late answers: it drops nothing, and has no event or listing.
  std::uint8_t is_provisional = 0;
  BlockKind block_kind = BlockKind::kNone;
  std::uint8_t has_hairpin_timeout = 0;
  AttemptClassMask failed_class_mask = 0;  // Of its stored targets, and those of its block.

  std::uint64_t count_pending_attempts() const {
    return attempt_count - answered_count - failed_count - refused_count;
  }
  Time get_end() const { return std::max(idle_deadline, block_end + window); }
  // Its row may still exist, and then stands for no source.
  bool is_forgotten(Time now) const { return now >= get_end() && count_pending_attempts() == 0; }
  BlockKind get_block_kind(Time now) const {
    return now < block_end ? block_kind : BlockKind::kNone;
  }
  Duration get_remaining_block_time(Enforcement enforcement, Time now) const {
    const BlockKind kind = get_block_kind(now);
    const bool is_enforced =
        (kind == BlockKind::kManual && enforcement != Enforcement::kNone) ||
        (kind == BlockKind::kAutomatic && enforcement == Enforcement::kAllBlocks);
    return is_enforced && is_provisional == 0 ? block_end - now : Duration::zero();
  }
};

struct Block {
  Time start;
  Time end;
  BlockKind kind = BlockKind::kNone;
  std::array<std::uint8_t, 3> reserved{};
  Milliseconds window{};  // The source's.
};

// A detection that further outcomes or an outage can still withdraw.
struct RecentDetection {
  Detection detection;  // Its event_kind is kScan until that event is emitted, and then kNone.
  Time time;            // These four are those of the RecordFailure that completed the scan.
  Time end_time;
  AttemptSpan span;
  Time report_time;                 // Once the event is emitted, its time.
  Time window_end_time;             // As ScanWindow::end_time.
  Time window_start_time = kNever;  // Likewise, or kNever if it is not known.
  std::uint32_t target_count = 0;   // With the failures and withdrawals since then.
  std::uint32_t late_answer_count = 0;
  std::uint32_t reserved = 0;
  std::uint32_t missing_answer_count = 0;

  bool is_reported() const { return detection.event_kind == EventKind::kNone; }
  std::uint64_t count_possible_answers() const {
    return std::uint64_t{detection.window_answer_count} + detection.window_unknown_count;
  }
};

}  // namespace chainkeeper::scan_detector
