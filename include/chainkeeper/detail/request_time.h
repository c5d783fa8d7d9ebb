// Orders a RADIUS request that has waited against an operator's commands.
#pragma once

#include <algorithm>
#include <chrono>

#include "chainkeeper/context.h"

namespace chainkeeper::detail {

inline constexpr Duration kMaxRequestWait = std::chrono::hours(24);

// How far a listener's clock may be behind the stamp clock. A request that was sent after a
// command's confirmation must replace that command.
inline constexpr Duration kListenerClockTolerance = std::chrono::milliseconds(250);

// On the listener's clock, so a step of the client's clock does not change it.
inline Time get_first_send_time(const SessionReport& report) {
  return report.arrival_time - std::chrono::seconds(report.delay_seconds.value_or(0));
}

// The request must not undo a command whose stamp is after the result. That is kNever if the two
// times cannot be compared.
inline Time get_command_cutoff(const SessionReport& report, const Context& context) {
  if (!context.has_live_clock() || report.arrival_time == Time{}) return kNever;
  return std::max(get_first_send_time(report) + kListenerClockTolerance,
                  context.get_time() - kMaxRequestWait);
}

}  // namespace chainkeeper::detail
