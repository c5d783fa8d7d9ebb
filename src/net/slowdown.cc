#include "net/slowdown.h"

#include "base/invariant.h"

namespace chainkeeper {

void SlowdownTracker::record_interval(Duration interval, Duration descheduled_time,
                                      MonotonicTime now) {
  // A node that runs half of the time is then slow after 300 ms, and one pause of 130 ms is not.
  constexpr Duration kSmoothingTime = 400ms;
  CHECK_INVARIANT(descheduled_time >= 0s && descheduled_time <= interval,
                  "descheduled_time is {} ns of {} ns", descheduled_time.count(), interval.count());
  descheduled_time_ += descheduled_time;
  descheduled_share_ =
      (descheduled_share_ * kSmoothingTime + descheduled_time) / (kSmoothingTime + interval);
  slowdown_.descheduled_percent = static_cast<std::uint8_t>(100 * descheduled_share_);
  if (slowdown_.descheduled_percent >= kSlowPercent) penalty_.record_fault(now);
  slowdown_.has_penalty = penalty_.is_active(now);
}

}  // namespace chainkeeper
