#include "store/partition/expiry_pacer.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

using namespace std::chrono_literals;

TEST(ExpiryPacerTest, ReachesTheClockInFewStepsThatAreShortAtFirst) {
  ExpiryPacer pacer;
  Time time{1h};
  for (const Duration lag : {Duration(11s), Duration(24h * 365), Duration(1h)}) {
    const Time start_time = time;
    int step_count = 0;
    while (time < start_time + lag) {
      const Time next_time = pacer.advance_time(time, start_time + lag);
      EXPECT_TRUE(time > start_time + 500s || next_time <= time + 1s);
      EXPECT_EQ(pacer.is_active(), next_time < start_time + lag);
      ASSERT_LT(++step_count, 7000);
      time = next_time;
    }
    EXPECT_EQ(time, start_time + lag);
  }
}

}  // namespace
}  // namespace chainkeeper
