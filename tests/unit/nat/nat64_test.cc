// Stateful NAT64 (RFC 6146). Each test with `Report` in its name is a fault of another product.
#include <gmock/gmock.h>

#include "functions/nat/nat.h"
#include "nat_fixture.h"
#include "packet/checksum.h"
#include "packet/headers.h"
#include "packet/parser.h"

namespace chainkeeper::nat_test {
namespace {

using testing::HasSubstr;
using testing::SizeIs;
using testing::ThrowsMessage;

constexpr std::string_view kNat64Keys = "nat64_prefixes = [\"64:ff9b::/96\"]\n";
const Endpoint kHandset = make_endpoint("2001:db8:0:1::7", 40000);
const Endpoint kTetheredHost = make_endpoint("2001:db8:0:1::8", 40000);
const Endpoint kOtherHandset = make_endpoint("2001:db8:0:2::7", 40000);
const Endpoint kEmbeddedServer = make_endpoint("64:ff9b::203.0.113.1", 443);

Endpoint embed_endpoint(const Endpoint& endpoint, const Prefix& prefix = kWellKnownNat64Prefix) {
  return {embed_ipv4_address(prefix, endpoint.address.to_ipv4()), endpoint.port};
}

// The result points into `bytes`.
Packet parse_checked(const PacketBytes& bytes, Direction direction) {
  Packet packet;
  EXPECT_EQ(parse_packet(bytes, direction, packet), ParseError::kNone);
  EXPECT_TRUE(packet.is_fragment() || has_valid_checksum(packet));
  return packet;
}

PacketBytes build_icmpv6(const Endpoint& source, const Endpoint& destination, std::uint8_t type,
                         std::uint32_t rest, ByteView payload = {}) {
  return build_packet({.source = source,
                       .destination = destination,
                       .protocol = kIcmpV6,
                       .payload = get_text(payload),
                       .icmp_type = type,
                       .icmp_rest = rest});
}

class Nat64Test : public NatTest {
 protected:
  Nat64Test() { start_nat64(""); }

  void start_nat64(std::string_view keys) { start_chain({std::string(kNat64Keys).append(keys)}); }
  Endpoint open_udp_flow(const Endpoint& inside = kHandset) {
    return open_flow(kUdp, inside, kEmbeddedServer);
  }
  void expect_no_state() {
    advance_time(3h);
    expect_empty_tables();
    for (const std::string_view table :
         {"aliases", "host_aliases", "subscriber_aliases", "leases", "ipv6_lease_subscribers"}) {
      EXPECT_EQ(count_rows(table), 0U) << table;
    }
  }
};

TEST_F(Nat64Test, TranslatesTcpAndUdpInBothDirections) {
  for (const std::uint8_t protocol : {kTcp, kUdp}) {
    const HarnessResult request =
        send_outbound(build_message(Direction::kOutbound, protocol, kHandset, kEmbeddedServer));
    const Endpoint public_end = get_local_endpoint(Direction::kOutbound, request.bytes);
    EXPECT_EQ(to_string(public_end.address), "198.18.0.0");
    PacketBytes expected = build_message(Direction::kOutbound, protocol, public_end, kServer);
    store_big_endian16(&expected[ipv4::kIdOffset], get_ip_id(request.bytes));
    set_ipv4_checksum(MutableByteView(expected).first(ipv4::kMinHeaderBytes));
    EXPECT_EQ(request.bytes, expected);
    EXPECT_EQ(send_inbound(build_message(Direction::kInbound, protocol, public_end, kServer)).bytes,
              build_message(Direction::kInbound, protocol, kHandset, kEmbeddedServer));
  }
  expect_no_state();
}

TEST_F(Nat64Test, TranslatesEchoIdentifiers) {
  const HarnessResult request =
      send_outbound(build_icmpv6(kHandset, kEmbeddedServer, 128, 77U << 16U));
  const Packet sent = parse_checked(request.bytes, Direction::kOutbound);
  EXPECT_EQ(sent.icmp_type, 8);
  const Endpoint public_end{sent.flow.local_address, sent.flow.local_port};
  EXPECT_EQ(send_inbound(build_message(Direction::kInbound, kIcmp, public_end, kServer)).bytes,
            build_icmpv6(kEmbeddedServer, kHandset, 129, 77U << 16U, get_text_bytes("data")));
}

TEST_F(Nat64Test, NativeIpv6PassesUnchanged) {
  const PacketBytes bytes = build_packet({kHandset, make_endpoint("2001:db9::1", 443)});
  EXPECT_EQ(send_outbound(bytes).bytes, bytes);
  EXPECT_EQ(count_rows("aliases"), 0U);
}

// RFC 6052 section 2.4.
TEST_F(Nat64Test, ReportEmbedsTheAddressForEveryPrefixLength) {
  const Endpoint server = make_endpoint("192.0.2.33", 443);
  for (const auto& [prefix, address] : std::initializer_list<std::array<std::string, 2>>{
           {"2001:db8::/32", "2001:db8:c000:221::"},
           {"2001:db8:100::/40", "2001:db8:1c0:2:21::"},
           {"2001:db8:122::/48", "2001:db8:122:c000:2:2100::"},
           {"2001:db8:122:300::/56", "2001:db8:122:3c0:0:221::"},
           {"2001:db8:122:344::/64", "2001:db8:122:344:c0:2:2100::"},
           {"2001:db8:122:344::/96", "2001:db8:122:344::192.0.2.33"},
           {"2001:db8:122:344:0:1::/96", "2001:db8:122:344:0:1:192.0.2.33"},
           {"2001:db8:122:344:1:1::/96", "2001:db8:122:344:1:1:192.0.2.33"}}) {
    std::string config = make_config({"nat64_prefixes = [\"" + prefix + "\"]"});
    config.replace(config.find("2001:db8::/32"), 13, "2001:db9::/32");
    harness_.emplace(FunctionRegistry{make_nat_type()}, config);
    const Endpoint handset = make_endpoint("2001:db9::1:2:3:4", 40000);
    const Endpoint embedded = make_endpoint(address, server.port);
    const HarnessResult request = send_outbound(build_packet({handset, embedded}));
    const Packet sent = parse_checked(request.bytes, Direction::kOutbound);
    EXPECT_EQ(sent.flow.remote_address, server.address) << prefix;
    EXPECT_EQ(
        send_inbound(build_packet({server, {sent.flow.local_address, sent.flow.local_port}})).bytes,
        build_packet({embedded, handset}));
  }
}

TEST_F(Nat64Test, ReportSetsDontFragmentOnlyAbove1260Bytes) {
  std::set<std::uint16_t> identifications;
  for (const std::size_t byte_count : {100, 100, 1260, 1260, 1261}) {
    const HarnessResult result = send_outbound(
        build_packet({kHandset, kEmbeddedServer, kUdp, std::string(byte_count - 28, 'x')}));
    ASSERT_THAT(result.bytes, SizeIs(byte_count));
    EXPECT_EQ(parse_checked(result.bytes, Direction::kOutbound).has_dont_fragment,
              byte_count > 1260);
    identifications.insert(get_ip_id(result.bytes));
  }
  EXPECT_THAT(identifications, SizeIs(5));
}

TEST_F(Nat64Test, ReportComputesAMissingUdpChecksum) {
  PacketBytes reply = build_packet({kServer, open_udp_flow(), kUdp, "0123456789"});
  store_big_endian16(&reply[26], 0);
  EXPECT_EQ(send_inbound(reply).bytes,
            build_packet({kEmbeddedServer, kHandset, kUdp, "0123456789"}));
  EXPECT_EQ(get_verdict(send_inbound(fragment_packet(reply, 16, 1).front())), "untranslatable");

  // IPv4 would accept this invalid datagram, which the IDS ignores.
  PacketBytes request = build_packet({kHandset, kEmbeddedServer});
  store_big_endian16(&request[46], 0);
  EXPECT_EQ(get_verdict(send_outbound(request)), "untranslatable");
}

TEST_F(Nat64Test, ReportGivesAllHostsOfASubscriberOneAddressAndOneQuota) {
  start_chain({std::string(kNat64Keys) + "port_block_size = 2\nmax_blocks_per_subscriber = 1\n",
               R"("198.18.0.0/30")"});
  const Endpoint first = open_udp_flow(kHandset);
  const Endpoint second = open_udp_flow(kTetheredHost);
  EXPECT_EQ(first.address, second.address);
  EXPECT_EQ(first.port ^ second.port, 1);
  EXPECT_EQ(
      get_local_endpoint(Direction::kInbound, send_inbound(build_packet({kServer, second})).bytes),
      kTetheredHost);

  const PacketBytes third = build_packet({make_endpoint("2001:db8:0:1::9", 1), kEmbeddedServer});
  const HarnessResult refusal = send_outbound(third);
  EXPECT_EQ(refusal.drop_reason, "port_quota");
  ASSERT_THAT(refusal.generated_packets, SizeIs(1));
  EXPECT_EQ(refusal.generated_packets[0].bytes, [&] {
    PacketBytes error = build_icmpv6(make_endpoint("64:ff9b::198.18.0.0"),
                                     make_endpoint("2001:db8:0:1::9"), 1, 0, third);
    store_big_endian16(error.data(), 0x6c00);  // Precedence 6.
    return error;
  }());
  const std::vector<Json> events = harness_->take_events();
  ASSERT_THAT(events, SizeIs(2));
  for (const Json& event : events) EXPECT_EQ(event.at("subscriber_ip"), "2001:db8:0:1::/64");
  EXPECT_NE(open_udp_flow(kOtherHandset).address, first.address);
  expect_no_state();
}

TEST_F(Nat64Test, SharesThePoolWithNat44) {
  start_nat64("port_block_size = 32256\n");
  const Endpoint ipv4_end = open_flow(kUdp);
  const Endpoint ipv6_end = open_udp_flow();
  EXPECT_EQ(send_outbound(kUdp, kOtherHandset, kEmbeddedServer), "pool_exhausted");
  EXPECT_EQ(send_inbound(build_packet({kServer, ipv4_end})).bytes,
            build_packet({kServer, kClient}));
  EXPECT_EQ(send_inbound(build_packet({kServer, ipv6_end})).bytes,
            build_packet({kEmbeddedServer, kHandset}));
  expect_no_state();
}

TEST_F(Nat64Test, LimitsTheAddressesOfASubscriberAndTheSubscribers) {
  start_nat64("max_subscribers_per_partition = 1\n");
  Endpoint host = kHandset;
  for (int index = 0; index < 255; ++index) {
    host.address.bytes[14] = index;
    open_udp_flow(host);
  }
  EXPECT_EQ(send_outbound(kUdp, kTetheredHost, kEmbeddedServer), "address_quota");
  EXPECT_EQ(send_outbound(kUdp, kOtherHandset, kEmbeddedServer), "table_full");
  EXPECT_EQ(take_events("nat_quota").at(1).at("subscriber_ip"), "2001:db8:0:2::/64");
  advance_time(305s);
  open_udp_flow(kTetheredHost);
  expect_no_state();
}

TEST_F(Nat64Test, TranslatesTheErrorOfARemoteRouter) {
  const PacketBytes request = build_packet({kHandset, kEmbeddedServer, kTcp, "data"});
  const PacketBytes sent = send_outbound(request).bytes;
  const Endpoint public_end = get_local_endpoint(Direction::kOutbound, sent);
  // The source of an error may be private.
  EXPECT_EQ(
      send_inbound(build_icmp_error(make_endpoint("10.0.0.1"), public_end, 3, 4, sent, 1400)).bytes,
      build_icmpv6(make_endpoint("64:ff9b::10.0.0.1"), kHandset, 2, 1420, request));
  EXPECT_EQ(send_inbound(build_icmp_error(kRouter, public_end, 11, 0, sent)).bytes,
            build_icmpv6(embed_endpoint(kRouter), kHandset, 3, 0, request));
  EXPECT_EQ(get_verdict(send_inbound(build_icmp_error(kRouter, public_end, 3, 14, sent))),
            "untranslatable");
}

// RFC 4884 section 4. The extension of an MPLS router follows a padded quote.
TEST_F(Nat64Test, KeepsTheExtensionOfAnError) {
  const PacketBytes request = build_packet({kHandset, kEmbeddedServer, kUdp, "data"});
  const auto append_extension = [](PacketBytes quote) {
    quote.resize(128);
    quote.insert(quote.end(), {0x20, 0, 0xdf, 0xff});
    return quote;
  };
  const PacketBytes sent = send_outbound(request).bytes;
  EXPECT_EQ(
      send_inbound(build_icmp_error(kRouter, get_local_endpoint(Direction::kOutbound, sent), 11, 0,
                                    append_extension(sent), 32U << 16U))
          .bytes,
      build_icmpv6(embed_endpoint(kRouter), kHandset, 3, 16U << 24U, append_extension(request)));
}

TEST_F(Nat64Test, ReportTranslatesPacketTooBigOfAnInsideRouterInAnyPartition) {
  start_chain({std::string(kNat64Keys), R"("198.18.0.0/26")", /*partition_count=*/64});
  const Endpoint public_end = open_udp_flow();
  const PacketBytes delivered =
      send_inbound(build_packet({kServer, public_end, kUdp, std::string(1472, 'x')})).bytes;
  const HarnessResult result = send_outbound(build_icmpv6(
      make_endpoint("2001:db9::1"), kEmbeddedServer, 2, 1500, ByteView(delivered).first(1232)));
  const Packet error = parse_checked(result.bytes, Direction::kOutbound);
  EXPECT_EQ(error.icmp_error_source, public_end.address);
  EXPECT_EQ(error.flow, (FlowKey{public_end.address, kServer.address, public_end.port, 443, kUdp}));
  EXPECT_EQ(std::pair(error.icmp_type, error.icmp_code), std::pair(uint8_t{3}, uint8_t{4}));
  EXPECT_EQ(load_big_endian32(&result.bytes[24]), 1480U);
  EXPECT_EQ(error.quoted_ip_byte_count, 1500);
}

TEST_F(Nat64Test, TranslatesFragmentsWithIdentificationsThatHostsDoNotShare) {
  const std::string payload(3000, 'x');
  std::set<std::uint16_t> identifications;
  for (const Endpoint& inside : {kHandset, kTetheredHost, kOtherHandset}) {
    const Endpoint public_end = open_udp_flow(inside);
    std::vector<PacketBytes> sent;
    for (const PacketBytes& fragment :
         fragment_packet(build_packet({inside, kEmbeddedServer, kUdp, payload}), 1232, 0x50001)) {
      sent.push_back(send_outbound(fragment).bytes);
    }
    identifications.insert(get_ip_id(sent.at(0)));
    EXPECT_EQ(sent, fragment_packet(build_packet({public_end, kServer, kUdp, payload}), 1232,
                                    get_ip_id(sent[0])));
    std::vector<PacketBytes> delivered;
    for (const PacketBytes& fragment :
         fragment_packet(build_packet({kServer, public_end, kUdp, payload}), 1200, 9)) {
      delivered.push_back(send_inbound(fragment).bytes);
    }
    EXPECT_EQ(delivered,
              fragment_packet(build_packet({kEmbeddedServer, inside, kUdp, payload}), 1200, 9));
  }
  EXPECT_THAT(identifications, SizeIs(3));
  const PacketBytes echo = build_icmpv6(kHandset, kEmbeddedServer, 128, 1, get_text_bytes(payload));
  for (const PacketBytes& fragment : fragment_packet(echo, 1232, 2)) {
    EXPECT_EQ(get_verdict(send_outbound(fragment)), "unsupported_protocol");
  }
  expect_no_state();
}

TEST_F(Nat64Test, HairpinsBetweenBothKindsOfSubscriber) {
  const Endpoint handset_end = open_udp_flow();
  const Endpoint other_end = open_udp_flow(kOtherHandset);
  const Endpoint client_end = open_flow(kUdp);
  const auto send_twice = [&](const Endpoint& source, const Endpoint& destination) {
    const PacketBytes bytes =
        send_hairpin(send_outbound(build_packet({source, destination})).bytes).bytes;
    const Packet packet = parse_checked(bytes, Direction::kInbound);
    return std::pair(Endpoint{packet.flow.remote_address, packet.flow.remote_port},
                     Endpoint{packet.flow.local_address, packet.flow.local_port});
  };
  EXPECT_EQ(send_twice(kHandset, embed_endpoint(other_end)),
            std::pair(embed_endpoint(handset_end), kOtherHandset));
  EXPECT_EQ(send_twice(kHandset, embed_endpoint(client_end)), std::pair(handset_end, kClient));
  EXPECT_EQ(send_twice(kClient, handset_end), std::pair(embed_endpoint(client_end), kHandset));
}

TEST_F(Nat64Test, RefusesAddressesThatWouldBypassThePolicy) {
  for (const char* address : {"100.64.0.1", "10.0.0.1", "172.31.0.1", "192.168.0.1", "127.0.0.1",
                              "0.0.0.1", "169.254.169.1", "224.0.0.1", "255.255.255.255"}) {
    EXPECT_EQ(send_outbound(kUdp, kHandset, embed_endpoint(make_endpoint(address, 53))),
              "private_destination")
        << address;
  }
  EXPECT_EQ(send_outbound(kUdp, make_endpoint("2001:db9::1", 1), kEmbeddedServer),
            "spoofed_source");
  EXPECT_EQ(send_outbound(kUdp, kEmbeddedServer, kEmbeddedServer), "spoofed_source");
  EXPECT_EQ(send_inbound(kUdp, kHandset, kEmbeddedServer), "spoofed_source");
  EXPECT_EQ(count_rows("aliases"), 0U);
  EXPECT_EQ(send_inbound(kUdp, open_udp_flow(), make_endpoint("10.0.0.1", 1)), "spoofed_source");
}

TEST_F(Nat64Test, RepliesThroughThePrefixOfTheFlow) {
  start_chain({R"(nat64_prefixes = ["64:ff9b::/96", "2001:db8:64::/96"])"});
  const Prefix prefix = *parse_prefix("2001:db8:64::/96");
  const Endpoint private_server = make_endpoint("10.0.0.1", 443);
  const Endpoint first = open_udp_flow();
  const Endpoint second = open_flow(kUdp, kHandset, embed_endpoint(private_server, prefix));
  EXPECT_EQ(send_inbound(build_packet({kServer, first})).bytes,
            build_packet({kEmbeddedServer, kHandset}));
  EXPECT_EQ(send_inbound(build_packet({private_server, second})).bytes,
            build_packet({embed_endpoint(private_server, prefix), kHandset}));
  EXPECT_EQ(send_outbound(kUdp, kHandset, embed_endpoint(kServer, prefix)), "prefix_conflict");

  harness_->reload(make_config({std::string(kNat64Keys)}));
  EXPECT_EQ(send_inbound(kUdp, first), kForwarded);
  EXPECT_EQ(send_inbound(kUdp, second, private_server), "filtered");
  expect_no_state();
}

TEST_F(Nat64Test, LeasesNameTheSubscriberAndItsIdentityThroughAPowerCut) {
  harness_->report_session({.subscriber = get_host_key(kHandset.address),
                            .identity = R"({"imsi":"001010000000007"})",
                            .session_name = "a"});
  const Endpoint public_end = open_udp_flow();
  harness_->fail_over();
  EXPECT_EQ(send_inbound(kUdp, public_end), kForwarded);
  harness_->cut_power(1s);
  advance_time(100s);
  EXPECT_EQ((open_udp_flow(kTetheredHost).port - 1024) / 512, (public_end.port - 1024) / 512);

  std::vector<std::string> actions;
  for (const Json& event : take_events("nat_block")) {
    actions.push_back(event.at("action"));
    EXPECT_EQ(event.at("subscriber_ip"), "2001:db8:0:1::/64");
    EXPECT_EQ(event.at("reported_identity").at("imsi"), "001010000000007");
  }
  EXPECT_THAT(actions, testing::ElementsAre("allocate", "release", "allocate"));
  expect_no_state();
}

TEST_F(Nat64Test, ReleaseEndsTheFlowsOfEveryHostOfTheSubscriber) {
  const std::array ends{open_udp_flow(), open_udp_flow(kTetheredHost)};
  const Endpoint other_end = open_udp_flow(kOtherHandset);
  harness_->release_subscriber(kHandset.address);
  for (const Endpoint& end : ends) EXPECT_EQ(send_inbound(kUdp, end), "no_mapping");
  EXPECT_EQ(send_inbound(kUdp, other_end), kForwarded);
  EXPECT_NE((open_udp_flow().port - 1024) / 512, (ends[0].port - 1024) / 512);
  expect_no_state();
}

TEST_F(Nat64Test, FinishedFlowOfAnotherHostGivesWay) {
  start_nat64("max_flows_per_subscriber = 1\n");
  const Endpoint public_end = open_flow(kTcp, kHandset, kEmbeddedServer);
  EXPECT_EQ(send_outbound(kTcp, kTetheredHost, kEmbeddedServer, kTcpSyn), "flow_quota");
  send_inbound(kTcp, public_end, kServer, kTcpRst);
  EXPECT_EQ(send_outbound(kTcp, kTetheredHost, kEmbeddedServer, kTcpSyn), kForwarded);
  expect_no_state();
}

TEST_F(Nat64Test, ListsIpv6AddressesInItsState) {
  open_udp_flow();
  const std::string state = Json(harness_->get_state()).dump();
  EXPECT_THAT(state, HasSubstr(R"("key":"UDP [2001:db8:0:1::7]:40000")"));
  EXPECT_THAT(state, HasSubstr(R"("key":"2001:db8:0:1::/64")"));
  EXPECT_THAT(state, testing::Not(testing::ContainsRegex(R"("2[23][0-9]\.)")));
}

TEST_F(Nat64Test, RefusesInvalidPrefixesAndFunctionsThatDoNotAcceptIt) {
  for (const auto& [prefixes, message] : std::initializer_list<std::array<std::string, 2>>{
           {R"("64:ff9b::/80")", "of length 32, 40, 48, 56, 64 or 96"},
           {R"("10.0.0.0/8")", "not an IPv6 prefix"},
           {R"("2001:db9:0:0:100::/96")", "bits 64 to 71"},
           {R"("64:ff9b::/96", "64:ff9b::/64")", "overlaps 64:ff9b::/96"},
           {R"("2001:db8::/32")", "contains the subscriber prefix"}}) {
    const std::string keys = "nat64_prefixes = [" + prefixes + "]";
    EXPECT_THAT([&] { start_chain({keys}); }, ThrowsMessage<InputError>(HasSubstr(message)));
  }
  EXPECT_THAT(
      [] {
        Harness({make_nat_type(), {.name = "old"}},
                make_config({std::string(kNat64Keys) + "[[function]]\ntype = \"old\""}));
      },
      ThrowsMessage<InputError>(HasSubstr("accepts_nat64_flows")));
}

// The option is at an odd offset.
PacketBytes build_syn_with_mss(const Endpoint& source, const Endpoint& destination,
                               std::uint16_t mss, std::uint8_t flags = kTcpSyn) {
  std::array<std::uint8_t, 8> options{1, 2, 4, 0, 0, 1, 1, 1};
  store_big_endian16(&options[3], mss);
  PacketBytes bytes = build_packet({source, destination, kTcp, get_text(options), flags});
  const MutableByteView segment = MutableByteView(bytes).last(28);
  segment[tcp::kHeaderLengthOffset] = 7U << 4U;
  set_transport_checksum(source.address, destination.address, kTcp, segment);
  return bytes;
}

TEST_F(Nat64Test, ClampsTheMssOfBothSynsToOnePacketSize) {
  start_nat64("tcp_mss = 1360\n");
  const auto get_mss = [](const HarnessResult& result) {
    parse_checked(result.bytes, Direction::kInbound);
    return load_big_endian16(&result.bytes.at(result.bytes.size() - 5));
  };
  const Endpoint native_server = make_endpoint("2001:db9::1", 443);
  for (const auto& [inside, remote, outside_remote, expected_mss] :
       {std::tuple(kClient, kServer, kServer, 1360),
        {kHandset, kEmbeddedServer, kServer, 1340},
        {kHandset, native_server, native_server, 1340}}) {
    const HarnessResult syn = send_outbound(build_syn_with_mss(inside, remote, 1440));
    EXPECT_EQ(get_mss(syn), expected_mss);
    const Endpoint public_end = get_local_endpoint(Direction::kOutbound, syn.bytes);
    for (const auto& [mss, flags, expected] : {std::tuple(1460, kTcpSyn | kTcpAck, expected_mss),
                                               {1300, kTcpSyn, 1300},
                                               {1460, kTcpAck, 1460}}) {
      EXPECT_EQ(get_mss(send_inbound(build_syn_with_mss(outside_remote, public_end, mss, flags))),
                expected);
    }
  }
}

}  // namespace
}  // namespace chainkeeper::nat_test
