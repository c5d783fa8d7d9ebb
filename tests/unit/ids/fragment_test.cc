// Fragments that are lost behind the detector, and identifications that a sender reuses.
#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "flow_fixture.h"
#include "packet/parser.h"

namespace chainkeeper::ids_testing {
namespace {

using Fragments = std::vector<PacketBytes>;

constexpr std::size_t kFragmentBytes = 64;

const std::string kDropRule = R"(drop ip any any -> any any (content:"evil signature"; sid:1;))"
                              "\n";
const std::string kRateRule = R"(drop udp any any -> any any (content:"evil signature"; )"
                              "detection_filter:track by_src, count 3, seconds 1000; sid:1;)\n";

// A signature in the payload straddles the last two fragments.
Fragments make_fragments(std::size_t count, char filler, const std::string& signature = "",
                         bool is_ipv6 = false) {
  constexpr std::size_t kUdpHeaderBytes = 8;
  std::string payload(count * kFragmentBytes - kUdpHeaderBytes, filler);
  payload.replace(payload.size() - kFragmentBytes - 5, signature.size(), signature);
  const HarnessInput datagram =
      is_ipv6 ? make_datagram(payload, kOut, kClientV6, kServerV6) : make_datagram(payload);
  return fragment_packet(datagram.bytes, kFragmentBytes, 7);
}

std::uint32_t read_ip_id(const PacketBytes& bytes) {
  Packet packet;
  parse_packet(bytes, kOut, packet);
  return packet.ip_id;
}

// The receiver keeps every fragment that reaches it, so it joins all that any receiver could.
class IdsRenumberingTest : public testing::Test {
 protected:
  // Returns the number of dropped fragments.
  std::size_t send_fragments(Detector& detector, const Fragments& fragments, bool is_lost = false) {
    std::size_t dropped_count = 0;
    for (const PacketBytes& bytes : fragments) {
      const HarnessResult result = detector.send_packet(kOut, bytes);
      dropped_count += result.is_forwarded ? 0 : 1;
      if (!result.is_forwarded || is_lost) continue;
      Packet packet;
      parse_packet(result.bytes, kOut, packet);
      received_[packet.ip_id].emplace(get_text(packet.payload));
    }
    return dropped_count;
  }

  // Returns how many identifications have all of `fragments`.
  int count_deliveries(const Fragments& fragments) const {
    std::set<std::string> parts;
    for (const PacketBytes& bytes : fragments)
      parts.emplace(bytes.end() - kFragmentBytes, bytes.end());
    int count = 0;
    for (const auto& [ip_id, received] : received_)
      count += std::ranges::includes(received, parts) ? 1 : 0;
    return count;
  }

  std::map<std::uint32_t, std::set<std::string>> received_;
};

// Each of two datagrams has the real fragments that the other lacks, and decoys that are lost.
TEST_F(IdsRenumberingTest, NoMixOfDecoysInTwoDatagramsDeliversASignature) {
  for (const bool is_ipv6 : {false, true}) {
    const Fragments real = make_fragments(4, '.', "evil signature", is_ipv6);
    for (unsigned mask = 0; mask < 16; ++mask) {
      Detector detector(kDropRule, kNormalizing);
      received_.clear();
      for (const unsigned round : {0, 1}) {
        const Fragments decoys = make_fragments(4, round == 0 ? 'x' : 'y', "", is_ipv6);
        for (std::size_t index = 0; index < real.size(); ++index) {
          const bool is_real = ((mask >> index) & 1U) == round;
          send_fragments(detector, {is_real ? real[index] : decoys[index]}, !is_real);
          detector.fail_over();
        }
        detector.advance_time(std::chrono::seconds(10));
      }
      send_fragments(detector, {real[3], real[3]});
      EXPECT_EQ(count_deliveries(real), 0) << "is_ipv6 " << is_ipv6 << ", mask " << mask;
      detector.advance_time(std::chrono::hours(1));
      EXPECT_EQ(detector.count_expiring_rows(), 0);
    }
  }
}

TEST_F(IdsRenumberingTest, ADecoyThatCompletesADatagramHidesNoMatch) {
  for (const std::size_t count : {2, 3, 100}) {
    Detector detector(kRateRule, kNormalizing);
    const Fragments real = make_fragments(count, '.', "evil signature");
    send_fragments(detector, {real.begin(), real.end() - 1});
    send_fragments(detector, {make_fragments(count, '.').back()}, /*is_lost=*/true);
    send_fragments(detector, {real.back(), real.back()});
    EXPECT_EQ(count_deliveries(real), 0) << count;
    received_.clear();
  }
}

TEST_F(IdsRenumberingTest, ARateRuleDeliversExactlyItsCountWhateverIsRepeated) {
  const Fragments real = make_fragments(2, '.', "evil signature");
  const Fragments pool{real[0], real[1], make_fragments(2, '.')[0], make_fragments(2, '.')[1]};
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    Detector detector(kRateRule, kNormalizing);
    received_.clear();
    for (int step = 0; step < 200; ++step) {
      if (random() % 20 == 0) detector.advance_time(std::chrono::seconds(3));
      send_fragments(detector, {pool[random() % pool.size()]});
    }
    EXPECT_EQ(count_deliveries(real), 3) << "seed " << seed;
  }
}

TEST_F(IdsRenumberingTest, AFloodLetsNoCopyPassARateRule) {
  Detector detector(kRateRule, kNormalizing);
  const Fragments real = make_fragments(2, '.', "evil signature", /*is_ipv6=*/true);
  for (int index = 0; index < 66'000; ++index) send_fragments(detector, real);
  send_fragments(detector, {real[1]});
  EXPECT_EQ(count_deliveries(real), 3);
}

// Without checksums, the UDP headers of both datagrams are equal.
TEST_F(IdsRenumberingTest, ARateRuleDropsNoOtherDatagramWithTheUdpHeaderOfADroppedOne) {
  constexpr std::size_t kChecksumOffset = 26;
  Fragments matching = make_fragments(3, '.', "evil signature");
  Fragments harmless = make_fragments(3, 'x');
  store_big_endian16(&matching[0][kChecksumOffset], 0);
  store_big_endian16(&harmless[0][kChecksumOffset], 0);
  Detector detector(kRateRule, kNormalizing);
  for (int index = 0; index < 3; ++index) ASSERT_EQ(send_fragments(detector, matching), 0);
  ASSERT_EQ(send_fragments(detector, {matching[0], matching[2], matching[1]}), 1);
  EXPECT_EQ(send_fragments(detector, harmless), 0);
  EXPECT_EQ(count_deliveries(harmless), 1);
}

TEST_F(IdsRenumberingTest, ReusedIdentificationsDropNothingAndAlertOnce) {
  constexpr int kDatagramCount = 600;
  for (const std::string mode : {"normalize = true\n", "normalize = false\n"}) {
    Detector detector(
        kDropRule + make_rule("udp", R"(content:"marker";)", 2),
        {mode + kUnlimitedAlerts + "limit_action = 'drop'\nmax_buffer_bytes_per_host = '32KiB'"});
    std::mt19937 random(1);
    for (int index = 0; index < kDatagramCount; ++index) {
      const std::string payload = "marker" + std::string(100 + random() % 600, '.');
      Fragments fragments =
          fragment_packet(make_datagram(payload).bytes, kFragmentBytes, random() % 3);
      std::ranges::shuffle(fragments, random);
      ASSERT_EQ(send_fragments(detector, fragments), 0) << index;
    }
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{2, kDatagramCount}}));
    EXPECT_EQ(detector.sum_counter("overlap_conflicts"), 0);
  }
}

TEST_F(IdsRenumberingTest, ARateRuleCountsEachMessageOfAFragmentedSegment) {
  for (const int request_count : {3, 4}) {
    Detector detector(R"(drop http any any -> any any (http.uri; content:"/login"; )"
                      "detection_filter:track by_src, count 3, seconds 60; sid:1;)",
                      kNormalizing);
    std::string requests;
    for (int index = 0; index < request_count; ++index) requests += "GET /login HTTP/1.1\r\n\r\n";
    const HarnessInput segment = open_connection(detector).make_segment(kOut, 0, requests);
    EXPECT_EQ(send_fragments(detector, fragment_packet(segment.bytes, 64, 7)), request_count - 3);
  }
}

// The two subscribers share a public address. A later router may fragment their whole packets.
TEST_F(IdsRenumberingTest, NoIdentificationCollidesWithOneOfTheNat) {
  Detector detector(
      kDropRule,
      {.settings = kNormalizing.settings,
       .earlier_functions = "[[function]]\ntype = 'nat'\npublic_prefixes = ['198.18.0.1/32']\n",
       .partition_count = 1});
  std::set<std::uint32_t> ip_ids;
  for (int index = 0; index < 16'000; ++index) {
    const Endpoint local{IpAddress::from_ipv4(kClient.address.to_ipv4() + index % 2), 4000};
    const HarnessInput datagram = make_datagram(std::string(600, '.'), kOut, local);
    ASSERT_TRUE(ip_ids.insert(read_ip_id(detector.send(datagram).bytes)).second) << index;
    const Fragments fragments = fragment_packet(datagram.bytes, 400, index);
    const std::uint32_t ip_id = read_ip_id(detector.send_packet(kOut, fragments[0]).bytes);
    ASSERT_EQ(read_ip_id(detector.send_packet(kOut, fragments[1]).bytes), ip_id);
    ASSERT_TRUE(ip_ids.insert(ip_id).second) << index;
    detector.advance_time(std::chrono::milliseconds(2));
  }
}

TEST_F(IdsRenumberingTest, ExhaustedIdentificationsAreALimitUntilReceiversHaveForgottenThem) {
  const Fragments fragments = make_fragments(2, '.');
  for (const std::string action : {"forward", "drop"}) {
    Detector detector(kDropRule, {kNormalizing.settings + "limit_action = '" + action + "'"});
    for (int index = 0; index < 32'768; ++index) ASSERT_EQ(send_fragments(detector, fragments), 0);
    EXPECT_TRUE(detector.take_events().empty());
    EXPECT_EQ(send_fragments(detector, fragments), action == "drop" ? 2 : 0);
    EXPECT_EQ(detector.take_events_of("anomaly").size(), action == "drop" ? 0 : 1);
    EXPECT_GT(detector.sum_counter("identification_limit_hits"), 0);
    detector.advance_time(std::chrono::seconds(121));
    EXPECT_EQ(send_fragments(detector, fragments), 0);
  }
}

// A tunnel exhausts them, so no packet is dropped.
TEST_F(IdsRenumberingTest, WholePacketsWithoutDfGetTheirOwnIdentificationsUpToAReportedLimit) {
  Detector detector(kDropRule, {kNormalizing.settings + "limit_action = 'drop'"});
  const HarnessInput datagram = make_datagram(std::string(600, '.'), kIn);
  std::set<std::uint32_t> ip_ids;
  for (const HarnessResult& result : detector.send_batch(std::vector(32'768, datagram)))
    ip_ids.insert(read_ip_id(result.bytes));
  EXPECT_EQ(ip_ids.size(), 32'768);
  EXPECT_EQ(*ip_ids.rbegin(), 32'767);
  EXPECT_TRUE(detector.take_events().empty());
  for (const HarnessResult& result : detector.send_batch(std::vector(10'000, datagram)))
    ASSERT_TRUE(result.is_forwarded);
  EXPECT_EQ(detector.take_events_of("anomaly").size(), 1);
  EXPECT_EQ(detector.sum_counter("renumbered_packets", "edit_counters"), 42'768);
}

TEST_F(IdsRenumberingTest, AnErrorQuotesTheOriginalIdentificationOfAWholePacket) {
  for (const std::string_view earlier_functions : {std::string_view(), kNatFunction}) {
    Detector detector(kDropRule, {kNormalizing.settings, earlier_functions});
    const std::string payload(600, '.');
    const PacketBytes sent = detector
                                 .send_packet(kOut, build_packet({.source = kClient,
                                                                  .destination = kServer,
                                                                  .payload = payload,
                                                                  .ip_id = 0x9123}))
                                 .bytes;
    ASSERT_NE(read_ip_id(sent), 0x9123);
    const PacketBytes error =
        build_packet({.source = kServer,
                      .destination = {IpAddress::from_ipv4(load_big_endian32(&sent[12]))},
                      .protocol = kIcmp,
                      .payload = get_text(sent).substr(0, 28),
                      .icmp_type = 11});
    EXPECT_EQ(load_big_endian16(&detector.send_packet(kIn, error).bytes.at(32)), 0x9123);
  }
}

TEST_F(IdsRenumberingTest, AnIpv4AuthenticationHeaderKeepsItsIdentification) {
  Detector detector(kDropRule, kNormalizing);
  const std::string payload(1000, '.');
  const PacketBytes packet = build_packet({.source = kClient,
                                           .destination = kServer,
                                           .protocol = 51,
                                           .payload = payload,
                                           .ip_id = 0x9000});
  for (const PacketBytes& bytes : {packet, fragment_packet(packet, kFragmentBytes, 7)[0]})
    EXPECT_EQ(detector.send_packet(kOut, bytes).bytes, bytes);
}

}  // namespace
}  // namespace chainkeeper::ids_testing
