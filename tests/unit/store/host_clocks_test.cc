#include "store/host_clocks.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

class HostClocksTest : public testing::Test, public Transport {
 public:
  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId&, const MessageBuffer&) override {}
  void send_encoded_datagram(const SocketAddress&, ByteView) override {}
  void disconnect(const NodeId&) override {}

 private:
  NodeId id_{1};
};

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
