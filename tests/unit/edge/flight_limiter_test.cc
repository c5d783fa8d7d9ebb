#include "edge/flight_limiter.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

// Returns a limiter that is full with the records before 10, and before 20 a millisecond later.
FlightLimiter make_full_limiter() {
  FlightLimiter limiter;
  limiter.record_frame(10, FlightLimiter::kMaxBytes / 2, MonotonicTime{});
  EXPECT_TRUE(limiter.can_send_frame());
  limiter.record_frame(20, FlightLimiter::kMaxBytes / 2, MonotonicTime{1ms});
  return limiter;
}

TEST(FlightLimiterTest, CountsAFrameUntilItsLastRecordHasAnOutcome) {
  FlightLimiter limiter = make_full_limiter();

  limiter.retire_frames(9, MonotonicTime{2ms});
  EXPECT_FALSE(limiter.can_send_frame());
  limiter.retire_frames(10, MonotonicTime{2ms});
  EXPECT_TRUE(limiter.can_send_frame());
}

TEST(FlightLimiterTest, AllowsMaxBytesPerMaxAgeWithoutAnyOutcome) {
  FlightLimiter limiter = make_full_limiter();
  const MonotonicTime expiry_time{FlightLimiter::kMaxAge};

  limiter.retire_frames(0, expiry_time - 1us);
  EXPECT_FALSE(limiter.can_send_frame());
  limiter.retire_frames(0, expiry_time);
  EXPECT_TRUE(limiter.can_send_frame());
  limiter.record_frame(30, FlightLimiter::kMaxBytes / 2, expiry_time);
  EXPECT_FALSE(limiter.can_send_frame());
}

}  // namespace
}  // namespace chainkeeper
