// Files that several HTTP responses deliver.
#include <algorithm>
#include <map>
#include <random>

#include <gmock/gmock.h>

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

  void select_address(std::uint32_t index) {
    server.address = IpAddress::from_ipv4(kServer.address.to_ipv4() + index);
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

TEST(IdsFileRangeTest, AnInterruptedResponseWithAllInspectedBytesJoinsItsResumption) {
  for (std::size_t cut = 1; cut < 18; ++cut) {
    Detector detector(kRangeDropRule);
    RangeClient client{detector};
    const std::string response = client.make_response(kRangeFile, 0, kRangeFile.size());
    client.send_request().write(detector, kIn,
                                response.substr(0, response.size() - kRangeFile.size() + cut));
    EXPECT_FALSE(client.fetch_range(kRangeFile, cut, kRangeFile.size())) << cut;
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << cut;
  }
}

TEST(IdsFileRangeTest, AMarkDropsRangesBeyondTheBodyDepth) {
  Detector detector(kRangeDropRule, {.settings = "body_depth = 1024"});
  RangeClient client{detector};
  const std::string file = std::string(2000, '.') + kRangeFile;
  EXPECT_TRUE(client.fetch_range(file, 2010, file.size()));
  EXPECT_FALSE(client.fetch_range(file, 2000, file.size()));
  EXPECT_FALSE(client.fetch_range(file, 2010, file.size()));
}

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
  for (const char* table : {"partial_files", "pages", "extents", "blobs", "pool_quotas",
                            "subscriber_quotas", "remote_quotas"}) {
    EXPECT_EQ(detector.count_rows("ids", table), 0) << table;
  }
}

TEST(IdsFileRangeTest, AbandonedFilesHideNoLaterOneAndDropNothing) {
  Detector detector(kRangeDropRule, {.settings = "body_depth = \"8KiB\"\nmax_buffer_bytes_per_host "
                                                 "= \"32KiB\"\nlimit_action = \"drop\""});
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
  Detector detector(
      make_rule("http", kRangeOptions),
      {.settings = "body_depth = '4KiB'\nmax_buffer_bytes = '1MiB'", .partition_count = 1});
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
                    {.settings = "body_depth = \"4KiB\"\nmax_buffer_bytes = \"256KiB\"\n"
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

TEST(IdsFileRangeTest, NoSequenceOfRangesCompletesABlockedFile) {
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
      if (round % 2 == 0) client.select_address(random() % 3);
      const bool is_forwarded = client.fetch_range(file, begin, begin + size);
      history += fmt::format(" {}-{}{}", begin, begin + size, is_forwarded ? "" : " (dropped)");
      if (is_forwarded) received.replace(begin, size, file, begin, size);
      ASSERT_NE(received, file) << history;
    }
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

TEST(IdsFileRangeTest, TheResumedRetryOfABlockedDownloadIsDropped) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  EXPECT_FALSE(client.fetch_range(kRangeFile, 0, 10));
  client.interrupt_response(kRangeFile, 13);
  EXPECT_FALSE(client.fetch_range(kRangeFile, 13, 22));
}

TEST(IdsFileRangeTest, ARangeOfANewerVersionHidesNoSignatureOfAStalledOne) {
  Detector detector(kRangeDropRule);
  RangeClient client{.detector = detector, .headers = "ETag: \"1\"\r\n"};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
  Connection stalled = client.send_request();
  const std::string response = client.make_response(kRangeFile, 10, 22);
  stalled.write(detector, kIn, response.substr(0, response.size() - 12));
  client.headers = "ETag: \"2\"\r\n";
  EXPECT_TRUE(client.fetch_range(std::string(22, '-'), 10, 18));
  const HarnessInput tail = stalled.make_next_segment(kIn, kRangeFile.substr(10));
  EXPECT_FALSE(detector.send(tail).is_forwarded);
}

TEST(IdsFileRangeTest, AStalledRangeIsJoinedWithItsOwnReplacedVersion) {
  Detector detector(kRangeDropRule);
  RangeClient client{.detector = detector, .headers = "ETag: \"1\"\r\n"};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
  Connection stalled = client.send_request();
  const std::string response = client.make_response(kRangeFile, 10, 22);
  stalled.write(detector, kIn, response.substr(0, response.size() - 10));
  client.headers = "ETag: \"2\"\r\n";
  EXPECT_TRUE(client.fetch_range(std::string(22, '-'), 0, 10));
  const HarnessInput tail = stalled.make_next_segment(kIn, kRangeFile.substr(12));
  EXPECT_FALSE(detector.send(tail).is_forwarded);
}

TEST(IdsFileRangeTest, ADownloadAfterAReorderedOneCountsOnce) {
  Detector detector("drop http any any -> any any (" + kRangeOptions +
                    "detection_filter:track by_dst, count 2, seconds 60; sid:1;)");
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 2));
  EXPECT_TRUE(client.fetch_range(kRangeFile, 2, 22));
}

// The oracle keeps each file as a string, in which '?' is a missing byte.
struct ModelFile {
  std::string bytes;
  bool has_alerted = false;
  bool is_marked = false;
};

TEST(IdsFileRangeTest, InterleavedFilesAndVersionsAgreeWithADictionary) {
  for (const bool drops : {false, true}) {
    Detector detector(drops ? kRangeDropRule : make_rule("http", kRangeOptions));
    std::mt19937 random(drops ? 1 : 2);
    int joined_match_count = 0;
    for (std::uint32_t round = 0; round < 150; ++round) {
      RangeClient client{.detector = detector, .address = IpAddress::from_ipv4(0x64400100 + round)};
      std::map<std::tuple<std::string, std::string, std::size_t>, ModelFile> files;
      const auto has_signature = [](const std::string& bytes) {
        return bytes.find("evil signature") != std::string::npos;
      };
      for (int index = 0; index < 60; ++index) {
        client.url = random() % 4 == 0 ? "/a" : "/b";
        client.headers = random() % 4 == 0 ? "ETag: \"1\"\r\n" : "";
        client.select_address(random() % 2);
        std::string file = random() % (2 + round % 8) == 0 ? "....evil sister......." : kRangeFile;
        if (random() % 8 == 0) file += "..";
        const std::size_t begin = random() % 3 == 0 ? 0 : random() % file.size();
        const std::size_t end = std::min<std::size_t>(begin + 1 + random() % 20, file.size());
        const std::string part = file.substr(begin, end - begin);

        ModelFile& model = files[{client.url, client.headers, file.size()}];
        bool has_match = model.is_marked || has_signature(part);
        if (!model.is_marked && !(drops && has_match)) {
          model.bytes.resize(file.size(), '?');
          for (std::size_t offset = begin; offset < end; ++offset) {
            if (model.bytes[offset] == '?' || model.bytes[offset] == file[offset]) continue;
            model = {std::string(file.size(), '?')};
          }
          model.bytes.replace(begin, part.size(), part);
          model.has_alerted |= has_match;
          if (model.bytes.find('?') == std::string::npos) {
            const bool has_joined_match = !model.has_alerted && has_signature(model.bytes);
            joined_match_count += has_joined_match ? 1 : 0;
            has_match |= has_joined_match;
            model = {};
          }
        }
        model.is_marked = drops && has_match;

        SCOPED_TRACE(fmt::format("drops {}, round {}, range {}", drops, round, index));
        ASSERT_EQ(client.fetch_range(file, begin, end), !model.is_marked);
        ASSERT_EQ(detector.take_alerts(), has_match ? kOneAlert : AlertCounts{});
      }
      if (round < 5) detector.fail_over();
    }
    EXPECT_GT(joined_match_count, 50);
    detector.advance_time(std::chrono::hours(3));
    EXPECT_EQ(detector.count_buffer_rows() + detector.count_quota_rows(), 0);
  }
}

TEST(IdsFileRangeTest, ABlockedDownloadCannotBeResumedUntilItsRuleIsRemoved) {
  for (const char* head : {"Content-Length: 22\r\n\r\n", "\r\n"}) {
    Detector detector(kRangeDropRule);
    RangeClient client{detector};
    Connection connection = client.send_request();
    connection.write(detector, kIn, "HTTP/1.1 200 OK\r\n" + (head + kRangeFile.substr(0, 10)));
    EXPECT_FALSE(
        detector.send(connection.make_next_segment(kIn, kRangeFile.substr(10))).is_forwarded);
    for (int index = 0; index < 3; ++index) {
      detector.advance_time(std::chrono::minutes(15));
      EXPECT_FALSE(client.fetch_range(kRangeFile, 10, 22)) << head;
    }
    detector.reload_rules(make_rule("http", kRangeOptions));
    EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22)) << head;
  }
}

TEST(IdsFileRangeTest, ALongFileIsInspectedAtBodyDepthWithItsWholeSize) {
  Detector detector(make_rule("http", "filesize:3000;" + kRangeOptions),
                    {.settings = "body_depth = '1KiB'"});
  RangeClient client{detector};
  std::string file = kRangeFile;
  file.resize(3000, '.');
  EXPECT_TRUE(client.fetch_range(file, 10, 2000) && client.fetch_range(file, 0, 10));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsFileRangeTest, RefusesAQuotaThatCannotHoldOneFileAndJoinsAtTheSmallestOther) {
  for (const char* key : {"max_buffer_bytes_per_host", "max_buffer_bytes"}) {
    std::optional<Detector> detector;
    int refusal_count = 0;
    for (int byte_count = 32'000; !detector; byte_count += byte_count / 50) {
      try {
        detector.emplace(make_rule("http", kRangeOptions),
                         ChainOptions{.settings = fmt::format("{} = '{}B'", key, byte_count)});
      } catch (const InputError& error) {
        ASSERT_THAT(error.what(), testing::HasSubstr("lower body_depth"));
        ++refusal_count;
      }
    }
    EXPECT_GT(refusal_count, 0);
    RangeClient client{*detector};
    std::string file(102'400, '.');
    file.replace(102'400 - 5120 - 10, kRangeFile.size(), kRangeFile);
    for (std::size_t begin = 0; begin < file.size(); begin += 5120) {
      EXPECT_TRUE(client.fetch_range(file, begin, begin + 5120));
    }
    EXPECT_EQ(detector->take_alerts(), kOneAlert) << key;
  }
}

TEST(IdsFileRangeTest, AResumptionJoinsAWholeResponseHoweverThatHasStopped) {
  for (const std::string_view ending : {"silence", "client reset", "server FIN", "expiry"}) {
    for (std::size_t cut = 1; cut < 18; ++cut) {
      Detector detector(make_rule("http", R"(file.data; content:"."; depth:1;)", 2) +
                        kRangeDropRule);
      RangeClient client{detector};
      Connection connection = client.start_response(kRangeFile, cut);
      EXPECT_EQ(detector.take_alerts().size(), 1U);
      EXPECT_EQ(detector.count_rows("ids", "partial_files"), 0);
      if (ending == "server FIN") {
        detector.send(connection.make_next_segment(kIn, "", kTcpFin | kTcpAck));
      } else if (ending != "silence") {
        detector.send(connection.make_next_segment(kOut, "", kTcpRst | kTcpAck));
      }
      if (ending == "expiry") detector.advance_time(std::chrono::minutes(5));
      detector.fail_over();
      EXPECT_FALSE(client.fetch_range(kRangeFile, cut, 22)) << ending << " at " << cut;
      // The range's own body can start with a dot too.
      EXPECT_EQ(detector.take_alerts().size(), kRangeFile[cut] == '.' ? 2U : 1U) << ending;
    }
  }
}

TEST(IdsFileRangeTest, AWholeResponseThatCompletesASignatureIsDropped) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  for (const std::size_t first_size : {2, 0}) {
    Connection connection = client.start_response(kRangeFile, first_size);
    detector.fail_over();
    const std::string rest = kRangeFile.substr(first_size, 10 - first_size);
    EXPECT_EQ(detector.send(connection.make_next_segment(kIn, rest)).drop_reason, "drop_rule");
  }
}

TEST(IdsFileRangeTest, AResponseThatCompletesAFileAndContinuesAlertsOnce) {
  for (const bool is_partial : {false, true}) {
    Detector detector(make_rule("http", kRangeOptions));
    RangeClient client{detector};
    EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
    client.send_request().write(
        detector, kIn,
        is_partial ? client.make_response(kRangeFile, 0, 22) : kWholeFileHead + kRangeFile,
        /*segment_size=*/1);
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << is_partial;
    EXPECT_EQ(detector.count_rows("ids", "partial_files"), 0);
  }
}

TEST(IdsFileRangeTest, RangesWithoutATotalLengthAlertOnceInAnyOrder) {
  std::array<std::size_t, 4> begins{0, 6, 12, 18};
  do {
    Detector detector(make_rule("http", kRangeOptions));
    RangeClient client{detector};
    for (const std::size_t begin : begins) {
      const std::string part = kRangeFile.substr(begin, 6);
      const std::string head = fmt::format("HTTP/1.1 206 OK\r\nContent-Range: bytes {}-{}/*\r\n",
                                           begin, begin + part.size() - 1);
      client.send_request().write(detector, kIn, make_http_message(head, part), 4);
    }
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << testing::PrintToString(begins);
  } while (std::ranges::next_permutation(begins).found);
}

TEST(IdsFileRangeTest, ACompleteChunkedResponseLeavesNoFile) {
  Detector detector(kRangeDropRule);
  Connection connection = RangeClient{detector}.send_request();
  connection.write(detector, kIn, make_http_message("HTTP/1.1 200 OK\r\n", "harmless", 4), 3);
  detector.send(connection.make_next_segment(kIn, "", kTcpFin | kTcpAck));
  EXPECT_EQ(detector.count_rows("ids", "partial_files"), 0);
}

// An open response, of which the client has the bytes before `offset`.
struct OpenResponse {
  Connection connection;
  std::size_t offset = 0;
  std::size_t end = 0;
  bool is_chunked = false;
};

OpenResponse start_random_response(RangeClient& client, std::size_t missing_offset, bool has_length,
                                   std::mt19937& random) {
  OpenResponse response{client.send_request(), 0, kRangeFile.size()};
  const std::uint32_t kind = random() % 6;
  std::string head = kind == 0 && has_length ? kWholeFileHead : "HTTP/1.1 200 OK\r\n\r\n";
  if (kind == 2) {
    head = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";
    response.is_chunked = true;
  } else if (kind > 2) {
    response.offset = random() % 2 == 0 ? missing_offset : random() % response.end;
    const std::string range =
        fmt::format("Content-Range: bytes {}-21/{}\r\n", response.offset, has_length ? "22" : "*");
    head = fmt::format("HTTP/1.1 206 Partial Content\r\n{}{}\r\n",
                       kind == 3 ? "Content-Type: multipart/byteranges\r\n\r\n--B\r\n" : "", range);
  }
  response.connection.write(client.detector, kIn, head);
  return response;
}

TEST(IdsFileRangeTest, NoMixOfWholeAndPartialResponsesDeliversABlockedFile) {
  Detector detector(kRangeDropRule);
  std::mt19937 random(1);
  for (std::uint32_t round = 0; round < 2500; ++round) {
    RangeClient client{.detector = detector, .address = IpAddress::from_ipv4(0x64400100 + round)};
    std::string received(kRangeFile.size(), '?');
    std::vector<OpenResponse> responses;
    for (int step = 0; step < 40; ++step) {
      if (responses.empty() || random() % 3 == 0)
        responses.push_back(
            start_random_response(client, received.find('?'), round < 1500, random));
      const auto response = responses.begin() + static_cast<int>(random() % responses.size());
      const std::string part = kRangeFile.substr(response->offset, 1 + random() % 10);
      const std::string bytes =
          response->is_chunked ? fmt::format("{:x}\r\n{}\r\n", part.size(), part) : part;
      const bool is_forwarded =
          detector.send(response->connection.make_next_segment(kIn, bytes)).is_forwarded;
      if (is_forwarded) received.replace(response->offset, part.size(), part);
      ASSERT_NE(received, kRangeFile) << "round " << round << ", step " << step;
      response->offset += part.size();
      if (is_forwarded && response->offset < response->end && random() % 3 != 0) continue;
      if (random() % 2 == 0)
        detector.send(response->connection.make_next_segment(kIn, "", kTcpFin | kTcpAck));
      responses.erase(response);
    }
  }
  detector.advance_time(std::chrono::hours(3));
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

TEST(IdsFileRangeTest, AnotherFileCostsAWholeResponseNoSteps) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  client.url = "/other";
  for (int index = 0; index < 1000; ++index)
    client.headers += fmt::format("X-{}: 0123456789\r\n", index);
  Connection connection = client.start_response(std::string(100'000, '.'), 0);
  for (int count = 0; count < 899; ++count) connection.write(detector, kIn, std::string(100, '.'));
  EXPECT_EQ(detector.send(connection.make_next_segment(kIn, kRangeFile)).drop_reason, "drop_rule");
}

// The range uses `multipart/byteranges`, which searches no open response.
TEST(IdsFileRangeTest, AnEndedResponseThatCompletesASignatureMarksItsFile) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  Connection connection = client.start_response(kRangeFile, 10);
  const std::string body =
      "--b\r\nContent-Range: bytes 10-21/22\r\n\r\n" + kRangeFile.substr(10) + "\r\n--b--\r\n";
  client.send_request().write(
      detector, kIn,
      fmt::format("HTTP/1.1 206 Partial Content\r\n{}Content-Length: {}\r\n"
                  "Content-Type: multipart/byteranges; boundary=b\r\n\r\n{}",
                  client.headers, body.size(), body));
  detector.send(connection.make_next_segment(kIn, "", kTcpFin | kTcpAck));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  EXPECT_FALSE(client.fetch_range(kRangeFile, 0, 10));
}

TEST(IdsFileRangeTest, InterruptedResponsesEvictNoFileOfRanges) {
  for (const char* key : {"max_buffer_bytes_per_host", "max_buffer_bytes"}) {
    Detector detector(
        kRangeDropRule,
        {.settings = fmt::format("body_depth = '4KiB'\n{} = '256KiB'", key), .partition_count = 1});
    RangeClient client{detector};
    EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
    for (int index = 0; index < 200; ++index) {
      client.url = fmt::format("/{}", index);
      detector.send(client.start_response(std::string(9000, '.'), 3000)
                        .make_next_segment(kIn, "", kTcpFin | kTcpAck));
    }
    EXPECT_LT(detector.count_rows("ids", "partial_files"), 200) << key;
    client.url = "/file";
    EXPECT_FALSE(client.fetch_range(kRangeFile, 10, 22)) << key;
  }
}

TEST(IdsFileRangeTest, InterruptedResponsesOfOtherSubscribersLeaveAShareForRanges) {
  Detector detector(kRangeDropRule,
                    {.settings = "max_buffer_bytes = '16MiB'", .partition_count = 1});
  const std::string file = kRangeFile + std::string(50'000, '.');
  RangeClient other{detector};
  for (std::uint32_t index = 1; index <= 400; ++index) {
    other.address = IpAddress::from_ipv4(kClient.address.to_ipv4() + index);
    other.select_address(index);
    detector.send(other.start_response(std::string(60'000, '.'), 50'000)
                      .make_next_segment(kIn, "", kTcpFin | kTcpAck));
  }
  RangeClient client{detector};
  for (int index = 5; index >= 0; --index) {
    client.url = fmt::format("/{}", index);
    EXPECT_TRUE(client.fetch_range(file, 10, file.size()));
  }
  client.url = "/5";
  EXPECT_FALSE(client.fetch_range(file, 0, 10));
}

TEST(IdsFileRangeTest, AWholeResponseJoinsNoOtherFileAndEndsWithItsSubscriber) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  client.start_response(kRangeFile, 10);
  client.headers = "ETag: \"2\"\r\n";
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  detector.release_subscriber(kClient.address);
  EXPECT_EQ(detector.count_rows("ids", "partial_files"), 0);
}

TEST(IdsFileRangeLimitTest, APassMatchStaysInItsFlow) {
  Detector detector(kRangeDropRule +
                    "\npass http any any -> any any (file.data; content:\"OK\"; sid:2;)");
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range("OK" + kRangeFile, 0, 2));
  EXPECT_FALSE(client.fetch_range("OK" + kRangeFile, 2, 24));
}

// Two versions of one length without ETags have the same packets as one file.
TEST(IdsFileRangeLimitTest, WithoutEtagsAnOldTailIsJoinedWithANewVersion) {
  Detector detector(kRangeDropRule);
  RangeClient client{detector};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  EXPECT_FALSE(client.fetch_range("....evil sister.......", 0, 10));
}

// Mirrors with their own ETags have the same packets as a replaced file.
TEST(IdsFileRangeLimitTest, DifferingEtagsAreDifferentFiles) {
  Detector detector(kRangeDropRule);
  RangeClient client{.detector = detector, .headers = "ETag: \"1\"\r\n"};
  EXPECT_TRUE(client.fetch_range(kRangeFile, 10, 22));
  client.headers = "ETag: \"2\"\r\n";
  EXPECT_TRUE(client.fetch_range(kRangeFile, 0, 10));
}

}  // namespace
}  // namespace chainkeeper::ids_testing
