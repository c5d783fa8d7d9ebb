#include "store/edge_clock.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

class EdgeClockTest : public testing::Test {
 protected:
  // The edge's clock is `offset` behind the host's.
  void receive_datagram(Duration trip) {
    clock.record_datagram(host_now - trip - offset, host_now, now);
  }
  void advance_time(Duration duration) {
    host_now += duration;
    now += duration;
  }

  EdgeClock clock;
  MonotonicTime host_now{1000s};
  MonotonicTime now{1000s};
  Duration offset = 500s;
};

TEST_F(EdgeClockTest, BacklogOfAPauseDoesNotRaiseTheOffset) {
  receive_datagram(1ms);
  host_now += 20s;
  now += 500ms;
  for (Duration trip = 20s; trip > 1s; trip -= 100ms) {
    receive_datagram(trip);
    ASSERT_LE(clock.get_offset(), offset + 12ms);
  }
}

TEST_F(EdgeClockTest, OffsetFollowsADriftAndIsNeverTooLow) {
  for (int step = 0; step < 1000; ++step) {
    advance_time(100ms);
    offset += 40us;
    receive_datagram(step % 10 == 0 ? 0ms : 30ms);
    ASSERT_GE(clock.get_offset(), offset - 400us);
    ASSERT_LE(clock.get_offset(), offset + 1ms);
  }
}

TEST_F(EdgeClockTest, OffsetRecoversFromASuspendedEdge) {
  receive_datagram(0s);
  offset += 100s;
  for (int step = 0; step < 210; ++step) {
    advance_time(100ms);
    receive_datagram(0s);
  }
  EXPECT_EQ(clock.get_offset(), offset);
}

}  // namespace
}  // namespace chainkeeper
