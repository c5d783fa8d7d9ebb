// Packets that reached a gateway in time, and waited there during a cut.
#include <map>
#include <random>
#include <set>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

class NatWaitingPacketTest : public NatTest {
 protected:
  NatWaitingPacketTest() { harness_->use_live_clock(); }

  void restart_chain(const std::string& nat_keys) {
    start_chain({nat_keys});
    harness_->use_live_clock();
  }

  void wait_in_gateway(Duration duration) {
    harness_->hold_progress(harness_->get_time());
    advance_time(duration);
    harness_->fail_over();
  }

  // The next packets have arrived 5 s before `timeout`.
  void wait_beyond_timeout(Duration timeout) {
    advance_time(timeout - 5s);
    wait_in_gateway(25s);
  }

  void end_wait() { harness_->hold_progress(kNever); }

  static std::vector<PacketBytes> build_two_fragments(const Endpoint& source,
                                                      const Endpoint& destination) {
    return fragment_packet(build_packet({source, destination, kUdp, "0123456789abcdef"}), 16, 7);
  }

  const Endpoint resolver = replace_port(kServer, 53);
};

TEST_F(NatWaitingPacketTest, DnsReplyFindsItsMapping) {
  const Endpoint public_end = open_flow(kUdp, kClient, resolver);
  wait_in_gateway(18s);
  EXPECT_EQ(send_inbound(build_packet({resolver, public_end})).bytes,
            build_packet({resolver, kClient}));
  end_wait();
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
  const std::vector<HarnessResult> results =
      harness_->send_batch({{Direction::kOutbound, outbound.at(1), false, 30s},
                            {Direction::kInbound, inbound.at(1), false, 30s}});
  EXPECT_EQ(
      results.at(0).bytes,
      fragment_packet(build_packet({public_end, kServer, kUdp, "0123456789abcdef"}), 16, ip_id)
          .at(1));
  EXPECT_EQ(results.at(1).bytes, build_two_fragments(kServer, kClient).at(1));
  end_wait();
  advance_time(1h);
  expect_empty_tables();
}

// It can belong to another subscriber's datagram, whose first fragment is in the stalled gateway.
TEST_F(NatWaitingPacketTest, OverdueDatagramGetsNoFragmentThatArrivedAfterItsDeadline) {
  const std::vector<PacketBytes> fragments = build_two_fragments(kServer, open_flow(kUdp));
  for (const std::size_t fragment_count : {1, 2}) {
    for (std::size_t index = 0; index < fragment_count; ++index)
      ASSERT_EQ(get_verdict(send_inbound(fragments.at(index))), kForwarded);
    wait_in_gateway(15s);
    EXPECT_EQ(get_verdict(send_inbound(fragments.at(1))), "unknown_fragment") << fragment_count;
  }
}

TEST_F(NatWaitingPacketTest, WaitingFragmentJoinsOnlyADatagramOfItsOwnTime) {
  const std::vector<PacketBytes> fragments = build_two_fragments(kServer, open_flow(kUdp));
  const auto send_fragment = [&](std::size_t index, Duration wait) {
    return get_verdict(
        harness_->send_batch({{Direction::kInbound, fragments.at(index), false, wait}}).at(0));
  };
  wait_in_gateway(20s);
  for (const Duration first_wait : {17s, 3s, 10s}) {
    for (const Duration gap : {-1900ms, 0ms, 1900ms}) {
      ASSERT_EQ(send_fragment(0, first_wait), kForwarded);
      EXPECT_EQ(send_fragment(1, first_wait + 2100ms), "unknown_fragment");
      EXPECT_EQ(send_fragment(1, first_wait - 2100ms), "unknown_fragment");
      EXPECT_EQ(send_fragment(1, first_wait + gap), kForwarded);
    }
  }
  EXPECT_EQ(send_fragment(1, 15s), "unknown_fragment");  // Nor is it a duplicate.
  end_wait();
  advance_time(1h);
  expect_empty_tables();
}

TEST_F(NatWaitingPacketTest, PacketThatArrivedAfterTheTimeoutIsDropped) {
  const Endpoint public_end = open_flow(kUdp, kClient, resolver);
  const std::vector<PacketBytes> fragments = build_two_fragments(kNeighbor, kServer);
  ASSERT_EQ(get_verdict(send_outbound(fragments.at(0))), kForwarded);
  advance_time(16s);
  wait_in_gateway(1s);
  EXPECT_EQ(send_inbound(kUdp, public_end, resolver), "no_mapping");
  EXPECT_EQ(get_verdict(send_outbound(fragments.at(1))), "unknown_fragment");
}

TEST_F(NatWaitingPacketTest, PacketThatArrivedBeforeAReleaseIsDropped) {
  const Endpoint ipv6_client = make_endpoint("2001:db8::1", 40000);
  const Endpoint ipv6_server = make_endpoint("2001:db9::1", 443);
  const auto send_packets = [&](Duration wait) {
    std::vector<std::string> verdicts;
    for (const HarnessResult& result : harness_->send_batch(
             {{Direction::kOutbound, build_packet({kClient, kServer}), false, wait},
              {Direction::kInbound, build_packet({ipv6_server, ipv6_client}), false, wait},
              {Direction::kOutbound, build_packet({kNeighbor, kServer}), false, wait}})) {
      verdicts.push_back(get_verdict(result));
    }
    return verdicts;
  };
  wait_in_gateway(10s);
  harness_->release_subscriber(kClient.address);
  harness_->release_subscriber(ipv6_client.address);
  advance_time(5s);
  const std::string forwarded(kForwarded);
  EXPECT_EQ(send_packets(6s), (std::vector<std::string>{"filtered", "filtered", forwarded}));
  EXPECT_EQ(send_packets(4s), std::vector(3, forwarded));
  end_wait();
  advance_time(1s);
  EXPECT_EQ(count_rows("release_times"), 0);
}

TEST_F(NatWaitingPacketTest, PacketThatArrivedBeforeAReleaseIsDroppedAfterAPowerCut) {
  const auto send_packet = [&](Duration wait) {
    return get_verdict(
        harness_->send_batch({{.bytes = build_packet({kClient, kServer}), .wait = wait}}).at(0));
  };
  wait_in_gateway(10s);
  harness_->release_subscriber(kClient.address);
  harness_->cut_power(5s);
  EXPECT_EQ(send_packet(6s), "filtered");
  EXPECT_EQ(send_packet(4s), kForwarded);
  end_wait();
  advance_time(1s);
  EXPECT_EQ(count_rows("release_times"), 0);
}

TEST_F(NatWaitingPacketTest, BlockRestsWhileAGatewayMayHoldAPacketForIt) {
  restart_chain("block_reuse_delay = \"2s\"\nport_block_size = 64512");
  open_flow(kUdp);
  harness_->release_subscriber(kClient.address);
  wait_in_gateway(20s);
  EXPECT_EQ(send_outbound(kUdp, kNeighbor), "pool_exhausted");
  end_wait();
  advance_time(1s);
  EXPECT_EQ(send_outbound(kUdp, kNeighbor), kForwarded);
}

TEST_F(NatWaitingPacketTest, NextHolderOfTheAddressGetsNoWaitingPacket) {
  const Endpoint public_end = open_flow(kUdp, kClient, resolver);
  const std::vector<PacketBytes> fragments =
      build_two_fragments(kServer, open_flow(kUdp, replace_port(kClient, 1)));
  ASSERT_EQ(get_verdict(send_inbound(fragments.at(0))), kForwarded);
  wait_in_gateway(20s);
  harness_->release_subscriber(kClient.address);
  const Endpoint next_end = open_flow(kUdp, kClient, resolver);
  EXPECT_EQ(send_inbound(kUdp, public_end, resolver), "no_mapping");
  EXPECT_EQ(send_inbound(kUdp, next_end, resolver), kForwarded);
  EXPECT_EQ(get_verdict(send_inbound(fragments.at(1))), "unknown_fragment");
}

TEST_F(NatWaitingPacketTest, ConnectionKeepsItsStateAndItsLease) {
  const Endpoint public_end = open_connection();
  take_events("nat_block");
  wait_beyond_timeout(7440s + 7440s / 512);
  EXPECT_EQ(send_inbound(kTcp, public_end), kForwarded);
  EXPECT_TRUE(take_events("nat_block").empty());
  end_wait();
  expect_expiry_after(7440s, kTcp, public_end);
}

TEST_F(NatWaitingPacketTest, FlowKeepsAPortThatAnotherFlowCouldTake) {
  restart_chain("port_block_size = 1");
  const Endpoint public_end = open_flow(kUdp);
  wait_beyond_timeout(300s);
  open_flow(kUdp, replace_port(kClient, 1), kOtherServer);
  EXPECT_EQ(open_flow(kUdp).port, public_end.port);
}

TEST_F(NatWaitingPacketTest, NewFlowDoesNotReclaimOneWhoseAnswerIsWaiting) {
  restart_chain("max_flows_per_subscriber = 1");
  const Endpoint public_end = open_flow(kTcp);
  advance_time(20s);
  wait_in_gateway(20s);
  EXPECT_EQ(send_outbound(kTcp, replace_port(kClient, 1), kServer, kTcpSyn), "flow_quota");
  EXPECT_EQ(send_inbound(kTcp, public_end, kServer, kTcpSyn | kTcpAck), kForwarded);
}

TEST_F(NatWaitingPacketTest, BacklogOfNewFlowsKeepsToTheMappingRateOfItsArrivals) {
  restart_chain("max_mappings_per_second = 10");
  wait_in_gateway(10s);
  for (std::uint16_t index = 0; index < 100; ++index) {
    const HarnessInput input{.bytes = build_packet({replace_port(kClient, 1 + index), kServer}),
                             .wait = 10s - index * 100ms};
    ASSERT_EQ(get_verdict(harness_->send_batch({input}).at(0)), kForwarded) << index;
  }
}

TEST_F(NatWaitingPacketTest, MappingRateRefusesAnOvertakenBacklogOnlyAboveTheLimit) {
  for (const int current_rate : {5, 20}) {
    restart_chain("max_mappings_per_second = 10");
    harness_->hold_progress(harness_->get_time());
    std::uint16_t port = 0;
    for (int index = 0; index < 10 * current_rate; ++index) {
      advance_time(1000ms / current_rate);
      send_outbound(kUdp, replace_port(kClient, ++port));
    }
    // The other gateway has received 5 packets per second during these 10 s.
    int forwarded_count = 0;
    for (int index = 0; index < 45; ++index) {
      const HarnessInput input{.bytes = build_packet({replace_port(kClient, ++port), kServer}),
                               .wait = 10s - index * 200ms};
      forwarded_count += harness_->send_batch({input}).at(0).is_forwarded ? 1 : 0;
    }
    EXPECT_EQ(forwarded_count, current_rate == 5 ? 45 : 0);
    end_wait();
    advance_time(3h);
    EXPECT_EQ(count_rows("mapping_arrivals"), 0U);
  }
}

// Two gateways stall at random. The model sees each packet when it arrives.
TEST_F(NatWaitingPacketTest, DelaysLoseNoMappingOfAModelOnArrivalTimes) {
  constexpr Duration kTimeout = 15s;
  struct ModelFlow {
    Time expiry_time;
    std::optional<Endpoint> public_end;  // Once the first packet has left.
  };
  struct QueuedPacket {
    Direction direction;
    std::uint16_t port;
    std::shared_ptr<ModelFlow> flow;
    Time arrival_time;
  };
  struct Gateway {
    std::vector<QueuedPacket> packets;
    Time stall_end;
  };
  for (unsigned seed = 1; seed <= 4; ++seed) {
    restart_chain("port_block_size = 4\nblock_reuse_delay = '1s'\nmax_blocks_per_subscriber = 64");
    std::mt19937 random(seed);
    std::map<std::uint16_t, std::shared_ptr<ModelFlow>> flows;  // By inside port.
    std::array<Gateway, 2> gateways;
    int overdue_count = 0;
    std::set<std::pair<std::uint16_t, std::uint16_t>> public_ends;
    for (int step = 0; step < 10'000; ++step) {
      const Time now = harness_->get_time();
      const std::uint16_t port = 1 + random() % 60;
      std::shared_ptr<ModelFlow>& flow = flows[port];
      if (!flow || flow->expiry_time <= now) flow = std::make_shared<ModelFlow>();
      const bool is_inbound = flow->public_end && random() % 2 == 0;
      flow->expiry_time = now + kTimeout;
      gateways[random() % 2].packets.push_back(
          {is_inbound ? Direction::kInbound : Direction::kOutbound, port, flow, now});

      Time complete_until = now;
      for (Gateway& gateway : gateways) {
        if (now >= gateway.stall_end + 1s && random() % 100 == 0)
          gateway.stall_end = now + random() % 30 * 1s;
        if (now < gateway.stall_end) {
          if (!gateway.packets.empty())
            complete_until = std::min(complete_until, gateway.packets.front().arrival_time);
          continue;
        }
        for (const QueuedPacket& packet : std::exchange(gateway.packets, {})) {
          const bool is_outbound = packet.direction == Direction::kOutbound;
          const Endpoint inside = replace_port(kClient, packet.port);
          std::optional<Endpoint>& public_end = packet.flow->public_end;
          const HarnessResult result =
              harness_
                  ->send_batch({{.direction = packet.direction,
                                 .bytes = is_outbound ? build_packet({inside, resolver})
                                                      : build_packet({resolver, *public_end}),
                                 .wait = now - packet.arrival_time}})
                  .at(0);
          ASSERT_EQ(get_verdict(result), kForwarded) << "seed " << seed << ", step " << step;
          const Endpoint local_end = get_local_endpoint(packet.direction, result.bytes);
          if (!public_end) public_end = local_end;
          ASSERT_EQ(local_end.port, is_outbound ? public_end->port : inside.port);
          public_ends.emplace(inside.port, public_end->port);
          overdue_count += now - packet.arrival_time > kTimeout ? 1 : 0;
        }
      }
      harness_->hold_progress(complete_until);
      advance_time(100ms);
    }
    EXPECT_GT(overdue_count, 100);
    EXPECT_GT(public_ends.size(), 100);  // Flows did expire.
    end_wait();
    advance_time(1h);
    expect_empty_tables();
  }
}

}  // namespace
}  // namespace chainkeeper::nat_test
