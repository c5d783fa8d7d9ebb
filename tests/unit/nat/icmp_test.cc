// ICMP errors, checksums and the header fields that must not change. The expected packets are built
// anew, so equal bytes mean that each checksum equals one computed in full.
#include <array>
#include <random>
#include <utility>

#include "chainkeeper/program.h"
#include "nat_fixture.h"
#include "packet/checksum.h"

namespace chainkeeper::nat_test {
namespace {

constexpr std::size_t kIpHeaderBytes = 20;
constexpr std::size_t kUdpChecksumOffset = kIpHeaderBytes + 6;

// Includes https://github.com/FDio/vpp/issues/3587: Time Exceeded that quotes an echo request.
TEST_F(NatTest, N8TranslatesInboundErrorsFromAnyRouter) {
  for (const std::uint8_t protocol : {kTcp, kUdp, kIcmp}) {
    const PacketBytes original = build_message(Direction::kOutbound, protocol, kClient, kServer);
    const PacketBytes sent = send_outbound(original).bytes;
    const Endpoint public_end = get_local_endpoint(Direction::kOutbound, sent);
    for (const std::uint8_t type : {3, 11, 12}) {
      for (const std::size_t quote_byte_count : {kIpHeaderBytes + 8, sent.size()}) {
        EXPECT_EQ(send_inbound(build_icmp_error(kRouter, public_end, type, 0,
                                                ByteView(sent).first(quote_byte_count)))
                      .bytes,
                  build_icmp_error(kRouter, kClient, type, 0,
                                   ByteView(original).first(quote_byte_count)));
      }
    }
  }
}

TEST_F(NatTest, N8TranslatesOutboundErrorsOfTheSubscriberOrAnInsideRouter) {
  for (const std::uint8_t protocol : {kTcp, kUdp, kIcmp}) {
    const Endpoint public_end = open_flow(protocol);
    const PacketBytes original = build_message(Direction::kInbound, protocol, public_end, kServer);
    const PacketBytes delivered = send_inbound(original).bytes;
    for (const Endpoint& source : {kClient, make_endpoint("10.0.0.1")}) {
      EXPECT_EQ(send_outbound(build_icmp_error(source, kServer, 3, 3, delivered)).bytes,
                build_icmp_error(public_end, kServer, 3, 3, original));
    }
  }
}

// https://github.com/cilium/cilium/issues/12968
TEST_F(NatTest, N8DeliversFragmentationNeededWithItsMtu) {
  const std::string payload(1400, 'x');
  const PacketBytes original = build_packet({.source = kClient,
                                             .destination = kServer,
                                             .protocol = kTcp,
                                             .payload = payload,
                                             .has_dont_fragment = true});
  const PacketBytes sent = send_outbound(original).bytes;
  const Endpoint public_end = get_local_endpoint(Direction::kOutbound, sent);
  EXPECT_EQ(
      send_inbound(build_icmp_error(kRouter, public_end, 3, 4, ByteView(sent).first(548), 1280))
          .bytes,
      build_icmp_error(kRouter, kClient, 3, 4, ByteView(original).first(548), 1280));
}

// The parameter adds an IDS whose normalizer changes identifications too.
class NatQuoteTest : public NatTest, public testing::WithParamInterface<bool> {
 protected:
  NatQuoteTest() {
    if (!GetParam()) return;
    harness_.emplace(
        get_builtin_functions(),
        make_config({"[[function]]\ntype = 'ids'\nnormalize = true\nrules = ['test.rules']"}),
        Harness::Files{{"test.rules", R"(alert udp any any -> any any (content:"y"; sid:1;))"}});
  }
};

INSTANTIATE_TEST_SUITE_P(Chains, NatQuoteTest, testing::Bool());

// The sizes and flags cover the packets that keep their identification, and those that get one.
TEST_P(NatQuoteTest, N8RestoresEveryFieldOfAQuotedPacket) {
  std::mt19937 random(1);
  std::vector<std::pair<PacketBytes, PacketBytes>> packets;  // As sent, and as translated.
  std::uint16_t allocated_ip_id = 0;
  for (int index = 0; index < 3000; ++index) {
    const std::string payload(random() % 2 == 0 ? random() % 1400 : 536 + random() % 16, 'x');
    // Some identifications equal one that the NAT has just given to another packet.
    const std::uint16_t ip_id = random() % 2 == 0 ? random() : allocated_ip_id;
    PacketBytes original = build_packet(
        {.source = make_subscriber(random() % 3),
         .destination = {IpAddress::from_ipv4(kServer.address.to_ipv4() + index / 200),
                         kServer.port},
         .protocol = std::array{kTcp, kUdp, kIcmp}[GetParam() ? 1 + random() % 2 : random() % 3],
         .payload = payload,
         .icmp_type = 8,
         .ip_id = ip_id,
         .has_dont_fragment = random() % 3 == 0});
    const bool is_fragmented = payload.size() > 64 && random() % 4 == 0;
    if (is_fragmented) original = fragment_packet(original, 64, index).front();
    packets.emplace_back(original, send_outbound(original).bytes);
    const std::uint16_t sent_ip_id = get_ip_id(packets.back().second);
    if (!is_fragmented && sent_ip_id != ip_id) allocated_ip_id = sent_ip_id;
  }
  advance_time(59s);
  harness_->fail_over();
  for (const auto& [original, sent] : packets) {
    const auto build_error = [](ByteView quote) {
      const Endpoint source{IpAddress::from_ipv4(load_big_endian32(&quote[12]))};
      return build_icmp_error(kRouter, source, 11, 0, quote.first(kIpHeaderBytes + 8));
    };
    ASSERT_EQ(send_inbound(build_error(sent)).bytes, build_error(original));
  }
}

TEST_P(NatQuoteTest, N8RestoresTheIdentificationAfterFragmentationOrReassembly) {
  const std::string payload(1000, 'x');
  const auto build_datagram = [&](const Endpoint& source, std::size_t byte_count,
                                  std::uint16_t ip_id) {
    return build_packet({.source = source,
                         .destination = kServer,
                         .payload = std::string_view(payload).substr(0, byte_count),
                         .ip_id = ip_id});
  };
  const Endpoint public_end = open_flow(kUdp);
  const auto expect_restored_quote = [&](ByteView quote, ByteView expected_quote) {
    EXPECT_EQ(send_inbound(build_icmp_error(kServer, public_end, 3, 3, quote)).bytes,
              build_icmp_error(kServer, kClient, 3, 3, expected_quote));
  };
  // A router fragments the packet.
  const PacketBytes large = build_datagram(kClient, 1000, 7);
  const PacketBytes sent = send_outbound(large).bytes;
  expect_restored_quote(fragment_packet(sent, 64, get_ip_id(sent)).front(),
                        fragment_packet(large, 64, 7).front());
  // The receiver quotes a small datagram that it has reassembled.
  const PacketBytes small = build_datagram(kClient, 100, 8);
  const std::uint16_t ip_id = get_ip_id(send_outbound(fragment_packet(small, 64, 8).front()).bytes);
  expect_restored_quote(build_datagram(public_end, 100, ip_id), small);
}

TEST_F(NatTest, N8DropsErrorsWithABadChecksumOrWithoutAMapping) {
  const Endpoint public_end = open_flow(kUdp);
  PacketBytes corrupt_error = build_icmp_error(
      kRouter, public_end, 11, 0, build_message(Direction::kOutbound, kUdp, public_end, kServer));
  corrupt_error.back() ^= 1U;
  EXPECT_EQ(send_inbound(corrupt_error).drop_reason, "bad_icmp_checksum");

  const PacketBytes sent = build_message(Direction::kOutbound, kTcp, public_end, kServer);
  const PacketBytes received = build_message(Direction::kInbound, kTcp, kClient, kServer);
  EXPECT_EQ(send_inbound(build_icmp_error(kRouter, public_end, 3, 1, sent)).drop_reason,
            "no_mapping");
  EXPECT_EQ(send_outbound(build_icmp_error(kClient, kServer, 3, 3, received)).drop_reason,
            "no_mapping");
  EXPECT_EQ(count_rows("mappings"), 1U);
}

TEST_F(NatTest, N11KeepsAnInvalidChecksumInvalid) {
  const Endpoint public_end = open_flow(kTcp);
  PacketBytes packet = build_message(Direction::kOutbound, kTcp, kClient, kServer);
  PacketBytes expected_packet = build_message(Direction::kOutbound, kTcp, public_end, kServer);
  packet.back() ^= 1U;
  expected_packet.back() ^= 1U;
  EXPECT_EQ(send_outbound(packet).bytes, expected_packet);
}

// https://github.com/OpenVPN/openvpn/issues/1037
TEST_F(NatTest, N11KeepsAnAbsentUdpChecksumAbsent) {
  const Endpoint public_end = open_flow(kUdp);
  const auto build_without_checksum = [](Direction direction, const Endpoint& local) {
    PacketBytes packet = build_message(direction, kUdp, local, kServer);
    store_big_endian16(&packet[kUdpChecksumOffset], 0);
    return packet;
  };
  EXPECT_EQ(send_outbound(build_without_checksum(Direction::kOutbound, kClient)).bytes,
            build_without_checksum(Direction::kOutbound, public_end));
  EXPECT_EQ(send_inbound(build_without_checksum(Direction::kInbound, public_end)).bytes,
            build_without_checksum(Direction::kInbound, kClient));
}

TEST_F(NatTest, N11SendsAComputedUdpChecksumOfZeroAsAllOnes) {
  const Endpoint public_end = open_flow(kUdp);
  const auto build_datagram = [](const Endpoint& source, ByteView payload) {
    return build_packet({.source = source, .destination = kServer, .payload = get_text(payload)});
  };
  // A payload word that equals the checksum of the rest makes the checksum 0.
  const PacketBytes reference = build_datagram(public_end, PacketBytes(2));
  const ByteView payload = ByteView(reference).subspan(kUdpChecksumOffset, 2);
  const PacketBytes sent = send_outbound(build_datagram(kClient, payload)).bytes;
  EXPECT_EQ(load_big_endian16(&sent.at(kUdpChecksumOffset)), 0xffff);
}

// Includes https://github.com/FDio/vpp/issues/3211: a probe with TTL 1 is forwarded.
TEST_F(NatTest, N11KeepsTtlDscpEcnDontFragmentAndOptions) {
  const auto build_probe = [](const Endpoint& source) {
    PacketBytes packet = build_packet({.source = source,
                                       .destination = kServer,
                                       .payload = "probe",
                                       .ttl = 1,
                                       .ip_id = 77,
                                       .has_dont_fragment = true});
    const PacketBytes router_alert_option{0x94, 0x04, 0x00, 0x00};
    packet.insert(packet.begin() + kIpHeaderBytes, router_alert_option.begin(),
                  router_alert_option.end());
    packet[0] = 0x46;
    packet[1] = 0xbb;
    store_big_endian16(&packet[2], packet.size());
    set_ipv4_checksum(MutableByteView(packet).first(kIpHeaderBytes + router_alert_option.size()));
    return packet;
  };
  const Endpoint public_end = open_flow(kUdp);
  EXPECT_EQ(send_outbound(build_probe(kClient)).bytes, build_probe(public_end));
}

}  // namespace
}  // namespace chainkeeper::nat_test
