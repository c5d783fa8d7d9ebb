#include "packet/parser.h"

#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

using enum Direction;

std::string_view get_error_name(const PacketBytes& bytes) {
  Packet packet;
  return get_name(parse_packet(bytes, kOutbound, packet));
}

PacketBytes set_byte(PacketBytes bytes, std::size_t offset, std::uint8_t value) {
  bytes[offset] = value;
  return bytes;
}

TEST(ParserTest, ReadsLiteralSynWithOptionsAndPadding) {
  const PacketBytes bytes{0x45, 0, 0, 49,  0x12, 0x34, 0x40, 0,    63,   6,    0,    0, 100,
                          64,   0, 7, 192, 0,    2,    1,    0x9c, 0x40, 1,    0xbb, 1, 2,
                          3,    4, 5, 6,   7,    8,    0x70, 2,    0xfa, 0xf0, 0,    0, 0,
                          0,    2, 4, 5,   0xb4, 1,    3,    3,    7,    'x',  0,    0, 0};
  const Packet packet = parse_valid(bytes);
  EXPECT_EQ(packet.flow, (FlowKey{kSubscriber.address, kServer.address, 40000, 443, kTcp}));
  EXPECT_EQ(packet.ip_id, 0x1234);
  EXPECT_EQ(packet.ttl, 63);
  EXPECT_TRUE(packet.has_dont_fragment);
  EXPECT_EQ(packet.tcp_sequence, 0x01020304);
  EXPECT_EQ(packet.tcp_acknowledgement, 0x05060708);
  EXPECT_EQ(packet.tcp_flags, kTcpSyn);
  EXPECT_EQ(packet.tcp_window, 64240);
  EXPECT_EQ(packet.tcp_window_scale, 7);
  EXPECT_EQ(packet.bytes.size(), 49);
  EXPECT_EQ(get_text(packet.payload), "x");
  EXPECT_FALSE(has_valid_checksum(packet));
}

TEST(ParserTest, GivesBothDirectionsOneFlowKeyAndKeepsTheStamp) {
  const PacketBytes reply = add_ipv4_options(build_packet({kServer, kSubscriber, kUdp, "abc"}), 10);
  Packet packet{.sequence = 9, .is_translated = true};
  ASSERT_EQ(parse_packet(reply, kInbound, packet), ParseError::kNone);
  EXPECT_EQ(packet.flow, parse_valid(build_packet({kSubscriber, kServer})).flow);
  EXPECT_EQ(get_text(packet.payload), "abc");
  EXPECT_EQ(packet.sequence, 9);
  EXPECT_FALSE(packet.is_translated);
  EXPECT_TRUE(has_valid_checksum(packet));
}

TEST(ParserTest, AssignsEchoIdentifierToTheRequestingEnd) {
  const auto get_ports = [](std::uint8_t type, Direction direction) {
    const FlowKey flow = parse_valid(build_query(kSubscriber, kServer, type, 77), direction).flow;
    return std::pair<int, int>(flow.local_port, flow.remote_port);
  };
  EXPECT_EQ(get_ports(8, kOutbound), std::pair(77, 0));
  EXPECT_EQ(get_ports(0, kInbound), std::pair(77, 0));
  EXPECT_EQ(get_ports(8, kInbound), std::pair(0, 77));
  EXPECT_EQ(get_ports(0, kOutbound), std::pair(0, 77));
  EXPECT_EQ(get_ports(13, kOutbound), std::pair(0, 0));
}

TEST(ParserTest, SkipsIpv6ExtensionHeadersAndAtomicFragmentHeader) {
  PacketBytes bytes = build_packet({kSubscriberV6, kServerV6, kTcp, "data"});
  bytes = add_ipv6_extension(bytes, 51, set_byte(PacketBytes(12), 1, 1));
  bytes = add_ipv6_extension(bytes, 44, set_byte(PacketBytes(8), 4, 1));
  bytes = add_ipv6_extension(bytes, 0, set_byte(PacketBytes(16), 1, 1));
  const Packet packet = parse_valid(bytes);
  EXPECT_EQ(packet.flow, (FlowKey{kSubscriberV6.address, kServerV6.address, 40000, 443, kTcp}));
  EXPECT_FALSE(packet.is_fragment());
  EXPECT_EQ(get_text(packet.payload), "data");
  EXPECT_TRUE(has_valid_checksum(packet));
}

// Only a packet without an extension header takes the short path.
TEST(ParserTest, ExtensionHeaderDoesNotChangeTheValidityOfAUdpChecksum) {
  const PacketBytes valid = build_packet({kSubscriberV6, kServerV6, kUdp, "some data"});
  std::size_t valid_count = 0;
  for (std::size_t offset = 8; offset < valid.size(); ++offset) {
    for (int value = 0; value < 256; ++value) {
      PacketBytes bytes = valid;
      bytes[offset] = value;
      Packet packet;
      if (parse_packet(bytes, kOutbound, packet) != ParseError::kNone) continue;
      valid_count += has_valid_checksum(packet) ? 1 : 0;
      ASSERT_EQ(
          has_valid_checksum(packet),
          has_valid_checksum(parse_valid(add_ipv6_extension(bytes, 0, PacketBytes(8)), kOutbound)))
          << "byte " << offset << " is " << value;
    }
  }
  EXPECT_EQ(valid_count, valid.size() - 8);
}

TEST(ParserTest, ChecksumCoversTheFinalDestinationOfARoutingHeader) {
  const IpAddress router = make_endpoint("2001:db8:ffff::2").address;
  const auto add_route = [&](const PacketBytes& bytes, std::uint8_t type,
                             std::uint8_t segments_left, const std::vector<IpAddress>& addresses) {
    PacketBytes header{
        0, static_cast<std::uint8_t>(2 * addresses.size()), type, segments_left, 0, 0, 0, 0};
    for (const IpAddress& address : addresses) {
      std::ranges::copy(get_bytes(address), std::back_inserter(header));
    }
    PacketBytes routed =
        add_ipv6_extension(add_ipv6_extension(bytes, 43, header), 0, PacketBytes(8));
    if (segments_left != 0) store_unaligned(&routed[24], router);
    return routed;
  };
  const IpAddress server = kServerV6.address;
  for (const PacketBytes& bytes :
       {build_packet({kSubscriberV6, kServerV6, kTcp, "data"}),
        build_packet({kSubscriberV6, kServerV6, kUdp, "data"}),
        build_error(kSubscriberV6, kServerV6, build_packet({kServerV6, kSubscriberV6}))}) {
    for (const Direction direction : {kOutbound, kInbound}) {
      const auto is_valid = [&](const PacketBytes& routed) {
        return has_valid_checksum(parse_valid(routed, direction));
      };
      EXPECT_TRUE(is_valid(add_route(bytes, 0, 2, {router, server})));
      EXPECT_TRUE(is_valid(add_route(bytes, 2, 1, {server})));
      EXPECT_TRUE(is_valid(add_route(bytes, 4, 1, {server, router})));
      EXPECT_TRUE(is_valid(add_route(bytes, 2, 0, {router})));
      EXPECT_FALSE(is_valid(add_route(bytes, 4, 1, {router, server})));
      EXPECT_FALSE(is_valid(add_route(bytes, 4, 1, {})));
      EXPECT_FALSE(is_valid(add_route(bytes, 253, 1, {server})));
    }
  }
}

TEST(ParserTest, ReassemblesFragmentsOfBothVersions) {
  const std::string payload(100, 'p');
  for (const PacketBytes& whole :
       {build_packet({kSubscriber, kServer, kTcp, payload}),
        add_ipv6_extension(build_packet({kSubscriberV6, kServerV6, kUdp, payload}), 60,
                           PacketBytes(8))}) {
    const std::vector<PacketBytes> fragments = fragment_packet(whole, 48, 5);
    PacketBytes data;
    for (const PacketBytes& bytes : fragments) {
      const Packet fragment = parse_valid(bytes);
      EXPECT_TRUE(fragment.is_fragment());
      EXPECT_EQ(fragment.ip_id, 5);
      EXPECT_EQ(fragment.fragment_offset, data.size());
      EXPECT_EQ(fragment.has_ports, data.empty());
      data.insert(data.end(), fragment.payload.begin(), fragment.payload.end());
    }
    const std::optional<Packet> packet = parse_reassembled(parse_valid(fragments[0]), data);
    ASSERT_TRUE(packet);
    EXPECT_EQ(packet->flow, parse_valid(whole).flow);
    EXPECT_EQ(get_text(packet->payload), payload);
    EXPECT_FALSE(parse_reassembled(parse_valid(fragments[0]), ByteView(data).first(12)));
  }
}

TEST(ParserTest, KeepsTranslationOfReassembledInboundPacket) {
  const PacketBytes whole = build_packet({kServer, make_endpoint("198.18.0.1", 2000), kUdp, "abc"});
  const std::vector<PacketBytes> fragments = fragment_packet(whole, 8, 1);
  Packet first = parse_valid(fragments[0], kInbound);
  first.flow.local_address = kSubscriber.address;
  first.flow.local_port = kSubscriber.port;
  first.is_translated = true;
  EXPECT_EQ(parse_reassembled(first, ByteView(whole).subspan(20))->flow, first.flow);
}

TEST(ParserTest, N8TakesFlowOfIcmpErrorFromEightQuotedBytes) {
  const Endpoint router = make_endpoint("203.0.113.9");
  const PacketBytes segment = build_packet({kSubscriber, kServer, kTcp, "payload"});
  PacketBytes error = build_error(router, kSubscriber, segment, 28);
  const Packet packet = parse_valid(error, kInbound);
  EXPECT_TRUE(packet.is_icmp_error && packet.has_ports && !packet.has_bad_icmp_checksum);
  EXPECT_EQ(packet.flow, parse_valid(segment).flow);
  EXPECT_EQ(packet.protocol, kIcmp);
  EXPECT_EQ(packet.get_source_address(), router.address);

  error[24] ^= 1U;
  EXPECT_TRUE(parse_valid(error, kInbound).has_bad_icmp_checksum);
  EXPECT_FALSE(parse_valid(build_error(router, kSubscriber, segment, 27), kInbound).has_ports);
  EXPECT_FALSE(parse_valid(build_error(router, kSubscriber, segment, 19), kInbound).is_icmp_error);
}

TEST(ParserTest, IgnoresQuoteOfAnotherHost) {
  const Endpoint other = make_endpoint("100.64.0.8");
  const PacketBytes inbound = build_error(kServer, other, build_packet({kSubscriber, kServer}));
  EXPECT_FALSE(parse_valid(inbound, kInbound).is_icmp_error);
  EXPECT_EQ(parse_valid(inbound, kInbound).flow.local_address, other.address);
  EXPECT_FALSE(parse_valid(build_error(kSubscriber, make_endpoint("192.0.2.2"),
                                       build_packet({kServer, kSubscriber})))
                   .is_icmp_error);
}

TEST(ParserTest, N8SteersErrorOfInsideRouterToQuotedIpv4Subscriber) {
  const AddressPlan plan{.partition_count = 4096};
  const PacketBytes error =
      build_error(make_endpoint("10.0.0.1"), kServer, build_packet({kServer, kSubscriber}));
  EXPECT_EQ(parse_valid(error).flow.local_address, kSubscriber.address);
  EXPECT_EQ(steer_packet(plan, error, kOutbound), plan.get_partition(kSubscriber.address));
}

TEST(ParserTest, SteersTheIpv6ErrorOfAnInsideRouterByItsQuote) {
  const PacketBytes error = build_error(make_endpoint("2001:db8:1::1"), kServerV6,
                                        build_packet({kServerV6, kSubscriberV6}));
  EXPECT_TRUE(parse_valid(error).is_icmp_error);
  EXPECT_EQ(parse_valid(error).flow.local_address, kSubscriberV6.address);
  const AddressPlan plan{.partition_count = 4096};
  EXPECT_EQ(steer_packet(plan, error, kOutbound), plan.get_partition(kSubscriberV6.address));
}

TEST(ParserTest, NamesTheDefectOfMalformedPackets) {
  const PacketBytes udp = build_packet({kSubscriber, kServer, kUdp, "abc"});
  const PacketBytes tcp = build_packet({kSubscriber, kServer, kTcp, "abc"});
  const PacketBytes ipv6 = build_packet({kSubscriberV6, kServerV6});
  const std::vector<std::pair<PacketBytes, std::string_view>> cases{
      {{}, "truncated_ip_header"},
      {{udp.begin(), udp.begin() + 19}, "truncated_ip_header"},
      {{ipv6.begin(), ipv6.begin() + 39}, "truncated_ip_header"},
      {set_byte(udp, 0, 0x4f), "truncated_ip_header"},
      {set_byte(udp, 0, 0x55), "bad_ip_version"},
      {set_byte(udp, 0, 0x44), "bad_ip_length"},
      {{udp.begin(), udp.end() - 1}, "bad_ip_length"},
      {{ipv6.begin(), ipv6.end() - 1}, "bad_ip_length"},
      {set_byte(set_byte(build_packet({make_endpoint("::1"), kServerV6}), 18, 0xff), 19, 0xff),
       "bad_ip_address"},
      {add_ipv6_extension(ipv6, 60, set_byte(PacketBytes(8), 1, 2)), "bad_extension_header"},
      {set_byte(udp, 6, 0x20), "bad_fragment"},
      {set_byte(set_byte(udp, 6, 0x1f), 7, 0xff), "bad_fragment"},
      {fragment_packet(tcp, 8, 1)[1], "bad_fragment"},
      {fragment_packet(tcp, 8, 1)[0], "truncated_transport_header"},
      {set_byte(udp, 3, 27), "truncated_transport_header"},
      {set_byte(udp, 25, 12), "bad_transport_length"},
      {set_byte(udp, 25, 7), "bad_transport_length"},
      {set_byte(tcp, 32, 0x40), "bad_transport_length"},
      {set_byte(tcp, 32, 0x60), "bad_transport_length"},
  };
  for (std::size_t index = 0; index < cases.size(); ++index) {
    EXPECT_EQ(get_error_name(cases[index].first), cases[index].second) << "case " << index;
  }
}

}  // namespace
}  // namespace chainkeeper
