// Loss and full quotas make a sender retransmit, and take no flow out of the invariant.
#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <random>

#include "flow_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

constexpr std::size_t kTransferSegmentBytes = 1400;
constexpr std::size_t kTransferSegmentCount = 740;  // Within stream_depth.

// The sender has the whole stream in flight, and repeats each missing segment once per round trip.
struct LossyTransfer {
  Connection connection;
  std::vector<bool> is_received = std::vector<bool>(kTransferSegmentCount);

  std::size_t count_acknowledged_segments() const {
    return std::ranges::find(is_received, false) - is_received.begin();
  }

  // Each boundary between two segments cuts a signature.
  void send_segment(Detector& detector, std::size_t index, std::mt19937& random) {
    if (is_received[index] || random() % 100 == 0) return;
    std::string payload(kTransferSegmentBytes, '.');
    payload.replace(0, 10, " signature").replace(payload.size() - 4, 4, "evil");
    const auto offset = static_cast<std::int64_t>(index * kTransferSegmentBytes);
    is_received[index] =
        detector.send(connection.make_segment(kIn, offset, payload)).is_forwarded &&
        random() % 100 != 0;
  }

  void send_acknowledgement(Detector& detector) {
    connection.sent_byte_counts[1] =
        static_cast<std::int64_t>(count_acknowledged_segments() * kTransferSegmentBytes);
    EXPECT_TRUE(detector.send(connection.make_next_segment(kOut, "")).is_forwarded);
  }
};

std::ptrdiff_t count_limit_anomalies(const std::vector<Json>& events) {
  return std::ranges::count_if(events, [](const Json& event) {
    return event["event_type"] == "anomaly" && event["anomaly"]["event"] != "fragment.limit";
  });
}

TEST(IdsLossyTransferTest, DownloadsBeyondTheQuotasCompleteAndAreInspectedWhole) {
  for (const auto& [flow_count, settings] :
       {std::pair(1, ""), std::pair(3, "max_buffer_bytes_per_host = '512KiB'")}) {
    SCOPED_TRACE(settings);
    Detector detector(make_evil_rule(), {kNormalizing.settings + kUnlimitedAlerts + settings});
    std::mt19937 random(flow_count);
    std::vector<LossyTransfer> transfers;
    for (int port = 2000; port < 2000 + flow_count; ++port)
      transfers.push_back({open_connection(detector, make_endpoint("100.64.0.7", port))});
    for (int round = 0; round < 40; ++round) {
      for (std::size_t index = 0; index < kTransferSegmentCount; ++index) {
        for (LossyTransfer& transfer : transfers) transfer.send_segment(detector, index, random);
      }
      detector.advance_time(std::chrono::milliseconds(100));
      for (LossyTransfer& transfer : transfers) transfer.send_acknowledgement(detector);
    }
    for (const LossyTransfer& transfer : transfers)
      EXPECT_EQ(transfer.count_acknowledged_segments(), kTransferSegmentCount);
    EXPECT_GT(
        detector.sum_counter(flow_count == 1 ? "out_of_order_limit_hits" : "buffer_limit_hits"), 0);
    EXPECT_EQ(detector.sum_counter("matches"), flow_count * (kTransferSegmentCount - 1));
    EXPECT_EQ(count_limit_anomalies(detector.take_events()), 0);
  }
}

TEST(IdsLossyTransferTest, AbandonedFlowsThrottleNoLaterOne) {
  Detector detector(make_evil_rule(),
                    {kNormalizing.settings + "max_buffer_bytes_per_host = '512KiB'"});
  open_connection(detector, {kClient.address, 1}).write(detector, kIn, std::string(600'000, '.'));
  detector.advance_time(std::chrono::seconds(20));
  Connection connection = open_connection(detector);
  for (int count = 0; count < 200; ++count) {
    const HarnessInput segment = connection.make_next_segment(kIn, std::string(1400, '.'));
    ASSERT_TRUE(detector.send(segment).is_forwarded) << count;
  }
}

TEST(IdsLossyTransferTest, AbandonedGapsDropNoLaterSegmentBehindAGap) {
  Detector detector(make_evil_rule(),
                    {kNormalizing.settings + "max_buffer_bytes_per_host = '512KiB'"});
  for (std::uint16_t port = 1; port <= 3; ++port) {
    Connection abandoned = open_connection(detector, {kClient.address, port});
    abandoned.sent_byte_counts = {0, 1};
    abandoned.write(detector, kIn, std::string(250'000, '.'));
  }
  EXPECT_GT(detector.sum_counter("buffer_limit_hits"), 0);
  detector.advance_time(std::chrono::seconds(12));
  Connection connection = open_connection(detector);
  connection.sent_byte_counts = {0, 1};
  for (int count = 0; count < 100; ++count) {
    const HarnessInput segment = connection.make_next_segment(kIn, std::string(1400, '.'));
    ASSERT_TRUE(detector.send(segment).is_forwarded) << count;
  }
}

TEST(IdsLossyTransferTest, BytesBehindGapsEvictNoIdleFlow) {
  Detector detector(make_evil_rule(),
                    {kNormalizing.settings + "max_buffer_bytes_per_host = '512KiB'"});
  Connection idle = open_connection(detector);
  idle.write(detector, kOut, "evil sign");
  detector.advance_time(std::chrono::seconds(12));
  for (std::uint16_t port = 1; port <= 3; ++port) {
    Connection connection = open_connection(detector, {kClient.address, port});
    connection.sent_byte_counts = {0, 1};
    connection.write(detector, kIn, std::string(250'000, '.'));
  }
  idle.write(detector, kOut, "ature");
  EXPECT_EQ(detector.sum_counter("matches"), 1);
  EXPECT_EQ(count_limit_anomalies(detector.take_events()), 0);
}

TEST(IdsLossyTransferTest, MatchesBehindAGapCannotMakeTheDetectorSkipIt) {
  Detector detector(make_evil_rule() + make_rule("tcp", R"(content:"!"; noalert;)", 2),
                    kNormalizing);
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, "evil");
  const HarnessInput gap = connection.make_next_segment(kOut, " signature");
  connection.write(detector, kOut, std::string(2000, '!'), /*segment_size=*/100);
  EXPECT_GT(detector.sum_counter("out_of_order_limit_hits"), 0);
  EXPECT_EQ(trace_packets(detector, {gap}), "a");
}

}  // namespace
}  // namespace chainkeeper::ids_testing
