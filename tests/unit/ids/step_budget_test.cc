// The work of one packet has a bound, its sender pays for it, and skipped work is reported.
#include <gtest/gtest.h>

#include <chrono>
#include <string>

#include "flow_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

const std::string kResponseBodyRule =
    make_rule("http", R"(flow:to_client; file.data; content:"evil";)");
const std::string kImageRequest = "GET /image HTTP/1.1\r\nHost: a\r\n\r\n";
const std::string kBacktrackingRule = make_rule("udp", R"(pcre:"/a[^!]*!x|evil/";)");
const std::string kBacktrackingPayload = std::string(600, 'a') + "!evil";

std::string repeat_bytes(const std::string& bytes, std::size_t count) {
  std::string result;
  while (count-- > 0) result += bytes;
  return result;
}

// Returns the packet that ends the gap before the other segments of `bytes`.
HarnessInput hold_behind_gap(Detector& detector, Connection& connection, Direction direction,
                             const std::string& bytes) {
  HarnessInput first = connection.make_next_segment(direction, bytes.substr(0, 100));
  connection.write(detector, direction, bytes.substr(100));
  return first;
}

bool has_reported_limit(Detector& detector) {
  return std::ranges::any_of(detector.take_events_of("anomaly"), [](const Json& event) {
    return event["anomaly"]["event"] == "inspection.limit";
  });
}

// The rules on the payload select their candidates again for each question.
TEST(IdsStepBudgetTest, EachDnsQuestionPaysForTheScanOfItsMessage) {
  Detector detector(
      make_rule("dns", R"(dns.query; content:"a"; pkt_data; content:"evil signature";)"));
  detector.use_live_clock();
  const std::string query = std::string("id\1\0\0\x64\0\0\0\0\0\0", 12) +
                            repeat_bytes(std::string("\1b\0\0\1\0\1", 7), 100);
  const auto measure_cost = [&](const std::string& message) {
    return detector.send_udp(message, kClient, {kServer.address, 53}).reported_cost;
  };
  EXPECT_GE(measure_cost(query + std::string(60'000, 'x')), 10 * measure_cost(query));
}

TEST(IdsStepBudgetTest, OnePacketCannotSpendItsSubscribersBurst) {
  const std::string long_head = repeat_bytes("name:\n", 10'000) + "\r\n";
  const std::vector<std::pair<Direction, std::string>> streams{
      {kOut, repeat_bytes("A /\n\n", 50'000)},
      {kIn, repeat_bytes("HTTP/1.1 204\n\n", 17'000)},
      {kIn, "HTTP/1.1 206 OK\r\nContent-Type: multipart/byteranges\r\n" + long_head +
                repeat_bytes("Content-Range: 0-0/1\n\nx", 100)}};
  for (const auto& [direction, bytes] : streams) {
    for (const std::string action : {"forward", "drop"}) {
      SCOPED_TRACE(bytes.substr(0, 12) + ", " + action);
      Detector detector(kResponseBodyRule,
                        {kNormalizing.settings + "limit_action = '" + action + "'"});
      Connection connection = open_connection(detector);
      connection.write(detector, kOut, kImageRequest);
      EXPECT_EQ(detector.send(hold_behind_gap(detector, connection, direction, bytes)).drop_reason,
                action == "drop" ? "inspection_limit" : "");
      EXPECT_GT(detector.sum_counter("step_limit_hits"), 0);
      EXPECT_EQ(has_reported_limit(detector), action == "forward");
      // The subscriber repays a million steps per second.
      EXPECT_TRUE(detector.has_step_debt());
      detector.advance_time(std::chrono::milliseconds(2500));
      EXPECT_FALSE(detector.has_step_debt());
    }
  }
}

TEST(IdsStepBudgetTest, EachSegmentOfARangePaysForItsHeadAndWaitsForSteps) {
  for (const bool is_normalized : {false, true}) {
    Detector detector(kResponseBodyRule, is_normalized ? kNormalizing : ChainOptions{});
    Connection connection = open_connection(detector);
    connection.write(detector, kOut, kImageRequest);
    connection.write(detector, kIn,
                     "HTTP/1.1 206 OK\r\nContent-Range: bytes 1-999/1000\r\n" +
                         repeat_bytes("name:\n", 10'000) + "\r\n");
    int drop_count = 0;
    for (const char byte : std::string(100, 'x') + "evil") {
      const HarnessInput segment = connection.make_next_segment(kIn, {&byte, 1});
      if (detector.send(segment).is_forwarded) continue;
      ++drop_count;
      detector.advance_time(std::chrono::seconds(1));
      ASSERT_TRUE(detector.send(segment).is_forwarded);
    }
    EXPECT_EQ(drop_count != 0, is_normalized);
    EXPECT_EQ(detector.sum_counter("matches"), is_normalized ? 1 : 0);
    EXPECT_EQ(has_reported_limit(detector), !is_normalized);
  }
}

TEST(IdsStepBudgetTest, ForgedDatagramsNeitherStallAConnectionNorHideItsSignature) {
  Detector detector(kBacktrackingRule + make_rule("tcp", R"(pcre:"/a[^!]*!x|evil/";)", 2),
                    {kNormalizing.settings + kUnlimitedAlerts});
  Connection connection = open_connection(detector);
  detector.send_batch(std::vector(2000, make_datagram(kBacktrackingPayload, kIn)));
  EXPECT_TRUE(has_reported_limit(detector));
  EXPECT_EQ(trace_packets(detector, {connection.make_next_segment(kIn, kBacktrackingPayload)}),
            "a");
}

TEST(IdsStepBudgetTest, ARemoteHostSpendsNeitherTheSubscribersStepsNorAnotherHosts) {
  Detector detector(kBacktrackingRule, {.settings = kUnlimitedAlerts});
  detector.send_batch(std::vector(2000, make_datagram(kBacktrackingPayload, kIn)));
  EXPECT_TRUE(has_reported_limit(detector));
  EXPECT_EQ(
      trace_packets(
          detector,
          {make_datagram(kBacktrackingPayload, kIn), make_datagram(kBacktrackingPayload),
           make_datagram(kBacktrackingPayload, kIn, kClient, make_endpoint("203.0.113.10", 80)),
           make_datagram(kBacktrackingPayload, kIn, make_endpoint("100.64.0.8", 1))}),
      ".aaa");
  detector.release_subscriber(kClient.address);
  EXPECT_EQ(trace_packets(detector, {make_datagram(kBacktrackingPayload, kIn)}), "a");
}

TEST(IdsStepBudgetTest, AFullTableOfBudgetsTakesNoStepsFromOtherSubscribers) {
  Detector detector(
      kBacktrackingRule + make_rule("http", R"(http.request_body; content:"evil";)", 2),
      {.partition_count = 1});
  // A Brotli error takes little time, and is charged 4 s of a budget.
  const std::string request =
      "POST / HTTP/1.1\r\nContent-Encoding: br\r\nContent-Length: 9\r\n\r\n" +
      std::string(9, '\xff');
  std::vector<HarnessInput> segments;
  for (std::uint32_t index = 1; index <= 100'000; ++index) {
    const Connection connection{{IpAddress::from_ipv4(kClient.address.to_ipv4() + index), 2000}};
    segments.push_back(connection.make_segment(kOut, 0, request));
  }
  detector.send_batch(segments);
  detector.take_events();
  ASSERT_EQ(detector.count_rows("ids", "step_budgets"), 100'000);
  EXPECT_EQ(trace_packets(detector, {make_datagram(kBacktrackingPayload)}), "a");
}

// The sender can retransmit the dropped segments, so nothing is hidden.
TEST(IdsStepBudgetTest, SegmentsPayForTheGapsOfTheirStream) {
  Detector detector(make_evil_rule(), kNormalizing);
  const Connection connection = open_connection(detector);
  std::vector<HarnessInput> segments;
  segments.reserve(4000);
  for (int index = 0; index < 2000; ++index)
    segments.push_back(connection.make_segment(kOut, 100'000 + 2 * index, "."));
  for (int offset = 0; offset < 2000; ++offset)
    segments.push_back(connection.make_segment(kOut, offset, "."));
  EXPECT_EQ(detector.send_batch(segments).back().drop_reason, "inspection_limit");
  EXPECT_FALSE(has_reported_limit(detector));
  detector.advance_time(std::chrono::seconds(1));
  EXPECT_EQ(trace_packets(detector, {connection.make_segment(kOut, 50'000, "evil signature")}),
            "a");
}

}  // namespace
}  // namespace chainkeeper::ids_testing
