// A stall in a chain with several partitions, of which only the subscriber's has traffic.
#include <gmock/gmock.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

TEST(ScanStallTest, StallOfOverTenTimeoutsReportsNobody) {
  ScanChain chain;
  chain.set_queueing_delay(0s);
  chain.send_syns(kSubscriber, kServer, 120);
  chain.advance_time(40s);
  chain.set_queueing_delay(39s);
  for (int index = 0; index < 120; ++index) {
    chain.send(make_segment(offset_endpoint(kServer, index), kSubscriber, kTcpSyn | kTcpAck));
  }
  EXPECT_FALSE(chain.get_counters(kSubscriber).blocked);
  EXPECT_THAT(chain.take_scan_events(), testing::IsEmpty());
}

}  // namespace
}  // namespace chainkeeper::scan_detector
