#pragma once

#include <cstdint>

#include "chainkeeper/table.h"

namespace chainkeeper {

// Makes a batch without records run only a part of the exact timers whose deadline is its end time.
// The steps of the complete phase come first, as its timers precede the completions of that time.
struct TimerStep {
  Phase phase = Phase::kProcess;
  std::uint32_t byte_count = 0;  // The timer that takes a function's result beyond it is the last.

  bool operator==(const TimerStep&) const = default;
};

}  // namespace chainkeeper
