#include "bench/send_window.h"

#include <vector>

#include <gtest/gtest.h>

namespace chainkeeper::bench {
namespace {

class SendWindowTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kWindowPacketCount = 16;

  void send_packets(std::uint64_t count, bool is_drop_expected = false) {
    const PacketSpec spec{.source = {0x6440'0001, 5000},
                          .destination = {0x0b00'0001, 443},
                          .ip_byte_count = static_cast<std::uint16_t>(
                              get_header_byte_count(/*is_ipv6=*/false, /*is_tcp=*/false))};
    for (; count > 0; --count) {
      std::vector<std::uint8_t>& packet = packets_.emplace_back(spec.ip_byte_count);
      write_packet(spec, payloads_, packet.data());
      checker_.record_sent_packet(packet, Direction::kOutbound, /*opens_flow=*/false,
                                  {.due_time = now_, .is_drop_expected = is_drop_expected});
    }
  }

  void receive_packet(std::size_t index) {
    ASSERT_TRUE(checker_.match_received_packet(packets_[index], Direction::kOutbound, index + 1));
  }

  std::uint64_t update_credit(bool counts_expected_drops = false) {
    return window_.update_credit(checker_, counts_expected_drops, now_);
  }

  const AddressPlan plan_{1, {*parse_prefix("100.64.0.0/10")}, {}};
  const PayloadPool payloads_{1};
  ForwardingChecker checker_{plan_, 1};
  SendWindow window_{kWindowPacketCount, /*max_skip_count=*/64};
  std::vector<std::vector<std::uint8_t>> packets_;
  MonotonicTime now_;
};

TEST_F(SendWindowTest, BoundsThePacketsInFlightWhenTheLatestArrivesFirst) {
  for (std::uint64_t arrival_count = 0; arrival_count < 100; ++arrival_count) {
    send_packets(update_credit());
    ASSERT_EQ(packets_.size() - arrival_count, kWindowPacketCount);
    receive_packet(packets_.size() - 1);
  }
}

TEST_F(SendWindowTest, ReturnsTheCreditOfAnOvertakenPacketAtItsArrivalOrTimeout) {
  send_packets(update_credit());
  receive_packet(kWindowPacketCount - 1);
  EXPECT_EQ(update_credit(), 1);
  receive_packet(0);
  EXPECT_EQ(update_credit(), 2);
  now_ += kArrivalTimeout - 1ms;
  EXPECT_EQ(update_credit(), 2);
  now_ += 1ms;
  EXPECT_EQ(update_credit(), kWindowPacketCount);
}

TEST_F(SendWindowTest, CanTreatOvertakenPacketsAsDroppedIfThatIsExpected) {
  send_packets(8, /*is_drop_expected=*/true);
  send_packets(update_credit());
  receive_packet(4);
  EXPECT_EQ(update_credit(/*counts_expected_drops=*/true), 1);
  receive_packet(9);
  EXPECT_EQ(update_credit(), 5);  // Packets 4 to 7, and 9.
}

TEST_F(SendWindowTest, ReturnsAllCreditAfterATimeoutWithoutArrivals) {
  send_packets(update_credit());
  EXPECT_EQ(update_credit(), 0);
  now_ += kArrivalTimeout;
  EXPECT_EQ(update_credit(), kWindowPacketCount);
}

}  // namespace
}  // namespace chainkeeper::bench
