// The refill time of a bucket, which a low rate can make longer than any valid time.
#pragma once

#include <algorithm>
#include <chrono>

#include "chainkeeper/time.h"
#include "chainkeeper/token_bucket.h"

namespace chainkeeper::rate_limiter {

// Returns how long an empty bucket takes to refill, up to 100 years.
inline Duration get_refill_duration(const RateLimit& limit) {
  const Time time = TokenBucket(limit, Time{})
                        .get_credit_time(limit.burst_byte_count * TokenBucket::kUnitsPerByte);
  return std::min<Duration>(time.time_since_epoch(), std::chrono::years{100});
}

// `time` must be valid. The result is valid for any `duration`.
inline Time add_saturating(Time time, Duration duration) {
  return time + std::clamp(duration, Duration::zero(), kNever - time);
}

}  // namespace chainkeeper::rate_limiter
