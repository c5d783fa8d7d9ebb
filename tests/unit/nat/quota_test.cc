// Limits, what a refusal reports, and invalid configurations.
#include <gmock/gmock.h>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

struct LimitCase {
  std::string reason;
  std::string nat_keys;
};

void PrintTo(const LimitCase& limit, std::ostream* stream) { *stream << limit.reason; }

class NatLimitTest : public NatTest, public testing::WithParamInterface<LimitCase> {};

// Includes https://github.com/cilium/cilium/pull/37747: a full table evicts no live mapping.
TEST_P(NatLimitTest, N12RefusesNewFlowsKeepsLiveOnesAndReportsOnce) {
  start_chain({GetParam().nat_keys});
  const Endpoint neighbor_end = open_connection(kNeighbor);
  const Endpoint public_end = open_connection();
  for (std::uint16_t port = 1; port < 10; ++port) open_flow(kTcp, replace_port(kClient, port));

  std::vector<HarnessInput> inputs;
  for (std::uint16_t port = 10; port < 100; ++port) {
    inputs.push_back({Direction::kOutbound, build_message(Direction::kOutbound, kTcp,
                                                          replace_port(kClient, port), kServer)});
  }
  std::size_t icmp_error_count = 0;
  for (const HarnessResult& result : harness_->send_batch(inputs)) {
    EXPECT_EQ(result.drop_reason, GetParam().reason);
    icmp_error_count += result.generated_packets.size();
  }
  EXPECT_EQ(icmp_error_count, 1U);
  const std::vector<Json> events = take_events("nat_quota");
  ASSERT_EQ(events.size(), 1U);
  EXPECT_EQ(events[0].at("reason"), GetParam().reason);
  EXPECT_EQ(events[0].at("subscriber_ip"), "100.64.0.1");

  EXPECT_EQ(open_flow(kTcp), public_end);
  EXPECT_EQ(send_inbound(kTcp, public_end), kForwarded);
  EXPECT_EQ(send_inbound(kTcp, neighbor_end), kForwarded);
  if (events[0].at("scope") == "subscriber") open_flow(kTcp, replace_port(kNeighbor, 1));
  advance_time(241s);
  EXPECT_EQ(send_outbound(kTcp, replace_port(kClient, 99)), kForwarded);
}

INSTANTIATE_TEST_SUITE_P(
    Limits, NatLimitTest,
    testing::Values(LimitCase{"port_quota", "port_block_size = 5\nmax_blocks_per_subscriber = 2"},
                    LimitCase{"flow_quota", "max_flows_per_subscriber = 10"},
                    LimitCase{"mapping_rate", "max_mappings_per_second = 10"},
                    LimitCase{"table_full", "max_flows_per_partition = 11"}),
    testing::PrintToStringParamName());

// https://github.com/ipfs/kubo/issues/11326
TEST_F(NatTest, N12SocketsWithManyPeersLeaveFlowsForOtherSockets) {
  for (const std::uint16_t socket_count : {1, 3, 7}) {
    start_chain({});
    for (std::uint16_t peer = 1; peer <= 8192; ++peer) {
      for (std::uint16_t socket = 1; socket <= socket_count; ++socket) {
        send_outbound(kUdp, replace_port(kClient, socket), replace_port(kServer, peer));
      }
    }
    EXPECT_EQ(count_rows("flows"), 8192U - 8192U / (socket_count + 1));
    EXPECT_EQ(count_rows("mappings"), socket_count);
    EXPECT_EQ(send_outbound(kUdp, replace_port(kClient, 1), kOtherServer), "flow_quota");
    for (const std::uint8_t protocol : {kTcp, kUdp, kIcmp}) open_flow(protocol);
  }
}

TEST_F(NatTest, N12LimitsTheFlowsOfAMapping) {
  start_chain({"max_flows_per_mapping = 3"});
  for (std::uint16_t port = 1; port <= 3; ++port) {
    open_flow(kUdp, kClient, replace_port(kServer, port));
  }
  EXPECT_EQ(send_outbound(kUdp, kClient, kOtherServer), "flow_quota");
  open_flow(kUdp, replace_port(kClient, 1), kOtherServer);
}

TEST_F(NatTest, N12HoldsTheMappingRateUnderSteadyOverload) {
  start_chain({"max_mappings_per_second = 10"});
  for (std::uint16_t port = 0; port <= 1000; ++port) {
    send_outbound(kUdp, replace_port(kClient, port));
    advance_time(10ms);
  }
  EXPECT_EQ(count_rows("mappings"), 10U + 100U);
}

TEST_F(NatTest, N12AnswersARefusalWithARateLimitedHostUnreachable) {
  start_chain({"max_flows_per_subscriber = 1"});
  const Endpoint public_end = open_flow(kUdp);
  EXPECT_TRUE(send_outbound(build_message(Direction::kOutbound, kUdp, kClient,
                                          make_endpoint("224.0.0.251", 5353)))
                  .generated_packets.empty());
  const PacketBytes packet = build_message(Direction::kOutbound, kTcp, kClient, kServer);
  std::vector<GeneratedPacket> errors;
  for (int index = 0; index < 100; ++index) {
    for (const GeneratedPacket& error : send_outbound(packet).generated_packets) {
      errors.push_back(error);
    }
    advance_time(10ms);
  }
  ASSERT_EQ(errors.size(), 10U);
  EXPECT_EQ(errors[0].direction, Direction::kInbound);
  const PacketBytes expected_error =
      build_icmp_error(public_end, kClient, 3, 1, ByteView(packet).first(28));
  constexpr std::size_t kIpSourceOffset = 12;
  EXPECT_THAT(ByteView(errors[0].bytes).subspan(kIpSourceOffset),
              testing::ElementsAreArray(ByteView(expected_error).subspan(kIpSourceOffset)));
}

TEST_F(NatTest, N13AnswersOutboundGreAndEspWithARateLimitedIcmpError) {
  const Endpoint public_end = open_flow(kUdp);
  for (const std::uint8_t protocol : {47, 50}) {
    const PacketBytes packet = build_packet({kClient, kServer, protocol, "12345678"});
    const std::vector<GeneratedPacket> errors = send_outbound(packet).generated_packets;
    ASSERT_EQ(errors.size(), 1U);
    const PacketBytes expected_error = build_icmp_error(public_end, kClient, 3, 13, packet);
    EXPECT_THAT(ByteView(errors[0].bytes).subspan(12),
                testing::ElementsAreArray(ByteView(expected_error).subspan(12)));
    EXPECT_TRUE(send_outbound(packet).generated_packets.empty());
    advance_time(100ms);
    EXPECT_TRUE(
        send_inbound(build_packet({kServer, public_end, protocol})).generated_packets.empty());
  }
}

TEST_F(NatTest, N12ReportsALimitAgainOnlyAfterAMinuteWithoutRefusals) {
  start_chain({"max_flows_per_subscriber = 1"});
  open_connection();
  std::vector<std::size_t> event_counts;
  for (const Duration interval : {0s, 50s, 50s, 61s}) {
    advance_time(interval);
    harness_->fail_over();
    send_outbound(kUdp, kClient);
    event_counts.push_back(take_events("nat_quota").size());
  }
  EXPECT_THAT(event_counts, testing::ElementsAre(1, 0, 0, 1));
}

TEST_F(NatTest, N12LeavesSubscribersUnharmedAndStateBoundedWhenThePoolIsFull) {
  start_chain({"max_subscribers_per_partition = 200"});
  const Endpoint public_end = open_connection();
  for (std::uint32_t index = 1; index < 2000; ++index) {
    EXPECT_EQ(send_outbound(kUdp, make_subscriber(index)),
              index < 126 ? kForwarded : "pool_exhausted");
  }
  EXPECT_EQ(take_events("nat_quota").size(), 1U);
  EXPECT_EQ(count_rows("subscribers"), 126U);
  EXPECT_EQ(count_rows("refusals"), 200U);
  EXPECT_EQ(send_inbound(kTcp, public_end), kForwarded);
  open_flow(kTcp, replace_port(kClient, 1));
}

TEST_F(NatTest, N12LimitsTheSubscribersOfAPartition) {
  start_chain({"max_subscribers_per_partition = 1"});
  open_flow(kUdp);
  EXPECT_EQ(send_outbound(kUdp, kNeighbor), "table_full");
}

TEST_F(NatTest, RejectsAnInvalidConfigurationAndNamesTheKey) {
  for (const std::string key_and_value :
       {"port_block_size = 0", "port_block_size = 64513", "reserved_blocks_per_address = 126",
        R"(udp_timeout = "0s")", R"(filtering = "symmetric")",
        R"(bypass_prefixes = ["198.18.0.0/15"])", R"(bypass_prefixes = ["3fff::/20"])",
        R"(drained_prefixes = ["192.0.2.1"])", R"(drained_prefixes = ["198.18.0.0"])"}) {
    const std::string key = key_and_value.substr(0, key_and_value.find(' '));
    EXPECT_THAT([&] { start_chain({key_and_value}); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(key)));
  }
}

TEST_F(NatTest, PortlessPacketsExtendNoQuotaEpisodeAndKeepTheIcmpRate) {
  start_chain({"max_flows_per_subscriber = 1"});
  open_flow(kUdp);
  for (int episode = 0; episode < 2; ++episode) {
    EXPECT_EQ(send_outbound(kUdp, kClient, kOtherServer), "flow_quota");
    EXPECT_EQ(take_events("nat_quota").size(), 1U);
    std::size_t icmp_count = 0;
    for (int index = 0; index < 6100; ++index) {
      advance_time(10ms);
      icmp_count += send_outbound(build_packet({kClient, kServer, /*protocol=*/50, "ESP data"}))
                        .generated_packets.size();
    }
    EXPECT_EQ(icmp_count, 610U);
  }
}

}  // namespace
}  // namespace chainkeeper::nat_test
