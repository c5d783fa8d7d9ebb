#include "store/host_clocks.h"

#include <gtest/gtest.h>

#include "support/discarding_transport.h"

namespace chainkeeper {
namespace {

class HostClocksTest : public testing::Test, public DiscardingTransport {};

TEST_F(HostClocksTest, DeschedulingDuringAMeasurementNeverAdvancesTheClock) {
  constexpr Duration kOffset = 1000s;
  MonotonicTime now{1s};
  Duration delay_after_read{};
  HostClocks clocks(
      *this,
      [&] { return Time(std::exchange(now, now + delay_after_read).time_since_epoch() + kOffset); },
      [&] { return now; });
  clocks.poll(std::exchange(now, now + 5ms));
  EXPECT_EQ(clocks.find_clock(get_id())->filtered_offset, kOffset);

  now += 1s;
  delay_after_read = 5ms;
  clocks.poll(now);
  EXPECT_LE(clocks.find_clock(get_id())->filtered_offset, kOffset);
}

}  // namespace
}  // namespace chainkeeper
