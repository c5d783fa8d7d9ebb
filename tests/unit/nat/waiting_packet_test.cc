// Packets that reached a gateway in time, and waited there during a cut.
#include <gtest/gtest-spi.h>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

// Rows expire by stamp time, and a partition does not know what a cut-off gateway holds.
class NatWaitingPacketTest : public NatTest {
 protected:
  void wait_in_gateway(Duration duration) {
    advance_time(duration);
    harness_->set_queueing_delay(duration);
  }

  static std::vector<PacketBytes> build_two_fragments(const Endpoint& source,
                                                      const Endpoint& destination) {
    return fragment_packet(build_packet({source, destination, kUdp, "0123456789abcdef"}), 16, 7);
  }

  const Endpoint resolver = replace_port(kServer, 53);
};

TEST_F(NatWaitingPacketTest, DnsReplyFindsItsMapping) {
  const Endpoint public_end = open_flow(kUdp, kClient, resolver);
  wait_in_gateway(18s);
  harness_->fail_over();
  EXPECT_EQ(send_inbound(build_packet({resolver, public_end})).bytes,
            build_packet({resolver, kClient}));
  EXPECT_EQ(send_inbound(kUdp, public_end, kServer), "no_mapping");
  advance_time(1h);
  expect_empty_tables();
}

TEST_F(NatWaitingPacketTest, LaterFragmentFindsItsDatagram) {
  const std::vector<PacketBytes> outbound = build_two_fragments(kClient, kServer);
  const Endpoint public_end = open_flow(kUdp);
  const std::vector<PacketBytes> inbound = build_two_fragments(kServer, public_end);
  const std::uint16_t ip_id = get_ip_id(send_outbound(outbound.at(0)).bytes);
  ASSERT_EQ(get_verdict(send_inbound(inbound.at(0))), kForwarded);
  wait_in_gateway(30s);
  EXPECT_EQ(
      send_outbound(outbound.at(1)).bytes,
      fragment_packet(build_packet({public_end, kServer, kUdp, "0123456789abcdef"}), 16, ip_id)
          .at(1));
  EXPECT_EQ(send_inbound(inbound.at(1)).bytes, build_two_fragments(kServer, kClient).at(1));
  advance_time(1h);
  expect_empty_tables();
}

TEST_F(NatWaitingPacketTest, PacketThatArrivedAfterTheTimeoutIsDropped) {
  const Endpoint public_end = open_flow(kUdp, kClient, resolver);
  const std::vector<PacketBytes> fragments = build_two_fragments(kNeighbor, kServer);
  ASSERT_EQ(get_verdict(send_outbound(fragments.at(0))), kForwarded);
  advance_time(18s);
  wait_in_gateway(1s);
  EXPECT_EQ(send_inbound(kUdp, public_end, resolver), "no_mapping");
  EXPECT_EQ(get_verdict(send_outbound(fragments.at(1))), "unknown_fragment");
}

TEST_F(NatWaitingPacketTest, NextHolderOfTheAddressGetsNoWaitingPacket) {
  const Endpoint public_end = open_flow(kUdp, kClient, resolver);
  const std::vector<PacketBytes> fragments =
      build_two_fragments(kServer, open_flow(kUdp, replace_port(kClient, 1)));
  ASSERT_EQ(get_verdict(send_inbound(fragments.at(0))), kForwarded);
  advance_time(16s);
  harness_->release_subscriber(kClient.address);
  const Endpoint next_end = open_flow(kUdp, kClient, resolver);
  wait_in_gateway(20s);
  EXPECT_EQ(send_inbound(kUdp, public_end, resolver), "no_mapping");
  EXPECT_EQ(send_inbound(kUdp, next_end, resolver), kForwarded);
  EXPECT_EQ(get_verdict(send_inbound(fragments.at(1))), "unknown_fragment");
}

TEST_F(NatWaitingPacketTest, ReusedIdEndsTheExpiredDatagram) {
  const Endpoint public_end = open_flow(kUdp);
  ASSERT_EQ(get_verdict(send_inbound(build_two_fragments(kServer, public_end).at(0))), kForwarded);
  wait_in_gateway(4s);
  const auto fragments = build_two_fragments(kServer, replace_port(public_end, 80));
  EXPECT_EQ(get_verdict(send_inbound(fragments.at(0))), "no_mapping");
  EXPECT_EQ(get_verdict(send_inbound(fragments.at(1))), "unknown_fragment");
}

class NatWaitingPacketKnownIssueTest : public NatWaitingPacketTest {};

TEST_F(NatWaitingPacketKnownIssueTest, LaterFragmentFindsItsDatagramAfterManyOthersExpired) {
  for (std::uint32_t index = 0; index < 65'536; ++index) {
    send_outbound(fragment_packet(build_packet({make_subscriber(100 + index % 64), kServer, kUdp,
                                                "0123456789abcdef"}),
                                  16, index)
                      .at(0));
    if (index % 16'384 == 16'383) advance_time(4s);
  }
  const std::vector<PacketBytes> fragments = build_two_fragments(kClient, kServer);
  ASSERT_EQ(get_verdict(send_outbound(fragments.at(0))), kForwarded);
  wait_in_gateway(5s);
  const std::string verdict = get_verdict(send_outbound(fragments.at(1)));

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict, kForwarded), "unknown_fragment");
}

TEST_F(NatWaitingPacketKnownIssueTest, PacketOfAnAlmostExpiredFlowFindsItsMapping) {
  const Endpoint public_end = open_flow(kUdp);
  advance_time(295s);
  wait_in_gateway(10s);
  const std::string verdict = send_inbound(kUdp, public_end);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict, kForwarded), "no_mapping");
}

}  // namespace
}  // namespace chainkeeper::nat_test
