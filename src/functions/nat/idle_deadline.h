// Idle deadlines that cause few replicated writes.
#pragma once

#include "chainkeeper/time.h"

namespace chainkeeper::nat {

// An idle row expires at most 1/kDeadlineSlackDivisor of its timeout late, and never early.
inline constexpr int kDeadlineSlackDivisor = 512;

inline Time get_idle_deadline(Time now, Duration timeout) {
  return now + timeout + timeout / kDeadlineSlackDivisor;
}

// Returns the time for which get_idle_deadline returned `deadline`.
inline Time get_refresh_time(Time deadline, Duration timeout) {
  return deadline - get_idle_deadline({}, timeout).time_since_epoch();
}

// A flow gives way to a new one if it stays idle for this period.
struct IdlePeriod {
  Duration required_time{};
  Time start_time;

  Time get_end_time() const { return start_time + required_time; }
};

// Keeps `row` for `timeout` after `now`. The deadline is written only if it is outside the slack,
// so that a train of packets changes nothing.
template <typename Row>
void refresh_deadline(const Row& row, Time now, Duration timeout) {
  const Time deadline = row.get_deadline();
  const Time latest_deadline = get_idle_deadline(now, timeout);
  if (deadline < now + timeout || deadline > latest_deadline) row.set_deadline(latest_deadline);
}

}  // namespace chainkeeper::nat
