// A `pass` rule exempts only what follows the bytes that it has matched, in a normalized flow.
#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <numeric>
#include <random>
#include <string>
#include <vector>

#include "flow_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

const std::string kPassAndDropRules = R"(
pass http any any -> any any (http.host; content:"exempt"; sid:1;)
pass http any any -> any any (http.request_body; content:"trusted"; sid:2;)
pass tcp any any -> any any (content:"allowed"; sid:3;)
pass tcp any any -> any any (content:"signed"; depth:6; sid:4;)
pass tcp-pkt any any -> any any (content:"packet"; sid:5;)
drop tcp any any -> any any (content:"attack"; sid:6;)
drop http any any -> any any (http.uri; content:"/evil"; sid:7;)
drop http any any -> any any (http.request_body; content:"malware"; sid:8;)
)";

TEST(IdsPassRuleTest, OnlyTheMatchedBytesCanTakeTheirPositions) {
  for (const Direction direction : {kOut, kIn}) {
    Detector detector(kPassAndDropRules, kNormalizing);
    Connection connection = open_connection(detector);
    const HarnessInput replacement = connection.make_segment(direction, 0, "attack!");
    const HarnessInput matched = connection.make_next_segment(direction, "allowed");
    EXPECT_EQ(trace_packets(detector, {matched, replacement,
                                       connection.make_next_segment(direction, "attack"),
                                       replacement, matched}),
              ".d.d.");
    detector.send(connection.make_next_segment(direction == kOut ? kIn : kOut, ""));
    EXPECT_EQ(detector.count_buffer_rows(), 0);
    // A server with SYN cookies would start a new connection with the first byte.
    EXPECT_EQ(detector.send(replacement).bytes,
              connection.make_segment(direction, 1, "ttack!").bytes);
    const Connection other{.initial_sequences = {70'000'000, 80'000'000}};
    EXPECT_EQ(detector.send(other.make_segment(direction, 0, "attack")).drop_reason,
              "invalid_segment");
    const std::string payload = "attack" + std::string(100, '.');
    detector.send(connection.make_next_segment(direction, payload));
    const HarnessResult result = detector.send(connection.make_next_segment(direction, payload));
    EXPECT_TRUE(result.is_forwarded && result.was_payload_omitted);
  }
}

TEST(IdsPassRuleTest, TheBytesThatWereHeldAtThePassCanBeAcknowledged) {
  Detector detector(kPassAndDropRules, kNormalizing);
  Connection connection = open_connection(detector);
  const HarnessInput matched = connection.make_next_segment(kOut, "allowed");
  const HarnessInput gap = connection.make_next_segment(kOut, "gap");
  EXPECT_EQ(trace_packets(detector, {connection.make_next_segment(kOut, "held"), matched, gap,
                                     connection.make_next_segment(kIn, "")}),
            "....");
  EXPECT_EQ(detector.count_buffer_rows(), 0);
}

TEST(IdsPassRuleTest, ARemovedPrefixPassesNothing) {
  for (const std::string payload : {"packet.attack", "signed.attack"}) {
    Detector detector(kPassAndDropRules, kNormalizing);
    Connection connection = open_connection(detector);
    connection.write(detector, kOut, ".....");
    detector.send(connection.make_next_segment(kIn, ""));
    EXPECT_EQ(detector.send(connection.make_segment(kOut, 0, payload)).drop_reason, "drop_rule");
  }
}

TEST(IdsPassRuleTest, TheLossOfTheMatchedBytesCopiesIsALimit) {
  for (const std::string action : {"forward", "drop"}) {
    Detector detector(kPassAndDropRules,
                      {kNormalizing.settings +
                       "max_buffer_bytes_per_host = 20000\nlimit_action = '" + action + "'"});
    const std::string padding(17'000, '.');
    const Connection connection = open_connection(detector);
    detector.send(connection.make_segment(kOut, 0, "allowed" + padding));
    detector.advance_time(std::chrono::seconds(2));
    open_connection(detector, {kClient.address, 1}).write(detector, kOut, padding);
    const HarnessInput replacement = connection.make_segment(kOut, 0, "attack");
    EXPECT_EQ(detector.send(replacement).drop_reason, action == "drop" ? "inspection_limit" : "");
    EXPECT_EQ(detector.take_events_of("anomaly").size(), action == "drop" ? 0 : 1);
  }
}

// Returns whether the receiver gets every segment.
bool send_in_order(Detector& detector, std::uint16_t port, const std::vector<std::string>& parts,
                   const std::vector<std::size_t>& order) {
  Connection connection = open_connection(detector, {kClient.address, port});
  std::vector<HarnessInput> segments;
  segments.reserve(parts.size());
  for (const std::string& part : parts)
    segments.push_back(connection.make_next_segment(kOut, part));
  return std::ranges::all_of(
      order, [&](std::size_t index) { return detector.send(segments[index]).is_forwarded; });
}

TEST(IdsPassRuleTest, TheOrderOfSegmentsChangesNoVerdict) {
  const std::vector<std::string> messages{"GET / HTTP/1.1\r\nHost: exempt\r\n\r\n",
                                          "GET /evil HTTP/1.1\r\nHost: a\r\n\r\n",
                                          "POST / HTTP/1.1\r\nContent-Length: 99\r\n\r\n",
                                          "trusted",
                                          "allowed",
                                          "signed",
                                          "attack",
                                          "malware",
                                          "attack allowed",
                                          "packet attack",
                                          "att",
                                          "ack"};
  Detector detector(kPassAndDropRules, kNormalizing);
  std::mt19937 random(1);
  std::uint16_t port = 2000;
  int delivered_count = 0;
  for (int trial = 0; trial < 400; ++trial) {
    std::vector<std::string> parts{messages[random() % 2 == 0 ? 2 : random() % messages.size()]};
    while (parts.size() < 4) parts.push_back(messages[random() % messages.size()]);
    std::vector<std::size_t> order(parts.size());
    std::iota(order.begin(), order.end(), 0);
    const bool is_delivered = send_in_order(detector, ++port, parts, order);
    delivered_count += is_delivered ? 1 : 0;
    while (std::ranges::next_permutation(order).found) {
      ASSERT_EQ(send_in_order(detector, ++port, parts, order), is_delivered)
          << testing::PrintToString(parts) << " in the order " << testing::PrintToString(order);
    }
  }
  EXPECT_GT(delivered_count, 100);
  EXPECT_LT(delivered_count, 300);
}

// The receiver may have the bytes of a gap, so a signature that overtakes a pass is still dropped.
TEST(IdsPassRuleTest, AHeldPassExemptsOnlyLaterBytesOfAPassiveOrMidstreamFlow) {
  for (const bool is_midstream : {false, true}) {
    for (const std::string gap : {"attack", "benign"}) {
      Detector detector =
          is_midstream ? Detector(kPassAndDropRules, kNormalizing) : Detector(kPassAndDropRules);
      Connection connection = is_midstream ? Connection{} : open_connection(detector);
      connection.write(detector, kOut, "request");
      connection.write(detector, kIn, "response");
      const HarnessInput first = connection.make_next_segment(kOut, gap);
      const HarnessInput second = connection.make_next_segment(kOut, "attack allowed");
      const HarnessInput third = connection.make_next_segment(kOut, "attack");
      EXPECT_EQ(trace_packets(detector, {second, third, second, third}), "....");
      detector.fail_over();
      const bool is_benign = gap == "benign";
      EXPECT_EQ(detector.send(first).is_forwarded, is_benign) << is_midstream;
      EXPECT_EQ(detector.send(connection.make_next_segment(kIn, "attack")).is_forwarded, is_benign);
    }
  }
}

TEST(IdsPassRuleTest, APassThatEndsInAHeldSegmentDoesNotExemptTheGap) {
  for (const std::string gap : {"attack", "benign"}) {
    Detector detector(kPassAndDropRules);
    Connection connection = open_connection(detector);
    const HarnessInput first = connection.make_next_segment(kOut, gap + " all");
    EXPECT_TRUE(detector.send(connection.make_next_segment(kOut, "owed")).is_forwarded);
    detector.fail_over();
    const bool is_benign = gap == "benign";
    EXPECT_EQ(detector.send(first).is_forwarded, is_benign);
    EXPECT_EQ(detector.send(connection.make_next_segment(kOut, "attack")).is_forwarded, is_benign);
  }
}

TEST(IdsPassRuleTest, APassWhoseOwnSegmentFailsItsFlowbitTestDefersNothing) {
  for (const std::string condition : {R"(content:"untrusted";)", "dsize:16;"}) {
    Detector detector("alert tcp any any -> any any (" + condition + R"( flowbits:set,a; sid:1;)
pass tcp any any -> any any (content:"marker"; flowbits:isnotset,a; sid:2;)
drop tcp any any -> any any (content:"attack"; sid:3;))",
                      kNormalizing);
    Connection connection;
    connection.write(detector, kOut, "untrusted marker");
    EXPECT_EQ(detector.send(connection.make_next_segment(kOut, "attack")).drop_reason, "drop_rule")
        << condition;
  }
}

}  // namespace
}  // namespace chainkeeper::ids_testing
