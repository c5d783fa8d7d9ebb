#include "net/slowdown.h"

#include <algorithm>

#include "base/invariant.h"

namespace chainkeeper {

int get_tolerated_percent(int usual_percent) { return std::min(5 * usual_percent / 2, 45); }

// The share of one node varies about as much as the usual share is high, so the margin grows with
// that. It ends at the point where `other` runs for twice as much of the time as this node.
bool Slowdown::should_yield_to(const Slowdown& other, int usual_percent) const {
  const int expected_percent = std::max<int>(
      {other.descheduled_percent, usual_percent, other.has_penalty ? kSlowPercent : 0});
  const int margin_percent =
      std::clamp((100 - expected_percent) / 2, kSlowPercent, kSlowPercent + 2 * expected_percent);
  return descheduled_percent >= expected_percent + margin_percent;
}

void SlowdownTracker::record_interval(Duration interval, Duration descheduled_time,
                                      MonotonicTime now) {
  // A node that runs half of the time is then slow after 300 ms.
  constexpr Duration kSmoothingTime = 400ms;
  // One pause says little about the next second, so it moves no work away. A long one only keeps
  // work from returning.
  constexpr Duration kMaxCountedPause = 90ms;
  constexpr Duration kPenalizedPause = 130ms;
  CHECK_INVARIANT(descheduled_time >= 0s && descheduled_time <= interval,
                  "descheduled_time is {} ns of {} ns", descheduled_time.count(), interval.count());
  descheduled_time_ += descheduled_time;
  const Duration running_time = interval - descheduled_time;
  const Duration counted_time = std::min(descheduled_time, running_time + kMaxCountedPause);
  descheduled_share_ = (descheduled_share_ * kSmoothingTime + counted_time) /
                       (kSmoothingTime + running_time + counted_time);
  slowdown_.descheduled_percent = static_cast<std::uint8_t>(100 * descheduled_share_);
  if (slowdown_.descheduled_percent >= kSlowPercent || descheduled_time > kPenalizedPause)
    penalty_.record_fault(now);
  slowdown_.has_penalty = penalty_.is_active(now);
}

}  // namespace chainkeeper
