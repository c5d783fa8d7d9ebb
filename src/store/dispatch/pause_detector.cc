#include "store/dispatch/pause_detector.h"

#include <algorithm>

#include "base/smoothed_delay.h"

namespace chainkeeper {
namespace {

constexpr Duration kMinResultTimeout = 1ms;
constexpr int kResultTimeoutFactor = 3;  // Of the mean wait.
// A busy instance reads heartbeats once per millisecond.
constexpr Duration kMinPongTimeout = 1500us;
constexpr int kPongTimeoutFactor = 4;  // Of the round trip.

}  // namespace

void PauseDetector::record_progress(Duration wait) {
  mean_wait_ = smooth_delay(mean_wait_, wait, /*weight=*/16);
  reset();
}

MonotonicTime PauseDetector::poll(MonotonicTime wait_start, MonotonicTime now) {
  if (answer_count_ && peers_.get_answer_count(instance_) != *answer_count_) reset();
  if (!answer_count_) {
    // The interval grows during a long wait.
    const MonotonicTime last_time = std::max(wait_start, ping_time_);
    const MonotonicTime due_time = last_time + (last_time - wait_start) / 2 +
                                   std::max(kMinResultTimeout, kResultTimeoutFactor * mean_wait_);
    if (now < due_time) return due_time;
    ping_time_ = now;
    answer_count_ = peers_.get_answer_count(instance_);
    peers_.send_extra_heartbeat(instance_);
  }
  const MonotonicTime deadline =
      ping_time_ + std::max(kMinPongTimeout, kPongTimeoutFactor * peers_.get_round_trip_time());
  is_paused_ = now >= deadline;
  return is_paused_ ? MonotonicTime::max() : deadline;
}

void PauseDetector::reset() {
  answer_count_.reset();
  is_paused_ = false;
}

}  // namespace chainkeeper
