// Bytes that a receiver does not read must hide no signature.
#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "flow_fixture.h"
#include "packet/checksum.h"

namespace chainkeeper::ids_testing {
namespace {

using std::chrono::seconds;

void open_with_timestamps(Detector& detector, std::uint32_t timestamp) {
  detector.send(make_timestamped_segment({}, kOut, -1, timestamp - 9, "", kTcpSyn));
  detector.send(make_timestamped_segment({}, kIn, -1, 5, "", kTcpSyn | kTcpAck));
  detector.send(make_timestamped_segment({}, kOut, 0, timestamp, ""));
}

void expect_no_rows_after_expiry(Detector& detector) {
  detector.advance_time(std::chrono::hours(3));
  EXPECT_EQ(detector.take_alerts(), AlertCounts{});
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

TEST(IdsDiscardedBytesTest, AStaleTimestampHidesNoSignature) {
  for (const std::uint32_t recent : {1000U, 3U, 0x8000'0002U}) {
    for (const std::uint32_t age : {1U, 2U, 1U << 30U}) {
      Detector detector(make_evil_rule(), kNormalizing);
      open_with_timestamps(detector, recent);
      EXPECT_EQ(
          trace_packets(detector,
                        {make_timestamped_segment({}, kOut, 0, recent - age, "harmless bytes"),
                         make_timestamped_segment({}, kOut, 0, recent, "evil "),
                         make_timestamped_segment({}, kOut, 5, recent, "signature")}),
          ".dd");
      expect_no_rows_after_expiry(detector);
    }
  }
}

TEST(IdsDiscardedBytesTest, ReorderedAndUnnegotiatedTimestampsAreNotStale) {
  Detector reordered(make_evil_rule());
  open_with_timestamps(reordered, 1000);
  EXPECT_EQ(trace_packets(reordered, {make_timestamped_segment({}, kOut, 5, 3000, "signature"),
                                      make_timestamped_segment({}, kOut, 0, 2000, "evil ")}),
            ".a");
  Detector unnegotiated(make_evil_rule());
  open_connection(unnegotiated);
  EXPECT_EQ(trace_packets(unnegotiated, {make_timestamped_segment({}, kOut, 0, 3000, "evil "),
                                         make_timestamped_segment({}, kOut, 5, 2000, "signature")}),
            ".a");
}

// Sends the bytes 0 to 9. A retransmission with the timestamp 1001 fills a gap in them.
void open_with_retransmission(Detector& detector) {
  open_with_timestamps(detector, 1000);
  detector.send(make_timestamped_segment({}, kOut, 5, 1000, "evil "));
  detector.send(make_timestamped_segment({}, kOut, 0, 1001, "....."));
}

TEST(IdsDiscardedBytesTest, SegmentsThatARetransmissionOvertookAreForwardedAndJoined) {
  Detector detector(make_evil_rule());
  open_with_retransmission(detector);
  EXPECT_EQ(trace_packets(detector, {make_timestamped_segment({}, kOut, 14, 1000, "ature"),
                                     make_timestamped_segment({}, kOut, 10, 1000, "sign"),
                                     make_timestamped_segment({}, kOut, 12, 1002, "gnature..")}),
            ".a.");
  expect_no_rows_after_expiry(detector);
}

TEST(IdsDiscardedBytesTest, NoOtherBytesReplaceAnOvertakenSegmentUntilItIsAcknowledged) {
  Detector detector(make_evil_rule(), kNormalizing);
  open_with_retransmission(detector);
  const HarnessInput replacement = make_timestamped_segment({}, kOut, 10, 1002, "signature");
  EXPECT_EQ(
      trace_packets(
          detector,
          {make_timestamped_segment({}, kOut, 10, 1000, "sign....."), replacement,
           make_timestamped_segment({.sent_byte_counts = {14, 0}}, kIn, 0, 6, ""), replacement,
           make_timestamped_segment({.sent_byte_counts = {19, 0}}, kIn, 0, 6, ""), replacement}),
      ".d.d..");
}

TEST(IdsDiscardedBytesTest, AStaleSegmentJoinsTheStream) {
  Detector detector(make_evil_rule());
  open_with_timestamps(detector, 1000);
  EXPECT_EQ(trace_packets(detector,
                          {make_timestamped_segment({}, kOut, 0, 1000, "evil "),
                           make_timestamped_segment({}, kOut, 5, 500, "signature"),
                           make_timestamped_segment({.sent_byte_counts = {14, 0}}, kIn, 0, 6, "")}),
            ".a.");
  expect_no_rows_after_expiry(detector);
}

TEST(IdsDiscardedBytesTest, AnOvertakenSegmentIsForwardedWithoutAnEarlierGap) {
  Detector detector(make_evil_rule());
  open_with_timestamps(detector, 1000);
  EXPECT_EQ(trace_packets(detector, {make_timestamped_segment({}, kOut, 0, 1101, "evil "),
                                     make_timestamped_segment({}, kOut, 5, 1100, "signature")}),
            ".a");
}

TEST(IdsDiscardedBytesTest, StaleSegmentsInAnyOrderJoinTheStream) {
  const std::string text = "..evil signature..evil signature";
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    Detector detector(make_evil_rule());
    open_with_timestamps(detector, 1000);
    std::vector<HarnessInput> segments;
    for (std::int64_t offset = 0; offset < std::ssize(text); offset += 4) {
      const std::uint32_t timestamp = random() % 4 == 0 ? 1000 : 500;
      segments.push_back(make_timestamped_segment({}, kOut, offset, timestamp,
                                                  text.substr(offset, 4 + random() % 3)));
    }
    std::ranges::shuffle(segments, random);
    for (const HarnessInput& segment : segments) detector.send(segment);
    for (const std::int64_t end : {16, 32}) {
      detector.send(make_timestamped_segment({.sent_byte_counts = {end, 0}}, kIn, 0, 6, ""));
    }
    ASSERT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}})) << "seed " << seed;
    expect_no_rows_after_expiry(detector);
  }
}

// Each segment is sent up to three times, with stale and current timestamps.
TEST(IdsDiscardedBytesTest, StaleSegmentsAndTheirRetransmissionsAlertOnce) {
  const std::string text = "evil signature..evil signature..............evil signature......";
  constexpr std::int64_t kSegmentBytes = 16;
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    Detector detector(make_evil_rule());
    open_with_timestamps(detector, 1000);
    std::vector<HarnessInput> segments;
    for (std::int64_t offset = 0; offset < std::ssize(text); offset += kSegmentBytes) {
      for (unsigned copy_count = 1 + random() % 3; copy_count > 0; --copy_count) {
        segments.push_back(make_timestamped_segment(
            {}, kOut, offset, random() % 2 == 0 ? 1000 : 500, text.substr(offset, kSegmentBytes)));
      }
    }
    std::ranges::shuffle(segments, random);
    for (const HarnessInput& segment : segments) detector.send(segment);
    detector.send(
        make_timestamped_segment({.sent_byte_counts = {std::ssize(text), 0}}, kIn, 0, 6, ""));
    ASSERT_EQ(detector.take_alerts(), (AlertCounts{{1, 3}})) << "seed " << seed;
    expect_no_rows_after_expiry(detector);
  }
}

TEST(IdsDiscardedBytesTest, AStaleSegmentHidesNoAlertForOtherPositions) {
  Detector detector(make_evil_rule());
  open_with_timestamps(detector, 1000);
  EXPECT_EQ(
      trace_packets(detector, {make_timestamped_segment({}, kOut, 14, 500, "evil signature"),
                               make_timestamped_segment({}, kOut, 0, 1000, "evil signature"),
                               make_timestamped_segment({}, kOut, 14, 1000, "evil signature"),
                               make_timestamped_segment({}, kOut, 28, 1000, "evil signature")}),
      "aa.a");
}

TEST(IdsDiscardedBytesTest, AStaleSegmentThatOverlapsHeldBytesInPartAlertsOnce) {
  Detector detector(make_evil_rule());
  open_with_timestamps(detector, 1000);
  const std::string trace =
      trace_packets(detector, {make_timestamped_segment({}, kOut, 5, 1000, "evil signature"),
                               make_timestamped_segment({}, kOut, 4, 500, ".evil signature")});
  EXPECT_EQ(trace, "a.");
}

// The acknowledgement with the high timestamp is lost behind the detector.
TEST(IdsDiscardedBytesTest, ADropRuleStopsSegmentsThatOnlySeemStale) {
  Detector detector(R"(drop tcp any any -> any any (content:"evil signature"; sid:1;))");
  open_with_timestamps(detector, 9000);
  EXPECT_EQ(trace_packets(detector, {make_timestamped_segment({}, kOut, 0, 1000, "evil "),
                                     make_timestamped_segment({}, kOut, 5, 1000, "signature")}),
            ".D");
}

// The checksum covers the route's final destination, so here it differs from the IP header's.
TEST(IdsDiscardedBytesTest, SourceRoutedSegmentsJoinTheStream) {
  const auto add_route = [](HarnessInput segment) {
    segment = corrupt_tcp_checksum(segment);
    segment.bytes.insert(segment.bytes.begin() + 20, {131, 7, 4, 203, 0, 113, 99, 0});
    segment.bytes[0] += 2;
    store_big_endian16(&segment.bytes[2], segment.bytes.size());
    return segment;
  };
  Detector detector(make_evil_rule(), kNormalizing);
  const Connection connection = open_connection(detector);
  EXPECT_EQ(trace_packets(detector, {add_route(connection.make_segment(kOut, 0, "evil ")),
                                     connection.make_segment(kOut, 0, "good "),
                                     add_route(connection.make_segment(kOut, 5, "signature"))}),
            ".da");
}

TEST(IdsDiscardedBytesTest, DataWithoutTheAckFlagHidesNoSignature) {
  Detector detector(make_evil_rule(), kNormalizing);
  Connection connection = open_connection(detector);
  detector.send(connection.make_segment(kOut, 0, "harmless bytes", kTcpPsh));
  connection.write(detector, kOut, "evil signature", 3);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsDiscardedBytesTest, TheDataOfAResetMatchesOnlyPacketRules) {
  Detector detector(make_evil_rule() + make_rule("tcp", R"(content:"evil"; depth:4;)", 2) +
                    make_rule("tcp", R"(flags:R; content:"evil";)", 3));
  detector.send(open_connection(detector).make_segment(kOut, 0, "evil signature", kTcpRst));
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{3, 1}}));
}

TEST(IdsDiscardedBytesTest, FlowbitsWorkWhenOnlyDataSegmentsHaveOffloadedChecksums) {
  const auto offload_checksum = [](HarnessInput segment) {
    const std::uint64_t sum =
        sum_pseudo_header(kClient.address, kServer.address, kTcp, segment.bytes.size() - 20);
    store_unaligned<std::uint16_t>(&segment.bytes[kTcpChecksumOffset], ~finish_checksum(sum));
    return segment;
  };
  Detector detector(make_rule("tcp", R"(content:"EHLO"; flowbits:set,greeted;)", 1) +
                    make_rule("tcp", R"(content:"DATA"; flowbits:isset,greeted;)", 2));
  Connection connection = open_connection(detector);
  EXPECT_EQ(trace_packets(detector, {offload_checksum(connection.make_next_segment(kOut, "EHLO")),
                                     connection.make_next_segment(kIn, "250"),
                                     connection.make_next_segment(kOut, ""),
                                     offload_checksum(connection.make_next_segment(kOut, "DA")),
                                     offload_checksum(connection.make_next_segment(kOut, "TA"))}),
            "a...a");
  expect_no_rows_after_expiry(detector);
}

TEST(IdsDiscardedBytesTest, OneValidChecksumAmongOffloadedOnesKeepsTheFlow) {
  Detector detector(make_evil_rule());
  Connection connection;
  EXPECT_EQ(
      trace_packets(detector, {corrupt_tcp_checksum(connection.make_segment(kOut, -1, "", kTcpSyn)),
                               connection.make_segment(kIn, -1, "", kTcpSyn | kTcpAck),
                               corrupt_tcp_checksum(connection.make_next_segment(kOut, "evil ")),
                               connection.make_next_segment(kOut, "signature")}),
      "...a");
}

TEST(IdsDiscardedBytesTest, AnUrgentByteHidesNoSignatureInAnyCutAndOrder) {
  Detector detector(make_evil_rule(), {.settings = kUnlimitedAlerts});
  for (std::uint16_t seed = 1; seed <= 3000; ++seed) {
    std::mt19937 random(seed);
    std::string stream = "..evil signature..evil signature";
    const std::int64_t urgent_offset = 3 + static_cast<std::int64_t>(random() % 28);
    // In the other seeds the urgent byte is one of the signature's own.
    if (seed <= 300 || seed > 2000) stream.insert(urgent_offset, "#");
    const Connection connection = open_connection(detector, {kClient.address, seed});
    std::vector<HarnessInput> segments;
    for (std::int64_t offset = 0; offset < std::ssize(stream);) {
      const std::string payload = stream.substr(offset, 1 + random() % 20);
      segments.insert(segments.end(), 1 + random() % 2,
                      offset <= urgent_offset ? make_urgent_segment(connection, offset, payload,
                                                                    urgent_offset - offset + 1)
                                              : connection.make_segment(kOut, offset, payload));
      offset += std::ssize(payload);
    }
    if (seed % 3 != 0) std::ranges::shuffle(segments, random);
    for (const HarnessInput& segment : segments) detector.send(segment);
    ASSERT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}})) << "seed " << seed;
  }
  EXPECT_EQ(detector.sum_counter("overlap_conflicts"), 0);
  expect_no_rows_after_expiry(detector);
}

TEST(IdsDiscardedBytesTest, ASignatureThatIncludesTheUrgentByteAlertsOnce) {
  Detector detector(make_evil_rule());
  for (std::uint16_t pointer = 0; pointer < 20; ++pointer) {
    const Connection connection = open_connection(detector, {kClient.address, pointer});
    detector.send(make_urgent_segment(connection, 0, "..evil signature..", pointer));
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << pointer;
  }
}

TEST(IdsDiscardedBytesTest, SignaturesOfOnlyUrgentBytesAlertOnce) {
  Detector detector(make_evil_rule() +
                    make_rule("tcp", R"(content:"evil"; content:"ure"; distance:0;)", 2));
  const Connection connection = open_connection(detector);
  std::int64_t offset = 0;
  for (const char byte : std::string("evil signature")) {
    detector.send(make_urgent_segment(connection, offset++, std::string(1, byte), 1));
    detector.fail_over();
  }
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}}));
  detector.send(connection.make_segment(kOut, offset + 1, "evil signature"));
  detector.send(connection.make_segment(kOut, offset, "."));
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}}));
  expect_no_rows_after_expiry(detector);
}

std::vector<PacketBytes> make_fragments(std::string payload, std::uint32_t ip_id,
                                        Endpoint local = kClient) {
  payload.resize(4000, '.');
  return fragment_packet(make_datagram(payload, kOut, local).bytes, 1400, ip_id);
}

const std::string kStraddlingSignature = std::string(1388, '.') + "evil signature";

TEST(IdsDiscardedBytesTest, IncompleteDatagramsStopNoLaterInspection) {
  Detector detector(make_evil_rule(),
                    {.settings = "max_buffer_bytes = '4MiB'", .partition_count = 1});
  for (std::uint32_t ip_id = 0; ip_id < 4000; ++ip_id) {
    detector.send_packet(kOut, make_fragments("", ip_id)[0]);
  }
  detector.fail_over();
  for (const Endpoint& local : {make_endpoint("100.64.0.8", 9), kClient}) {
    const Connection connection = open_connection(detector, local);
    detector.send(connection.make_segment(kOut, 5, "signature"));
    detector.send(connection.make_segment(kOut, 0, "evil "));
    for (const PacketBytes& bytes : make_fragments(kStraddlingSignature, 5000, local)) {
      detector.send_packet(kOut, bytes);
    }
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}}));
  }
  expect_no_rows_after_expiry(detector);
}

// A stale middle fragment separates the first new one from the others, so none is delivered.
TEST(IdsDiscardedBytesTest, AStaleFragmentWithTheSameIdentificationHidesNoSignature) {
  for (const std::string& payload : {kStraddlingSignature, std::string("evil signature")}) {
    for (const std::size_t stale_index : {0, 1, 2}) {
      Detector detector(make_evil_rule(), kNormalizing);
      detector.send_packet(kOut, make_fragments(std::string(4000, 'x'), 7)[stale_index]);
      detector.advance_time(seconds(35));
      std::set<std::uint16_t> ip_ids;
      for (const PacketBytes& bytes : make_fragments(payload, 7))
        ip_ids.insert(load_big_endian16(&detector.send_packet(kOut, bytes).bytes.at(4)));
      EXPECT_EQ(detector.take_alerts(), stale_index == 1 ? AlertCounts{} : kOneAlert);
      EXPECT_EQ(ip_ids.size(), stale_index == 0 ? 1 : 2);
      expect_no_rows_after_expiry(detector);
    }
  }
}

TEST(IdsDiscardedBytesTest, SlowFragmentsAreStillReassembled) {
  Detector detector(make_evil_rule());
  for (const PacketBytes& bytes : make_fragments(kStraddlingSignature, 7)) {
    detector.advance_time(seconds(25));
    detector.send_packet(kOut, bytes);
  }
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  expect_no_rows_after_expiry(detector);
  EXPECT_EQ(detector.sum_counter("fragment_timeouts"), 0);
}

}  // namespace
}  // namespace chainkeeper::ids_testing
