// Fragments that are lost behind the detector, and identifications that a sender reuses.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <chrono>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "flow_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

using Fragments = std::vector<PacketBytes>;

constexpr std::size_t kFragmentBytes = 64;
constexpr std::size_t kUdpHeaderBytes = 8;

const std::string kDropRule = R"(drop ip any any -> any any (content:"evil signature"; sid:1;))"
                              "\n";

// A signature in the payload straddles the last two fragments.
Fragments make_fragments(std::size_t count, char filler, const std::string& signature = "",
                         bool is_ipv6 = false) {
  std::string payload(count * kFragmentBytes - kUdpHeaderBytes, filler);
  payload.replace(payload.size() - kFragmentBytes - 5, signature.size(), signature);
  const HarnessInput datagram =
      is_ipv6 ? make_datagram(payload, kOut, kClientV6, kServerV6) : make_datagram(payload);
  return fragment_packet(datagram.bytes, kFragmentBytes, 7);
}

// Replaces the TTL of an IPv4 packet, and adjusts the header checksum (RFC 1624).
PacketBytes replace_ttl(PacketBytes bytes, std::uint8_t ttl) {
  const std::uint32_t sum =
      load_big_endian16(&bytes[10]) + (bytes[8] << 8U) + (0xffff - (ttl << 8U));
  store_big_endian16(&bytes[10], sum % 0xffff);
  bytes[8] = ttl;
  return bytes;
}

std::size_t count_dropped(Detector& detector, const Fragments& fragments) {
  std::size_t count = 0;
  for (const PacketBytes& bytes : fragments) {
    count += detector.send_packet(kOut, bytes).is_forwarded ? 0 : 1;
  }
  return count;
}

std::size_t count_history_rows(const Detector& detector) {
  return detector.count_rows("ids", "fragment_histories") +
         detector.count_rows("ids", "fragment_history_blobs") + detector.count_expiring_rows();
}

// Each of two datagrams has the real fragments that the other lacks, and decoys that are lost.
TEST(IdsFragmentHistoryTest, NoMixOfDecoysInTwoDatagramsHidesASignature) {
  for (const bool is_ipv6 : {false, true}) {
    const Fragments real = make_fragments(4, '.', "evil signature", is_ipv6);
    for (unsigned mask = 1; mask < 15; ++mask) {
      SCOPED_TRACE(fmt::format("is_ipv6 {}, mask {}", is_ipv6, mask));
      Detector detector(kDropRule);
      Fragments dropped;
      for (const unsigned round : {0, 1}) {
        const Fragments decoys = make_fragments(4, round == 0 ? 'x' : 'y', "", is_ipv6);
        for (std::size_t index = 0; index < real.size(); ++index) {
          const bool is_real = ((mask >> index) & 1U) == round;
          if (count_dropped(detector, {is_real ? real[index] : decoys[index]}) != 0 && is_real) {
            dropped.push_back(real[index]);
          }
          detector.fail_over();
        }
        detector.advance_time(std::chrono::seconds(10));
      }
      ASSERT_FALSE(dropped.empty());
      EXPECT_NE(count_dropped(detector, dropped), 0);
      EXPECT_TRUE(detector.take_alerts().contains(1));
      detector.advance_time(std::chrono::hours(1));
      EXPECT_EQ(count_history_rows(detector), 0);
    }
  }
}

TEST(IdsFragmentHistoryTest, ADecoyThatCompletesADatagramHidesNoSignature) {
  for (const std::size_t count : {2, 3, 100}) {
    Detector detector(kDropRule);
    Fragments fragments = make_fragments(count, '.', "evil signature");
    const PacketBytes last = std::exchange(fragments.back(), make_fragments(count, '.').back());
    EXPECT_EQ(count_dropped(detector, fragments), 0);
    EXPECT_EQ(count_dropped(detector, {last, last}), 2) << count;
    EXPECT_TRUE(detector.take_alerts().contains(1));
    detector.release_subscriber(kClient.address);
    EXPECT_EQ(count_history_rows(detector), 0);
  }
}

// The receiver joins the even fragments of one datagram with the odd ones of another. Returns the
// number of real fragments that are dropped.
std::size_t send_interleaved_decoys(std::uint8_t decoy_ttl) {
  constexpr std::size_t kCount = 20;
  Detector detector(kDropRule);
  const Fragments real = make_fragments(kCount, '.', "evil signature");
  std::size_t dropped_count = 0;
  for (const std::size_t round : {0, 1}) {
    const Fragments decoys = make_fragments(kCount, round == 0 ? 'x' : 'y');
    for (std::size_t index = 0; index < kCount; ++index) {
      if (index % 2 == round) {
        dropped_count += count_dropped(detector, {replace_ttl(real[index], 64)});
      } else {
        detector.send_packet(kOut, replace_ttl(decoys[index], decoy_ttl));
      }
    }
  }
  return dropped_count;
}

TEST(IdsFragmentHistoryTest, DecoysWithALowTtlHideNoSignatureInAnyNumberOfCombinations) {
  EXPECT_NE(send_interleaved_decoys(1), 0);
}

TEST(IdsDecoyKnownIssueTest, DecoysWithEqualTtlsHideNoSignatureInAnyNumberOfCombinations) {
  const std::size_t dropped_count = send_interleaved_decoys(64);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(dropped_count, 0), "dropped_count");
}

TEST(IdsFragmentHistoryTest, ReusedIdentificationsAndAFullQuotaDropNothingAndAlertOnce) {
  constexpr int kDatagramCount = 600;
  for (const bool has_checksums : {true, false}) {
    Detector detector(
        kDropRule + make_rule("udp", R"(content:"marker";)", 2),
        {kUnlimitedAlerts + "limit_action = 'drop'\nmax_buffer_bytes_per_host = '32KiB'"});
    std::mt19937 random(has_checksums ? 1 : 2);
    for (int index = 0; index < kDatagramCount; ++index) {
      std::string payload = "marker" + std::string(100 + random() % 600, '.');
      payload[6 + random() % 100] = static_cast<char>('0' + random() % 3);
      PacketBytes bytes = make_datagram(payload).bytes;
      if (!has_checksums) store_big_endian16(&bytes[26], 0);
      Fragments fragments = fragment_packet(bytes, kFragmentBytes, index < 300 ? 1 : random() % 40);
      // The route changes between datagrams.
      for (PacketBytes& fragment : fragments) fragment = replace_ttl(fragment, 50 + index % 3);
      ASSERT_EQ(count_dropped(detector, fragments), 0) << index;
    }
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{2, kDatagramCount}}));
    EXPECT_EQ(detector.sum_counter("overlap_conflicts"), 0);
    detector.advance_time(std::chrono::hours(1));
    EXPECT_EQ(count_history_rows(detector), 0);
  }
}

TEST(IdsFragmentHistoryTest, UnequalTtlsDropNothingWithoutAReusedIdentification) {
  Detector detector(kDropRule);
  for (const char filler : {'x', 'y'}) {
    Fragments fragments = make_fragments(200, filler);
    fragments[0] = replace_ttl(fragments[0], 50);
    EXPECT_EQ(count_dropped(detector, fragments), 0);
    detector.advance_time(std::chrono::seconds(61));
  }
}

TEST(IdsFragmentHistoryTest, UnequalPathLengthsDropNothingWithAReusedIdentification) {
  Detector detector(kDropRule);
  for (const std::size_t size : {80, 90, 100}) {
    const Fragments fragments =
        fragment_packet(make_datagram(std::string(size, '.')).bytes, kFragmentBytes, 7);
    EXPECT_EQ(
        count_dropped(detector, {replace_ttl(fragments[0], 60), replace_ttl(fragments[1], 59)}), 0);
  }
}

const std::string kRateRule = R"(drop udp any any -> any any (content:"evil signature"; )"
                              "detection_filter:track by_src, count 3, seconds 1000; sid:1;)\n";

TEST(IdsFragmentHistoryTest, ARateRuleCountsEachDatagramOnce) {
  Detector detector(kRateRule);
  for (const char filler : {'a', 'b', 'c', 'd'}) {
    PacketBytes bytes = make_datagram("evil signature" + std::string(90, filler)).bytes;
    store_big_endian16(&bytes[26], 0);
    EXPECT_EQ(count_dropped(detector, fragment_packet(bytes, kFragmentBytes, 7)),
              filler == 'd' ? 1 : 0);
  }
}

// The datagrams have one identification and an equal last fragment, which overtakes the second's
// first fragment.
TEST(IdsFragmentHistoryTest, ARateRuleHidesNoLaterDatagramFromAnAlertRule) {
  Detector detector(kRateRule + make_rule("udp", R"(content:"marker";)", 2));
  const auto make_parts = [](const std::string& text) {
    const std::string payload = "evil signature" + text + std::string(90, '.');
    return fragment_packet(make_datagram(payload).bytes, kFragmentBytes, 7);
  };
  const Fragments first = make_parts("......");
  const Fragments second = make_parts("marker");
  ASSERT_EQ(first.size(), 2);
  EXPECT_EQ(count_dropped(detector, {first[0], first[1], second[1], second[0]}), 0);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{2, 1}}));
  detector.advance_time(std::chrono::hours(1));
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

TEST(IdsFragmentHistoryTest, ARateRuleCountsEachEqualDatagramOnceAndDropsCopiesOfItsLastFragment) {
  Detector detector(kRateRule);
  const Fragments fragments = fragment_packet(
      make_datagram("evil signature" + std::string(90, '.')).bytes, kFragmentBytes, 7);
  for (const std::size_t expected_count : {0, 0, 0, 1}) {
    EXPECT_EQ(count_dropped(detector, fragments), expected_count);
  }
  EXPECT_EQ(count_dropped(detector, {fragments.back(), fragments.back()}), 2);
}

TEST(IdsFragmentHistoryTest, ARateRuleCountsEqualDatagramsOnceInAlternatingOrder) {
  Detector detector(kRateRule + make_rule("udp", R"(content:"evil";)", 2));
  Fragments fragments = fragment_packet(
      make_datagram("evil signature" + std::string(90, '.')).bytes, kFragmentBytes, 7);
  for (int index = 0; index < 2; ++index) {
    EXPECT_EQ(count_dropped(detector, fragments), 0);
    std::ranges::reverse(fragments);
  }
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{2, 2}}));
}

// Returns two fragments. The last one is equal for all values of `text`, which has 6 bytes.
Fragments make_rate_fragments(const std::string& text) {
  const std::string payload = "evil signature" + text + std::string(90, '.');
  return fragment_packet(make_datagram(payload).bytes, kFragmentBytes, 7);
}

const std::string kMarkerDropRule = R"(drop udp any any -> any any (content:"marker"; sid:2;))";

TEST(IdsFragmentHistoryTest, ARateRuleLetsNoCopyOfADroppedFragmentPass) {
  Detector detector(kRateRule + kMarkerDropRule);
  const Fragments first = make_rate_fragments("......");
  const Fragments second = make_rate_fragments("marker");
  EXPECT_EQ(count_dropped(detector, {first[0], first[1], second[1]}), 0);
  EXPECT_EQ(count_dropped(detector, {second[0], second[0]}), 2);
}

TEST(IdsFragmentHistoryTest, ARateRuleLetsNoLaterDatagramCompleteADroppedOne) {
  Detector detector(kRateRule + kMarkerDropRule);
  EXPECT_EQ(count_dropped(detector, make_rate_fragments("marker")), 1);
  const Fragments next = make_rate_fragments("......");
  count_dropped(detector, {next[0]});
  EXPECT_EQ(count_dropped(detector, {next[1]}), 1);
}

TEST(IdsFragmentHistoryTest, ARateRuleCountsDatagramsWithAnEqualLastFragmentOnce) {
  Detector detector(kRateRule + make_rule("udp", R"(content:"marker";)", 2));
  const Fragments first = make_rate_fragments("marker");
  const Fragments second = make_rate_fragments("second");
  EXPECT_EQ(count_dropped(detector, {first[0], first[1], second[1], second[0]}), 0);
  EXPECT_EQ(count_dropped(detector, make_rate_fragments("third.")), 0);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{2, 1}}));
  EXPECT_EQ(count_dropped(detector, make_rate_fragments("fourth")), 1);
}

// Sends 4 matching datagrams, of which kRateRule drops the last fragment of the last one.
Fragments exceed_rate(Detector& detector) {
  Fragments fragments = make_rate_fragments("......");
  for (const std::size_t expected_count : {0, 0, 0, 1}) {
    EXPECT_EQ(count_dropped(detector, fragments), expected_count);
  }
  return fragments;
}

TEST(IdsFragmentHistoryTest, ARateRuleDropsCopiesOfEachFragmentThatItHasDropped) {
  Detector detector(kRateRule);
  const Fragments fragments = exceed_rate(detector);
  EXPECT_EQ(count_dropped(detector, {fragments[1], fragments[0], fragments[1]}), 3);
  detector.advance_time(std::chrono::hours(1));
  EXPECT_EQ(detector.count_rows("ids", "dropped_datagrams"), 0);
}

TEST(IdsFragmentHistoryTest, ARateRuleDropsNoOtherDatagramWithTheIdentificationOfADroppedOne) {
  Detector detector(kRateRule);
  exceed_rate(detector);
  EXPECT_EQ(count_dropped(detector, make_fragments(4, 'x')), 0);
}

// Sends `datagram_count` IPv6 datagrams that match kRateRule, with identifications from 100.
void send_rate_flood(Detector& detector, std::uint32_t datagram_count) {
  const HarnessInput datagram = make_datagram("evil signature", kOut, kClientV6, kServerV6);
  for (std::uint32_t index = 0; index < datagram_count; ++index) {
    count_dropped(detector, fragment_packet(datagram.bytes, 16, 100 + index));
  }
}

TEST(IdsFragmentHistoryTest, AFloodOfOneSubscriberLetsNoCopyOfAnotherPassARateRule) {
  Detector detector(kRateRule);
  send_rate_flood(detector, 66'000);
  EXPECT_EQ(detector.count_rows("ids", "dropped_datagrams"), 65'536);
  EXPECT_EQ(count_dropped(detector, {exceed_rate(detector)[1]}), 1);
  detector.advance_time(std::chrono::hours(1));
  EXPECT_EQ(detector.count_rows("ids", "dropped_datagram_counts"), 0);
}

TEST(IdsRateKnownIssueTest, AFloodLetsNoCopyOfTheSameSubscriberPassARateRule) {
  Detector detector(kRateRule);
  send_rate_flood(detector, 66'000);
  const HarnessInput datagram = make_datagram("evil signature", kOut, kClientV6, kServerV6);
  const Fragments fragments = fragment_packet(datagram.bytes, 16, 7);
  ASSERT_EQ(count_dropped(detector, fragments), 1);
  const std::size_t dropped_count = count_dropped(detector, {fragments[1]});
  const HarnessInput harmless = make_datagram("good signature", kOut, kClientV6, kServerV6);
  const Fragments harmless_fragments = fragment_packet(harmless.bytes, 16, 8);
  EXPECT_EQ(count_dropped(detector, {harmless_fragments[1], harmless_fragments[0]}), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(dropped_count, 1), "dropped_count");
}

// Without checksums, the UDP headers of both datagrams are equal.
TEST(IdsRateKnownIssueTest, ARateRuleDropsNoOtherDatagramWithTheUdpHeaderOfADroppedOne) {
  constexpr std::size_t kChecksumOffset = 26;
  Fragments matching = make_fragments(3, '.', "evil signature");
  Fragments harmless = make_fragments(3, 'x');
  store_big_endian16(&matching[0][kChecksumOffset], 0);
  store_big_endian16(&harmless[0][kChecksumOffset], 0);
  Detector detector(kRateRule);
  for (int index = 0; index < 3; ++index) ASSERT_EQ(count_dropped(detector, matching), 0);
  ASSERT_EQ(count_dropped(detector, {matching[0], matching[2], matching[1]}), 1);
  detector.advance_time(std::chrono::seconds(40));
  const std::size_t dropped_count = count_dropped(detector, harmless);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(dropped_count, 0), "dropped_count");
}

TEST(IdsFragmentHistoryTest, AStaleDuplicateFragmentDoesNotMakeTheNextDatagramCountTwice) {
  Detector detector(kRateRule);
  const Fragments fragments = make_rate_fragments("......");
  for (int index = 0; index < 2; ++index) EXPECT_EQ(count_dropped(detector, fragments), 0);
  EXPECT_EQ(count_dropped(detector, {fragments[1]}), 0);
  detector.advance_time(std::chrono::seconds(3));
  EXPECT_EQ(count_dropped(detector, fragments), 0);
  // The receiver may have a last fragment left, with which this one is a fourth datagram.
  EXPECT_EQ(count_dropped(detector, {fragments[0]}), 1);
  detector.advance_time(std::chrono::hours(1));
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

// Without a checksum, the third datagram is valid with either last fragment. A receiver gets one.
TEST(IdsFragmentHistoryTest, DifferingReassembliesOfADatagramCountOnce) {
  constexpr std::size_t kChecksumOffset = 26;
  Fragments fragments = make_rate_fragments("......");
  store_big_endian16(&fragments[0][kChecksumOffset], 0);
  const auto count_drops_after_stale_fragment = [&](std::uint8_t last_byte) {
    Detector detector(kRateRule);
    for (int index = 0; index < 2; ++index) EXPECT_EQ(count_dropped(detector, fragments), 0);
    PacketBytes stale_fragment = fragments[1];
    stale_fragment.back() = last_byte;
    EXPECT_EQ(count_dropped(detector, {stale_fragment}), 0);
    detector.advance_time(std::chrono::seconds(3));
    return std::ranges::count_if(fragments, [&](const PacketBytes& bytes) {
      return detector.send_packet(kOut, bytes).drop_reason == "drop_rule";
    });
  };
  ASSERT_EQ(count_drops_after_stale_fragment('.'), 0);
  const auto dropped_count = count_drops_after_stale_fragment('x');
  EXPECT_EQ(dropped_count, 0);
}

TEST(IdsFragmentHistoryTest, ARateRuleCountsEachMessageOfAFragmentedSegment) {
  for (const int request_count : {3, 4}) {
    Detector detector(R"(drop http any any -> any any (http.uri; content:"/login"; )"
                      "detection_filter:track by_src, count 3, seconds 60; sid:1;)");
    std::string requests;
    for (int index = 0; index < request_count; ++index) requests += "GET /login HTTP/1.1\r\n\r\n";
    const HarnessInput segment = open_connection(detector).make_segment(kOut, 0, requests);
    EXPECT_EQ(count_dropped(detector, fragment_packet(segment.bytes, 64, 7)), request_count - 3);
  }
}

// The receiver joins one first fragment with the stale last one, and the other with the new one.
TEST(IdsFragmentHistoryTest, DifferingReassembliesWithADuplicatedFirstFragmentCountTwice) {
  constexpr std::size_t kChecksumOffset = 26;
  Fragments fragments = make_rate_fragments("......");
  store_big_endian16(&fragments[0][kChecksumOffset], 0);
  Detector detector(kRateRule);
  for (int index = 0; index < 2; ++index) EXPECT_EQ(count_dropped(detector, fragments), 0);
  PacketBytes stale_fragment = fragments[1];
  stale_fragment.back() = 'x';
  EXPECT_EQ(count_dropped(detector, {stale_fragment}), 0);
  detector.advance_time(std::chrono::seconds(3));
  EXPECT_EQ(count_dropped(detector, {fragments[0], fragments[0]}), 0);
  EXPECT_EQ(detector.send_packet(kOut, fragments[1]).drop_reason, "drop_rule");
}

// The receiver keeps the earlier first fragment, and the copy completes it.
TEST(IdsDecoyKnownIssueTest, AnotherFirstFragmentLetsNoCopyPassARateRule) {
  Detector detector(kRateRule);
  const Fragments fragments = exceed_rate(detector);
  const std::size_t dropped_count =
      count_dropped(detector, {make_fragments(2, '.').front(), fragments[1]});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(dropped_count, 0), "dropped_count");
}

TEST(IdsDecoyKnownIssueTest, ADecoyThatCompletesADatagramHidesNoMatchFromARateRule) {
  Detector detector(kRateRule);
  std::size_t dropped_count = 0;
  for (int index = 0; index < 4; ++index) {
    Fragments fragments = make_fragments(2, '.', "evil signature");
    fragments.insert(fragments.end() - 1, make_fragments(2, '.').back());
    dropped_count += count_dropped(detector, fragments);
    detector.advance_time(std::chrono::seconds(61));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(dropped_count, 0), "dropped_count");
}

}  // namespace
}  // namespace chainkeeper::ids_testing
