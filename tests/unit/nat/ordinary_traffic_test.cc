// Traffic that has ended holds no quota against new traffic.
#include <algorithm>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

struct Exchange {
  std::string name;
  std::uint8_t protocol;
  std::uint16_t remote_port;
  std::vector<std::pair<Direction, std::uint8_t>> later_packets;  // With their TCP flags.
  Duration interval;
};

void PrintTo(const Exchange& exchange, std::ostream* stream) { *stream << exchange.name; }

std::vector<Exchange> list_exchanges() {
  using enum Direction;
  constexpr std::uint8_t kFin = kTcpFin | kTcpAck;
  const std::pair<Direction, std::uint8_t> syn_ack{kInbound, kTcpSyn | kTcpAck};
  const std::pair ack{kOutbound, kTcpAck};
  return {
      {"Closed", kTcp, 443, {syn_ack, ack, {kOutbound, kFin}, {kInbound, kFin}, ack}, 100us},
      {"ResetBySubscriber", kTcp, 443, {syn_ack, ack, {kOutbound, kTcpRst}}, 100us},
      {"ResetByServer", kTcp, 443, {syn_ack, ack, {kInbound, kTcpRst}}, 5ms},
      {"ResetAfterFin", kTcp, 443, {syn_ack, ack, {kOutbound, kFin}, {kInbound, kTcpRst}}, 100us},
      {"Refused", kTcp, 443, {{kInbound, kTcpRst | kTcpAck}}, 100us},
      {"Unanswered", kTcp, 443, {}, 20ms},
      {"DnsLookup", kUdp, 53, {{kInbound, 0}}, 100us}};
}

class NatExchangeTest : public NatTest, public testing::WithParamInterface<Exchange> {};

TEST_P(NatExchangeTest, RefusesNoneOfManySequentialExchangesAndKeepsLiveFlows) {
  const Endpoint idle_connection = open_connection();
  const Endpoint idle_udp_flow = open_flow(kUdp);
  const Endpoint half_closed_inside = replace_port(kClient, 40001);
  const Endpoint half_closed = open_connection(half_closed_inside);
  send_outbound(kTcp, half_closed_inside, kServer, kTcpFin | kTcpAck);

  const std::uint8_t protocol = GetParam().protocol;
  const Endpoint remote = replace_port(kOtherServer, GetParam().remote_port);
  for (std::uint16_t port = 1; port <= 10'000; ++port) {
    const Endpoint inside = replace_port(kClient, port);
    const Endpoint public_end = open_flow(protocol, inside, remote);
    for (const auto& [direction, flags] : GetParam().later_packets) {
      ASSERT_EQ(direction == Direction::kOutbound
                    ? send_outbound(protocol, inside, remote, flags)
                    : send_inbound(protocol, public_end, remote, flags),
                kForwarded);
    }
    advance_time(GetParam().interval);
    if (port % 3000 == 0) harness_->fail_over();
  }

  EXPECT_EQ(open_flow(kTcp), idle_connection);
  EXPECT_EQ(open_flow(kUdp), idle_udp_flow);
  EXPECT_EQ(open_flow(kTcp, half_closed_inside), half_closed);
  advance_time(3h);
  expect_empty_tables();
}

INSTANTIATE_TEST_SUITE_P(Kinds, NatExchangeTest, testing::ValuesIn(list_exchanges()),
                         testing::PrintToStringParamName());

TEST_F(NatTest, AnsweredLookupsFromOneSocketDoNotExhaustTheFlowQuota) {
  for (std::uint32_t index = 0; index < 20'000; ++index) {
    const Endpoint server{IpAddress::from_ipv4(0x30000000 + index), 53};
    ASSERT_EQ(send_inbound(kUdp, open_flow(kUdp, kClient, server), server), kForwarded);
  }
}

TEST_F(NatTest, KeepsALookupThatAwaitsItsSecondAnswerDuringABurst) {
  const Endpoint resolver = replace_port(kServer, 53);
  const Endpoint waiting = open_flow(kUdp, kClient, resolver);
  open_flow(kUdp, kClient, resolver);
  send_inbound(kUdp, waiting, resolver);
  for (std::uint16_t port = 1; port <= 5000; ++port) {
    advance_time(1ms);
    send_inbound(kUdp, open_flow(kUdp, replace_port(kClient, port), resolver), resolver);
  }
  EXPECT_EQ(send_inbound(build_message(Direction::kInbound, kUdp, waiting, resolver)).bytes,
            build_message(Direction::kInbound, kUdp, kClient, resolver));
}

TEST_F(NatTest, N7ReclaimsClosedConnectionsBeforeOneWithAnUnconfirmedReset) {
  const Endpoint public_end = open_connection();
  send_inbound(kTcp, public_end, kServer, kTcpRst);
  for (std::uint16_t port = 1; port <= 5000; ++port) {
    advance_time(10ms);
    open_connection(replace_port(kClient, port));
    send_outbound(kTcp, replace_port(kClient, port), kServer, kTcpRst);
  }
  EXPECT_EQ(open_flow(kTcp), public_end);
}

class NatFragmentStreamTest : public NatTest, public testing::WithParamInterface<Direction> {
 protected:
  std::vector<PacketBytes> build_datagram(const Endpoint& inside, std::size_t fragment_byte_count,
                                          std::uint16_t ip_id) {
    const std::string payload(1452, 'x');
    const bool is_outbound = GetParam() == Direction::kOutbound;
    return fragment_packet(
        build_packet({.source = is_outbound ? inside : kServer,
                      .destination = is_outbound ? kServer : open_flow(kUdp, inside),
                      .payload = payload}),
        fragment_byte_count, ip_id);
  }

  std::size_t count_drops(const std::vector<PacketBytes>& fragments) {
    return std::ranges::count_if(fragments, [this](const PacketBytes& fragment) {
      return !harness_->send_packet(GetParam(), fragment).is_forwarded;
    });
  }

  void expect_lossless_gigabit_tunnel(std::size_t max_row_count) {
    std::mt19937 random(1);
    std::size_t drop_count = 0;
    for (std::uint16_t ip_id = 0; ip_id < 20'000; ++ip_id) {
      std::vector<PacketBytes> fragments = build_datagram(kClient, 552, ip_id);
      std::shuffle(fragments.begin() + 1, fragments.end(), random);
      if (random() % 10 == 0) fragments.pop_back();
      drop_count += count_drops(fragments);
      advance_time(12us);
    }
    EXPECT_EQ(drop_count, 0U);
    EXPECT_LE(count_rows("fragmented_datagrams"), max_row_count);
    advance_time(1h);
    expect_empty_tables();
  }
};

TEST_P(NatFragmentStreamTest, N9ForwardsATunnelAtAGigabitWithReorderedAndLostFragments) {
  expect_lossless_gigabit_tunnel(/*max_row_count=*/4096);
}

TEST_P(NatFragmentStreamTest, N9ForwardsATunnelAtAGigabitWithinAConfiguredQuota) {
  start_chain({"max_fragmented_datagrams_per_subscriber = 512"});
  expect_lossless_gigabit_tunnel(/*max_row_count=*/512);
}

TEST_P(NatFragmentStreamTest, N9ForwardsTheTunnelsOfManySubscribers) {
  std::size_t drop_count = 0;
  for (std::uint16_t ip_id = 0; ip_id < 600; ++ip_id) {
    for (std::uint32_t index = 0; index < 100; ++index) {
      drop_count += count_drops(build_datagram(make_subscriber(index), 1424, ip_id));
    }
    advance_time(240us);
  }
  EXPECT_EQ(drop_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Directions, NatFragmentStreamTest,
                         testing::Values(Direction::kOutbound, Direction::kInbound));

}  // namespace
}  // namespace chainkeeper::nat_test
