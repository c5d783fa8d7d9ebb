// Packets that reached a gateway in time, and waited there during a cut.
#include <gtest/gtest-spi.h>

#include "functions/nat/nat.h"
#include "nat_fixture.h"
#include "observed_table.h"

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

TEST_F(NatWaitingPacketTest, LaterFragmentFindsItsDatagramAfterManyOthersExpired) {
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
  EXPECT_EQ(get_verdict(send_outbound(fragments.at(1))), kForwarded);
}

class NatExpiredFlowTest : public NatWaitingPacketTest {
 protected:
  NatExpiredFlowTest() { end_wait(); }

  void end_wait() { harness_->set_queueing_delay(0s); }

  void restart_chain(const std::string& nat_keys) {
    start_chain({nat_keys});
    end_wait();
  }

  // The next packets have arrived 5 s before `timeout`.
  void wait_beyond_timeout(Duration timeout) {
    advance_time(timeout - 5s);
    wait_in_gateway(25s);
    ASSERT_EQ(count_rows("flows"), 0);
    harness_->fail_over();
  }
};

TEST_F(NatExpiredFlowTest, InboundPacketRestoresTheFlowAndItsLease) {
  const Endpoint public_end = open_flow(kUdp);
  wait_beyond_timeout(300s);
  take_events("nat_block");
  EXPECT_EQ(send_inbound(build_packet({kServer, public_end})).bytes,
            build_packet({kServer, kClient}));
  const std::vector<Json> events = take_events("nat_block");
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].at("action"), "allocate");
  end_wait();
  expect_expiry_after(300s, kUdp, public_end);
  advance_time(1h);
  expect_empty_tables();
}

TEST_F(NatExpiredFlowTest, OutboundPacketKeepsItsPort) {
  for (const auto& [protocol, timeout] : {std::pair{kUdp, 300s}, {kIcmp, 60s}, {kTcp, 240s}}) {
    restart_chain("filtering = 'address_dependent'");
    const Endpoint public_end = open_flow(protocol);
    wait_beyond_timeout(timeout);
    EXPECT_EQ(open_flow(protocol).port, public_end.port);
    end_wait();
    EXPECT_EQ(send_inbound(protocol, public_end), kForwarded);
    advance_time(3h);
    expect_empty_tables();
  }
}

TEST_F(NatExpiredFlowTest, ConnectionStaysEstablished) {
  for (const bool is_outbound : {false, true}) {
    restart_chain("");
    const Endpoint public_end = open_connection();
    wait_beyond_timeout(7440s);
    EXPECT_EQ(is_outbound ? send_outbound(kTcp, kClient) : send_inbound(kTcp, public_end),
              kForwarded);
    end_wait();
    expect_expiry_after(7440s, kTcp, public_end);
  }
}

TEST_F(NatExpiredFlowTest, PacketThatArrivedAfterTheTimeoutRestoresNothing) {
  const Endpoint public_end = open_flow(kUdp);
  advance_time(305s);
  wait_in_gateway(1s);
  EXPECT_EQ(send_inbound(kUdp, public_end), "no_mapping");
}

TEST_F(NatExpiredFlowTest, NextHolderOfTheAddressInheritsNoFlow) {
  const Endpoint public_end = open_flow(kUdp);
  wait_beyond_timeout(300s);
  harness_->release_subscriber(kClient.address);
  EXPECT_EQ(send_inbound(kUdp, public_end), "no_mapping");
  EXPECT_NE(open_flow(kUdp).port, public_end.port);
}

TEST_F(NatExpiredFlowTest, PortOfAnotherMappingIsNotRestored) {
  restart_chain("port_block_size = 1");
  const Endpoint public_end = open_flow(kUdp);
  wait_beyond_timeout(300s);
  ASSERT_EQ(open_flow(kUdp, replace_port(kClient, 1), kOtherServer).port, public_end.port);
  EXPECT_EQ(send_inbound(build_packet({kServer, public_end})).bytes,
            build_packet({kServer, kClient}));
  EXPECT_NE(open_flow(kUdp).port, public_end.port);
  advance_time(1h);
  expect_empty_tables();
}

TEST_F(NatExpiredFlowTest, BlockThatHasReturnedToThePoolIsNotRestored) {
  restart_chain("block_reuse_delay = '1s'");
  const Endpoint public_end = open_flow(kUdp);
  wait_beyond_timeout(300s);
  EXPECT_EQ(send_inbound(kUdp, public_end), kForwarded);
  EXPECT_EQ(count_rows("flows") + count_rows("blocks"), 0);
}

TEST_F(NatExpiredFlowTest, NewPeerReachesTheExpiredMappingAndRestoresNothing) {
  const Endpoint public_end = open_flow(kUdp);
  wait_beyond_timeout(300s);
  EXPECT_EQ(send_inbound(build_packet({kOtherServer, public_end})).bytes,
            build_packet({kOtherServer, kClient}));
  EXPECT_EQ(count_rows("flows") + count_rows("mappings"), 0);
  end_wait();
  EXPECT_EQ(send_inbound(kUdp, public_end, kOtherServer), "no_mapping");
}

TEST_F(NatExpiredFlowTest, NewPeerDoesNotReachTheNextHolderOfTheAddress) {
  const Endpoint public_end = open_flow(kUdp);
  wait_beyond_timeout(300s);
  harness_->release_subscriber(kClient.address);
  EXPECT_EQ(send_inbound(kUdp, public_end, kOtherServer), "no_mapping");
}

TEST_F(NatExpiredFlowTest, FilterAdmitsOnlyTheAddressOfTheExpiredFlow) {
  restart_chain("filtering = 'address_dependent'");
  const Endpoint public_end = open_flow(kUdp);
  wait_beyond_timeout(300s);
  EXPECT_EQ(send_inbound(kUdp, public_end, replace_port(kServer, 1)), kForwarded);
  EXPECT_EQ(send_inbound(kUdp, public_end, kOtherServer), "no_mapping");
  ASSERT_EQ(open_flow(kUdp, kClient, replace_port(kRouter, 1)).port, public_end.port);
  EXPECT_EQ(send_inbound(kUdp, public_end, replace_port(kServer, 1)), kForwarded);
  EXPECT_EQ(send_inbound(kUdp, public_end, kOtherServer), "filtered");
}

TEST_F(NatExpiredFlowTest, OutboundIcmpErrorIsTranslatedAndRestoresNothing) {
  const Endpoint public_end = open_flow(kUdp);
  wait_beyond_timeout(300s);
  EXPECT_EQ(
      send_outbound(build_icmp_error(kClient, kServer, 3, 3, build_packet({kServer, kClient})))
          .bytes,
      build_icmp_error(public_end, kServer, 3, 3, build_packet({kServer, public_end})));
  EXPECT_EQ(count_rows("flows") + count_rows("mappings"), 0);
}

TEST_F(NatExpiredFlowTest, SecondDnsQueryKeepsThePortOfAnAnsweredOne) {
  const Endpoint resolver = replace_port(kServer, 53);
  const Endpoint public_end = open_flow(kUdp, kClient, resolver);
  ASSERT_EQ(send_inbound(kUdp, public_end, resolver), kForwarded);
  wait_in_gateway(25s);
  const std::uint16_t second_port = open_flow(kUdp, kClient, resolver).port;

  EXPECT_EQ(second_port, public_end.port);
}

TEST_F(NatExpiredFlowTest, RestoredDnsMappingHasTheTimeoutOfItsNextPacket) {
  for (const auto& [remote, timeout] : {std::pair{resolver, 15s}, {kServer, 300s}}) {
    restart_chain("");
    const Endpoint public_end = open_flow(kUdp, kClient, resolver);
    wait_beyond_timeout(15s);
    ASSERT_EQ(open_flow(kUdp, kClient, remote).port, public_end.port);
    end_wait();
    advance_time(timeout - 1s);
    EXPECT_EQ(count_rows("flows"), 1);
    advance_time(2s);
    EXPECT_EQ(count_rows("flows"), 0);
    advance_time(1h);
    expect_empty_tables();
  }
}

TEST_F(NatExpiredFlowTest, PacketFindsItsFlowAfterHalfAMillionOthersExpired) {
  restart_chain("filtering = 'address_dependent'");
  for (std::uint32_t index = 100; index < 200; ++index) {
    std::vector<HarnessInput> packets;
    for (std::uint32_t offset = 0; offset < 5000; ++offset) {
      const Endpoint remote{IpAddress::from_ipv4(kServer.address.to_ipv4() + offset), kServer.port};
      packets.push_back({Direction::kOutbound, build_packet({make_subscriber(index), remote})});
    }
    harness_->send_batch(packets);
  }
  advance_time(1s);
  const Endpoint public_end = open_flow(kUdp);
  advance_time(295s);
  wait_in_gateway(10s);
  const std::string verdict = send_inbound(kUdp, public_end);

  EXPECT_EQ(verdict, kForwarded);
}

using NatWaitingPacketKnownIssueTest = NatExpiredFlowTest;

TEST_F(NatWaitingPacketKnownIssueTest, FlowKeepsAPortThatAnotherFlowCouldTake) {
  restart_chain("port_block_size = 1");
  const Endpoint public_end = open_flow(kUdp);
  wait_beyond_timeout(300s);
  open_flow(kUdp, replace_port(kClient, 1), kOtherServer);
  const std::uint16_t second_port = open_flow(kUdp).port;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(second_port, public_end.port), "second_port");
}

// The rows of one instant must fit the result of one batch.
TEST_F(NatWaitingPacketKnownIssueTest, OverHalfAMillionSimultaneousExpiriesAreRecorded) {
  restart_chain("max_flows_per_subscriber = 10000");
  for (std::uint32_t index = 100; index < 201; ++index) {
    std::vector<HarnessInput> packets;
    for (std::uint32_t offset = 0; offset < 5000; ++offset) {
      const Endpoint remote{IpAddress::from_ipv4(kServer.address.to_ipv4() + offset), kServer.port};
      packets.push_back({Direction::kOutbound, build_packet({make_subscriber(index), remote})});
    }
    harness_->send_batch(packets);
  }
  ASSERT_EQ(count_rows("flows"), 505'000);
  advance_time(301s);
  const std::size_t row_count = count_rows("expired_flows");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(row_count, 505'000), "500000");
}

// After a planned stop, such rows expire before any packet can use them, and cost time and memory.
TEST_F(NatWaitingPacketKnownIssueTest, FlowsThatExpiredLongBeforeTheNextStampAreNotRecorded) {
  int row_count = 0;
  ObservedTable table("expired_flows", [&](detail::RawRow, Context&) { ++row_count; });
  Harness harness(table.wrap_registry({make_nat_type()}), R"(
    cluster.partitions = 1
    network.subscriber_prefixes = ["100.64.0.0/10"]
    [[function]]
    type = "nat"
    public_prefixes = ["198.18.0.0/30"])");
  harness.set_queueing_delay(0s);
  for (std::uint16_t port = 1; port <= 100; ++port) {
    const PacketBytes packet = build_packet({replace_port(kClient, port), kServer});
    ASSERT_TRUE(harness.send_packet(Direction::kOutbound, packet).is_forwarded);
  }
  harness.advance_time(1h);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(row_count, 0), "Which is: 100");
}

}  // namespace
}  // namespace chainkeeper::nat_test
