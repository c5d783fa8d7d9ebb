// The oracle of a rewrite is the packet built with the new endpoint, whose checksums are computed
// in full.
#include "packet/rewrite.h"

#include <random>

#include "support/packet_properties.h"
#include "support/translation_properties.h"
#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

using enum Direction;

PacketBytes rewrite(PacketBytes bytes, Direction direction, const Endpoint& local) {
  rewrite_local_endpoint(bytes, direction, local.address.to_ipv4(), local.port);
  return bytes;
}

// One packet of a flow, which can be built for any local endpoint.
struct PacketTemplate {
  PacketBytes build(const Endpoint& local, Direction packet_direction) const {
    const bool is_outbound = packet_direction == kOutbound;
    return add_ipv4_options(
        build_packet({.source = is_outbound ? local : remote,
                      .destination = is_outbound ? remote : local,
                      .protocol = protocol,
                      .payload = payload,
                      .icmp_type = static_cast<std::uint8_t>(is_outbound ? 8 : 0),
                      .icmp_rest = std::uint32_t{local.port} << 16U | 1U}),
        option_word_count);
  }

  Endpoint remote;
  std::uint8_t protocol;
  std::string payload;
  std::size_t option_word_count;
};

class RewritePropertyTest : public testing::TestWithParam<Direction> {
 protected:
  Endpoint generate_endpoint() {
    return {IpAddress::from_ipv4(random_()), static_cast<std::uint16_t>(random_())};
  }

  PacketTemplate generate_template() {
    constexpr std::array<std::uint8_t, 4> kProtocols{kTcp, kUdp, kIcmp, 47};
    std::string payload(1 + random_() % 60, 0);
    std::ranges::generate(payload, std::ref(random_));
    return {generate_endpoint(), kProtocols[random_() % 4], payload,
            random_() % 2 == 0 ? 0 : random_() % 11};
  }

  std::mt19937 random_{20270107};
};

TEST_P(RewritePropertyTest, N11MatchesFullRecomputation) {
  for (int iteration = 0; iteration < 50000; ++iteration) {
    const PacketTemplate packet = generate_template();
    const Endpoint translated = generate_endpoint();
    ASSERT_EQ(rewrite(packet.build(generate_endpoint(), GetParam()), GetParam(), translated),
              packet.build(translated, GetParam()));
  }
}

TEST_P(RewritePropertyTest, N9TranslatesEveryFragment) {
  for (int iteration = 0; iteration < 5000; ++iteration) {
    const PacketTemplate packet = generate_template();
    const Endpoint translated = generate_endpoint();
    const std::uint16_t ip_id = random_();
    auto fragments = fragment_packet(packet.build(generate_endpoint(), GetParam()), 24, random_());
    for (PacketBytes& fragment : fragments) {
      fragment = rewrite(fragment, GetParam(), translated);
      rewrite_ip_id(fragment, ip_id);
    }
    ASSERT_EQ(fragments, fragment_packet(packet.build(translated, GetParam()), 24, ip_id));
  }
}

TEST_P(RewritePropertyTest, N8RewritesQuoteAndEveryChecksumThatIsPresent) {
  const Direction direction = GetParam();
  for (int iteration = 0; iteration < 30000; ++iteration) {
    const PacketTemplate quoted = generate_template();
    const Endpoint router = generate_endpoint();
    std::size_t quote_byte_count = 28 + 4 * quoted.option_word_count + random_() % 40;
    // A quote that ends inside the TCP checksum has no checksum to adjust.
    if (quote_byte_count == 37 + 4 * quoted.option_word_count) ++quote_byte_count;
    const auto build = [&](const Endpoint& local, const Endpoint& outbound_source) {
      return direction == kInbound
                 ? build_error(router, local, quoted.build(local, kOutbound), quote_byte_count)
                 : build_error(outbound_source, quoted.remote, quoted.build(local, kInbound),
                               quote_byte_count);
    };
    const Endpoint translated = generate_endpoint();
    ASSERT_EQ(rewrite(build(generate_endpoint(), router), direction, translated),
              build(translated, translated));
  }
}

TEST_P(RewritePropertyTest, PropertiesHoldForMutatedPackets) {
  constexpr int kIterationCount = 30000;
  int valid_count = 0;
  int translated_count = 0;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    PacketBytes bytes = iteration % 2 == 0 ? generate_template().build(kSubscriber, kInbound)
                                           : build_packet({kServerV6, kSubscriberV6, kTcp, "data"});
    const Packet packet = parse_valid(bytes);
    if (random_() % 3 == 0) {
      bytes = build_error({packet.flow.remote_address}, {packet.flow.local_address}, bytes);
    }
    if (random_() % 3 == 0) bytes = fragment_packet(bytes, 24, random_())[0];
    for (auto count = random_() % 3; count > 0; --count)
      bytes[random_() % bytes.size()] = random_();
    valid_count += check_packet_properties(bytes, GetParam(), random_(), random_()) ? 1 : 0;
    translated_count +=
        check_translation_properties(bytes, GetParam(), 32 + iteration % 9 * 8) ? 1 : 0;
  }
  EXPECT_GT(valid_count, kIterationCount / 2);
  EXPECT_GT(translated_count, kIterationCount / 4);
  EXPECT_LT(valid_count, kIterationCount);
}

INSTANTIATE_TEST_SUITE_P(BothDirections, RewritePropertyTest, testing::Values(kOutbound, kInbound),
                         [](const auto& parameter) {
                           return parameter.param == kOutbound ? "Outbound" : "Inbound";
                         });

TEST(RewriteTest, N11KeepsAbsentUdpChecksumAndNeverComputesZero) {
  const PacketBytes datagram = build_packet({kSubscriber, kServer, kUdp, "abc"});
  PacketBytes without_checksum = datagram;
  store_big_endian16(&without_checksum[26], 0);
  int all_ones_count = 0;
  for (std::uint32_t port = 1; port <= 0xffff; ++port) {
    const Endpoint local = make_endpoint("198.18.0.1", port);
    ASSERT_EQ(load_big_endian16(&rewrite(without_checksum, kOutbound, local)[26]), 0);
    const std::uint16_t checksum = load_big_endian16(&rewrite(datagram, kOutbound, local)[26]);
    ASSERT_NE(checksum, 0);
    all_ones_count += checksum == 0xffff ? 1 : 0;
  }
  EXPECT_EQ(all_ones_count, 1);
}

TEST(RewriteTest, KeepsEchoIdentifierOfRemoteRequester) {
  const Endpoint local = make_endpoint("198.18.0.1", 9);
  EXPECT_EQ(rewrite(build_query(kServer, kSubscriber, 8, 5), kInbound, local),
            build_query(kServer, local, 8, 5));
}

TEST(RewriteTest, KeepsChecksumValidWhenEchoReplyBecomesAllZeros) {
  const Endpoint local = make_endpoint("100.64.0.7", 0);
  EXPECT_EQ(rewrite(build_query(kServer, make_endpoint("198.18.0.1"), 0, 1234), kInbound, local),
            build_query(kServer, local, 0, 0));
}

TEST(RewriteTest, BuildsIcmpErrorThatQuotesHeaderAndEightBytes) {
  const PacketBytes original = add_ipv4_options(build_packet({kSubscriber, kServer, kTcp}), 10);
  ByteWriter writer;
  build_icmp_error(original, 3, 1, 0xc6120001, writer);
  const PacketBytes error(writer.get_view().begin(), writer.get_view().end());
  const Packet packet = parse_valid(error, kInbound);
  EXPECT_EQ(error.size(), kMaxIcmpErrorBytes);
  EXPECT_EQ(packet.flow, parse_valid(original).flow);
  EXPECT_EQ(to_string(packet.icmp_error_source), "198.18.0.1");
  EXPECT_TRUE(packet.icmp_type == 3 && packet.icmp_code == 1 && has_valid_checksum(packet));
  EXPECT_EQ(finish_checksum(sum_words(ByteView(error).first(20))), 0);
}

// The property tests compare with the builder, so its checksums need an outside reference.
TEST(ChecksumTest, MatchesExampleOfRfc1071AndBytewiseSum) {
  const PacketBytes example{0x00, 0x01, 0xf2, 0x03, 0xf4, 0xf5, 0xf6, 0xf7};
  EXPECT_EQ(__builtin_bswap16(finish_checksum(sum_words(example))), 0xffff - 0xddf2);

  const PacketBytes segment = build_packet({kSubscriber, kServer, kTcp, "odd"});
  std::uint64_t sum = kTcp + segment.size() - 20;
  for (std::size_t offset = 12; offset < segment.size(); ++offset) {
    sum += segment[offset] << (offset % 2 == 0 ? 8U : 0U);
  }
  EXPECT_EQ(sum % 0xffff, 0);
}

TEST(ChecksumTest, MatchesBytewiseSumForEverySize) {
  PacketBytes bytes;
  std::uint64_t expected_sum = 0;
  while (bytes.size() <= 1500) {
    ASSERT_EQ(sum_words(bytes) % 0xffff, expected_sum % 0xffff) << bytes.size();
    bytes.push_back(mix_hash(0, bytes.size()));
    expected_sum += bytes.back() << (bytes.size() % 2 == 0 ? 8U : 0U);
  }
}

}  // namespace
}  // namespace chainkeeper
