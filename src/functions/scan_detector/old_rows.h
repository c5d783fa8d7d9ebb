// The rows of state versions 0 to 2 that version 3 has changed.
#pragma once

#include <array>
#include <cstdint>

#include "chainkeeper/time.h"
#include "operations.h"

namespace chainkeeper::scan_detector {

struct OldSource {
  std::array<std::uint64_t, 4> totals{};  // Attempts, answered, failed and refused.
  Time idle_deadline;
  Time block_end;
  Milliseconds window{};
  std::uint16_t target_count = 0;
  std::uint8_t is_provisional = 0;
  BlockKind block_kind = BlockKind::kNone;
  std::uint64_t generation = 0;  // The value of each of its current targets.
  Time slice_end;
  std::array<std::uint16_t, 64> answer_counts{};  // The latest first, at 63 to a window.
};

struct OldDetection {
  Detection detection;
  Time attempt_time;
  Time report_time;
  std::uint32_t target_count = 0;
  std::uint32_t answer_count = 0;
};

struct OldPresumedAnswers {
  Time slice_end;
  std::array<std::uint16_t, 64> answer_counts{};
};

}  // namespace chainkeeper::scan_detector
