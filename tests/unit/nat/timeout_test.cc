// Idle timeouts, refresh rules and the TCP states.
#include <gmock/gmock.h>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

const Endpoint kResolver = replace_port(kServer, 53);

TEST_F(NatTest, N5ExpiresEachKindOfMappingAfterItsTimeout) {
  expect_expiry_after(300s, kUdp, open_flow(kUdp));
  expect_expiry_after(15s, kUdp, open_flow(kUdp, kClient, kResolver));
  expect_expiry_after(60s, kIcmp, open_flow(kIcmp));
  expect_expiry_after(240s, kTcp, open_flow(kTcp));
  expect_expiry_after(7440s, kTcp, open_connection());
  expect_expiry_after(7440s, kTcp, open_connection(kClient, kResolver));
}

TEST_F(NatTest, N5UsesTheDnsTimeoutOnlyIfEveryDestinationPortWas53) {
  const Endpoint public_end = open_flow(kUdp, kClient, kResolver);
  open_flow(kUdp, kClient, kServer);
  advance_time(10s);
  open_flow(kUdp, kClient, kResolver);
  expect_expiry_after(300s, kUdp, public_end);
}

TEST_F(NatTest, N5AcceptsALowTimeoutWithAWarning) {
  EXPECT_THAT(harness_->get_warnings(), testing::IsEmpty());
  start_chain({R"(udp_timeout = "5s")"});
  EXPECT_THAT(harness_->get_warnings(),
              testing::ElementsAre(testing::AllOf(testing::HasSubstr("udp_timeout"),
                                                  testing::HasSubstr("at least 120s"))));
  expect_expiry_after(5s, kUdp, open_flow(kUdp));
  expect_expiry_after(5s, kUdp, open_flow(kUdp, kClient, kResolver));
}

TEST_F(NatTest, N6RefreshesOnOutboundPacketsHoweverCloseTogether) {
  const Endpoint public_end = open_flow(kUdp);
  for (const Duration interval : std::initializer_list<Duration>{299s, 500ms, 100ms, 1ns}) {
    advance_time(interval);
    EXPECT_EQ(open_flow(kUdp), public_end);
  }
  expect_expiry_after(300s, kUdp, public_end);
}

TEST_F(NatTest, N6RefreshesOnRepliesOfAFlow) {
  const Endpoint public_end = open_flow(kUdp);
  advance_time(200s);
  EXPECT_EQ(send_inbound(kUdp, public_end), kForwarded);
  expect_expiry_after(300s, kUdp, public_end);
}

TEST_F(NatTest, N6DoesNotRefreshOnUnsolicitedPacketsOrTheirRejections) {
  const Endpoint udp_end = open_flow(kUdp);
  const Endpoint tcp_end = open_flow(kTcp);
  advance_time(200s);
  EXPECT_EQ(send_inbound(kTcp, tcp_end, kOtherServer, kTcpSyn), kForwarded);
  EXPECT_EQ(send_outbound(kTcp, kClient, kOtherServer, kTcpRst | kTcpAck), kForwarded);
  const PacketBytes delivered =
      send_inbound(build_message(Direction::kInbound, kUdp, udp_end, kOtherServer)).bytes;
  EXPECT_TRUE(send_outbound(build_icmp_error(kClient, kOtherServer, 3, 3, delivered)).is_forwarded);
  advance_time(101s);
  EXPECT_EQ(count_rows("mappings"), 0U);
}

TEST_F(NatTest, N6NeitherRefreshesNorEndsAMappingOnAnIcmpError) {
  const Endpoint public_end = open_flow(kUdp);
  advance_time(200s);
  const PacketBytes sent = build_message(Direction::kOutbound, kUdp, public_end, kServer);
  const PacketBytes received = build_message(Direction::kInbound, kUdp, kClient, kServer);
  EXPECT_TRUE(send_inbound(build_icmp_error(kServer, public_end, 3, 3, sent)).is_forwarded);
  EXPECT_TRUE(send_outbound(build_icmp_error(kClient, kServer, 3, 3, received)).is_forwarded);
  advance_time(99s);
  EXPECT_EQ(count_rows("mappings"), 1U);
  advance_time(2s);
  EXPECT_EQ(count_rows("mappings"), 0U);
}

struct Segment {
  Direction direction;
  std::uint8_t flags;
};

struct TcpCase {
  std::string name;
  bool starts_established;
  std::vector<Segment> segments;
  Duration expected_timeout;
};

void PrintTo(const TcpCase& tcp_case, std::ostream* stream) { *stream << tcp_case.name; }

constexpr Direction kOut = Direction::kOutbound;
constexpr Direction kIn = Direction::kInbound;
constexpr std::uint8_t kSynAck = kTcpSyn | kTcpAck;
constexpr std::uint8_t kFinAck = kTcpFin | kTcpAck;

class NatTcpTest : public NatTest, public testing::WithParamInterface<TcpCase> {};

TEST_P(NatTcpTest, N7ForwardsEverySegmentAndSelectsTheTimeout) {
  std::optional<Endpoint> public_end;
  if (GetParam().starts_established) public_end = open_connection();
  for (const auto& [direction, flags] : GetParam().segments) {
    const Endpoint local = direction == kOut ? kClient : public_end.value();
    const HarnessResult result =
        harness_->send_packet(direction, build_message(direction, kTcp, local, kServer, flags));
    ASSERT_EQ(get_verdict(result), kForwarded);
    if (!public_end) public_end = get_local_endpoint(kOut, result.bytes);
    const Endpoint expected_local = direction == kOut ? *public_end : kClient;
    EXPECT_EQ(result.bytes, build_message(direction, kTcp, expected_local, kServer, flags));
  }
  expect_expiry_after(GetParam().expected_timeout, kTcp, public_end.value());
}

// Every segment carries data, the SYNs too.
const TcpCase kTcpCases[] = {
    {"RetransmittedSyn", false, {{kOut, kTcpSyn}, {kOut, kTcpSyn}}, 240s},
    {"HandshakeWithoutLastAck", false, {{kOut, kTcpSyn}, {kIn, kSynAck}}, 240s},
    {"SimultaneousOpen",
     false,
     {{kOut, kTcpSyn}, {kIn, kTcpSyn}, {kOut, kSynAck}, {kIn, kSynAck}},
     7440s},
    {"SplitHandshake",
     false,
     {{kOut, kTcpSyn}, {kIn, kTcpSyn}, {kOut, kSynAck}, {kIn, kTcpAck}},
     7440s},
    {"MidStream", false, {{kOut, kTcpAck}, {kIn, kTcpAck}}, 7440s},
    {"UnansweredMidStream", false, {{kOut, kTcpAck}}, 240s},
    {"LateDuplicateSyn", true, {{kOut, kTcpSyn}, {kIn, kTcpSyn}}, 7440s},
    {"HalfClosedBySubscriber", true, {{kOut, kFinAck}, {kIn, kTcpAck}}, 7440s},
    {"HalfClosedByServer", true, {{kIn, kFinAck}, {kOut, kTcpAck}}, 7440s},
    {"Closed", true, {{kOut, kFinAck}, {kIn, kFinAck}, {kOut, kTcpAck}}, 240s},
    {"ReopenedAfterClose",
     true,
     {{kOut, kFinAck}, {kIn, kFinAck}, {kOut, kTcpSyn}, {kIn, kSynAck}, {kOut, kTcpAck}},
     7440s},
    {"ReopenedByServer",
     true,
     {{kOut, kFinAck}, {kIn, kFinAck}, {kIn, kTcpSyn}, {kOut, kSynAck}, {kIn, kTcpAck}},
     7440s},
    {"ReopenedAfterLostFin",
     true,
     {{kOut, kFinAck}, {kOut, kTcpSyn}, {kIn, kSynAck}, {kOut, kTcpAck}, {kIn, kFinAck}},
     7440s},
    {"InboundReset", true, {{kIn, kTcpRst}}, 240s},
    {"InboundResetThenOutboundData", true, {{kIn, kTcpRst}, {kOut, kTcpAck}}, 7440s},
    {"InboundResetThenInboundData", true, {{kIn, kTcpRst}, {kIn, kTcpAck}}, 7440s},
    {"OutboundResetThenDataInFlight", true, {{kOut, kTcpRst}, {kIn, kTcpAck}}, 240s},
};

INSTANTIATE_TEST_SUITE_P(Connections, NatTcpTest, testing::ValuesIn(kTcpCases),
                         testing::PrintToStringParamName());

TEST_F(NatTest, N7NeverExtendsATimerOnAReset) {
  const Endpoint public_end = open_flow(kTcp);
  advance_time(200s);
  EXPECT_EQ(send_inbound(kTcp, public_end, kServer, kTcpRst), kForwarded);
  advance_time(41s);
  EXPECT_EQ(count_rows("mappings"), 0U);
}

TEST_F(NatTest, N7KeepsAMappingWhileAnyOfItsConnectionsLives) {
  const Endpoint public_end = open_connection();
  open_connection(kClient, kOtherServer);
  EXPECT_EQ(send_outbound(kTcp, kClient, kOtherServer, kTcpRst), kForwarded);
  expect_expiry_after(7440s, kTcp, public_end);
}

// https://github.com/FDio/vpp/issues/2854
TEST_F(NatTest, ExpiresClosedResetAndAbandonedConnections) {
  for (std::uint16_t port = 0; port < 1000; ++port) {
    const Endpoint inside = replace_port(kClient, port);
    const Endpoint public_end = open_connection(inside);
    if (port % 3 == 0) {
      send_outbound(kTcp, inside, kServer, kFinAck);
      send_inbound(kTcp, public_end, kServer, kFinAck);
    } else if (port % 3 == 1) {
      send_inbound(kTcp, public_end, kServer, kTcpRst);
    }
  }
  advance_time(241s);
  EXPECT_EQ(count_rows("mappings"), 333U);
  advance_time(7440s);
  expect_empty_tables();
}

TEST_F(NatTest, ReplicatesNothingForATrainOfPackets) {
  const Endpoint tcp_end = open_connection();
  const Endpoint udp_end = open_flow(kUdp);
  const std::size_t delta_byte_count = harness_->count_delta_bytes();
  for (int index = 0; index < 8; ++index) {
    advance_time(10ms);
    send_outbound(kTcp, kClient);
    send_inbound(kTcp, tcp_end);
    send_outbound(kUdp, kClient);
    send_inbound(kUdp, udp_end);
  }
  EXPECT_EQ(harness_->count_delta_bytes(), delta_byte_count);
}

}  // namespace
}  // namespace chainkeeper::nat_test
