// Drop rules on the name and the type of a downloaded file.
#include "protocol_expectations.h"

namespace chainkeeper::ids_testing {
namespace {

const std::string kUnframedHead = "HTTP/1.1 200 OK\r\n\r\n";

std::string make_download_drop_rule(std::string_view options) {
  return fmt::format("drop http any any -> any any (flow:to_client; {} sid:1;)\n", options);
}

std::string make_download_request(const std::string& target) {
  return "GET " + target + " HTTP/1.1\r\nHost: a\r\n\r\n";
}

// Sends a PDF file in segments of 400 bytes. Returns the number of its bytes before a drop.
std::size_t count_downloaded_bytes(Detector& detector, Connection& connection) {
  const std::string file = "%PDF-1.4\n" + std::string(1991, '.') + "MARK" + std::string(1996, '.');
  connection.write(detector, kIn, kUnframedHead);
  std::size_t offset = 0;
  while (offset < file.size() &&
         detector.send(connection.make_next_segment(kIn, file.substr(offset, 400))).is_forwarded) {
    offset += 400;
    detector.fail_over();
  }
  return offset;
}

TEST(IdsFileKeywordDropTest, TheSegmentThatDecidesARuleIsDropped) {
  const std::vector<std::pair<std::string, std::size_t>> cases{
      {R"(file.name; content:"report.pdf";)", 0},
      {R"(fileext:"pdf";)", 0},
      {R"(fileext:"exe";)", 4000},
      {R"(filemagic:"PDF document";)", 800},
      {R"(filemagic:!"PDF document";)", 4000},
      {R"(fileext:"pdf"; filemagic:"PDF document";)", 800},
      {R"(fileext:"pdf"; file.data; content:"MARK";)", 2000},
      {R"(file.data; content:"%PDF"; filemagic:"PDF document";)", 800},
      {R"(flowbits:isset,mark; fileext:"pdf";)", 2000}};
  for (const auto& [options, expected_count] : cases) {
    Detector detector(make_download_drop_rule(options) +
                      make_rule("http", R"(file.data; content:"MARK"; flowbits:set,mark;)", 2));
    Connection connection = open_connection(detector);
    connection.write(detector, kOut, make_download_request("/report.pdf"));
    EXPECT_EQ(count_downloaded_bytes(detector, connection), expected_count) << options;
  }
}

TEST(IdsFileKeywordDropTest, ALongPathHidesNoFileName) {
  for (const std::size_t size : {210, 230, 300, 5000}) {
    Detector detector(make_download_drop_rule(R"(fileext:"pdf";)"));
    Connection connection = open_connection(detector);
    connection.write(detector, kOut,
                     make_download_request("/" + std::string(size, 'a') + "/report.pdf?b=c"));
    EXPECT_EQ(count_downloaded_bytes(detector, connection), 0) << size;
    EXPECT_EQ(detector.take_alerts(), kOneAlert);
  }
}

TEST(IdsFileKeywordDropTest, ALongPathHidesNoFileNameOfAJoinedFile) {
  Detector detector(make_download_drop_rule(R"(fileext:"pdf"; file.data; content:"MARK";)"));
  Connection connection = open_connection(detector);
  const std::string request = make_download_request("/" + std::string(230, 'a') + "/report.pdf");
  const std::string head = "HTTP/1.1 206 OK\r\nContent-Length: 2\r\nContent-Range: bytes ";
  connection.write(detector, kOut, request + request);
  connection.write(detector, kIn, head + "0-1/4\r\n\r\nMA");
  EXPECT_FALSE(
      detector.send(connection.make_next_segment(kIn, head + "2-3/4\r\n\r\nRK")).is_forwarded);
}

TEST(IdsFileKeywordDropTest, PipelinedRequestsHideNoFileName) {
  for (const int request_count : {30, 800}) {
    Detector detector(make_download_drop_rule(R"(fileext:"pdf";)"));
    Connection connection = open_connection(detector);
    for (int index = 0; index < request_count; ++index) {
      connection.write(detector, kOut, make_download_request("/" + std::string(64, 'a') + ".txt"));
    }
    connection.write(detector, kOut, make_download_request("/report.pdf"));
    for (int index = 0; index < request_count; ++index) {
      connection.write(detector, kIn, "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n.");
    }
    EXPECT_EQ(detector.take_alerts(), AlertCounts{});
    EXPECT_EQ(count_downloaded_bytes(detector, connection), 0) << request_count;
  }
}

}  // namespace
}  // namespace chainkeeper::ids_testing
