#include "edge/overload_detector.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

constexpr double kEarlierLoad = 0.1;

// Offers `load` to a partition that delivers `capacity` in a burst after each `gap`, for 3 s.
// Returns whether that counts as an overload.
bool detect_overload(double load, double capacity, Duration gap, Duration initial_backlog = {}) {
  OverloadDetector detector;
  Duration backlog = initial_backlog;
  for (MonotonicTime now{100s}; now < MonotonicTime{103s};) {
    for (const MonotonicTime end = now + gap; now < end; now += 1ms) {
      detector.add_waiting_packet(scale_duration(1ms, load), now, kEarlierLoad);
      backlog += scale_duration(1ms, load);
    }
    backlog -= std::min(backlog, scale_duration(gap, capacity));
    if (detector.add_delivery(gap, backlog, now)) return true;
  }
  return false;
}

TEST(OverloadDetectorTest, GapsBetweenOutcomesHideNoFlood) {
  for (const Duration gap : {1ms, 60ms, 400ms, 700ms})
    EXPECT_TRUE(detect_overload(3 * kEarlierLoad, 2 * kEarlierLoad, gap)) << gap / 1ms;
}

TEST(OverloadDetectorTest, LossOfCapacityIsAnOverload) {
  for (const Duration gap : {1ms, 60ms, 400ms})
    EXPECT_TRUE(detect_overload(kEarlierLoad, 0.8 * kEarlierLoad, gap)) << gap / 1ms;
}

TEST(OverloadDetectorTest, BacklogThatShrinksIsNoOverload) {
  for (const Duration gap : {1ms, 60ms, 400ms, 700ms}) {
    EXPECT_FALSE(detect_overload(kEarlierLoad, 1.05 * kEarlierLoad, gap, /*initial_backlog=*/1s))
        << gap / 1ms;
  }
}

}  // namespace
}  // namespace chainkeeper
