#include "protocol/pause_filter.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

// A node with one timer of kPeriod.
class PauseFilterTest : public testing::Test {
 protected:
  static constexpr Duration kPeriod = 10ms;

  // Sleeps until the timer, and wakes `delay` later. Returns the length of the sleep.
  Duration run_period(Duration delay, bool is_descheduled = true) {
    const MonotonicTime deadline = time + kPeriod;
    const Duration sleep = filter.restore_deadline(deadline, is_descheduled) - host_time;
    host_time += sleep + delay;
    time = filter.filter_time(host_time);
    EXPECT_GE(time, deadline);
    return sleep;
  }

  Duration run_periods(int count, Duration delay, bool is_descheduled = true) {
    for (; count > 1; --count) run_period(delay, is_descheduled);
    return run_period(delay, is_descheduled);
  }

  PauseFilter filter;
  MonotonicTime host_time{1s};
  MonotonicTime time = filter.filter_time(host_time);
};

TEST_F(PauseFilterTest, SinglePausesCountForTheLimitAndLengthenNoSleep) {
  for (int count = 0; count < 10; ++count) {
    const MonotonicTime start_time = time;
    run_period(60s);
    EXPECT_EQ(time - start_time, kPeriod + PauseFilter::kMaxCountedPause);
    for (int period = 0; period < 10; ++period) EXPECT_EQ(run_period(50us), kPeriod);
  }
}

TEST_F(PauseFilterTest, ShortDelaysAndLongHandlersLengthenNoSleep) {
  EXPECT_EQ(run_periods(200, PauseFilter::kToleratedWakeDelay), kPeriod);
  EXPECT_EQ(run_periods(200, 100ms, /*is_descheduled=*/false), kPeriod);
  EXPECT_EQ(time, host_time);
}

TEST_F(PauseFilterTest, StarvedNodeSleepsForAtLeastAsLongAsItWaits) {
  for (const Duration delay : {10ms, 20ms, 50ms}) EXPECT_GE(run_periods(200, delay), delay);
}

TEST_F(PauseFilterTest, WaitsForACpuScaleNoTimeout) {
  run_periods(200, 50ms);
  EXPECT_EQ(time, host_time);
  EXPECT_EQ(filter.restore_deadline(time + 1s, /*is_descheduled=*/true), host_time + 1s);
}

TEST_F(PauseFilterTest, LongerSleepIsBoundedAndEndsWithinThreeSeconds) {
  EXPECT_LE(run_periods(200, 400ms), PauseFilter::kMaxExtendedSleep);
  const MonotonicTime end_time = host_time + 3s;
  while (host_time < end_time) run_period(50us);
  EXPECT_EQ(run_period(50us), kPeriod);
}

TEST_F(PauseFilterTest, LongerSleepEndsAlthoughInputPrecedesEveryDeadline) {
  ASSERT_GT(run_periods(200, 50ms), kPeriod);
  for (const MonotonicTime end_time = host_time + 6s; host_time < end_time;) {
    filter.restore_deadline(time + kPeriod, /*is_descheduled=*/true);
    host_time += 1ms;
    time = filter.filter_time(host_time);
  }
  EXPECT_EQ(run_period(0s), kPeriod);
}

}  // namespace
}  // namespace chainkeeper
