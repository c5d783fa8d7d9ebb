#include "functions.h"

#include <chainkeeper/determinism.h>
#include <chainkeeper/packet_builder.h>
#include <gtest/gtest.h>

using namespace chainkeeper;
using namespace std::chrono_literals;

namespace {

constexpr std::string_view kFirewallConfig = R"(
  network.subscriber_prefixes = ["100.64.0.0/10"]
  function = [{type = "firewall", idle_timeout = "30s", max_flows = 2}])";

constexpr std::string_view kBalancerConfig = R"(
  network.subscriber_prefixes = ["100.64.0.0/10"]
  [[function]]
  type = "load_balancer"
  address = "100.64.9.100"
  servers = ["100.64.9.1", "100.64.9.2"])";

constexpr std::string_view kVirtualAddress = "100.64.9.100";

HarnessInput make_packet(Direction direction, std::string_view local_address,
                         std::uint16_t remote_port, std::uint8_t tcp_flags = kTcpAck) {
  PacketSpec spec{.source = make_endpoint(local_address, 80),
                  .destination = make_endpoint("192.0.2.1", remote_port),
                  .protocol = kTcp,
                  .tcp_flags = tcp_flags};
  if (direction == Direction::kInbound) std::swap(spec.source, spec.destination);
  return {direction, build_packet(spec)};
}

HarnessResult send_packet(Harness& harness, const HarnessInput& packet) {
  return harness.send_packet(packet.direction, packet.bytes);
}

void expect_server(Harness& harness, std::uint16_t client_port, std::uint8_t tcp_flags,
                   std::string_view server) {
  EXPECT_EQ(send_packet(harness,
                        make_packet(Direction::kInbound, kVirtualAddress, client_port, tcp_flags))
                .bytes,
            make_packet(Direction::kInbound, server, client_port, tcp_flags).bytes)
      << "client port " << client_port;
}

TEST(FirewallTest, AdmitsRepliesUntilTheFlowIsIdle) {
  Harness harness({make_firewall_type()}, kFirewallConfig);
  const HarnessInput reply = make_packet(Direction::kInbound, "100.64.0.7", 443);
  EXPECT_EQ(send_packet(harness, reply).drop_reason, "unsolicited");
  send_packet(harness, make_packet(Direction::kOutbound, "100.64.0.7", 443));
  harness.fail_over();
  EXPECT_TRUE(send_packet(harness, reply).is_forwarded);
  harness.advance_time(31s);
  EXPECT_EQ(send_packet(harness, reply).drop_reason, "unsolicited");
}

TEST(FirewallTest, RefusesNewFlowsWhenTheTableIsFull) {
  Harness harness({make_firewall_type()}, kFirewallConfig);
  for (const std::uint16_t port : {1, 2, 3, 1}) {
    EXPECT_EQ(
        send_packet(harness, make_packet(Direction::kOutbound, "100.64.0.7", port)).drop_reason,
        port == 3 ? "table_full" : "");
  }
}

TEST(LoadBalancerTest, ChoosesTheServerWithTheFewestConnections) {
  Harness harness({make_load_balancer_type()}, kBalancerConfig);
  expect_server(harness, 1, kTcpSyn, "100.64.9.1");
  expect_server(harness, 2, kTcpSyn, "100.64.9.2");
  expect_server(harness, 1, kTcpSyn, "100.64.9.1");
  expect_server(harness, 2, kTcpFin, "100.64.9.2");
  EXPECT_EQ(send_packet(harness, make_packet(Direction::kOutbound, "100.64.9.2", 2, kTcpFin)).bytes,
            make_packet(Direction::kOutbound, kVirtualAddress, 2, kTcpFin).bytes);
  // Round robin would choose the first server.
  expect_server(harness, 3, kTcpSyn, "100.64.9.2");
  harness.advance_time(6min);
  EXPECT_EQ(harness.count_rows("load_balancer", "loads"), 0U);
}

TEST(LoadBalancerTest, DropsPacketsOutsideAConnection) {
  Harness harness({make_load_balancer_type()}, kBalancerConfig);
  expect_server(harness, 1, kTcpSyn, "100.64.9.1");
  EXPECT_EQ(send_packet(harness, make_packet(Direction::kInbound, kVirtualAddress, 2)).drop_reason,
            "no_connection");
  EXPECT_EQ(send_packet(harness, make_packet(Direction::kOutbound, "100.64.9.2", 1)).drop_reason,
            "no_connection");
  EXPECT_EQ(send_packet(harness, make_packet(Direction::kInbound, "100.64.9.1", 1)).drop_reason,
            "bypass");
}

TEST(ExamplesTest, AreDeterministic) {
  std::vector<TimedInput> inputs;
  for (std::uint16_t port = 1; port <= 100; ++port) {
    inputs.push_back({make_packet(Direction::kOutbound, "100.64.9.1", port / 2), 10s});
    inputs.push_back({make_packet(Direction::kInbound, "100.64.9.1", port / 2)});
    inputs.push_back({make_packet(Direction::kInbound, kVirtualAddress, port, kTcpSyn)});
    inputs.push_back({make_packet(Direction::kInbound, kVirtualAddress, port / 3, kTcpRst)});
  }
  EXPECT_EQ(find_nondeterminism({make_firewall_type()}, kFirewallConfig, inputs), std::nullopt);
  EXPECT_EQ(find_nondeterminism({make_load_balancer_type()}, kBalancerConfig, inputs),
            std::nullopt);
}

}  // namespace
