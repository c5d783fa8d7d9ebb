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
  IpAddress address = kClient.address;
  std::string headers;  // Further ones, for each 206 response.
  Endpoint server = kServer;

  void select_mirror(std::uint32_t index) {
    server.address = IpAddress::from_ipv4(kServer.address.to_ipv4() + index);
    headers = fmt::format("ETag: \"mirror-{}\"\r\n", index);
  }

  Connection send_request() {
    Connection connection = open_connection(detector, {address, ++port}, server);
    connection.write(detector, kOut, "GET " + url + " HTTP/1.1\r\nHost: a\r\n\r\n");
    return connection;
  }

  std::string make_response(const std::string& file, std::size_t begin, std::size_t end) const {
    return fmt::format(
        "HTTP/1.1 206 Partial Content\r\n{}Content-Range: bytes {}-{}/{}\r\n"
        "Content-Length: {}\r\n\r\n{}",
        headers, begin, end - 1, file.size(), end - begin, file.substr(begin, end - begin));
  }

  // Sends the first `size` bytes of a 200 response.
  Connection start_response(const std::string& file, std::size_t size) {
    Connection connection = send_request();
    connection.write(detector, kIn,
                     fmt::format("HTTP/1.1 200 OK\r\n{}Content-Length: {}\r\n\r\n{}", headers,
                                 file.size(), file.substr(0, size)));
    return connection;
  }

  void interrupt_response(const std::string& file, std::size_t size) {
    detector.send(start_response(file, size).make_next_segment(kOut, "", kTcpRst | kTcpAck));
  }

  // Returns whether all of the response is forwarded.
  bool fetch_range(const std::string& file, std::size_t begin, std::size_t end) {
    Connection connection = send_request();
    const std::string response = make_response(file, begin, end);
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

TEST(IdsFileRangeTest, AFullSharedAccountEvictsOnlyAsManyFilesAsItAdds) {
  Detector detector(make_rule("http", kRangeOptions),
                    {.settings = "max_buffer_bytes = '1MiB'", .partition_count = 1});
  RangeClient client{detector};
  constexpr std::uint32_t kFileCount = 400;
  for (std::uint32_t index = 0; index < kFileCount; ++index) {
    const std::size_t previous_count = detector.count_rows("ids", "partial_files");
    client.address = IpAddress::from_ipv4(0x64400100 + index);
    ASSERT_TRUE(client.fetch_range(std::string(4000, '.'), 0, 500));
    ASSERT_GE(detector.count_rows("ids", "partial_files") + 2, previous_count);
  }
  EXPECT_LT(detector.count_rows("ids", "partial_files"), kFileCount);
  detector.advance_time(std::chrono::hours(3));
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

TEST(IdsFileRangeTest, AbandonedFilesOfOtherSubscribersHideNoLaterOneAndDropNothing) {
  Detector detector(make_rule("http", kRangeOptions),
                    {.settings = "max_buffer_bytes = \"256KiB\"\n"
                                 "max_buffer_bytes_per_host = \"64KiB\"\nlimit_action = \"drop\"",
                     .partition_count = 1});
  RangeClient client{detector};
  for (std::uint32_t index = 0; index < 100; ++index) {
    client.address = IpAddress::from_ipv4(0x64400100 + index);
    ASSERT_TRUE(client.fetch_range(std::string(4000, '.'), 0, 200));
    ASSERT_TRUE(client.fetch_range(std::string(4000, '.'), 1000, 1500));
  }
  client.address = kClient.address;
  const std::string file = std::string(600, '.') + kRangeFile;
  EXPECT_TRUE(client.fetch_range(file, 0, 610));
  EXPECT_TRUE(client.fetch_range(file, 610, 622));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsFileRangeTest, AFileAboveTheQuotaIsNotDropped) {
  Detector detector(make_rule("http", kRangeOptions),
                    {.settings = "max_buffer_bytes_per_host = \"32KiB\"\nlimit_action = \"drop\""});
  RangeClient client{detector};
  const std::string file(60'000, '.');
  for (std::size_t begin = 0; begin < file.size(); begin += 5000) {
    EXPECT_TRUE(client.fetch_range(file, begin, begin + 5000));
  }
}

TEST(IdsFileRangeTest, ARateRuleCountsEachDownloadOnce) {
  for (const std::size_t first_begin : {0, 22}) {
    Detector detector("drop http any any -> any any (" + kRangeOptions +
                      "detection_filter:track by_dst, count 3, seconds 60; sid:1;)");
    RangeClient client{detector};
    const std::string file = kRangeFile + std::string(22, '.');
    for (int index = 0; index < 4; ++index) {
      EXPECT_EQ(client.fetch_range(file, first_begin, first_begin + 22) &&
                    client.fetch_range(file, 22 - first_begin, 44 - first_begin),
                index < 3);
    }
  }
}

TEST(IdsFileRangeTest, APassRuleInAnEarlierRangeCancelsTheFilesDrop) {
  for (const std::size_t cut : {12, 21}) {
    Detector detector(kRangeDropRule +
                      "\npass http any any -> any any (file.data; content:\"OK\"; sid:2;)");
    RangeClient client{detector};
    EXPECT_TRUE(client.fetch_range("OK" + kRangeFile, 0, cut));
    EXPECT_TRUE(client.fetch_range("OK" + kRangeFile, cut, 24));
  }
}

TEST(IdsFileRangeTest, APassRuleAppliesBeyondTheBytesThatItLeavesUninspected) {
  Detector detector(kRangeDropRule +
                    "\npass http any any -> any any (file.data; content:\"OK\"; sid:2;)");
  RangeClient client{.detector = detector, .segment_size = 1};
  EXPECT_TRUE(client.fetch_range("OK" + kRangeFile, 0, 5));
  EXPECT_TRUE(client.fetch_range("OK" + kRangeFile, 5, 24));
  EXPECT_TRUE(client.fetch_range("NO" + kRangeFile, 0, 5));
  EXPECT_FALSE(client.fetch_range("NO" + kRangeFile, 5, 24));
}

TEST(IdsFileRangeTest, AnotherEtagDiscardsTheLaterBytes) {
  const std::string harmless = "....evil sister.......";
  Detector detector(kRangeDropRule);
  RangeClient client{.detector = detector, .headers = "ETag: \"1\"\r\n"};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  EXPECT_FALSE(client.fetch_range(kRangeFile, 0, 10));
  client.headers = "ETag: \"2\"\r\n";
  EXPECT_TRUE(client.fetch_range(harmless, 0, 10));
  client.url = "/other";
  EXPECT_TRUE(client.fetch_range(harmless, 10, 22));
  client.headers = "ETag: \"3\"\r\n";
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
  client.headers = "ETag: \"4\"\r\n";
  EXPECT_FALSE(client.fetch_range(kRangeFile, 10, 22));
}

TEST(IdsFileRangeTest, AResumedDownloadKeepsItsStatusAndFlowbits) {
  for (const char* condition : {R"(http.stat_code; content:"200";)", "flowbits:isset,exe;"}) {
    Detector detector(
        make_rule("http", R"(file.data; content:"MZ"; depth:2; flowbits:set,exe;)", 2) +
        fmt::format("drop http any any -> any any ({} {} sid:1;)", condition, kRangeOptions));
    RangeClient client{detector};
    const std::string file = "MZ" + kRangeFile.substr(2);
    Connection connection = client.send_request();
    connection.write(detector, kIn, kWholeFileHead + file.substr(0, 10));
    EXPECT_FALSE(detector.send(connection.make_next_segment(kIn, file.substr(10))).is_forwarded);
    for (int index = 0; index < 2; ++index) EXPECT_FALSE(client.fetch_range(file, 10, 22));
  }
}

TEST(IdsFileRangeTest, AResetResponseThatCompletesAFileAlerts) {
  Detector detector(make_rule("http", kRangeOptions));
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  Connection connection = client.send_request();
  connection.write(detector, kIn, kWholeFileHead + kRangeFile.substr(0, 10));
  detector.send(connection.make_next_segment(kOut, "", kTcpRst | kTcpAck));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsFileRangeTest, TheRangesOfManyPipelinedRequestsAreJoined) {
  Detector detector(make_rule("http", kRangeOptions));
  Connection connection = open_connection(detector);
  for (std::size_t index = 0; index < kRangeFile.size(); ++index) {
    connection.write(detector, kOut,
                     "GET /" + std::string(300, 'a') + " HTTP/1.1\r\nHost: a\r\n\r\n");
  }
  for (std::size_t index = 0; index < kRangeFile.size(); ++index) {
    connection.write(detector, kIn,
                     RangeClient{detector}.make_response(kRangeFile, index, index + 1));
  }
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsFileRangeTest, ARangeThatIsMalformedByItselfJoinsItsEncodedFile) {
  // RFC 1951 section 3.2.4. By itself, the second range is a stored block and then an invalid one.
  const std::string file =
      std::string("\x01\x1d\x00\xe2\xff\x00\x01\x00\xfe\xff.\x07", 12) + kRangeFile;
  Detector detector(kRangeDropRule);
  RangeClient client{
      .detector = detector, .segment_size = 1, .headers = "Content-Encoding: deflate\r\n"};
  EXPECT_TRUE(client.fetch_range(file, 0, 5));
  EXPECT_FALSE(client.fetch_range(file, 5, file.size()));
}

TEST(IdsFileRangeTest, ThePartsOfAMultipartResponseAreJoined) {
  const std::string response =
      "HTTP/1.1 206 Partial Content\r\nContent-Type: multipart/byteranges; boundary=B\r\n\r\n"
      "--B\r\nContent-Range: bytes 0-7/14\r\n\r\nevil sig\r\n"
      "--B\r\nContent-Range: bytes 8-13/14\r\n\r\nnature\r\n--B--\r\n";
  Detector detector(make_rule("http", kRangeOptions));
  RangeClient client{detector};
  for (std::size_t size = 1; size <= response.size(); ++size) {
    Connection connection = client.send_request();
    for (std::size_t offset = 0; offset < response.size(); offset += size) {
      connection.write(detector, kIn, response.substr(offset, size));
    }
    ASSERT_EQ(detector.take_alerts(), kOneAlert) << size;
  }
}

TEST(IdsFileRangeTest, AWholeResponseIsNotJoinedWithABlockedVersion) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  for (const std::string& tail : {kRangeFile.substr(10), std::string(12, '.')}) {
    Connection connection = client.send_request();
    const std::string head = kWholeFileHead + kRangeFile.substr(0, 10);
    EXPECT_TRUE(detector.send(connection.make_next_segment(kIn, head)).is_forwarded);
    EXPECT_EQ(detector.send(connection.make_next_segment(kIn, tail)).is_forwarded, tail[0] == '.');
  }
}

TEST(IdsFileRangeTest, AJoinedFileKeepsEachChangeOfAFlowVariable) {
  const std::string file = "MZ" + kRangeFile.substr(2);
  for (const auto& [change, condition] :
       {std::pair("flowint:exe,=,1;", "flowint:exe,==,1;"),
        std::pair("flowbits:toggle,exe;", "flowbits:isset,exe;"),
        std::pair("flowbits:unset,trusted;", "flowbits:isnotset,trusted;")}) {
    SCOPED_TRACE(change);
    Detector detector(
        make_rule("http", condition + kRangeOptions) +
        make_rule("http", fmt::format(R"(file.data; content:"MZ"; {} noalert;)", change), 2) +
        make_rule("http", R"(http.method; content:"GET"; flowbits:set,trusted; noalert;)", 3));
    RangeClient client{detector};
    EXPECT_TRUE(client.fetch_range(file, 0, 22));
    ASSERT_EQ(detector.take_alerts(), kOneAlert);
    for (const std::size_t cut : {2, 10}) {
      EXPECT_TRUE(client.fetch_range(file, 0, cut));
      EXPECT_TRUE(client.fetch_range(file, cut, 22));
      EXPECT_EQ(detector.take_alerts(), kOneAlert) << cut;
    }
  }
}

TEST(IdsFileRangeTest, AMatchChangesTheFlowintOfItsOwnConnectionOnce) {
  Detector detector(make_rule("http", "flowint:exe,==,1;" + kRangeOptions) +
                    make_rule("http", R"(file.data; content:"MZ"; flowint:exe,+,1; noalert;)", 2));
  RangeClient client{detector};
  Connection connection = client.send_request();
  connection.write(detector, kIn, client.make_response("MZ" + kRangeFile, 0, 10));
  connection.write(detector, kOut, "GET /file HTTP/1.1\r\nHost: a\r\n\r\n");
  connection.write(detector, kIn, client.make_response("MZ" + kRangeFile, 10, 24));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsFileRangeTest, ASignatureWithinOneRangeHasTheFlowbitOfAnEarlierRange) {
  Detector detector(make_rule("http", R"(file.data; content:"MZ"; flowbits:set,exe;)", 2) +
                    "drop http any any -> any any (flowbits:isset,exe;" + kRangeOptions +
                    " sid:1;)");
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range("MZ" + kRangeFile, 0, 2));
  for (int index = 0; index < 2; ++index) {
    EXPECT_FALSE(client.fetch_range("MZ" + kRangeFile, 2, 24));
  }
}

TEST(IdsFileRangeTest, AOneByteRangeSetsTheFlowbitForTheBytesThatItJoins) {
  Detector detector(make_rule("http", R"(file.data; content:"MZ"; flowbits:set,exe;)", 2) +
                    "drop http any any -> any any (flowbits:isset,exe;" + kRangeOptions +
                    " sid:1;)");
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range("MZ" + kRangeFile, 1, 24));
  EXPECT_FALSE(client.fetch_range("MZ" + kRangeFile, 0, 1));
}

TEST(IdsFileRangeTest, ARangeJoinsAWholeResponseThatIsStillOpen) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  client.send_request().write(detector, kIn, kWholeFileHead + kRangeFile.substr(0, 10));
  detector.fail_over();
  client.url = "/other";
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  EXPECT_EQ(detector.count_rows("ids", "partial_files"), 1);
  client.url = "/file";
  EXPECT_FALSE(client.fetch_range(kRangeFile, 10, 22));
}

TEST(IdsFileRangeTest, AnOpenWholeResponseIsDroppedWhereItReachesARange) {
  for (const std::size_t size : {0, 5}) {
    Detector detector(kRangeDropRule);
    RangeClient client{detector};
    Connection connection = client.send_request();
    connection.write(detector, kIn, kWholeFileHead + kRangeFile.substr(0, size));
    EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
    detector.fail_over();
    const std::string bytes = kRangeFile.substr(size, 10 - size);
    EXPECT_FALSE(detector.send(connection.make_next_segment(kIn, bytes)).is_forwarded) << size;
  }
}

TEST(IdsFileRangeTest, MirrorsWithDifferingEtagsHideNoSignature) {
  for (const bool shares_address : {false, true}) {
    Detector detector(kRangeDropRule);
    RangeClient client{detector};
    for (std::uint32_t index = 0; index < 5; ++index) {
      client.select_mirror(index % 3);
      if (shares_address) {
        client.server = kServer;
        client.headers += "Last-Modified: Mon, 01 Jan 2024 00:00:00 GMT\r\n";
      }
      if (index == 0) {
        EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
      } else {
        EXPECT_FALSE(client.fetch_range(kRangeFile, 0, 10)) << shares_address << index;
      }
    }
  }
}

TEST(IdsFileRangeTest, EachDownloadFromMirrorsAlertsOnce) {
  std::vector<std::uint32_t> order{0, 1, 2};
  do {
    Detector detector(make_rule("http", kRangeOptions));
    RangeClient client{detector};
    for (int round = 0; round < 4; ++round) {
      for (const std::size_t index : order) {
        client.select_mirror(index);
        EXPECT_TRUE(client.fetch_range(kRangeFile + "........", index * 10, index * 10 + 10));
      }
      EXPECT_EQ(detector.take_alerts(), kOneAlert) << testing::PrintToString(order) << round;
    }
    detector.advance_time(std::chrono::hours(3));
    EXPECT_EQ(detector.count_buffer_rows() + detector.count_rows("ids", "quotas"), 0);
  } while (std::ranges::next_permutation(order).found);
}

TEST(IdsFileRangeTest, AHarmlessVersionOnAMirrorIsNotJoinedWithDroppedBytes) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  client.select_mirror(0);
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
  EXPECT_FALSE(client.fetch_range(kRangeFile, 10, 22));
  client.select_mirror(1);
  client.segment_size = 1;
  EXPECT_TRUE(client.fetch_range("....evil sister.......", 10, 22));
}

TEST(IdsFileRangeTest, TheHeadOfANewVersionKeepsTheTailOfThatVersion) {
  Detector detector(kRangeDropRule);
  RangeClient client{.detector = detector, .headers = "ETag: \"1\"\r\n"};
  EXPECT_TRUE(client.fetch_range(std::string(22, '-'), 0, 10));
  client.headers = "ETag: \"2\"\r\n";
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  EXPECT_FALSE(client.fetch_range(kRangeFile, 0, 10));
}

TEST(IdsFileRangeTest, ManySmallPartsInSmallSegmentsStayWithinTheStepBudget) {
  const std::string file = std::string(1500, '.') + kRangeFile;
  std::string response =
      "HTTP/1.1 206 Partial Content\r\nContent-Type: multipart/byteranges; boundary=B\r\n\r\n";
  for (std::size_t offset = 0; offset < file.size(); ++offset) {
    response += fmt::format("--B\r\nContent-Range: bytes {0}-{0}/{1}\r\n\r\n{2}\r\n", offset,
                            file.size(), file[offset]);
  }
  Detector detector(make_rule("http", kRangeOptions));
  RangeClient client{detector};
  for (int index = 0; index < 4; ++index) {
    client.send_request().write(detector, kIn, response, /*segment_size=*/100);
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << index;
  }
}

TEST(IdsFileRangeTest, ARangeAlertsIfEarlierBytesSetItsFlowbitLater) {
  Detector detector(make_rule("http", "flowbits:isset,exe;" + kRangeOptions) +
                    make_rule("http", R"(file.data; content:"MZ"; flowbits:set,exe; noalert;)", 2));
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range("MZ" + kRangeFile, 2, 24));
  EXPECT_TRUE(client.fetch_range("MZ" + kRangeFile, 0, 2));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsFileRangeTest, TheCloseOfAnInterruptedDownloadRepeatsNoAlert) {
  for (const std::size_t second_size : {10, 19}) {
    Detector detector(make_rule("http", kRangeOptions));
    RangeClient client{detector};
    for (const std::size_t size : {std::size_t{21}, second_size}) {
      Connection connection = client.send_request();
      connection.write(detector, kIn, kWholeFileHead + kRangeFile.substr(0, size));
      detector.send(connection.make_next_segment(kIn, "", kTcpFin | kTcpAck));
    }
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, second_size == 10 ? 1 : 2}}));
  }
}

TEST(IdsFileRangeTest, ARateRuleCountsDownloadsWithDifferingBoundariesOnce) {
  for (const std::size_t segment_size : {1, 7, 1000}) {
    Detector detector("drop http any any -> any any (" + kRangeOptions +
                      "detection_filter:track by_dst, count 20, seconds 60; sid:1;)");
    RangeClient client{.detector = detector, .segment_size = segment_size};
    for (std::size_t cut = 21; cut > 0; --cut) {
      EXPECT_EQ(client.fetch_range(kRangeFile, 0, cut) && client.fetch_range(kRangeFile, cut, 22),
                cut > 1)
          << "segment_size " << segment_size << ", cut " << cut;
    }
  }
}

TEST(IdsFileRangeTest, AnInactiveDropRuleHidesNoAlertOfALaterDownload) {
  for (const std::size_t first_begin : {0, 11}) {
    Detector detector(
        make_rule("http", kRangeOptions) +
        R"(drop http any any -> any any (flowbits:isset,exe; file.data; content:"ure"; sid:3;))"
        "\n" +
        make_rule("http", R"(file.data; content:"MZ"; flowbits:set,exe;)", 2));
    RangeClient client{.detector = detector, .segment_size = 2};
    for (int index = 0; index < 3; ++index) {
      EXPECT_TRUE(client.fetch_range(kRangeFile, first_begin, first_begin + 11));
      EXPECT_TRUE(client.fetch_range(kRangeFile, 11 - first_begin, 22 - first_begin));
      EXPECT_EQ(detector.take_alerts(), kOneAlert) << index;
    }
  }
}

TEST(IdsFileRangeTest, NoSequenceOfRangesFromMirrorsCompletesABlockedFile) {
  Detector detector(make_rule("http", R"(file.data; content:"MZ"; flowbits:set,exe; noalert;)", 2) +
                    "drop http any any -> any any (flowbits:isset,exe;" + kRangeOptions +
                    " sid:1;)");
  const std::string file = "MZ" + kRangeFile;
  std::mt19937 random(1);
  for (std::uint32_t round = 0; round < 150; ++round) {
    RangeClient client{.detector = detector, .address = IpAddress::from_ipv4(0x64400100 + round)};
    std::string received(file.size(), '?');
    std::string history;
    for (int index = 0; index < 40; ++index) {
      const std::size_t begin = random() % 2 == 0 ? received.find('?') : random() % file.size();
      const std::size_t size = std::min(1 + random() % (2 + round % 20), file.size() - begin);
      if (round % 2 == 0) client.select_mirror(random() % 3);
      const bool is_forwarded = client.fetch_range(file, begin, begin + size);
      history += fmt::format(" {}-{}{}", begin, begin + size, is_forwarded ? "" : " (dropped)");
      if (is_forwarded) received.replace(begin, size, file, begin, size);
      ASSERT_NE(received, file) << history;
    }
  }
}

TEST(IdsFileRangeTest, AStalledResponseDoesNotReplaceANewerVersion) {
  for (const std::string_view head_kind : {"range", "open", "interrupted"}) {
    Detector detector(kRangeDropRule);
    RangeClient client{detector};
    client.start_response(std::string(22, '-'), 3);
    client.port = 1500;  // The order of the flows' keys differs from that of their IDs.
    if (head_kind == "range") client.fetch_range(kRangeFile, 0, 8);
    if (head_kind == "open") client.start_response(kRangeFile, 8);
    if (head_kind == "interrupted") client.interrupt_response(kRangeFile, 8);
    EXPECT_TRUE(client.fetch_range(kRangeFile, 14, 22));
    EXPECT_FALSE(client.fetch_range(kRangeFile, 8, 14)) << head_kind;
  }
}

TEST(IdsFileRangeTest, AnOpenResponseReplacesTheLongerPrefixOfAnOlderVersion) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(std::string(22, '-'), 0, 15));
  client.start_response(kRangeFile, 10);
  EXPECT_FALSE(client.fetch_range(kRangeFile, 10, 22));
}

// The old version has the first `shared_size` bytes of the new one.
TEST(IdsFileRangeTest, AStalledResponseThatContinuesErasesNoNewerVersion) {
  for (const bool has_etags : {false, true}) {
    for (const std::size_t shared_size : {0, 3, 8}) {
      for (const std::size_t end : {6, 12, 22}) {
        SCOPED_TRACE(fmt::format("{} {} {}", has_etags, shared_size, end));
        std::string old_file = kRangeFile.substr(0, shared_size);
        old_file.resize(kRangeFile.size(), '-');
        Detector detector(kRangeDropRule);
        RangeClient client{.detector = detector, .headers = has_etags ? "ETag: \"1\"\r\n" : ""};
        Connection stalled = client.start_response(old_file, 3);
        if (has_etags) client.headers = "ETag: \"2\"\r\n";
        EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 4) && client.fetch_range(kRangeFile, 4, 8));
        detector.fail_over();
        EXPECT_TRUE(detector.send(stalled.make_next_segment(kIn, old_file.substr(3, end - 3)))
                        .is_forwarded);
        EXPECT_FALSE(client.fetch_range(kRangeFile, 8, 22));
      }
    }
  }
}

TEST(IdsFileRangeTest, AStalledRangeThatFillsAGapErasesNoNewerVersion) {
  for (const std::size_t shared_size : {0, 3, 8}) {
    for (const std::size_t segment_size : {1, 100}) {
      std::string old_file = kRangeFile.substr(0, shared_size);
      old_file.resize(kRangeFile.size(), '-');
      // Only its ETag shows that a response without a differing byte is of the old version.
      const bool has_etags = shared_size == 8;
      Detector detector(kRangeDropRule);
      RangeClient client{.detector = detector, .headers = has_etags ? "ETag: \"1\"\r\n" : ""};
      Connection stalled = client.send_request();
      const std::string response = client.make_response(old_file, 0, 13);
      stalled.write(detector, kIn, response.substr(0, response.size() - 10));
      if (has_etags) client.headers = "ETag: \"2\"\r\n";
      EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 8) && client.fetch_range(kRangeFile, 14, 22));
      stalled.write(detector, kIn, response.substr(response.size() - 10), segment_size);
      EXPECT_FALSE(client.fetch_range(kRangeFile, 8, 14)) << shared_size << " " << segment_size;
    }
  }
}

// The harmless old version has the bytes of the gap, but its client has not requested the new tail.
TEST(IdsFileRangeTest, AStalledResponseWithAnOlderEtagIsNotDroppedForANewerVersion) {
  const std::string harmless = "....evil sister.......";
  Detector detector(kRangeDropRule);
  RangeClient client{.detector = detector, .headers = "ETag: \"1\"\r\n"};
  Connection stalled = client.start_response(harmless, 3);
  client.headers = "ETag: \"2\"\r\n";
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  for (const std::string& bytes : {harmless.substr(3, 7), harmless.substr(10)}) {
    EXPECT_TRUE(detector.send(stalled.make_next_segment(kIn, bytes)).is_forwarded);
  }
  EXPECT_FALSE(client.fetch_range(kRangeFile, 0, 10));
}

// The two responses differ only at offset 20.
TEST(IdsFileRangeTest, AStalledRangeFillsTheGapBeforeTheBytesOfALaterResponse) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  Connection stalled = client.send_request();
  const std::string response = client.make_response(kRangeFile, 10, 22);
  stalled.write(detector, kIn, response.substr(0, response.size() - 12));
  EXPECT_TRUE(client.fetch_range(kRangeFile.substr(0, 20) + "-.", 19, 22));
  stalled.write(detector, kIn, kRangeFile.substr(10));
  EXPECT_FALSE(client.fetch_range(kRangeFile, 0, 10));
}

TEST(IdsFileRangeTest, APassMatchAtTheEndOfATruncatedResponsePassesNoRange) {
  for (const Direction first_direction : {kOut, kIn}) {
    Detector detector(kRangeDropRule +
                      "\npass http any any -> any any (flow:to_client; filesize:<12; sid:2;)");
    RangeClient client{detector};
    Connection connection = client.start_response(kRangeFile, 8);
    for (const Direction direction : {first_direction, first_direction == kOut ? kIn : kOut}) {
      detector.send(connection.make_next_segment(direction, "", kTcpFin | kTcpAck));
    }
    EXPECT_FALSE(client.fetch_range(kRangeFile, 8, 22)) << (first_direction == kOut);
  }
}

TEST(IdsFileRangeTest, TheFileTypeOfATruncatedResponseAlertsOnceAndSetsItsFlowbit) {
  const std::string file = "%PDF-1.4\n" + std::string(1500, '.') + kRangeFile;
  for (const Direction first_direction : {kOut, kIn}) {
    Detector detector(
        make_rule("http", R"(flow:to_client; filemagic:"PDF"; flowbits:set,pdf;)", 2) +
        make_rule("http", "flowbits:isset,pdf;" + kRangeOptions));
    RangeClient client{detector};
    Connection connection = client.start_response(file, 500);
    for (const Direction direction : {first_direction, first_direction == kOut ? kIn : kOut}) {
      detector.send(connection.make_next_segment(direction, "", kTcpFin | kTcpAck));
    }
    EXPECT_TRUE(client.fetch_range(file, 500, 1200) && client.fetch_range(file, 1200, file.size()));
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}})) << (first_direction == kOut);
  }
}

TEST(IdsFileRangeTest, AscendingRangesAmongManyFlowsStayWithinTheStepBudget) {
  Detector detector(kRangeDropRule);
  for (std::uint16_t port = 10000; port < 14000; ++port) {
    detector.send(Connection{{kClient.address, port}}.make_segment(kOut, -1, "", kTcpSyn));
  }
  RangeClient client{detector};
  Connection connection = open_connection(detector);
  for (int index = 0; index < 1000; ++index) {
    for (const std::size_t begin : {0, 11}) {
      connection.write(detector, kOut, fmt::format("GET /{} HTTP/1.1\r\nHost: a\r\n\r\n", index));
      connection.write(detector, kIn,
                       client.make_response(std::string(22, '.'), begin, begin + 11));
    }
  }
  EXPECT_EQ(detector.sum_counter("step_limit_hits"), 0);
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
  EXPECT_FALSE(client.fetch_range(kRangeFile, 10, 22));
}

TEST(IdsFileRangeKnownIssueTest, AnOpenResponseBeforeTheStoredFileJoinsAmongManyFlows) {
  const auto is_forwarded = [](std::uint16_t flow_count) {
    Detector detector(kRangeDropRule);
    for (std::uint16_t port = 10000; port < 10000 + flow_count; ++port) {
      open_connection(detector, {kClient.address, port});
    }
    RangeClient client{detector};
    Connection stalled = client.start_response(std::string(22, '-'), 15);
    client.start_response(kRangeFile, 10);
    detector.send(stalled.make_next_segment(kOut, "", kTcpRst | kTcpAck));
    return client.fetch_range(kRangeFile, 10, 22);
  };
  ASSERT_FALSE(is_forwarded(10));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_forwarded(300)), "is_forwarded(300)");
}

TEST(IdsFileRangeKnownIssueTest, ARangeOfANewerVersionHidesNoSignatureOfAStalledOne) {
  Detector detector(kRangeDropRule);
  RangeClient client{.detector = detector, .headers = "ETag: \"1\"\r\n"};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
  Connection stalled = client.send_request();
  const std::string response = client.make_response(kRangeFile, 10, 22);
  stalled.write(detector, kIn, response.substr(0, response.size() - 12));
  client.headers = "ETag: \"2\"\r\n";
  EXPECT_TRUE(client.fetch_range(std::string(22, '-'), 10, 18));
  const HarnessInput tail = stalled.make_next_segment(kIn, kRangeFile.substr(10));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(detector.send(tail).is_forwarded), "is_forwarded");
}

TEST(IdsFileRangeKnownIssueTest, AStalledRangeIsJoinedWithItsOwnReplacedVersion) {
  Detector detector(kRangeDropRule);
  RangeClient client{.detector = detector, .headers = "ETag: \"1\"\r\n"};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
  Connection stalled = client.send_request();
  const std::string response = client.make_response(kRangeFile, 10, 22);
  stalled.write(detector, kIn, response.substr(0, response.size() - 10));
  client.headers = "ETag: \"2\"\r\n";
  EXPECT_TRUE(client.fetch_range(std::string(22, '-'), 0, 10));
  const HarnessInput tail = stalled.make_next_segment(kIn, kRangeFile.substr(12));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(detector.send(tail).is_forwarded), "is_forwarded");
}

TEST(IdsFileRangeTest, ANewerVersionOnAnOlderConnectionReplacesAStalledResponse) {
  for (const bool is_reset : {false, true}) {
    Detector detector(kRangeDropRule);
    RangeClient client{detector};
    Connection keep_alive = client.send_request();
    client.start_response(std::string(22, '-'), 6);
    keep_alive.write(detector, kIn, kWholeFileHead + kRangeFile.substr(0, 8));
    if (is_reset) detector.send(keep_alive.make_next_segment(kOut, "", kTcpRst | kTcpAck));
    EXPECT_TRUE(client.fetch_range(kRangeFile, 14, 22));
    EXPECT_FALSE(client.fetch_range(kRangeFile, 8, 14)) << is_reset;
  }
}

TEST(IdsFileRangeTest, AnOpenResponseReplacesAnOlderVersionAmongManyFlows) {
  Detector detector(kRangeDropRule);
  for (std::uint16_t port = 10000; port < 10300; ++port) {
    open_connection(detector, {kClient.address, port});
  }
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(std::string(22, '-'), 0, 10));
  EXPECT_TRUE(client.fetch_range(std::string(22, '-'), 10, 15));
  client.start_response(kRangeFile, 10);
  EXPECT_FALSE(client.fetch_range(kRangeFile, 10, 22));
}

const std::string kRangePassRules =
    kRangeDropRule + "\npass http any any -> any any (file.data; content:\"OK\"; sid:2;)";

TEST(IdsFileRangeTest, APassMatchAppliesOnlyToTheRangesOfItsVersion) {
  const std::string file = "OK" + kRangeFile;
  for (const bool is_interrupted : {false, true}) {
    Detector detector(kRangePassRules);
    RangeClient client{.detector = detector, .headers = "ETag: \"1\"\r\n"};
    if (is_interrupted) {
      client.interrupt_response(file, 3);
    } else {
      client.fetch_range(file, 0, 3);
    }
    EXPECT_TRUE(client.fetch_range(file, 5, 24)) << is_interrupted;
    client.headers = "ETag: \"2\"\r\n";
    EXPECT_FALSE(client.fetch_range("NO" + kRangeFile, 5, 24)) << is_interrupted;
  }
}

TEST(IdsFileRangeTest, TheResumedRetryOfABlockedDownloadIsDropped) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  EXPECT_FALSE(client.fetch_range(kRangeFile, 0, 10));
  client.interrupt_response(kRangeFile, 13);
  EXPECT_FALSE(client.fetch_range(kRangeFile, 13, 22));
}

// A response that is restored from 2b51db1 has the same state: its file type was never matched.
TEST(IdsFileRangeTest, AResumedDownloadIsDroppedIfItsRuleWasAddedAfterTheMatchingBytes) {
  const std::string file = "%PDF-1.4\n" + kRangeFile + std::string(2000, '.');
  for (const std::string& options : {std::string(R"(filemagic:"PDF document";)"), kRangeOptions}) {
    Detector detector(make_rule("http", R"(file.data; content:"absent";)", 2));
    RangeClient client{detector};
    Connection connection = client.start_response(file, 1200);
    detector.reload_rules("drop http any any -> any any (" + options + " sid:1;)");
    detector.send(connection.make_next_segment(kOut, "", kTcpRst | kTcpAck));
    for (int index = 0; index < 2; ++index) {
      EXPECT_FALSE(client.fetch_range(file, 1200, file.size())) << options;
    }
  }
}

TEST(IdsFileRangeTest, ARangeOfAHarmlessVersionIsNotDroppedForTheBlockedBytesBeforeIt) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  EXPECT_FALSE(client.fetch_range(kRangeFile, 0, 21));
  EXPECT_TRUE(client.fetch_range(std::string(22, '-'), 19, 22));
}

TEST(IdsFileRangeKnownIssueTest, AResumedResponseWithoutAnEtagKeepsItsPassMatch) {
  Detector detector(kRangePassRules);
  RangeClient client{detector};
  client.interrupt_response("OK" + kRangeFile, 5);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(client.fetch_range("OK" + kRangeFile, 5, 24)), "kRangeFile");
}

TEST(IdsFileRangeKnownIssueTest, ADownloadAfterAReorderedOneCountsOnce) {
  Detector detector("drop http any any -> any any (" + kRangeOptions +
                    "detection_filter:track by_dst, count 2, seconds 60; sid:1;)");
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 2));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(client.fetch_range(kRangeFile, 2, 22)), "kRangeFile");
}

TEST(IdsFileRangeTest, AResumedShortResponseMatchesItsFileTypeOnce) {
  Detector detector(make_rule("http", R"(flow:to_client; filemagic:"PDF document";)"));
  RangeClient client{detector};
  const std::string file = "%PDF-1.4\n" + std::string(1500, '.');
  Connection connection = client.start_response(file, 500);
  for (const Direction direction : {kOut, kIn}) {
    detector.send(connection.make_next_segment(direction, "", kTcpFin | kTcpAck));
  }
  EXPECT_TRUE(client.fetch_range(file, 500, file.size()));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsFileRangeKnownIssueTest, AShortResponseThatItsClientResetsMatchesItsFileTypeOnce) {
  Detector detector(make_rule("http", R"(flow:to_client; filemagic:"PDF document";)"));
  RangeClient client{detector};
  const std::string file = "%PDF-1.4\n" + std::string(1500, '.');
  client.interrupt_response(file, 500);
  EXPECT_TRUE(client.fetch_range(file, 500, file.size()));
  detector.advance_time(std::chrono::minutes(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(detector.take_alerts(), kOneAlert), "{ (1, 2) }");
}

// The joined file has no type at the match, since it is still below 1 KiB.
TEST(IdsFileRangeKnownIssueTest, TheFileTypeOfATruncatedResponseAppliesToAMatchInTheFirstKibibyte) {
  const std::string file =
      "%PDF-1.4\n" + std::string(741, '.') + kRangeFile + std::string(750, '.');
  const auto forwards_resumed_download = [&](const std::string& rules) {
    Detector detector(rules);
    RangeClient client{.detector = detector, .segment_size = 300, .headers = "ETag: \"a\"\r\n"};
    Connection connection = client.start_response(file, 5);
    detector.send(connection.make_next_segment(kIn, file.substr(5, 695), kTcpFin | kTcpAck));
    detector.send(connection.make_next_segment(kOut, "", kTcpFin | kTcpAck));
    return client.fetch_range(file, 700, file.size());
  };
  const bool is_forwarded_with_flowbit = forwards_resumed_download(
      make_rule("http", R"(flow:to_client; filemagic:"PDF"; flowbits:set,pdf;)", 2) +
      "drop http any any -> any any (flowbits:isset,pdf;" + kRangeOptions + " sid:1;)");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_forwarded_with_flowbit), "Actual: true");
  const bool is_forwarded_with_pass = forwards_resumed_download(
      kRangeDropRule +
      "\npass http any any -> any any (flow:to_client; filemagic:\"PDF\"; sid:2;)");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_forwarded_with_pass), "Actual: false");
}

TEST(IdsFileRangeKnownIssueTest, WithoutEtagsAnOldTailIsNotJoinedWithANewVersion) {
  const std::string harmless = "....evil sister.......";
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(client.fetch_range(harmless, 0, 10)), "harmless");
  client.url = "/other";
  EXPECT_TRUE(client.fetch_range(harmless, 10, 22));
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(client.fetch_range(kRangeFile, 10, 22)), "kRangeFile");
}

// A replaced file has the same packets.
TEST(IdsFileRangeKnownIssueTest, DifferingEtagsOfOneAddressHideNoSignature) {
  Detector detector(kRangeDropRule);
  RangeClient client{.detector = detector, .headers = "ETag: \"1\"\r\n"};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  client.headers = "ETag: \"2\"\r\n";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(client.fetch_range(kRangeFile, 0, 10)), "kRangeFile");
}

TEST(IdsFileRangeKnownIssueTest, AnOpenWholeResponseJoinsAnEarlierRange) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  const HarnessInput head =
      client.send_request().make_next_segment(kIn, kWholeFileHead + kRangeFile.substr(0, 10));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(detector.send(head).is_forwarded), "is_forwarded");
}

TEST(IdsFileRangeKnownIssueTest, AFileAboveTheQuotaIsJoined) {
  const auto count_alerts = [](std::string_view quota) {
    Detector detector(make_rule("http", kRangeOptions),
                      {.settings = fmt::format("max_buffer_bytes_per_host = '{}'", quota)});
    RangeClient client{detector};
    std::string file(60'000, '.');
    file.replace(54'990, kRangeFile.size(), kRangeFile);  // It spans the last two ranges.
    for (std::size_t begin = 0; begin < file.size(); begin += 5000) {
      EXPECT_TRUE(client.fetch_range(file, begin, begin + 5000));
    }
    return detector.take_alerts()[1];
  };
  ASSERT_EQ(count_alerts("1MiB"), 1);
  const int alert_count = count_alerts("32KiB");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(alert_count, 1), "alert_count");
}

}  // namespace
}  // namespace chainkeeper::ids_testing
