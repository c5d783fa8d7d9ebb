// Files that several HTTP responses deliver.
#include <algorithm>
#include <random>

#include <gtest/gtest-spi.h>

#include "protocol_expectations.h"

namespace chainkeeper::ids_testing {
namespace {

const std::string kRangeOptions = R"(flow:to_client; file.data; content:"evil signature";)";
const std::string kRangeDropRule = "drop http any any -> any any (" + kRangeOptions + " sid:1;)";
const std::string kRangeFile = "....evil signature....";
const std::string kWholeFileHead = "HTTP/1.1 200 OK\r\nContent-Length: 22\r\n\r\n";

// Uses a new connection for each request.
struct RangeClient {
  Detector& detector;
  std::string url = "/file";
  std::size_t segment_size = 1000;
  std::uint16_t port = 2000;

  Connection send_request() {
    Connection connection = open_connection(detector, {kClient.address, ++port});
    connection.write(detector, kOut, "GET " + url + " HTTP/1.1\r\nHost: a\r\n\r\n");
    return connection;
  }

  // Returns whether all of the response is forwarded.
  bool fetch_range(const std::string& file, std::size_t begin, std::size_t end) {
    Connection connection = send_request();
    const std::string response = fmt::format(
        "HTTP/1.1 206 Partial Content\r\nContent-Range: bytes {}-{}/{}\r\n"
        "Content-Length: {}\r\n\r\n{}",
        begin, end - 1, file.size(), end - begin, file.substr(begin, end - begin));
    for (std::size_t offset = 0; offset < response.size(); offset += segment_size) {
      const std::string bytes = response.substr(offset, segment_size);
      if (!detector.send(connection.make_next_segment(kIn, bytes)).is_forwarded) return false;
    }
    return true;
  }
};

TEST(IdsFileRangeTest, RangesInAnyOrderAlertOnce) {
  Detector detector(make_rule("http", kRangeOptions));
  RangeClient client{detector};
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<std::pair<std::size_t, std::size_t>> ranges;
    for (std::size_t begin = 0; begin < kRangeFile.size(); begin = ranges.back().second) {
      ranges.emplace_back(begin, std::min(begin + 1 + random() % 22, kRangeFile.size()));
    }
    std::ranges::shuffle(ranges, random);
    client.segment_size = 3 + random() % 100;
    for (const auto& [begin, end] : ranges) {
      EXPECT_TRUE(client.fetch_range(kRangeFile, begin, end));
      if (round < 10) detector.fail_over();
    }
    ASSERT_EQ(detector.take_alerts(), kOneAlert) << testing::PrintToString(ranges);
    ASSERT_EQ(detector.count_rows("ids", "partial_files"), 0);
  }
}

TEST(IdsFileRangeTest, RangesOfOtherUrlsAreNotJoined) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
  client.url = "/other";
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  detector.advance_time(std::chrono::hours(3));
  for (const char* table : {"partial_files", "pages", "blobs", "quotas"}) {
    EXPECT_EQ(detector.count_rows("ids", table), 0) << table;
  }
}

TEST(IdsFileRangeTest, ADroppedRangeIsDroppedAgainUntilTheFileChanges) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
  for (const std::size_t end : {22, 22, 18}) EXPECT_FALSE(client.fetch_range(kRangeFile, 10, end));
  const std::string harmless = "....evil sister.......";
  EXPECT_TRUE(client.fetch_range(harmless, 0, 10));
  EXPECT_TRUE(client.fetch_range(harmless, 10, 22));
}

TEST(IdsFileRangeTest, AResumedDownloadIsDroppedAfterADropOrAClose) {
  for (const bool is_closed : {false, true}) {
    Detector detector(kRangeDropRule);
    RangeClient client{detector};
    Connection connection = client.send_request();
    connection.write(detector, kIn, kWholeFileHead + kRangeFile.substr(0, 10));
    const HarnessInput last = is_closed ? connection.make_next_segment(kIn, "", kTcpFin | kTcpAck)
                                        : connection.make_next_segment(kIn, kRangeFile.substr(10));
    EXPECT_EQ(detector.send(last).is_forwarded, is_closed);
    EXPECT_FALSE(client.fetch_range(kRangeFile, 10, 22)) << is_closed;
  }
}

TEST(IdsFileRangeTest, AResumedDownloadIsDroppedAfterAResetOrTheClientsClose) {
  for (const auto& [direction, flag] :
       {std::pair(kIn, kTcpRst), std::pair(kOut, kTcpRst), std::pair(kOut, kTcpFin)}) {
    Detector detector(kRangeDropRule);
    RangeClient client{detector};
    Connection connection = client.send_request();
    connection.write(detector, kIn, kWholeFileHead + kRangeFile.substr(0, 10));
    EXPECT_TRUE(
        detector.send(connection.make_next_segment(direction, "", flag | kTcpAck)).is_forwarded);
    EXPECT_FALSE(client.fetch_range(kRangeFile, 10, 22));
  }
}

TEST(IdsFileRangeTest, AbandonedFilesHideNoLaterOneAndDropNothing) {
  Detector detector(kRangeDropRule,
                    {.settings = "max_buffer_bytes_per_host = \"32KiB\"\nlimit_action = \"drop\""});
  RangeClient client{detector};
  for (int index = 0; index < 100; ++index) {
    client.url = fmt::format("/{}", index);
    ASSERT_TRUE(client.fetch_range(std::string(4000, '.'), 0, 2000));
    detector.advance_time(std::chrono::seconds(2));
  }
  client.url = "/file";
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
  EXPECT_FALSE(client.fetch_range(kRangeFile, 10, 22));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsFileRangeKnownIssueTest, ARangeJoinsAWholeResponseThatIsStillOpen) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  client.send_request().write(detector, kIn, kWholeFileHead + kRangeFile.substr(0, 10));
  const bool is_forwarded = client.fetch_range(kRangeFile, 10, 22);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_forwarded), "is_forwarded");
}

TEST(IdsFileRangeKnownIssueTest, ThePartsOfAMultipartResponseAreJoined) {
  Detector detector(make_rule("http", kRangeOptions));
  RangeClient{detector}.send_request().write(
      detector, kIn,
      "HTTP/1.1 206 Partial Content\r\nContent-Type: multipart/byteranges; boundary=B\r\n\r\n"
      "--B\r\nContent-Range: bytes 0-7/14\r\n\r\nevil sig\r\n"
      "--B\r\nContent-Range: bytes 8-13/14\r\n\r\nnature\r\n--B--\r\n");
  detector.advance_time(std::chrono::hours(3));
  const AlertCounts alerts = detector.take_alerts();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(alerts, kOneAlert), "Which is: {}");
}

}  // namespace
}  // namespace chainkeeper::ids_testing
