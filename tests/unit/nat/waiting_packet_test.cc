// Packets that reached a gateway in time, and waited there during a cut.
#include <gtest/gtest-spi.h>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

// Rows expire by stamp time, and a partition does not know what a cut-off gateway holds.
class NatWaitingPacketKnownIssueTest : public NatTest {
 protected:
  void wait_in_gateway(Duration duration) {
    advance_time(duration);
    harness_->set_queueing_delay(duration);
  }
};

TEST_F(NatWaitingPacketKnownIssueTest, DnsReplyFindsItsMapping) {
  const Endpoint resolver = replace_port(kServer, 53);
  const Endpoint public_end = open_flow(kUdp, kClient, resolver);
  wait_in_gateway(18s);
  const std::string verdict = send_inbound(kUdp, public_end, resolver);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict, kForwarded), "no_mapping");
}

TEST_F(NatWaitingPacketKnownIssueTest, LaterFragmentFindsItsDatagram) {
  const std::vector<PacketBytes> fragments =
      fragment_packet(build_packet({kClient, kServer, kUdp, "0123456789abcdef"}), 16, 7);
  ASSERT_EQ(get_verdict(send_outbound(fragments.at(0))), kForwarded);
  wait_in_gateway(4s);
  const std::string verdict = get_verdict(send_outbound(fragments.at(1)));

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict, kForwarded), "unknown_fragment");
}

}  // namespace
}  // namespace chainkeeper::nat_test
