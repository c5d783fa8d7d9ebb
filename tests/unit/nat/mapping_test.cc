// Mapping, filtering, hairpinning, and the packets that are not translated.
#include <algorithm>
#include <memory>
#include <set>

#include <gmock/gmock.h>

#include "functions/nat/nat.h"
#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

TEST_F(NatTest, N1KeepsOnePublicEndForAllDestinations) {
  for (const std::uint8_t protocol : {kTcp, kUdp, kIcmp}) {
    const Endpoint public_end = open_flow(protocol);
    EXPECT_EQ(public_end.address, make_endpoint("198.18.0.0").address);
    EXPECT_EQ(open_flow(protocol, kClient, kOtherServer), public_end);
    EXPECT_EQ(open_flow(protocol, kClient, replace_port(kServer, 80)), public_end);
    EXPECT_EQ(send_inbound(build_message(Direction::kInbound, protocol, public_end, kServer)).bytes,
              build_message(Direction::kInbound, protocol, kClient, kServer));
  }
}

TEST_F(NatTest, N1NeverSharesAPublicPort) {
  std::set<Endpoint> public_ends;
  for (std::uint16_t port = 0; port < 2048; ++port) {
    public_ends.insert(open_flow(kUdp, replace_port(kClient, port)));
    public_ends.insert(open_flow(kUdp, replace_port(kNeighbor, port), kOtherServer));
  }
  EXPECT_EQ(public_ends.size(), 4096U);
}

TEST_F(NatTest, N1SeparatesThePortSpacesOfProtocols) {
  start_chain({"port_block_size = 1\nmax_blocks_per_subscriber = 1"});
  const Endpoint public_end = open_flow(kUdp);
  EXPECT_EQ(send_inbound(kTcp, public_end), "no_mapping");
  EXPECT_EQ(send_inbound(kIcmp, public_end), "no_mapping");
  EXPECT_EQ(open_flow(kTcp, replace_port(kClient, 1)), public_end);
  EXPECT_EQ(open_flow(kIcmp, replace_port(kClient, 0)), public_end);
}

TEST_F(NatTest, N2AcceptsAnyRemoteHostByDefault) {
  const Endpoint public_end = open_flow(kUdp);
  EXPECT_EQ(send_inbound(build_message(Direction::kInbound, kUdp, public_end, kOtherServer)).bytes,
            build_message(Direction::kInbound, kUdp, kClient, kOtherServer));
  EXPECT_EQ(count_rows("flows"), 1U);
}

TEST_F(NatTest, N2FiltersByRemoteAddressAsAnOption) {
  start_chain({R"(filtering = "address_dependent")"});
  const Endpoint public_end = open_flow(kUdp);
  EXPECT_EQ(send_inbound(kUdp, public_end, replace_port(kServer, 1)), kForwarded);
  EXPECT_EQ(send_inbound(kUdp, public_end, kOtherServer), "filtered");
  advance_time(200s);
  open_flow(kUdp, kClient, kOtherServer);
  EXPECT_EQ(send_inbound(kUdp, public_end, replace_port(kOtherServer, 1)), kForwarded);
  advance_time(200s);
  EXPECT_EQ(send_inbound(kUdp, public_end, kServer), "filtered");
}

TEST_F(NatTest, N2KeepsFlowsWhenAReloadChangesTheFiltering) {
  const Endpoint public_end = open_flow(kUdp);
  harness_->reload(make_config({R"(filtering = "address_dependent")"}));
  open_flow(kUdp, kNeighbor);
  EXPECT_EQ(send_inbound(kUdp, public_end), kForwarded);
  EXPECT_EQ(send_inbound(kUdp, public_end, kOtherServer), "filtered");
  harness_->reload(make_config({}));
  advance_time(1h);
  expect_empty_tables();
}

TEST_F(NatTest, N2AdmitsTheHostOfAFlowThatPrecedesAddressDependentFiltering) {
  const Endpoint public_end = open_flow(kUdp);
  harness_->reload(make_config({R"(filtering = "address_dependent")"}));
  for (int index = 0; index < 2; ++index) {
    EXPECT_EQ(send_outbound(kUdp, kClient), kForwarded);
    EXPECT_EQ(send_inbound(kUdp, public_end, replace_port(kServer, 1)), kForwarded);
  }
  EXPECT_EQ(send_inbound(kUdp, public_end, kOtherServer), "filtered");
  advance_time(1h);
  EXPECT_EQ(count_rows("peers"), 0U);
}

TEST_F(NatTest, N2DropsAPacketForAnUnmappedPortSilently) {
  const std::size_t state_byte_count = harness_->count_state_bytes();
  for (const std::uint8_t protocol : {kTcp, kUdp, kIcmp}) {
    const HarnessResult result = send_inbound(build_message(
        Direction::kInbound, protocol, make_endpoint("198.18.0.0", 5000), kServer, kTcpSyn));
    EXPECT_EQ(result.drop_reason, "no_mapping");
    EXPECT_TRUE(result.generated_packets.empty());
  }
  EXPECT_EQ(harness_->count_state_bytes(), state_byte_count);
  EXPECT_TRUE(harness_->take_events().empty());
}

class DropStateLogger final : public Function {
 public:
  void process_packet(const Packet& packet, Context& context) override {
    context.emit_event("drop_state", {{"value", packet.drop_state}});
  }
};

TEST_F(NatTest, N2ShowsLaterFunctionsWhichDropsAreUnreachablePorts) {
  FunctionType logger{.name = "logger", .sees_dropped_packets = true};
  logger.load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
    return [](TableSetup&, std::uint32_t) { return std::make_unique<DropStateLogger>(); };
  };
  harness_.emplace(FunctionRegistry{make_nat_type(), logger},
                   make_config({"max_flows_per_subscriber = 1\n[[function]]\ntype = \"logger\""}));
  const Endpoint public_end = open_flow(kUdp);
  send_inbound(kTcp, public_end);
  send_outbound(kUdp, kClient, kOtherServer);
  send_outbound(kTcp, kNeighbor, kServer, kTcpRst);

  std::vector<DropState> states;
  for (const Json& event : take_events("drop_state")) states.push_back(event.at("value"));
  EXPECT_THAT(states, testing::ElementsAre(DropState::kNone, DropState::kUnreachable,
                                           DropState::kRefused, DropState::kRefused));
}

TEST_F(NatTest, TranslatesNoEchoRequestInboundAndNoEchoReplyOutbound) {
  const Endpoint public_end = open_flow(kIcmp, replace_port(kClient, 0));
  EXPECT_EQ(send_inbound(build_message(Direction::kOutbound, kIcmp,
                                       replace_port(kServer, public_end.port), public_end))
                .drop_reason,
            "no_mapping");
  EXPECT_EQ(send_outbound(build_message(Direction::kInbound, kIcmp, kServer, kClient)).drop_reason,
            "no_mapping");
}

TEST_F(NatTest, N10HairpinsWithThePublicSourceWithinAndBetweenPartitions) {
  start_chain({.public_prefixes = R"("198.18.0.0/30")", .partition_count = 4});
  std::set<IpAddress> receiver_addresses;
  for (std::uint32_t index = 1; index <= 16; ++index) {
    const Endpoint receiver = make_subscriber(index);
    for (const std::uint8_t protocol : {kTcp, kUdp}) {
      const Endpoint sender_public = open_flow(protocol);
      const Endpoint receiver_public = open_flow(protocol, receiver);
      receiver_addresses.insert(receiver_public.address);

      const PacketBytes request =
          build_message(Direction::kOutbound, protocol, kClient, receiver_public);
      const PacketBytes delivered = send_hairpin(send_outbound(request).bytes).bytes;
      EXPECT_EQ(delivered, build_message(Direction::kInbound, protocol, receiver, sender_public));

      const PacketBytes error = build_icmp_error(receiver, sender_public, 3, 3, delivered);
      EXPECT_EQ(send_hairpin(send_outbound(error).bytes).bytes,
                build_icmp_error(receiver_public, kClient, 3, 3, request));
    }
  }
  EXPECT_EQ(receiver_addresses.size(), 4U);
}

TEST_F(NatTest, N13DropsOutsidePacketsWithAnInternalSource) {
  const Endpoint public_end = open_flow(kUdp);
  const Endpoint neighbor_public = open_flow(kUdp, kNeighbor, public_end);
  EXPECT_EQ(send_inbound(kUdp, public_end, kNeighbor), "spoofed_source");
  EXPECT_EQ(send_inbound(kUdp, neighbor_public, public_end), "spoofed_source");
  EXPECT_EQ(send_inbound(kUdp, make_endpoint("2001:db8::1", 1), make_endpoint("2001:db8:1::1", 1)),
            "spoofed_source");
}

TEST_F(NatTest, N13DropsInsidePacketsWithAForeignSource) {
  EXPECT_EQ(send_outbound(kUdp, kOtherServer), "spoofed_source");
  expect_empty_tables();
}

TEST_F(NatTest, N13DropsProtocolsWithoutPorts) {
  constexpr std::uint8_t kGre = 47;
  constexpr std::uint8_t kEsp = 50;
  const Endpoint public_end = open_flow(kUdp);
  for (const std::uint8_t protocol : {kGre, kEsp}) {
    EXPECT_EQ(send_outbound(protocol, kClient), "unsupported_protocol");
    EXPECT_EQ(send_inbound(protocol, public_end), "unsupported_protocol");
  }
  const PacketSpec timestamp_request{
      .source = kClient, .destination = kServer, .protocol = kIcmp, .icmp_type = 13};
  EXPECT_EQ(send_outbound(build_packet(timestamp_request)).drop_reason, "unsupported_protocol");
}

TEST_F(NatTest, N13DropsPacketsAddressedToASubscriber) {
  open_flow(kUdp);
  EXPECT_EQ(send_inbound(kUdp, kClient), "private_destination");
  EXPECT_EQ(send_outbound(kUdp, kNeighbor, kClient), "private_destination");
}

TEST_F(NatTest, N13PassesListedDestinationsAndTheirRepliesUnchanged) {
  start_chain({R"(bypass_prefixes = ["203.0.113.1"])"});
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    const PacketBytes packet = build_message(direction, kUdp, kClient, kServer);
    EXPECT_EQ(harness_->send_packet(direction, packet).bytes, packet);
  }
  const PacketBytes error = build_icmp_error(
      kRouter, kClient, 11, 0, build_message(Direction::kOutbound, kUdp, kClient, kServer));
  EXPECT_EQ(send_inbound(error).bytes, error);
  expect_empty_tables();

  const Endpoint public_end = open_flow(kUdp, kClient, kOtherServer);
  EXPECT_NE(public_end.address, kClient.address);
  EXPECT_EQ(send_inbound(build_message(Direction::kInbound, kUdp, public_end, kServer)).bytes,
            build_message(Direction::kInbound, kUdp, kClient, kServer));
}

TEST_F(NatTest, N13ConnectsSubscribersDirectlyIfTheirPrefixIsListed) {
  start_chain({R"(bypass_prefixes = ["100.64.0.0/10"])"});
  const PacketBytes packet = build_message(Direction::kOutbound, kUdp, kClient, kNeighbor);
  EXPECT_EQ(send_hairpin(send_outbound(packet).bytes).bytes, packet);
  EXPECT_EQ(send_inbound(packet).drop_reason, "spoofed_source");
}

TEST_F(NatTest, N13PassesQueriesToAListedSubscriberAddressAndItsReplies) {
  start_chain({R"(bypass_prefixes = ["100.64.0.53"])"});
  const Endpoint resolver = make_endpoint("100.64.0.53", 53);
  const PacketBytes query = build_message(Direction::kOutbound, kUdp, kClient, resolver);
  const PacketBytes reply = build_message(Direction::kOutbound, kUdp, resolver, kClient);
  for (const PacketBytes& packet : {query, reply, build_icmp_error(resolver, kClient, 3, 3, query),
                                    build_icmp_error(kClient, resolver, 3, 3, reply)}) {
    EXPECT_EQ(send_outbound(packet).bytes, packet);
    EXPECT_EQ(send_hairpin(packet).bytes, packet);
  }
  expect_empty_tables();

  // To remote hosts, the listed address is an ordinary subscriber.
  EXPECT_EQ(send_inbound(query).drop_reason, "spoofed_source");
  EXPECT_EQ(send_inbound(kUdp, resolver), "private_destination");
  EXPECT_EQ(send_inbound(build_icmp_error(kRouter, resolver, 11, 0, reply)).drop_reason,
            "private_destination");
  EXPECT_NE(open_flow(kUdp, resolver).address, resolver.address);
  EXPECT_EQ(send_outbound(kUdp, kClient, kNeighbor), "private_destination");
}

TEST_F(NatTest, N13PassesIpv6Unchanged) {
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    const PacketBytes packet = build_message(direction, kUdp, make_endpoint("2001:db8::1", 1),
                                             make_endpoint("3fff::1", 2));
    EXPECT_EQ(harness_->send_packet(direction, packet).bytes, packet);
  }
  expect_empty_tables();
}

TEST_F(NatTest, ListsMappingsFlowsAndBlocksInTheState) {
  start_chain({"port_block_size = 64512"});
  const Endpoint public_end = open_connection();
  const std::string public_text = testing::PrintToString(public_end);
  const auto make_row = [](std::string_view table, std::string_view key, const Json& value) {
    return Json{{"function", "nat"}, {"table", table}, {"key", key}, {"value", value}};
  };
  EXPECT_THAT(
      harness_->get_state(),
      testing::UnorderedElementsAre(
          make_row("mappings", "TCP 100.64.0.1:40000",
                   {{"public_ip", "198.18.0.0"}, {"public_port", public_end.port}}),
          make_row("flows", "TCP " + public_text + " 203.0.113.1:443",
                   {{"subscriber_ip", "100.64.0.1"},
                    {"subscriber_port", 40000},
                    {"state", "established"}}),
          make_row("subscribers", "100.64.0.1", {{"public_ip", "198.18.0.0"}, {"flows", 1}}),
          make_row("blocks", "198.18.0.0:1024-65535",
                   {{"subscriber_ip", "100.64.0.1"}, {"mappings", 1}}),
          make_row("addresses", "198.18.0.0",
                   {{"used_blocks", 1}, {"total_blocks", 1}, {"drained", false}})));
}

// An overloaded edge discards packets by these reports.
TEST_F(NatTest, DropForAnUnmappedPortReportsExactlyTheMappedPortsOfItsRange) {
  harness_->use_live_clock();
  std::vector<Endpoint> public_ends;
  for (std::uint16_t port = 5000; port < 5100; ++port)
    public_ends.push_back(open_flow(kUdp, replace_port(kClient, port)));
  PortBitmap expected{};
  for (const Endpoint& end : public_ends)
    expected[end.port % kPortBitmapBits / 64] |= std::uint64_t{1} << end.port % 64U;
  const std::size_t first_port = public_ends[0].port / kPortBitmapBits * kPortBitmapBits;

  for (std::size_t port = first_port; port < first_port + kPortBitmapBits; ++port) {
    const Endpoint end = replace_port(public_ends[0], port);
    const HarnessResult result =
        send_inbound(build_message(Direction::kInbound, kUdp, end, kOtherServer));
    EXPECT_EQ(result.open_ports, result.is_forwarded ? std::nullopt : std::optional(expected));
    EXPECT_EQ(send_inbound(build_message(Direction::kInbound, kTcp, end, kOtherServer)).open_ports,
              PortBitmap{});
  }
}

}  // namespace
}  // namespace chainkeeper::nat_test
